#include "core/connection/handshake_responder.h"

#include <algorithm>

#include "core/connection/key_exchange.h"
#include "crypto/key_log.h"

namespace crpc::detail {
namespace {

/// Shorter than the memory of an attempt, so that the replay of a HELLO with a token starts no key exchange.
constexpr std::chrono::milliseconds kRetryTokenLifetime{4000};
static_assert(kRetryTokenLifetime < ConnectionTable::kUnconfirmedTimeout);
/// About 10 ms of key exchanges.
constexpr std::size_t kMaxQueuedHellos = 64;
/// The further entries are for clients that return at their retry time, so that new ones cannot starve them.
constexpr std::size_t kMaxQueuedHellosWithRetries = 256;
/// How late a client may return.
constexpr Duration kRetryTimeTolerance = std::chrono::milliseconds(250);
/// Postponing an exchange would send an answer too, so this part of its time does not count.
constexpr Duration kAnswerDuration = std::chrono::microseconds(5);
/// A longer measurement includes a pause of the thread.
constexpr Duration kMaxExchangeDuration = std::chrono::milliseconds(1);
/// Key exchanges get at least the inverse of these of a busy thread's time: without a backlog, and behind
/// one.
constexpr int kShareDivisor = 3;
constexpr int kBacklogShareDivisor = 16;
/// Half of the time after which a client repeats its HELLO.
constexpr Duration kMaxExchangeBacklog = std::chrono::milliseconds(1);
/// At two thirds of this interval, 100,000 waiting clients take about a fifth of a server thread.
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(3750);
static_assert(kMaxRetryDelay < kRetryTokenLifetime);
constexpr std::size_t kMaxAttemptExpiriesPerPoll = 32;

bool has_valid_purpose(const Hello& hello, const HandshakeParameters& parameters) {
  if (parameters.is_resumption) return hello.purpose == HelloPurpose::kAskIncarnation;
  if (parameters.key_exchange)
    return hello.purpose == HelloPurpose::kConnect || hello.purpose == HelloPurpose::kInspect;
  return hello.purpose == HelloPurpose::kProbeRoute || hello.purpose == HelloPurpose::kAskIncarnation;
}

}  // namespace

void HandshakeResponder::handle_hello(ByteView datagram, const ReceivedBatch& batch, TimePoint now) {
  Statistics& statistics = context_.statistics;
  if (datagram.size() < sizeof(Hello) + kControlTagBytes) {
    ++statistics.datagrams_malformed;
    return;
  }
  ReceivedHello received{*read_layout<Hello>(datagram), batch.source, batch.destination};
  Hello& hello = received.hello;
  const KeyId key_id = hello.header.key_id;
  const bool is_authentic = context_.key_ring.has_key(key_id);
  if (is_authentic && context_.open_control<Hello>(datagram) == nullptr) {
    // An insecure endpoint has only a checksum.
    if (key_id != kInsecureKeyId)
      context_.security.report_handshake(batch.source, key_id,
                                         "the handshake names a key of the server, but is forged or corrupt");
    return;
  }
  if (!is_authentic) ++statistics.datagrams_unauthenticated;
  if (hello.min_version > kProtocolVersion || hello.max_version < kProtocolVersion) {
    return is_authentic ? send_notice(received, NoticeReason::kVersionMismatch, kProtocolVersion, false)
                        : send_key_rejection(received);
  }
  const std::optional<HandshakeParameters> parameters = read_handshake_parameters<Hello>(datagram);
  const auto fits_welcome = [&](std::string_view service_name, bool keeps_secrets) {
    return datagram.size() >=
           compute_welcome_bytes(service_name.size(), keeps_secrets, parameters->timestamp_us != 0);
  };
  if (!parameters || !fits_welcome(parameters->service_name, false) ||
      !has_valid_purpose(hello, *parameters) || hello.max_datagram_bytes < kMinDatagramLimit) {
    if (is_authentic) ++statistics.datagrams_malformed;
    return;
  }
  const auto common_key =
      std::ranges::find_if(parameters->key_ids, [&](KeyId id) { return context_.key_ring.has_key(id); });
  if (common_key == parameters->key_ids.end()) {
    context_.security.report_handshake(
        batch.source, key_id,
        key_id == kInsecureKeyId ? "the client is insecure" : "the server has none of the client's keys");
    return send_key_rejection(received);
  }

  // Anyone can send a HELLO under an unknown key, so its answer confirms the service name but does not reveal
  // it.
  hello.header.key_id = *common_key;
  received.timestamp_us = parameters->timestamp_us;
  const bool states_service_name =
      is_authentic || parameters->service_name == context_.options.service_name.get_text();
  if (hello.purpose == HelloPurpose::kAskIncarnation && !parameters->is_resumption) {
    send_notice(received, NoticeReason::kIncarnation, connections_.get_incarnation(), false);
  } else if (hello.purpose == HelloPurpose::kProbeRoute) {
    send_notice(received, NoticeReason::kRouteAlive, get_route_flags(), states_service_name);
  } else if (*common_key != key_id) {
    send_notice(received, NoticeReason::kUseOtherKey, 0, false);
  } else if (parameters->service_name.empty() &&
             !fits_welcome(context_.options.service_name.get_text(), false)) {
    send_notice(received, NoticeReason::kRetry, make_retry_token(received.source, now));
  } else {
    received.keeps_secrets =
        parameters->keeps_secrets && fits_welcome(context_.options.service_name.get_text(), true);
    handle_connection_request(received, *parameters, now);
  }
}

std::uint64_t HandshakeResponder::get_route_flags() const {
  const bool is_full = group_ != nullptr ? group_->is_full() : connections_.is_full();
  return (connections_.is_draining() ? Notice::kDrainingFlag : 0) | (is_full ? Notice::kFullFlag : 0);
}

void HandshakeResponder::handle_connection_request(ReceivedHello received,
                                                   const HandshakeParameters& parameters, TimePoint now) {
  if (!parameters.service_name.empty() &&
      parameters.service_name != context_.options.service_name.get_text()) {
    count_wrong_service_handshake(received.hello.handshake.client_nonce);
    return send_notice(received, NoticeReason::kWrongService);
  }
  received.key_exchange = *parameters.key_exchange;
  received.is_resumption = parameters.is_resumption;
  received.is_fresh =
      parameters.retry_token && make_retry_token(received.source, now) - *parameters.retry_token <=
                                    static_cast<std::uint64_t>(kRetryTokenLifetime.count());
  const std::size_t index = group_ != nullptr ? group_->assign_socket(received.hello, now) : socket_index_;
  index == socket_index_ ? admit_hello(received, now) : group_->get_inbox(index).add_hello(received, now);
}

void HandshakeResponder::count_wrong_service_handshake(const Nonce& client_nonce) {
  if (std::ranges::find(wrong_service_nonces_, client_nonce) != wrong_service_nonces_.end()) return;
  std::shift_right(wrong_service_nonces_.begin(), wrong_service_nonces_.end(), 1);
  wrong_service_nonces_.front() = client_nonce;
  ++context_.statistics.wrong_service_handshakes;
}

std::uint64_t HandshakeResponder::make_retry_token(const Address& source, TimePoint now) const {
  const Sha256Digest ip_digest = compute_sha256({std::as_bytes(std::span(source.ip))});
  return connections_.get_incarnation() + *read_layout<WireInteger<8>>(ip_digest) +
         static_cast<std::uint64_t>(now.time_since_epoch() / std::chrono::milliseconds(1));
}

bool HandshakeResponder::check_capacity(const ReceivedHello& received, TimePoint now) {
  if (connections_.is_draining() && received.hello.purpose != HelloPurpose::kInspect) {
    send_notice(received, NoticeReason::kDraining);
    return false;
  }
  if (!connections_.is_full()) return true;
  // Another connection may have taken the last entry since the assignment.
  const std::size_t index = group_ != nullptr ? group_->assign_socket(received.hello, now) : socket_index_;
  if (index != socket_index_ && !group_->get_load(index).is_full) {
    group_->get_inbox(index).add_hello(received, now);
  } else {
    send_notice(received, NoticeReason::kConnectionLimit, context_.options.limits.max_connections);
  }
  return false;
}

bool HandshakeResponder::check_freshness(const ReceivedHello& received, TimePoint now) {
  if (received.is_fresh ||
      (queue_.size() < connections_.count_free_entries() &&
       queue_.size() + connections_.get_unconfirmed_count() < kMaxHandshakesWithoutToken))
    return true;
  send_notice(received, NoticeReason::kRetry, make_retry_token(received.source, now));
  return false;
}

void HandshakeResponder::admit_hello(const ReceivedHello& received, TimePoint now) {
  // The sockets change their keys one after another.
  if (!context_.key_ring.has_key(received.hello.header.key_id)) return;
  const AttemptId id = get_attempt_id(received.hello);
  const auto attempt = attempts_.find(id);
  const bool is_known = attempt != attempts_.end();
  const ServerConnection* const connection =
      is_known ? connections_.find_connection(attempt->second.connection_id) : nullptr;
  // Without an answer, the client would keep repeating a HELLO that waits in the queue.
  if (is_known && attempt->second.connection_id == 0)
    return send_retry_delay(received, estimate_delay(2 * queue_.size()), now);
  if (connection != nullptr && connection->is_confirmed) return;
  if (!check_capacity(received, now)) return;
  if (connection != nullptr) {
    // Only the WELCOME shows that the client receives at the address of the connection.
    if (connection->channel.address.ip == received.source.ip)
      return send_welcome(received, *connection, attempt->second.answer);
    if (!received.is_fresh)
      return send_notice(received, NoticeReason::kRetry, make_retry_token(received.source, now));
  }
  if (received.is_resumption) return resume_connection(received, now);
  const auto retry = retry_times_.find(id);
  const bool is_due = retry != retry_times_.end() && retry->second <= now;
  if (is_due) retry_times_.erase(retry);
  if (queue_.size() >= (is_due && received.is_fresh ? kMaxQueuedHellosWithRetries : kMaxQueuedHellos))
    return postpone_hello(received, now);
  if (!check_freshness(received, now)) return;
  if (queue_.empty()) wait_start_time_ = now;
  queue_.push_back(received);
  attempts_[id] = {};
}

// On a busy server the clients return too early, which costs a fraction of an exchange each. An estimate from
// a burst or a backlog would instead leave the server idle afterwards.
Duration HandshakeResponder::estimate_delay(std::size_t exchange_count) const {
  return (exchange_duration_ + kAnswerDuration) * static_cast<Duration::rep>(exchange_count) *
         count_sharing_sockets() * 5 / 4;
}

void HandshakeResponder::postpone_hello(const ReceivedHello& received, TimePoint now) {
  expire_retry_times(now);
  Duration delay = std::max(last_retry_time_ - now, estimate_delay(queue_.size() / 2)) + estimate_delay(1);
  const AttemptId id = get_attempt_id(received.hello);
  if (const auto retry = retry_times_.find(id); retry != retry_times_.end()) {
    delay = retry->second - now;
  } else if (delay <= kMaxRetryDelay) {
    last_retry_time_ = now + delay;
    retry_times_.emplace(id, last_retry_time_);
    retry_order_.emplace_back(id, last_retry_time_);
  } else {
    // The others must not all return at the end of the schedule.
    delay = kMaxRetryDelay * (32768 + draw_random<std::uint16_t>(context_.entropy)) / (3 * 32768);
  }
  send_retry_delay(received, delay, now);
}

void HandshakeResponder::send_retry_delay(const ReceivedHello& received, Duration delay, TimePoint now) {
  send_notice(received, NoticeReason::kBusy, make_retry_token(received.source, now), false,
              static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::microseconds>(delay).count()));
}

