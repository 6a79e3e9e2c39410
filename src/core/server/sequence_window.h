#pragma once

#include <algorithm>
#include <array>
#include <memory>

#include "core/server/server_memory.h"
#include "util/prefetch.h"
#include "util/ring_queue.h"
#include "wire/datagram.h"
#include "wire/frames.h"
#include "util/tunable.h"

namespace crpc::detail {

/// What the window records about one sequence. The values between are those of RefusalReason, so recording a
/// refusal needs no memory.
enum class SequenceState : std::uint8_t {
  kUnseen = 0,
  kAdmitted = 0xff,  ///< Its answer is in a retained block or in the side table, or was released.
};

/// The duplicate check of one connection: a state for each sequence from the watermark on, and the blocks of
/// answers that the watermark has not passed. The states take memory only as far as the client uses its
/// window.
class SequenceWindow {
 public:
  /// Charged for each block: its index entry, and the smallest allocation.
  static constexpr std::size_t kBlockOverheadBytes = 80;

  SequenceWindow() = default;
  SequenceWindow(const SequenceWindow&) = delete;
  SequenceWindow& operator=(const SequenceWindow&) = delete;
  ~SequenceWindow() { replace_states(nullptr); }

  std::uint64_t get_watermark() const { return watermark_; }
  /// The client may use 2^order sequences from the watermark on. The order never decreases.
  unsigned get_order() const { return order_; }
  /// Returns what the retained answers are charged.
  std::size_t get_retained_bytes() const { return retained_bytes_; }
  /// True if the watermark has passed every call that arrived. It reads the whole window.
  bool is_empty() const {
    return std::all_of(states_, states_ + mask_ + 1,
                       [](SequenceState state) { return state == SequenceState::kUnseen; });
  }

  /// Returns null if `sequence` is below the watermark or beyond the states. No such call is admitted.
  SequenceState* find_state(std::uint64_t sequence) const {
    return sequence - watermark_ <= mask_ ? &states_[sequence & mask_] : nullptr;
  }

  /// Returns the states from `sequence` on, as far as they exist and are contiguous in memory.
  std::span<SequenceState> find_states(std::uint64_t sequence) const {
    const std::uint64_t offset = sequence - watermark_;
    if (offset > mask_) return {};
    return {&states_[sequence & mask_], mask_ + 1 - std::max(offset, sequence & mask_)};
  }

  /// Prepare advance_watermark in two stages, of which the second reads what the first has loaded.
  void prefetch_block_index() const {
    if (!blocks_.empty()) prefetch_for_write(&blocks_.front(), kCacheLineBytes);
    if (TUNE(i, 0)) prefetch_for_write(&states_[watermark_ & mask_], 1);
  }
  void prefetch_oldest_block() const {
    if (blocks_.empty()) return;
    prefetch_for_write(&blocks_[blocks_.size()], kCacheLineBytes);
    if (!TUNE(l, 0) || blocks_.front().byte_count < 512) prefetch_for_write(blocks_.front().storage, kCacheLineBytes);
  }

  /// Forgets the sequences below `watermark`. A lower value than the current one has no effect.
  void advance_watermark(std::uint64_t watermark, ServerMemory& memory) {
    if (watermark > watermark_) forget_sequences(watermark, memory);
  }
  /// The client asks for 2^`order` sequences. Grants them if their states would fit `memory`, or frees the
  /// states of an earlier peak.
  void apply_demand(unsigned order, ServerMemory& memory) {
    if (order > order_) [[unlikely]]
      raise_order(order, memory);
    order = std::max(order, kMinShrunkOrder);
    if (order < kMaxWindowOrder && mask_ >> order > 1) [[unlikely]]
      shrink_states(1U << order, memory);
  }
  /// True if the client may use `sequence`, which has no state yet.
  bool needs_growth(std::uint64_t sequence) const {
    return sequence - watermark_ > mask_ && (sequence - watermark_) >> order_ == 0;
  }
  /// Returns false if `memory` has no room, because other windows have grown since the grant.
  bool grow_states(std::uint64_t sequence, ServerMemory& memory);
  /// Frees the index of the blocks if there are none. For a connection that has become idle.
  void trim_memory() {
    if (blocks_.empty()) blocks_ = {};
  }
  /// Call it before destruction.
  void free_memory(ServerMemory& memory);

  /// Keeps a copy of `run`, none of whose sequences is in an earlier run.
  void retain_answers(const AnswersFrame& run, std::uint64_t end_sequence, ServerMemory& memory);
  /// Returns null if no retained block has `sequence`.
  const AnswerEntry* find_answer(std::uint64_t sequence) const;

 private:
  /// Smaller windows would free and allocate their states with every burst.
  static constexpr unsigned kMinShrunkOrder = 6;

  struct Block {
    std::uint64_t first_sequence : 48;
    std::uint64_t byte_count : 16;
    std::uint64_t end_sequence;
    std::byte* storage;  ///< Of a ColdCopy of the entries.
  };

  void forget_sequences(std::uint64_t watermark, ServerMemory& memory);
  void raise_order(unsigned order, const ServerMemory& memory);
  /// Does nothing while a sequence beyond `size` states is in use.
  void shrink_states(std::uint32_t size, ServerMemory& memory);
  void resize_states(std::uint32_t size, ServerMemory& memory);
  void replace_states(SequenceState* states) {
    if (states_ != initial_states_.data()) delete[] states_;
    states_ = states;
  }
  std::size_t get_grown_bytes() const { return mask_ + 1 - initial_states_.size(); }

  std::array<SequenceState, 1U << kInitialWindowOrder> initial_states_{};
  std::uint64_t watermark_ = 0;
  std::uint32_t mask_ = (1U << kInitialWindowOrder) - 1;
  std::uint8_t order_ = kInitialWindowOrder;
  std::uint32_t retained_bytes_ = 0;
  /// Owned once the window has grown. A server has a window per connection, so a second pointer would count.
  SequenceState* states_ = initial_states_.data();
  /// In order of sequence. A connection with one call at a time needs only one element.
  RingQueue<Block, 1> blocks_;
};

}  // namespace crpc::detail
