#pragma once

#include <deque>

#include "replication/service/replicated_state.h"

namespace crpc::replication::detail {

/// Decides on a primary when the connections that no client can use any more leave the log. Only time in
/// which this replica serves counts, so an outage, a pause or a jump of the clock expires nothing.
class ConnectionExpiry {
 public:
  /// A gap between two turns counts as `max_step` at most.
  ConnectionExpiry(Duration timeout, Duration max_step) : timeout_(timeout), max_step_(max_step) {}

  /// No connection of an earlier serving period is usable in a new one.
  void begin_period(const ReplicatedState& state, TimePoint now) {
    handles_.clear();
    served_time_ = {};
    last_time_ = now;
    for (const ConnectionHandle handle : state.list_connections()) add_handle(handle);
  }
  void add_handle(ConnectionHandle handle) { handles_.push_back({handle, served_time_}); }

  /// Call it on each turn of the period. Returns kExpire records.
  ByteBuffer take_due_records(const ReplicatedState& state, TimePoint now) {
    constexpr std::size_t kMaxRecordBytes = std::size_t{16} << 10;
    served_time_ += std::min(now - std::exchange(last_time_, now), max_step_);
    ByteBuffer records;
    for (; !handles_.empty() && served_time_ - handles_.front().start_time >= timeout_ &&
           records.size() < kMaxRecordBytes;
         handles_.pop_front()) {
      if (state.has_connection(handles_.front().handle))
        append_record(records, RecordKind::kExpire, handles_.front().handle);
    }
    return records;
  }

 private:
  struct DetachedHandle {
    ConnectionHandle handle;
    /// A value of `served_time_`.
    Duration start_time;
  };

  const Duration timeout_;
  const Duration max_step_;
  Duration served_time_{};
  TimePoint last_time_;
  std::deque<DetachedHandle> handles_;
};

}  // namespace crpc::replication::detail
