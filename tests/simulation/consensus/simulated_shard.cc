#include "simulation/consensus/simulated_shard.h"

#include <algorithm>
#include <cstdio>
#include <utility>

#include "replication/consensus/member_set.h"
#include "replication/consensus/messages.h"

namespace crpc::replication::detail::simulation {
namespace {

constexpr std::uint16_t kFirstPort = 7400;

std::string describe_member(const Member& member) {
  return member.id == 0 ? "-" : fmt::format("{}{}", get_node_name(get_node_index(member.address)), member.id);
}

std::string describe_message(const Buffer& buffer) {
  constexpr const char* kTypeNames[] = {"append", "heartbeat", "vote?",  "seal?",   "fetch?",   "chunk",
                                        "report", "vote",      "sealed", "fetched", "received", "rejection"};
  const std::optional<agreement::Message> message = agreement::decode_message(buffer);
  if (!message) return "empty";
  std::string text =
      fmt::format("{}, epoch {}", kTypeNames[message->body.index()], message->header.version.epoch);
  if (const auto* append = std::get_if<agreement::AppendRequest>(&message->body)) {
    text +=
        fmt::format(", {} after {}/{}, commit {}", append->batch.entries.size(), append->batch.previous.epoch,
                    append->batch.previous.index, append->progress.commit_index);
  } else if (const auto* report = std::get_if<agreement::BackupReport>(&message->body)) {
    text += fmt::format(", matched {}, received {}, durable {}, commit {}, state {}", report->is_matched,
                        report->received_index, report->match_index, report->commit_index,
                        static_cast<int>(report->state));
  } else if (const auto* vote = std::get_if<agreement::VoteResponse>(&message->body)) {
    text += fmt::format(", agrees {}, log {} to {}", vote->agrees, vote->log.base.index,
                        vote->log.get_last_position().index);
  }
  return text;
}

}  // namespace

Address get_node_address(std::size_t node_index) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 0, 1},
          0,
          static_cast<std::uint16_t>(kFirstPort + node_index)};
}

std::size_t get_node_index(const Address& address) { return address.port - kFirstPort; }

std::string RecordText::to_string() const {
  std::string text =
      fmt::format("epoch {}, primary {}, members", record.epoch, describe_member(record.primary));
  for (const Member& member : record.members) text += " " + describe_member(member);
  if (agreement::is_moving(record)) {
    text += ", next members";
    for (const Member& member : record.next_members) text += " " + describe_member(member);
  }
  text += ", addresses ";
  for (const Address& address : record.addresses) text += get_node_name(get_node_index(address));
  return text;
}

SimulatedShard::SimulatedShard(std::uint64_t seed, const ShardOptions& options)
    : options_(options),
      random_(seed),
      store_(std::bind_front(&EventQueue::schedule_task, &events_), random_.draw_integer()),
      operator_store_(store_.connect_client(kNodeCount)) {
  for (std::size_t node_index = 0; options.has_disks && node_index < kNodeCount; ++node_index)
    disks_.emplace_back(std::bind_front(&EventQueue::schedule_task, &events_), random_.draw_integer());
  store_.create_cluster(kService, {{get_node_address(0), get_node_address(1), get_node_address(2)}});
  written_records_ = store_.get_records(kService);
  store_.set_write_observer(std::bind_front(&SimulatedShard::observe_write, this));
}

SimulatedShard::~SimulatedShard() = default;

std::optional<ShardRecord> SimulatedShard::get_stored_record() const {
  const std::vector<ShardRecord> records = store_.get_records(kService);
  return records.empty() ? std::nullopt : std::optional(records.front());
}

SimulatedProcess* SimulatedShard::find_process(std::size_t node_index, MemberId id) {
  SimulatedProcess* process = get_process(node_index);
  return process != nullptr && process->get_id() == id ? process : nullptr;
}

std::optional<std::size_t> SimulatedShard::find_primary() {
  std::optional<std::size_t> primary;
  Epoch epoch = 0;
  for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
    if (!processes_[node_index]) continue;
    const Consensus& consensus = processes_[node_index]->get_consensus();
    if (consensus.get_role() != ConsensusRole::kPrimary || consensus.get_epoch() < epoch) continue;
    primary = node_index;
    epoch = consensus.get_epoch();
  }
  return primary;
}

