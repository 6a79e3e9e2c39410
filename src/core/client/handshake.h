#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/client/call.h"
#include "core/core_context.h"
#include "core/key_rejection.h"
#include "core/path/route_selector.h"

namespace crpc::detail {

struct Peer;
struct Predecessor;

inline constexpr CallError kServerRestarted{Status::kServerRestarted, {"the server restarted"}};
inline constexpr CallError kServerIsDraining{Status::kServerDraining, {"the server is draining"}};

/// `answer` is a Welcome or a Notice. Any server of the cluster can sign an answer to a HELLO that was
/// misrouted to it. A server behind NAT does not own the dialled address, but its answers are translated
/// back.
template <class Answer>
bool is_from_dialled_server(const Answer& answer, const Address& source, const Address& dialled) {
  return answer.owns_address != 0 || has_same_ip_and_port(source, dialled);
}

/// Sends each of `probes` with `key_id`. Their answers have the id of `peer` as the connection id.
void send_route_probes(CoreContext& context, std::span<const RouteProbe> probes, const Peer& peer,
                       KeyId key_id);

/// An authenticated WELCOME of the dialled server.
struct ReceivedWelcome {
  Welcome welcome;
  std::string service_name;
  Address source;
  TimePoint arrival_time;
};

/// One attempt to connect: its nonce, HELLO retransmission and choice of key.
class Handshake {
 public:
  /// A refusal explains timeouts until this many HELLOs have not drawn another, because its server may stop.
  static constexpr std::uint8_t kRefusalLifetime = 8;

  /// `eviction_count` and `key_id` are those of the Peer.
  Handshake(CoreContext& context, Route route, std::uint64_t connection_id, std::uint32_t eviction_count,
            KeyId key_id);

  TimePoint get_hello_time() const { return held_welcome_ ? TimePoint::max() : hello_time_; }
  /// Returns the sum of the intervals after all HELLOs so far.
  Duration get_silence_duration() const { return silence_duration_; }
  std::uint32_t get_min_backoff_exponent() const { return min_backoff_exponent_; }
  bool has_unanswered_hello() const { return unanswered_count_ > 0; }
  const Route& get_route() const { return route_; }
  void set_route(const Route& route) { route_ = route; }

  /// `purpose` is kConnect or kInspect. The next HELLO is due after at least `min_backoff`.
  void send_hello(HelloPurpose purpose, std::string_view service_name, const Predecessor& predecessor,
                  Duration min_backoff, TimePoint now);
  KeyId get_key_id() const;
  /// Makes the next HELLO use the first key of the ring.
  void restart_key_search() {
    key_id_ = kInsecureKeyId;
    is_search_restarted_ = true;
    rejected_key_count_ = 0;
    rejections_.clear();
    authentication_hint_ = nullptr;
  }
  /// True if a WELCOME under `key_id` answers a HELLO from before a key change, which preferred another key.
  bool is_key_outdated(KeyId key_id) const { return is_search_restarted_ && key_id != get_key_id(); }
  /// Asks which incarnation listens on the route.
  void ask_incarnation();

  /// The server has accepted `key_id`. The rejections of the keys before it may be from another server, or
  /// from before a change of its keys, so the key check asks for each of them again.
  void start_key_check(KeyId key_id);
  bool has_unchecked_keys() const { return !unchecked_key_ids_.empty(); }
  /// Sends a HELLO for each of the first unchecked keys. The next round is due once the last of them is
  /// rejected, or after at least `min_backoff`.
  void send_key_check(Duration min_backoff, TimePoint now);
  /// True if `notice` shows that the server accepts an unchecked key.
  bool accepts_unchecked_key(const Notice& notice) const;

  /// True if `answer`, a Welcome or a Notice, repeats the nonce of this attempt and is from the dialled
  /// server.
  template <class Answer>
  bool verify_answer(const Answer& answer, const Address& source);
  /// Handles an answer other than WELCOME. Returns an error if the server refuses the connection.
  std::optional<CallError> handle_notice(const Notice& notice);
  /// Returns the channel that `welcome` establishes, or nothing if its limits are invalid.
  std::optional<Channel> open_channel(const Welcome& welcome) const;

  /// No HELLO is due while a WELCOME awaits the lookup of its server's name. `failure_message` belongs to the
  /// peer, and explains later timeouts unless it is empty.
  void hold_welcome(const ReceivedWelcome& received, const std::string& failure_message) {
    held_welcome_ = std::make_unique<ReceivedWelcome>(received);
    lookup_failure_message_ = &failure_message;
  }
  bool has_held_welcome() const { return held_welcome_ != nullptr; }
  std::unique_ptr<ReceivedWelcome> take_held_welcome() { return std::move(held_welcome_); }
  /// Records that the server is another service or is draining. `error` explains later timeouts.
  void record_refusal(const CallError& error) {
    refusal_error_ = error;
    refusal_lifetime_ = kRefusalLifetime;
  }
  bool has_refusal() const { return refusal_error_.has_value(); }

  /// Returns an estimate of the round-trip time, given the arrival of WELCOME.
  Duration estimate_rtt(TimePoint arrival_time) const;
  /// A WELCOME does not tell which HELLO it answers.
  TimePoint get_first_hello_time() const { return hello_time_ - silence_duration_; }
  /// Explains the timeout of a call that waited for this handshake.
  CallError explain_timeout(std::uint64_t timeout_us) const;

 private:
  /// The server has answered, so the next HELLO is due now and the backoff starts again.
  void reset_backoff();
  void schedule_next_hello(Duration min_backoff, TimePoint now);
  void handle_key_rejection(const Notice& notice);
  void advance_key_check(KeyRejection rejection);
  void advance_key_search(const KeyRejection& rejection);

  CoreContext& context_;
  Route route_;
  HandshakeId id_;
  std::uint32_t min_backoff_exponent_;
  std::uint32_t unanswered_count_ = 0;
  /// See Peer::key_id.
  KeyId key_id_;
  std::size_t rejected_key_count_ = 0;
  /// Of the current pass of the key search.
  std::vector<KeyRejection> rejections_;
  std::vector<KeyId> unchecked_key_ids_;
  /// The last key of the current round of the key check, and the maximum number of HELLOs in a round.
  KeyId round_end_key_id_ = kInsecureKeyId;
  std::uint8_t key_check_window_ = 0;
  bool is_search_restarted_ = false;
  bool is_hello_padded_ = false;
  /// These three count down from kRefusalLifetime.
  std::uint8_t refusal_lifetime_ = 0;
  std::uint8_t key_rejection_lifetime_ = 0;
  std::uint8_t other_server_lifetime_ = 0;
  /// From an unauthenticated notice, so it only explains a timeout and never causes a failure.
  const char* authentication_hint_ = nullptr;
  std::unique_ptr<ReceivedWelcome> held_welcome_;
  const std::string* lookup_failure_message_ = nullptr;
  std::optional<CallError> refusal_error_;
  TimePoint last_hello_time_;
  TimePoint hello_time_;
  Duration silence_duration_{};
};

}  // namespace crpc::detail
