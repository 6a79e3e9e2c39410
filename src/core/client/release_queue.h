#pragma once

#include "core/client/packet_builder.h"

namespace crpc::detail {

/// Tells the server which answers it may forget: those below the watermark, which every packet carries, and
/// those of RELEASE frames. Both usually leave with the next call.
class ReleaseQueue {
 public:
  /// Returns when they leave even without a call to carry them.
  TimePoint get_flush_time() const { return flush_time_; }
  bool has_frames() const { return !sequences_.empty(); }

  /// For a connection to a replica, which asks for the watermark if it needs it sooner, and whose drain does
  /// not wait for it.
  void extend_delay() { is_delay_extended_ = true; }

  /// The watermark has passed answers of `byte_count` bytes.
  void record_freed_bytes(std::size_t byte_count, TimePoint now) {
    freed_bytes_ += byte_count;
    flush_time_ = std::min(flush_time_, now + get_delay());
  }
  void release_call(std::uint64_t sequence, std::size_t byte_count, TimePoint now) {
    if (sequences_.empty() || sequences_.back().end != sequence ||
        sequences_.back().size() == WireInteger<2>::kMax)
      sequences_.push_back({sequence, sequence});
    ++sequences_.back().end;
    record_freed_bytes(byte_count, now);
  }
  void record_loss(const SentItem& item, TimePoint now) {
    sequences_.push_back(item.range);
    record_freed_bytes(kUrgentBytes, now);
  }
  /// The memory that the server lacks may be answers that this client has yet to release.
  void record_memory_refusal(TimePoint now) {
    if (freed_bytes_ > 0) flush_time_ = now;
  }

  /// Returns false once the batch is full. The PTO repeats packets, and so the watermark, until one is acked.
  bool write_frames(PacketBuilder& builder) {
    for (; !sequences_.empty(); sequences_.pop_front()) {
      const Range range = sequences_.front();
      if (!builder.write_frame<ReleaseFrame>(range.begin, range.size())) return false;
      builder.record_item(SentItem::Kind::kRelease, 0, range);
    }
    flush_time_ = TimePoint::max();
    freed_bytes_ = 0;
    return true;
  }

 private:
  /// Long enough that a connection with ten calls per second rarely sends a datagram for its watermark alone.
  static constexpr Duration kDefaultDelay = std::chrono::milliseconds(250);
  static constexpr Duration kUrgentDelay = std::chrono::milliseconds(4);
  static constexpr std::size_t kUrgentBytes = 4096;
  /// As kDefaultDelay for one call per second. It applies to a watermark that frees under kMaxExtendedBytes.
  static constexpr Duration kExtendedDelay = std::chrono::milliseconds(2500);
  static constexpr std::size_t kMaxExtendedBytes = 1024;

  Duration get_delay() const {
    if (freed_bytes_ >= kUrgentBytes) return kUrgentDelay;
    return is_delay_extended_ && freed_bytes_ < kMaxExtendedBytes && !has_frames() ? kExtendedDelay
                                                                                   : kDefaultDelay;
  }

  TimePoint flush_time_ = TimePoint::max();
  std::size_t freed_bytes_ = 0;
  RingQueue<Range> sequences_;
  bool is_delay_extended_ = false;
};

}  // namespace crpc::detail
