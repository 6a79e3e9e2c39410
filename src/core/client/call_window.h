#pragma once

#include <array>

#include "core/client/call.h"
#include "util/prefetch.h"
#include "util/ring_queue.h"
#include "util/slab_pool.h"

namespace crpc::detail {

/// The call records of one connection in order of sequence, from the watermark on, and the blocks that hold
/// their requests in wire format. Neither moves, so a callback may append calls while its own record is in
/// use.
class CallWindow {
 public:
  explicit CallWindow(SlabPool& slabs) : slabs_(slabs) {}
  CallWindow(const CallWindow&) = delete;
  CallWindow& operator=(const CallWindow&) = delete;
  ~CallWindow() { CRPC_ASSERT(size() == 0 && pages_.empty() && blocks_.empty()); }

  std::uint64_t get_watermark() const { return watermark_; }
  /// Returns the sequence of the next record.
  std::uint64_t get_end() const { return end_; }
  std::size_t size() const { return end_ - watermark_; }
  bool contains(std::uint64_t sequence) const { return sequence - watermark_ < size(); }
  Call& operator[](std::uint64_t sequence) const {
    CRPC_ASSERT(contains(sequence));
    return pages_.get_element(sequence / kPageCalls).calls[sequence % kPageCalls];
  }

  /// Appends the record that `make_call` returns, without moving it, and reserves `entry_bytes` for its
  /// RequestEntry. If it throws, no record was added.
  template <class MakeCall>
  [[gnu::always_inline]] Call& append_call(std::size_t entry_bytes, MakeCall make_call) {
    if (entry_bytes > static_cast<std::size_t>(block_end_ - block_cursor_)) [[unlikely]]
      add_block();
    const bool needs_page = end_ % kPageCalls == 0 || pages_.empty();
    if (needs_page) [[unlikely]]
      add_page();
    Page& page = pages_.back();
    try {
      Call& call = *new (&page.calls[end_ % kPageCalls]) Call(make_call());
      ++end_;
      page.min_deadline = std::min(page.min_deadline, call.deadline);
      min_deadline_ = std::min(min_deadline_, call.deadline);
      return call;
    } catch (...) {
      if (needs_page) remove_last_page();
      throw;
    }
  }

  /// Returns the space that append_call has reserved.
  std::byte* append_bytes(std::size_t byte_count) {
    prefetch_for_write(std::min(block_cursor_ + kBlockDistance, block_end_ - kBlockStep), kBlockStep);
    return std::exchange(block_cursor_, block_cursor_ + byte_count);
  }

  /// Starts to load what completing the first transmitted `sequences` will read. With many connections it has
  /// left the cache during the round trip.
  void prefetch_calls(Range sequences);
  /// The first step of prefetch_calls.
  void prefetch_records(Range sequences);
  /// Starts to load what the next append_call and append_bytes write.
  void prefetch_tail(std::size_t byte_count) const {
    if (pages_.empty()) return;
    if (block_cursor_ != nullptr) prefetch_for_write(block_cursor_, byte_count + kCacheLineBytes);
    prefetch_for_write(&pages_.back().calls[end_ % kPageCalls], sizeof(Call));
  }

  /// Moves the watermark past the records that are done, and frees their memory.
  void advance_watermark();

  /// Returns a time before which no call in the window expires.
  TimePoint get_min_deadline() const { return min_deadline_; }
  /// Returns the sequences of the calls whose deadline is not after `now`. The caller ends or detaches them.
  std::vector<std::uint64_t> take_expired_calls(TimePoint now);

 private:
  static constexpr std::size_t kPageCalls = 16;
  static constexpr std::size_t kBlockBytes = 4096;
  /// In bytes. Prefetching a whole block at once would stall until most of it has arrived.
  static constexpr std::size_t kBlockDistance = 1024;
  static constexpr std::size_t kBlockStep = 384;
  /// In calls. A record must have arrived before it can tell its session and the target of its callback.
  static constexpr std::uint64_t kTargetDistance = 24;
  static constexpr std::uint64_t kRecordDistance = 2 * kTargetDistance;
  static_assert(kBlockBytes >= sizeof(RequestEntry) + kMaxSmallMessageBytes);
  static_assert(std::max(kBlockBytes, kPageCalls * sizeof(Call)) <= SlabPool::kMaxBlockBytes);

  struct Page {
    Call* calls;
    /// No call of the page expires earlier.
    TimePoint min_deadline;
  };
  struct Block {
    std::byte* bytes;
    std::uint64_t first_sequence;
  };

  void add_page();
  void remove_last_page();
  void add_block();

  std::uint64_t watermark_ = 0;
  std::uint64_t end_ = 0;
  std::byte* block_cursor_ = nullptr;
  std::byte* block_end_ = nullptr;
  TimePoint min_deadline_ = TimePoint::max();
  RingQueue<Page> pages_;
  RingQueue<Block> blocks_;
  std::uint64_t prefetched_record_end_ = 0;
  std::uint64_t prefetched_target_end_ = 0;
  SlabPool& slabs_;
};

}  // namespace crpc::detail
