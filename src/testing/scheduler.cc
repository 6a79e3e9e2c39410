#include "testing/scheduler.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {

Scheduler::Actor::Actor(Scheduler& scheduler, ActorGroup& group) : owner_(scheduler), group_(group) {
  owner_.actors_.push_back(this);
  group_.actors.push_back(this);
}

Scheduler::Actor::~Actor() { retire_actor(); }

void Scheduler::Actor::retire_actor() {
  set_due_time(TimePoint::max());
  std::erase(owner_.actors_, this);
  std::erase(group_.actors, this);
}

void Scheduler::move_actor(Actor& actor, TimePoint due_time) {
  if (std::exchange(actor.due_time_, due_time) == TimePoint::max()) {
    actor.heap_index_ = actor_heap_.size();
    actor_heap_.emplace_back();
  }
  if (due_time != TimePoint::max())
    return replace_heap_entry(actor.heap_index_, {due_time, next_sequence_++, &actor});
  const DueActor last = actor_heap_.back();
  actor_heap_.pop_back();
  if (last.actor != &actor) replace_heap_entry(actor.heap_index_, last);
}

void Scheduler::replace_heap_entry(std::size_t index, const DueActor& entry) {
  const auto store_entry = [&](const DueActor& stored) {
    actor_heap_[index] = stored;
    return std::exchange(stored.actor->heap_index_, index);
  };
  while (index > 0 && entry < actor_heap_[(index - 1) / 2]) index = store_entry(actor_heap_[(index - 1) / 2]);
  for (std::size_t child = 2 * index + 1; child < actor_heap_.size(); child = 2 * index + 1) {
    if (child + 1 < actor_heap_.size() && actor_heap_[child + 1] < actor_heap_[child]) ++child;
    if (entry < actor_heap_[child]) break;
    index = store_entry(actor_heap_[child]);
  }
  store_entry(entry);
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
  const ActorGroup* const stale_group = std::exchange(stale_group_, nullptr);
  if (std::exchange(are_due_times_stale_, false)) {
    for (Actor* actor : actors_) actor->update_due_time();
  } else if (stale_group != nullptr) {
    for (Actor* actor : stale_group->actors) actor->update_due_time();
  }
  const TimePoint task_time = task_heap_.empty() ? TimePoint::max() : task_heap_.front().time;
  const TimePoint actor_time = actor_heap_.empty() ? TimePoint::max() : actor_heap_.front().time;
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
    Actor& actor = *actor_heap_.front().actor;
    if (!isolated_actors_) invalidate_due_times();
    if (is_updated_alone(actor.group_)) stale_group_ = &actor.group_;
    const ScopedFlag inside(is_inside_actor_);
    actor.run_step();
  }
  return true;
}

}  // namespace crpc::detail
