#pragma once

#include <array>
#include <cstring>

#include "crypto/packet_protector.h"
#include "workload/message.h"

namespace bench {

inline constexpr std::size_t kMaxBatchBytes = 65507;
inline constexpr std::uint16_t kSegmentBytes = 1472;

/// Applies the library's packet protection to each datagram of a GSO batch, to measure its cost without the
/// protocol. The key is zero, so it protects nothing. A result is valid until the function's next call.
class BatchCipher {
 public:
  static constexpr std::size_t kHeaderBytes = 16;
  static constexpr std::size_t kOverheadBytes = kHeaderBytes + 16;
  static constexpr std::size_t kSegmentPayloadBytes = kSegmentBytes - kOverheadBytes;

  crpc::ByteView seal_batch(crpc::ByteView plaintext) {
    std::size_t size = 0;
    while (!plaintext.empty()) {
      const crpc::ByteView payload = take_prefix(plaintext, kSegmentPayloadBytes);
      ++packet_number_;
      std::memcpy(&sealed_[size], &packet_number_, sizeof packet_number_);
      protector_.seal_packet(keys_, packet_number_, {&sealed_[size], kHeaderBytes}, payload,
                             &sealed_[size + kHeaderBytes]);
      size += kOverheadBytes + payload.size();
    }
    return {sealed_.data(), size};
  }

  /// Throws crpc::Error if a datagram fails authentication.
  crpc::ByteView open_batch(crpc::ByteView batch) {
    std::size_t size = 0;
    while (!batch.empty()) {
      const crpc::ByteView datagram = take_prefix(batch, kSegmentBytes);
      if (datagram.size() < kOverheadBytes ||
          !protector_.open_packet(keys_, ledger::load_value<std::uint64_t>(datagram),
                                  datagram.first(kHeaderBytes), datagram.subspan(kHeaderBytes),
                                  &plaintext_[size])) {
        throw crpc::Error("a datagram failed authentication; give --sealed to both `serve` and `load`");
      }
      size += datagram.size() - kOverheadBytes;
    }
    return {plaintext_.data(), size};
  }

 private:
  static crpc::ByteView take_prefix(crpc::ByteView& bytes, std::size_t max_bytes) {
    const crpc::ByteView prefix = bytes.first(std::min(bytes.size(), max_bytes));
    bytes = bytes.subspan(prefix.size());
    return prefix;
  }

  crpc::detail::PacketProtector protector_{/*is_insecure=*/false};
  crpc::detail::ConnectionKeys keys_;
  std::uint64_t packet_number_ = 0;
  std::array<std::byte, kMaxBatchBytes> sealed_{};
  std::array<std::byte, kMaxBatchBytes> plaintext_{};
};

}  // namespace bench
