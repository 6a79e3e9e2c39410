#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "crpc/types.h"

namespace crpc::replication::detail::simulation {

/// Virtual time. Tasks of the same time run in the order of their scheduling.
class EventQueue {
 public:
  Duration get_time() const { return time_; }

  void schedule_task(Duration delay, std::function<void()> task) {
    if (free_slots_.empty()) {
      free_slots_.push_back(static_cast<std::uint32_t>(tasks_.size()));
      tasks_.emplace_back();
    }
    tasks_[free_slots_.back()] = std::move(task);
    heap_.push_back({time_ + delay, next_sequence_++, free_slots_.back()});
    free_slots_.pop_back();
    std::push_heap(heap_.begin(), heap_.end(), IsLater{});
  }

  void run_for(Duration duration) {
    const Duration end_time = time_ + duration;
    while (!heap_.empty() && heap_.front().time <= end_time) {
      std::pop_heap(heap_.begin(), heap_.end(), IsLater{});
      const Event event = heap_.back();
      heap_.pop_back();
      time_ = event.time;
      free_slots_.push_back(event.slot);
      std::exchange(tasks_[event.slot], nullptr)();
    }
    time_ = end_time;
  }

 private:
  struct Event {
    Duration time;
    std::uint32_t sequence;
    std::uint32_t slot;
  };
  struct IsLater {
    bool operator()(const Event& left, const Event& right) const {
      return left.time != right.time ? left.time > right.time : left.sequence > right.sequence;
    }
  };

  Duration time_{};
  std::uint32_t next_sequence_ = 0;
  std::vector<Event> heap_;
  std::vector<std::function<void()>> tasks_;
  std::vector<std::uint32_t> free_slots_;
};

}  // namespace crpc::replication::detail::simulation
