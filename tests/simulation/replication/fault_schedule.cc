#include "simulation/replication/fault_schedule.h"

#include <fmt/format.h>

#include <cmath>

namespace crpc::replication::test {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

FaultSchedule::FaultSchedule(crpc::testing::Simulation& simulation, BankCluster& cluster,
                             std::vector<Node*> clients, const FaultScheduleOptions& options,
                             std::function<void(const std::string&)> trace)
    : simulation_(simulation),
      cluster_(cluster),
      machines_(cluster.get_machines()),
      clients_(std::move(clients)),
      options_(options),
      trace_(std::move(trace)),
      generator_(options.seed) {
  schedule_next_fault();
}

bool FaultSchedule::is_blocked(const crpc::testing::Datagram& datagram) const {
  return blocked_links_.contains({datagram.source.ip, datagram.destination.ip});
}

Duration FaultSchedule::draw_duration(Duration min_duration, Duration max_duration) {
  const double ratio = std::chrono::duration<double>(max_duration) / min_duration;
  const double fraction = static_cast<double>(generator_() >> 11) * 0x1p-53;
  return std::chrono::duration_cast<Duration>(min_duration * std::pow(ratio, fraction));
}

Duration FaultSchedule::draw_fault_duration() { return draw_duration(milliseconds(3), milliseconds(1500)); }

testing::Machine& FaultSchedule::draw_machine(std::uint32_t shard_index) {
  Machine* const primary = draw_index(4) == 0 ? machines_.find_primary(shard_index) : nullptr;
  return primary != nullptr ? *primary : machines_.get_machine(shard_index, draw_index(kReplicaCount));
}

std::vector<crpc::testing::Node*> FaultSchedule::list_peers(const Machine& machine) {
  std::vector<Node*> peers;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    Machine& peer = machines_.get_machine(machine.get_shard_index(), index);
    if (&peer != &machine) peers.push_back(&peer.get_node());
  }
  return peers;
}

void FaultSchedule::schedule_next_fault() {
  simulation_.schedule_task(draw_duration(options_.mean_interval / 50, 5 * options_.mean_interval), [this] {
    if (is_stopped_) return;
    inject_fault();
    schedule_next_fault();
  });
}

void FaultSchedule::inject_fault() {
  if (machines_.is_healthy()) damaged_shards_.clear();
  const auto shard_index = static_cast<std::uint32_t>(draw_index(cluster_.get_shard_count()));
  Machine& machine = draw_machine(shard_index);
  Node& node = machine.get_node();
  std::vector<Node*> peers = list_peers(machine);
  switch (draw_index(options_.has_disks ? 20 : 15)) {
    case 0:
    case 1:
      return crash_machine(machine);
    case 2:
    case 3:
      return pause_node(node, draw_fault_duration());
    case 4:
      peers.insert(peers.end(), clients_.begin(), clients_.end());
      return partition_node(node, peers);
    case 5:
      return partition_node(node, peers);
    case 6:
      return partition_node(node, {peers[draw_index(peers.size())]});
    case 7:
      return degrade_link(node, draw_index(2) == 0 ? *peers[draw_index(peers.size())]
                                                   : *clients_[draw_index(clients_.size())]);
    case 8:
      return disturb_store(machine);
    case 9:
      cluster_.start_handover(shard_index);
      return begin_fault("handover", nullptr, {}, {});
    case 10:
      return drain_machine(machine);
    case 11:
      return replace_machine(shard_index);
    case 12:
      node.advance_clock(draw_duration(milliseconds(1), seconds(100)));
      machine.set_wall_clock_offset(draw_duration(milliseconds(1), seconds(1000)) - seconds(500));
      return begin_fault("clock jump", &node, {}, {});
    case 13:
    case 14:
      return disturb_client();
    case 15:
      machine.back_up_disk();
      return begin_fault("disk backup", &node, {}, {});
    case 16:
      return damage_disk(machine);
    case 17:
      return fill_disk(machine);
    case 18:
      return cut_power(shard_index);
    default:
      machine.set_disk_delay(draw_duration(milliseconds(1), milliseconds(200)));
      return begin_fault("slow disk", &node, draw_fault_duration(),
                         [&machine] { machine.set_disk_delay(microseconds(500)); });
  }
}

