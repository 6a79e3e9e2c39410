#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "crpc/detail/virtual_waiter.h"
#include "runtime/worker_pool.h"
#include "testing/virtual_thread.h"

namespace crpc::detail {

/// One worker of a WorkerPool. It has a thread so that its handler can block, but that thread runs only while
/// the simulation's thread waits for it, which keeps the run deterministic.
class VirtualWorker final : public Scheduler::Actor, private VirtualWaiter {
 public:
  VirtualWorker(Scheduler& scheduler, NodeState& node, WorkerPool& pool, std::size_t worker_index)
      : Actor(scheduler, node.actor_group),
        scheduler_(scheduler),
        node_(node),
        pool_(pool),
        worker_index_(worker_index) {}
  /// Runs a blocked handler to its end.
  ~VirtualWorker() override;

  bool is_idle() const { return wake_condition_ == nullptr; }
  void update_due_time() override;
  void run_step() override;

 private:
  enum class Turn : std::uint8_t { kSimulation, kWorker };

  void wait_until(const std::function<bool()>& condition, Duration timeout) override;
  void run_handlers();
  void set_turn(Turn turn);
  void wait_for_turn(Turn turn);

  Scheduler& scheduler_;
  const NodeState& node_;
  WorkerPool& pool_;
  const std::size_t worker_index_;

  /// Set while the handler is blocked.
  const std::function<bool()>* wake_condition_ = nullptr;
  TimePoint wake_time_;
  bool is_exiting_ = false;

  std::mutex mutex_;
  std::condition_variable turn_changed_;
  Turn turn_ = Turn::kSimulation;
  std::jthread thread_;
};

}  // namespace crpc::detail
