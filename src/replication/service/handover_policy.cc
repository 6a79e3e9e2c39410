#include "replication/service/handover_policy.h"

#include <fmt/format.h>

namespace crpc::replication::detail {
namespace {

constexpr Duration kPolicyInterval = std::chrono::milliseconds(20);
constexpr Duration kObservationLifetime = std::chrono::milliseconds(200);
/// PeerMonitor fetches one per second.
constexpr Duration kReportLifetime = std::chrono::milliseconds(1400);
/// It spans two reports.
constexpr Duration kMaxSilence = std::chrono::milliseconds(1500);
/// After a handover for silence or slowness. A long handler follows the primary, so a shorter one stays.
constexpr Duration kMaxRepeatedSilence = std::chrono::seconds(10);
/// Of one thread's time, in polls and in slow handlers. A poll counts only once it ends, and one with slow
/// handlers can take seconds.
constexpr double kMinSaturatedBusyShare = 0.75;
constexpr double kMinSaturatedHandlerShare = 0.33;
/// Longer than the watch of a client that has just reached the primary again.
constexpr Duration kMinCutOffInterval = std::chrono::milliseconds(250);
/// A client that has calls sends one within this time.
constexpr Duration kMaxCutOffInterval = std::chrono::seconds(1);
/// After a takeover the clients reconnect, which slows the primary's host for this long.
constexpr Duration kReconnectionTime = std::chrono::seconds(5);
/// With 100,000 connections, some of them wait for this long.
constexpr Duration kMaxReconnectionTime = std::chrono::seconds(60);
/// Per second. A primary that cannot keep up with the handshakes opens far more.
constexpr double kMinReconnectionRate = 50;
/// It covers the pings of an observation, half of which take a second.
constexpr Duration kWorkWindow = std::chrono::milliseconds(2500);
constexpr Duration kHandoverRetryInterval = std::chrono::seconds(1);
constexpr Duration kWarningInterval = std::chrono::minutes(1);

}  // namespace

void HandoverPolicy::record_observation(const PrimaryObservation& observation, TimePoint now) {
  if (consensus_.is_serving() && observation.epoch == consensus_.get_epoch())
    observations_[observation.observer] = {observation, now};
}

void HandoverPolicy::record_report(const Address& backup, Epoch epoch, std::uint64_t cut_off_count,
                                   TimePoint now) {
  if (consensus_.is_serving() && epoch == consensus_.get_epoch())
    reports_[backup] = {{.epoch = epoch, .observer = backup, .cut_off_count = cut_off_count}, now};
}

void HandoverPolicy::poll(TimePoint now, std::uint64_t open_count) {
  if (now < next_step_time_) return;
  next_step_time_ = now + kPolicyInterval;
  if (std::exchange(epoch_, consensus_.get_epoch()) != consensus_.get_epoch()) {
    epoch_start_time_ = now;
    interval_.reset();
    silence_.reset();
  }
  const auto erase_outdated = [&](Observations& observations, Duration lifetime) {
    std::erase_if(observations, [&](const auto& entry) {
      return entry.second.observation.epoch != epoch_ || now - entry.second.time > lifetime;
    });
  };
  erase_outdated(observations_, kObservationLifetime);
  erase_outdated(reports_, kReportLifetime);
  work_samples_.push_back({now, serving_.get_total_work_time()});
  // A long operation leaves no sample, so the last one before the window stays.
  while (work_samples_.size() > 1 && now - work_samples_[1].time > kWorkWindow) work_samples_.pop_front();
  if (observations_.empty()) {
    interval_.reset();
    return check_main_port(now, open_count);
  }
  // Observations arrive on the main port, however late.
  silence_.reset();
  reports_.clear();
  check_cut_off_clients(now, open_count);
  check_slowness(now);
}

const HandoverPolicy::ReceivedObservation* HandoverPolicy::select_successor(
    const Observations& observations) const {
  const auto best = std::ranges::max_element(observations, {}, [this](const auto& entry) {
    const std::uint64_t count = entry.second.observation.cut_off_count;
    return std::pair(count > 0 && consensus_.can_take_over(entry.first), count);
  });
  return best != observations.end() && best->second.observation.cut_off_count > 0 ? &best->second : nullptr;
}

HandoverPolicy::ServerLoad HandoverPolicy::get_server_load(TimePoint now) const {
  const Statistics statistics = server_.get_statistics();
  return {now, Duration(static_cast<Duration::rep>(statistics.loop_busy_nanoseconds)),
          Duration(static_cast<Duration::rep>(statistics.slow_handler_nanoseconds))};
}

bool HandoverPolicy::is_server_saturated(const ServerLoad& start_load, TimePoint now) const {
  const ServerLoad load = get_server_load(now);
  const Duration duration = now - start_load.time;
  return load.busy_time - start_load.busy_time > kMinSaturatedBusyShare * duration ||
         load.slow_handler_time - start_load.slow_handler_time > kMinSaturatedHandlerShare * duration;
}

bool HandoverPolicy::are_clients_reconnecting(double open_rate, TimePoint now) const {
  return now - epoch_start_time_ < kMaxReconnectionTime && open_rate >= kMinReconnectionRate;
}

// A thread that is blocked finishes no work, so it does not count as saturated.
void HandoverPolicy::check_main_port(TimePoint now, std::uint64_t open_count) {
  const ReceivedObservation* const best = select_successor(reports_);
  if (best == nullptr) return silence_.reset();
  if (!silence_) {
    silence_ = {get_server_load(now), open_count};
    return serving_.restart_active_connection_count();
  }
  const Duration duration = now - silence_->start_load.time;
  if (duration < (consensus_.has_slow_predecessor() ? kMaxRepeatedSilence : kMaxSilence)) return;
  const SilentInterval interval = *std::exchange(silence_, std::nullopt);
  const std::uint64_t new_count = open_count - interval.start_open_count;
  const std::uint64_t active_count = std::max(serving_.get_active_connection_count(), new_count);
  const double open_rate = static_cast<double>(new_count) / std::chrono::duration<double>(duration).count();
  if (active_count >= best->observation.cut_off_count || are_clients_reconnecting(open_rate, now) ||
      is_server_saturated(interval.start_load, now))
    return;
  const Address successor = best->observation.observer;
  hand_over(
      successor, true,
      fmt::format("the main port of this primary has received nothing from the backups for {} ms, because "
                  "it is blocked or its server threads are; {} clients reach it, but {} others reach only {}",
                  duration / std::chrono::milliseconds(1), active_count, best->observation.cut_off_count,
                  successor.to_string()),
      now);
}

void HandoverPolicy::check_cut_off_clients(TimePoint now, std::uint64_t open_count) {
  const ReceivedObservation* const best = select_successor(observations_);
  if (best == nullptr) return interval_.reset();
  if (!interval_) {
    interval_ = {now, open_count};
    return serving_.restart_active_connection_count();
  }
  const Duration duration = std::min(best->time - interval_->start_time, kMaxCutOffInterval);
  if (duration < kMinCutOffInterval) return;
  const std::uint64_t cut_off_count = best->observation.cut_off_count;
  const std::uint64_t active_count = serving_.get_active_connection_count();
  const auto get_rate = [&](std::uint64_t count) {
    return static_cast<double>(count) * (1.0 * kMaxCutOffInterval / duration);
  };
  const double open_rate = get_rate(open_count - interval_->start_open_count);
  const bool is_majority = get_rate(active_count) < static_cast<double>(cut_off_count) &&
                           cut_off_count > interval_->previous_active_count;
  if (duration == kMaxCutOffInterval) {
    interval_ = {now, open_count, active_count};
    serving_.restart_active_connection_count();
  }
  if (are_clients_reconnecting(open_rate, now) || !is_majority) return;
  const Address successor = best->observation.observer;
  hand_over(successor, false,
            fmt::format("{} clients reach this primary, but {} others reach only {}", active_count,
                        cut_off_count, successor.to_string()),
            now);
}

void HandoverPolicy::check_slowness(TimePoint now) {
  if (observations_.size() != kReplicaCount - 1 ||
      (epoch_ > 1 && now - epoch_start_time_ < kReconnectionTime))
    return;
  const PrimaryObservation& first = observations_.begin()->second.observation;
  const PrimaryObservation& second = observations_.rbegin()->second.observation;
  if (!first.is_primary_slow || !second.is_primary_slow) return;
  const bool is_first_better = second.prefers_other_backup && !first.is_observer_slow;
  const bool is_second_better = first.prefers_other_backup && !second.is_observer_slow;
  const char* obstacle = nullptr;
  if (work_samples_.back().total_work_time - work_samples_.front().total_work_time > kWorkWindow / 5) {
    obstacle = "its operations cause that, and would follow it";
  } else if (consensus_.has_slow_predecessor()) {
    obstacle = "a recent handover for slowness has not helped";
  } else if (!first.prefers_other_backup && !second.prefers_other_backup) {
    obstacle = "no backup is much faster";
  } else if (!is_first_better && !is_second_better) {
    obstacle = "the faster backup stalls too";
  }
  if (obstacle != nullptr) {
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    return log_warning_(
        fmt::format("both backups find this primary slow, but it stays, because {}", obstacle));
  }
  const bool prefers_first =
      is_first_better && (!is_second_better || consensus_.can_take_over(first.observer));
  const Address successor = prefers_first ? first.observer : second.observer;
  hand_over(successor, true,
            fmt::format("the host or the link of this primary is much slower than that of {}",
                        successor.to_string()),
            now);
}

void HandoverPolicy::hand_over(const Address& successor, bool is_slow, const std::string& reason,
                               TimePoint now) {
  const std::string obstacle = consensus_.request_handover(successor, is_slow);
  log_warning_(fmt::format("{}: {}", reason, obstacle.empty() ? "handing over" : obstacle));
  next_step_time_ = now + kHandoverRetryInterval;
  interval_.reset();
  observations_.clear();
}

}  // namespace crpc::replication::detail
