#include "core/server/withheld_responses.h"

namespace crpc::detail {

WithheldResponses::Result WithheldResponses::store_response(ResponseGroups& groups, ResponseGroupId group_id,
                                                            std::uint64_t sequence, ByteView response) {
  ServerConnection& connection = *replies_.get_connection();
  // The call that reaches the limit is moved instead, which makes the dispatcher check the next one.
  if (!deferred_calls_.has_room(2, connection.side_table.count_running_calls() + 1)) return Result::kRejected;
  WithheldRuns& group = groups.find_or_create_runs(group_id, *this);
  if (group.serial_number == 0) group.serial_number = ++last_serial_number_;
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

void WithheldResponses::queue_runs(WithheldRuns runs) {
  {
    const std::scoped_lock lock(queue_mutex_);
    queue_.push_back(std::move(runs));
    has_queued_runs_.store(true);
  }
  if (wake_socket_) wake_socket_();
}

void WithheldResponses::send_queued_runs() {
  if (!has_queued_runs()) return;
  std::vector<WithheldRuns> groups;
  {
    const std::scoped_lock lock(queue_mutex_);
    groups.swap(queue_);
    has_queued_runs_.store(false);
  }
  for (const WithheldRuns& group : groups) {
    for (const auto& [connection_id, entry] : group.runs) {
      // Only the end of its connection frees the entry of a withheld run.
      ServerConnection* connection = connections_.find_connection(connection_id);
      if (connection == nullptr) continue;
      if (replies_.get_connection() != connection) replies_.begin_reply(*connection);
      connection->side_table.finish_run(*entry->run);
      replies_.write_side_entry(*entry);
    }
    deferred_calls_.refund_amount(group.call_count);
  }
}

}  // namespace crpc::detail
