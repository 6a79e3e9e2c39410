#pragma once

#include <map>
#include <span>

#include "simulation/call_history.h"

namespace crpc::simulation {

/// The byte ranges that a call pushes or pulls. A range is in flight until the client receives an ack of its
/// packet or a later one, because only then can the client know that it was delivered or lost.
class RangesInFlight {
 public:
  /// One credit covers `fragment_bytes` at the current datagram size.
  void add_range(std::uint64_t packet_number, std::size_t offset, std::size_t byte_count,
                 std::size_t fragment_bytes);
  /// After the datagram size has grown, the same bytes need fewer credits.
  void raise_fragment_bytes(std::size_t fragment_bytes) {
    fragment_bytes_ = std::max(fragment_bytes_, fragment_bytes);
  }
  void settle_ranges(std::uint64_t largest_acked);
  void settle_all_ranges() { settle_ranges(UINT64_MAX); }

  bool empty() const { return ranges_.empty(); }
  /// Returns the credits that the ranges need besides that of the slot.
  std::size_t count_shared_credits() const { return empty() ? 0 : (byte_count_ - 1) / fragment_bytes_; }

 private:
  /// Byte counts by packet number.
  std::map<std::uint64_t, std::size_t> ranges_;
  std::size_t byte_count_ = 0;
  std::size_t end_offset_ = 0;
  /// The largest since nothing was outstanding: lost bytes keep their credits if the datagram size shrinks.
  std::size_t fragment_bytes_ = 0;
};

/// What the datagrams show of the slot and the credits of one call.
struct CreditHolder {
  CallRecord* record = nullptr;
  std::size_t connection_index = 0;
  /// Set once the outcome, or any byte range of it, has reached the client.
  bool is_answered = false;
  /// Set once a response that fits one datagram has reached the client.
  bool has_small_response = false;
  /// Set once a PENDING has reached the client.
  bool was_deferred = false;
  RangesInFlight pushed_ranges;
  /// An allowance counts as pulled.
  RangesInFlight pulled_ranges;

  /// True if the client has all that it needs of the outcome.
  bool has_outcome() const { return is_answered && record->is_finished(); }
};

/// A client may send before it runs the callbacks of the small responses that it has just read. Returns false
/// unless `count` of `calls` have such a response. `check` fails if fewer finish within the current poll.
bool expect_completions(Cluster& cluster, std::string_view check, std::span<const CreditHolder* const> calls,
                        std::size_t count);

/// Checks that no session exceeds its slots or credits, over all of its connections to one server.
class CreditChecker {
 public:
  explicit CreditChecker(Cluster& cluster) : cluster_(cluster) {}

  void record_server(std::size_t connection_index, std::uint64_t incarnation) {
    incarnations_[connection_index] = incarnation;
  }
  /// An ack has reached the client.
  void record_ack(std::size_t connection_index, std::uint64_t largest_acked) {
    largest_acked_[connection_index] = std::max(largest_acked_[connection_index], largest_acked);
  }
  /// The client has just sent a frame of `latest`.
  void check_session(CreditHolder& latest);

 private:
  Cluster& cluster_;
  /// By SessionRecord::index and server incarnation: the calls that may hold a slot.
  std::map<std::pair<std::size_t, std::uint64_t>, std::vector<CreditHolder*>> active_calls_;
  /// By SessionRecord::index: the small responses of the calls that have left `active_calls_`.
  std::map<std::size_t, std::int64_t> response_counts_;
  /// These two are by connection index.
  std::map<std::size_t, std::uint64_t> incarnations_;
  std::map<std::size_t, std::uint64_t> largest_acked_;
};

}  // namespace crpc::simulation
