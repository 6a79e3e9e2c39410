-- Wireshark dissector for version 1 of the crpc protocol (docs/protocol.md).

local crpc = Proto("crpc", "crpc")

local HELLO, WELCOME, NOTICE, RESET, CLIENT_DATA, SERVER_DATA = 1, 2, 3, 4, 0x10, 0x11
local PADDING = 0
local HEADER_BYTES, ECHO_BYTES, TAG_BYTES, INSECURE_TAG_BYTES = 16, 20, 16, 4

-- Returns a table from 0, 1, 2 and so on to the words of `text`.
local function enumerate_names(text)
  local names, value = {}, 0
  for name in text:gmatch("%S+") do
    names[value], value = name, value + 1
  end
  return names
end

local DATAGRAM_NAMES = {"HELLO", "WELCOME", "NOTICE", "RESET", [CLIENT_DATA] = "Client data",
                        [SERVER_DATA] = "Server data"}
local FRAME_NAMES = enumerate_names(
  "PADDING OPEN REQUEST PULL POLL CANCEL RELEASE CLOSE FRAGMENT RESPONSE FAILURE REFUSAL PENDING TIMING")
local VALUE_NAMES = {
  type = DATAGRAM_NAMES,
  frame_type = FRAME_NAMES,
  purpose = enumerate_names("connect redirected query_incarnation"),
  notice_reason = enumerate_names("redirect incarnation draining connection_limit version key_not_accepted"),
  refusal_reason = enumerate_names([[invalid unknown_method deadline_expired cancelled request_too_large
    memory_limit deferred_call_limit session_limit draining key_retired]]),
  status = enumerate_names([[ok timeout cancelled queue_full server_overloaded server_draining unavailable
    unknown_method request_too_large response_too_large handler_error session_reset server_restarted closed
    authentication_failed incompatible_peer would_deadlock invalid_message]]),
  execution = enumerate_names("executed not_executed unknown"),
}
local IS_HEXADECIMAL = {key_id = true, key_hint = true, connection_id = true, client_connection_id = true,
                        incarnation = true, datagram_suffix = true, received_mask = true, flags = true,
                        slot_id = true, budget = true}

local fields = {
  session_index = ProtoField.uint32("crpc.session_index", "session_index"),
  slot_index = ProtoField.uint32("crpc.slot_index", "slot_index"),
  budget_us = ProtoField.double("crpc.budget_us", "budget_us"),
  dialled_ip = ProtoField.ipv6("crpc.dialled_ip", "dialled_ip"),
}
for _, name in ipairs({"payload", "ciphertext", "tag", "padding", "client_nonce", "server_nonce"}) do
  fields[name] = ProtoField.bytes("crpc." .. name, name)
end

local FLAG_NAMES = {"retire", "delay_valid", "overflow"}
for index, name in ipairs(FLAG_NAMES) do
  fields[name] = ProtoField.bool("crpc.flags." .. name, name, 8, nil, math.floor(2 ^ (index - 1)))
end

-- Parses "name width, name width, ..." and defines an integer field for each new name.
local function define_layout(text)
  local layout = {byte_count = 0}
  for name, digits in text:gmatch("([%w_]+) (%d+)") do
    local width = tonumber(digits)
    local make_field = width > 4 and ProtoField.uint64 or ProtoField.uint32
    local number_base = IS_HEXADECIMAL[name] and base.HEX or base.DEC
    fields[name] = fields[name] or make_field("crpc." .. name, name, number_base, VALUE_NAMES[name])
    table.insert(layout, {name = name, offset = layout.byte_count, width = width})
    layout.byte_count = layout.byte_count + width
  end
  return layout
end

