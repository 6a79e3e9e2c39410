#pragma once

#include "core/batch_writer.h"
#include "crypto/key_ring.h"

namespace crpc::detail {

/// The client's side of a key change on an established connection: it sends a KeyOfferFrame until the server
/// has answered with its own proof.
///
/// Calls follow the offer at once, because the server drops the packets that overtake it. They wait for the
/// answer only if the server has proven no key that the client still has, or if two changes overlap, which
/// one parity bit cannot tell apart.
class KeyProver {
 public:
  /// The references outlive the prover. With several keys in `scope`, the connection starts with an offer.
  KeyProver(const KeyRing& key_ring, Channel& channel, KeyScope scope = KeyScope::kAllKeys);

  /// The client's keys have changed. A connection without calls sends its offer at `idle_offer_time`.
  void handle_key_change(TimePoint idle_offer_time);

  bool allows_calls() const { return state_ != State::kChanged && !needs_answer_; }
  /// True until the server has answered the latest offer. Meanwhile each probe must carry it.
  bool has_pending_offer() const { return state_ != State::kAnswered; }
  /// Returns when the offer needs a packet of its own, or TimePoint::max().
  TimePoint get_offer_time(bool has_calls) const {
    return state_ == State::kChanged && has_calls ? TimePoint{} : offer_time_;
  }
  /// Precedes the header of the packet that write_offer continues.
  void prepare_offer();
  void write_offer(BatchWriter& writer) const;
  /// Requires has_pending_offer. Returns false if the server has proven none of the offered keys.
  bool handle_reply(const AckHeader& ack, ByteView frames);

 private:
  enum class State : std::uint8_t {
    kAnswered,
    kChanged,  ///< The offer has not been sent.
    kOffered,
  };

  const KeyRing& key_ring_;
  Channel& channel_;
  const KeyScope scope_;
  State state_ = State::kAnswered;
  /// The calls still wait after the offer has left.
  bool needs_answer_ = false;
  /// The server has answered an offer with the current Channel::key_offer_parity, or none was sent.
  bool is_parity_confirmed_ = true;
  TimePoint offer_time_ = TimePoint::max();
  /// Of the first and the latest transmission of the offer.
  std::uint64_t first_packet_number_ = 0;
  std::uint64_t last_packet_number_ = 0;
};

}  // namespace crpc::detail