void HandshakeResponder::expire_retry_times(TimePoint now) {
  while (!retry_order_.empty() && retry_order_.front().second + kRetryTimeTolerance < now) {
    const auto retry = retry_times_.find(retry_order_.front().first);
    if (retry != retry_times_.end() && retry->second == retry_order_.front().second)
      retry_times_.erase(retry);
    retry_order_.pop_front();
  }
}

// Beyond its share, an exchange waits for the datagrams that arrived during the previous one. Otherwise the
// socket's backlog would grow until the clients repeat everything in it, their HELLOs too.
void HandshakeResponder::answer_queued_hellos(TimePoint receive_horizon) {
  TimePoint now = context_.clock->get_time();
  const int share_divisor =
      now - receive_horizon < kMaxExchangeBacklog ? kShareDivisor : kBacklogShareDivisor;
  Duration budget =
      (now - std::max(wait_start_time_, exchange_end_time_)) / (share_divisor * count_sharing_sockets() - 1);
  if (receive_horizon < exchange_end_time_ && budget < exchange_duration_) return;
  do {
    const ReceivedHello received = queue_.front();
    queue_.pop_front();
    const AttemptId id = get_attempt_id(received.hello);
    attempts_.erase(id);
    if (const std::optional<Attempt> attempt = accept_connection(received, now))
      record_attempt(id, *attempt, now);
    context_.writer.flush_batches();
    exchange_end_time_ = context_.clock->get_time();
    const Duration duration =
        std::clamp(exchange_end_time_ - std::exchange(now, exchange_end_time_) - kAnswerDuration,
                   Duration::zero(), kMaxExchangeDuration);
    exchange_duration_ = std::min(duration, std::exchange(previous_duration_, duration));
    budget -= duration;
  } while (!queue_.empty() && budget >= exchange_duration_);
}

