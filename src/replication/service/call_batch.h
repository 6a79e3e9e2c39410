#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "core/server/call_holder.h"
#include "crpc/counter.h"
#include "crpc/replication/configuration_store.h"
#include "replication/service/entry_format.h"
#include "util/prefetch.h"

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

inline constexpr std::size_t kMaxBatchCallCount = 64;
/// A batch that waits this much longer than the ApplyWindow shows that the estimates of its socket are wrong.
inline constexpr Duration kMaxUnexpectedWait = std::chrono::milliseconds(20);

/// The calls of one socket for one entry. The socket writes their operations in the format of the
/// log, and the log thread writes their results.
struct CallBatch {
  ByteBuffer records;
  ByteBuffer queries;
  /// A guess of the size of `results`, within its capacity.
  std::size_t expected_result_bytes = 0;
  /// No query starts from the first on. The second is no later, and applies while the ApplyWindow does.
  TimePoint query_deadline = TimePoint::max();
  TimePoint window_deadline = TimePoint::max();

  /// Those of `records`, and from `query_offset` on those of `queries`.
  alignas(64) ByteBuffer results;
  std::size_t query_offset = 0;
  BatchOutcome outcome = BatchOutcome::kRefused;
  /// The time of its operations. Those queries that have no result did not run.
  Duration work_time{};
  ServingPeriod period = kNotServing;
  Epoch epoch = 0;
  crpc::detail::StageTimes stage_times;
};

/// Passes the batches of one socket to the log thread and back, in order and without a lock. Each read of
/// what the other side has written misses the cache, so the log thread prefetches in stages, for all rings at
/// once. The socket may withdraw its last batch, to extend it, until the log thread has seen that batch.
class BatchRing {
 public:
  static constexpr std::uint64_t kCapacity = 8192;

  struct Slot {
    CallBatch* batch;
    std::uint32_t record_bytes;
    std::uint16_t call_count;
    /// The number of received batches that it joins.
    std::uint16_t exchange_count;
    /// The socket's estimate of CallBatch::work_time.
    Duration expected_time;
  };

  explicit BatchRing(std::shared_ptr<crpc::detail::AnswerSignal> answer_signal)
      : answer_signal_(std::move(answer_signal)) {}

  // For the thread that runs the socket.
  std::uint64_t count_outstanding_batches() const { return submitted_count_ - reclaimed_count_; }
  /// Requires fewer than kCapacity outstanding batches.
  void submit_batch(CallBatch& batch, std::size_t call_count, std::size_t exchange_count,
                    Duration expected_time) {
    slots_[submitted_count_ % kCapacity] = {&batch, static_cast<std::uint32_t>(batch.records.size()),
                                            static_cast<std::uint16_t>(call_count),
                                            static_cast<std::uint16_t>(exchange_count), expected_time};
    submitted_time_ += expected_time.count();
    submission_.store(++submitted_count_ | kWithdrawableBit);
  }
  /// Undoes the last submit_batch. Returns false if the log thread has seen that batch.
  bool try_withdraw_batch() {
    std::uint64_t expected_submission = submitted_count_ | kWithdrawableBit;
    if (!submission_.compare_exchange_strong(expected_submission, submitted_count_ - 1)) return false;
    submitted_time_ -= slots_[--submitted_count_ % kCapacity].expected_time.count();
    return true;
  }
  [[gnu::always_inline]] void prefetch_submission() const {
    crpc::detail::prefetch_for_write(&submission_, 1);
    crpc::detail::prefetch_for_write(&slots_[submitted_count_ % kCapacity], 1);
  }
  bool has_returned_batch() const {
    return reclaimed_count_ != published_finished_count_.load(std::memory_order_acquire);
  }
  /// Returns true, once for each batch in order, if the log thread has given it back.
  bool reclaim_batch() {
    if (!has_returned_batch()) return false;
    ++reclaimed_count_;
    return true;
  }

  // For the log thread.
  [[gnu::always_inline]] void prefetch_slot() const {
    crpc::detail::prefetch_for_write(&submission_, 1);
    crpc::detail::prefetch_for_read(&slots_[taken_count_ % kCapacity], 1);
  }
  /// Makes the submitted batches final, and visible to peek_slot.
  void acquire_slots() {
    if (submission_.load() == acquired_count_) return;
    acquired_count_ = submission_.fetch_and(~kWithdrawableBit) & ~kWithdrawableBit;
  }
  /// Returns the oldest acquired batch that was not taken, or null.
  const Slot* peek_slot() const {
    return taken_count_ == acquired_count_ ? nullptr : &slots_[taken_count_ % kCapacity];
  }
  void take_slot() { taken_time_ += slots_[taken_count_++ % kCapacity].expected_time.count(); }
  /// Returns the expected time of the batches that were not taken.
  Duration get_waiting_time() const { return Duration(submitted_time_ - taken_time_); }
  [[gnu::always_inline]] void prefetch_return() const {
    crpc::detail::prefetch_for_write(&published_finished_count_, 1);
    crpc::detail::prefetch_for_write(answer_signal_.get(), sizeof(crpc::detail::AnswerSignal));
  }
  /// Marks the oldest taken batch as finished.
  void finish_batch() { ++finished_count_; }
  /// Gives the finished batches back, and wakes the socket.
  void return_batches() {
    published_finished_count_.store(finished_count_, std::memory_order_release);
    answer_signal_->raise_signal();
  }

 private:
  static constexpr std::uint64_t kWithdrawableBit = std::uint64_t{1} << 63;

  const std::shared_ptr<crpc::detail::AnswerSignal> answer_signal_;
  std::uint64_t acquired_count_ = 0;
  std::uint64_t taken_count_ = 0;
  std::uint64_t taken_time_ = 0;
  std::uint64_t finished_count_ = 0;
  alignas(64) std::uint64_t submitted_count_ = 0;
  std::uint64_t reclaimed_count_ = 0;
  /// The number of submitted batches, with kWithdrawableBit until the log thread has acquired the last.
  alignas(64) std::atomic<std::uint64_t> submission_{0};
  Counter submitted_time_;
  alignas(64) std::atomic<std::uint64_t> published_finished_count_{0};
  alignas(64) std::array<Slot, kCapacity> slots_{};
};

}  // namespace crpc::replication::detail
