#pragma once

#include <string_view>
#include <vector>

#include "simulation/cluster.h"

namespace crpc::simulation {

/// Applies random faults to the network and the machines. Each seed enables a random subset of them.
class FaultInjector {
 public:
  explicit FaultInjector(Cluster& cluster);

  /// Records `datagram` for replay, and may drop it or hold it back.
  testing::Verdict filter_datagram(const testing::Datagram& datagram);
  void inject_random_fault();
  /// Repairs every link, except for its MTU, and gives every machine a running process with valid keys.
  void end_faults();
  /// Delivers every recorded datagram again, in order.
  void replay_all_datagrams();

 private:
  struct FaultType {
    std::string_view name;
    void (FaultInjector::*inject)(Machine&);
    bool can_end_connections;
  };
  struct RecordedDatagram {
    Address source;
    Address destination;
    std::vector<std::byte> bytes;
    TimePoint departure_time;
  };
  static const std::vector<FaultType> kFaultTypes;

  /// Runs `recovery` after a random time, unless the faults end first.
  void schedule_recovery(std::function<void()> recovery);
  Duration draw_fault_duration();
  void set_link_faults(Machine& machine, const testing::LinkOptions& options);
  testing::LinkOptions draw_faulty_link(double max_loss);
  const RecordedDatagram& draw_recent_datagram();
  /// Delivers a copy after `delay`, but not before the original has left its sender.
  void inject_copy(const testing::Datagram& datagram, Duration delay = {});
  void replay_datagrams(const std::function<bool(const RecordedDatagram&)>& is_selected);
  void restart_process(Machine& machine, bool is_crash);
  void restart_after_drain(Machine& server);
  void resume_process(Machine& machine);

  void inject_light_loss(Machine& machine) { set_link_faults(machine, draw_faulty_link(0.03)); }
  void inject_heavy_loss(Machine& machine) { set_link_faults(machine, draw_faulty_link(0.5)); }
  void inject_drops(Machine& machine);
  void inject_long_delays(Machine& machine);
  void inject_partition(Machine& machine);
  void inject_mtu_black_hole(Machine& machine);
  void inject_mtu_change(Machine& machine);
  void inject_gso_black_hole(Machine& machine) {
    set_link_faults(machine, {.latency = cluster_.latency, .drops_gso_batches = true});
  }
  void inject_nat_rebinding(Machine& machine);
  void inject_late_duplicates(Machine& machine);
  void inject_altered_duplicate(Machine& machine);
  void inject_misrouted_duplicate(Machine& machine);
  void inject_conversation_replay(Machine& machine);
  void inject_crash(Machine& machine) { restart_process(machine, true); }
  void inject_exit(Machine& machine) { restart_process(machine, false); }
  void inject_drain(Machine& machine);
  void inject_pause(Machine& machine);
  void inject_thread_stall(Machine& machine);
  void inject_clock_jump(Machine& machine);
  void inject_idle_period(Machine& machine);
  void inject_key_rotation(Machine& machine);
  void inject_wrong_key(Machine& machine);

  Cluster& cluster_;
  Random& random_;
  std::vector<std::size_t> weights_;
  bool is_ended_ = false;
  bool has_reflected_ = false;
  bool has_misrouted_ = false;
  bool has_misrouted_control_ = false;
  bool has_changed_reply_source_ = false;
  bool has_lost_or_delayed_ = false;
  std::vector<RecordedDatagram> recording_;
  /// By the indexes of source and destination. These remain after the faults end.
  std::map<std::pair<std::size_t, std::size_t>, std::size_t> path_mtus_;
  /// Bit 0 applies to the next datagram.
  std::uint64_t drop_mask_ = 0;
  std::uint64_t delay_mask_ = 0;
  /// A rotation visits every machine three times: add the new key, prefer it, retire the old key.
  std::size_t rotation_step_ = 0;
  ClusterKey old_key_;
  ClusterKey new_key_;
};

}  // namespace crpc::simulation
