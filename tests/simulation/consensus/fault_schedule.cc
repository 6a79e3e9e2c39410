#include "simulation/consensus/fault_schedule.h"

#include <algorithm>
#include <utility>

#include "replication/consensus/member_set.h"

namespace crpc::replication::detail::simulation {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

/// Returns zero in half of the seeds.
double draw_probability(FaultGenerator& random, double max) {
  return random.draw_event(0.5) ? 0 : max / static_cast<double>(1U << random.draw_integer(0, 4));
}

}  // namespace

FaultSchedule::FaultSchedule(SimulatedShard& shard, SimulatedOperator& shard_operator)
    : shard_(shard),
      operator_(shard_operator),
      random_(shard.get_random()),
      election_timeout_(shard.get_options().consensus.election_timeout) {
  std::vector<Fault> kinds = {
      &FaultSchedule::crash_process,       &FaultSchedule::pause_process,    &FaultSchedule::isolate_node,
      &FaultSchedule::split_network,       &FaultSchedule::block_entries,    &FaultSchedule::block_entries,
      &FaultSchedule::block_one_direction, &FaultSchedule::disconnect_store, &FaultSchedule::stop_store,
      &FaultSchedule::change_clock,        &FaultSchedule::request_handover, &FaultSchedule::request_handover,
      &FaultSchedule::request_leave,       &FaultSchedule::replace_address,  &FaultSchedule::replace_address};
  if (shard.get_options().has_disks) {
    kinds.insert(kinds.end(), {&FaultSchedule::crash_all_processes, &FaultSchedule::slow_disk,
                               &FaultSchedule::fill_disk, &FaultSchedule::save_disk_image,
                               &FaultSchedule::restore_disk_image, &FaultSchedule::stop_primary_cleanly});
    copies_files_ = random_.draw_event(0.5);
    if (copies_files_) kinds.push_back(&FaultSchedule::restore_directories);
    if (random_.draw_event(0.3)) kinds.push_back(&FaultSchedule::erase_disk);
  }
  if (random_.draw_event(0.3)) kinds.push_back(&FaultSchedule::damage_store);
  if (random_.draw_event(0.1)) kinds.push_back(&FaultSchedule::roll_back_store_of_healthy_shard);
  if (random_.draw_event(0.15)) kinds.push_back(&FaultSchedule::restore_store_of_stopped_shard);
  if (random_.draw_event(0.4)) kinds.push_back(&FaultSchedule::recover_shard);
  const double kind_probability = random_.draw_event(0.5) ? 0.5 : 0.25;
  while (faults_.empty()) {
    for (const Fault kind : kinds)
      if (random_.draw_event(kind_probability))
        faults_.insert(faults_.end(), std::size_t{1} << random_.draw_integer(0, 2), kind);
  }
  spares_majority_ = !shard.get_options().has_disks && random_.draw_event(0.7);
  mean_fault_gap_ = election_timeout_ * (1 << random_.draw_integer(0, 3)) / 3;
  max_fault_duration_ = election_timeout_ * (1 << random_.draw_integer(1, 3));
  for (double& probability : event_probabilities_) probability = draw_probability(random_, 1);
  event_probabilities_[static_cast<std::size_t>(ShardEvent::kCommit)] /= 4;

  shard.set_event_observer(std::bind_front(&FaultSchedule::handle_event, this));
}

void FaultSchedule::record_health() {
  has_store_lost_data_ = needs_record_witness_ = has_stopped_record_witness_ = has_outdated_disk_ = false;
}

