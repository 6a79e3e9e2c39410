#include "core/connection/client_handshake.h"

#include <algorithm>

#include "core/client/peer.h"
#include "core/connection/probe_backoff.h"
#include "core/connection/resumption_source.h"

namespace crpc::detail {
namespace {

constexpr Duration kFirstHelloInterval = std::chrono::milliseconds(2);
constexpr std::uint32_t kMaxEvictionExponent = 7;
/// Enough for another key and a retry token. Further requests, as from servers that disagree, back off.
constexpr std::uint8_t kMaxImmediateRetryCount = 4;
/// Protocol 2 reads the low byte of Hello::client_id as feature flags. This one makes its key rejections
/// state a range of key ids in Notice::incarnation, which is zero in those of later versions.
constexpr std::uint64_t kKeyRangeFlag = 0x10;

/// Returns `key_id` if the client offers it, and otherwise its first key.
KeyId select_offered_key(const KeyRing& key_ring, KeyId key_id, KeyScope scope) {
  const std::span<const KeyId> key_ids = key_ring.get_offered_key_ids(scope);
  return std::ranges::count(key_ids, key_id) > 0 ? key_id : key_ids.front();
}

/// Adds the offered keys to `parameters`.
void send_hello_datagram(CoreContext& context, const HandshakeId& id, KeyId key_id, KeyScope scope,
                         const Route& route, HelloPurpose purpose, HandshakeParameters parameters) {
  const Hello hello{.header = {DatagramType::kHello, key_id},
                    .handshake = id,
                    .purpose = purpose,
                    .min_version = kProtocolVersion,
                    .max_version = kProtocolVersion,
                    .max_datagram_bytes = get_max_datagram_bytes(context.options.tuning.mtu, route.address),
                    .max_message_bytes = context.options.limits.max_message_bytes,
                    .dialled_ip = route.address.ip,
                    .dialled_port = route.address.port,
                    .client_id = context.client_id >> 40 | kKeyRangeFlag};
  std::ranges::copy(context.key_ring.get_offered_key_ids(scope), std::back_inserter(parameters.key_ids));
  ++(parameters.key_exchange ? context.statistics.hellos_sent : context.statistics.route_probes_sent);
  context.send_handshake_message(route.get_local_address(), route.address, hello, parameters);
}

}  // namespace

void send_route_probes(CoreContext& context, std::span<const RouteProbe> probes, const Peer& peer) {
  const KeyId key_id = select_offered_key(context.key_ring, peer.key_id, peer.key_scope);
  for (const RouteProbe& probe : probes) {
    send_hello_datagram(context, {peer.id, probe.nonce}, key_id, peer.key_scope, probe.route,
                        HelloPurpose::kProbeRoute, {.service_name = peer.verifier.get_service_name()});
  }
}

Handshake::Handshake(CoreContext& context, const Route& route, std::uint64_t connection_id,
                     std::uint32_t eviction_count, KeyId key_id, KeyScope key_scope,
                     ResumptionRole resumption_role)
    : context_(context),
      route_(route),
      id_{connection_id, draw_random<Nonce>(context.entropy)},
      min_backoff_exponent_(std::min(eviction_count, kMaxEvictionExponent)),
      key_id_(key_id),
      key_scope_(key_scope),
      resumption_role_(resumption_role) {
  if (eviction_count == 0) return;
  // Without a random delay and longer intervals, HELLOs would keep evicting each other's connections.
  const Duration max_delay = kFirstHelloInterval * (1 << min_backoff_exponent_);
  hello_time_ = context.clock->get_time() + max_delay * std::to_integer<int>(id_.client_nonce.back()) / 256;
}

void Handshake::send_hello(HelloPurpose purpose, std::string_view service_name, Duration min_backoff,
                           TimePoint now) {
  purpose_ = purpose;
  may_ask_version_ = true;
  if (!key_exchange_ && !resumption_) start_key_exchange(now);
  // Every server answers kAskIncarnation, also one that lacks the secret or is of an earlier release.
  send_hello_datagram(context_, id_, get_key_id(), key_scope_, route_,
                      resumption_ ? HelloPurpose::kAskIncarnation : purpose,
                      {.key_exchange = key_exchange_message_,
                       .service_name = service_name,
                       .retry_token = retry_token_,
                       .is_resumption = resumption_ != nullptr,
                       .keeps_secrets = resumption_role_ == ResumptionRole::kKeepsSecrets,
                       .timestamp_us = compute_timestamp_us(now)});
  for (std::uint8_t* lifetime :
       {&refusal_lifetime_, &key_rejection_lifetime_, &other_server_lifetime_, &busy_lifetime_}) {
    if (*lifetime > 0) --*lifetime;
  }
  schedule_next_hello(min_backoff, now);
}

void Handshake::start_key_exchange(TimePoint now) {
  exchange_start_time_ = now;
  ResumptionSource* const source =
      resumption_role_ == ResumptionRole::kResumes && purpose_ == HelloPurpose::kConnect
          ? ResumptionSource::find_source(context_.resumption_sources, route_.address, now)
          : nullptr;
  if (source == nullptr) {
    key_exchange_ = std::make_unique<KeyExchange>(context_.key_ring, get_key_id(), id_);
    key_exchange_message_ = key_exchange_->write_message(context_.entropy).value();
    return;
  }
  const std::uint32_t index = source->secrets.get_first_index();
  resumption_ = std::make_unique<Resumption>(*source->secrets.derive_secret(index), context_.key_ring,
                                             get_key_id(), id_);
  source->secrets.erase_secret(index);
  key_exchange_message_ = resumption_->write_request(source->connection_id, index);
}

void Handshake::schedule_next_hello(Duration min_backoff, TimePoint now) {
  // On a path with a longer round trip than kFirstHelloInterval, every HELLO would be repeated.
  backoff_ = unanswered_count_ == 0 ? std::clamp(2 * context_.answer_delays.get_handshake_delay(),
                                                 kFirstHelloInterval, ProbeBackoff::kMaxInterval)
                                    : std::min(backoff_ * backoff_factor_, ProbeBackoff::kMaxInterval);
  const Duration interval = std::max({min_backoff, backoff_, is_postponed() ? retry_delay_ : Duration::zero(),
                                      kFirstHelloInterval * (1 << min_backoff_exponent_)});
  ++unanswered_count_;
  last_hello_time_ = now;
  hello_time_ = now + add_jitter(interval);
  silence_duration_ += hello_time_ - now;
}

Duration Handshake::add_jitter(Duration interval) const {
  const std::byte jitter = id_.client_nonce[(unanswered_count_ - 1) % id_.client_nonce.size()];
  return interval + interval * std::to_integer<int>(jitter) / 512;
}

void Handshake::defer_hello(Duration call_timeout, TimePoint receive_horizon, TimePoint now) {
  if (!has_unanswered_hello()) return;
  const AnswerDelayLog::Delay delay =
      context_.answer_delays.find_delay(route_.address, silence_duration_, now);
  Duration deferral = delay.compute_deferral(unanswered_count_);
  // The cause of the delay may have ended, so the call must survive two lost HELLOs.
  if (!delay.is_overloaded) deferral = std::min(deferral, call_timeout / 4);
  const TimePoint end_time = last_hello_time_ + add_jitter(deferral);
  if (end_time <= receive_horizon) return;
  const TimePoint time = std::min(end_time, now + AnswerDelayLog::kRecheckInterval);
  silence_duration_ += time - std::exchange(hello_time_, time);
}

void Handshake::record_answer_delay(std::uint32_t timestamp_us, TimePoint arrival_time) {
  const Duration delay =
      std::chrono::microseconds(static_cast<std::int32_t>(compute_timestamp_us(arrival_time) - timestamp_us));
  context_.answer_delays.record_handshake_answer(route_.address, delay, arrival_time);
}

std::uint32_t Handshake::compute_timestamp_us(TimePoint time) const {
  return static_cast<std::uint32_t>((time - exchange_start_time_) / std::chrono::microseconds(1));
}

void Handshake::ask_incarnation() {
  send_hello_datagram(context_, id_, get_key_id(), key_scope_, route_, HelloPurpose::kAskIncarnation, {});
}

void Handshake::ask_version() {
  for (const KeyId key_id : context_.key_ring.get_offered_key_ids(key_scope_)) {
    if (key_id != get_key_id())
      send_hello_datagram(context_, id_, key_id, key_scope_, route_, HelloPurpose::kAskIncarnation, {});
  }
}

KeyId Handshake::get_key_id() const { return select_offered_key(context_.key_ring, key_id_, key_scope_); }

void Handshake::restart_key_exchange(KeyId key_id) {
  key_id_ = key_id;
  key_rejection_lifetime_ = 0;
  key_exchange_.reset();
  resumption_.reset();
  id_.client_nonce = draw_random<Nonce>(context_.entropy);
  schedule_retry();
}

void Handshake::schedule_retry() {
  if (retry_count_ == kMaxImmediateRetryCount || !has_unanswered_hello()) return;
  ++retry_count_;
  hello_time_ = last_hello_time_;
  silence_duration_ = {};
  unanswered_count_ = 0;
}

void Handshake::postpone_hello(TimePoint retry_time) {
  busy_lifetime_ = kRefusalLifetime;
  if (!has_unanswered_hello()) return;
  hello_time_ = retry_time;
  silence_duration_ = {};
  unanswered_count_ = 0;
}

template <class Answer>
bool Handshake::verify_answer(const Answer& answer, const Address& source) {
  if (answer.handshake.client_nonce != id_.client_nonce) return false;
  if constexpr (std::is_same_v<Answer, Notice>) {
    if (answer.reason == NoticeReason::kKeyNotAccepted) return true;
  }
  const bool is_dialled_server = is_from_dialled_server(answer, source, route_.address);
  if (!is_dialled_server) other_server_lifetime_ = kRefusalLifetime;
  return is_dialled_server;
}

template bool Handshake::verify_answer(const Welcome& answer, const Address& source);
template bool Handshake::verify_answer(const Notice& answer, const Address& source);

std::optional<CallError> Handshake::handle_notice(const Notice& notice, Duration retry_delay, TimePoint now) {
  switch (notice.reason) {
    case NoticeReason::kKeyNotAccepted:
      key_rejection_lifetime_ = kRefusalLifetime;
      is_server_insecure_ = (notice.value & 1) != 0;
      if (notice.incarnation != 0 && std::exchange(may_ask_version_, false)) ask_version();
      return std::nullopt;
    case NoticeReason::kIncarnation:
      if (resumption_) {
        resumption_role_ = ResumptionRole::kNone;
        restart_key_exchange(key_id_);
      }
      return std::nullopt;
    case NoticeReason::kUseOtherKey:
      if (notice.header.key_id != get_key_id()) restart_key_exchange(notice.header.key_id);
      return std::nullopt;
    case NoticeReason::kRetry:
      // The HELLOs that were sent before the first token arrived draw further ones. They show a queue in the
      // server, which the next HELLO has to pass too.
      if (retry_token_ || unanswered_count_ > 1) busy_lifetime_ = kRefusalLifetime;
      if (!std::exchange(retry_token_, notice.value)) schedule_retry();
      return std::nullopt;
    case NoticeReason::kBusy:
      retry_token_ = notice.value;
      retry_delay_ = retry_delay;
      postpone_hello(now + retry_delay);
      return std::nullopt;
    case NoticeReason::kDraining:
      return kServerIsDraining;
    case NoticeReason::kConnectionLimit:
      return CallError{Status::kServerOverloaded,
                       {"the server refused the connection: max_connections is {limit}", 0, notice.value}};
    case NoticeReason::kVersionMismatch:
      return CallError{Status::kIncompatiblePeer,
                       {"the server needs protocol version {value}, but this endpoint has version {limit}",
                        notice.value, kProtocolVersion}};
    default:
      return std::nullopt;
  }
}

std::optional<Channel> Handshake::open_channel(const ReceivedWelcome& received,
                                               std::optional<ResumptionSecret>& resumption_root) {
  const Welcome& welcome = received.welcome;
  if (welcome.header.key_id != get_key_id() || welcome.max_datagram_bytes < kMinDatagramLimit ||
      welcome.max_datagram_bytes > get_max_datagram_bytes(context_.options.tuning.mtu, route_.address) ||
      welcome.max_message_bytes > context_.options.limits.max_message_bytes || welcome.max_slots == 0 ||
      welcome.max_credits < welcome.max_slots || welcome.idle_timeout_ms == 0 ||
      !(resumption_ ? resumption_->verify_answer(received.key_exchange)
                    : key_exchange_ && key_exchange_->read_message(received.key_exchange))) {
    return std::nullopt;
  }
  Channel channel;
  channel.key_id = welcome.header.key_id;
  if (received.keeps_secrets && resumption_role_ == ResumptionRole::kKeepsSecrets)
    resumption_root = key_exchange_->derive_resumption_root();
  channel.keys = resumption_
                     ? std::exchange(resumption_, nullptr)->derive_keys(received.key_exchange, Role::kClient)
                     : std::exchange(key_exchange_, nullptr)->derive_keys(Role::kClient);
  channel.peer_connection_id = welcome.connection_id;
  channel.address = route_.address;
  channel.local_address = route_.get_local_address();
  channel.max_message_bytes = welcome.max_message_bytes;
  channel.thread_index = welcome.thread_index;
  channel.initialize_limits(welcome.max_datagram_bytes, context_.protector.get_tag_bytes());
  return channel;
}

Duration Handshake::estimate_rtt(TimePoint arrival_time) const {
  // After a retransmission the sample is ambiguous and may be far too short.
  const bool is_ambiguous = unanswered_count_ > 1;
  return std::clamp<Duration>(arrival_time - last_hello_time_,
                              is_ambiguous ? kFirstHelloInterval : Duration::zero(),
                              ProbeBackoff::kMaxInterval);
}

CallError Handshake::explain_key_rejection() const {
  const std::size_t key_count = context_.key_ring.get_key_ids().size();
  const char* format = "the server accepts none of this endpoint's cluster keys";
  if (context_.key_ring.has_key(kInsecureKeyId)) {
    format = "the server requires a cluster key, but this endpoint is insecure";
  } else if (is_server_insecure_) {
    format = "the server is insecure, but this endpoint requires a cluster key";
  } else if (key_scope_ == KeyScope::kOwnIdentity) {
    format = "the server accepts none of this endpoint's cluster keys that have the name of the first";
  } else if (key_count > kMaxOfferedKeys) {
    format =
        "the server accepts none of the first {limit} of this endpoint's {value} cluster keys, and a "
        "handshake offers no more; list the server's key among them, or use one Client per service";
  }
  return {Status::kAuthenticationFailed, {format, key_count, kMaxOfferedKeys}};
}

CallError Handshake::explain_timeout(std::uint64_t timeout_us) const {
  if (refusal_error_ && refusal_lifetime_ > 0) return *refusal_error_;
  if (!context_.source_ports.can_receive_answers(route_)) {
    return {
        Status::kTimeout,
        {"this thread could not open a socket for its outgoing calls within the timeout of {value} us; check "
         "the descriptor limit (RLIMIT_NOFILE) and the free ports of this process",
         timeout_us}};
  }
  if (key_rejection_lifetime_ > 0) return explain_key_rejection();
  if (busy_lifetime_ > 0) {
    return {Status::kTimeout,
            {"the server was busy with the handshakes of other clients for the timeout of {value} us",
             timeout_us}};
  }
  if (other_server_lifetime_ > 0) {
    return {Status::kTimeout,
            {"the server did not complete the handshake within the timeout of {value} us; a server that does "
             "not listen on the dialled address answered from another address, so check routing and NAT",
             timeout_us}};
  }
  const auto cause = context_.path_errors.find_cause(route_.address, context_.clock->get_time());
  return {Status::kTimeout, {describe_silence(cause, SilenceEffect::kHandshakeTimeout), timeout_us}};
}

}  // namespace crpc::detail
