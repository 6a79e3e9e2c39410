#pragma once

#include <boost/icl/interval_set.hpp>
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
  std::string key_log_path;
  /// What the sessions of the clients were configured with.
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

/// Checks the slots, credits, watermark and releases of one connection from its decrypted payloads, and
/// records ledger calls.
///
/// It counts a call or byte range as in flight from its arrival at the relay until the relay forwards its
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
  using ByteSet = boost::icl::interval_set<std::uint64_t>;
  using ByteRange = ByteSet::interval_type;

  struct Call {
    std::uint32_t session_index = 0;
    TimePoint first_seen_time;
    /// A call can time out, and return its credits, without a frame. Before this time it has not.
    TimePoint earliest_timeout;
    /// From this time on, the server may replace a large response.
    TimePoint discard_time = TimePoint::max();
    bool is_answered = false;
    bool is_in_side_table = false;
    bool is_released = false;
    bool has_large_response = false;
    bool has_expired = false;
    std::optional<std::uint32_t> request_prefix_crc;
    std::optional<WireEvent> ledger_request;
    std::optional<std::uint32_t> outcome_crc;

    ByteSet bytes_in_flight;
    ByteSet acknowledged_bytes;
    std::multimap<std::uint64_t, ByteRange> pushes_by_packet;
    std::size_t allowance_bytes = 0;
    std::uint64_t allowance_packet_number = 0;
    ByteSet received_bytes;
    std::string response;
  };

  void audit_watermark(std::uint64_t watermark);
  /// Returns null for a call that has ended.
  Call* find_or_create_call(std::uint64_t sequence, std::uint32_t session_index);
  /// Reads `sequence 6, session 3`.
  Call* read_client_call(ByteReader& reader);
  void record_budget(Call& call, std::uint64_t budget) const;
  void audit_requests(ByteReader& reader);
  void audit_push(ByteReader& reader, std::uint64_t packet_number);
  void audit_pull(ByteReader& reader);
  void audit_release(ByteReader& reader);
  void check_credits(Call& sender);
  void release_credits(Call& call);

  void apply_ack(ByteReader& reader);
  /// Returns null for a call that has ended.
  Call* find_answered_call(std::uint64_t sequence);
  void audit_answers(ByteReader& reader, bool is_from_side_table);
  void audit_data(ByteReader& reader);
  void mark_answered(Call& call);
  void record_request(Call& call, std::uint64_t method, std::string_view payload);
  void record_outcome(Call& call, std::uint64_t kind, std::string_view payload);

  AuditContext& context_;
  std::uint16_t incarnation_index_;
  std::uint64_t highest_packet_number_ = 0;
  /// The network duplicated or reordered the current client packet, so its calls and pulls may have ended.
  bool is_packet_late_ = false;
  std::uint64_t watermark_ = 0;
  std::uint64_t window_size_ = 8;
  /// By sequence, until the server may forget the call.
  std::map<std::uint64_t, Call> calls_;
  /// By session index.
  std::unordered_map<std::uint32_t, std::uint32_t> unanswered_counts_;
  std::set<Call*> transferring_calls_;
  std::int64_t& slot_limit_count_ = context_.findings.counts["slot_limit_reached"];
  std::int64_t& credit_limit_count_ = context_.findings.counts["credit_limit_reached"];
  std::int64_t& retransmission_count_ = context_.findings.counts["retransmitted_requests"];
};

}  // namespace chaos
