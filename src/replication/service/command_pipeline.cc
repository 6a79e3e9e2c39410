#include "replication/service/command_pipeline.h"

#include "endpoint/event_loop.h"
#include "util/assert.h"

namespace crpc::replication::detail {
namespace {

/// While entries are in flight, the next leaves this long after the last. A busy thread is later than that,
/// so the fixed cost of an entry takes a smaller part of it as the load grows.
constexpr Duration kGatherInterval = std::chrono::microseconds(50);
/// Otherwise each exchange in the last entry but the first adds this much, up to that interval. So a lone
/// call leaves at once, and a fast commit does not make a busy shard send many small entries.
constexpr Duration kGatherDelayPerExchange = std::chrono::microseconds(20);
/// An entry of this size takes no further batch.
constexpr std::size_t kFullEntryBytes = std::size_t{64} << 10;
/// With fewer uncommitted bytes, the time of a commit is a round trip or a sync, and no backlog.
constexpr std::size_t kMaxUncountedBytes = 2 * kFullEntryBytes;
/// Sending a command of this size to two backups takes about as long as receiving and answering its call.
constexpr std::size_t kLargeCommandBytes = 128;
/// More than the resolutions of a takeover, which must not wait for new connections between the replicas.
constexpr std::size_t kLargeCommandLoadBytes = std::size_t{1} << 20;
/// The processor prefetches the rest of a long batch by itself.
constexpr std::size_t kMaxPrefetchedBytes = 2048;
constexpr std::size_t kMaxRetainedResultBytes = 4 * kFullEntryBytes;
/// The time of a query is at most this much before its arrival.
constexpr Duration kMaxQueryTimeLag = std::chrono::milliseconds(1);
/// With more completion records, the acknowledgements of idle connections are logged at this interval.
constexpr std::size_t kMaxIdleRecordBytes = std::size_t{16} << 20;
constexpr Duration kAcknowledgementInterval = std::chrono::milliseconds(100);
/// The log has this many unapplied commands of the replica itself, or more if they take at most that long.
/// The clients' calls wait behind them.
constexpr std::size_t kMinLocalWindow = 2;
constexpr Duration kMaxLocalBacklog = std::chrono::milliseconds(20);
/// Lets each socket submit a batch while the throttle is closed, so that it opens to waiting work.
constexpr Duration kMinThrottledWindow = kMaxApplyTime;
/// The limit until the first command of a burst has finished.
constexpr std::size_t kInitialLocalWindow = 8;

}  // namespace

CommandPipeline::CommandPipeline(Endpoint& endpoint, Consensus& consensus, ReplicatedState& state,
                                 ChecksumHistory& checksums, ServingState& serving,
                                 crpc::detail::AnswerSignal& gather_signal, ReplicaStatistics& statistics)
    : clock_(*crpc::detail::EventLoop::get_loop(endpoint).get_context().clock),
      consensus_(consensus),
      state_(state),
      checksums_(checksums),
      serving_(serving),
      gather_signal_(gather_signal),
      statistics_(statistics) {}

void CommandPipeline::submit_records(ByteBuffer records, BatchCallback callback) {
  LocalBatch& batch = local_batches_.emplace_back();
  batch.records = std::move(records);
  batch.callback = std::move(callback);
}

void CommandPipeline::end_outdated_period() {
  if (is_serving() && (!consensus_.can_hold_calls() || consensus_.get_epoch() != epoch_)) stop_serving();
}

bool CommandPipeline::begin_period() {
  if (is_serving() || !consensus_.is_serving()) return false;
  period_ = ++period_count_;
  epoch_ = consensus_.get_epoch();
  appended_time_ = query_time_ = {};
  do_queries_read_time_ = false;
  serving_.set_history({consensus_.get_cluster_id(), epoch_});
  serving_.set_first_intact_generation(consensus_.get_first_intact_generation());
  serving_.set_initial_call_time(speed_.estimate_time(1));
  serving_.set_rate_high(rate_.is_rate_high());
  serving_.set_period(period_);
  serving_.wake_sockets();
  return true;
}

void CommandPipeline::stop_serving() {
  period_ = kNotServing;
  serving_.set_period(kNotServing);
  serving_.set_backlog({});
  groups_.clear();
  expected_time_ = {};
  record_bytes_ = large_command_bytes_ = 0;
  abandon_batches(BatchOutcome::kUndecided);
}

void CommandPipeline::refuse_batches() {
  CRPC_ASSERT(taken_batches_.empty());
  while (has_waiting_batches()) {
    take_batches();
    abandon_batches(BatchOutcome::kRefused);
  }
}

bool CommandPipeline::has_large_command_load() const {
  return groups_.size() > 1 && large_command_bytes_ >= kLargeCommandLoadBytes;
}

void CommandPipeline::publish_backlog(TimePoint now) {
  Duration backlog = expected_time_;
  // Otherwise the rings hold only the calls of one interval, and reading each would miss the cache.
  if (gather_signal_.is_raised() && (was_group_full_ || !consensus_.can_append())) {
    for (const BatchRing* ring : rings_) backlog += ring->get_waiting_time();
  }
  serving_.set_full_batch_call_count(speed_.get_full_call_count());
  serving_.set_backlog(std::max(backlog, estimate_send_time(now)));
  serving_.set_rate_high(rate_.is_rate_high());
  window_.advance_time(now);
  // Work that the throttle does not admit would wait in the rings, where no query can overtake it.
  const Duration window = window_.get_window();
  serving_.set_window(
      std::min(window, expected_time_ + std::min(consensus_.get_free_work(), window) + kMinThrottledWindow));
}

// The oldest group shows how long its queue has taken. A longer queue does not raise the estimate, because it
// may have grown during a stall.
Duration CommandPipeline::estimate_send_time(TimePoint now) const {
  if (record_bytes_ <= kMaxUncountedBytes) return Duration::zero();
  const Group& oldest = groups_.front();
  const std::size_t counted_bytes = record_bytes_ - kMaxUncountedBytes;
  const double ratio =
      static_cast<double>(counted_bytes) / static_cast<double>(std::max(counted_bytes, oldest.queued_bytes));
  return std::chrono::duration_cast<Duration>((now - oldest.gather_time) * ratio);
}

TimePoint CommandPipeline::get_gather_time() const {
  if (!has_waiting_batches() || !consensus_.can_append() || !consensus_.is_serving()) return TimePoint::max();
  return groups_.empty() ? idle_gather_time_ : busy_gather_time_;
}

// Each finished command of a burst widens the window, because their cost is unknown at first.
bool CommandPipeline::can_take_local_batch() const {
  if (taken_local_count_ == local_batches_.size()) return false;
  return taken_local_count_ < kMinLocalWindow ||
         (taken_local_count_ < kInitialLocalWindow + finished_local_count_ &&
          local_call_time_ * static_cast<Duration::rep>(taken_local_count_) < kMaxLocalBacklog);
}

CommandPipeline::GroupSize CommandPipeline::take_batches() {
  gather_signal_.clear_signal();
  for (const BatchRing* ring : rings_) ring->prefetch_slot();
  GroupSize size;
  const std::size_t full_call_count = speed_.get_full_call_count();
  const auto is_full = [&] {
    return size.is_full = size.record_bytes >= kFullEntryBytes || size.call_count >= full_call_count ||
                          size.expected_time >= kMaxApplyTime;
  };
  const auto take_local_batches = [&] {
    for (; can_take_local_batch() && !is_full(); ++taken_local_count_) {
      taken_batches_.push_back({&local_batches_[taken_local_count_], nullptr});
      size.record_bytes += taken_batches_.back().batch->records.size();
      ++size.call_count;
      ++size.exchange_count;
      size.expected_time += speed_.estimate_time(1);
    }
  };
  are_local_batches_first_ = !are_local_batches_first_;
  if (are_local_batches_first_) take_local_batches();
  // The ring whose turn it is would lose that turn below.
  if (size.is_full) {
    gather_signal_.raise_signal();
    return size;
  }
  for (std::size_t ring_count = 0; ring_count < rings_.size(); ++ring_count) {
    BatchRing& ring = *rings_[next_ring_index_];
    next_ring_index_ = (next_ring_index_ + 1) % rings_.size();
    ring.acquire_slots();
    while (const BatchRing::Slot* slot = ring.peek_slot()) {
      if (is_full()) {
        gather_signal_.raise_signal();
        return size;
      }
      ring.take_slot();
      taken_batches_.push_back({slot->batch, &ring});
      size.record_bytes += slot->record_bytes;
      size.call_count += slot->call_count;
      size.exchange_count += slot->exchange_count;
      size.expected_time += slot->expected_time;
      crpc::detail::prefetch_for_read(slot->batch, 1);
      crpc::detail::prefetch_for_write(&slot->batch->results, 1);
    }
  }
  take_local_batches();
  return size;
}

void CommandPipeline::gather_batches(TimePoint now, LogTime wall_time) {
  request_acknowledgements(now);
  // After a long operation one group would not replace the applied work, and the log would run empty.
  const Duration min_expected_time = expected_time_ + (time_ - now) - 2 * kMaxApplyTime;
  while (now >= get_gather_time()) {
    if (!gather_group(now, wall_time) || expected_time_ >= min_expected_time || rate_.is_rate_high()) return;
  }
}

bool CommandPipeline::gather_group(TimePoint now, LogTime wall_time) {
  const std::size_t first_index = taken_batches_.size();
  const auto [record_bytes, call_count, exchange_count, expected_time, is_full] = take_batches();
  const std::size_t batch_count = taken_batches_.size() - first_index;
  if (batch_count == 0) return false;
  was_group_full_ = is_full;
  busy_gather_time_ = is_full ? now : now + kGatherInterval;
  idle_gather_time_ = std::min(
      busy_gather_time_, now + kGatherDelayPerExchange * static_cast<Duration::rep>(exchange_count - 1));
  const auto first_batch = taken_batches_.end() - static_cast<std::ptrdiff_t>(batch_count);
  for (auto taken = first_batch; taken != taken_batches_.end(); ++taken) {
    for (const ByteBuffer* bytes : {&taken->batch->records, &taken->batch->queries})
      crpc::detail::prefetch_for_read(bytes->data(), std::min(bytes->size(), kMaxPrefetchedBytes));
  }
  expected_time_ += expected_time;
  record_bytes_ += record_bytes;
  large_command_bytes_ = std::min(large_command_bytes_ + record_bytes, 2 * kLargeCommandLoadBytes);
  large_command_bytes_ -= std::min(large_command_bytes_, call_count * kLargeCommandBytes);
  Group& group = groups_.emplace_back(Group{.batch_count = batch_count,
                                            .call_count = call_count,
                                            .expected_time = expected_time,
                                            .gather_time = now,
                                            .wall_time = wall_time,
                                            .record_bytes = record_bytes,
                                            .queued_bytes = record_bytes_});
  if (record_bytes == 0 && (!do_queries_read_time_ || wall_time <= appended_time_ + kMaxQueryTimeLag)) {
    group.barrier = consensus_.start_barrier();
  } else {
    group.index = append_entry(wall_time, batch_count, record_bytes, expected_time);
  }
  return is_full;
}

LogIndex CommandPipeline::append_entry(LogTime wall_time, std::size_t batch_count, std::size_t record_bytes,
                                       Duration expected_time) {
  Buffer entry(kEntryHeaderBytes + sizeof(EntryHeader) + record_bytes);
  store_value(entry.data() + kEntryHeaderBytes,
              EntryHeader{std::max(entry_version_, state_.get_entry_version()),
                          wall_time.time_since_epoch().count()});
  std::byte* output = entry.data() + kEntryHeaderBytes + sizeof(EntryHeader);
  for (auto taken = taken_batches_.end() - static_cast<std::ptrdiff_t>(batch_count);
       taken != taken_batches_.end(); ++taken) {
    const ByteBuffer& records = taken->batch->records;
    output = std::copy_n(records.data(), records.size(), output);
  }
  appended_time_ = std::max(wall_time, state_.get_time());
  return consensus_.append_entry(std::move(entry), expected_time);
}

// Version 1 would store each acknowledgement as a run.
void CommandPipeline::request_acknowledgements(TimePoint now) {
  if (state_.get_record_bytes() < kMaxIdleRecordBytes || now < acknowledgement_time_ ||
      state_.get_entry_version() == kFirstEntryVersion)
    return;
  acknowledgement_time_ = now + kAcknowledgementInterval;
  serving_.start_acknowledgement_round();
  for (BatchRing* ring : rings_) ring->return_batches();
}

bool CommandPipeline::are_queries_confirmed() {
  const Group& group = groups_.front();
  if (group.barrier > consensus_.get_confirmed_barrier()) return false;
  if (group.time_index == 0) return true;
  if (consensus_.get_status().commit_index < group.time_index) return false;
  query_time_ = std::max(query_time_, group.wall_time);
  return true;
}

// No command between the queries and that entry may have an earlier time, so it is the next one.
void CommandPipeline::wait_for_logged_time() {
  do_queries_read_time_ = true;
  Group& group = groups_.front();
  const auto next = std::ranges::find_if(groups_, [](const Group& other) { return other.index != 0; });
  if (next != groups_.end()) group.wall_time = next->wall_time;
  group.time_index =
      next != groups_.end() ? next->index : append_entry(group.wall_time, 0, 0, Duration::zero());
}

bool CommandPipeline::apply_entries(TimePoint now) {
  for (time_ = now; time_ < now + kMaxApplyTime;) {
    // Later entries wait behind queries, whose barrier the same acknowledgements confirm.
    if (!groups_.empty() && groups_.front().index == 0) {
      if (!are_queries_confirmed()) break;
      finish_group({});
    } else if (const std::optional<CommittedEntry> committed = consensus_.take_committed_entry()) {
      if (!committed->entry.payload.bytes.empty()) apply_entry(*committed);
    } else {
      break;
    }
  }
  if (time_ >= now + kMaxApplyTime) return true;
  has_waited_ = !groups_.empty();
  return false;
}

void CommandPipeline::apply_entry(const CommittedEntry& committed) {
  const LogTime previous_time = state_.get_time();
  const ByteView records = state_.begin_entry(committed.entry.payload.bytes);
  if (!groups_.empty() && groups_.front().index == committed.index && committed.entry.epoch == epoch_) {
    statistics_.commit_latency.record_duration(time_ - groups_.front().gather_time);
    finish_group(records);
  } else {
    const std::uint64_t previous_count = statistics_.commands_applied;
    state_.apply_records_without_results(records, results_);
    results_.clear(kMaxRetainedResultBytes);
    const TimePoint start_time = std::exchange(time_, clock_.get_time());
    const std::size_t call_count = std::max<std::size_t>(statistics_.commands_applied - previous_count, 1);
    speed_.record_group(call_count, time_ - start_time);
    rate_.record_group(call_count, start_time, time_);
  }
  checksums_.record_entry(committed.index, previous_time, state_);
}

void CommandPipeline::prefetch_batch(const TakenBatch& taken) const {
  crpc::detail::prefetch_for_write(taken.batch->results.data(), taken.batch->expected_result_bytes);
  if (taken.ring != nullptr) taken.ring->prefetch_return();
  state_.prefetch_queries(taken.batch->queries.get_view());
}

void CommandPipeline::finish_group(ByteView records) {
  Group& group = groups_.front();
  const bool is_time_outdated = group.wall_time > std::max(query_time_, state_.get_time()) + kMaxQueryTimeLag;
  const TimePoint start_time = time_;
  if (std::exchange(has_waited_, false)) window_.record_wait(start_time - group.gather_time);
  FieldReader fields(records);
  prefetch_batch(taken_batches_.front());
  while (group.batch_count > 0) {
    const std::size_t remaining_count = group.batch_count - 1;
    if (remaining_count > 0) prefetch_batch(taken_batches_[1]);
    CallBatch& batch = *taken_batches_.front().batch;
    state_.apply_records(fields.read_bytes(batch.records.size()), results_);
    batch.query_offset = results_.size();
    batch.stage_times = {group.gather_time, start_time};
    const QueryLimits limits{clock_, rate_.is_rate_high() ? batch.query_deadline : batch.window_deadline,
                             time_ + kMaxUnexpectedWait};
    const bool was_time_read = state_.run_queries(batch.queries.get_view(), query_time_, limits, results_,
                                                  serving_.get_latest_query());
    const TimePoint batch_start_time = std::exchange(time_, clock_.get_time());
    batch.work_time = time_ - batch_start_time;
    if (was_time_read && is_time_outdated) [[unlikely]] {
      results_.clear(kMaxRetainedResultBytes);
      if (BatchRing* ring = taken_batches_.front().ring) ring->return_batches();
      return wait_for_logged_time();
    }
    // A copy of large results could fail, and stop each primary that repeats their query.
    results_.size() > kMaxRetainedResultBytes ? std::swap(batch.results, results_)
                                              : batch.results.append_bytes(results_.get_view());
    results_.clear(kMaxRetainedResultBytes);
    group.batch_count = remaining_count;
    finish_oldest_batch(BatchOutcome::kApplied, remaining_count);
  }
  expected_time_ -= group.expected_time;
  record_bytes_ -= group.record_bytes;
  speed_.record_group(group.call_count, time_ - start_time);
  if (group.index != 0) window_.record_entry(std::min(time_ - start_time, group.expected_time));
  rate_.record_group(group.call_count, start_time, time_);
  groups_.pop_front();
}

void CommandPipeline::abandon_batches(BatchOutcome outcome) {
  while (!taken_batches_.empty()) finish_oldest_batch(outcome, taken_batches_.size() - 1);
}

void CommandPipeline::finish_oldest_batch(BatchOutcome outcome, std::size_t remaining_count) {
  const auto [batch, ring] = taken_batches_.front();
  taken_batches_.pop_front();
  batch->outcome = outcome;
  batch->period = period_;
  batch->epoch = epoch_;
  if (outcome != BatchOutcome::kApplied) {
    batch->query_offset = 0;
    batch->stage_times = {.commit_time = TimePoint::max()};
  }
  if (ring != nullptr) {
    ring->finish_batch();
    if (remaining_count == 0 || taken_batches_.front().ring != ring) ring->return_batches();
    return;
  }
  const LocalBatch local_batch = std::move(local_batches_.front());
  local_batches_.pop_front();
  --taken_local_count_;
  finished_local_count_ = local_batches_.empty() ? 0 : finished_local_count_ + 1;
  local_call_time_ = std::max(local_batch.work_time, local_call_time_ - local_call_time_ / 4);
  if (local_batch.callback) local_batch.callback(local_batch);
}

}  // namespace crpc::replication::detail
