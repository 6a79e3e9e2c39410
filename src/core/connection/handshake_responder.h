#pragma once

#include <deque>
#include <unordered_map>

#include "core/server/connection_table.h"

namespace crpc::detail {

/// Answers the HELLOs of one server socket.
///
/// A key exchange takes as long as hundreds of small calls, and anyone can replay a HELLO, so three rules
/// bound its cost (journal/handshake.md). A repeated HELLO gets the first WELCOME again. Beyond a few
/// unconfirmed connections, a HELLO needs a recent retry token. And key exchanges wait in a short queue,
/// which takes a limited part of a busy thread's time; it tells the other clients when to return.
/// A HELLO that resumes is cheap and works only once, so it needs neither the queue nor, usually, a token.
class HandshakeResponder {
 public:
  /// The number of key exchanges that replayed HELLOs can cause per ConnectionTable::kUnconfirmedTimeout.
  static constexpr std::size_t kMaxHandshakesWithoutToken = 256;

  /// Without `group` the endpoint is a server by itself.
  HandshakeResponder(CoreContext& context, ConnectionTable& connections, ServerGroup* group,
                     std::size_t socket_index)
      : context_(context), connections_(connections), group_(group), socket_index_(socket_index) {}

  void handle_hello(ByteView datagram, const ReceivedBatch& batch, TimePoint now);
  /// Handles an authentic HELLO that asks for a connection and is assigned to this socket.
  void admit_hello(const ReceivedHello& received, TimePoint now);

  bool has_queued_hellos() const { return !queue_.empty(); }
  /// Call it in every poll, once the datagrams up to `receive_horizon` are handled. Returns whether a HELLO
  /// was waiting.
  bool run_key_exchanges(TimePoint receive_horizon) {
    if (!attempt_order_.empty()) [[unlikely]]
      expire_attempts(receive_horizon);
    if (queue_.empty()) return false;
    answer_queued_hellos(receive_horizon);
    return true;
  }

 private:
  /// The client's nonce and key.
  using AttemptId = std::pair<Nonce, KeyId>;
  struct AttemptHash {
    std::size_t operator()(const AttemptId& id) const noexcept {
      return std::hash<std::string_view>()(as_text(id.first));
    }
  };
  struct Attempt {
    /// Zero while the HELLO is in `queue_`.
    std::uint64_t connection_id = 0;
    KeyExchangeMessage answer{};
  };

  static AttemptId get_attempt_id(const Hello& hello) {
    return {hello.handshake.client_nonce, hello.header.key_id};
  }
  /// Returns the value of a NOTICE with kRouteAlive.
  std::uint64_t get_route_flags() const;
  /// `received` has a key of the ring, which is the first that its client offers.
  void handle_connection_request(ReceivedHello received, const HandshakeParameters& parameters,
                                 TimePoint now);
  /// Returns false, and answers or forwards `received`, if this socket cannot take its connection.
  bool check_capacity(const ReceivedHello& received, TimePoint now);
  /// Returns false, and asks for a retry token, if a replay of `received` must not take an entry.
  bool check_freshness(const ReceivedHello& received, TimePoint now);
  void answer_queued_hellos(TimePoint receive_horizon);
  /// Returns nothing if the HELLO gets no connection.
  std::optional<Attempt> accept_connection(const ReceivedHello& received, TimePoint now);
  void resume_connection(const ReceivedHello& received, TimePoint now);
  ServerConnection& add_connection(const ReceivedHello& received, const ConnectionKeys& keys, TimePoint now);
  void record_attempt(const AttemptId& id, const Attempt& attempt, TimePoint now);
  void expire_attempts(TimePoint receive_horizon);
  void expire_retry_times(TimePoint now);
  /// A token is no secret. The HELLO's tag covers it, so only the holder of a key can use it. It is valid
  /// only from the IP address of `source`.
  std::uint64_t make_retry_token(const Address& source, TimePoint now) const;
  /// Ignores a retransmitted HELLO, whose nonce is in `wrong_service_nonces_`.
  void count_wrong_service_handshake(const Nonce& client_nonce);

  bool owns_dialled_address(const ReceivedHello& received) const;
  void send_welcome(const ReceivedHello& received, const ServerConnection& connection,
                    const KeyExchangeMessage& key_exchange);
  void send_key_rejection(const ReceivedHello& received);
  void send_notice(const ReceivedHello& received, NoticeReason reason, std::uint64_t value = 0,
                   bool states_service_name = true, std::optional<std::uint32_t> retry_delay_us = {});
  /// Tells the client of `received` to return after all that were told so before. A retransmitted HELLO keeps
  /// its retry time.
  void postpone_hello(const ReceivedHello& received, TimePoint now);
  /// Returns the time for `exchange_count` key exchanges and their datagrams, on a server without other work.
  Duration estimate_delay(std::size_t exchange_count) const;
  int count_sharing_sockets() const {
    return group_ != nullptr ? static_cast<int>(group_->count_home_sockets()) : 1;
  }
  void send_retry_delay(const ReceivedHello& received, Duration delay, TimePoint now);

  CoreContext& context_;
  ConnectionTable& connections_;
  ServerGroup* group_;
  std::size_t socket_index_;
  std::deque<ReceivedHello> queue_;
  /// Since when `queue_` has not been empty.
  TimePoint wait_start_time_;
  /// Of the latest key exchange.
  TimePoint exchange_end_time_;
  Duration previous_duration_ = std::chrono::microseconds(100);
  /// The shorter of the latest two, because one may include a preemption.
  Duration exchange_duration_ = previous_duration_;
  /// When the latest postponed HELLO is to return.
  TimePoint last_retry_time_;
  /// Of the postponed attempts. `retry_order_` has the same entries, earliest first, and those of attempts
  /// that have returned.
  std::unordered_map<AttemptId, TimePoint, AttemptHash> retry_times_;
  std::deque<std::pair<AttemptId, TimePoint>> retry_order_;
  std::unordered_map<AttemptId, Attempt, AttemptHash> attempts_;
  /// The answered attempts with their expiry times, oldest first.
  std::deque<std::pair<AttemptId, TimePoint>> attempt_order_;
  /// Those of the latest handshakes that expected another service name, newest first.
  std::array<Nonce, 8> wrong_service_nonces_{};
};

}  // namespace crpc::detail
