#include "simulation/consensus/simulated_process.h"

#include <cstring>
#include <utility>

#include "simulation/consensus/simulated_shard.h"

namespace crpc::replication::detail::simulation {

template <class Task>
void SimulatedProcess::schedule_task(Duration delay, Task task) {
  // The capture fits std::function without an allocation.
  shard_.get_events().schedule_task(delay,
                                    [shard = &shard_, node_index = static_cast<std::uint16_t>(node_index_),
                                     id = static_cast<std::uint32_t>(id_), task] {
                                      if (SimulatedProcess* process = shard->find_process(node_index, id))
                                        task(*process);
                                    });
}

SimulatedProcess::SimulatedProcess(SimulatedShard& shard, std::size_t node_index, MemberId id)
    : shard_(shard),
      node_index_(node_index),
      id_(id),
      state_(shard.get_events(), shard.get_options().snapshot),
      store_(shard.get_store().connect_client(node_index)) {
  const auto wake = [this] {
    schedule_task({}, [](SimulatedProcess& process) { process.run_input([] {}); });
  };
  if (shard.get_options().has_disks)
    storage_ = std::make_unique<ObservedStorage>(shard.get_disk(node_index).open_log_storage(wake));
  ConsensusOptions options = shard.get_options().consensus;
  options.address = get_node_address(node_index);
  options.member_id = id;
  if (const std::optional<ShardRecord> record = shard.get_stored_record())
    options.shard_count = record->shard_count;
  consensus_.emplace(options, *this, storage_.get(), read_clock());
  wake();
}

LogPosition SimulatedProcess::get_stored_position() {
  if (storage_) return storage_->get_durable_position();
  return state_.is_valid() ? consensus_->get_last_position() : LogPosition{};
}

void SimulatedProcess::receive_request(std::size_t sender_index, MemberId sender_id, const Buffer& request) {
  run_input([this, token = sender_id * kNodeCount + sender_index, request] {
    ++open_request_count_;
    consensus_->handle_request(token, request);
  });
}

void SimulatedProcess::receive_response(const Buffer& response) {
  run_input([this, response] { consensus_->handle_response(response); });
}

void SimulatedProcess::submit_command(std::size_t payload_bytes) {
  if (consensus_->get_role() != ConsensusRole::kPrimary) return;
  run_input([this, payload_bytes] {
    if (!consensus_->can_append()) return;
    Buffer buffer(kEntryHeaderBytes + payload_bytes);
    const std::uint64_t value = ++shard_.get_counters().submitted_commands;
    std::memset(buffer.data(), 0, buffer.size());
    std::memcpy(buffer.data() + kEntryHeaderBytes, &value, sizeof(value));
    consensus_->append_entry(std::move(buffer));
  });
}

void SimulatedProcess::store_final_commit() {
  const std::optional<LogPosition> final_commit = consensus_->get_final_commit();
  if (!final_commit) return;
  const ShardRecord& record = *consensus_->get_record();
  if (const std::optional<ShardRecord> replacement = make_final_record(record, *final_commit))
    swap_record(0, record, *replacement);
}

void SimulatedProcess::submit_query() {
  if (consensus_->get_role() != ConsensusRole::kPrimary) return;
  run_input([this, arrival = shard_.get_checker().get_moment()] {
    observe_role();
    if (consensus_->is_serving())
      queries_.push_back({consensus_->start_barrier(), state_.get_index(), arrival});
  });
}

void SimulatedProcess::pause_for(Duration duration) {
  ++pause_count_;
  schedule_task(duration, [](SimulatedProcess& process) {
    if (--process.pause_count_ > 0) return;
    // The sockets of a real process are read in no particular order, and its timers may come first.
    std::vector<std::function<void()>> inputs = std::exchange(process.paused_inputs_, {});
    FaultGenerator& random = process.shard_.get_random();
    if (random.draw_event(0.5)) std::ranges::reverse(inputs);
    for (const std::function<void()>& input : inputs) {
      if (random.draw_event(0.3)) process.run_turn();
      input();
    }
    process.run_turn();
  });
}

void SimulatedProcess::change_clock(int rate, Duration jump) {
  clock_offset_ += shard_.get_events().get_time() * (clock_rate_ - rate) + jump;
  clock_rate_ = rate;
}

void SimulatedProcess::send_request(const Address& peer, Lane lane, const Buffer& request) {
  shard_.send_request(node_index_, get_node_index(peer), lane, request);
}

void SimulatedProcess::send_response(RequestToken token, const Buffer& response) {
  if (open_request_count_-- == 0) throw Violation("response", "a request has two responses");
  shard_.send_response(node_index_, token % kNodeCount, token / kNodeCount, response);
}

void SimulatedProcess::read_record(StoreRequestId id) {
  store_->read_record(kService, 0, create_store_callback(id));
}

void SimulatedProcess::swap_record(StoreRequestId id, const ShardRecord& expected,
                                   const ShardRecord& replacement) {
  shard_.print_trace("{} sends a swap of revision {}: {}", get_node_name(node_index_), expected.revision,
                     RecordText{replacement});
  store_->compare_and_swap(kService, expected, replacement, create_store_callback(id));
  shard_.report_event(replacement.epoch == expected.epoch ? ShardEvent::kMemberSwap : ShardEvent::kEpochSwap,
                      node_index_);
}

std::unique_ptr<SnapshotSource> SimulatedProcess::create_snapshot_source() {
  shard_.print_trace("{} writes a snapshot at {}", get_node_name(node_index_), state_.get_index());
  shard_.report_event(ShardEvent::kSnapshot, node_index_);
  return state_.create_source();
}

std::unique_ptr<SnapshotSink> SimulatedProcess::create_snapshot_sink() {
  shard_.print_trace("{} reads a snapshot", get_node_name(node_index_));
  shard_.report_event(ShardEvent::kSnapshot, node_index_);
  return state_.create_sink();
}

TimePoint SimulatedProcess::read_clock() const {
  return TimePoint(clock_offset_ + shard_.get_events().get_time() * clock_rate_);
}

ConfigurationStore::ReplyCallback SimulatedProcess::create_store_callback(StoreRequestId id) {
  return [this, id](StoreReply reply) {
    run_input([this, id, reply = std::move(reply)] { consensus_->handle_store_reply(id, reply); });
  };
}

void SimulatedProcess::run_turn() {
  const TimePoint now = read_clock();
  state_.collect_snapshot();
  const TimePoint poll_time = consensus_->poll(now);
  observe_role();
  while (const std::optional<CommittedEntry> committed = take_due_entry()) {
    state_.apply_entry(*committed);
    shard_.record_applied_entry(node_index_, epoch_, *committed, state_.get_hash());
  }
  for (; !queries_.empty() && queries_.front().barrier <= consensus_->get_confirmed_barrier();
       queries_.pop_front()) {
    shard_.get_checker().check_query(epoch_, queries_.front().read_index, queries_.front().arrival);
    ++shard_.get_counters().answered_queries;
  }
  if (std::exchange(has_timer_, true)) return;
  schedule_task((poll_time - now) / clock_rate_ + Duration(1), [](SimulatedProcess& process) {
    process.has_timer_ = false;
    process.observe_safe_position();
    process.run_input([] {});
  });
}

// A serving primary is exempt, because the check of queries takes an entry for confirmed once anybody has
// applied it.
std::optional<CommittedEntry> SimulatedProcess::take_due_entry() {
  const Duration time = shard_.get_events().get_time();
  if (time < last_apply_time_ + apply_time_ && !consensus_->is_serving()) return std::nullopt;
  std::optional<CommittedEntry> committed = consensus_->take_committed_entry();
  if (committed) last_apply_time_ = time;
  return committed;
}

void SimulatedProcess::observe_safe_position() {
  const LogPosition last = consensus_->get_last_position();
  // A crash takes an entry that is not durable from this copy too.
  if (last == safe_position_ || last != get_stored_position() ||
      consensus_->get_status().known_commit_index != last.index)
    return;
  safe_position_ = last;
  shard_.get_checker().check_safe_position(last);
}

void SimulatedProcess::observe_role() {
  if (consensus_->get_epoch() == epoch_ && consensus_->get_role() == role_) return;
  epoch_ = consensus_->get_epoch();
  role_ = consensus_->get_role();
  queries_.clear();
  constexpr const char* kRoleNames[] = {"backup", "candidate", "primary", "failed"};
  const LogPosition last = consensus_->get_last_position();
  shard_.print_trace("{}{} is {} in epoch {}, last entry {}/{}", get_node_name(node_index_), id_,
                     kRoleNames[static_cast<int>(role_)], epoch_, last.epoch, last.index);
  if (role_ == ConsensusRole::kCandidate) shard_.report_event(ShardEvent::kCandidacy, node_index_);
  if (role_ != ConsensusRole::kPrimary) return;
  shard_.get_checker().check_new_primary(id_, epoch_, last.index);
  shard_.report_event(ShardEvent::kTakeover, node_index_);
}

}  // namespace crpc::replication::detail::simulation
