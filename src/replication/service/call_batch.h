#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "core/server/call_holder.h"
#include "crpc/replication/configuration_store.h"
#include "replication/service/entry_format.h"

namespace crpc::replication::detail {

/// Counts the times that this replica has started to serve. A connection is usable in the period that opened
/// it.
using ServingPeriod = std::uint64_t;
inline constexpr ServingPeriod kNotServing = 0;

enum class BatchOutcome : std::uint8_t {
  kApplied,
  kRefused,    ///< No entry has its records.
  kUndecided,  ///< Its records are in an entry that another primary may commit.
};

/// The calls that one socket has received together. The socket writes their operations in the format of the
/// log, and the log thread writes their results.
struct CallBatch {
  ByteBuffer records;
  ByteBuffer queries;

  /// Those of `records`, and from `query_offset` on those of `queries`.
  alignas(64) ByteBuffer results;
  std::size_t query_offset = 0;
  BatchOutcome outcome = BatchOutcome::kRefused;
  ServingPeriod period = kNotServing;
  Epoch epoch = 0;
};

/// Passes the batches of one socket to the log thread and back, in order and without a lock.
class BatchRing {
 public:
  static constexpr std::uint64_t kCapacity = 8192;

  explicit BatchRing(std::shared_ptr<crpc::detail::AnswerSignal> answer_signal)
      : answer_signal_(std::move(answer_signal)) {}

  // For the thread that runs the socket.
  std::uint64_t count_outstanding_batches() const { return submitted_count_ - reclaimed_count_; }
  /// Requires fewer than kCapacity outstanding batches.
  void submit_batch(CallBatch& batch) {
    slots_[submitted_count_ % kCapacity] = &batch;
    published_count_.store(++submitted_count_);
  }
  /// Returns the oldest batch if it is finished, or else null.
  CallBatch* reclaim_batch() {
    return reclaimed_count_ == finished_count_.load(std::memory_order_acquire)
               ? nullptr
               : slots_[reclaimed_count_++ % kCapacity];
  }

  // For the log thread.
  void prefetch_count() const { __builtin_prefetch(&published_count_); }
  /// Returns the oldest batch that was not taken, or null.
  CallBatch* peek_batch() const {
    return taken_count_ == published_count_.load() ? nullptr : slots_[taken_count_ % kCapacity];
  }
  void take_batch() { ++taken_count_; }
  /// Gives the oldest taken batch back.
  void finish_batch() {
    finished_count_.store(++log_finished_count_, std::memory_order_release);
    answer_signal_->raise_signal();
  }

 private:
  const std::shared_ptr<crpc::detail::AnswerSignal> answer_signal_;
  alignas(64) std::uint64_t submitted_count_ = 0;
  std::uint64_t reclaimed_count_ = 0;
  alignas(64) std::uint64_t taken_count_ = 0;
  std::uint64_t log_finished_count_ = 0;
  alignas(64) std::atomic<std::uint64_t> published_count_{0};
  alignas(64) std::atomic<std::uint64_t> finished_count_{0};
  alignas(64) std::array<CallBatch*, kCapacity> slots_{};
};

}  // namespace crpc::replication::detail
