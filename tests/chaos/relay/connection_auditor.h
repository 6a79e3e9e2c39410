#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "common/findings.h"
#include "common/wire_event.h"
#include "relay/byte_reader.h"

namespace chaos {

using TimePoint = std::chrono::steady_clock::time_point;

/// Settings and results that all auditors of a relay share.
struct AuditContext {
  std::string traffic_secret;
  /// What the clients were configured with. No OPEN frame may claim more.
  std::uint32_t max_slots = 4096;
  std::uint32_t max_credits = 65535;

  TimePoint now;
  std::uint64_t cancel_frame_count = 0;
  Findings findings;
  std::vector<WireEvent> events;
  std::map<std::uint64_t, std::uint16_t> incarnation_indexes;
  std::vector<std::int64_t> incarnation_first_seen_ns;
  /// The latest time at which a ledger call that now has a response was first seen.
  TimePoint last_confirmed_request_time;
};

/// Checks the slots and credits of one connection from its decrypted payloads, and records ledger calls.
///
/// It counts a call or fragment as in flight from its arrival at the relay until the relay forwards its
/// answer. The client's own interval contains that one, so every excess counted here is real.
class ConnectionAuditor {
 public:
  ConnectionAuditor(AuditContext& context, std::uint16_t incarnation_index)
      : context_(context), incarnation_index_(incarnation_index) {}

  /// For every payload that the client sent, forwarded or not. Throws ProtocolError.
  void audit_client_payload(std::uint64_t packet_number, std::string_view payload);
  /// For every payload that the relay forwards to the client. Throws ProtocolError.
  void audit_server_payload(std::string_view payload);

 private:
  /// The latest call of a slot.
  struct Call {
    std::uint32_t session_index = 0;
    std::uint64_t sequence = 0;
    TimePoint first_seen_time;
    /// A call can time out, and return its credits, without a frame. Before this time it has not.
    TimePoint earliest_timeout;
    bool is_answered = false;
    bool has_request = false;
    std::optional<WireEvent> ledger_request;
    std::optional<std::uint32_t> response_crc;
    std::set<std::uint32_t> fragments_in_flight;
    std::set<std::uint32_t> acknowledged_fragments;
    std::multimap<std::uint64_t, std::uint32_t> fragments_by_packet;
    std::map<std::uint32_t, std::string> response_fragments;
    std::size_t response_bytes = 0;
  };

  struct Session {
    std::uint64_t generation = 0;
    std::uint32_t slot_count = 0;
    std::uint32_t credit_count = 0;
    std::uint32_t unanswered_count = 0;
  };

  void audit_open(ByteReader& reader);
  /// Reads a client frame's key. Returns null for an earlier call of the slot.
  Call* read_client_key(ByteReader& reader);
  void audit_request(Call* call, ByteReader& reader, bool is_fragment, std::uint64_t packet_number);
  void audit_pull(Call* call, ByteReader& reader);
  void check_credits(Call& sender);
  void release_credits(Call& call);

  void apply_echo(ByteReader& reader);
  Call* read_server_key(ByteReader& reader);
  void mark_answered(Call* call);
  void audit_response_fragment(Call* call, ByteReader& reader);
  void record_request(Call& call, std::uint64_t method, std::string_view payload);
  void record_response(Call* call, std::string_view payload);

  AuditContext& context_;
  std::uint16_t incarnation_index_;
  std::uint64_t highest_packet_number_ = 0;
  /// The network duplicated or reordered the current client packet, so its pulls may have ended.
  bool is_packet_late_ = false;
  std::unordered_map<std::uint32_t, Session> sessions_;
  std::unordered_map<std::uint32_t, Call> calls_by_slot_;
  std::set<Call*> transferring_calls_;
  std::int64_t& slot_limit_count_ = context_.findings.counts["slot_limit_reached"];
  std::int64_t& credit_limit_count_ = context_.findings.counts["credit_limit_reached"];
  std::int64_t& retransmission_count_ = context_.findings.counts["retransmitted_requests"];
};

}  // namespace chaos
