#include "core/server/side_table.h"

#include <algorithm>

namespace crpc::detail {

SideTable::EntrySet::iterator SideTable::find_first_from(std::uint64_t sequence) {
  // Calls tend to be released in order, which then needs no rotation.
  if (entries_.empty() || entries_.begin()->sequence >= sequence) return entries_.begin();
  return entries_.lower_bound(sequence);
}

std::uint64_t SideTable::find_first_holdable(Range sequences) {
  for (auto next = find_first_from(sequences.begin); next != entries_.end() && next->sequence < sequences.end;
       ++next) {
    // A refusal counts too: its client would otherwise be told that the outcome is forgotten.
    if (next->was_held || next->running_call == nullptr) return next->sequence;
  }
  return sequences.end;
}

SideEntry& SideTable::create_entry(std::uint64_t sequence, ServerMemory& memory) {
  CRPC_ASSERT(find_entry(sequence) == nullptr);
  SideEntry& entry = *new (memory.allocate_block(sizeof(SideEntry))) SideEntry(sequence);
  if (const SideEntry* last = find_last_entry(); last == nullptr || last->sequence < sequence) [[likely]] {
    // An append without a splay keeps the amortized bounds, and leaves the oldest entry at the root.
    boost::intrusive::bstree_algorithms<EntrySet::node_traits>::push_back(entries_.end().pointed_node(),
                                                                          &entry);
  } else {
    entries_.insert(entry);
  }
  return entry;
}

void SideTable::destroy_entry(SideEntry* entry, ServerMemory& memory) {
  if (entry->running_call != nullptr) entry->running_call->mark_cancelled();
  clear_entry(*entry, memory);
  std::destroy_at(entry);
  memory.free_block(entry, sizeof(SideEntry));
}

void SideTable::release_entries(Range sequences, ServerMemory& memory) {
  for (auto next = find_first_from(sequences.begin);
       next != entries_.end() && next->sequence < sequences.end;) {
    const auto position = next++;
    if (position->is_finished())
      entries_.erase_and_dispose(position, [&](SideEntry* entry) { destroy_entry(entry, memory); });
  }
}

void SideTable::free_memory(ServerMemory& memory) {
  entries_.clear_and_dispose([&](SideEntry* entry) { destroy_entry(entry, memory); });
}

void SideTable::clear_entry(SideEntry& entry, ServerMemory& memory, const MemoryCharge& charge) {
  // In this order, a worker never sees the memory as free in between.
  if (charge.byte_count + entry.charge.byte_count > 0) [[unlikely]] {
    memory.charge_message(charge);
    memory.refund_message(std::exchange(entry.charge, charge));
  }
  if (AnswerEntry* answer = std::exchange(entry.answer, nullptr)) {
    answer_bytes_ -= sizeof(SideEntry) + answer->get_entry_bytes();
    memory.free_block(answer, answer->get_entry_bytes());
  }
  entry.request.reset();
  entry.transfer.reset();
  if (std::exchange(entry.running_call, nullptr) != nullptr) --running_call_count_;
  entry.response = {};
}

void SideTable::store_running_call(SideEntry& entry, DeferredCall& call, ServerMemory& memory) {
  clear_entry(entry, memory, {call.memory.request.client_id, call.method, call.memory.reserved_bytes});
  entry.running_call = &call;
  ++running_call_count_;
}

void SideTable::store_answer(SideEntry& entry, AnswerKind kind, ByteView payload, ServerMemory& memory) {
  CRPC_ASSERT(!entry.is_finished());
  clear_entry(entry, memory);
  std::byte* block = memory.allocate_block(sizeof(AnswerEntry) + payload.size());
  AnswerEntry::encode_entry(block, kind, payload);
  entry.answer = reinterpret_cast<AnswerEntry*>(block);
  answer_bytes_ += sizeof(SideEntry) + entry.answer->get_entry_bytes();
}

}  // namespace crpc::detail