local HANDSHAKE = "type 1, key_id 4, client_connection_id 8, client_nonce 16, "
local CONTROL_LAYOUTS = {
  [HELLO] = define_layout(HANDSHAKE .. [[purpose 1, min_version 1, max_version 1, max_datagram_bytes 2,
    max_message_bytes 4, dialled_ip 16, dialled_port 2, padding 25]]),
  [WELCOME] = define_layout(HANDSHAKE .. [[server_nonce 16, connection_id 8, incarnation 8, version 1,
    endpoint_index 2, port 2, max_datagram_bytes 2, max_message_bytes 4, max_slots 2, max_credits 2,
    idle_timeout_ms 4, owns_address 1]]),
  [NOTICE] = define_layout(HANDSHAKE .. "notice_reason 1, value 8, incarnation 8, owns_address 1"),
  [RESET] = define_layout([[type 1, key_id 4, connection_id 8, packet_number 6, datagram_suffix 8,
    incarnation 8, endpoint_index 2]]),
}
local HEADER_LAYOUT = define_layout("type 1, key_hint 1, connection_id 8, packet_number 6")
local ECHO_LAYOUT = define_layout(
  "flags 1, echoed_packet_number 6, received_mask 8, delay_ticks 3, batch_delay_us 2")
local KEY = "frame_type 1, slot_id 4, sequence 5, "
local FRAME_LAYOUTS = {
  OPEN = define_layout("frame_type 1, session_index 3, generation 5, slot_count 2, credit_count 2"),
  REQUEST = define_layout(KEY .. "method 2, budget 2, length 2"),
  PULL = define_layout(KEY .. "first_fragment 4, fragment_count 2"),
  POLL = define_layout(KEY),
  CANCEL = define_layout(KEY),
  RELEASE = define_layout(KEY),
  CLOSE = define_layout("frame_type 1, reserved 1"),
  FRAGMENT = define_layout(KEY .. "method 2, budget 2, message_bytes 4, fragment_index 4, length 2"),
  RESPONSE = define_layout(KEY .. "length 2"),
  FAILURE = define_layout(KEY .. "status 1, execution 1, length 2"),
  REFUSAL = define_layout(KEY .. "refusal_reason 1, limit 6"),
  PENDING = define_layout(KEY),
  TIMING = define_layout(KEY .. "handler_ticks 4"),
}

local malformed = ProtoExpert.new("crpc.malformed", "Malformed datagram", expert.group.MALFORMED,
                                  expert.severity.ERROR)
crpc.fields = fields
crpc.experts = {malformed}

-- Adds the fields at the start of `bytes` to `tree`, and returns their ranges by name.
local function dissect_layout(layout, bytes, tree)
  local ranges = {}
  for _, field in ipairs(layout) do
    local range = bytes:range(field.offset, field.width)
    local item = tree:add_le(fields[field.name], range)
    if field.name == "slot_id" then
      item:add(fields.session_index, range, math.floor(range:le_uint() / 4096))
      item:add(fields.slot_index, range, range:le_uint() % 4096)
    elseif field.name == "flags" then
      for _, name in ipairs(FLAG_NAMES) do item:add(fields[name], range) end
    elseif field.name == "budget" then
      local exponent = math.floor(range:le_uint() / 1024) % 32
      item:add(fields.budget_us, range, range:le_uint() % 1024 * 2 ^ exponent)
    end
    ranges[field.name] = range
  end
  return ranges
end

-- Returns the name and size of the frame at the start of `bytes`, or nil if it is malformed.
local function dissect_frame(bytes, tree)
  local frame_type = bytes:range(0, 1):uint()
  local name = FRAME_NAMES[frame_type]
  local layout = FRAME_LAYOUTS[name]
  if not layout then
    tree:add_tvb_expert_info(malformed, bytes, "Unknown frame type " .. frame_type)
    return nil
  end
  local frame = tree:add(bytes, name)
  local length = bytes:len() >= layout.byte_count and dissect_layout(layout, bytes, frame).length
  local byte_count = layout.byte_count + (length and length:le_uint() or 0)
  if byte_count > bytes:len() then
    local message = ("%s needs %d bytes; %d remain"):format(name, byte_count, bytes:len())
    frame:add_proto_expert_info(malformed, message)
    return nil
  end
  if byte_count > layout.byte_count then
    frame:add(fields.payload, bytes:range(layout.byte_count, length:le_uint()))
  end
  frame:set_len(byte_count)
  return name, byte_count
end

