#pragma once

#include <boost/intrusive/set.hpp>
#include <vector>

#include "core/client/client_connection.h"

namespace crpc::detail {

/// Decides which connection runs next. Timers and small frames go by wake time, and connections with queued
/// calls take turns apart from the others, which thus wait for one batch of a backlog at most. Bulk batches
/// go round-robin, and pulls also share one limit that protects the endpoint's receive buffer.
///
/// A connection holds its part of that limit for a round trip, so slow ones would come to hold all of it.
/// While a much faster connection pulls, they together get half.
class ConnectionScheduler {
 public:
  explicit ConnectionScheduler(std::size_t max_pulled_bytes) : max_pulled_bytes_(max_pulled_bytes) {}

  /// Call it after every change to `connection`.
  void schedule_connection(ClientConnection& connection, TimePoint now) {
    const bool is_closed = connection.get_state() == ClientConnection::State::kClosed;
    const TimePoint wake_time = is_closed ? TimePoint::max() : connection.get_next_timeout(now);
    if (wake_time != connection.wake_time || connection.has_queued_calls() != connection.is_in_backlog_set) {
      connection.TimerHook::unlink();
      connection.wake_time = wake_time;
      connection.is_in_backlog_set = connection.has_queued_calls();
      if (wake_time != TimePoint::max())
        (connection.is_in_backlog_set ? backlogs_ : timers_).insert(connection);
    }

    // A later deadline stays unnoticed until the indexed one has passed, so most calls change nothing.
    if (!is_closed && connection.get_min_deadline() < connection.indexed_deadline) {
      connection.DeadlineHook::unlink();
      connection.indexed_deadline = connection.get_min_deadline();
      deadlines_.insert(connection);
    }

    const TransferSet::Demand demand = connection.get_bulk_demand(now);
    account_pulls(connection, demand.is_pull, now);
    if (demand.byte_count == 0) {
      unlink_element<BulkTag>(connection);
    } else if (!is_linked<BulkTag>(connection)) {
      BulkList& pulling_list = connection.has_slow_pulls ? slow_pulling_ : pulling_;
      (demand.is_pull ? pulling_list : pushing_).push_back(connection);
    }
  }

  /// Each of these two removes and returns the connection with the earliest wake time, if that is not after
  /// `now`: of those without queued calls, and of those with them.
  ClientConnection* take_due_connection(TimePoint now) { return take_earliest(timers_, now); }
  ClientConnection* take_due_backlog(TimePoint now) { return take_earliest(backlogs_, now); }
  bool has_due_connection(TimePoint now) const { return get_first_time(timers_) <= now; }

  /// Returns the ids of the connections that may have a call whose deadline is not after `now`. The caller
  /// schedules each of them again.
  std::vector<std::uint64_t> take_expired_connections(TimePoint now) {
    std::vector<std::uint64_t> ids;
    while (!deadlines_.empty() && deadlines_.begin()->indexed_deadline <= now) {
      ClientConnection& connection = *deadlines_.begin();
      deadlines_.erase(deadlines_.begin());
      connection.indexed_deadline = TimePoint::max();
      ids.push_back(connection.get_id());
    }
    return ids;
  }

  ClientConnection* take_pushing_connection() { return take_front(pushing_); }
  ClientConnection* take_pulling_connection() {
    if (!can_pull()) return nullptr;
    is_slow_turn_ = can_pull_slowly() && (pulling_.empty() || !is_slow_turn_);
    return take_front(is_slow_turn_ ? slow_pulling_ : pulling_);
  }
  /// Returns how many bytes `connection` may pull now.
  std::size_t get_pull_budget(const ClientConnection& connection) const {
    return connection.has_slow_pulls ? std::min(get_free_pull_bytes(), get_free_slow_bytes())
                                     : get_free_pull_bytes();
  }

  TimePoint get_next_wake_time() const {
    if (!pushing_.empty() || ((!pulling_.empty() || can_pull_slowly()) && can_pull())) return TimePoint{};
    return std::min(get_first_time(timers_), get_first_time(backlogs_));
  }

 private:
  using BulkList = IntrusiveList<ClientConnection, BulkTag>;

