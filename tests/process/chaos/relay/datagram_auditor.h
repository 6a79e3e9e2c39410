#pragma once

#include <unordered_map>

#include "relay/connection_auditor.h"
#include "relay/decryptor.h"

namespace chaos {

bool is_client_datagram(std::string_view datagram);

/// Follows the handshakes between one server and its clients, and audits their decrypted datagrams.
class DatagramAuditor {
 public:
  explicit DatagramAuditor(AuditContext& context) : context_(context) {}

  /// For every datagram that a client sent, and every datagram that is forwarded to one.
  void audit_datagram(std::string_view datagram);

 private:
  struct Handshake {
    std::uint64_t client_connection_id = 0;
    std::uint16_t incarnation_index = 0;
  };

  struct Connection {
    Decryptor client_decryptor;
    Decryptor server_decryptor;
    ConnectionAuditor auditor;
  };

  void record_welcome(ByteReader& reader);
  Connection& find_or_create_connection(std::uint64_t server_connection_id);

  AuditContext& context_;
  KeyLogReader key_log_{context_.key_log_path};
  std::unordered_map<std::uint64_t, Handshake> handshakes_;
  std::unordered_map<std::uint64_t, Connection> connections_;
  std::unordered_map<std::uint64_t, Connection*> connections_by_client_id_;
  std::int64_t& datagram_count_ = context_.findings.counts["audited_datagrams"];
};

}  // namespace chaos
