#include "replication/service/fair_queue.h"

#include "replication/service/apply_speed.h"

namespace crpc::replication::detail {
namespace {

constexpr Duration kMeasurementLifetime = std::chrono::seconds(1);
/// take_late_calls pauses for this long per call and connection, which is many times its cost.
constexpr Duration kCheckPausePerElement = std::chrono::nanoseconds(500);
/// Round-robin turns get at most an eighth of the time: the others get this many times as much.
constexpr int kFairToRoundRobinRatio = 7;

}  // namespace

Duration FairQueue::get_charged_time(const Connection& connection) const {
  if (connection.call_time != Duration::zero()) return connection.call_time;
  return std::max(probes_.high_time, default_call_time_);
}

Duration FairQueue::get_expected_time(const Connection& connection) const {
  const auto get_or_default = [this](Duration call_time) {
    return call_time != Duration::zero() ? call_time : std::max(probes_.low_time, default_call_time_);
  };
  return std::min(get_or_default(connection.call_time), get_or_default(connection.previous_call_time));
}

Duration FairQueue::estimate_wait(std::uint64_t connection_id) const {
  Duration own_time = get_expected_time({});
  const std::int64_t connection_count = totals_.connection_count.load(std::memory_order_relaxed);
  if (const auto entry = connections_.find(connection_id); entry != connections_.end())
    own_time = entry->second.counted_time + get_expected_time(entry->second);
  return std::min(own_time * connection_count,
                  Duration(totals_.expected_time.load(std::memory_order_relaxed)));
}

std::optional<Duration> FairQueue::find_outstanding_time(std::uint64_t connection_id) const {
  const auto entry = connections_.find(connection_id);
  if (entry == connections_.end()) return std::nullopt;
  return entry->second.counted_time + entry->second.turn_time;
}

void FairQueue::update_connection(std::uint64_t connection_id, Connection& connection) {
  const Duration counted_time =
      get_expected_time(connection) * static_cast<Duration::rep>(connection.calls.size());
  totals_.expected_time += (counted_time - std::exchange(connection.counted_time, counted_time)).count();
  const bool is_waiting = !connection.calls.empty();
  const bool was_waiting = connection.position.has_value();
  const Duration finish_time = connection.used_time + get_charged_time(connection);
  if (is_waiting && was_waiting && (*connection.position)->first == finish_time) return;
  if (was_waiting) schedule_.erase(*connection.position);
  connection.position.reset();
  if (is_waiting != was_waiting) {
    totals_.connection_count += is_waiting ? 1 : -1;
    if (schedule_.empty()) totals_.socket_count += is_waiting ? 1 : -1;
    if (is_waiting) {
      round_robin_order_.emplace(connection.turn_number, connection_id);
    } else {
      round_robin_order_.erase(connection.turn_number);
    }
  }
  if (is_waiting) connection.position = schedule_.emplace(finish_time, connection_id);
}

void FairQueue::add_call(WaitingCall call, TimePoint now) {
  if (!is_active(now)) probes_ = {};
  const std::uint64_t connection_id = call.connection_id;
  Connection& connection = connections_[connection_id];
  if (connection.turn_number == 0) connection.turn_number = ++last_turn_number_;
  if (connection.calls.empty()) connection.used_time = std::max(connection.used_time, fair_time_);
  connection.activity_time = now;
  check_time_ = std::min({check_time_, call.refusal_time, now + kMeasurementLifetime});
  const crpc::detail::HeldCallId id = call.id;
  connection.calls.emplace(id, std::move(call));
  update_connection(connection_id, connection);
}

FairQueue::Turn FairQueue::get_next_turn() const {
  const std::uint64_t fair_id = schedule_.begin()->second;
  const std::uint64_t connection_id =
      round_robin_excess_ == Duration::zero() ? round_robin_order_.begin()->second : fair_id;
  const Connection& connection = connections_.at(connection_id);
  const Duration charged_time = get_charged_time(connection);
  return {connection_id, std::clamp<std::size_t>(kMaxApplyTime / charged_time, 1, kMaxBatchCallCount),
          charged_time, get_expected_time(connection), connection_id != fair_id};
}

std::optional<WaitingCall> FairQueue::take_call(std::uint64_t connection_id) {
  Connection& connection = connections_.at(connection_id);
  if (connection.calls.empty()) return std::nullopt;
  auto node = connection.calls.extract(connection.calls.begin());
  update_connection(connection_id, connection);
  return std::move(node.mapped());
}

void FairQueue::start_turn(const Turn& turn, Duration charged_time) {
  Connection& connection = connections_.at(turn.connection_id);
  if (round_robin_order_.erase(std::exchange(connection.turn_number, ++last_turn_number_)) > 0)
    round_robin_order_.emplace(connection.turn_number, turn.connection_id);
  charge_time(turn, charged_time);
}

void FairQueue::finish_turn(const Turn& turn, Duration charged_time, Duration work_time) {
  charge_time(turn, work_time - charged_time);
  if (const auto entry = connections_.find(turn.connection_id); entry != connections_.end())
    entry->second.turn_time = work_time;
  if (!turn.is_round_robin)
    round_robin_excess_ -= std::min(round_robin_excess_, work_time / kFairToRoundRobinRatio);
}

void FairQueue::charge_time(const Turn& turn, Duration duration) {
  if (turn.is_round_robin) {
    round_robin_excess_ = std::max(round_robin_excess_ + duration, Duration::zero());
    return;
  }
  const std::uint64_t connection_id = turn.connection_id;
  const auto entry = connections_.find(connection_id);
  if (entry == connections_.end()) return;
  entry->second.used_time += duration;
  update_connection(connection_id, entry->second);
  fair_time_ += duration / static_cast<Duration::rep>(schedule_.size() + 1);
  // A connection that needs less than its share leaves the rest to the others.
  if (!empty()) fair_time_ = std::max(fair_time_, connections_.at(schedule_.begin()->second).used_time);
}

void FairQueue::record_batch(Duration work_time, Duration call_time, TimePoint now) {
  if (work_time > kMaxUnexpectedWait) slow_period_end_ = now + kMeasurementLifetime;
  default_call_time_ = follow_call_time(default_call_time_, call_time);
}

void FairQueue::record_turn(std::uint64_t connection_id, Duration call_time, TimePoint now) {
  const auto entry = connections_.find(connection_id);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  if (connection.call_time == Duration::zero())
    probes_ = {std::max(call_time, probes_.high_time / 2), std::min(call_time, probes_.latest_time),
               call_time, now};
  connection.previous_call_time = std::exchange(connection.call_time, std::max(call_time, Duration(1)));
  connection.activity_time = connection.measurement_time = now;
  update_connection(connection_id, connection);
}

void FairQueue::forget_call_time(std::uint64_t connection_id) {
  if (const auto entry = connections_.find(connection_id); entry != connections_.end())
    entry->second.call_time = entry->second.previous_call_time = {};
}

std::vector<WaitingCall> FairQueue::take_calls_if(const std::function<bool(const WaitingCall&)>& predicate) {
  std::vector<WaitingCall> calls;
  for (auto& [connection_id, connection] : connections_) {
    const std::size_t previous_count = calls.size();
    for (auto entry = connection.calls.begin(); entry != connection.calls.end();) {
      const auto current = entry++;
      if (predicate(current->second)) calls.push_back(std::move(connection.calls.extract(current).mapped()));
    }
    if (calls.size() > previous_count) update_connection(connection_id, connection);
  }
  return calls;
}

std::vector<WaitingCall> FairQueue::take_late_calls(TimePoint now) {
  std::erase_if(connections_, [now](const auto& entry) {
    return entry.second.calls.empty() && now - entry.second.activity_time >= kMeasurementLifetime;
  });
  // A call that is refused by a low estimate cannot correct it.
  if (now - probes_.measurement_time >= kMeasurementLifetime) probes_.low_time = probes_.latest_time = {};
  for (auto& entry : connections_) {
    if (now - entry.second.measurement_time >= kMeasurementLifetime) entry.second.previous_call_time = {};
  }
  check_time_ = connections_.empty() ? TimePoint::max() : now + kMeasurementLifetime;
  min_check_time_ = now + kCheckPausePerElement * static_cast<Duration::rep>(connections_.size());
  return take_calls_if([&](const WaitingCall& call) {
    min_check_time_ += kCheckPausePerElement;
    if (call.refusal_time <= now) return true;
    check_time_ = std::min(check_time_, call.refusal_time);
    return false;
  });
}

}  // namespace crpc::replication::detail
