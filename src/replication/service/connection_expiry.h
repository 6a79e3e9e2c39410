#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "crpc/replication/configuration_store.h"
#include "replication/service/replicated_state.h"

namespace crpc::replication::detail {

/// The connections up to `handle` are of an earlier serving period.
struct PeriodAge {
  ConnectionHandle handle = 0;
  /// The served time since their clients could last start a call. Negative if they still can.
  std::int64_t age_ns = 0;
};

/// Decides on a primary when the connections that no client can use any more leave the log. Only time in
/// which the shard serves counts, so an outage, a pause or a jump of the clock expires nothing. Backups count
/// that time too, and a restarted replica adopts the others' counts, or frequent takeovers would postpone
/// every expiry for ever.
class ConnectionExpiry {
 public:
  /// A gap between two turns counts as `max_step` at most.
  ConnectionExpiry(Duration timeout, Duration idle_timeout, Duration max_step)
      : timeout_(timeout), validity_period_(idle_timeout / 2), max_step_(max_step) {}

  /// Call it on each turn in which `state` is readable, and before an entry of a new `epoch` is applied.
  void advance_time(const ReplicatedState& state, Epoch epoch, bool is_shard_serving, TimePoint now) {
    const Duration step = std::min(now - std::exchange(last_time_, now), max_step_);
    if (is_shard_serving) served_time_ += step;
    last_handle_ = state.get_last_handle();
    if (std::exchange(epoch_, epoch).value_or(epoch) != epoch) end_period(state);
  }
  /// Call it before a snapshot is read. After a recovery, that may have given the handles to other
  /// connections.
  void forget_periods() {
    period_ends_.clear();
    epoch_.reset();
  }

  /// Returns the oldest periods, in ascending order.
  std::vector<PeriodAge> list_periods() const {
    constexpr std::size_t kMaxPeriodCount = 16;
    std::vector<PeriodAge> periods;
    for (const DetachedHandle& end : period_ends_) {
      if (periods.size() == kMaxPeriodCount) break;
      periods.push_back({end.handle, (served_time_ - end.start_time).count()});
    }
    return periods;
  }
  /// `periods` are from list_periods of another replica, which has this one's history in `epoch`.
  void adopt_periods(std::span<const PeriodAge> periods, Epoch epoch) {
    if (epoch_ != epoch) return;
    bool has_changed = false;
    for (const PeriodAge& period : periods) {
      // A recovery from this replica's log would give the later handles to other connections.
      const DetachedHandle end{
          std::min(period.handle, last_handle_),
          served_time_ - std::clamp(Duration(period.age_ns), -validity_period_, timeout_)};
      const auto next = std::ranges::lower_bound(period_ends_, end.handle, {}, &DetachedHandle::handle);
      if (next != period_ends_.end() && next->start_time <= end.start_time + max_step_) continue;
      std::erase_if(period_ends_, [&](const DetachedHandle& other) {
        return other.handle <= end.handle && other.start_time >= end.start_time;
      });
      period_ends_.insert(std::ranges::lower_bound(period_ends_, end.handle, {}, &DetachedHandle::handle),
                          end);
      has_changed = true;
    }
    if (has_changed) update_start_times();
  }

  /// No connection of an earlier serving period is usable in a new one.
  void begin_period(const ReplicatedState& state) {
    end_period(state);
    earlier_handles_.clear();
    ended_handles_.clear();
    for (const ConnectionHandle handle : state.list_connections())
      earlier_handles_.push_back({handle, Duration::max()});
    update_start_times();
  }
  /// The connection of `handle` has ended on this primary.
  void add_handle(ConnectionHandle handle) { ended_handles_.push_back({handle, served_time_}); }

  /// Call it on each turn of the period. Returns kExpire records.
  ByteBuffer take_due_records(const ReplicatedState& state) {
    constexpr std::size_t kMaxRecordBytes = std::size_t{16} << 10;
    ByteBuffer records;
    for (std::deque<DetachedHandle>* handles : {&earlier_handles_, &ended_handles_}) {
      for (; !handles->empty() && served_time_ - handles->front().start_time >= timeout_ &&
             records.size() < kMaxRecordBytes;
           handles->pop_front()) {
        if (state.has_connection(handles->front().handle))
          append_record(records, RecordKind::kExpire, handles->front().handle);
      }
    }
    return records;
  }

 private:
  struct DetachedHandle {
    ConnectionHandle handle;
    /// The value of `served_time_` from which its client starts no call on the connection.
    Duration start_time;
  };

  void end_period(const ReplicatedState& state) {
    while (period_ends_.size() > 1 && served_time_ - period_ends_[1].start_time >= timeout_)
      period_ends_.pop_front();
    if (period_ends_.empty() || period_ends_.back().handle < state.get_last_handle())
      period_ends_.push_back({state.get_last_handle(), served_time_ + validity_period_});
  }

  void update_start_times() {
    auto period_end = period_ends_.begin();
    for (DetachedHandle& detached : earlier_handles_) {
      while (period_end != period_ends_.end() && period_end->handle < detached.handle) ++period_end;
      if (period_end == period_ends_.end()) return;
      detached.start_time = period_end->start_time;
    }
  }

  const Duration timeout_;
  /// An idle client does not notice the end of a period, and transmits a new call without a probe for this
  /// long; see Liveness::has_recent_ack.
  const Duration validity_period_;
  const Duration max_step_;
  Duration served_time_{};
  TimePoint last_time_;
  /// Both are of the latest advance_time.
  std::optional<Epoch> epoch_;
  ConnectionHandle last_handle_ = 0;
  /// In ascending order. Each also stands for the lower handles.
  std::deque<DetachedHandle> period_ends_;
  /// Each is in order of `start_time`: the connections of earlier periods, and those that ended in this one.
  std::deque<DetachedHandle> earlier_handles_;
  std::deque<DetachedHandle> ended_handles_;
};

}  // namespace crpc::replication::detail
