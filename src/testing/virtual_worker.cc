#include "testing/virtual_worker.h"

#include "util/start_thread.h"

namespace crpc::detail {

VirtualWorker::~VirtualWorker() {
  if (!thread_.joinable()) return;
  is_exiting_ = true;
  set_turn(Turn::kWorker);
  thread_.join();
}

void VirtualWorker::update_due_time() {
  if (node_.is_paused) {
    set_due_time(TimePoint::max());
  } else if (is_idle()) {
    set_due_time(pool_.has_queued_calls() ? scheduler_.get_time() : TimePoint::max());
  } else {
    set_due_time((*wake_condition_)() ? scheduler_.get_time() : wake_time_);
  }
}

void VirtualWorker::run_step() {
  if (node_.is_paused) return;
  if (!thread_.joinable()) thread_ = start_thread("crpc-worker", [this] { run_handlers(); });
  set_turn(Turn::kWorker);
  wait_for_turn(Turn::kSimulation);
}

void VirtualWorker::wait_until(const std::function<bool()>& condition, Duration timeout) {
  if (is_exiting_) return;
  wake_condition_ = &condition;
  wake_time_ = add_saturating(scheduler_.get_time(), timeout);
  set_turn(Turn::kSimulation);
  wait_for_turn(Turn::kWorker);
  wake_condition_ = nullptr;
}

void VirtualWorker::run_handlers() {
  current = this;
  while (true) {
    wait_for_turn(Turn::kWorker);
    if (!is_exiting_) pool_.run_queued_call(worker_index_);
    if (is_exiting_) return;
    set_turn(Turn::kSimulation);
  }
}

void VirtualWorker::set_turn(Turn turn) {
  const std::lock_guard lock(mutex_);
  turn_ = turn;
  turn_changed_.notify_one();
}

void VirtualWorker::wait_for_turn(Turn turn) {
  std::unique_lock lock(mutex_);
  turn_changed_.wait(lock, [&] { return turn_ == turn; });
}

}  // namespace crpc::detail
