#pragma once

#include <algorithm>
#include <array>

#include "crpc/types.h"
#include "wire/frames.h"

namespace crpc::detail {

/// The small responses to consecutive calls of one connection that are withheld as one group. They share a
/// side-table entry, so a call costs no allocation of its own.
class ResponseRun {
 public:
  /// Leaves entries_ uninitialized.
  explicit ResponseRun(std::uint64_t group_number) : group_number_(group_number) {}

  std::uint32_t get_call_count() const { return call_count_; }
  bool is_withheld() const { return is_withheld_; }
  void mark_sent() { is_withheld_ = false; }

  bool can_append(std::uint64_t group_number, std::size_t response_bytes) const {
    return is_withheld_ && group_number == group_number_ && call_count_ < kMaxCallCount &&
           offsets_[call_count_] + sizeof(AnswerEntry) + response_bytes <= entries_.size();
  }
  void append_response(ByteView response) {
    const std::size_t offset = offsets_[call_count_];
    AnswerEntry::encode_entry(&entries_[offset], AnswerKind::kResponse, response);
    unreleased_mask_ |= 1U << call_count_;
    offsets_[++call_count_] = static_cast<std::uint16_t>(offset + sizeof(AnswerEntry) + response.size());
  }

  /// Returns null if the client has released the response at `index`.
  const AnswerEntry* find_answer(std::size_t index) const {
    if (((unreleased_mask_ >> index) & 1) == 0) return nullptr;
    return reinterpret_cast<const AnswerEntry*>(&entries_[offsets_[index]]);
  }
  /// Records the client's release of the indexes [begin, end). Returns whether all responses are released.
  bool release_answers(std::uint64_t begin, std::uint64_t end) {
    const auto make_mask = [](std::uint64_t count) {
      return (1ULL << std::min<std::uint64_t>(count, kMaxCallCount)) - 1;
    };
    unreleased_mask_ &= ~(make_mask(end) & ~make_mask(begin));
    return unreleased_mask_ == 0;
  }

 private:
  static constexpr std::uint32_t kMaxCallCount = 32;

  std::uint64_t group_number_;
  std::uint32_t call_count_ = 0;
  std::uint32_t unreleased_mask_ = 0;
  bool is_withheld_ = true;
  std::array<std::uint16_t, kMaxCallCount + 1> offsets_{};
  /// The whole object then fits a block of 4 KiB.
  std::array<std::byte, 4000> entries_;

  static_assert(sizeof(entries_) >= sizeof(AnswerEntry) + kMaxSmallMessageBytes);
};

}  // namespace crpc::detail