void HandshakeResponder::record_attempt(const AttemptId& id, const Attempt& attempt, TimePoint now) {
  attempt_order_.emplace_back(id, now + ConnectionTable::kUnconfirmedTimeout);
  attempts_[id] = attempt;
  expire_attempts(now);
}

void HandshakeResponder::expire_attempts(TimePoint receive_horizon) {
  expire_retry_times(receive_horizon);
  for (std::size_t count = 0; count < kMaxAttemptExpiriesPerPoll && !attempt_order_.empty(); ++count) {
    const auto& [id, expiry_time] = attempt_order_.front();
    if (expiry_time > receive_horizon && attempt_order_.size() <= connections_.get_max_unconfirmed_count())
      return;
    attempts_.erase(id);
    attempt_order_.pop_front();
  }
}

std::optional<HandshakeResponder::Attempt> HandshakeResponder::accept_connection(
    const ReceivedHello& received, TimePoint now) {
  const Hello& hello = received.hello;
  if (!context_.key_ring.has_key(hello.header.key_id) || !check_capacity(received, now) ||
      !check_freshness(received, now))
    return std::nullopt;
  KeyExchange exchange(context_.key_ring, hello.header.key_id, hello.handshake);
  const std::optional<KeyExchangeMessage> answer =
      exchange.read_message(received.key_exchange) ? exchange.write_message(context_.entropy) : std::nullopt;
  if (!answer) {
    ++context_.statistics.datagrams_unauthenticated;
    return std::nullopt;
  }
  ServerConnection& connection = add_connection(received, exchange.derive_keys(Role::kServer), now);
  if (received.keeps_secrets) connections_.keep_secrets(connection, exchange.derive_resumption_root());
  send_welcome(received, connection, *answer);
  return Attempt{connection.id, *answer};
}

