#include "core/client/handshake.h"

#include <algorithm>

#include "core/client/peer.h"
#include "core/service_field.h"

namespace crpc::detail {
namespace {

constexpr Duration kFirstHelloInterval = std::chrono::milliseconds(2);
constexpr std::uint32_t kMaxBackoffExponent = 4;
constexpr std::uint32_t kMaxEvictionExponent = 7;
constexpr std::uint8_t kInitialKeyCheckWindow = 16;
constexpr std::uint8_t kMaxKeyCheckWindow = 64;

Hello make_hello(const CoreContext& context, const HandshakeId& id, KeyId key_id, const Address& destination,
                 HelloPurpose purpose) {
  return {.header = {DatagramType::kHello, key_id},
          .handshake = id,
          .purpose = purpose,
          .min_version = kProtocolVersion,
          .max_version = kProtocolVersion,
          .max_datagram_bytes = get_max_datagram_bytes(context.options.tuning.mtu, destination),
          .max_message_bytes = context.options.limits.max_message_bytes,
          .dialled_ip = destination.ip,
          .dialled_port = destination.port,
          .features = kSupportedFeatures};
}

}  // namespace

// The server on another route may be at another step of a key rotation, so a copy tries a random key.
void send_route_probes(CoreContext& context, std::span<const RouteProbe> probes, const Peer& peer,
                       KeyId key_id) {
  const std::span<const KeyId> key_ids = context.key_ring.get_key_ids();
  const ServiceField service{peer.verifier.get_service_name()};
  for (const auto& [route, nonce, incarnation] : probes) {
    auto hello = make_hello(context, {peer.id, nonce}, key_id, route.address, HelloPurpose::kProbeRoute);
    send_with_service(context, route.get_local_address(), route.address, hello, service);
    hello.header.key_id = key_ids[std::to_integer<std::size_t>(nonce.front()) % key_ids.size()];
    if (hello.header.key_id != key_id)
      send_with_service(context, route.get_local_address(), route.address, hello, service);
  }
}

Handshake::Handshake(CoreContext& context, Route route, std::uint64_t connection_id,
                     std::uint32_t eviction_count, KeyId key_id)
    : context_(context),
      route_(std::move(route)),
      id_{connection_id, draw_random<Nonce>(context.entropy)},
      min_backoff_exponent_(std::min(eviction_count, kMaxEvictionExponent)),
      key_id_(key_id) {
  if (eviction_count == 0) return;
  // Without a random delay and longer intervals, HELLOs would keep evicting each other's connections.
  const Duration max_delay = kFirstHelloInterval * (1 << min_backoff_exponent_);
  hello_time_ = context.clock->get_time() + max_delay * std::to_integer<int>(id_.client_nonce.back()) / 256;
}

void Handshake::send_hello(HelloPurpose purpose, std::string_view service_name,
                           const Predecessor& predecessor, Duration min_backoff, TimePoint now) {
  Hello hello = make_hello(context_, id_, get_key_id(), route_.address, purpose);
  hello.predecessor_id = predecessor.connection_id;
  hello.predecessor_thread_index = predecessor.thread_index;
  send_with_service(context_, route_.get_local_address(), route_.address, hello,
                    {service_name, is_hello_padded_ ? kMaxServiceNameBytes : service_name.size()});
  for (std::uint8_t* lifetime : {&refusal_lifetime_, &key_rejection_lifetime_, &other_server_lifetime_}) {
    if (*lifetime > 0) --*lifetime;
  }
  schedule_next_hello(min_backoff, now);
}

void Handshake::schedule_next_hello(Duration min_backoff, TimePoint now) {
  const Duration interval = std::max(
      min_backoff, kFirstHelloInterval * (1 << std::max(min_backoff_exponent_,
                                                        std::min(unanswered_count_, kMaxBackoffExponent))));
  const auto jitter = std::to_integer<int>(id_.client_nonce[unanswered_count_++ % id_.client_nonce.size()]);
  last_hello_time_ = now;
  hello_time_ = now + interval + interval * jitter / 512;
  silence_duration_ += hello_time_ - now;
}

void Handshake::ask_incarnation() {
  context_.send_control(
      route_.get_local_address(), route_.address,
      make_hello(context_, id_, get_key_id(), route_.address, HelloPurpose::kAskIncarnation));
}

void Handshake::start_key_check(KeyId key_id) {
  const std::span<const KeyId> key_ids = context_.key_ring.get_key_ids();
  key_id_ = key_id;
  unchecked_key_ids_.assign(key_ids.begin(), std::ranges::find(key_ids, key_id));
  key_check_window_ = kInitialKeyCheckWindow;
  rejections_ = std::vector<KeyRejection>();
  authentication_hint_ = nullptr;
  reset_backoff();
}

void Handshake::send_key_check(Duration min_backoff, TimePoint now) {
  if (has_unanswered_hello()) key_check_window_ = kInitialKeyCheckWindow;
  const auto count = std::min<std::size_t>(key_check_window_, unchecked_key_ids_.size());
  for (const KeyId key_id : std::span(unchecked_key_ids_).first(count)) {
    round_end_key_id_ = key_id;
    if (!context_.key_ring.has_key(key_id)) continue;  // The pending key change retires the connection.
    context_.send_control(route_.get_local_address(), route_.address,
                          make_hello(context_, id_, key_id, route_.address, HelloPurpose::kAskIncarnation));
  }
  schedule_next_hello(min_backoff, now);
}

bool Handshake::accepts_unchecked_key(const Notice& notice) const {
  return notice.reason == NoticeReason::kIncarnation &&
         std::ranges::count(unchecked_key_ids_, KeyId{notice.header.key_id}) > 0;
}

KeyId Handshake::get_key_id() const {
  return context_.key_ring.has_key(key_id_) ? key_id_ : context_.key_ring.get_key_ids().front();
}

void Handshake::reset_backoff() {
  hello_time_ = last_hello_time_;
  silence_duration_ = {};
  unanswered_count_ = 0;
}

void Handshake::advance_key_check(KeyRejection rejection) {
  // A range with the accepted key describes other server keys than those at the WELCOME.
  if (rejection.contains_key(key_id_)) rejection = {rejection.key_id, 0, 0};
  if (std::erase_if(unchecked_key_ids_, [&](KeyId id) { return rejection.contains_key(id); }) == 0) return;
  silence_duration_ = {};
  unanswered_count_ = 0;
  if (!rejection.contains_key(round_end_key_id_)) return;
  if (key_check_window_ < kMaxKeyCheckWindow) key_check_window_ *= 2;
  reset_backoff();
}

void Handshake::advance_key_search(const KeyRejection& rejection) {
  rejections_.push_back(rejection);
  const std::span<const KeyId> key_ids = context_.key_ring.get_key_ids();
  const auto index = static_cast<std::size_t>(std::ranges::find(key_ids, rejection.key_id) - key_ids.begin());
  for (std::size_t offset = 1; offset <= key_ids.size(); ++offset) {
    ++rejected_key_count_;
    key_id_ = key_ids[(index + offset) % key_ids.size()];
    if (std::ranges::none_of(rejections_, [&](const auto& range) { return range.contains_key(key_id_); }))
      return;
  }
  // Every key is rejected. The server may change its keys, so another pass starts.
  rejections_.clear();
  key_id_ = key_ids[(index + 1) % key_ids.size()];
}

// The ring may hold the keys of other services, or one that the server gets later in a rotation.
void Handshake::handle_key_rejection(const Notice& notice) {
  key_rejection_lifetime_ = kRefusalLifetime;
  const auto rejection = KeyRejection::decode_notice(notice);
  advance_key_check(rejection);
  // Another id is that of an earlier HELLO, or was corrupted on the way, which the server cannot detect.
  if (rejection.key_id != get_key_id()) return;
  advance_key_search(rejection);
  if (rejected_key_count_ < context_.key_ring.get_key_ids().size()) return reset_backoff();
  if (context_.key_ring.has_key(kInsecureKeyId)) {
    authentication_hint_ = "the server requires a cluster key, but this endpoint is insecure";
  } else if ((notice.value & 1) != 0) {
    authentication_hint_ = "the server is insecure, but this endpoint requires a cluster key";
  } else {
    authentication_hint_ = "the server accepts none of this endpoint's cluster keys";
  }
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

std::optional<CallError> Handshake::handle_notice(const Notice& notice) {
  switch (notice.reason) {
    case NoticeReason::kKeyNotAccepted:
      handle_key_rejection(notice);
      return std::nullopt;
    case NoticeReason::kNeedsPadding:
      if (!std::exchange(is_hello_padded_, true)) reset_backoff();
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

std::optional<Channel> Handshake::open_channel(const Welcome& welcome) const {
  if (welcome.version != kProtocolVersion || welcome.max_datagram_bytes < kMinDatagramLimit ||
      welcome.max_datagram_bytes > get_max_datagram_bytes(context_.options.tuning.mtu, route_.address) ||
      welcome.max_message_bytes > context_.options.limits.max_message_bytes || welcome.max_slots == 0 ||
      welcome.max_credits < welcome.max_slots || welcome.idle_timeout_ms == 0) {
    return std::nullopt;
  }
  Channel channel;
  channel.key_id = welcome.header.key_id;
  channel.keys =
      context_.key_ring.derive_keys(channel.key_id, id_.client_nonce, welcome.server_nonce, Role::kClient);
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
                              kFirstHelloInterval * (1 << kMaxBackoffExponent));
}

CallError Handshake::explain_timeout(std::uint64_t timeout_us) const {
  if (held_welcome_) {
    if (!lookup_failure_message_->empty()) return {Status::kTimeout, {}, lookup_failure_message_};
    return {Status::kTimeout,
            {"a new server answered, but the lookup that verifies its address did not end within the timeout "
             "of {value} us; check the resolver",
             timeout_us}};
  }
  if (refusal_error_ && refusal_lifetime_ > 0) return *refusal_error_;
  if (!context_.source_ports.can_receive_answers(route_)) {
    return {
        Status::kTimeout,
        {"this thread could not open a socket for its outgoing calls within the timeout of {value} us; check "
         "the descriptor limit (RLIMIT_NOFILE) and the free ports of this process",
         timeout_us}};
  }
  if (authentication_hint_ != nullptr && key_rejection_lifetime_ > 0)
    return {Status::kAuthenticationFailed, {authentication_hint_}};
  if (rejected_key_count_ > 0 && key_rejection_lifetime_ > 0) {
    return {
        Status::kTimeout,
        {"the handshake did not find a cluster key that the server accepts within the timeout of {value} us; "
         "the server has rejected {limit} so far",
         timeout_us, rejected_key_count_}};
  }
  if (other_server_lifetime_ > 0) {
    return {Status::kTimeout,
            {"the server did not complete the handshake within the timeout of {value} us; a server that does "
             "not listen on the dialled address answered from another address, so check routing and NAT",
             timeout_us}};
  }
  const auto cause = context_.path_errors.find_cause(route_.address, context_.clock->get_time());
  return {Status::kTimeout, {describe_silence(cause, true), timeout_us}};
}

}  // namespace crpc::detail