void FaultSchedule::start_faults() {
  shard_.print_trace("faults start");
  is_active_ = true;
  shard_.set_network_faults({.max_delay = microseconds(100 << random_.draw_integer(0, 6)),
                             .loss_probability = draw_probability(random_, 0.2),
                             .duplicate_probability = draw_probability(random_, 0.2),
                             .late_probability = draw_probability(random_, 0.2),
                             .max_late_delay = max_fault_duration_});
  shard_.get_store().set_faults({.max_delay = microseconds(500 << random_.draw_integer(0, 6)),
                                 .request_loss_probability = draw_probability(random_, 0.6),
                                 .reply_loss_probability = draw_probability(random_, 0.6),
                                 .timeout = election_timeout_,
                                 .late_copy_probability = draw_probability(random_, 1),
                                 .max_late_copy_delay = max_fault_duration_});
  schedule_next_fault();
}

void FaultSchedule::prepare_store_rollback() {
  first_rollback_index_ = shard_.get_written_records().size() - 1;
  faults_ = {&FaultSchedule::crash_unless_deposed_primary_runs, &FaultSchedule::pause_process,
             &FaultSchedule::disconnect_store, &FaultSchedule::request_handover,
             &FaultSchedule::block_entries};
  if (shard_.get_options().has_disks) faults_.push_back(&FaultSchedule::crash_all_processes);
  faults_.insert(faults_.end(), 3, &FaultSchedule::replace_address);
  faults_.insert(faults_.end(), 3, &FaultSchedule::roll_back_store);
  faults_.insert(faults_.end(), 6, &FaultSchedule::split_network);
  event_probabilities_[static_cast<std::size_t>(ShardEvent::kMemberSwap)] = 1;
}

void FaultSchedule::end_faults() {
  shard_.print_trace("faults end");
  is_active_ = false;
  for (std::function<void()>& undo : undo_actions_)
    if (undo) std::exchange(undo, nullptr)();
  shard_.set_network_faults({});
  shard_.get_store().set_faults({});
}

void FaultSchedule::supervise_processes() {
  stop_leavers();
  for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
    SimulatedProcess* process = shard_.get_process(node_index);
    if (process != nullptr && process->get_consensus().get_role() == ConsensusRole::kFailed &&
        !is_held_down_[node_index])
      shard_.kill_process(node_index);
  }
  const auto start_processes = [this](const ShardRecord& listing_record) {
    for (const Address& address : agreement::list_addresses(listing_record))
      if (!is_held_down_[get_node_index(address)]) shard_.start_process(get_node_index(address));
  };
  // A replica starts only at an address that the store lists.
  if (const std::optional<ShardRecord> record = shard_.get_stored_record()) start_processes(*record);
  if (has_rolled_back_store_) start_processes(shard_.get_written_records().back());
}

Duration FaultSchedule::draw_fault_duration() {
  return random_.draw_duration({}, random_.draw_event(0.3) ? election_timeout_ / 2 : max_fault_duration_);
}

std::size_t FaultSchedule::draw_node() {
  if (const std::optional<std::size_t> primary = shard_.find_primary(); primary && random_.draw_event(0.3))
    return *primary;
  const std::vector<Address> addresses = agreement::list_addresses(shard_.get_written_records().back());
  return get_node_index(addresses[random_.draw_integer(0, addresses.size() - 1)]);
}

void FaultSchedule::schedule_next_fault() {
  shard_.get_events().schedule_task(random_.draw_duration({}, 2 * mean_fault_gap_), [this] {
    if (!is_active_) return;
    inject_fault(draw_node());
    schedule_next_fault();
  });
}

void FaultSchedule::handle_event(ShardEvent event, std::size_t node_index) {
  if (!is_active_ || !random_.draw_event(event_probabilities_[static_cast<std::size_t>(event)])) return;
  const Duration delay = random_.draw_event(0.5) ? Duration(0) : random_.draw_duration({}, milliseconds(3));
  shard_.get_events().schedule_task(delay, [this, node_index] {
    if (is_active_) inject_fault(random_.draw_event(0.7) ? node_index : draw_node());
  });
}

void FaultSchedule::inject_fault(std::size_t node_index) {
  (this->*faults_[random_.draw_integer(0, faults_.size() - 1)])(node_index);
}

