#include "relay/datagram_auditor.h"

namespace chaos {
namespace {

enum DatagramType : char { kHello = 1, kWelcome, kNotice, kReset, kClientData = 0x20, kServerData };

constexpr std::size_t kMaxDatagramBytes = 1500 - 28;

}  // namespace

bool is_client_datagram(std::string_view datagram) {
  return datagram.starts_with(kHello) || datagram.starts_with(kClientData);
}

void DatagramAuditor::audit_datagram(std::string_view datagram) try {
  ++datagram_count_;
  if (datagram.size() > kMaxDatagramBytes) throw ProtocolError("it exceeds the MTU of 1500");
  ByteReader reader(datagram);
  const std::uint64_t type = reader.read_integer(1);
  if (type == kWelcome) return record_welcome(reader);
  if (type == kReset) ++context_.findings.counts["reset_datagrams"];
  if (type == kHello || type == kNotice || type == kReset) return;

  reader.read_bytes(2);  // thread_index, key_hint
  const std::uint64_t connection_id = reader.read_integer(8);
  if (type == kClientData && handshakes_.contains(connection_id)) {
    Connection& connection = find_or_create_connection(connection_id);
    connection.auditor.audit_client_payload(reader.read_integer(5),
                                            connection.client_decryptor.decrypt_datagram(datagram));
  } else if (type == kServerData && connections_by_client_id_.contains(connection_id)) {
    Connection& connection = *connections_by_client_id_[connection_id];
    connection.auditor.audit_server_payload(connection.server_decryptor.decrypt_datagram(datagram));
  } else {
    throw ProtocolError(fmt::format("no WELCOME matches type {} and connection id {}", type, connection_id));
  }
} catch (const ProtocolError& error) {
  context_.findings.report_violation("invalid_datagram", "datagram of {} bytes: {}", datagram.size(),
                                     error.what());
}

void DatagramAuditor::record_welcome(ByteReader& reader) {
  reader.read_bytes(4);  // key_id
  const std::uint64_t client_connection_id = reader.read_integer(8);
  reader.read_bytes(16);  // client_nonce
  const std::uint64_t connection_id = reader.read_integer(8);
  const auto [position, is_new] =
      context_.incarnation_indexes.emplace(reader.read_integer(8), context_.incarnation_indexes.size());
  if (is_new) context_.incarnation_first_seen_ns.push_back(context_.now.time_since_epoch().count());
  handshakes_[connection_id] = {client_connection_id, position->second};
}

// A repeated HELLO can draw the WELCOMEs of several connections. The client's first data datagram shows which
// one it accepted.
DatagramAuditor::Connection& DatagramAuditor::find_or_create_connection(std::uint64_t server_connection_id) {
  auto position = connections_.find(server_connection_id);
  if (position != connections_.end()) return position->second;
  const Handshake& handshake = handshakes_[server_connection_id];
  const auto [client_key, server_key] = key_log_.read_keys(server_connection_id);
  Connection connection{Decryptor(client_key), Decryptor(server_key),
                        ConnectionAuditor(context_, handshake.incarnation_index)};
  position = connections_.emplace(server_connection_id, std::move(connection)).first;
  connections_by_client_id_[handshake.client_connection_id] = &position->second;
  ++context_.findings.counts["connections"];
  return position->second;
}

}  // namespace chaos
