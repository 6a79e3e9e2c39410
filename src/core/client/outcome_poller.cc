#include "core/client/outcome_poller.h"

namespace crpc::detail {
namespace {

/// Slower handlers do not postpone the first POLL further.
constexpr Duration kMaxPolledHandlerTime = std::chrono::milliseconds(10);
/// The outcome of a long poll is not due at any time. The longer its caller lets the server defer it, the
/// fewer datagrams it expects that server to spare.
constexpr Duration kMinLongPollInterval = std::chrono::milliseconds(40);
constexpr int kLongPollIntervalDivisor = 5;

}  // namespace

void OutcomePoller::add_call(DetachedCall& call, TimePoint now) {
  ++pending_count_;
  if (is_long_poll(call.method)) {
    ++long_poll_count_;
    const Duration max_wait = call.deadline - call.submit_time - kLongPollTimeoutMargin;
    long_poll_interval_ = std::max(kMinLongPollInterval, max_wait / kLongPollIntervalDivisor);
  }
  if (call.pending_time == TimePoint{} || call.is_completed) call.pending_time = now;
  if (call.is_completed) min_cancel_time_ = std::min(min_cancel_time_, now);
  change_time_ = now;
}

void OutcomePoller::record_outcome(const DetachedCall& call, TimePoint now) {
  change_time_ = now;
  if (is_long_poll(call.method)) return;
  // One slow handler among fast ones must not postpone the POLL for the next lost outcome.
  const Duration limit =
      std::min<Duration>(2 * handler_time_ + std::chrono::microseconds(50), kMaxPolledHandlerTime);
  handler_time_ += (std::min(now - call.pending_time, limit) - handler_time_) / 8;
}

bool OutcomePoller::settle_poll(bool is_lost) {
  has_missing_reply_ |= is_lost;
  if (is_lost || has_more_outcomes_) return !has_missing_reply_;
  if (gap_poll_count_++ == 0) first_gap_poll_time_ = poll_time_;
  if (!has_missing_reply_ || gap_poll_count_ == kMaxGapPollCount) {
    confirmed_poll_time_ = has_missing_reply_ ? first_gap_poll_time_ : poll_time_;
    gap_poll_count_ = 0;
  }
  return !has_missing_reply_;
}

bool OutcomePoller::write_frame(PacketBuilder& builder, std::uint64_t highest_received_number) {
  if (builder.get_time() >= get_flush_time()) {
    // Outcomes in packets after the highest received one are probably still on their way.
    if (has_missing_reply_ || is_timer_due_) round_packet_number_ = highest_received_number;
    if (!builder.write_frame<PollFrame>(is_timer_due_ ? kMaxPacketNumber : round_packet_number_))
      return false;
    builder.record_item(SentItem::Kind::kPoll, 0, {});
    has_missing_reply_ = has_more_outcomes_ = is_expedited_ = false;
    poll_time_ = builder.get_time();
  }
  is_timer_due_ = false;
  return true;
}

bool OutcomePoller::has_hung_call(const CallsBySequence& calls, Duration min_duration) {
  const TimePoint max_time = confirmed_poll_time_ - min_duration;
  if (min_cancel_time_ > max_time) return false;
  min_cancel_time_ = TimePoint::max();
  for (const DetachedCall& call : calls) {
    if (call.is_cancelled_in_handler()) min_cancel_time_ = std::min(min_cancel_time_, call.pending_time);
  }
  return min_cancel_time_ <= max_time;
}

}  // namespace crpc::detail