void FaultSchedule::schedule_undo(std::function<void()> undo) {
  undo_actions_.push_back(std::move(undo));
  shard_.get_events().schedule_task(draw_fault_duration(), [this, index = undo_actions_.size() - 1] {
    if (undo_actions_[index]) std::exchange(undo_actions_[index], nullptr)();
  });
}

void FaultSchedule::block_link(std::size_t sender_index, std::size_t receiver_index, unsigned lane_mask) {
  if (sender_index == receiver_index) return;
  const char sender = get_node_name(sender_index);
  const char receiver = get_node_name(receiver_index);
  shard_.print_trace("lanes {:03b} from {} to {} are blocked", lane_mask, sender, receiver);
  shard_.block_link(sender_index, receiver_index, lane_mask, 1);
  schedule_undo([=, this] {
    shard_.print_trace("lanes {:03b} from {} to {} are unblocked", lane_mask, sender, receiver);
    shard_.block_link(sender_index, receiver_index, lane_mask, -1);
  });
}

void FaultSchedule::stop_process(std::size_t node_index) {
  shard_.kill_process(node_index);
  if (std::exchange(is_held_down_[node_index], true)) return;
  schedule_undo([this, node_index] { is_held_down_[node_index] = false; });
}

void FaultSchedule::stop_leavers() {
  for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
    SimulatedProcess* process = shard_.get_process(node_index);
    if (process == nullptr || process->is_paused()) continue;
    const Consensus& consensus = process->get_consensus();
    if (consensus.get_role() == ConsensusRole::kFailed || !consensus.can_leave()) continue;
    // A primary that has missed the removal of its address may still make it a member.
    const ShardRecord* record = consensus.get_record();
    const bool is_removed = record != nullptr && std::ranges::count(agreement::list_addresses(*record),
                                                                    get_node_address(node_index)) == 0;
    if (!is_removed) leaver_ids_.insert(process->get_id());
    shard_.print_trace("{} may leave", get_node_name(node_index));
    shard_.kill_process(node_index);
    const auto has_left = [&](const Member& member) { return leaver_ids_.contains(member.id); };
    if (!has_store_lost_data_ && !has_rolled_back_store_ &&
        std::ranges::count_if(shard_.get_written_records().back().members, has_left) > 1)
      throw Violation("leave", "two members had the permission to stop");
  }
}

bool FaultSchedule::is_last_majority(std::size_t node_index) {
  int other_count = 0;
  for (const Member& member : shard_.get_written_records().back().members) {
    const std::size_t member_index = get_node_index(member.address);
    other_count += member.id != 0 && member_index != node_index &&
                   shard_.find_process(member_index, member.id) != nullptr;
  }
  return other_count < 2;
}

void FaultSchedule::crash_process(std::size_t node_index) {
  if (spares_majority_ && is_last_majority(node_index)) return;
  if (needs_record_witness_ && std::exchange(has_stopped_record_witness_, true)) return;
  if (shard_.get_options().has_disks && random_.draw_event(0.7)) {
    shard_.print_trace("{} loses power", get_node_name(node_index));
    shard_.get_disk(node_index).crash();
  }
  stop_process(node_index);
}

void FaultSchedule::crash_unless_deposed_primary_runs(std::size_t node_index) {
  // Without disks, it could rebuild the shard with the restarted process once the store has lost its
  // successor.
  for (std::size_t index = 0; index < kNodeCount && !shard_.get_options().has_disks; ++index) {
    SimulatedProcess* process = shard_.get_process(index);
    if (process != nullptr && process->get_consensus().get_role() != ConsensusRole::kBackup &&
        process->get_consensus().get_epoch() < shard_.get_written_records().back().epoch)
      return;
  }
  crash_process(node_index);
}

void FaultSchedule::crash_all_processes(std::size_t) {
  for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index)
    if (random_.draw_event(0.85)) crash_process(node_index);
}

