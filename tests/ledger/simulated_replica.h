#pragma once

#include <deque>

#include "crpc/testing.h"
#include "replication/peer_monitor.h"
#include "serve/account_handler.h"

namespace ledger {

inline constexpr std::uint32_t kSimulatedAccountCount = 30;

/// A replica on a simulated node, assembled from the same classes as `crpc-ledger serve`.
class SimulatedReplica {
 public:
  SimulatedReplica(crpc::testing::Simulation& simulation, Random& random, Role role)
      : simulation_(simulation),
        random_(random),
        role_(role),
        thread_count_(1 + random.draw_below(3)),
        node_(simulation.add_server([](crpc::Endpoint&) {},
                                    {.log = [](auto, auto) {}, .thread_count = thread_count_})) {
    node_.crash();
  }
  SimulatedReplica(const SimulatedReplica&) = delete;
  SimulatedReplica& operator=(const SimulatedReplica&) = delete;
  ~SimulatedReplica() { crash_process(); }

  /// Does nothing if the process is running.
  void start_process(const SimulatedReplica& peer) {
    if (process_) return;
    process_ = std::make_unique<Process>(
        ReplicaOptions{role_, peer.node_.get_address(), random_.draw_bits() | 1, service_name_});
    for (std::size_t index = 0; index < thread_count_; ++index)
      process_->handlers.emplace_back(process_->accounts, &process_->replica, nullptr, crpc::Duration());
    start_server();
  }
  /// Applies to later processes.
  void set_service_name(const std::string& service_name) {
    service_name_ = service_name;
    node_.set_service_name(service_name);
  }
  void crash_process() {
    node_.crash();
    process_.reset();
    ++crash_count_;
  }

  /// Follows the sequence of `serve` after SIGTERM. `on_exit` runs after the process has ended, if `peer` has
  /// not crashed since the start of the last check.
  void terminate_process(const SimulatedReplica& peer, std::function<void(bool was_complete)> on_exit) {
    if (!process_ || process_->on_exit) return;
    process_->on_exit = std::move(on_exit);
    check_exit(peer, false);
  }

  crpc::testing::Node& get_node() const { return node_; }
  std::size_t get_thread_count() const { return thread_count_; }
  Replica& get_replica() const { return process_->replica; }
  /// Returns 0 if no process is running.
  std::uint64_t get_process_id() const { return process_ ? get_replica().get_options().process_id : 0; }
  std::uint64_t get_server_restart_count() const { return server_restart_count_; }
  bool is_stopping() const { return process_ && process_->on_exit; }
  bool is_complete() const {
    return process_ && get_replica().get_status().data_state == DataState::kComplete;
  }
  bool has_pair_state(PairState state) const { return process_ && get_replica().get_pair_state() == state; }
  std::int64_t get_balance(std::uint32_t account) const { return process_->accounts.get_balance(account); }

 private:
  struct Process {
    explicit Process(const ReplicaOptions& options) : replica(accounts, options) {}

    AccountTable accounts{kSimulatedAccountCount, true};
    Replica replica;
    std::deque<AccountHandler> handlers;
    std::optional<PeerMonitor> monitor;
    std::function<void(bool was_complete)> on_exit;
  };

  /// Runs `task` outside any poll, if the current process still exists and once it is not paused.
  void schedule_process_task(crpc::Duration delay, const std::function<void()>& task) {
    simulation_.schedule_task(delay, [this, task, process_id = get_process_id()] {
      if (get_process_id() != process_id) return;
      if (node_.is_paused()) return schedule_process_task(std::chrono::milliseconds(1), task);
      task();
    });
  }

  void check_exit(const SimulatedReplica& peer, bool is_draining) {
    get_replica().check_exit(
        node_.get_endpoint(), [=, this, &peer, crash_count = peer.crash_count_](const std::string& reason) {
          if (!reason.empty()) {
            return schedule_process_task(std::chrono::milliseconds(20), [=, this, &peer] {
              if (is_draining) restart_server();
              check_exit(peer, false);
            });
          }
          schedule_process_task({}, [=, this, &peer] {
            if (!is_draining) return drain_calls(peer);
            node_.stop();
            const bool was_complete = is_complete();
            const auto on_exit = std::exchange(process_, nullptr)->on_exit;
            if (peer.crash_count_ == crash_count) on_exit(was_complete);
          });
        });
  }

  void drain_calls(const SimulatedReplica& peer) {
    for (std::size_t index = 0; index < thread_count_; ++index) node_.get_endpoint(index).start_drain();
    schedule_process_task(std::chrono::milliseconds(random_.draw_below(50)),
                          [this, &peer] { check_exit(peer, true); });
  }

  void restart_server() {
    ++server_restart_count_;
    node_.stop();
    start_server();
  }

  void start_server() {
    node_.start();
    for (std::size_t index = 0; index < thread_count_; ++index)
      process_->handlers[index].attach_endpoint(node_.get_endpoint(index));
    process_->monitor.emplace(process_->replica, node_.get_endpoint(),
                              PeerMonitorOptions{.log = [](auto) {}, .chunk_account_count = 4});
  }

  crpc::testing::Simulation& simulation_;
  Random& random_;
  Role role_;
  std::string service_name_;
  std::size_t thread_count_;
  crpc::testing::Node& node_;
  std::unique_ptr<Process> process_;
  std::uint64_t crash_count_ = 0;
  std::uint64_t server_restart_count_ = 0;
};

}  // namespace ledger
