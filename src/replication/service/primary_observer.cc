#include "replication/service/primary_observer.h"

#include <algorithm>

#include "replication/wire/message_codec.h"

namespace crpc::replication::detail {

static auto tie_fields(FieldOrder, PrimaryObservation& value) {
  return std::tie(value.epoch, value.observer, value.cut_off_count, value.is_primary_slow,
                  value.prefers_other_backup, value.is_observer_slow);
}

namespace {

/// Both peers get a ping at each step while the primary is often late. Otherwise only it gets one, rarely.
constexpr Duration kStepInterval = std::chrono::milliseconds(20);
constexpr Duration kIdlePingInterval = std::chrono::milliseconds(200);
constexpr Duration kObservationInterval = std::chrono::milliseconds(50);
/// Loss fails calls, so it needs a quick decision.
constexpr std::size_t kLossPingCount = 50;
constexpr double kMinLossShare = 0.33;
/// A handover costs about a second of throughput, and the successor's machine may have another primary. So it
/// pays only if the host lastingly withholds most of its time.
constexpr std::size_t kPrimaryPingCount = 100;
constexpr double kMinSlowShare = 0.5;
/// A backup on an equally slow host can have a good second.
constexpr std::size_t kBackupPingCount = 150;
/// From this share of slow pings, the primary is measured at each step.
constexpr double kSuspectShare = 0.15;
constexpr double kMinSlowShareRatio = 6;
constexpr Duration kStallWindow = std::chrono::seconds(2);
constexpr double kMaxStalledShare = 0.1;
/// Half of the silence after which a client counts as cut off.
constexpr Duration kMaxPromptDelay = std::chrono::milliseconds(50);

}  // namespace

Buffer encode_observation(const PrimaryObservation& observation) {
  MessageWriter counter(nullptr);
  counter.write_field(observation);
  Buffer bytes(counter.get_size());
  MessageWriter(bytes.data()).write_field(observation);
  return bytes;
}

std::optional<PrimaryObservation> decode_observation(ByteView bytes) {
  MessageReader reader(bytes);
  PrimaryObservation observation;
  reader.read_field(observation);
  return reader.is_truncated() ? std::nullopt : std::optional(observation);
}

Duration PrimaryObserver::Target::get_delay(const Ping& ping, TimePoint now) const {
  const Duration round_trip = ping.round_trip.value_or(now - ping.send_time);
  return round_trip - std::min(round_trip, min_round_trip);
}

double PrimaryObserver::get_slow_share(const Target& target, const Target* reference, std::size_t count,
                                       TimePoint now) const {
  count = std::min({count, target.pings.size(), reference != nullptr ? reference->pings.size() : count});
  int slow_count = 0;
  for (std::size_t age = 1; age <= count; ++age) {
    const Ping& ping = target.pings[target.pings.size() - age];
    const Ping* other = reference != nullptr ? &reference->pings[reference->pings.size() - age] : nullptr;
    const Duration max_delay =
        max_delay_ + (other != nullptr ? reference->get_delay(*other, now) : Duration{});
    if (target.get_delay(ping, now) > max_delay || (ping.has_loss && (other == nullptr || !other->has_loss)))
      ++slow_count;
  }
  return slow_count / static_cast<double>(std::max<std::size_t>(count, 1));
}

void PrimaryObserver::set_log_port(const Address& peer, const LogPort& log_port) {
  if (Target& target = targets_[peer]; target.log_port.token != log_port.token) target = {log_port};
}

void PrimaryObserver::measure_own_stalls(TimePoint now) {
  const Duration gap = std::min(now - std::exchange(turn_time_, now), kStallWindow);
  const double weight = 1.0 * gap / kStallWindow;
  stalled_share_ += ((gap > max_turn_gap_ ? 1 : 0) - stalled_share_) * weight;
}

TimePoint PrimaryObserver::poll(TimePoint now) {
  measure_own_stalls(now);
  if (now >= next_step_time_) run_step(now);
  const bool is_measuring =
      std::ranges::any_of(targets_, [](const auto& entry) { return entry.second.pings.size() > 1; });
  const bool is_urgent =
      consensus_.get_role() == ConsensusRole::kBackup && (is_measuring || has_cut_off_clients_);
  return is_urgent ? next_step_time_ : next_step_time_ + kIdlePingInterval;
}

void PrimaryObserver::run_step(TimePoint now) {
  next_step_time_ = now + kStepInterval;
  const std::optional<Address> primary = consensus_.get_primary();
  if (consensus_.get_role() != ConsensusRole::kBackup || !primary || consensus_.get_record() == nullptr)
    return;
  const bool is_new_epoch = std::exchange(epoch_, consensus_.get_epoch()) != consensus_.get_epoch();
  std::erase_if(targets_, [&](const auto& entry) {
    return std::ranges::count(consensus_.get_record()->members, entry.first, &Member::address) == 0;
  });
  if (is_new_epoch)
    for (auto& entry : targets_) entry.second.pings.clear();
  send_observation(*primary, measure_delays(*primary, now), now);
}

PrimaryObservation PrimaryObserver::measure_delays(const Address& primary_address, TimePoint now) {
  PrimaryObservation observation{
      .epoch = epoch_, .observer = address_, .is_observer_slow = stalled_share_ > kMaxStalledShare};
  if (targets_.size() != kReplicaCount - 1 || !targets_.contains(primary_address)) return observation;
  Target& primary = targets_.at(primary_address);
  auto& [backup_address, backup] =
      targets_.begin()->first != primary_address ? *targets_.begin() : *targets_.rbegin();
  // A port that answers nothing is blocked, or its replica is about to be replaced.
  const bool is_answering = primary.pings.size() < kLossPingCount ||
                            std::any_of(primary.pings.end() - kLossPingCount, primary.pings.end(),
                                        [](const Ping& ping) { return ping.round_trip.has_value(); });
  if (!is_answering || get_slow_share(primary, nullptr, kPrimaryPingCount, now) < kSuspectShare) {
    if (!primary.pings.empty() && now - primary.pings.back().send_time < kIdlePingInterval)
      return observation;
    primary.pings.clear();
    backup.pings.clear();
    send_ping(primary_address, primary, now);
    return observation;
  }
  if (primary.pings.size() >= kLossPingCount) {
    const auto loss_count = std::count_if(primary.pings.end() - kLossPingCount, primary.pings.end(),
                                          [](const Ping& ping) { return ping.has_loss; });
    observation.is_primary_slow = static_cast<double>(loss_count) >= kMinLossShare * kLossPingCount ||
                                  (primary.pings.size() >= kPrimaryPingCount &&
                                   get_slow_share(primary, nullptr, kPrimaryPingCount, now) >= kMinSlowShare);
    observation.prefers_other_backup =
        backup.min_round_trip != Duration::max() &&
        get_slow_share(primary, &backup, kPrimaryPingCount, now) >=
            std::max(kSuspectShare,
                     kMinSlowShareRatio * get_slow_share(backup, &primary, kBackupPingCount, now));
  }
  send_ping(primary_address, primary, now);
  send_ping(backup_address, backup, now);
  return observation;
}

void PrimaryObserver::send_ping(const Address& peer, Target& target, TimePoint now) {
  if (target.pings.size() == kBackupPingCount) target.pings.pop_front();
  target.pings.push_back({now});
  const auto record_response = [this, peer, now](const CallResult&) {
    const auto entry = targets_.find(peer);
    if (entry == targets_.end()) return;
    const std::int64_t lost_count = peers_.count_lost_packets(peer);
    const bool has_loss = lost_count > std::exchange(entry->second.lost_packet_count, lost_count);
    const auto ping = std::ranges::find(entry->second.pings, now, &Ping::send_time);
    if (ping == entry->second.pings.end()) return;
    ping->has_loss = has_loss;
    ping->round_trip = clock_.get_time() - now;
    entry->second.min_round_trip = std::min(entry->second.min_round_trip, *ping->round_trip);
  };
  peers_.send_request(peer, Lane::kControl, kConsensusMethod,
                      Buffer::copy_from(std::array<std::byte, kPingBytes>{}), record_response,
                      target.log_port);
}

void PrimaryObserver::send_observation(const Address& primary, PrimaryObservation observation,
                                       TimePoint now) {
  if (now < next_observation_time_) return;
  next_observation_time_ = now + kObservationInterval;
  observation.cut_off_count = count_cut_off_clients_();
  has_cut_off_clients_ = observation.cut_off_count > 0;
  if (!has_cut_off_clients_ && !observation.is_primary_slow) return;
  // This request takes the way of a client's. If it is late too, the primary is overloaded and not cut off.
  const auto target = targets_.find(primary);
  const bool has_round_trip = target != targets_.end() && target->second.min_round_trip != Duration::max();
  const Duration max_round_trip =
      kMaxPromptDelay + (has_round_trip ? target->second.min_round_trip : Duration{});
  if (now - prompt_time_ > kObservationInterval + kStepInterval + max_round_trip)
    observation.cut_off_count = 0;
  peers_.send_request(primary, Lane::kControl, kGetPeerReportMethod, encode_observation(observation),
                      [this, now, max_round_trip](const CallResult&) {
                        if (clock_.get_time() - now <= max_round_trip) prompt_time_ = now;
                      });
}

}  // namespace crpc::replication::detail