void HandshakeResponder::resume_connection(const ReceivedHello& received, TimePoint now) {
  if (connections_.count_free_entries() == 0 && !check_freshness(received, now)) return;
  std::optional<Resumption> resumption =
      connections_.get_resumptions().accept_request(received.key_exchange, received.hello, context_.key_ring);
  // A server that does not know the parameter gives the same answer.
  if (!resumption)
    return send_notice(received, NoticeReason::kIncarnation, connections_.get_incarnation(), false);
  const KeyExchangeMessage answer = resumption->write_answer(context_.entropy);
  const ServerConnection& connection =
      add_connection(received, resumption->derive_keys(answer, Role::kServer), now);
  send_welcome(received, connection, answer);
  record_attempt(get_attempt_id(received.hello), {connection.id, answer}, now);
}

ServerConnection& HandshakeResponder::add_connection(const ReceivedHello& received,
                                                     const ConnectionKeys& keys, TimePoint now) {
  const Hello& hello = received.hello;
  Channel channel;
  channel.address = received.source;
  channel.local_address = received.destination;
  channel.peer_connection_id = hello.handshake.client_connection_id;
  channel.key_id = hello.header.key_id;
  channel.max_message_bytes = static_cast<std::uint32_t>(
      std::min<std::size_t>(hello.max_message_bytes, context_.options.limits.max_message_bytes));
  channel.thread_index = static_cast<std::uint8_t>(socket_index_);
  channel.initialize_limits(
      std::min<std::uint16_t>(hello.max_datagram_bytes,
                              get_max_datagram_bytes(context_.options.tuning.mtu, received.source)),
      context_.protector.get_tag_bytes());
  ServerConnection& connection = connections_.add_connection(channel, now);
  connection.client_id = hello.client_id;
  connection.channel.keys = keys;
  log_connection_keys(connection.id, connection.channel.keys, context_.options);
  return connection;
}

