#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "replication/service/call_batch.h"
#include "replication/service/method_registry.h"

namespace crpc::replication::detail {

/// An operation that Prepare has made, and that the log thread does not have. It can still be refused.
struct WaitingCall {
  crpc::detail::HeldCallId id = 0;
  std::uint64_t connection_id = 0;
  /// Only a command uses these two.
  ConnectionHandle handle = kNoConnection;
  RunHeader run{};
  ServingPeriod period = kNotServing;
  const ReplicatedMethod* method = nullptr;
  bool is_query = false;
  /// From then on the operation does not start.
  TimePoint refusal_time;
  ByteBuffer input;
};

/// The sums over the FairQueues of all sockets.
struct alignas(64) FairQueueTotals {
  /// These two count those with a waiting call.
  std::atomic<std::int64_t> socket_count{0};
  std::atomic<std::int64_t> connection_count{0};
  std::atomic<Duration::rep> expected_time{0};
};

/// The calls of one socket that wait for a busy log thread. Each connection gets an equal share of that
/// thread's time, by the measured time of its own operations (journal/fair-admission.md). Only a turn
/// corrects a wrong measurement, so a small part of the time goes to the connections in round-robin order.
class FairQueue {
 public:
  /// The calls of one connection for one batch.
  struct Turn {
    std::uint64_t connection_id = 0;
    std::size_t max_call_count = 0;
    /// Per call. The first is a high estimate, which limits what enters the log. The second is a low one,
    /// which one slow call does not raise, because other calls are refused by it.
    Duration charged_time{};
    Duration expected_time{};
    /// True if the connection gets it for having waited longest. It does not count toward its share.
    bool is_round_robin = false;
  };

  explicit FairQueue(FairQueueTotals& totals) : totals_(totals) {}

  bool empty() const { return schedule_.empty(); }
  /// True while calls wait, and for a while after a slow batch. A call that bypassed the queue would be
  /// charged the default time, which says nothing about a mix of slow and cheap operations.
  bool is_active(TimePoint now) const { return !empty() || now < slow_period_end_; }
  /// The low estimate for a connection without a measurement.
  Duration get_default_call_time() const { return default_call_time_; }
  void set_default_call_time(Duration call_time) { default_call_time_ = call_time; }
  /// Returns the time of the waiting calls, on all sockets, that would precede a new one of the connection.
  Duration estimate_wait(std::uint64_t connection_id) const;
  /// Returns the time of the connection's waiting calls and of its last turn, if it has used the queue.
  std::optional<Duration> find_outstanding_time(std::uint64_t connection_id) const;

  void add_call(WaitingCall call, TimePoint now);
  /// Selects the connection that has had the least time, or no turn for longest. Requires a waiting call.
  Turn get_next_turn() const;
  /// Removes the oldest call of the connection, if it has one.
  std::optional<WaitingCall> take_call(std::uint64_t connection_id);
  /// Charges `charged_time` for the calls that were taken for `turn`.
  void start_turn(const Turn& turn, Duration charged_time);
  /// Replaces that charge with the measured `work_time`.
  void finish_turn(const Turn& turn, Duration charged_time, Duration work_time);

  /// Follows each batch. `call_time` is the mean of its operations.
  void record_batch(Duration work_time, Duration call_time, TimePoint now);
  /// Also follows a batch that was a Turn.
  void record_turn(std::uint64_t connection_id, Duration call_time, TimePoint now);
  /// The connection's next operations may be much slower than its measured ones.
  void forget_call_time(std::uint64_t connection_id);

  /// Removes and returns the calls that satisfy `predicate`. It visits all calls.
  std::vector<WaitingCall> take_calls_if(const std::function<bool(const WaitingCall&)>& predicate);
  /// Returns when take_late_calls has work.
  TimePoint get_next_deadline() const { return std::max(check_time_, min_check_time_); }
  /// Also forgets the connections that have been idle, and old measurements that could refuse calls.
  std::vector<WaitingCall> take_late_calls(TimePoint now);

 private:
  /// The connections with waiting calls, by their `used_time` after the next call.
  using Schedule = std::multimap<Duration, std::uint64_t>;
  /// The same connections, by their `turn_number`.
  using RoundRobinOrder = std::map<std::uint64_t, std::uint64_t>;
  struct Connection {
    std::map<crpc::detail::HeldCallId, WaitingCall> calls;
    /// Those of its last two turns, or zero.
    Duration call_time{};
    Duration previous_call_time{};
    /// That of all calls of its last turn.
    Duration turn_time{};
    /// On the scale of `fair_time_`.
    Duration used_time{};
    /// Its part of FairQueueTotals::expected_time.
    Duration counted_time{};
    TimePoint activity_time;
    TimePoint measurement_time;
    /// That of its last turn or its first call. Refused calls do not change it.
    std::uint64_t turn_number = 0;
    std::optional<Schedule::iterator> position;
  };

  /// See Turn.
  Duration get_charged_time(const Connection& connection) const;
  Duration get_expected_time(const Connection& connection) const;
  /// Counts `duration` toward the share that `turn` uses. A negative one corrects an earlier charge.
  void charge_time(const Turn& turn, Duration duration);
  /// Follows each change of a connection, and updates `schedule_`, `round_robin_order_` and `totals_`.
  void update_connection(std::uint64_t connection_id, Connection& connection);

  FairQueueTotals& totals_;
  std::unordered_map<std::uint64_t, Connection> connections_;
  Schedule schedule_;
  RoundRobinOrder round_robin_order_;
  std::uint64_t last_turn_number_ = 0;
  /// What round-robin turns have used beyond their share. The next one waits until it is zero.
  Duration round_robin_excess_{};
  /// What a connection would have used if it had always had a waiting call.
  Duration fair_time_{};
  Duration default_call_time_ = std::chrono::microseconds(1);
  /// The estimates for a connection without a measurement follow the first turns of others, since the queue
  /// became active.
  struct Probes {
    /// A queue forms when operations are slower than expected, so it starts with a few single calls.
    Duration high_time = std::chrono::milliseconds(1);
    Duration low_time{};
    Duration latest_time{};
    TimePoint measurement_time{};
  } probes_;
  TimePoint slow_period_end_;
  TimePoint check_time_ = TimePoint::max();
  TimePoint min_check_time_;
};

}  // namespace crpc::replication::detail
