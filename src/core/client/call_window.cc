#include "core/client/call_window.h"

#include "util/block_pool.h"
#include "util/thread_object.h"

namespace crpc::detail {
namespace {

/// All windows of a thread share it, so that the memory which one frees is still in the cache when the next
/// needs some.
BlockPool& get_shared_pool() {
  struct SharedPool : BlockPool {
    SharedPool() : BlockPool(std::size_t{2} << 20) {}
  };
  return get_thread_object<SharedPool>();
}

}  // namespace

void CallWindow::add_page() {
  if (pages_.empty()) pages_.set_position(end_ / kPageCalls);
  pages_.reserve_element();
  pages_.push_back({static_cast<Call*>(slabs_.allocate_block(get_shared_pool(), kPageCalls * sizeof(Call))),
                    TimePoint::max()});
  if (pages_.size() > 1) prefetch_for_write(pages_.back().calls, kPageCalls * sizeof(Call));
}

void CallWindow::remove_last_page() {
  slabs_.free_block(get_shared_pool(), pages_.back().calls, kPageCalls * sizeof(Call));
  pages_.pop_back();
}

void CallWindow::add_block() {
  blocks_.reserve_element();
  block_cursor_ = static_cast<std::byte*>(slabs_.allocate_block(get_shared_pool(), kBlockBytes));
  block_end_ = block_cursor_ + kBlockBytes;
  blocks_.push_back({block_cursor_, end_});
  if (blocks_.size() > 1) prefetch_for_write(block_cursor_, kBlockDistance);
}

void CallWindow::prefetch_records(Range sequences) {
  std::uint64_t next = std::max(sequences.begin, prefetched_record_end_);
  for (; next < std::min(sequences.end, sequences.begin + kRecordDistance); ++next)
    prefetch_for_write(&(*this)[next], sizeof(Call));
  prefetched_record_end_ = next;
}

void CallWindow::prefetch_calls(Range sequences) {
  if (!contains(sequences.begin)) return;
  prefetch_records(sequences);
  std::uint64_t next = std::max(sequences.begin, prefetched_target_end_);
  for (; next < std::min(sequences.end, sequences.begin + kTargetDistance); ++next) {
    const Call& call = (*this)[next];
    if (call.state != CallState::kRequested) continue;
    prefetch_for_write(call.session, 1);
    if (call.has_shared_extras) {
      static_cast<const RetryHandler*>(call.extras)->prefetch_state();
    } else if (call.extras != nullptr) {
      prefetch_for_write(call.extras, sizeof(call.extras->on_resolution));
    }
    __builtin_prefetch(call.callback.get_first_word());
  }
  prefetched_target_end_ = next;
}

// A record that is done owns nothing, so it needs no destructor call.
void CallWindow::advance_watermark() {
  while (size() > 0) {
    Call* const calls = pages_.front().calls;
    const std::uint64_t page_end = std::min(end_, (watermark_ / kPageCalls + 1) * kPageCalls);
    std::uint64_t sequence = watermark_;
    while (sequence < page_end && calls[sequence % kPageCalls].state == CallState::kDone) ++sequence;
    watermark_ = sequence;
    if (sequence < page_end) break;
    slabs_.free_block(get_shared_pool(), calls, kPageCalls * sizeof(Call));
    pages_.pop_front();
  }
  for (; !blocks_.empty() && (blocks_.size() > 1 ? blocks_[1].first_sequence : end_) <= watermark_;
       blocks_.pop_front())
    slabs_.free_block(get_shared_pool(), blocks_.front().bytes, kBlockBytes);
  if (size() > 0) return;
  block_cursor_ = nullptr;
  block_end_ = nullptr;
  min_deadline_ = TimePoint::max();
}

std::vector<std::uint64_t> CallWindow::take_expired_calls(TimePoint now) {
  std::vector<std::uint64_t> sequences;
  min_deadline_ = TimePoint::max();
  for (std::size_t index = 0; index < pages_.size(); ++index) {
    Page& page = pages_[index];
    if (page.min_deadline <= now) {
      page.min_deadline = TimePoint::max();
      const std::uint64_t first = (watermark_ / kPageCalls + index) * kPageCalls;
      for (std::uint64_t sequence = std::max(first, watermark_);
           sequence < std::min(first + kPageCalls, end_); ++sequence) {
        const Call& call = page.calls[sequence % kPageCalls];
        if (call.state > CallState::kRequested) continue;
        if (call.deadline <= now) {
          sequences.push_back(sequence);
        } else {
          page.min_deadline = std::min(page.min_deadline, call.deadline);
        }
      }
    }
    min_deadline_ = std::min(min_deadline_, page.min_deadline);
  }
  return sequences;
}

}  // namespace crpc::detail
