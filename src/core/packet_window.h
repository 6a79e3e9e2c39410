#pragma once

#include <bitset>
#include <cstdint>

namespace crpc::detail {

/// Records which of the latest 128 packet numbers were received. Packet numbers start at 1.
class PacketWindow {
 public:
  /// A packet older than the window counts as received.
  bool is_received(std::uint64_t packet_number) const {
    if (packet_number > highest_) return false;
    return highest_ - packet_number >= mask_.size() || mask_[highest_ - packet_number];
  }

  /// Requires !is_received(packet_number).
  void mark_received(std::uint64_t packet_number) {
    if (packet_number == highest_ + 1) {
      mask_ <<= 1;
      highest_ = packet_number;
    } else if (packet_number > highest_) {
      mask_ <<= packet_number - highest_;
      highest_ = packet_number;
    }
    mask_[highest_ - packet_number] = true;
  }

  std::uint64_t get_highest() const { return highest_; }
  /// Bit i is set if packet get_highest() - i was received.
  std::uint64_t get_recent_mask() const { return (mask_ & Mask(~std::uint64_t{0})).to_ullong(); }

 private:
  using Mask = std::bitset<128>;

  std::uint64_t highest_ = 0;
  Mask mask_{1};
};

}  // namespace crpc::detail
