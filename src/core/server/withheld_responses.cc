#include "core/server/withheld_responses.h"

namespace crpc::detail {

WithheldResponses::Group& WithheldResponses::find_or_create_group(ResponseGroupId group_id) {
  if (recent_group_ == nullptr || recent_group_->first != group_id)
    recent_group_ = &*groups_.try_emplace(group_id, Group{.serial_number = ++group_count_}).first;
  return recent_group_->second;
}

WithheldResponses::Result WithheldResponses::store_response(ResponseGroupId group_id, std::uint64_t sequence,
                                                            ByteView response) {
  ServerConnection& connection = *replies_.get_connection();
  // The call that reaches the limit is moved instead, which makes the dispatcher check the next one.
  if (!deferred_calls_.has_room(2, connection.side_table.count_running_calls() + 1)) return Result::kRejected;
  Group& group = find_or_create_group(group_id);
  SideEntry* entry = connection.side_table.find_run_before(sequence);
  const bool is_new_run = entry == nullptr || !entry->run->can_append(group.serial_number, response.size());
  if (is_new_run) {
    if (!memory_.has_room_for_message(sizeof(SideEntry) + sizeof(ResponseRun) +
                                      replies_.get_unretained_bytes()))
      return Result::kRejected;
    entry = &connection.side_table.create_entry(sequence, memory_);
    connection.side_table.start_run(*entry, group.serial_number, memory_);
    group.runs.push_back({connection.id, entry});
  }
  connection.side_table.withhold_response(*entry->run, response);
  ++group.call_count;
  deferred_calls_.charge_amount(1);
  replies_.write_deferral(*entry, false);
  return is_new_run ? Result::kStartedRun : Result::kAppendedToRun;
}

void WithheldResponses::queue_group(ResponseGroupId group_id) {
  const auto node = groups_.extract(group_id);
  if (!node) return;
  recent_group_ = nullptr;
  queued_runs_.insert(queued_runs_.end(), node.mapped().runs.begin(), node.mapped().runs.end());
  queued_call_count_ += node.mapped().call_count;
}

void WithheldResponses::send_queued_runs() {
  for (const auto& [connection_id, entry] : queued_runs_) {
    // Only the end of its connection frees the entry of a withheld run.
    ServerConnection* connection = connections_.find_connection(connection_id);
    if (connection == nullptr) continue;
    if (replies_.get_connection() != connection) replies_.begin_reply(*connection);
    connection->side_table.finish_run(*entry->run);
    replies_.write_side_entry(*entry);
  }
  queued_runs_.clear();
  deferred_calls_.refund_amount(std::exchange(queued_call_count_, 0));
}

}  // namespace crpc::detail