  /// A connection is slow if its round trip exceeds kSlowRttFactor times the fastest plus kSlowRttMargin.
  static constexpr int kSlowRttFactor = 4;
  static constexpr Duration kSlowRttMargin = std::chrono::milliseconds(1);
  /// For this long after its latest pull, a connection counts as the fastest.
  static constexpr Duration kFastestRttLifetime = std::chrono::seconds(10);

  struct CompareWakeTime {
    bool operator()(const ClientConnection& left, const ClientConnection& right) const {
      return left.wake_time < right.wake_time;
    }
  };

  struct CompareDeadline {
    bool operator()(const ClientConnection& left, const ClientConnection& right) const {
      return left.indexed_deadline < right.indexed_deadline;
    }
  };

  using TimerSet = boost::intrusive::multiset<ClientConnection, boost::intrusive::compare<CompareWakeTime>,
                                              boost::intrusive::constant_time_size<false>>;

  static TimePoint get_first_time(const TimerSet& timers) {
    return timers.empty() ? TimePoint::max() : timers.begin()->wake_time;
  }
  static ClientConnection* take_earliest(TimerSet& timers, TimePoint now) {
    if (get_first_time(timers) > now) return nullptr;
    ClientConnection& connection = *timers.begin();
    timers.erase(timers.begin());
    connection.wake_time = TimePoint::max();
    return &connection;
  }

  void account_pulls(ClientConnection& connection, bool has_pull_demand, TimePoint now) {
    pulled_bytes_ -= connection.accounted_pull_bytes;
    if (connection.has_slow_pulls) slow_pulled_bytes_ -= connection.accounted_pull_bytes;
    connection.accounted_pull_bytes = connection.get_pulled_bytes();
    if (!has_pull_demand && connection.accounted_pull_bytes == 0) return;
    const Duration rtt = connection.get_smoothed_rtt();
    if (rtt <= fastest_rtt_ || connection.get_id() == fastest_connection_id_ || now >= fastest_expiry_time_) {
      fastest_rtt_ = rtt;
      fastest_connection_id_ = connection.get_id();
      fastest_expiry_time_ = now + kFastestRttLifetime;
    }
    const bool is_slow = rtt > kSlowRttFactor * fastest_rtt_ + kSlowRttMargin;
    if (std::exchange(connection.has_slow_pulls, is_slow) != is_slow) unlink_element<BulkTag>(connection);
    pulled_bytes_ += connection.accounted_pull_bytes;
    if (is_slow) slow_pulled_bytes_ += connection.accounted_pull_bytes;
  }

  std::size_t get_free_pull_bytes() const {
    return max_pulled_bytes_ - std::min(max_pulled_bytes_, pulled_bytes_);
  }
  std::size_t get_free_slow_bytes() const {
    return max_pulled_bytes_ / 2 - std::min(max_pulled_bytes_ / 2, slow_pulled_bytes_);
  }
  /// True if a slow connection waits, and the half of the slow ones has room for it.
  bool can_pull_slowly() const {
    return !slow_pulling_.empty() && get_free_slow_bytes() >= std::min(kMaxBatchBytes, max_pulled_bytes_ / 2);
  }
  bool can_pull() const { return get_free_pull_bytes() >= std::min(kMaxBatchBytes, max_pulled_bytes_ / 2); }

  static ClientConnection* take_front(BulkList& list) {
    if (list.empty()) return nullptr;
    ClientConnection& connection = list.front();
    list.pop_front();
    return &connection;
  }

  TimerSet timers_;
  TimerSet backlogs_;
  boost::intrusive::multiset<ClientConnection, boost::intrusive::base_hook<DeadlineHook>,
                             boost::intrusive::compare<CompareDeadline>,
                             boost::intrusive::constant_time_size<false>>
      deadlines_;
  BulkList pushing_;
  BulkList pulling_;
  std::size_t max_pulled_bytes_;
  std::size_t pulled_bytes_ = 0;
  /// The connections with `has_slow_pulls` wait here instead of in `pulling_`. `pulled_bytes_` includes
  /// theirs.
  BulkList slow_pulling_;
  std::size_t slow_pulled_bytes_ = 0;
  bool is_slow_turn_ = false;
  Duration fastest_rtt_{};
  std::uint64_t fastest_connection_id_ = 0;
  TimePoint fastest_expiry_time_;
};

}  // namespace crpc::detail
