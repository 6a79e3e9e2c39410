-- Wireshark dissector for version 3 of the crpc protocol (docs/protocol.md).

local crpc = Proto("crpc", "crpc")

local HELLO, WELCOME, NOTICE, RESET, CLIENT_DATA, SERVER_DATA = 1, 2, 3, 4, 0x20, 0x21
local PADDING = 0
local HEADER_BYTES, TAG_BYTES, INSECURE_TAG_BYTES = 16, 16, 4
local ENTRY_LENGTH_MODULUS = 4096

-- Returns a table from 0, 1, 2 and so on to the words of `text`. A number sets the value of the next word.
local function enumerate_names(text)
  local names, value = {}, 0
  for word in text:gmatch("%S+") do
    if tonumber(word) then value = tonumber(word) else names[value], value = word, value + 1 end
  end
  return names
end

local DATAGRAM_NAMES = {"HELLO", "WELCOME", "NOTICE", "RESET", [CLIENT_DATA] = "Client data",
                        [SERVER_DATA] = "Server data"}
local FRAME_NAMES = enumerate_names([[PADDING REQUESTS PUSH PULL CANCEL RELEASE POLL PING CLOSE MTU_PROBE
  PATH_RESPONSE METHOD 15 KEY_OFFER ANSWERS OUTCOMES DATA TIMING MORE_OUTCOMES MTU_REPLY PATH_CHALLENGE
  HOLD 30 METHOD_ALIAS KEY_CHOICE]])
local ANSWER_NAMES = enumerate_names("RESPONSE FAILURE REFUSAL PENDING RECEIVING GRANT")
local VALUE_NAMES = {
  type = DATAGRAM_NAMES,
  frame_type = FRAME_NAMES,
  purpose = enumerate_names("connect probe_route query_incarnation inspect"),
  notice_reason = enumerate_names([[1 incarnation draining connection_limit version key_not_accepted route_alive
    wrong_service use_other_key retry busy]]),
  parameter_type = enumerate_names([[1 key_exchange key_ids service_name retry_token retry_delay keeps_secrets
    resumption timestamp]]),
  refusal_reason = enumerate_names([[1 unknown_method deadline_expired cancelled request_too_large
    memory_limit deferred_call_limit draining key_retired overloaded handler_backlog transfer_backlog
    allocation_failed response_memory_limit]]),
  status = enumerate_names([[ok timeout cancelled queue_full server_overloaded server_draining unavailable
    unknown_method request_too_large response_too_large handler_error session_reset server_restarted closed
    authentication_failed incompatible_peer would_deadlock invalid_message outcome_unknown resource_exhausted
    permission_denied handler_aborted wrong_service redirected 255 retries_exhausted]]),
  execution = enumerate_names("executed not_executed unknown"),
}
local IS_HEXADECIMAL = {key_id = true, key_hint = true, connection_id = true, client_connection_id = true,
                        incarnation = true, datagram_suffix = true, ack_mask = true, flags = true,
                        token = true, offered_key_id = true, retry_token = true, budget = true}

local fields = {
  answer_kind = ProtoField.uint8("crpc.answer_kind", "answer_kind", base.DEC, ANSWER_NAMES),
  budget_us = ProtoField.double("crpc.budget_us", "budget_us"),
  dialled_ip = ProtoField.ipv6("crpc.dialled_ip", "dialled_ip"),
  service_name = ProtoField.string("crpc.service_name", "service_name"),
}
for _, name in ipairs({"payload", "ciphertext", "tag", "padding", "client_nonce", "key_exchange", "resumption",
                       "proof"}) do
  fields[name] = ProtoField.bytes("crpc." .. name, name)
end

