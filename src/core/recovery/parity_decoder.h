#pragma once

#include <algorithm>
#include <cstring>
#include <span>
#include <vector>

#include "wire/datagram.h"

namespace crpc::detail {

/// A parity datagram ends a GSO batch of equally long data datagrams. It has the header of the first, and the
/// XOR of their protected payloads. Its type has kParityFlag, kServerParityFlag for a server's batch, and the
/// number of data datagrams less one.
inline constexpr std::uint8_t kParityFlag = 0x80;
inline constexpr std::uint8_t kServerParityFlag = 0x40;

inline void add_payload_parity(ByteView datagram, std::byte* parity) {
  for (std::size_t offset = sizeof(DataHeader); offset < datagram.size(); ++offset)
    parity[offset] ^= datagram[offset];
}

/// Restores one lost datagram of a batch from its parity. The result is authenticated like any other.
class ParityDecoder {
 public:
  void store_datagram(ByteView datagram) {
    if (remaining_store_count_ == 0) [[likely]]
      return;
    --remaining_store_count_;
    datagrams_[next_index_++ % kStoredCount].assign(datagram.begin(), datagram.end());
  }

  /// Returns the restored datagram, or nothing unless exactly one is missing. `parity` has a DataHeader.
  ByteView restore_datagram(ByteView parity) {
    datagrams_.resize(kStoredCount);
    if (std::exchange(remaining_store_count_, 16 * kStoredCount) == 0) return {};
    DataHeader header = *read_layout<DataHeader>(parity);
    const auto type = static_cast<std::uint8_t>(header.type);
    header.type = (type & kServerParityFlag) != 0 ? DatagramType::kServerData : DatagramType::kClientData;
    const std::size_t datagram_count = type % kServerParityFlag + 1;
    std::uint64_t missing_mask = ~std::uint64_t{0} >> (64 - datagram_count);
    restored_.assign(parity.begin(), parity.end());
    for (std::size_t age = 1; age <= kStoredCount && missing_mask != 0; ++age) {
      const ByteView datagram = datagrams_[(next_index_ - age) % kStoredCount];
      if (datagram.size() != parity.size()) continue;
      const DataHeader& other = *read_layout<DataHeader>(datagram);
      const std::uint64_t index = other.packet_number - header.packet_number;
      if (other.type != header.type || other.connection_id != header.connection_id ||
          index >= datagram_count || (missing_mask >> index & 1) == 0)
        continue;
      missing_mask ^= std::uint64_t{1} << index;
      if (missing_mask != 0) add_payload_parity(datagram, restored_.data());
    }
    loss_rate_ += (std::popcount(missing_mask) - loss_rate_ * static_cast<double>(datagram_count)) / 2048;
    if (!std::has_single_bit(missing_mask)) return {};
    header.packet_number = header.packet_number + static_cast<unsigned>(std::countr_zero(missing_mask));
    std::memcpy(restored_.data(), &header, sizeof(header));
    return restored_;
  }
  /// Restored datagrams leave no gap in the packet numbers, so only this shows their loss.
  double get_loss_rate() const { return loss_rate_; }

 private:
  static constexpr std::size_t kStoredCount = 128;

  std::vector<std::vector<std::byte>> datagrams_;
  std::vector<std::byte> restored_;
  std::size_t next_index_ = 0;
  /// Datagrams are stored only while parity keeps arriving.
  std::size_t remaining_store_count_ = 0;
  double loss_rate_ = 0;
};

}  // namespace crpc::detail