bool SimulatedShard::is_healthy() {
  const std::optional<std::size_t> primary = find_primary();
  if (!primary) return false;
  const Consensus& consensus = processes_[*primary]->get_consensus();
  return consensus.is_ready() &&
         std::ranges::all_of(consensus.get_record()->members,
                             [&](const Member& member) {
                               SimulatedProcess* process =
                                   member.id != 0 ? find_process(get_node_index(member.address), member.id)
                                                  : nullptr;
                               return process != nullptr && process->get_consensus().is_ready();
                             }) &&
         consensus.get_status().is_healthy;
}

void SimulatedShard::start_process(std::size_t node_index) {
  if (processes_[node_index]) return;
  print_trace("{}{} starts", get_node_name(node_index), last_member_id_ + 1);
  processes_[node_index] = std::make_unique<SimulatedProcess>(*this, node_index, ++last_member_id_);
}

void SimulatedShard::kill_process(std::size_t node_index) {
  if (!processes_[node_index]) return;
  print_trace("{} stops", get_node_name(node_index));
  final_positions_[processes_[node_index]->get_id()] = processes_[node_index]->get_stored_position();
  processes_[node_index].reset();
}

void SimulatedShard::block_link(std::size_t sender_index, std::size_t receiver_index, unsigned lane_mask,
                                int change) {
  std::array<int, 3>& counts = block_counts_[sender_index][receiver_index];
  for (std::size_t lane = 0; lane < counts.size(); ++lane)
    if ((lane_mask >> lane & 1) != 0) counts[lane] += change;
}

void SimulatedShard::block_node(std::size_t node_index, int change) {
  for (std::size_t other_index = 0; other_index < kNodeCount; ++other_index) {
    block_link(node_index, other_index, kAllLanes, change);
    block_link(other_index, node_index, kAllLanes, change);
  }
}

void SimulatedShard::set_addresses(const ShardAddresses& addresses) {
  const std::optional<ShardRecord> record = get_stored_record();
  if (!record) return;
  ShardRecord replacement = *record;
  replacement.addresses = addresses;
  operator_store_->compare_and_swap(kService, *record, replacement, [](const StoreReply&) {});
}

void SimulatedShard::forget_history() {
  written_records_.resize(1);
  current_members_ = {};
  checker_ = {};
}

void SimulatedShard::send_request(std::size_t sender_index, std::size_t receiver_index, Lane lane,
                                  const Buffer& request) {
  counters_.request_bytes[static_cast<std::size_t>(lane)] += request.size();
  send_packet({sender_index, receiver_index, processes_[sender_index]->get_id(), true, request}, lane);
}

void SimulatedShard::send_response(std::size_t sender_index, std::size_t receiver_index, MemberId receiver_id,
                                   const Buffer& response) {
  send_packet({sender_index, receiver_index, receiver_id, false, response}, Lane::kControl);
}

void SimulatedShard::record_applied_entry(std::size_t node_index, Epoch epoch,
                                          const CommittedEntry& committed, std::uint64_t hash) {
  const LogIndex previous_commit_index = checker_.get_moment().commit_index;
  checker_.check_applied_entry(epoch, {committed.entry.epoch, committed.index}, hash);
  if (checker_.get_moment().commit_index == previous_commit_index) return;
  print_trace("{} commits {}/{}", get_node_name(node_index), committed.entry.epoch, committed.index);
  check_majority();
  if (!committed.entry.payload.bytes.empty()) ++counters_.committed_commands;
  report_event(ShardEvent::kCommit, node_index);
}

void SimulatedShard::report_event(ShardEvent event, std::size_t node_index) {
  if (event == ShardEvent::kTakeover) ++counters_.takeovers;
  if (event == ShardEvent::kSnapshot) ++counters_.snapshots;
  if (observer_) observer_(event, node_index);
}

void SimulatedShard::print_line(const std::string& text) const {
  fmt::print("{:9.3f} ms  {}\n", std::chrono::duration<double, std::milli>(events_.get_time()).count(), text);
  std::fflush(stdout);
}

