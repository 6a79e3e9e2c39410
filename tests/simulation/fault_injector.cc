#include "simulation/fault_injector.h"

#include <algorithm>

namespace crpc::simulation {
namespace {
constexpr std::size_t kMaxRecordedDatagrams = 1500;
}

const std::vector<FaultInjector::FaultType> FaultInjector::kFaultTypes = {
    {"light_loss", &FaultInjector::inject_light_loss, false},
    {"heavy_loss", &FaultInjector::inject_heavy_loss, true},
    {"drops", &FaultInjector::inject_drops, false},
    {"long_delays", &FaultInjector::inject_long_delays, false},
    {"partition", &FaultInjector::inject_partition, true},
    {"mtu_black_hole", &FaultInjector::inject_mtu_black_hole, true},
    {"mtu_change", &FaultInjector::inject_mtu_change, false},
    {"gso_black_hole", &FaultInjector::inject_gso_black_hole, false},
    {"nat_rebinding", &FaultInjector::inject_nat_rebinding, false},
    {"late_duplicates", &FaultInjector::inject_late_duplicates, false},
    {"altered_duplicate", &FaultInjector::inject_altered_duplicate, false},
    {"misrouted_duplicate", &FaultInjector::inject_misrouted_duplicate, true},
    {"conversation_replay", &FaultInjector::inject_conversation_replay, false},
    {"crash", &FaultInjector::inject_crash, true},
    {"exit", &FaultInjector::inject_exit, true},
    {"drain", &FaultInjector::inject_drain, false},
    {"thread_stall", &FaultInjector::inject_thread_stall, true},
    {"pause", &FaultInjector::inject_pause, true},
    {"clock_jump", &FaultInjector::inject_clock_jump, true},
    {"idle_period", &FaultInjector::inject_idle_period, false},
    {"key_rotation", &FaultInjector::inject_key_rotation, false},
    {"wrong_key", &FaultInjector::inject_wrong_key, true},
};

FaultInjector::FaultInjector(Cluster& cluster) : cluster_(cluster), random_(cluster.random) {
  // Seeds that keep their connections get the stricter checks.
  const bool keeps_connections = random_.draw_event(0.25);
  const double enable_probability = random_.draw_value({0.2, 0.5, 1.0});
  for (const FaultType& type : kFaultTypes) {
    const bool is_enabled =
        !(keeps_connections && type.can_end_connections) && random_.draw_event(enable_probability);
    weights_.push_back(is_enabled ? random_.draw_log_uniform(1, 10) : 0);
  }
  ++weights_.front();
  if (!cluster.is_insecure) new_key_ = cluster.credentials.get_keys().front();
}

testing::Verdict FaultInjector::filter_datagram(const testing::Datagram& datagram) {
  const auto path = path_mtus_.find(
      {cluster_.get_machine(datagram.source).index, cluster_.get_machine(datagram.destination).index});
  if (path != path_mtus_.end() && datagram.bytes.size() + kIpv4AndUdpHeaderBytes > path->second)
    return testing::Verdict::kDrop;
  if (is_ended_) return testing::Verdict::kForward;
  if (recording_.size() < kMaxRecordedDatagrams) {
    recording_.push_back({datagram.source,
                          datagram.destination,
                          {datagram.bytes.begin(), datagram.bytes.end()},
                          datagram.departure_time});
  }
  const bool is_dropped = (std::exchange(drop_mask_, drop_mask_ >> 1) & 1) != 0;
  const bool is_delayed = (std::exchange(delay_mask_, delay_mask_ >> 1) & 1) != 0;
  if (is_delayed) {
    inject_copy(datagram, random_.draw_duration(cluster_.latency * 2, cluster_.latency * 500));
  }
  return is_dropped || is_delayed ? testing::Verdict::kDrop : testing::Verdict::kForward;
}

void FaultInjector::inject_random_fault() {
  const FaultType& type = kFaultTypes[random_.draw_weighted_index(weights_)];
  Machine& machine = random_.draw_element(cluster_.machines);
  cluster_.write_trace("fault {} at m{}", type.name, machine.index);
  cluster_.count_event("fault", type.name);
  if (type.can_end_connections && type.inject != &FaultInjector::inject_misrouted_duplicate)
    cluster_.may_lose_connections = true;
  has_lost_or_delayed_ |= type.inject == &FaultInjector::inject_light_loss ||
                          type.inject == &FaultInjector::inject_drops ||
                          type.inject == &FaultInjector::inject_long_delays;
  (this->*type.inject)(machine);
  cluster_.may_impersonate_server = has_misrouted_ && has_changed_reply_source_;
  // The RESET for misrouted data ends a connection only if the real server's answers are lost or late.
  if (cluster_.may_impersonate_server && (has_misrouted_control_ || has_lost_or_delayed_))
    cluster_.may_lose_connections = true;
}

void FaultInjector::end_faults() {
  cluster_.write_trace("faults end");
  is_ended_ = true;
  cluster_.simulation.heal_partitions();
  for (Machine& machine : cluster_.machines) {
    for (const Machine& peer : cluster_.machines) {
      cluster_.simulation.set_link(*machine.node, *peer.node, {.latency = cluster_.latency});
    }
    if (cluster_.may_fail_authentication) machine.node->set_credentials(*machine.options.credentials);
    resume_process(machine);

    if (!machine.node->is_running()) machine.node->start();
    machine.handler_stall = {};
  }
  for (const Machine& machine : cluster_.machines)
    cluster_.run_for(std::max(0ns, std::ranges::max(machine.stall_ends) - cluster_.get_local_time(machine)));
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_event(0.2) ? random_.draw_duration(50ms, 5s)
                                 : random_.draw_duration(cluster_.latency, cluster_.latency * 200);
}

void FaultInjector::schedule_recovery(std::function<void()> recovery) {
  cluster_.simulation.schedule_task(draw_fault_duration(), [this, recovery = std::move(recovery)] {
    if (!is_ended_) recovery();
  });
}

testing::LinkOptions FaultInjector::draw_faulty_link(double max_loss) {
  const auto draw_probability = [&](double limit) {
    return random_.draw_value({0.0, limit, limit * random_.draw_fraction()});
  };
  const Duration latency = cluster_.latency;
  return {.latency = latency,
          .faults = {.loss = draw_probability(max_loss),
                     .burst_length = 1 + 8 * draw_probability(max_loss),
                     .duplicate = draw_probability(0.3),
                     .corrupt = draw_probability(max_loss / 4),
                     .reorder = draw_probability(0.3),
                     .reorder_delay = random_.draw_duration(latency / 4, latency * 20),
                     .jitter = random_.draw_value({0ns, latency / 4, latency * 3})}};
}

void FaultInjector::set_link_faults(Machine& machine, const testing::LinkOptions& options) {
  cluster_.write_trace("loss={} corrupt={} mtu={}", options.faults.loss, options.faults.corrupt, options.mtu);
  for (const Machine& peer : cluster_.machines) {
    if (random_.draw_event(0.7)) cluster_.simulation.set_link(*machine.node, *peer.node, options);
    if (random_.draw_event(0.7)) cluster_.simulation.set_link(*peer.node, *machine.node, options);
  }
}

void FaultInjector::inject_drops(Machine& /*machine*/) { drop_mask_ = random_.draw_index(16) << 1; }

void FaultInjector::inject_long_delays(Machine& /*machine*/) { delay_mask_ = random_.draw_index(16); }

void FaultInjector::inject_partition(Machine& machine) {
  const std::size_t directions = random_.draw_uniform(1, 3);
  for (const Machine& peer : cluster_.machines) {
    if (random_.draw_event(0.3)) continue;
    if ((directions & 1) != 0) cluster_.simulation.partition_one_way(*machine.node, *peer.node);
    if ((directions & 2) != 0) cluster_.simulation.partition_one_way(*peer.node, *machine.node);
  }
  schedule_recovery([this] {
    cluster_.write_trace("partitions heal");
    cluster_.simulation.heal_partitions();
  });
}

void FaultInjector::inject_mtu_black_hole(Machine& machine) {
  set_link_faults(machine,
                  {.latency = cluster_.latency, .mtu = random_.draw_value<std::uint32_t>({500, 1400})});
  schedule_recovery([this, &machine] { set_link_faults(machine, {.latency = cluster_.latency}); });
}

void FaultInjector::inject_mtu_change(Machine& machine) {
  const auto mtu =
      random_.draw_value<std::size_t>({576, 576, 1280, 1500, 9000, random_.draw_log_uniform(576, 4000)});
  cluster_.write_trace("path mtu={}", mtu);
  for (const Machine& peer : cluster_.machines) {
    if (random_.draw_event(0.6)) path_mtus_[{machine.index, peer.index}] = mtu;
    if (random_.draw_event(0.6)) path_mtus_[{peer.index, machine.index}] = mtu;
  }
}

void FaultInjector::inject_nat_rebinding(Machine& machine) {
  cluster_.has_rebound_ports = true;
  machine.node->rebind_ports();
}

const FaultInjector::RecordedDatagram& FaultInjector::draw_recent_datagram() {
  return recording_[recording_.size() - random_.draw_log_uniform(1, recording_.size())];
}

void FaultInjector::inject_copy(const testing::Datagram& datagram, Duration delay) {
  cluster_.simulation.inject_datagram(
      datagram, std::max(delay, datagram.departure_time - cluster_.simulation.get_time()));
}

void FaultInjector::inject_misrouted_duplicate(Machine& machine) {
  if (recording_.empty()) return;
  has_misrouted_ = true;
  const RecordedDatagram& datagram = draw_recent_datagram();
  has_misrouted_control_ |= has_type(datagram.bytes, detail::DatagramType::kHello);
  inject_copy({datagram.source, machine.node->get_address(), datagram.bytes, datagram.departure_time});
}

void FaultInjector::inject_late_duplicates(Machine& /*machine*/) {
  for (std::size_t count = random_.draw_log_uniform(1, 20); count > 0 && !recording_.empty(); --count) {
    const RecordedDatagram& datagram = draw_recent_datagram();
    inject_copy({datagram.source, datagram.destination, datagram.bytes, datagram.departure_time},
                random_.draw_duration(1ns, cluster_.latency * 100));
  }
}

void FaultInjector::inject_altered_duplicate(Machine& machine) {
  if (recording_.empty()) return;
  RecordedDatagram datagram = draw_recent_datagram();
  const Address original_source = datagram.source;
  switch (random_.draw_index(3)) {
    case 0:
      std::swap(datagram.source, datagram.destination);
      // A second reflection can return what a client's own server answered to the first, as if misrouted.
      if (std::exchange(has_reflected_, true) && is_control_reply(datagram.bytes)) {
        has_misrouted_ = true;
        has_misrouted_control_ = true;
      }
      break;
    case 1:
      datagram.source = machine.node->get_address();
      break;

    default:
      datagram.bytes.resize(random_.draw_index(datagram.bytes.size() + 8));
  }
  has_changed_reply_source_ |= datagram.source != original_source && is_control_reply(datagram.bytes);
  inject_copy({datagram.source, datagram.destination, datagram.bytes, datagram.departure_time});
}

void FaultInjector::replay_datagrams(const std::function<bool(const RecordedDatagram&)>& is_selected) {
  const Duration interval = random_.draw_duration(10ns, cluster_.latency);
  Duration delay{};
  for (const RecordedDatagram& datagram : recording_) {
    if (!is_selected(datagram)) continue;
    inject_copy({datagram.source, datagram.destination, datagram.bytes, datagram.departure_time},
                delay += interval);
  }
}

void FaultInjector::inject_conversation_replay(Machine& machine) {
  const Address client = machine.node->get_address();
  const Address server = cluster_.draw_server().node->get_address();
  replay_datagrams([&](const RecordedDatagram& datagram) {
    return std::minmax(datagram.source.ip, datagram.destination.ip) == std::minmax(client.ip, server.ip);
  });
}

void FaultInjector::replay_all_datagrams() {
  replay_datagrams([](const RecordedDatagram&) { return true; });
  cluster_.run_for(cluster_.latency * kMaxRecordedDatagrams);
}

void FaultInjector::restart_process(Machine& machine, bool is_crash) {
  cluster_.terminate_process(machine, is_crash);
  const auto start_process = [this, &machine] {
    if (machine.node->is_running()) return;
    cluster_.write_trace("m{} starts", machine.index);
    machine.node->start();
  };
  if (random_.draw_event(0.5)) {
    start_process();
  } else {
    schedule_recovery(start_process);
  }
}

void FaultInjector::inject_drain(Machine& /*machine*/) {
  Machine& server = cluster_.draw_server();
  if (!server.node->is_running() || server.node->is_paused()) return;
  cluster_.write_trace("m{} drains", server.index);
  server.is_draining = server.has_drained = true;
  for (std::size_t index = 0; index < server.options.thread_count; ++index) {
    server.node->get_endpoint(index).start_drain();
  }
  restart_after_drain(server);
}

void FaultInjector::restart_after_drain(Machine& server) {
  schedule_recovery([this, &server] {
    if (!server.is_draining) return;
    if (server.is_drained()) cluster_.count_event("cluster", "completed_drain");
    if (server.is_drained() ||
        ((cluster_.may_lose_connections || !cluster_.hung_pairs.empty()) && random_.draw_event(0.5))) {
      restart_process(server, false);
    } else {
      restart_after_drain(server);
    }
  });
}

void FaultInjector::inject_pause(Machine& machine) {
  machine.node->pause();
  schedule_recovery([this, &machine] { resume_process(machine); });
}

void FaultInjector::resume_process(Machine& machine) {
  if (!machine.node->is_paused()) return;
  cluster_.write_trace("m{} resumes", machine.index);
  machine.node->resume();
  machine.resume_time = cluster_.get_local_time(machine);
  for (TimePoint& stall_end : machine.stall_ends)
    stall_end = std::max(stall_end, cluster_.get_local_time(machine));
}

// In a handler, the thread holds a socket. In a task, it holds none.
void FaultInjector::inject_thread_stall(Machine& /*machine*/) {
  Machine& server = cluster_.draw_server();
  if (!server.node->is_running()) return;
  const Duration duration = draw_fault_duration();
  cluster_.write_trace("a thread of m{} stalls for {} ns", server.index, duration.count());
  if (random_.draw_event(0.5)) {
    server.handler_stall = duration;
  } else {
    cluster_.stall_thread(server, random_.draw_index(server.options.thread_count), duration);
  }
}

void FaultInjector::inject_clock_jump(Machine& machine) {
  const Duration jump =
      random_.draw_duration(cluster_.latency, random_.draw_value<Duration>({10ms, 100s, 2400h}));
  cluster_.write_trace("m{} advances its clock by {} ns", machine.index, jump.count());
  machine.node->advance_clock(jump);
  machine.clock_offset += jump;
  // A thread that is ahead of its machine has already run the current poll, without the jump.
  for (std::size_t index = 0; index < machine.stall_ends.size(); ++index) {
    const TimePoint machine_time = cluster_.get_local_time(machine);
    const TimePoint end_time =
        machine.node->is_running() ? machine.node->get_endpoint(index).get_time() : machine_time;
    machine.stalls.push_back({index, end_time - jump, end_time});
    if (machine.stall_ends[index] + jump > machine_time) machine.stall_ends[index] += jump;
  }
}

void FaultInjector::inject_idle_period(Machine& /*machine*/) {
  // Ends close to the time of revalidation or of expiry, where calls race with either.
  const Duration idle_timeout = std::min<Duration>(cluster_.draw_server().options.tuning.idle_timeout, 2s);
  const double fraction = random_.draw_value({0.5, 1.0, 1.5 * random_.draw_fraction()});
  cluster_.run_for(std::chrono::duration_cast<Duration>(
      idle_timeout * fraction + cluster_.latency * (20 * random_.draw_fraction() - 10)));
}

void FaultInjector::inject_key_rotation(Machine& /*machine*/) {
  if (cluster_.is_insecure) return;
  const std::size_t machine_count = cluster_.machines.size();
  for (std::size_t count = random_.draw_uniform(1, machine_count); count > 0; --count) {
    if (rotation_step_ == 0) old_key_ = std::exchange(new_key_, cluster_.draw_key());
    const std::array<std::vector<ClusterKey>, 3> phases{
        {{old_key_, new_key_}, {new_key_, old_key_}, {new_key_}}};
    Machine& machine = cluster_.machines[rotation_step_ % machine_count];
    cluster_.write_trace("m{} enters key rotation phase {}", machine.index, rotation_step_ / machine_count);
    machine.node->set_credentials(
        machine.options.credentials.emplace(phases[rotation_step_ / machine_count]));
    if (rotation_step_ == 2 * machine_count) cluster_.has_retired_key = true;
    if (rotation_step_ >= 2 * machine_count) {
      const detail::KeyId key_id = detail::KeyRing(Credentials(old_key_)).get_key_ids().front();
      machine.dropped_key_ids.insert(key_id);
    }
    rotation_step_ = (rotation_step_ + 1) % (phases.size() * machine_count);
    if (rotation_step_ == 0) cluster_.count_event("cluster", "completed_key_rotation");
  }
}

void FaultInjector::inject_wrong_key(Machine& machine) {
  if (cluster_.is_insecure) return;
  cluster_.may_fail_authentication = true;
  machine.node->set_credentials(cluster_.draw_key());
  schedule_recovery([&machine] { machine.node->set_credentials(*machine.options.credentials); });
}

}  // namespace crpc::simulation
