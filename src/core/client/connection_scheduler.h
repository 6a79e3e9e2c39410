#pragma once

#include <boost/intrusive/set.hpp>
#include <vector>

#include "core/client/client_connection.h"

namespace crpc::detail {

/// Decides which connection runs next. Timers and small frames go by wake time. Bulk batches go
/// round-robin, and pulls also share one limit that protects the endpoint's receive buffer.
class ConnectionScheduler {
 public:
  explicit ConnectionScheduler(std::size_t max_pulled_bytes) : max_pulled_bytes_(max_pulled_bytes) {}

  /// Call it after every change to `connection`.
  void schedule_connection(ClientConnection& connection, TimePoint now) {
    const bool is_closed = connection.get_state() == ClientConnection::State::kClosed;
    const TimePoint wake_time = is_closed ? TimePoint::max() : connection.get_next_timeout(now);
    if (wake_time != connection.wake_time) {
      connection.TimerHook::unlink();
      connection.wake_time = wake_time;
      if (wake_time != TimePoint::max()) timers_.insert(connection);
    }

    pulled_bytes_ -= connection.accounted_pull_bytes;
    connection.accounted_pull_bytes = connection.get_pulled_bytes();
    pulled_bytes_ += connection.accounted_pull_bytes;

    const TransferSet::Demand demand = connection.get_bulk_demand(now);
    if (demand.byte_count == 0) {
      unlink_element<BulkTag>(connection);
    } else if (!is_linked<BulkTag>(connection)) {
      (demand.is_pull ? pulling_ : pushing_).push_back(connection);
    }
  }

  /// Removes and returns the connection with the earliest wake time, if that is not after `now`.
  ClientConnection* take_due_connection(TimePoint now) {
    if (timers_.empty() || timers_.begin()->wake_time > now) return nullptr;
    ClientConnection& connection = *timers_.begin();
    timers_.erase(timers_.begin());
    connection.wake_time = TimePoint::max();
    return &connection;
  }

  /// Returns the ids of the connections whose wake time is not after `now`.
  std::vector<std::uint64_t> list_due_connections(TimePoint now) const {
    std::vector<std::uint64_t> ids;
    for (auto next = timers_.begin(); next != timers_.end() && next->wake_time <= now; ++next)
      ids.push_back(next->get_id());
    return ids;
  }

  ClientConnection* take_pushing_connection() { return take_front(pushing_); }
  ClientConnection* take_pulling_connection() { return can_pull() ? take_front(pulling_) : nullptr; }
  std::size_t get_free_pull_bytes() const {
    return max_pulled_bytes_ - std::min(max_pulled_bytes_, pulled_bytes_);
  }

  TimePoint get_next_wake_time() const {
    if (!pushing_.empty() || (!pulling_.empty() && can_pull())) return TimePoint{};
    return timers_.empty() ? TimePoint::max() : timers_.begin()->wake_time;
  }

 private:
  using BulkList = IntrusiveList<ClientConnection, BulkTag>;

  struct CompareWakeTime {
    bool operator()(const ClientConnection& left, const ClientConnection& right) const {
      return left.wake_time < right.wake_time;
    }
  };

  bool can_pull() const { return get_free_pull_bytes() >= std::min(kMaxBatchBytes, max_pulled_bytes_ / 2); }

  static ClientConnection* take_front(BulkList& list) {
    if (list.empty()) return nullptr;
    ClientConnection& connection = list.front();
    list.pop_front();
    return &connection;
  }

  boost::intrusive::multiset<ClientConnection, boost::intrusive::compare<CompareWakeTime>,
                             boost::intrusive::constant_time_size<false>>
      timers_;
  BulkList pushing_;
  BulkList pulling_;
  std::size_t max_pulled_bytes_;
  std::size_t pulled_bytes_ = 0;
};

}  // namespace crpc::detail