void SimulatedShard::send_packet(const Packet& packet, Lane lane) {
  const NetworkFaults& faults = options_.network;
  if (block_counts_[packet.sender_index][packet.receiver_index][static_cast<std::size_t>(lane)] > 0) return;
  if (packet.is_request && request_filter_ && !request_filter_(packet.message)) return;
  Link& link = links_[packet.receiver_index];
  Duration& idle_time = link.idle_times[static_cast<std::size_t>(lane)];
  idle_time = std::max(idle_time, events_.get_time()) +
              link.byte_time * static_cast<std::int64_t>(packet.message.size());
  const Duration queue_delay = idle_time - events_.get_time();
  if (!random_.draw_event(faults.loss_probability))
    schedule_packet(packet, queue_delay, random_.draw_event(faults.late_probability));
  if (random_.draw_event(faults.duplicate_probability)) schedule_packet(packet, queue_delay, true);
}

void SimulatedShard::schedule_packet(const Packet& packet, Duration queue_delay, bool is_late) {
  const NetworkFaults& faults = options_.network;
  Duration delay = queue_delay + random_.draw_duration(faults.min_delay, faults.max_delay);
  if (is_late) delay += random_.draw_duration({}, faults.max_late_delay);
  if (free_packet_slots_.empty()) {
    free_packet_slots_.push_back(packets_.size());
    packets_.emplace_back();
  }
  const std::size_t slot = free_packet_slots_.back();
  free_packet_slots_.pop_back();
  packets_[slot] = packet;
  events_.schedule_task(delay, [this, slot] {
    free_packet_slots_.push_back(slot);
    deliver_packet(std::exchange(packets_[slot], {}));
  });
}

void SimulatedShard::deliver_packet(const Packet& packet) {
  SimulatedProcess* process = packet.is_request ? get_process(packet.receiver_index)
                                                : find_process(packet.receiver_index, packet.requester_id);
  if (process == nullptr) return;
  if (options_.trace_level > 1) {
    print_trace("    {} to {}: {}", get_node_name(packet.sender_index), get_node_name(packet.receiver_index),
                describe_message(packet.message));
  }
  if (packet.is_request) {
    process->receive_request(packet.sender_index, packet.requester_id, packet.message);
  } else {
    process->receive_response(packet.message);
  }
}

LogPosition SimulatedShard::get_stored_position(const Member& member) {
  SimulatedProcess* process =
      member.id != 0 ? find_process(get_node_index(member.address), member.id) : nullptr;
  return process != nullptr ? process->get_stored_position() : final_positions_[member.id];
}

void SimulatedShard::check_majority() {
  // A recovery starts with one member.
  if (!checks_majority_ || std::ranges::count(current_members_, MemberId{0}, &Member::id) > 1) return;
  checker_.check_majority(agreement::get_majority_value(
      current_members_, [&](const Member& member) { return get_stored_position(member); }));
}

void SimulatedShard::observe_write(const ShardRecord& record) {
  print_trace("record {}: {}", record.revision, RecordText{record});
  const ShardRecord& previous = written_records_.back();
  if (first_cluster_id_ == 0 && record.epoch > 0) first_cluster_id_ = record.cluster_id;
  // No process may act on a record from before a restore, so the checks keep the previous members.
  if (record.store_id != store_.get_store_id()) return;
  has_started_other_cluster_ |= record.cluster_id != first_cluster_id_ && record.epoch > 0 &&
                                std::ranges::all_of(record.members, [&](const Member& member) {
                                  return get_stored_position(member).index == 0;
                                });
  // A rolled-back store accepts late copies of earlier swaps.
  if (std::pair(record.epoch, record.revision) <= std::pair(previous.epoch, previous.revision)) return;
  const bool is_recovery = get_recovery_generation(record.epoch) > get_recovery_generation(previous.epoch);
  // Such a copy of a takeover has a higher epoch, but the members of the rolled-back record.
  if (is_recovery || record.revision > previous.revision) current_members_ = record.members;
  if (is_recovery && (std::exchange(expects_loss_, false) || accepted_losses_[record.primary.id]))
    checker_.accept_loss(record.epoch);
  if (record.epoch == previous.epoch && record.members != previous.members) ++counters_.member_changes;
  written_records_.push_back(record);
  check_majority();
  if (record.epoch > 0) report_event(ShardEvent::kRecordWrite, get_node_index(record.primary.address));
}

}  // namespace crpc::replication::detail::simulation