void FaultSchedule::pause_process(std::size_t node_index) {
  SimulatedProcess* process = shard_.get_process(node_index);
  if (process == nullptr) return;
  const Duration duration = draw_fault_duration();
  shard_.print_trace("{} pauses for {} ms", get_node_name(node_index), duration / milliseconds(1));
  process->pause_for(duration);
}

void FaultSchedule::isolate_node(std::size_t node_index) {
  shard_.print_trace("{} is isolated", get_node_name(node_index));
  shard_.block_node(node_index, 1);
  schedule_undo([this, node_index] {
    shard_.print_trace("{} is reconnected", get_node_name(node_index));
    shard_.block_node(node_index, -1);
  });
  if (random_.draw_event(0.5)) disconnect_store(node_index);
}

void FaultSchedule::split_network(std::size_t node_index) {
  const std::uint64_t side_mask = (1U << node_index) | (1U << draw_node());
  const auto block_sides = [this, side_mask](int change) {
    shard_.print_trace("the partition of nodes {:05b} {}", side_mask, change > 0 ? "starts" : "ends");
    for (std::size_t sender_index = 0; sender_index < kNodeCount; ++sender_index) {
      for (std::size_t receiver_index = 0; receiver_index < kNodeCount; ++receiver_index) {
        if (((side_mask >> sender_index ^ side_mask >> receiver_index) & 1) != 0)
          shard_.block_link(sender_index, receiver_index, SimulatedShard::kAllLanes, change);
      }
    }
  };
  block_sides(1);
  schedule_undo([block_sides] { block_sides(-1); });
}

void FaultSchedule::block_one_direction(std::size_t node_index) {
  const bool is_outbound = random_.draw_event(0.5);
  for (std::size_t other_index = 0; other_index < kNodeCount; ++other_index) {
    if (random_.draw_event(0.7))
      block_link(is_outbound ? node_index : other_index, is_outbound ? other_index : node_index,
                 SimulatedShard::kAllLanes);
  }
}

void FaultSchedule::block_entries(std::size_t node_index) {
  // Heartbeats pass, so the logs diverge under a primary that stays one.
  for (std::size_t other_index = 0; other_index < kNodeCount; ++other_index)
    if (random_.draw_event(0.6)) block_link(node_index, other_index, random_.draw_integer(1, 3) << 1);
}

void FaultSchedule::disconnect_store(std::size_t node_index) {
  shard_.print_trace("{} cannot reach the store", get_node_name(node_index));
  shard_.get_store().set_reachable(node_index, false);
  schedule_undo([this, node_index] { shard_.get_store().set_reachable(node_index, true); });
}

void FaultSchedule::stop_store(std::size_t) {
  shard_.print_trace("the store is unavailable");
  shard_.get_store().set_available(false);
  schedule_undo([this] { shard_.get_store().set_available(true); });
}

ShardRecord FaultSchedule::draw_written_record() {
  const std::vector<ShardRecord>& records = shard_.get_written_records();
  const std::size_t max_age =
      random_.draw_event(0.5) ? records.size() : std::min<std::size_t>(records.size(), 3);
  return records[records.size() - random_.draw_integer(1, max_age)];
}

void FaultSchedule::damage_store(std::size_t) {
  has_store_lost_data_ = true;
  if (random_.draw_event(0.7)) {
    const ShardRecord earlier = draw_written_record();
    shard_.print_trace("the store is restored to revision {}: {}", earlier.revision, RecordText{earlier});
    return shard_.get_store().set_records(kService, {earlier});
  }
  shard_.print_trace("the store is emptied");
  shard_.get_store().set_records(kService, {});
  if (random_.draw_event(0.5)) return;
  shard_.print_trace("the cluster is created anew");
  shard_.get_store().create_cluster(kService, {shard_.get_written_records().back().addresses});
}

