#pragma once

#include <cstdint>
#include <functional>
#include <map>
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
  class Actor {
   public:
    explicit Actor(Scheduler& scheduler);
    Actor(const Actor&) = delete;
    Actor& operator=(const Actor&) = delete;
    virtual ~Actor();

    /// Calls set_due_time with the current value.
    virtual void update_due_time() = 0;
    virtual void run_step() = 0;

   protected:
    TimePoint get_due_time() const { return position_->first; }
    void set_due_time(TimePoint time);

   private:
    Scheduler& owner_;
    std::multimap<TimePoint, Actor*>::iterator position_;
  };

  /// With `isolated_actors`, a step of one actor is assumed not to change the due time of another.
  explicit Scheduler(bool isolated_actors) : isolated_actors_(isolated_actors) {}

  TimePoint get_time() const { return now_; }
  /// Tasks of equal time run in the order of these calls, and before actors.
  void schedule_task(TimePoint time, std::function<void()> task);
  void discard_tasks();
  /// Notes that application code ran, which may have given work to any actor.
  void invalidate_due_times() { are_due_times_stale_ = true; }

  /// Runs the earliest task or actor. If none is due by `limit`, advances to `limit` and returns false.
  bool run_step(TimePoint limit);
  bool has_isolated_actors() const { return isolated_actors_; }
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

  bool isolated_actors_;
  bool are_due_times_stale_ = false;
  bool is_inside_actor_ = false;
  TimePoint now_{std::chrono::hours(1)};
  std::uint64_t next_sequence_ = 0;
  std::vector<Task> task_heap_;
  std::vector<Actor*> actors_;
  std::multimap<TimePoint, Actor*> actors_by_due_time_;
};

}  // namespace crpc::detail
