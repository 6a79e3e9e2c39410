#pragma once

#include <cstdint>
#include <memory>

#include "crpc/types.h"
#include "crypto/connection_keys.h"

namespace crpc::detail {

/// Seals and opens the data datagrams of one endpoint: AES-128-GCM with the packet number as nonce or,
/// in insecure mode, a CRC32C that depends on the traffic key. It caches a bounded number of expanded
/// keys. Input and output never overlap.
///
/// Keys are updated without signalling: both peers derive a packet's key from the traffic key and the high
/// bits of the packet number (kKeyPhaseShift). A sealed packet's number is below 2^54.
class PacketProtector {
 public:
  /// Throws Error if AES-GCM is required and not available.
  explicit PacketProtector(bool is_insecure);
  ~PacketProtector();

  std::size_t get_tag_bytes() const { return is_insecure_ ? 4 : 16; }

  /// Writes the protected `plaintext` and then the tag to `output`. The tag also covers `header`.
  void seal_packet(ConnectionKeys& keys, std::uint64_t packet_number, ByteView header, ByteView plaintext,
                   std::byte* output);
  /// Verifies `sealed` and writes its plaintext to `output`, whose contents are unspecified on failure.
  [[nodiscard]] bool open_packet(ConnectionKeys& keys, std::uint64_t packet_number, ByteView header,
                                 ByteView sealed, std::byte* output);
  /// Starts to load the expanded keys of both directions.
  void prefetch_keys(const ConnectionKeys& keys) const;
  /// Erases `keys` and frees their cache entry.
  void erase_keys(ConnectionKeys& keys);

 private:
  struct State;
  bool is_insecure_;
  std::unique_ptr<State> state_;
};

}  // namespace crpc::detail
