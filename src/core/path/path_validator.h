#pragma once

#include <memory>
#include <optional>

#include "core/channel.h"
#include "util/entropy.h"

namespace crpc::detail {

/// Moves an incoming connection to a new address once the client has proved that it receives there (RFC 9000,
/// section 9). Until then only challenges go there, and no more bytes than came from there.
class PathValidator {
 public:
  static bool is_new_path(const Channel& channel, const ReceivedBatch& batch) {
    return batch.source != channel.address || batch.destination != channel.local_address;
  }

  /// Records the connection's newest authentic datagram, which has `datagram_bytes` and came in `batch` on a
  /// new path. Returns the token to send there in a datagram of `challenge_bytes`, if that is allowed yet.
  std::optional<std::uint64_t> record_datagram(const ReceivedBatch& batch, std::size_t datagram_bytes,
                                               std::size_t challenge_bytes, const EntropySource& entropy) {
    if (!candidate_ || candidate_->address != batch.source || candidate_->local_address != batch.destination)
      candidate_ = std::make_unique<Candidate>(
          Candidate{batch.source, batch.destination, draw_random<std::uint64_t>(entropy)});
    candidate_->received_bytes += datagram_bytes;
    if (candidate_->received_bytes < challenge_bytes ||
        candidate_->challenged_arrival_time == batch.arrival_time)
      return std::nullopt;
    candidate_->received_bytes = 0;
    candidate_->challenged_arrival_time = batch.arrival_time;
    return candidate_->token;
  }

  /// Moves `channel` to the new path and returns true if `token` is that of its challenges.
  bool handle_response(std::uint64_t token, Channel& channel) {
    if (!candidate_ || candidate_->token != token) return false;
    channel.address = candidate_->address;
    channel.local_address = candidate_->local_address;
    candidate_.reset();
    return true;
  }

 private:
  struct Candidate {
    Address address;
    LocalAddress local_address;
    std::uint64_t token = 0;
    /// Since the latest challenge.
    std::size_t received_bytes = 0;
    /// The datagrams of one GSO batch draw one challenge.
    TimePoint challenged_arrival_time{};
  };

  std::unique_ptr<Candidate> candidate_;
};

}  // namespace crpc::detail
