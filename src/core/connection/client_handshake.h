#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "core/client/call.h"
#include "core/connection/key_exchange.h"
#include "core/connection/resumption.h"
#include "core/core_context.h"
#include "core/path/route_selector.h"

namespace crpc::detail {

struct Peer;

inline constexpr CallError kServerIsDraining{Status::kServerDraining, {"the server is draining"}};

/// `answer` is a Welcome or a Notice. Any server of the cluster can sign an answer to a HELLO that was
/// misrouted to it. A server behind NAT does not own the dialled address, but its answers are translated
/// back.
template <class Answer>
bool is_from_dialled_server(const Answer& answer, const Address& source, const Address& dialled) {
  return answer.owns_address != 0 || has_same_ip_and_port(source, dialled);
}

/// Sends each of `probes`. Their answers have the id of `peer` as the connection id.
void send_route_probes(CoreContext& context, std::span<const RouteProbe> probes, const Peer& peer);

/// An authenticated WELCOME of the dialled server.
struct ReceivedWelcome {
  Welcome welcome;
  KeyExchangeMessage key_exchange;
  Address source;
  TimePoint arrival_time;
  /// As in HandshakeParameters.
  bool keeps_secrets = false;
};

/// One attempt to connect: its key exchange, HELLO retransmission and choice of key.
class Handshake {
 public:
  /// A refusal explains timeouts until this many HELLOs have not drawn another, because its server may stop.
  static constexpr std::uint8_t kRefusalLifetime = 8;

  /// `eviction_count`, `key_id`, `key_scope` and `resumption_role` are those of the Peer. `route` outlives
  /// the handshake, and may change.
  Handshake(CoreContext& context, const Route& route, std::uint64_t connection_id,
            std::uint32_t eviction_count, KeyId key_id, KeyScope key_scope, ResumptionRole resumption_role);

  TimePoint get_hello_time() const { return hello_time_; }
  /// Returns the sum of the intervals after all HELLOs so far.
  Duration get_silence_duration() const { return silence_duration_; }
  std::uint32_t get_min_backoff_exponent() const { return min_backoff_exponent_; }
  /// Returns that of the latest send_hello.
  HelloPurpose get_purpose() const { return purpose_; }
  bool has_unanswered_hello() const { return unanswered_count_ > 0; }

  /// `purpose` is kConnect or kInspect. The next HELLO is due after at least `min_backoff`.
  void send_hello(HelloPurpose purpose, std::string_view service_name, Duration min_backoff, TimePoint now);
  /// The next HELLO is due. Moves it past `receive_horizon` if the answer to the latest may just be late.
  /// `call_timeout` is that of a call that waits for the connection.
  void defer_hello(Duration call_timeout, TimePoint receive_horizon, TimePoint now);
  /// Makes the next HELLO due as without the `min_backoff` of send_hello, unless the server has postponed it.
  void drop_min_backoff(TimePoint now) {
    if (!has_unanswered_hello() || is_postponed()) return;
    const TimePoint time = std::min(hello_time_, std::max(now, last_hello_time_ + backoff_));
    silence_duration_ += time - std::exchange(hello_time_, time);
  }
  /// Records the delay of an authentic answer to this attempt, which echoes `timestamp_us`.
  void record_answer_delay(std::uint32_t timestamp_us, TimePoint arrival_time);
  /// Returns the key of the next HELLO.
  KeyId get_key_id() const;
  /// Abandons the key exchange, and with it the answers to earlier HELLOs. The next one tries `key_id` if the
  /// client offers that, and otherwise its first key.
  void restart_key_exchange(KeyId key_id);
  /// Asks which incarnation listens on the route.
  void ask_incarnation();

  /// True if `answer`, a Welcome or a Notice, repeats the nonce of this attempt and is from the dialled
  /// server.
  template <class Answer>
  bool verify_answer(const Answer& answer, const Address& source);
  /// Handles an answer other than WELCOME. Returns an error if the server refuses the connection.
  std::optional<CallError> handle_notice(const Notice& notice, Duration retry_delay, TimePoint now);
  /// Completes the key exchange. Returns the channel, or nothing if the WELCOME is invalid. Sets
  /// `resumption_root` if both sides keep resumption secrets.
  std::optional<Channel> open_channel(const ReceivedWelcome& received,
                                      std::optional<ResumptionSecret>& resumption_root);

