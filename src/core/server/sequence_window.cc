#include "core/server/sequence_window.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>

#include "util/cold_copy.h"

namespace crpc::detail {

void SequenceWindow::forget_sequences(std::uint64_t watermark, ServerMemory& memory) {
  const std::size_t count = std::min<std::uint64_t>(watermark - watermark_, mask_ + 1);
  const std::size_t first_index = watermark_ & mask_;
  const std::size_t count_before_wrap = std::min(count, mask_ + 1 - first_index);
  std::memset(states_ + first_index, 0, count_before_wrap);
  if (count > count_before_wrap) std::memset(states_, 0, count - count_before_wrap);
  watermark_ = watermark;
  for (; !blocks_.empty() && blocks_.front().end_sequence <= watermark; blocks_.pop_front()) {
    const std::size_t storage_bytes = ColdCopy::count_storage_bytes(blocks_.front().byte_count);
    memory.free_block(blocks_.front().storage, storage_bytes);
    memory.refund_bytes(kBlockOverheadBytes);
    retained_bytes_ -= storage_bytes + kBlockOverheadBytes;
  }
}

void SequenceWindow::raise_order(unsigned order, const ServerMemory& memory) {
  const std::size_t max_size = mask_ + 1 + memory.get_free_window_bytes();
  while (order_ < std::min(order, kMaxWindowOrder) && std::size_t{2} << order_ <= max_size) ++order_;
}

bool SequenceWindow::grow_states(std::uint64_t sequence, ServerMemory& memory) {
  const std::uint32_t size = std::bit_ceil(static_cast<std::uint32_t>(sequence - watermark_ + 1));
  if (size > mask_ + 1 + memory.get_free_window_bytes()) return false;
  resize_states(size, memory);
  return true;
}

void SequenceWindow::shrink_states(std::uint32_t size, ServerMemory& memory) {
  for (std::uint64_t sequence = watermark_ + size; sequence <= watermark_ + mask_;) {
    const std::span<SequenceState> states = find_states(sequence);
    if (std::ranges::any_of(states, [](SequenceState state) { return state != SequenceState::kUnseen; }))
      return;
    sequence += states.size();
  }
  resize_states(size, memory);
}

void SequenceWindow::resize_states(std::uint32_t size, ServerMemory& memory) {
  auto states = std::make_unique<SequenceState[]>(size);
  for (std::uint64_t sequence = watermark_; sequence <= watermark_ + std::min(mask_, size - 1); ++sequence)
    states[sequence & (size - 1)] = states_[sequence & mask_];
  replace_states(states.release());
  memory.resize_window(mask_ + 1, size);
  mask_ = size - 1;
}

void SequenceWindow::free_memory(ServerMemory& memory) {
  forget_sequences(~std::uint64_t{0}, memory);
  memory.resize_window(get_grown_bytes(), 0);
}

void SequenceWindow::retain_answers(const AnswersFrame& run, std::uint64_t end_sequence,
                                    ServerMemory& memory) {
  const ByteView entries = get_payload(run);
  const std::size_t storage_bytes = ColdCopy::count_storage_bytes(entries.size());
  blocks_.push_back({run.first_sequence, entries.size(), end_sequence, memory.allocate_block(storage_bytes)});
  memory.charge_bytes(kBlockOverheadBytes);
  retained_bytes_ += storage_bytes + kBlockOverheadBytes;
  ColdCopy::write_bytes(blocks_.back().storage, entries);
  for (std::size_t index = blocks_.size() - 1; index > 0 && blocks_[index - 1].end_sequence > end_sequence;
       --index)
    std::swap(blocks_[index - 1], blocks_[index]);
}

const AnswerEntry* SequenceWindow::find_answer(std::uint64_t sequence) const {
  using Index = boost::counting_iterator<std::uint32_t>;
  const std::size_t index = *std::partition_point(
      Index(0), Index(static_cast<std::uint32_t>(blocks_.size())),
      [&](std::size_t candidate) { return blocks_[candidate].end_sequence <= sequence; });
  if (index == blocks_.size() || sequence < blocks_[index].first_sequence) return nullptr;
  const std::byte* entry = ColdCopy::find_bytes(blocks_[index].storage, blocks_[index].byte_count);
  for (std::uint64_t skipped = blocks_[index].first_sequence; skipped < sequence; ++skipped)
    entry += reinterpret_cast<const AnswerEntry*>(entry)->get_entry_bytes();
  return reinterpret_cast<const AnswerEntry*>(entry);
}

}  // namespace crpc::detail
