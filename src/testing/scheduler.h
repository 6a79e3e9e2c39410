#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include "crpc/types.h"

namespace crpc::detail {

/// Sets a flag for the duration of a scope.
class ScopedFlag {
 public:
  explicit ScopedFlag(bool& flag) : flag_(flag), previous_(flag) { flag_ = true; }
  ScopedFlag(const ScopedFlag&) = delete;
  ScopedFlag& operator=(const ScopedFlag&) = delete;
  ~ScopedFlag() { flag_ = previous_; }

 private:
  bool& flag_;
  bool previous_;
};

/// A discrete-event scheduler: virtual time, one-time tasks, and actors that report when they are due.
class Scheduler {
 public:
  class Actor;

  /// The actors of one node.
  struct ActorGroup {
    std::vector<Actor*> actors;
    /// A step of one of them may change the due times of the others, also with isolated actors.
    bool shares_work = false;
  };

  class Actor {
   public:
    Actor(Scheduler& scheduler, ActorGroup& group);
    Actor(const Actor&) = delete;
    Actor& operator=(const Actor&) = delete;
    virtual ~Actor();

    /// Calls set_due_time with the current value.
    virtual void update_due_time() = 0;
    virtual void run_step() = 0;

   protected:
    void set_due_time(TimePoint time) {
      // An actor that is already due keeps its turn.
      time = std::max(time, owner_.now_);
      if (time != std::max(due_time_, owner_.now_)) owner_.move_actor(*this, time);
    }
    /// The actor is never due again, and gets no further update_due_time from the scheduler.
    void retire_actor();

   private:
    friend class Scheduler;

    Scheduler& owner_;
    ActorGroup& group_;
    TimePoint due_time_ = TimePoint::max();
    std::size_t heap_index_ = 0;  ///< Valid while `due_time_` is finite.
  };

  /// With `isolated_actors`, a step of one actor is assumed to change only its own due time, or
  /// those of its group if that shares work.
  explicit Scheduler(bool isolated_actors) : isolated_actors_(isolated_actors) {}

  TimePoint get_time() const { return now_; }
  /// Tasks of equal time run in the order of these calls, and before actors.
  void schedule_task(TimePoint time, std::function<void()> task);
  void discard_tasks();
  /// Notes that application code ran, which may have given work to any actor.
  void invalidate_due_times() { are_due_times_stale_ = true; }

  /// Runs the earliest task or actor. If none is due by `limit`, advances to `limit` and returns false.
  bool run_step(TimePoint limit);
  /// True if the due times of all actors of `group` are updated after each step of one, and no others.
  bool is_updated_alone(const ActorGroup& group) const { return isolated_actors_ && group.shares_work; }
  bool is_inside_actor() const { return is_inside_actor_; }

 private:
  struct Task {
    TimePoint time;
    std::uint64_t sequence = 0;
    std::function<void()> function;

    bool operator>(const Task& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  /// Actors of equal time run in the order in which they got that time.
  struct DueActor {
    TimePoint time;
    std::uint64_t sequence = 0;
    Actor* actor = nullptr;

    bool operator<(const DueActor& other) const {
      return time != other.time ? time < other.time : sequence < other.sequence;
    }
  };

  void move_actor(Actor& actor, TimePoint due_time);
  /// Overwrites the element of `actor_heap_` at `index` with `entry`, and restores the heap's order.
  void replace_heap_entry(std::size_t index, const DueActor& entry);

  bool isolated_actors_;
  bool are_due_times_stale_ = false;
  const ActorGroup* stale_group_ = nullptr;
  bool is_inside_actor_ = false;
  TimePoint now_{std::chrono::hours(1)};
  std::uint64_t next_sequence_ = 0;
  std::vector<Task> task_heap_;
  std::vector<Actor*> actors_;
  /// A binary min-heap of the actors with a finite due time.
  std::vector<DueActor> actor_heap_;
};

}  // namespace crpc::detail
