#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <new>

namespace crpc::detail {

/// Records which of the latest 128 packet numbers were received, or of the latest 1,024 once the path has
/// reordered packets widely. Packet numbers start at 1.
class PacketWindow {
 public:
  PacketWindow() = default;
  /// The copy has the narrow window.
  PacketWindow(const PacketWindow& other) : highest_(other.highest_), mask_(other.mask_) {}
  PacketWindow& operator=(const PacketWindow& other) { return *this = PacketWindow(other); }
  PacketWindow(PacketWindow&&) = default;
  PacketWindow& operator=(PacketWindow&&) = default;
  ~PacketWindow() = default;

  /// A packet older than the window counts as received.
  bool is_received(std::uint64_t packet_number) const {
    if (packet_number > highest_) return false;
    const std::uint64_t distance = highest_ - packet_number;
    if (distance < mask_.size()) return mask_[distance];
    return !wide_ring_ || distance >= kWideCount || (*wide_ring_)[packet_number % kWideCount];
  }

  /// Requires !is_received(packet_number).
  void mark_received(std::uint64_t packet_number) {
    if (packet_number == highest_ + 1 && !wide_ring_) [[likely]] {
      mask_ <<= 1;
      mask_[0] = true;
      highest_ = packet_number;
      return;
    }
    if (packet_number > highest_) {
      mask_ <<= packet_number - highest_;
      for (std::uint64_t count = 1; wide_ring_ && count <= kWideCount && highest_ + count < packet_number;
           ++count)
        (*wide_ring_)[(highest_ + count) % kWideCount] = false;
      highest_ = packet_number;
    }
    const std::uint64_t distance = highest_ - packet_number;
    if (distance >= kMinWideDistance && !wide_ring_) widen_window();
    if (distance < mask_.size()) mask_[distance] = true;
    if (wide_ring_) (*wide_ring_)[packet_number % kWideCount] = true;
  }

  std::uint64_t get_highest() const { return highest_; }
  /// Bit i is set if packet get_highest() - i was received.
  std::uint64_t get_recent_mask() const { return (mask_ & Mask(~std::uint64_t{0})).to_ullong(); }

 private:
  static constexpr std::size_t kWideCount = 1024;
  /// A packet that arrives this far below the highest one widens the window.
  static constexpr std::uint64_t kMinWideDistance = 64;

  using Mask = std::bitset<128>;
  using Ring = std::bitset<kWideCount>;

  /// The packets that have left `mask_` keep counting as received.
  void widen_window() {
    wide_ring_.reset(new (std::nothrow) Ring(~Ring()));
    for (std::size_t distance = 0; wide_ring_ && distance < mask_.size(); ++distance)
      (*wide_ring_)[(highest_ - distance) % kWideCount] = mask_[distance];
  }

  std::uint64_t highest_ = 0;
  Mask mask_{1};
  /// Indexed by packet number modulo its size, or null.
  std::unique_ptr<Ring> wide_ring_;
};

}  // namespace crpc::detail
