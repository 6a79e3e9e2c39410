#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "crpc/server.h"
#include "workload/message.h"

namespace ledger {

/// Passes one thread's calls on hot accounts to their owner threads, in one batch per owner and poll.
/// Threads may disagree on which accounts are hot, so updates stay atomic.
class HotAccountRouter {
 public:
  using Executor =
      std::function<void(std::size_t owner_index, crpc::ServerCall& call, const Request& request)>;

  HotAccountRouter(crpc::Server& server, crpc::Endpoint& endpoint, std::size_t thread_index, Executor execute)
      : server_(server),
        endpoint_(endpoint),
        thread_index_(thread_index),
        execute_(std::move(execute)),
        batches_(server.get_thread_count()) {}

  /// Returns false, and leaves `call` unchanged, if this thread must execute it.
  bool forward_call(crpc::ServerCall& call, const Request& request) {
    if (!record_access(request.account)) return false;
    const std::size_t owner_index = request.account % batches_.size();
    if (owner_index == thread_index_) return false;
    std::shared_ptr<Batch>& batch = batches_[owner_index];
    if (!batch) {
      batch = std::make_shared<Batch>();
      batch->reserve(8);
    }
    batch->emplace_back(std::move(call), request);
    if (!std::exchange(is_flush_scheduled_, true)) endpoint_.schedule_task({}, [this] { flush_batches(); });
    return true;
  }

 private:
  using Batch = std::vector<std::pair<crpc::ServerCall, Request>>;
  struct Candidate {
    std::uint32_t account = 0;
    std::uint32_t vote_count = 0;
  };
  static constexpr std::uint32_t kHotVoteCount = 16;

  /// Returns true if `account` has the majority of the accesses to its bucket.
  bool record_access(std::uint32_t account) {
    Candidate& candidate = candidates_[account % candidates_.size()];
    if (candidate.vote_count == 0) candidate.account = account;
    if (candidate.account != account) {
      --candidate.vote_count;
      return false;
    }
    candidate.vote_count = std::min(candidate.vote_count + 1, 2 * kHotVoteCount);
    return candidate.vote_count >= kHotVoteCount;
  }

  void flush_batches() {
    is_flush_scheduled_ = false;
    for (std::size_t index = 0; index < batches_.size(); ++index) {
      if (!batches_[index]) continue;
      server_.post_task(index, [this, index, batch = std::move(batches_[index])](crpc::Endpoint&) {
        for (auto& [call, request] : *batch) execute_(index, call, request);
      });
    }
  }

  crpc::Server& server_;
  crpc::Endpoint& endpoint_;
  std::size_t thread_index_;
  Executor execute_;
  std::vector<std::shared_ptr<Batch>> batches_;
  std::array<Candidate, 128> candidates_{};
  bool is_flush_scheduled_ = false;
};

}  // namespace ledger
