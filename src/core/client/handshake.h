#pragma once

#include <optional>

#include "core/core_context.h"
#include "crpc/call_result.h"

namespace crpc::detail {

/// Why calls cannot reach the server.
struct ConnectionError {
  Status status;
  ErrorText text;
};

inline constexpr ConnectionError kServerRestarted{Status::kServerRestarted, {"the server restarted"}};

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

  /// True if `id` repeats the nonce of this attempt.
  bool is_answered_by(const HandshakeId& id) const { return id.client_nonce == id_.client_nonce; }
  /// Handles an answer other than WELCOME. Returns an error if the server refuses the connection.
  std::optional<ConnectionError> handle_notice(const Notice& notice);
  /// Returns the channel that `welcome` establishes, or nothing if its limits are invalid.
  std::optional<Channel> open_channel(const Welcome& welcome) const;

  /// Returns an estimate of the round-trip time, given the arrival of WELCOME.
  Duration estimate_rtt(TimePoint arrival_time) const;
  /// Explains the timeout of a call that waited for this handshake.
  ConnectionError explain_timeout(std::uint64_t timeout_us) const;

 private:
  void send_control(const Address& destination, HelloPurpose purpose);

  CoreContext& context_;
  Address server_;
  HandshakeId id_;
  /// Zero unless the server named the port of another of its threads.
  std::uint16_t redirect_port_ = 0;
  std::uint32_t min_backoff_exponent_;
  std::uint32_t unanswered_count_ = 0;
  std::uint32_t redirected_hello_count_ = 0;
  std::size_t key_index_ = 0;
  bool is_key_rejected_ = false;
  /// From an unauthenticated notice, so it only explains a timeout and never causes a failure.
  const char* authentication_hint_ = nullptr;
  TimePoint last_hello_time_;
  TimePoint hello_time_;
};

}  // namespace crpc::detail
