#pragma once

#include "api/stage_divider.h"
#include "core/client/call.h"
#include "core/client/packet_builder.h"

namespace crpc::detail {

/// Asks the server to repeat the outcomes of deferred calls, which no retransmission of the client would
/// draw.
///
/// A gap in the server's packet numbers reveals a lost outcome, unless it was in the last packet. A timer
/// covers that case: first just after an outcome is usually due, then ever more rarely.
class OutcomePoller {
 public:
  bool has_pending_calls() const { return pending_count_ > 0; }

  /// `call` enters CallState::kPending.
  void add_call(DetachedCall& call, TimePoint now);
  void remove_call(const DetachedCall& call) {
    is_expedited_ &= --pending_count_ > 0;
    long_poll_count_ -= is_long_poll(call.method) ? 1 : 0;
  }
  /// A caller awaits the next outcomes as part of a burst on a lossy path, so the timer's margin is shorter.
  void expedite_poll() { is_expedited_ = true; }
  /// The pending calls await commits, which all finish together when a lapse of the quorum ends.
  void shorten_backoff() { has_short_backoff_ = true; }
  /// `call` was pending at some time.
  void record_outcome(const DetachedCall& call, TimePoint now);
  /// The server's packet numbers have a gap.
  void record_missing_reply() { has_missing_reply_ = true; }
  /// The reply to a POLL had no room for all outcomes.
  void record_more_outcomes() { has_more_outcomes_ = true; }
  /// A POLL was acked or declared lost. Returns false if it, or a reply, was lost.
  bool settle_poll(bool is_lost);

  /// Returns when run_timer next has work.
  TimePoint get_timer_time(Duration probe_timeout) const {
    if (pending_count_ == 0 || is_timer_due_) return TimePoint::max();
    if (long_poll_count_ == pending_count_)
      return std::max(change_time_, poll_time_ + get_backoff()) +
             std::max(probe_timeout, long_poll_interval_);
    const Duration margin = is_expedited_ ? probe_timeout / kExpeditedMarginDivisor : probe_timeout;
    return std::max(change_time_ + handler_time_ * 3 / 2 + margin,
                    poll_time_ + get_backoff() + probe_timeout);
  }
  void run_timer(TimePoint receive_horizon, Duration probe_timeout) {
    is_timer_due_ |= receive_horizon >= get_timer_time(probe_timeout);
  }
  /// Returns when the next POLL must leave.
  TimePoint get_flush_time() const {
    if (pending_count_ == 0) return TimePoint::max();
    if (is_timer_due_) return TimePoint{};
    return has_missing_reply_ || has_more_outcomes_ ? poll_time_ + get_backoff() / kGapBackoffDivisor
                                                    : TimePoint::max();
  }
  /// Writes a POLL if one is due. Returns false if the batch is full.
  bool write_frame(PacketBuilder& builder, std::uint64_t highest_received_number);

  /// True if a handler of `calls` is known to have run on for `min_duration` after the cancellation of its
  /// call.
  bool has_hung_call(const CallsBySequence& calls, Duration min_duration);
  /// Returns the time up to which the handlers of the pending calls are known to have run.
  TimePoint get_confirmed_time() const { return confirmed_poll_time_; }

 private:
  static constexpr Duration kMaxBackoff = std::chrono::milliseconds(500);
  /// After shorten_backoff, a lost outcome costs at most this, or the wait so far divided by the divisor.
  static constexpr Duration kShortBackoff = std::chrono::milliseconds(50);
  static constexpr int kShortBackoffDivisor = 8;
  static constexpr int kExpeditedMarginDivisor = 8;
  /// A gap shortens the backoff but does not skip it: behind a very short queue, the reply to a POLL can
  /// displace a pulled fragment, and so cause the next gap.
  static constexpr int kGapBackoffDivisor = 16;
  /// A busy connection with loss or reordering has a gap in every round trip. The replies to this many acked
  /// POLLs are not all lost by chance.
  static constexpr int kMaxGapPollCount = 8;

  /// Returns the interval between POLLs, which grows for as long as they draw no outcome.
  Duration get_backoff() const {
    const Duration wait = poll_time_ - change_time_;
    const Duration limit =
        has_short_backoff_ ? std::max(kShortBackoff, wait / kShortBackoffDivisor) : kMaxBackoff;
    return std::min({wait / 2, limit, kMaxBackoff});
  }

  std::size_t pending_count_ = 0;
  /// Those of `pending_count_` for which is_long_poll is true.
  std::size_t long_poll_count_ = 0;
  /// That of the latest of those.
  Duration long_poll_interval_{};
  bool has_more_outcomes_ = false;
  bool has_missing_reply_ = false;
  bool is_timer_due_ = false;
  bool is_expedited_ = false;
  bool has_short_backoff_ = false;
  /// When a call last entered or left kPending.
  TimePoint change_time_;
  TimePoint poll_time_;
  /// At this time every outcome that the server had sent was received.
  TimePoint confirmed_poll_time_;
  /// The POLLs that were acked after a gap since `confirmed_poll_time_` changed, and the time of the first.
  int gap_poll_count_ = 0;
  TimePoint first_gap_poll_time_;
  /// No pending call was cancelled earlier.
  TimePoint min_cancel_time_ = TimePoint::max();
  /// The typical time from PENDING to the outcome.
  Duration handler_time_{};
  /// The highest packet received before the current round of POLLs. Repeated outcomes lie above it, so the
  /// round ends even if the client can release none of them yet.
  std::uint64_t round_packet_number_ = 0;
};

}  // namespace crpc::detail