void FaultSchedule::begin_fault(std::string_view name, const Node* node, Duration duration,
                                std::function<void()> undo) {
  ++counts_[{"fault", name}];
  const std::string text = fmt::format("{} {}", name, node != nullptr ? node->get_address().to_string() : "");
  trace_(fmt::format("fault: {} for {} us", text, duration / microseconds(1)));
  if (!undo) return;
  ++active_count_;
  simulation_.schedule_task(duration, [this, text, undo = std::move(undo)] {
    trace_("end of " + text);
    --active_count_;
    undo();
  });
}

void FaultSchedule::await_condition(const std::function<bool()>& condition, Duration timeout,
                                    const std::function<void()>& task) {
  if (timeout <= Duration::zero() || condition()) return task();
  ++active_count_;
  simulation_.schedule_task(milliseconds(2), [=, this] {
    --active_count_;
    await_condition(condition, timeout - milliseconds(2), task);
  });
}

bool FaultSchedule::try_lose_copy(std::uint32_t shard_index) {
  if (!reserved_shards_.contains(shard_index) && machines_.is_healthy()) return true;
  has_exceeded_tolerance_ |= options_.exceeds_tolerance;
  return options_.exceeds_tolerance;
}

bool FaultSchedule::try_end_process(std::uint32_t shard_index) {
  return (options_.has_disks && !damaged_shards_.contains(shard_index)) || try_lose_copy(shard_index);
}

void FaultSchedule::restart_later(std::string_view name, Node& node) {
  begin_fault(name, &node, draw_fault_duration(), [this, &node] {
    try {
      if (!node.is_running()) node.start();
    } catch (
        const Error& error) {  // The machine has been replaced. Otherwise its shard never becomes healthy.
      trace_(error.what());
      node.crash();
    }
  });
}

void FaultSchedule::crash_machine(Machine& machine) {
  if (!machine.get_node().is_running() || !try_end_process(machine.get_shard_index())) return;
  draw_index(2) == 0 ? machine.lose_power() : machine.get_node().crash();
  restart_later("crash", machine.get_node());
}

void FaultSchedule::damage_disk(Machine& machine) {
  if (!try_lose_copy(machine.get_shard_index())) return;
  damaged_shards_.insert(machine.get_shard_index());
  // Several outdated disks can lose updates without any replica's knowledge.
  const bool is_erased = has_exceeded_tolerance_ || draw_index(2) == 0;
  is_erased ? machine.erase_disk() : machine.restore_disk();
  restart_later(is_erased ? "erased disk" : "outdated disk", machine.get_node());
}

void FaultSchedule::fill_disk(Machine& machine) {
  if (damaged_shards_.contains(machine.get_shard_index())) return;
  reserved_shards_.insert(machine.get_shard_index());
  machine.set_disk_capacity(0);
  begin_fault("full disk", &machine.get_node(), draw_fault_duration(), [this, &machine] {
    machine.set_disk_capacity(UINT64_MAX);
    release_shard(machine.get_shard_index());
    if (!machine.get_node().is_running()) return;
    machine.get_node().crash();
    restart_later("crash", machine.get_node());
  });
}

void FaultSchedule::cut_power(std::uint32_t shard_index) {
  if (damaged_shards_.contains(shard_index)) return;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    machines_.get_machine(shard_index, index).lose_power();
    restart_later("power loss", machines_.get_machine(shard_index, index).get_node());
  }
}

// The replica itself decides when it may stop, whatever else has failed.
void FaultSchedule::drain_machine(Machine& machine) {
  if (machine.find_replica() == nullptr || machine.get_node().is_paused() ||
      reserved_shards_.contains(machine.get_shard_index()))
    return;
  reserved_shards_.insert(machine.get_shard_index());
  machine.find_replica()->start_drain();
  begin_fault("drain", &machine.get_node(), {}, {});
  const auto can_stop = [&machine] {
    return !machine.get_node().is_paused() &&
           (machine.find_replica() == nullptr || machine.find_replica()->can_be_spared());
  };
  await_condition(can_stop, seconds(20), [this, &machine, can_stop] {
    release_shard(machine.get_shard_index());
    if (!can_stop()) return;
    if (machine.get_node().is_running()) machine.get_node().stop();
    restart_later("stop", machine.get_node());
  });
}

