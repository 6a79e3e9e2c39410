#include "simulation/delayed_holder.h"

namespace crpc::simulation {

void DelayedHolder::hold_call(CallRecord& call, ServerCall& server_call) {
  cluster_.count_event("action", "hold_call");
  const auto [connection_id, sequence] = socket_.get_call_id();
  Connection& connection = connections_[connection_id];
  const std::uint64_t acknowledged_sequence = socket_.get_acknowledged_sequence();
  cluster_.require(!connection.has_ended, "held-call", "call {} runs on a connection that has ended",
                   call.index);
  cluster_.require(
      connection.acknowledged_sequence <= acknowledged_sequence && acknowledged_sequence <= sequence,
      "acknowledgement", "call {} has sequence {}, and the acknowledged one moves from {} to {}", call.index,
      sequence, connection.acknowledged_sequence, acknowledged_sequence);
  connection.acknowledged_sequence = acknowledged_sequence;
  auto& calls = connection.unacknowledged_calls;
  for (; !calls.empty() && calls.begin()->first < acknowledged_sequence; calls.erase(calls.begin())) {
    const CallRecord& earlier_call = *calls.begin()->second;
    cluster_.require(earlier_call.is_answered && earlier_call.is_finished(), "acknowledgement",
                     "call {} is acknowledged before its client has the outcome", earlier_call.index);
  }
  calls.emplace(sequence, &call);
  new_calls_.push_back({socket_.hold_call(server_call), &call});
}

void DelayedHolder::finish_batch() {
  for (const HeldCall& call : std::exchange(new_calls_, {})) {
    cluster_.simulation.schedule_task(call.record->plan.handler_delay,
                                      [self = shared_from_this(), signal = socket_.get_signal(), call] {
                                        self->due_calls_.push_back(call);
                                        signal->raise_signal();
                                      });
  }
}

void DelayedHolder::send_answers() {
  for (const auto& [id, record] : std::exchange(due_calls_, {})) {
    if (cluster_.holding_random.draw_event(abort_probability_)) {
      cluster_.count_event("action", "abort_call");
      cluster_.write_trace("call {} is aborted", record->index);
      cluster_.may_lose_connections = true;
      socket_.abort_call(id);
    } else {
      socket_.answer_call(id, [this, record = record](ServerCall call) { answer_call_(*record, call); });
    }
  }
}

void DelayedHolder::handle_connection_end(std::uint64_t connection_id, bool /*is_final*/,
                                          std::uint64_t /*acknowledged_sequence*/) {
  const auto entry = connections_.find(connection_id);
  cluster_.require(entry != connections_.end() && !std::exchange(entry->second.has_ended, true), "held-call",
                   "connection {:x} ends twice or without a held call", connection_id);
}

}  // namespace crpc::simulation
