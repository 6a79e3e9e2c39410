#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "replication/consensus/log_entry.h"

namespace crpc::replication::detail {

/// Returns the limit to which stalls raise an election timeout of `min_timeout`. A call with the default
/// timeout outlasts a takeover after it.
constexpr Duration get_max_election_timeout(Duration min_timeout) {
  return std::max(min_timeout, std::min<Duration>(10 * min_timeout, std::chrono::milliseconds(500)));
}

namespace agreement {

/// Derives the election timeout from the recent stalls: the delays of periodic messages that did arrive. See
/// journal/adaptive-election-timeout.md. All times are RunTime, so a pause of this process is no stall.
class StallMonitor {
 public:
  explicit StallMonitor(Duration min_timeout) : min_timeout_(min_timeout), timeout_(min_timeout) {}

  Duration get_election_timeout() const { return timeout_; }

  void expect_message(const Member& sender, Duration due_time);
  /// For any message of `sender`.
  void record_message(const Member& sender, Duration now);
  /// For a sender that has stated why it is silent. Its next message is due at `due_time` instead.
  void postpone_message(const Address& sender, Duration now, Duration due_time);
  /// Only a silence that may have caused the takeover is measured further.
  void start_epoch(Duration now);
  void handle_tick(Duration now);

 private:
  struct ExpectedMessage {
    Member sender;
    Duration due_time;
  };
  struct Stall {
    Duration end_time;
    Duration duration;
  };

  void record_stall(Duration due_time, Duration now);
  void update_timeout();

  const Duration min_timeout_;
  Duration timeout_;
  /// At most one per process.
  std::vector<ExpectedMessage> expected_messages_;
  /// In order of `end_time`, which are at least `min_timeout_` apart.
  std::deque<Stall> stalls_;
};

}  // namespace agreement
}  // namespace crpc::replication::detail
