#include "testing/scheduler.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {

Scheduler::Actor::Actor(Scheduler& scheduler)
    : owner_(scheduler), position_(scheduler.actors_by_due_time_.emplace(TimePoint::max(), this)) {
  owner_.actors_.push_back(this);
}

Scheduler::Actor::~Actor() {
  owner_.actors_by_due_time_.erase(position_);
  std::erase(owner_.actors_, this);
}

void Scheduler::Actor::set_due_time(TimePoint time) {
  // An actor that is already due keeps its turn.
  if (std::max(time, owner_.now_) == std::max(get_due_time(), owner_.now_)) return;
  auto entry = owner_.actors_by_due_time_.extract(position_);
  entry.key() = std::max(time, owner_.now_);
  position_ = owner_.actors_by_due_time_.insert(std::move(entry));
}

void Scheduler::schedule_task(TimePoint time, std::function<void()> task) {
  task_heap_.push_back({std::max(time, now_), next_sequence_++, std::move(task)});
  std::push_heap(task_heap_.begin(), task_heap_.end(), std::greater<>());
}

void Scheduler::discard_tasks() {
  // The destructor of a task may schedule another.
  while (!task_heap_.empty()) std::exchange(task_heap_, {}).clear();
}

bool Scheduler::run_step(TimePoint limit) {
  if (std::exchange(are_due_times_stale_, false)) {
    for (Actor* actor : actors_) actor->update_due_time();
  }
  const TimePoint task_time = task_heap_.empty() ? TimePoint::max() : task_heap_.front().time;
  const TimePoint actor_time = actors_.empty() ? TimePoint::max() : actors_by_due_time_.begin()->first;
  const TimePoint next_time = std::min(task_time, actor_time);
  if (next_time > limit || next_time == TimePoint::max()) {
    if (limit != TimePoint::max()) now_ = std::max(now_, limit);
    return false;
  }
  now_ = next_time;
  if (task_time <= actor_time) {
    std::pop_heap(task_heap_.begin(), task_heap_.end(), std::greater<>());
    const std::function<void()> function = std::move(task_heap_.back().function);
    task_heap_.pop_back();
    function();
  } else {
    if (!isolated_actors_) invalidate_due_times();
    const ScopedFlag inside(is_inside_actor_);
    actors_by_due_time_.begin()->second->run_step();
  }
  return true;
}

}  // namespace crpc::detail