local FLAG_MASKS = {
  flags = {retire = 1, delay_valid = 2, saturation = 4},
  budget = {may_discard = 1, has_metadata = 0x4000, is_timed = 0x8000},
  datagram_limit = {no_gso = 0x8000},
  window_order = {delay_ack = 0x40, key_offer_parity = 0x80},
}
for field_name, masks in pairs(FLAG_MASKS) do
  for name, mask in pairs(masks) do
    fields[name] = ProtoField.bool(("crpc.%s.%s"):format(field_name, name), name, mask > 255 and 16 or 8, nil, mask)
  end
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
    max_message_bytes 4, dialled_ip 16, dialled_port 2, client_id 3]]),
  [WELCOME] = define_layout(HANDSHAKE .. [[connection_id 8, incarnation 8, thread_index 1, thread_count 2,
    max_datagram_bytes 2, max_message_bytes 4, max_slots 2, max_credits 2, idle_timeout_ms 4, owns_address 1]]),
  [NOTICE] = define_layout(HANDSHAKE .. "notice_reason 1, value 8, incarnation 8, owns_address 1"),
  [RESET] = define_layout([[type 1, key_id 4, connection_id 8, packet_number 5, datagram_suffix 8,
    incarnation 8, thread_index 1]]),
}
local PARAMETER_LAYOUT = define_layout("parameter_type 1, length 1")
local KEY_ID_LAYOUT = define_layout("offered_key_id 4")
local KEY_PROOF_LAYOUT = define_layout("offered_key_id 4, proof 16")
local RETRY_TOKEN_LAYOUT = define_layout("retry_token 8")
local RETRY_DELAY_LAYOUT = define_layout("retry_delay_us 4")
local TIMESTAMP_LAYOUT = define_layout("timestamp_us 4")
local HEADER_LAYOUT = define_layout("type 1, thread_index 1, key_hint 1, connection_id 8, packet_number 5")
local PAYLOAD_HEADER_LAYOUTS = {
  [CLIENT_DATA] = define_layout("watermark 6, datagram_limit 2, window_order 1, backlogged_rate 1"),
  [SERVER_DATA] = define_layout(
    "flags 1, largest_acked 5, ack_mask 8, ack_delay 3, batch_delay_us 2, window_order 1, "
    .. "total_rate 1, mean_rate 1, clock 2"),
}
local RUN_LAYOUT = define_layout("frame_type 1, first_sequence 6, length 2")
local SIGNAL_LAYOUT = define_layout("frame_type 1, reserved 1")
local MTU_LAYOUT = define_layout("frame_type 1, datagram_bytes 2, datagram_count 1")
local PATH_LAYOUT = define_layout("frame_type 1, token 8")
local CALL = "frame_type 1, sequence 6, "
local FRAME_LAYOUTS = {
  REQUESTS = RUN_LAYOUT, ANSWERS = RUN_LAYOUT, OUTCOMES = RUN_LAYOUT,
  PING = SIGNAL_LAYOUT, CLOSE = define_layout("frame_type 1, close_flags 1"), MORE_OUTCOMES = SIGNAL_LAYOUT,
  MTU_PROBE = MTU_LAYOUT, MTU_REPLY = MTU_LAYOUT,
  PATH_CHALLENGE = PATH_LAYOUT, PATH_RESPONSE = PATH_LAYOUT,
  PUSH = define_layout(CALL .. [[session 3, method 2, budget 2, request_bytes 4, metadata_bytes 2, allowance 3,
    expected_response_kib 2,
    offset 4, length 2]]),
  PULL = define_layout(CALL .. "session 3, offset 4, byte_count 3"),
  METHOD = define_layout("frame_type 1, method_id 8"),
  METHOD_ALIAS = define_layout("frame_type 1, method_id 8, alias 2"),
  CANCEL = define_layout(CALL .. "session 3"),
  RELEASE = define_layout("frame_type 1, first_sequence 6, count 2"),
  POLL = define_layout("frame_type 1, polled_packet_number 5"),
  DATA = define_layout(CALL .. "is_in_window 1, response_bytes 4, offset 4, length 2"),
  HOLD = define_layout("frame_type 1, hold_ticks 3"),
  KEY_OFFER = define_layout("frame_type 1, length 2"),
  KEY_CHOICE = define_layout("frame_type 1, offer_packet_number 5, key_id 4, proof 16"),
  TIMING = define_layout(CALL .. "queued_ticks 4, handler_ticks 4"),
}
local REQUEST_LAYOUT = define_layout("method 2, budget 2")
local ANSWER_LAYOUTS = {
  FAILURE = define_layout("status 1, execution 1, error_code 4"),
  REFUSAL = define_layout("refusal_reason 1, limit 6"),
}
local EMPTY_LAYOUT = define_layout("")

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
    for name in pairs(FLAG_MASKS[field.name] or {}) do item:add_le(fields[name], range) end
    if field.name == "budget" then
      local exponent = math.floor(range:le_uint() / 512) % 32
      item:add(fields.budget_us, range, range:le_uint() % 512 * 2 ^ exponent)
    end
    ranges[field.name] = range
  end
  return ranges
