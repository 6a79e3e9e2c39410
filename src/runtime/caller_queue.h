#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <unordered_map>

#include "util/intrusive_list.h"

namespace crpc::detail {

/// Batches of work, served round-robin by caller and in FIFO order within a caller. A batch stays queued
/// until `Batch::is_exhausted`. `Batch` derives from ListHook<Batch>.
template <class Batch>
class CallerQueue {
 public:
  bool empty() const { return turns_.empty(); }
  std::size_t count_callers() const { return callers_.size(); }
  /// Returns all batches in order of arrival.
  IntrusiveList<Batch, Batch>& get_batches() { return batches_; }

  void push_batch(std::uint64_t caller_id, std::shared_ptr<Batch> batch) {
    Caller& caller = callers_.try_emplace(caller_id, caller_id).first->second;
    if (caller.batches.empty()) turns_.push_back(caller);
    batches_.push_back(*batch);
    caller.batches.push_back(std::move(batch));
  }
  /// Returns the oldest batch of the next caller, who then goes last. Requires !empty().
  std::shared_ptr<Batch> take_turn() {
    Caller& caller = turns_.front();
    turns_.pop_front();
    turns_.push_back(caller);
    return caller.batches.front();
  }
  /// Makes `caller_id` the next caller, if it has a batch.
  void repeat_turn(std::uint64_t caller_id) {
    const auto position = callers_.find(caller_id);
    if (position == callers_.end()) return;
    unlink_element<Caller>(position->second);
    turns_.push_front(position->second);
  }
  /// Removes exhausted batches until take_turn would return none of them.
  void trim_front() {
    while (!empty() && turns_.front().batches.front()->is_exhausted()) {
      Caller& caller = turns_.front();
      remove_batch(caller, caller.batches.begin());
      if (caller.batches.empty()) callers_.erase(std::uint64_t{caller.id});
    }
  }
  void remove_exhausted_batches() {
    for (auto& [id, caller] : callers_) {
      for (auto next = caller.batches.begin(); next != caller.batches.end();) {
        const auto position = next++;
        if ((*position)->is_exhausted()) remove_batch(caller, position);
      }
    }
    std::erase_if(callers_, [](const auto& entry) { return entry.second.batches.empty(); });
  }

 private:
  using BatchList = std::list<std::shared_ptr<Batch>>;

  struct Caller : ListHook<Caller> {
    explicit Caller(std::uint64_t caller_id) : id(caller_id) {}

    std::uint64_t id;
    BatchList batches;
  };

  // Another thread may hold the last reference, so the batch must leave the list before its destruction.
  static void remove_batch(Caller& caller, typename BatchList::iterator position) {
    unlink_element<Batch>(**position);
    caller.batches.erase(position);
  }

  std::unordered_map<std::uint64_t, Caller> callers_;
  IntrusiveList<Caller, Caller> turns_;
  IntrusiveList<Batch, Batch> batches_;
};

}  // namespace crpc::detail
