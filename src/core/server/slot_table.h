#pragma once

#include <memory>
#include <vector>

#include "core/core_context.h"
#include "core/server/deferred_call.h"
#include "core/server/server_connection.h"
#include "core/transfer/reassembly.h"

namespace crpc::detail {

struct RunningCall {
  DeferredCall* call;
};

/// Owns the sessions and call records of every connection, and accounts for their memory.
class SlotTable {
 public:
  explicit SlotTable(CoreContext& context) : context_(context) {}

  /// Creates the session or applies a newer generation. Does nothing at a limit.
  void open_session(ServerConnection& connection, const OpenFrame& frame);
  /// Frees the sessions of `connection` with their records, and cancels its running calls.
  void free_sessions(ServerConnection& connection);

  /// Requires `slot_index` < session.slot_count.
  Slot& get_slot(ServerSession& session, std::uint32_t slot_index) {
    if (slot_index < ServerSession::kInlineSlotCount) return session.inline_slots[slot_index];
    const std::uint32_t overflow_index = slot_index - ServerSession::kInlineSlotCount;
    if (overflow_index >= session.get_overflow_slots().size()) grow_slots(session, overflow_index);
    return session.overflow_slots[overflow_index];
  }

  /// Replaces the slot's record by one whose `body_bytes` the caller fills.
  CallRecord& create_record(Slot& slot, std::uint64_t sequence, CallRecord::Kind kind,
                            std::size_t body_bytes) {
    free_record(slot);
    const std::size_t record_bytes = sizeof(CallRecord) + body_bytes;
    context_.statistics.server_memory_bytes += record_bytes;
    auto* record = new (context_.pool.allocate_block(record_bytes))
        CallRecord{sequence, 0, static_cast<std::uint16_t>(body_bytes), kind};
    slot.set_record(*record);
    return *record;
  }

  /// Replaces the slot's record by one that holds `body`, the type that `kind` names.
  template <class Body>
  CallRecord& store_body(Slot& slot, std::uint64_t sequence, CallRecord::Kind kind, Body body) {
    CallRecord& record = create_record(slot, sequence, kind, sizeof(Body));
    context_.statistics.server_memory_bytes += get_referenced_bytes(body);
    new (record.get_body<Body>()) Body(std::move(body));
    return record;
  }

  /// Frees the slot's record, if it has one. The sequence stays.
  void free_record(Slot& slot) {
    CallRecord* record = slot.get_record();
    if (record == nullptr) return;
    slot.set_sequence(record->sequence, RefusalReason::kNone);
    destroy_record(*record);
  }

  /// Records `sequence` as executed. Returns the slot's previous cached answer, if it had one, which the
  /// caller passes to create_answer or destroy_record.
  [[nodiscard]] CallRecord* advance_slot(Slot& slot, std::uint64_t sequence) {
    CallRecord* record = slot.get_record();
    slot.set_sequence(sequence, RefusalReason::kNone);
    if (record == nullptr || record->kind == CallRecord::Kind::kAnswered) return record;
    destroy_record(*record);
    return nullptr;
  }

  /// As create_record for an answer. Takes `spare_record` if that has the same size.
  CallRecord& create_answer(Slot& slot, std::uint64_t sequence, std::size_t frame_bytes,
                            CallRecord*& spare_record) {
    if (spare_record == nullptr || spare_record->body_bytes != frame_bytes) {
      return create_record(slot, sequence, CallRecord::Kind::kAnswered, frame_bytes);
    }
    CallRecord& record = *std::exchange(spare_record, nullptr);
    record.sequence = sequence;
    record.handler_ticks = 0;
    slot.set_record(record);
    return record;
  }

  /// Frees a record that no slot refers to.
  void destroy_record(CallRecord& record) {
    if (record.kind != CallRecord::Kind::kAnswered) destroy_body(record);
    context_.statistics.server_memory_bytes -= sizeof(CallRecord) + record.body_bytes;
    context_.pool.destroy_object(&record, record.body_bytes);
  }

  bool has_memory(std::size_t byte_count) const {
    return context_.statistics.server_memory_bytes + byte_count <=
           context_.options.limits.max_server_memory_bytes;
  }
  /// Large messages leave a sixteenth of the budget to small calls.
  bool has_memory_for_message(std::size_t message_bytes) const {
    return has_memory(message_bytes + context_.options.limits.max_server_memory_bytes / 16);
  }

 private:
  static std::size_t get_referenced_bytes(const Buffer& body) { return body.size(); }
  /// Room for the small response that will replace the call, which cannot be refused. CallDispatcher
  /// accounts for the call itself, because it can outlive its connection.
  std::size_t get_referenced_bytes(const RunningCall& body) const {
    const std::size_t mtu = context_.options.tuning.mtu;
    return mtu - std::min(mtu, body.call->get_memory_bytes());
  }
  static std::size_t get_referenced_bytes(const Reassembly& body) {
    // Includes the deferred call that may replace it.
    return sizeof(DeferredCall) + DeferredCall::kMinTrailingBytes + body.get_message_bytes();
  }

  ServerSession* create_session(ServerConnection& connection, std::uint32_t session_index);
  void grow_slots(ServerSession& session, std::uint32_t overflow_index);
  void destroy_body(CallRecord& record);

  CoreContext& context_;
  std::vector<std::unique_ptr<ServerSession[]>> session_chunks_;
  std::vector<ServerSession*> free_sessions_;
  /// Entries of session index vectors and overflow slot arrays, 8 bytes each.
  std::size_t table_entry_count_ = 0;
};

}  // namespace crpc::detail