  /// Records that the server is another service or is draining. `error` explains later timeouts.
  void record_refusal(const CallError& error) {
    refusal_error_ = error;
    refusal_lifetime_ = kRefusalLifetime;
  }
  /// The next HELLOs drive a search for another server, and so follow each other sooner.
  void hasten_hellos() { backoff_factor_ = 2; }
  /// True if a busy server has answered one of the latest HELLOs.
  bool is_postponed() const { return busy_lifetime_ > 0; }
  bool has_refusal() const { return refusal_error_.has_value(); }
  /// True if a server has answered one of the latest HELLOs, although not with WELCOME.
  bool has_recent_answer() const {
    return refusal_lifetime_ + key_rejection_lifetime_ + other_server_lifetime_ + busy_lifetime_ > 0;
  }

  /// Returns when the first HELLO of the current key exchange left.
  TimePoint get_exchange_start_time() const { return exchange_start_time_; }
  /// Returns an estimate of the round-trip time, given the arrival of WELCOME.
  Duration estimate_rtt(TimePoint arrival_time) const;
  /// A WELCOME does not tell which HELLO it answers.
  TimePoint get_first_hello_time() const { return hello_time_ - silence_duration_; }
  /// Explains the timeout of a call that waited for this handshake.
  CallError explain_timeout(std::uint64_t timeout_us) const;

 private:
  /// Sets `resumption_` if it may, and otherwise `key_exchange_`.
  void start_key_exchange(TimePoint now);
  /// Returns the HandshakeParameters::timestamp_us of `time`. It wraps after 71 minutes.
  std::uint32_t compute_timestamp_us(TimePoint time) const;
  /// The server has asked for another HELLO.
  void schedule_retry();
  /// Sends a HELLO under each other offered key. A server of protocol 2 does not read the list of keys, and
  /// reports its version only under a key that it has.
  void ask_version();
  /// The server has no time for this key exchange now.
  void postpone_hello(TimePoint retry_time);
  void schedule_next_hello(Duration min_backoff, TimePoint now);
  /// Returns 1 to 1.5 times `interval`. The factor changes with each unanswered HELLO.
  Duration add_jitter(Duration interval) const;
  CallError explain_key_rejection() const;

  CoreContext& context_;
  const Route& route_;
  HandshakeId id_;
  std::uint32_t min_backoff_exponent_;
  std::uint32_t unanswered_count_ = 0;
  /// See Peer::key_id.
  KeyId key_id_;
  const KeyScope key_scope_;
  /// It exists from the first HELLO to the WELCOME, so the ephemeral key does not outlive the handshake.
  std::unique_ptr<KeyExchange> key_exchange_;
  /// It takes the place of `key_exchange_`.
  std::unique_ptr<Resumption> resumption_;
  KeyExchangeMessage key_exchange_message_{};
  std::optional<std::uint64_t> retry_token_;
  HelloPurpose purpose_ = HelloPurpose::kConnect;
  ResumptionRole resumption_role_;
  std::uint8_t retry_count_ = 0;
  /// These four count down from kRefusalLifetime.
  std::uint8_t refusal_lifetime_ = 0;
  std::uint8_t key_rejection_lifetime_ = 0;
  std::uint8_t other_server_lifetime_ = 0;
  std::uint8_t busy_lifetime_ = 0;
  /// Of the latest key rejection. That is unauthenticated, so it only explains a timeout.
  bool is_server_insecure_ = false;
  /// Limits ask_version to once per send_hello, because its own answers are rejections too.
  bool may_ask_version_ = false;
  std::optional<CallError> refusal_error_;
  TimePoint exchange_start_time_;
  TimePoint last_hello_time_;
  TimePoint hello_time_;
  Duration backoff_{};
  /// The latest retry delay of a busy server. It also spaces the retransmissions, which meet the same load.
  Duration retry_delay_{};
  /// A burst of clients sends each HELLO before any sees an answer, so the intervals grow quickly.
  int backoff_factor_ = 5;
  Duration silence_duration_{};
};

}  // namespace crpc::detail
