#include "replication/consensus/stall_monitor.h"

#include <utility>

namespace crpc::replication::detail::agreement {
namespace {

/// A stall counts for this many times the minimum timeout.
constexpr int kStallLifetimeTimeouts = 600;
/// Short stalls predict far longer ones, above all when the load rises.
constexpr int kStallFactor = 16;

/// Two lost heartbeats in a row stay below it.
Duration get_tolerated_delay(Duration min_timeout) { return min_timeout / 5; }

}  // namespace

void StallMonitor::expect_message(const Member& sender, Duration due_time) {
  std::erase_if(expected_messages_,
                [&](const ExpectedMessage& message) { return message.sender.id == sender.id; });
  expected_messages_.push_back({sender, due_time});
}

void StallMonitor::record_message(const Member& sender, Duration now) {
  const auto message = std::ranges::find(expected_messages_, sender.id,
                                         [](const ExpectedMessage& each) { return each.sender.id; });
  if (message == expected_messages_.end()) return;
  record_stall(message->due_time, now);
  expected_messages_.erase(message);
}

// The statement takes a probe, whose time is no stall.
void StallMonitor::postpone_message(const Address& sender, Duration now, Duration due_time) {
  for (ExpectedMessage& message : expected_messages_)
    if (message.sender.address == sender)
      record_stall(std::exchange(message.due_time, due_time) + get_tolerated_delay(min_timeout_), now);
}

void StallMonitor::start_epoch(Duration now) {
  std::erase_if(expected_messages_,
                [&](const ExpectedMessage& message) { return now - message.due_time < min_timeout_ / 2; });
}

void StallMonitor::handle_tick(Duration now) {
  // No timeout would have covered a longer silence, so it is a failure.
  std::erase_if(expected_messages_, [&](const ExpectedMessage& message) {
    return now - message.due_time > get_max_election_timeout(min_timeout_);
  });
  if (stalls_.empty() || now - stalls_.front().end_time < kStallLifetimeTimeouts * min_timeout_) return;
  stalls_.pop_front();
  update_timeout();
}

void StallMonitor::record_stall(Duration due_time, Duration now) {
  const Duration duration = now - due_time;
  if (duration <= get_tolerated_delay(min_timeout_)) return;
  // One incident delays several senders, and then the messages behind its backlog.
  if (!stalls_.empty() && due_time < stalls_.back().end_time + min_timeout_) {
    stalls_.back().duration = std::max(stalls_.back().duration, duration);
  } else {
    stalls_.push_back({now, duration});
  }
  update_timeout();
}

// The longest stall does not count, because a single pause says nothing about the next.
void StallMonitor::update_timeout() {
  const Duration tolerated_delay = get_tolerated_delay(min_timeout_);
  Duration longest = tolerated_delay;
  Duration second_longest = tolerated_delay;
  for (const Stall& stall : stalls_) {
    second_longest = std::max(second_longest, std::min(longest, stall.duration));
    longest = std::max(longest, stall.duration);
  }
  timeout_ = std::min(min_timeout_ + kStallFactor * (second_longest - tolerated_delay),
                      get_max_election_timeout(min_timeout_));
}

}  // namespace crpc::replication::detail::agreement