void FaultSchedule::roll_back_store_of_healthy_shard(std::size_t) {
  // Only a process that knows the newest record can notice its loss.
  const std::vector<ShardRecord>& records = shard_.get_written_records();
  if (has_store_lost_data_ || !shard_.is_healthy() || records.back().addresses != records.front().addresses)
    return;
  for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
    SimulatedProcess* process = shard_.get_process(node_index);
    if (process != nullptr && requested_leaver_ids_.contains(process->get_id())) return;
    const ShardRecord* record = process != nullptr ? process->get_consensus().get_record() : nullptr;
    if (node_index < kReplicaCount ? record == nullptr || *record != records.back() : process != nullptr)
      return;
  }
  const ShardRecord earlier = draw_written_record();
  if (earlier == records.back() ||
      agreement::list_addresses(earlier) != agreement::list_addresses(records.back()))
    return;
  has_store_lost_data_ = needs_record_witness_ = true;
  shard_.print_trace("the store is rolled back to revision {}", earlier.revision);
  shard_.get_store().overwrite_records(kService, {earlier});
}

void FaultSchedule::restore_store_of_stopped_shard(std::size_t node_index) {
  damage_store(node_index);
  if (copies_files_) restore_directories(node_index);
  for (std::size_t index = 0; index < kNodeCount; ++index) stop_process(index);
}

void FaultSchedule::recover_shard(std::size_t) {
  if (!shard_.get_stored_record()) return;
  operator_.unreachable_nodes = random_.draw_event(0.5) ? 0 : random_.draw_integer();
  operator_.reported_loss = random_.draw_event(0.5) ? "an update is missing" : "";
  // An operator who accepts a loss at each takeover would leave little for the checks to compare.
  const crpc_tool::RecoveryProposal proposal = SimulatedOperator::choose_proposal(operator_.fetch_report());
  if (proposal.plan.is_lossless || random_.draw_event(0.3)) operator_.execute_proposal(proposal);
  operator_.unreachable_nodes.reset();
  operator_.reported_loss.clear();
}

void FaultSchedule::roll_back_store(std::size_t) {
  const std::vector<ShardRecord>& records = shard_.get_written_records();
  const auto list_member_addresses = [](const ShardRecord& record) {
    std::set<Address> addresses;
    for (const Member& member : record.members) addresses.insert(member.address);
    return addresses;
  };
  const ShardRecord& earlier = records[random_.draw_integer(first_rollback_index_, records.size() - 1)];
  // Most rollbacks wait for a move, after which the old members may form a quorum of their own.
  if (list_member_addresses(earlier) == list_member_addresses(records.back()) && random_.draw_event(0.95))
    return;
  if (std::exchange(has_rolled_back_store_, true)) return;
  shard_.print_trace("the store is rolled back to revision {}", earlier.revision);
  shard_.end_majority_checks();
  shard_.get_store().overwrite_records(kService, {earlier});
}

void FaultSchedule::change_clock(std::size_t node_index) {
  SimulatedProcess* process = shard_.get_process(node_index);
  if (process == nullptr) return;
  const int rate = static_cast<int>(random_.draw_integer(1, 6));
  const Duration jump = random_.draw_duration({}, std::chrono::seconds(20)) - std::chrono::seconds(10);
  shard_.print_trace("the clock of {} jumps by {} ms, and has the rate {}", get_node_name(node_index),
                     jump / milliseconds(1), rate);
  process->change_clock(rate, jump);
  schedule_undo([this, node_index] {
    if (SimulatedProcess* current = shard_.get_process(node_index)) current->change_clock(1, {});
  });
}

void FaultSchedule::request_handover(std::size_t) {
  const std::optional<std::size_t> primary = shard_.find_primary();
  if (!primary) return;
  const std::optional<Address> target =
      random_.draw_event(0.5) ? std::optional(get_node_address(draw_node())) : std::nullopt;
  if (shard_.get_process(*primary)->get_consensus().request_handover(target).empty())
    shard_.print_trace("{} starts a handover", get_node_name(*primary));
}

