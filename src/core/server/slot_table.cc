#include "core/server/slot_table.h"

#include <algorithm>
#include <bit>

namespace crpc::detail {
namespace {

constexpr std::size_t kSessionsPerChunk = 256;

/// Sparse session indices and deep slot arrays also count against max_sessions, at this rate, beyond
/// the entries that one connection's index vector can need.
constexpr std::size_t kTableEntriesPerSession = 8;

}  // namespace

void SlotTable::open_session(ServerConnection& connection, const OpenFrame& frame) {
  ServerSession* session = connection.find_session(frame.session_index);
  if (session == nullptr) session = create_session(connection, frame.session_index);
  if (session == nullptr || frame.generation <= session->generation) return;
  const Limits& limits = context_.options.limits;
  session->generation = frame.generation;
  session->credit_count = std::min<std::uint32_t>(frame.credit_count, limits.max_credits_per_session);
  session->slot_count =
      std::min<std::uint32_t>({frame.slot_count, frame.credit_count, limits.max_slots_per_session});
}

ServerSession* SlotTable::create_session(ServerConnection& connection, std::uint32_t session_index) {
  const std::size_t max_sessions = context_.options.limits.max_sessions;
  const std::size_t index_count = std::max<std::size_t>(connection.sessions.size(), session_index + 1);
  const std::size_t entry_count = table_entry_count_ + index_count - connection.sessions.size();
  const std::size_t excess_entry_count =
      entry_count - std::min<std::size_t>(entry_count, kMaxSessionsPerConnection);
  if (session_index >= kMaxSessionsPerConnection || context_.statistics.server_sessions >= max_sessions ||
      excess_entry_count / kTableEntriesPerSession > max_sessions) {
    return nullptr;
  }
  table_entry_count_ = entry_count;
  connection.sessions.resize(index_count);

  if (free_sessions_.empty()) {
    const auto& chunk = session_chunks_.emplace_back(std::make_unique<ServerSession[]>(kSessionsPerChunk));
    for (std::size_t index = kSessionsPerChunk; index-- > 0;) free_sessions_.push_back(&chunk[index]);
  }
  ServerSession* session = free_sessions_.back();
  free_sessions_.pop_back();
  session->refused_sequence = connection.refused_sequence;
  connection.sessions[session_index] = session;
  ++context_.statistics.server_sessions;
  return session;
}

void SlotTable::free_sessions(ServerConnection& connection) {
  for (ServerSession* session : connection.sessions) {
    if (session == nullptr) continue;
    for (Slot& slot : session->inline_slots) free_record(slot);
    for (Slot& slot : session->get_overflow_slots()) free_record(slot);
    table_entry_count_ -= session->get_overflow_slots().size();
    *session = {};
    free_sessions_.push_back(session);
    --context_.statistics.server_sessions;
  }
  table_entry_count_ -= connection.sessions.size();
  connection.sessions.clear();
}

void SlotTable::grow_slots(ServerSession& session, std::uint32_t overflow_index) {
  const std::span<Slot> old_slots = session.get_overflow_slots();
  const auto order = static_cast<std::uint8_t>(std::bit_width(overflow_index | 1));
  auto slots = std::make_unique<Slot[]>(std::size_t{1} << order);
  std::copy(old_slots.begin(), old_slots.end(), slots.get());
  table_entry_count_ += (std::size_t{1} << order) - old_slots.size();
  session.overflow_slots = std::move(slots);
  session.overflow_order = order;
}

void SlotTable::destroy_body(CallRecord& record) {
  const auto destroy_typed_body = [this](auto* body) {
    context_.statistics.server_memory_bytes -= get_referenced_bytes(*body);
    std::destroy_at(body);
  };
  switch (record.kind) {
    case CallRecord::Kind::kReassembling:
      destroy_typed_body(record.get_body<Reassembly>());
      break;
    case CallRecord::Kind::kRunning:
      record.get_body<RunningCall>()->call->mark_cancelled();
      destroy_typed_body(record.get_body<RunningCall>());
      break;
    case CallRecord::Kind::kLargeResponse:
      destroy_typed_body(record.get_body<Buffer>());
      break;
    case CallRecord::Kind::kAnswered:
      break;
  }
}

}  // namespace crpc::detail
