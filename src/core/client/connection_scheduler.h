#pragma once

#include <boost/intrusive/set.hpp>
#include <vector>

#include "core/client/client_connection.h"

namespace crpc::detail {

/// Decides which connection runs next. Timers and small frames go by wake time, and connections with queued
/// calls take turns apart from the others, which thus wait for one batch of a backlog at most. Bulk batches
/// go round-robin, and pulls also share one limit that protects the endpoint's receive buffer.
class ConnectionScheduler {
 public:
  ConnectionScheduler(std::size_t max_pulled_bytes, const PullPacer& pull_pacer)
      : max_pulled_bytes_(max_pulled_bytes), pull_pacer_(pull_pacer) {}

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
    pulled_bytes_ -= connection.accounted_pull_bytes;
    connection.accounted_pull_bytes = connection.compute_pull_charge();
    pulled_bytes_ += connection.accounted_pull_bytes;
    if (demand.byte_count == 0) {
      unlink_element<BulkTag>(connection);
    } else if (!is_linked<BulkTag>(connection)) {
      (demand.is_pull ? pulling_ : pushing_).push_back(connection);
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
  ClientConnection* take_pulling_connection(TimePoint now) {
    return get_pull_time() <= now ? take_front(pulling_) : nullptr;
  }
  /// Returns how many bytes a connection may pull now.
  std::size_t get_pull_budget() const {
    return max_pulled_bytes_ - std::min(max_pulled_bytes_, pulled_bytes_);
  }

  TimePoint get_next_wake_time() const {
    if (!pushing_.empty()) return TimePoint{};
    return std::min({get_first_time(timers_), get_first_time(backlogs_), get_pull_time()});
  }

 private:
  using BulkList = IntrusiveList<ClientConnection, BulkTag>;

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

  TimePoint get_pull_time() const {
    const bool can_pull =
        !pulling_.empty() && get_pull_budget() >= std::min(kMaxBatchBytes, max_pulled_bytes_ / 2);
    return can_pull ? pull_pacer_.get_departure_time() : TimePoint::max();
  }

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
  const PullPacer& pull_pacer_;
  std::size_t pulled_bytes_ = 0;
};

}  // namespace crpc::detail
