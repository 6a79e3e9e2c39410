#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "replication/service/apply_speed.h"
#include "replication/service/call_batch.h"
#include "replication/service/fair_queue.h"
#include "replication/service/work_monitor.h"
#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

/// Whether the replica accepts calls, why not, and how many clients it serves. The log thread and the sockets
/// share it.
class ServingState {
 public:
  /// It is only a filter that saves work: the log thread checks each batch again.
  ServingPeriod get_period() const { return period_.load(std::memory_order_relaxed); }
  void set_period(ServingPeriod period) { period_.store(period, std::memory_order_relaxed); }

  struct History {
    std::uint64_t cluster_id = 0;
    std::uint64_t epoch = 0;
  };
  /// Zeros in epoch 0. The cluster id never changes afterwards, and the epoch is at least that of the period.
  History get_history() const {
    const std::scoped_lock lock(mutex_);
    return history_;
  }
  void set_history(const History& history) {
    const std::scoped_lock lock(mutex_);
    history_ = history;
  }
  /// Consensus::get_first_intact_generation of the latest period.
  std::uint64_t get_first_intact_generation() const { return first_intact_generation_; }
  void set_first_intact_generation(std::uint64_t generation) { first_intact_generation_ = generation; }
  /// That of the latest record that the replica has read. Its epoch is 0 before the first.
  ShardLocation get_location() const {
    const std::scoped_lock lock(mutex_);
    return location_;
  }
  void set_location(ShardLocation location) {
    const std::scoped_lock lock(mutex_);
    location_ = std::move(location);
  }

  /// How long the log thread needs for the calls that it has not applied, or zero if that is negligible.
  Duration get_backlog() const { return backlog_.load(std::memory_order_relaxed); }
  void set_backlog(Duration backlog) {
    if (backlog < std::chrono::microseconds(500)) backlog = Duration::zero();
    if (backlog != get_backlog()) backlog_.store(backlog, std::memory_order_relaxed);
  }

  /// The time per command that the replica had measured when the period began, usually as a backup.
  Duration get_initial_call_time() const { return initial_call_time_.load(); }
  void set_initial_call_time(Duration call_time) { initial_call_time_.store(call_time); }
  /// See ApplyWindow.
  Duration get_window() const { return window_.load(std::memory_order_relaxed); }
  void set_window(Duration window) {
    if (std::chrono::abs(window - get_window()) > window / 4)
      window_.store(window, std::memory_order_relaxed);
  }
  /// See CallRateMeter. The window does not apply meanwhile.
  bool is_rate_high() const { return is_rate_high_.load(std::memory_order_relaxed); }
  void set_rate_high(bool is_high) {
    if (is_high != is_rate_high()) is_rate_high_.store(is_high, std::memory_order_relaxed);
  }
  FairQueueTotals& get_queue_totals() { return queue_totals_; }

  /// The most calls that a batch should have, because the log thread does nothing else while it applies one.
  std::size_t get_full_batch_call_count() const {
    return full_batch_call_count_.load(std::memory_order_relaxed);
  }
  void set_full_batch_call_count(std::size_t call_count) {
    call_count = std::min(call_count, kMaxBatchCallCount);
    if (call_count != get_full_batch_call_count())
      full_batch_call_count_.store(call_count, std::memory_order_relaxed);
  }

  /// Each increase asks the sockets to log what their clients have acknowledged since their last commands.
  std::uint64_t get_acknowledgement_round() const { return acknowledgement_round_.load(); }
  void start_acknowledgement_round() { ++acknowledgement_round_; }

  /// Each increase asks the sockets to retire their connections, so that the clients learn the location anew.
  std::uint64_t get_retirement_round() const { return retirement_round_.load(); }
  void start_retirement_round() {
    ++retirement_round_;
    wake_sockets();
  }

  void begin_work(TimePoint now) {
    if (hung_query_.load(std::memory_order_relaxed) != nullptr)
      hung_query_.store(nullptr, std::memory_order_relaxed);
    work_.begin_work(now);
  }
  void end_work(TimePoint now) { work_.end_work(now); }
  Duration get_total_work_time() const { return work_.get_total_time(); }
  std::atomic<const std::byte*>& get_latest_query() { return work_.get_latest_query(); }
  /// True if the log thread is busy and has not hung. Makes the sockets refuse a query that has.
  bool check_busy(TimePoint now, Duration election_timeout) {
    const auto [is_busy, hung_query] = work_.check_work(now, election_timeout);
    if (hung_query != nullptr && hung_query_.exchange(hung_query) != hung_query) wake_sockets();
    return is_busy;
  }
  /// Returns the address of its input, or null once it has returned: another query may reuse that address.
  const std::byte* get_hung_query() const {
    const std::byte* const input = hung_query_.load(std::memory_order_relaxed);
    return input != nullptr && work_.is_running_query(input) ? input : nullptr;
  }

  /// Before the threads start.
  void add_socket(std::shared_ptr<crpc::detail::AnswerSignal> signal) {
    signals_.push_back(std::move(signal));
  }
  void wake_sockets() const {
    for (const auto& signal : signals_) signal->raise_signal();
  }

  /// Counts a connection that has sent a call, unless its `counted_round` shows that it is included.
  void count_active_connection(std::uint64_t& counted_round) {
    const std::uint64_t round = round_.load(std::memory_order_relaxed);
    if (std::exchange(counted_round, round) != round)
      active_connection_count_.fetch_add(1, std::memory_order_relaxed);
  }
  std::uint64_t get_active_connection_count() const {
    return active_connection_count_.load(std::memory_order_relaxed);
  }
  void restart_active_connection_count() {
    active_connection_count_.store(0, std::memory_order_relaxed);
    round_.fetch_add(1, std::memory_order_relaxed);
  }

  /// `shard_problem` is ReplicaStatus::reason, and `refusal_reason` is never empty.
  void set_reasons(std::string shard_problem, std::string refusal_reason) {
    const std::scoped_lock lock(mutex_);
    shard_problem_ = std::move(shard_problem);
    refusal_reason_ = std::move(refusal_reason);
  }
  std::string get_shard_problem() const {
    const std::scoped_lock lock(mutex_);
    return shard_problem_;
  }
  std::string get_refusal_reason() const {
    const std::scoped_lock lock(mutex_);
    return refusal_reason_;
  }
  void refuse_call(ServerCall& call) const {
    call.refuse(get_refusal_reason(), Status::kUnavailable, kNotServingErrorCode);
  }

 private:
  alignas(64) std::atomic<ServingPeriod> period_{kNotServing};
  std::atomic<Duration> backlog_{};
  std::atomic<Duration> window_{ApplyWindow::kMinWindow};
  std::atomic<Duration> initial_call_time_{};
  std::atomic<bool> is_rate_high_{false};
  std::atomic<std::size_t> full_batch_call_count_{kMaxBatchCallCount};
  std::atomic<std::uint64_t> round_{1};
  std::atomic<std::uint64_t> acknowledgement_round_{0};
  std::atomic<std::uint64_t> retirement_round_{0};
  std::atomic<const std::byte*> hung_query_{nullptr};
  WorkMonitor work_;
  FairQueueTotals queue_totals_;
  std::vector<std::shared_ptr<crpc::detail::AnswerSignal>> signals_;
  alignas(64) std::atomic<std::uint64_t> active_connection_count_{0};
  std::atomic<std::uint64_t> first_intact_generation_{0};
  mutable std::mutex mutex_;
  History history_;
  ShardLocation location_;
  std::string shard_problem_;
  std::string refusal_reason_ = "the replica is starting";
};

}  // namespace crpc::replication::detail