void FaultSchedule::replace_machine(std::uint32_t shard_index) {
  if (!machines_.is_healthy() || reserved_shards_.contains(shard_index)) return;
  reserved_shards_.insert(shard_index);
  const std::size_t index = draw_index(kReplicaCount);
  Node& old_node = machines_.get_machine(shard_index, index).get_node();
  begin_fault("replacement", &old_node, {}, {});
  machines_.replace_machine(shard_index, index);
  await_condition([this] { return machines_.is_healthy(); }, seconds(20),
                  [this, shard_index] { release_shard(shard_index); });
}

void FaultSchedule::pause_node(Node& node, Duration duration) {
  if (!node.is_running() || node.is_paused()) return;
  node.pause();
  begin_fault("pause", &node, duration, [&node] {
    if (node.is_paused()) node.resume();
  });
}

void FaultSchedule::partition_node(const Node& node, const std::vector<Node*>& peers) {
  constexpr std::array<std::string_view, 3> kNames{"partition", "outgoing partition", "incoming partition"};
  const std::size_t kind = draw_index(kNames.size());
  std::vector<std::pair<Host, Host>> links;
  for (const Node* peer : peers) {
    if (kind != 2) links.emplace_back(node.get_address().ip, peer->get_address().ip);
    if (kind != 1) links.emplace_back(peer->get_address().ip, node.get_address().ip);
    trace_("partitioned peer: " + peer->get_address().to_string());
  }
  blocked_links_.insert(links.begin(), links.end());
  begin_fault(kNames[kind], &node, draw_fault_duration(), [this, links] {
    for (const auto& link : links) blocked_links_.erase(blocked_links_.find(link));
  });
}

void FaultSchedule::degrade_link(const Node& first, const Node& second) {
  const bool is_outgoing = draw_index(2) == 0;
  const Node& source = is_outgoing ? first : second;
  const Node& destination = is_outgoing ? second : first;
  crpc::testing::LinkOptions link = options_.link;
  link.faults = {.loss = 0.1 * static_cast<double>(draw_index(6)),
                 .duplicate = 0.1,
                 .reorder = 0.1,
                 .reorder_delay = draw_duration(microseconds(100), milliseconds(500))};
  simulation_.set_link(source, destination, link);
  begin_fault("lossy link", &source, draw_fault_duration(),
              [this, &source, &destination] { simulation_.set_link(source, destination, options_.link); });
}

void FaultSchedule::disturb_store(Machine& machine) {
  const Duration duration = draw_fault_duration();
  if (const std::size_t kind = draw_index(3); kind == 0) {
    machines_.set_store_available(false);
    begin_fault("store outage", nullptr, duration, [this] { machines_.set_store_available(true); });
  } else if (kind == 1) {
    machine.set_store_reachable(false);
    begin_fault("store partition", &machine.get_node(), duration,
                [&machine] { machine.set_store_reachable(true); });
  } else {
    machines_.set_store_faults({draw_duration(milliseconds(1), milliseconds(200)), 0.3, 0.5});
    begin_fault("lossy store", nullptr, duration, [this] { machines_.set_store_faults({}); });
  }
}

void FaultSchedule::disturb_client() {
  Node& client = *clients_[draw_index(clients_.size())];
  if (const std::size_t kind = draw_index(6); kind == 0 && client.is_running() && !client.is_paused()) {
    client.crash();
    restart_later("client crash", client);
  } else if (kind == 1) {
    const Duration duration = draw_fault_duration();
    longest_client_pause_ = std::max(longest_client_pause_, duration);
    pause_node(client, duration);
  } else if (kind == 2) {
    client.set_credentials(options_.keys[draw_index(options_.keys.size())]);
    begin_fault("key change", &client, {}, {});
  } else if (kind == 3) {
    client.rebind_ports();
    begin_fault("port change", &client, {}, {});
  } else {
    const auto shard_index = static_cast<std::uint32_t>(draw_index(cluster_.get_shard_count()));
    partition_node(draw_machine(shard_index).get_node(), {&client});
  }
}

}  // namespace crpc::replication::test