end

-- Adds as many copies of `layout` as `bytes` holds.
local function dissect_list(layout, bytes, tree)
  for offset = 0, bytes:len() - layout.byte_count, layout.byte_count do
    dissect_layout(layout, bytes:range(offset), tree)
  end
end

-- Returns the size of the entry at the start of `bytes`, or nil if it is malformed. An entry starts with an
-- integer that packs its length with the session or the answer kind.
local function dissect_entry(bytes, is_request, sequence, tree)
  local packed_bytes = is_request and 4 or 2
  if bytes:len() < packed_bytes then return nil end
  local packed = bytes:range(0, packed_bytes)
  local length = packed:le_uint() % ENTRY_LENGTH_MODULUS
  local high_bits = math.floor(packed:le_uint() / ENTRY_LENGTH_MODULUS)
  local name = is_request and "REQUEST" or ANSWER_NAMES[high_bits]
  local layout = is_request and REQUEST_LAYOUT or ANSWER_LAYOUTS[name] or EMPTY_LAYOUT
  local payload_offset = packed_bytes + layout.byte_count
  local byte_count = (is_request and payload_offset or packed_bytes) + length
  if not name or byte_count < payload_offset or byte_count > bytes:len() then return nil end
  local entry = tree:add(bytes:range(0, byte_count), name)
  entry:add(fields.sequence, packed, sequence):set_generated()
  entry:add(is_request and fields.session or fields.answer_kind, packed, high_bits)
  if layout.byte_count > 0 then dissect_layout(layout, bytes:range(packed_bytes), entry) end
  if byte_count > payload_offset then
    entry:add(fields.payload, bytes:range(payload_offset, byte_count - payload_offset))
  end
  return byte_count
end

local function dissect_entries(bytes, is_request, sequence, tree)
  local offset = 0
  while offset < bytes:len() do
    local byte_count = dissect_entry(bytes:range(offset), is_request, sequence, tree)
    if not byte_count then return tree:add_tvb_expert_info(malformed, bytes:range(offset), "Invalid entry") end
    offset, sequence = offset + byte_count, sequence + 1
  end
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
  local ranges = bytes:len() >= layout.byte_count and dissect_layout(layout, bytes, frame) or {}
  local length = ranges.length
  local byte_count = layout.byte_count + (length and length:le_uint() or 0)
  if byte_count > bytes:len() then
    local message = ("%s needs %d bytes; %d remain"):format(name, byte_count, bytes:len())
    frame:add_proto_expert_info(malformed, message)
    return nil
  end
  if byte_count > layout.byte_count then
    local payload = bytes:range(layout.byte_count, length:le_uint())
    if layout == RUN_LAYOUT then
      dissect_entries(payload, name == "REQUESTS", ranges.first_sequence:le_uint64(), frame)
    elseif name == "KEY_OFFER" then
      dissect_list(KEY_PROOF_LAYOUT, payload, frame)
    else
      frame:add(fields.payload, payload)
    end
  end
  frame:set_len(byte_count)
  return name, byte_count
end

-- Returns a summary such as ", 1 RELEASE, 3 REQUESTS".
local function dissect_frames(bytes, offset, tree)
  local names, counts = {}, {}
  while offset < bytes:len() do
    if bytes:range(offset, 1):uint() == PADDING then
      tree:add(fields.padding, bytes:range(offset))
      break
    end
    local name, byte_count = dissect_frame(bytes:range(offset), tree)
    if not name then break end
    if not counts[name] then table.insert(names, name) end
    counts[name] = (counts[name] or 0) + 1
    offset = offset + byte_count
  end
  local summary = ""
  for _, name in ipairs(names) do summary = ("%s, %d %s"):format(summary, counts[name], name) end
  return summary
