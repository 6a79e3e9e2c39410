#pragma once

#include <boost/intrusive/splay_set.hpp>
#include <memory>

#include "core/admission/tracked_transfer.h"
#include "core/server/deferred_call.h"
#include "core/server/server_memory.h"
#include "core/transfer/reassembly.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

/// A call that outlives its datagram. Exactly one of `request`, `running_call`, `answer` and `response` is
/// set, except while its handler runs inline.
struct SideEntry : boost::intrusive::bs_set_base_hook<>, ListHook<SideEntry> {
  explicit SideEntry(std::uint64_t call_sequence) : sequence(call_sequence) {}

  bool is_finished() const { return answer != nullptr || !response.empty(); }

  std::uint64_t sequence;
  std::unique_ptr<Reassembly> request;
  DeferredCall* running_call = nullptr;
  /// A small final answer.
  AnswerEntry* answer = nullptr;
  /// A large response.
  Buffer response;
  /// Set with `request` or `response`.
  std::unique_ptr<TrackedTransfer> transfer;
  /// The server packet that last carried the outcome.
  std::uint64_t packet_number = 0;
  /// What `request`, `response` or the reserved response of `running_call` is charged.
  MemoryCharge charge;
  std::uint32_t allowance_bytes = 0;
  /// Both are zero unless the client asked for timing.
  std::uint32_t queued_ticks = 0;
  std::uint32_t handler_ticks = 0;
  bool was_held = false;
};

/// The calls of one connection that neither its watermark nor its window waits for.
class SideTable {
 public:
  using EntryList = IntrusiveList<SideEntry, SideEntry>;

  /// Covers what an admitted call with a small request can come to need, which cannot be refused any more.
  static constexpr std::size_t kCallReserveBytes =
      sizeof(SideEntry) + sizeof(DeferredCall) + kMaxSmallMessageBytes + sizeof(AnswerEntry);

  bool empty() const { return entries_.empty(); }
  /// Includes the held calls, which have no entry.
  std::size_t count_running_calls() const { return running_call_count_; }
  /// Returns about what the entries and the held calls are charged, apart from large messages.
  std::size_t count_small_bytes() const { return running_call_count_ * kCallReserveBytes + answer_bytes_; }
  SideEntry* find_entry(std::uint64_t sequence) {
    if (SideEntry* last = find_last_entry(); last == nullptr || last->sequence == sequence) return last;
    const auto position = find_first_from(sequence);
    return position != entries_.end() && position->sequence == sequence ? &*position : nullptr;
  }
  /// Returns the first of `sequences` that has an entry, other than of a running call that was not held, or
  /// else their end.
  std::uint64_t find_first_holdable(Range sequences);
  SideEntry& create_entry(std::uint64_t sequence, ServerMemory& memory);
  /// Frees the finished calls of `sequences`.
  void release_entries(Range sequences, ServerMemory& memory);
  /// Frees every entry and cancels the running calls. Call it before destruction.
  void free_memory(ServerMemory& memory);

  // Each of these replaces what `entry` holds, and its charge.
  void clear_entry(SideEntry& entry, ServerMemory& memory, const MemoryCharge& charge = {});
  void store_running_call(SideEntry& entry, DeferredCall& call, ServerMemory& memory);
  void store_answer(SideEntry& entry, AnswerKind kind, ByteView payload, ServerMemory& memory);

  void add_held_call() { ++running_call_count_; }
  void remove_held_call() { --running_call_count_; }

  /// Calls whose state or outcome the next ack must follow.
  EntryList unreported_entries;
  /// Finished calls whose outcome the client may have missed, in order of `packet_number`.
  EntryList sent_outcomes;

 private:
  struct SequenceKey {
    using type = std::uint64_t;
    const type& operator()(const SideEntry& entry) const { return entry.sequence; }
  };

  using EntrySet = boost::intrusive::splay_set<SideEntry, boost::intrusive::key_of_value<SequenceKey>,
                                               boost::intrusive::constant_time_size<false>>;

  /// Takes constant time, unlike rbegin: the right link of the tree's header is its last node.
  SideEntry* find_last_entry() {
    return entries_.empty()
               ? nullptr
               : static_cast<SideEntry*>(EntrySet::node_traits::get_right(entries_.end().pointed_node()));
  }
  void destroy_entry(SideEntry* entry, ServerMemory& memory);
  /// Returns the first entry that holds `sequence` or a later one.
  EntrySet::iterator find_first_from(std::uint64_t sequence);

  EntrySet entries_;
  std::uint32_t running_call_count_ = 0;
  /// Of the entries that hold an answer, modulo 2^32.
  std::uint32_t answer_bytes_ = 0;
};

}  // namespace crpc::detail