bool HandshakeResponder::owns_dialled_address(const ReceivedHello& received) const {
  const Address dialled{.ip = received.hello.dialled_ip};
  // A datagram to a wildcard address never leaves the client's host.
  return received.hello.dialled_port == context_.listen_address.port &&
         (dialled.ip == context_.listen_address.ip || dialled.ip == received.destination.ip ||
          is_wildcard_address(dialled));
}

void HandshakeResponder::send_welcome(const ReceivedHello& received, const ServerConnection& connection,
                                      const KeyExchangeMessage& key_exchange) {
  const EndpointOptions& options = context_.options;
  const Channel& channel = connection.channel;
  const Welcome welcome{.header = {DatagramType::kWelcome, received.hello.header.key_id},
                        .handshake = received.hello.handshake,
                        .connection_id = connection.id,
                        .incarnation = connections_.get_incarnation(),
                        .thread_index = channel.thread_index,
                        .thread_count = group_ != nullptr ? group_->get_thread_count() : 1,
                        .max_datagram_bytes = channel.max_datagram_bytes,
                        .max_message_bytes = channel.max_message_bytes,
                        .max_slots = options.limits.max_slots_per_session,
                        .max_credits = options.limits.max_credits_per_session,
                        .idle_timeout_ms = static_cast<std::uint64_t>(options.tuning.idle_timeout /
                                                                      std::chrono::milliseconds(1)),
                        .owns_address = owns_dialled_address(received)};
  ++context_.statistics.hello_answers_sent;
  context_.send_handshake_message(received.destination, received.source, welcome,
                                  {.key_exchange = key_exchange,
                                   .service_name = context_.options.service_name.get_text(),
                                   .is_resumption = received.is_resumption,
                                   .keeps_secrets = received.keeps_secrets && connection.keeps_secrets,
                                   .timestamp_us = received.timestamp_us});
}

void HandshakeResponder::send_key_rejection(const ReceivedHello& received) {
  const std::uint64_t value = (std::uint64_t{KeyId{received.hello.header.key_id}} << 32) |
                              (context_.key_ring.has_key(kInsecureKeyId) ? 1 : 0);
  const Notice notice{{DatagramType::kNotice, kInsecureKeyId},
                      received.hello.handshake,
                      NoticeReason::kKeyNotAccepted,
                      value};
  ++context_.statistics.hello_answers_sent;
  context_.send_handshake_message(received.destination, received.source, notice, {});
}

void HandshakeResponder::send_notice(const ReceivedHello& received, NoticeReason reason, std::uint64_t value,
                                     bool states_service_name, std::optional<std::uint32_t> retry_delay_us) {
  const Notice notice{{DatagramType::kNotice, received.hello.header.key_id},
                      received.hello.handshake,
                      reason,
                      value,
                      connections_.get_incarnation(),
                      owns_dialled_address(received)};
  HandshakeParameters parameters{.retry_delay_us = retry_delay_us, .timestamp_us = received.timestamp_us};
  if (states_service_name) parameters.service_name = context_.options.service_name.get_text();
  ++context_.statistics.hello_answers_sent;
  context_.send_handshake_message(received.destination, received.source, notice, parameters);
}

}  // namespace crpc::detail