void FaultSchedule::request_leave(std::size_t node_index) {
  SimulatedProcess* process = shard_.get_process(node_index);
  if (process == nullptr || needs_record_witness_) return;
  shard_.print_trace("{} asks to leave", get_node_name(node_index));
  requested_leaver_ids_.insert(process->get_id());
  process->get_consensus().request_leave();
}

void FaultSchedule::replace_address(std::size_t) {
  const std::optional<ShardRecord> record = shard_.get_stored_record();
  if (!record || needs_record_witness_) return;
  ShardAddresses addresses = record->addresses;
  for (std::uint64_t count = random_.draw_integer(1, 8); count > 0; --count) {
    const Address address = get_node_address(random_.draw_integer(0, kNodeCount - 1));
    if (std::ranges::count(addresses, address) == 0)
      addresses[random_.draw_integer(0, kReplicaCount - 1)] = address;
  }
  shard_.set_addresses(addresses);
}

void FaultSchedule::slow_disk(std::size_t node_index) {
  shard_.print_trace("the disk of {} is slow", get_node_name(node_index));
  shard_.get_disk(node_index).set_options({.min_delay = milliseconds(1), .max_delay = 2 * election_timeout_});
  schedule_undo([this, node_index] { shard_.get_disk(node_index).set_options({}); });
}

void FaultSchedule::fill_disk(std::size_t node_index) {
  if (needs_record_witness_ || std::exchange(is_held_down_[node_index], true)) return;
  shard_.print_trace("the disk of {} is full", get_node_name(node_index));
  SimulatedDisk& disk = shard_.get_disk(node_index);
  disk.set_capacity(disk.get_file_system().get_used_bytes() + random_.draw_integer(0, 200));
  schedule_undo([this, node_index] {
    shard_.get_disk(node_index).set_capacity(SimulatedFileSystem::kUnlimited);
    is_held_down_[node_index] = false;
  });
}

void FaultSchedule::save_disk_image(std::size_t node_index) {
  if (!disk_images_[node_index] || copies_files_)
    disk_images_[node_index] = shard_.get_disk(node_index).save_image();
}

void FaultSchedule::erase_disk(std::size_t node_index) {
  if (needs_record_witness_) return;
  shard_.print_trace("the disk of {} is erased", get_node_name(node_index));
  shard_.get_disk(node_index).erase();
  stop_process(node_index);
}

void FaultSchedule::restore_disk_image(std::size_t node_index) {
  if (!disk_images_[node_index]) return save_disk_image(node_index);
  if (needs_record_witness_ || (!copies_files_ && std::exchange(has_outdated_disk_, true))) return;
  shard_.print_trace("the disk of {} is outdated", get_node_name(node_index));
  has_restored_disk_ = true;
  shard_.get_checker().forget_safe_positions();
  SimulatedDisk& disk = shard_.get_disk(node_index);
  copies_files_ ? disk.restore_image(*disk_images_[node_index])
                : disk.roll_back_to_image(*disk_images_[node_index]);
  stop_process(node_index);
  if (random_.draw_event(0.5)) crash_all_processes(node_index);
}

void FaultSchedule::restore_directories(std::size_t) {
  const bool saves_first = random_.draw_event(0.3);
  for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
    if (saves_first) save_disk_image(node_index);
    if (random_.draw_event(0.85)) restore_disk_image(node_index);
  }
}

void FaultSchedule::stop_primary_cleanly(std::size_t node_index) {
  const std::optional<std::size_t> primary = shard_.find_primary();
  if (!primary || needs_record_witness_) return;
  shard_.get_process(*primary)->store_final_commit();
  stop_process(*primary);
  if (copies_files_ && random_.draw_event(0.7)) restore_directories(node_index);
}

}  // namespace crpc::replication::detail::simulation
