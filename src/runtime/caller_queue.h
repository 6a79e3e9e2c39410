#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <unordered_map>

#include "util/intrusive_list.h"

namespace crpc::detail {

/// Batches of work, served round-robin by caller and in FIFO order within a caller. A batch stays queued
/// until `Batch::is_exhausted`. `Batch` derives from ListHook<Batch>, and has `calls` and
/// `count_claimed_calls`.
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
    caller.call_count += batch->calls.size();
    caller.batches.push_back(std::move(batch));
    if (caller_id != longest_caller_id_ && count_calls(caller_id) > count_calls(longest_caller_id_))
      longest_caller_id_ = caller_id;
  }
  /// Returns the backlog of a caller. It may include calls that have expired in the middle of its queue.
  std::size_t count_calls(std::uint64_t caller_id) const {
    const auto position = callers_.find(caller_id);
    if (position == callers_.end()) return 0;
    const BatchList& batches = position->second.batches;
    return position->second.call_count - batches.front()->count_claimed_calls() -
           (batches.size() > 1 ? batches.back()->count_claimed_calls() : 0);
  }
  /// Returns the newest batch of the caller that last had the longest backlog after a push_batch, or null
  /// unless that backlog exceeds `min_call_count`.
  Batch* find_excess_batch(std::size_t min_call_count) {
    while (count_calls(longest_caller_id_) > min_call_count) {
      Caller& caller = callers_.at(longest_caller_id_);
      if (!caller.batches.back()->is_exhausted()) return caller.batches.back().get();
      if (caller.batches.size() == 1) break;
      remove_batch(caller, std::prev(caller.batches.end()));
    }
    return nullptr;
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
    /// In `batches`, claimed or not.
    std::size_t call_count = 0;
  };

  // Another thread may hold the last reference, so the batch must leave the list before its destruction.
  static void remove_batch(Caller& caller, typename BatchList::iterator position) {
    unlink_element<Batch>(**position);
    caller.call_count -= (*position)->calls.size();
    caller.batches.erase(position);
  }

  std::unordered_map<std::uint64_t, Caller> callers_;
  IntrusiveList<Caller, Caller> turns_;
  IntrusiveList<Batch, Batch> batches_;
  std::uint64_t longest_caller_id_ = 0;
};

}  // namespace crpc::detail
