#pragma once

#include <array>
#include <vector>

#include "core/core_context.h"
#include "crpc/server_call.h"
#include "wire/frame_decoder.h"

namespace crpc::detail {

/// Holds the decrypted packets of one GSO batch until the prefetch callback has seen all of their requests. A
/// prefetch that misses the TLB stalls the processor about as long as dozens in a row do.
class PacketStage {
 public:
  struct Packet {
    std::uint64_t connection_id;
    std::uint64_t packet_number;
    ByteView plaintext;
  };

  void set_prefetch_callback(PrefetchCallback callback) { prefetch_callback_ = std::move(callback); }

  /// Returns the storage for the plaintext of the next packet.
  PlaintextBuffer& get_free_buffer() { return plaintexts_[packet_count_]; }

  /// Returns false, and adds nothing, if the frames of `packet` are malformed.
  [[gnu::always_inline]] bool add_packet(const Packet& packet) {
    const ByteView frames = packet.plaintext.subspan(sizeof(ClientHeader));
    const auto add_request = [this](const RequestEntry& entry) { requests_.push_back(&entry); };
    const std::size_t request_count = requests_.size();
    if (!(prefetch_callback_ ? validate_client_frames(frames, add_request)
                             : validate_client_frames(frames, [](const RequestEntry& /*entry*/) {}))) {
      requests_.resize(request_count);
      return false;
    }
    packets_[packet_count_++] = packet;
    return true;
  }

  /// True if take_packets must precede the next add_packet, or waiting for that would gain nothing.
  bool is_ready() const {
    return requests_.empty() || requests_.size() >= kTargetRequestCount || packet_count_ == kMaxPacketCount;
  }

  /// Runs the prefetch callback and empties the stage. The result is valid until get_free_buffer is written.
  /// `get_method` returns the method of a request's CallParameters.
  template <class GetMethod>
  std::span<const Packet> take_packets(GetMethod get_method) {
    for (const RequestEntry* entry : requests_) {
      if (entry->parameters.method_code == kLongMethodCode) continue;
      const ForkGuard fork_guard;
      prefetch_callback_(get_method(entry->parameters), entry->get_request());
    }
    requests_.clear();
    return {packets_.data(), std::exchange(packet_count_, 0)};
  }

 private:
  static constexpr std::size_t kMaxPacketCount = 8;
  static constexpr std::size_t kTargetRequestCount = 32;

  PrefetchCallback prefetch_callback_;
  std::vector<const RequestEntry*> requests_;
  std::size_t packet_count_ = 0;
  std::array<Packet, kMaxPacketCount> packets_{};
  std::array<PlaintextBuffer, kMaxPacketCount> plaintexts_;
};

}  // namespace crpc::detail