-- Returns a summary such as ", 1 OPEN, 3 REQUEST".
local function dissect_frames(bytes, offset, tree)
  local counts = {}
  while offset < bytes:len() do
    if bytes:range(offset, 1):uint() == PADDING then
      tree:add(fields.padding, bytes:range(offset))
      break
    end
    local name, byte_count = dissect_frame(bytes:range(offset), tree)
    if not name then break end
    counts[name] = (counts[name] or 0) + 1
    offset = offset + byte_count
  end
  local summary = ""
  for _, name in ipairs(FRAME_NAMES) do
    if counts[name] then summary = ("%s, %d %s"):format(summary, counts[name], name) end
  end
  return summary
end

-- The key id of each connection whose WELCOME was captured, by the bytes of either connection id.
local key_ids = {}

function crpc.init() key_ids = {} end

local function dissect_control(datagram_type, buffer, tree)
  local layout = CONTROL_LAYOUTS[datagram_type]
  local ranges = dissect_layout(layout, buffer(), tree)
  tree:add(fields.tag, buffer(layout.byte_count))
  if datagram_type == WELCOME then
    key_ids[ranges.connection_id:bytes():tohex()] = ranges.key_id:le_uint()
    key_ids[ranges.client_connection_id:bytes():tohex()] = ranges.key_id:le_uint()
  end
  local reason = ranges.notice_reason and VALUE_NAMES.notice_reason[ranges.notice_reason:uint()]
  return reason and ", " .. reason or ""
end

local function dissect_data(datagram_type, buffer, tree)
  local header = dissect_layout(HEADER_LAYOUT, buffer(), tree)
  -- Without the handshake only the key hint is known, which is also 0 for one key in 256.
  local is_insecure = (key_ids[header.connection_id:bytes():tohex()] or header.key_hint:uint()) == 0
  local tag_offset = buffer:len() - (is_insecure and INSECURE_TAG_BYTES or TAG_BYTES)
  local payload = buffer(HEADER_BYTES, tag_offset - HEADER_BYTES)
  local summary = ", encrypted"
  if not is_insecure then
    tree:add(fields.ciphertext, payload)
  elseif datagram_type == CLIENT_DATA then
    summary = dissect_frames(payload, 0, tree)
  else
    dissect_layout(ECHO_LAYOUT, payload, tree:add(payload:range(0, ECHO_BYTES), "Echo"))
    summary = dissect_frames(payload, ECHO_BYTES, tree)
  end
  tree:add(fields.tag, buffer(tag_offset))
  return ", packet " .. tostring(header.packet_number:le_uint64()) .. summary
end

-- Returns the type of the datagram, or nil if its type or size is invalid or the capture truncated it.
local function read_datagram_type(buffer)
  if buffer:len() < 40 or buffer:len() < buffer:reported_len() then return nil end
  local datagram_type = buffer(0, 1):uint()
  local layout = CONTROL_LAYOUTS[datagram_type]
  local is_valid = (layout and buffer:len() == layout.byte_count + TAG_BYTES) or
                   datagram_type == SERVER_DATA or (datagram_type == CLIENT_DATA and buffer:len() >= 56)
  return is_valid and datagram_type or nil
end

function crpc.dissector(buffer, packet, root)
  packet.cols.protocol = "crpc"
  local tree = root:add(crpc, buffer())
  local datagram_type = read_datagram_type(buffer)
  if not datagram_type then
    tree:add_proto_expert_info(malformed, ("Invalid type or size (%d bytes captured)"):format(buffer:len()))
  else
    local dissect_body = CONTROL_LAYOUTS[datagram_type] and dissect_control or dissect_data
    packet.cols.info = DATAGRAM_NAMES[datagram_type] .. dissect_body(datagram_type, buffer, tree)
  end
  return buffer:len()
end

-- Server threads use arbitrary ports. Control datagrams are recognized by type and size, and data
-- datagrams by a connection id from a WELCOME.
crpc:register_heuristic("udp", function(buffer, packet, root)
  local datagram_type = read_datagram_type(buffer)
  if not datagram_type or not (CONTROL_LAYOUTS[datagram_type] or key_ids[buffer(2, 8):bytes():tohex()]) then
    return false
  end
  crpc.dissector(buffer, packet, root)
  return true
end)

DissectorTable.get("udp.port"):add_for_decode_as(crpc)
