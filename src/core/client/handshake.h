#pragma once

#include <optional>

#include "core/client/call.h"
#include "core/core_context.h"

namespace crpc::detail {

inline constexpr CallError kServerRestarted{Status::kServerRestarted, {"the server restarted"}};

inline bool has_same_ip_and_port(const Address& left, const Address& right) {
  return left.ip == right.ip && left.port == right.port;
}

/// One attempt to connect: its nonce, HELLO retransmission, redirection and choice of key.
class Handshake {
 public:
  /// `eviction_count` is Peer::eviction_count.
  Handshake(CoreContext& context, const Address& server, std::uint64_t connection_id,
            std::uint32_t eviction_count);

  TimePoint get_hello_time() const { return hello_time_; }
  std::uint32_t get_min_backoff_exponent() const { return min_backoff_exponent_; }
  void send_hello(TimePoint now);
  /// Asks the server's own address which incarnation listens there.
  void ask_incarnation();

  /// True if `answer`, a Welcome or a Notice, repeats the nonce of this attempt and is from the dialled
  /// server. Any server of the cluster can sign an answer to a HELLO that was misrouted to it.
  template <class Answer>
  bool verify_answer(const Answer& answer, const Address& source);
  /// Handles an answer other than WELCOME. Returns an error if the server refuses the connection.
  std::optional<CallError> handle_notice(const Notice& notice);
  /// Returns the channel that `welcome` establishes, or nothing if its limits are invalid.
  std::optional<Channel> open_channel(const Welcome& welcome) const;

  /// Returns an estimate of the round-trip time, given the arrival of WELCOME.
  Duration estimate_rtt(TimePoint arrival_time) const;
  /// Explains the timeout of a call that waited for this handshake.
  CallError explain_timeout(std::uint64_t timeout_us) const;

 private:
  void send_control(const Address& destination, HelloPurpose purpose);

  CoreContext& context_;
  Address server_;
  HandshakeId id_;
  /// Zero unless the server named the port of another of its threads.
  std::uint16_t redirect_port_ = 0;
  std::optional<std::uint64_t> redirecting_incarnation_;
  std::uint32_t min_backoff_exponent_;
  std::uint32_t unanswered_count_ = 0;
  std::uint32_t redirected_hello_count_ = 0;
  std::size_t key_index_ = 0;
  bool is_key_rejected_ = false;
  bool has_answer_from_other_server_ = false;
  /// From an unauthenticated notice, so it only explains a timeout and never causes a failure.
  const char* authentication_hint_ = nullptr;
  TimePoint last_hello_time_;
  TimePoint hello_time_;
};

}  // namespace crpc::detail
