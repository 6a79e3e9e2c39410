#pragma once

#include "crpc/testing.h"
#include "replication/service/replica_host.h"
#include "replication/testing/simulated_disk.h"
#include "replication/testing/simulated_store.h"

namespace crpc::replication::detail {

/// What outlives the processes of a simulated machine.
struct MachineResources {
  const SimulatedStore& store;
  SimulatedDisk disk;
  FaultGenerator generator;
  crpc::testing::Simulation& simulation;
  Duration wall_clock_offset{};
};

/// One process of a simulated machine. The endpoint of its Client is the log thread.
class SimulatedHost final : public ReplicaHost {
 public:
  SimulatedHost(MachineResources& machine, Server& server, Client& client)
      : machine_(machine), server_(server) {
    client.run_on_endpoints([this](Endpoint& endpoint, std::size_t) { endpoint_ = &endpoint; });
    mailbox_ = std::make_shared<LogMailbox>(*endpoint_);
    // A crash destroys the endpoint, and with it this task.
    const std::shared_ptr<void> guard(nullptr, [mailbox = mailbox_](void*) { mailbox->close(); });
    endpoint_->schedule_task(Duration::max(), [guard] {});
  }

  Replica* find_replica() const { return replica_; }

  std::vector<ShardRecord> list_shards(const ReplicaOptions& options) override {
    return machine_.store.get_records(options.server.service_name.get_text());
  }
  bool is_own_address(const std::string& /*listen*/, const Address& address) override {
    return address == server_.get_local_address();
  }
  void open_endpoints(const ReplicaOptions& /*options*/, const ShardRecord& /*record*/) override {}
  Server& get_server() override { return server_; }
  Endpoint& get_log_endpoint() override { return *endpoint_; }
  std::shared_ptr<LogMailbox> get_mailbox() override { return mailbox_; }
  std::unique_ptr<LogStorage> open_storage(const std::string& /*directory*/,
                                           std::function<void()> wake) override {
    return machine_.disk.open_log_storage(std::move(wake));
  }

  // The endpoint runs from the start of the node, and Server::stop ends it.
  void start_log_thread() override {}
  void stop_log_thread() override { mailbox_->close(); }
  bool is_log_thread_current() const override { return false; }
  bool has_threads() const override { return false; }

  std::uint64_t draw_integer() override { return machine_.generator.draw_integer(); }
  LogTime get_wall_time() override {
    constexpr std::chrono::sys_days kStartDate = std::chrono::year(2030) / 1 / 1;
    return kStartDate + get_time().time_since_epoch() + machine_.wall_clock_offset;
  }
  TimePoint get_time() override { return machine_.simulation.get_time(); }
  void sleep_for(Duration duration) override {
    crpc::detail::VirtualWaiter::current->wait_until([] { return false; }, duration);
  }
  void register_replica(Replica* replica) override { replica_ = replica; }

 private:
  MachineResources& machine_;
  Server& server_;
  Endpoint* endpoint_ = nullptr;
  std::shared_ptr<LogMailbox> mailbox_;
  Replica* replica_ = nullptr;
};

}  // namespace crpc::replication::detail