end

-- The key id of each connection whose WELCOME was captured, by the bytes of either connection id.
local key_ids = {}

function crpc.init() key_ids = {} end

-- Calls `visit(range)` for each parameter from `offset` up to the tag or the padding. Returns the offset after
-- the last one, or nil if that is truncated.
local function visit_parameters(buffer, offset, visit)
  local end_offset = buffer:len() - TAG_BYTES
  while offset < end_offset and buffer(offset, 1):uint() ~= PADDING do
    local byte_count = PARAMETER_LAYOUT.byte_count + buffer(offset + 1, 1):uint()
    if offset + byte_count > end_offset then return nil end
    visit(buffer(offset, byte_count))
    offset = offset + byte_count
  end
  return offset
end

local function dissect_parameter(bytes, tree)
  local name = VALUE_NAMES.parameter_type[bytes:range(0, 1):uint()]
  local parameter = tree:add(bytes, "Parameter " .. (name or "of an unknown type"))
  if dissect_layout(PARAMETER_LAYOUT, bytes, parameter).length:uint() == 0 then return end
  local value = bytes:range(PARAMETER_LAYOUT.byte_count)
  local layout = ({key_ids = KEY_ID_LAYOUT, retry_token = RETRY_TOKEN_LAYOUT, retry_delay = RETRY_DELAY_LAYOUT,
    timestamp = TIMESTAMP_LAYOUT})[name]
  if layout then dissect_list(layout, value, parameter) else parameter:add(fields[name or "payload"], value) end
end

local function dissect_control(datagram_type, buffer, tree)
  local layout = CONTROL_LAYOUTS[datagram_type]
  local ranges = dissect_layout(layout, buffer(), tree)
  local offset = visit_parameters(buffer, layout.byte_count, function(bytes) dissect_parameter(bytes, tree) end)
  local padding_bytes = buffer:len() - TAG_BYTES - offset
  if padding_bytes > 0 then tree:add(fields.padding, buffer(offset, padding_bytes)) end
  tree:add(fields.tag, buffer(buffer:len() - TAG_BYTES))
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
  else
    local layout = PAYLOAD_HEADER_LAYOUTS[datagram_type]
    dissect_layout(layout, payload, tree:add(payload:range(0, layout.byte_count), "Header"))
    summary = dissect_frames(payload, layout.byte_count, tree)
  end
  tree:add(fields.tag, buffer(tag_offset))
  return ", packet " .. tostring(header.packet_number:le_uint64()) .. summary
end

-- Returns the type of the datagram, or nil if its type or size is invalid or the capture truncated it.
local function read_datagram_type(buffer)
  local min_bytes = HEADER_BYTES + PAYLOAD_HEADER_LAYOUTS[SERVER_DATA].byte_count + INSECURE_TAG_BYTES
  if buffer:len() < min_bytes or buffer:len() < buffer:reported_len() then return nil end
  local datagram_type = buffer(0, 1):uint()
  local layout = CONTROL_LAYOUTS[datagram_type]
  local extra_bytes = layout and buffer:len() - layout.byte_count - TAG_BYTES
  local has_parameters = layout and extra_bytes > 0 and visit_parameters(buffer, layout.byte_count, function() end)
  local is_valid = extra_bytes == 0 or (has_parameters and datagram_type ~= RESET) or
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

-- Control datagrams are recognized by type and size, and data datagrams by a connection id from a WELCOME.
crpc:register_heuristic("udp", function(buffer, packet, root)
  local datagram_type = read_datagram_type(buffer)
  if not datagram_type or not (CONTROL_LAYOUTS[datagram_type] or key_ids[buffer(3, 8):bytes():tohex()]) then
    return false
  end
  crpc.dissector(buffer, packet, root)
  return true
end)

DissectorTable.get("udp.port"):add_for_decode_as(crpc)
