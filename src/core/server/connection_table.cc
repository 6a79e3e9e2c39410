#include "core/server/connection_table.h"

#include <algorithm>

#include "core/key_rejection.h"
#include "core/service_field.h"

namespace crpc::detail {
namespace {

constexpr Duration kUnconfirmedTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxExpiriesPerPoll = 32;

/// Sends a Welcome or a Notice.
template <class Answer>
void send_hello_answer(CoreContext& context, const ReceivedHello& received, const Answer& answer) {
  const bool states_service = (received.hello.features & kServiceNameFeature) != 0;
  send_with_service(context, received.destination, received.source, answer,
                    states_service ? ServiceField{context.options.service_name.get_text()} : ServiceField{});
}

/// Successive packet numbers try each key that matches the hint. Without a match the connection's key is
/// retired here, and the client may hold a current one. The same holds if the match is a coincidence, so
/// every fourth packet number tries the next of all keys.
KeyId select_reset_key(std::span<const KeyId> key_ids, const DataHeader& header) {
  const auto matches_hint = [&](KeyId id) { return static_cast<std::uint8_t>(id) == header.key_hint; };
  const auto match_count = static_cast<std::size_t>(std::ranges::count_if(key_ids, matches_hint));
  const std::uint64_t number = header.packet_number;
  if (match_count == 0) return key_ids[number % key_ids.size()];
  if (number % 4 == 3) return key_ids[number / 4 % key_ids.size()];
  std::size_t match_index = (number - number / 4) % match_count;
  return *std::ranges::find_if(key_ids, [&](KeyId id) { return matches_hint(id) && match_index-- == 0; });
}

}  // namespace

ConnectionTable::ConnectionTable(CoreContext& context, ServerMemory& memory,
                                 std::shared_ptr<ServerGroup> group, std::size_t socket_index)
    : context_(context),
      memory_(memory),
      group_(std::move(group)),
      incarnation_(group_ ? group_->get_incarnation() : draw_incarnation(context.entropy)),
      socket_index_(socket_index),
      connections_(draw_random<std::uint64_t>(context.entropy)) {
  publish_connection_count();
}

void ConnectionTable::remove_all_connections() {
  connections_.visit_objects([this](ServerConnection& connection) { remove_connection(connection); });
}

void ConnectionTable::handle_hello(ByteView datagram, const ReceivedBatch& batch, TimePoint now) {
  const auto* hello = read_layout<Hello>(datagram);
  if (hello != nullptr && !context_.key_ring.has_key(hello->header.key_id)) {
    ++context_.statistics.datagrams_unauthenticated;
    const std::uint64_t value = (std::uint64_t{KeyId{hello->header.key_id}} << 32) |
                                (context_.key_ring.has_key(kInsecureKeyId) ? 1 : 0);
    const auto rejection =
        (hello->features & kKeyRangeFeature) != 0
            ? KeyRejection::compute_range(hello->header.key_id, context_.key_ring.get_key_ids())
            : KeyRejection{};
    context_.send_control(batch.destination, batch.source,
                          Notice{{DatagramType::kNotice, kInsecureKeyId},
                                 hello->handshake,
                                 NoticeReason::kKeyNotAccepted,
                                 value,
                                 rejection.encode_counts()});
    return;
  }
  hello = context_.open_control<Hello>(datagram);
  if (hello == nullptr) return;

  ReceivedHello received{*hello, batch.source, batch.destination};
  const bool has_feature = (hello->features & kServiceNameFeature) != 0;
  const auto expected_service = has_feature ? read_service_field<Hello>(datagram) : ServiceField{};
  const std::string_view service_name = context_.options.service_name.get_text();
  // No answer is larger than its HELLO.
  const bool needs_padding =
      has_feature && expected_service.value_or(ServiceField{}).length < service_name.size();
  if (needs_padding) received.hello.features ^= kServiceNameFeature;
  if (hello->min_version > kProtocolVersion || hello->max_version < kProtocolVersion) {
    send_notice(received, NoticeReason::kVersionMismatch, kProtocolVersion);
  } else if (hello->purpose > HelloPurpose::kInspect || hello->max_datagram_bytes < kMinDatagramLimit ||
             !expected_service) {
    ++context_.statistics.datagrams_malformed;
  } else if (hello->purpose == HelloPurpose::kAskIncarnation) {
    send_notice(received, NoticeReason::kIncarnation, incarnation_);
  } else if (hello->purpose == HelloPurpose::kProbeRoute) {
    send_notice(received, NoticeReason::kRouteAlive, is_draining_ ? 1 : 0);
  } else if (needs_padding) {
    send_notice(received, NoticeReason::kNeedsPadding, 0);
  } else if (!expected_service->name.empty() && expected_service->name != service_name) {
    count_wrong_service_handshake(hello->handshake.client_nonce);
    send_notice(received, NoticeReason::kWrongService, 0);
  } else if (const std::size_t index = group_ ? group_->assign_socket(*hello, now) : socket_index_;
             index != socket_index_) {
    group_->get_inbox(index).add_hello(received, now);
  } else {
    admit_connection(received, now);
  }
}

void ConnectionTable::count_wrong_service_handshake(const Nonce& client_nonce) {
  if (std::ranges::find(wrong_service_nonces_, client_nonce) != wrong_service_nonces_.end()) return;
  std::shift_right(wrong_service_nonces_.begin(), wrong_service_nonces_.end(), 1);
  wrong_service_nonces_.front() = client_nonce;
  ++context_.statistics.wrong_service_handshakes;
}

void ConnectionTable::accept_forwarded_hello(const ReceivedHello& received, TimePoint now) {
  // The sockets change their keys one after another.
  if (context_.key_ring.has_key(received.hello.header.key_id)) admit_connection(received, now);
}

bool ConnectionTable::owns_dialled_address(const ReceivedHello& received) const {
  const Address dialled{.ip = received.hello.dialled_ip};
  // A datagram to a wildcard address never leaves the client's host.
  return received.hello.dialled_port == context_.listen_address.port &&
         (dialled.ip == context_.listen_address.ip || dialled.ip == received.destination.ip ||
          is_wildcard_address(dialled));
}

void ConnectionTable::send_notice(const ReceivedHello& received, NoticeReason reason, std::uint64_t value) {
  const Notice notice{{DatagramType::kNotice, received.hello.header.key_id},
                      received.hello.handshake,
                      reason,
                      value,
                      incarnation_,
                      owns_dialled_address(received)};
  send_hello_answer(context_, received, notice);
}

// The client may have abandoned successors whose acks were lost.
std::optional<std::uint64_t> ConnectionTable::find_entry_holder(const Hello& hello) const {
  std::uint64_t id = hello.predecessor_id;
  while (replacement_ids_.contains(id)) {
    id = replacement_ids_.at(id);
    const ServerConnection* const successor = find_connection(id);
    if (successor != nullptr && successor->channel.peer_connection_id == hello.handshake.client_connection_id)
      return std::nullopt;
  }
  return id;
}

// A client that replaces its connection, as in a key rotation, briefly has two, and only the new one counts.
void ConnectionTable::admit_connection(const ReceivedHello& received, TimePoint now) {
  if (is_draining_ && received.hello.purpose != HelloPurpose::kInspect)
    return send_notice(received, NoticeReason::kDraining, 0);
  const std::optional<std::uint64_t> holder_id = find_entry_holder(received.hello);
  if (!holder_id) {
    ++context_.statistics.datagrams_stale;
    return;
  }
  const std::uint64_t predecessor_id = *holder_id;
  const ServerConnection* const predecessor = find_connection(predecessor_id);
  // The connection of an earlier HELLO now needs an entry of its own.
  ServerConnection* const earlier_successor = detach_successor(predecessor_id);
  if (earlier_successor != nullptr && count_used_entries() > max_connections_)
    remove_connection(*earlier_successor);
  const bool shares_entry = predecessor != nullptr && predecessor->is_confirmed &&
                            !predecessor->is_superseded &&
                            replacement_ids_.size() + successor_ids_.size() < max_connections_;
  const bool is_full =
      !shares_entry && count_confirmed_connections() >= max_connections_ + replacement_ids_.size();
  if (group_ && (is_full || (predecessor_id != 0 && predecessor == nullptr))) {
    // The predecessor no longer exists, or another connection has taken the last entry since the assignment.
    ReceivedHello forwarded = received;
    forwarded.hello.predecessor_id = 0;
    const std::size_t index = group_->assign_socket(forwarded.hello, now);
    if (index != socket_index_ && !group_->get_load(index).is_full)
      return group_->get_inbox(index).add_hello(forwarded, now);
  }
  if (is_full || !connections_.has_unused_ids())
    return send_notice(received, NoticeReason::kConnectionLimit, context_.options.limits.max_connections);
  if (!shares_entry && count_used_entries() >= max_connections_)
    remove_connection(*std::ranges::find(unconfirmed_, false, &ServerConnection::shares_entry));
  if (unconfirmed_count_ >= max_unconfirmed_connections_) remove_connection(unconfirmed_.front());
  ServerConnection& connection = accept_connection(received, now);
  if (!shares_entry) return;
  connection.shares_entry = true;
  predecessor_ids_.emplace(connection.id, predecessor->id);
  successor_ids_.emplace(predecessor->id, connection.id);
}

ServerConnection* ConnectionTable::detach_successor(std::uint64_t predecessor_id) {
  const auto entry = successor_ids_.extract(predecessor_id);
  ServerConnection* const successor = entry ? find_connection(entry.mapped()) : nullptr;
  if (successor != nullptr) successor->shares_entry = false;
  return successor;
}

ServerConnection& ConnectionTable::accept_connection(const ReceivedHello& received, TimePoint now) {
  const auto& [hello, source, destination] = received;
  const Limits& limits = context_.options.limits;
  const Tuning& tuning = context_.options.tuning;
  ServerConnection& connection = connections_.create_object();
  connection.expiry_time = now + std::min(kUnconfirmedTimeout, tuning.idle_timeout);
  unconfirmed_.push_back(connection);
  ++unconfirmed_count_;
  ++context_.statistics.server_connections;

  const auto server_nonce = draw_random<Nonce>(context_.entropy);
  const auto max_datagram_bytes =
      std::min<std::uint16_t>(hello.max_datagram_bytes, get_max_datagram_bytes(tuning.mtu, source));
  Channel& channel = connection.channel;
  channel.address = source;
  channel.local_address = destination;
  channel.peer_connection_id = hello.handshake.client_connection_id;
  channel.key_id = hello.header.key_id;
  assign_identity(connection);
  channel.keys = context_.key_ring.derive_keys(channel.key_id, hello.handshake.client_nonce, server_nonce,
                                               Role::kServer);
  channel.max_message_bytes =
      static_cast<std::uint32_t>(std::min<std::size_t>(hello.max_message_bytes, limits.max_message_bytes));
  channel.thread_index = static_cast<std::uint8_t>(socket_index_);
  channel.initialize_limits(max_datagram_bytes, context_.protector.get_tag_bytes());

  connection.has_named_key_feature = (hello.features & kNamedKeyFeature) != 0;
  connection.has_thread_pool_feature = (hello.features & kThreadPoolFeature) != 0;
  connection.has_bulk_delay_feature = (hello.features & kBulkDelayFeature) != 0;
  connection.has_discard_feature = (hello.features & kDiscardFeature) != 0;
  connection.has_yield_feature = (hello.features & kYieldFeature) != 0;
  const std::size_t thread_count = group_ ? group_->get_thread_count() : 1;

  const Welcome welcome{
      .header = {DatagramType::kWelcome, channel.key_id},
      .handshake = hello.handshake,
      .server_nonce = server_nonce,
      .connection_id = connection.id,
      .incarnation = get_incarnation(),
      .version = kProtocolVersion,
      .features = static_cast<std::uint8_t>(hello.features & kSupportedFeatures),
      .thread_index = channel.thread_index,
      .thread_count = connection.has_thread_pool_feature ? thread_count : 0,
      .max_datagram_bytes = max_datagram_bytes,
      .max_message_bytes = channel.max_message_bytes,
      .max_slots = limits.max_slots_per_session,
      .max_credits = limits.max_credits_per_session,
      .idle_timeout_ms = static_cast<std::uint64_t>(tuning.idle_timeout / std::chrono::milliseconds(1)),
      .owns_address = owns_dialled_address(received)};
  send_hello_answer(context_, received, welcome);
  return connection;
}

void ConnectionTable::send_reset(const DataHeader& header, ByteView datagram, const ReceivedBatch& batch) {
  const Reset reset{
      .header = {DatagramType::kReset, select_reset_key(context_.key_ring.get_key_ids(), header)},
      .connection_id = header.connection_id,
      .packet_number = header.packet_number,
      .datagram_suffix = get_datagram_suffix(datagram),
      .incarnation = get_incarnation(),
      .thread_index = static_cast<std::uint8_t>(socket_index_)};
  context_.send_control(batch.destination, batch.source, reset);
  ++context_.statistics.resets_sent;
}

void ConnectionTable::postpone_expiry(ServerConnection& connection, TimePoint now) {
  if (!std::exchange(connection.is_confirmed, true)) {
    --unconfirmed_count_;
    connection.key->connection_count.add_atomically(1);
    // After a repeated HELLO, the client may confirm another connection than the one that shares the entry.
    const auto entry = predecessor_ids_.extract(connection.id);
    if (entry && detach_successor(entry.mapped()) != nullptr) {
      find_connection(entry.mapped())->is_superseded = true;
      replacement_ids_.emplace(entry.mapped(), connection.id);
    }
    publish_connection_count();
  }
  // The slack lets most datagrams skip this list update.
  const Duration idle_timeout = context_.options.tuning.idle_timeout;
  connection.expiry_time = now + idle_timeout + idle_timeout / 16;
  unlink_element<ExpiryTag>(connection);
  confirmed_.push_back(connection);
}

void ConnectionTable::remove_connection(ServerConnection& connection) {
  if (connection.is_confirmed) {
    connection.key->connection_count.add_atomically(-1);
    detach_successor(connection.id);
  } else {
    --unconfirmed_count_;
    if (connection.shares_entry) detach_successor(predecessor_ids_.at(connection.id));
    predecessor_ids_.erase(connection.id);
  }
  connection.side_table.free_memory(memory_);
  connection.window.free_memory(memory_);
  context_.protector.erase_keys(connection.channel.keys);
  --context_.statistics.server_connections;
  if (connection.is_superseded) replacement_ids_.erase(connection.id);
  connections_.destroy_object(connection);
  publish_connection_count();
}

void ConnectionTable::publish_connection_count() {
  if (!group_) return;
  SocketLoad& load = group_->get_load(socket_index_);
  load.connection_count = count_confirmed_connections();
  // The entry of a replaced connection is for its successor, until that is confirmed.
  load.is_full = count_confirmed_connections() >= max_connections_ + replacement_ids_.size();
}

void ConnectionTable::expire_connections(TimePoint receive_horizon) {
  for (auto* list : {&unconfirmed_, &confirmed_}) {
    for (std::size_t count = 0; count < kMaxExpiriesPerPoll; ++count) {
      if (list->empty() || list->front().expiry_time > receive_horizon) break;
      if (list->front().is_confirmed) ++context_.statistics.connections_expired;
      has_expired_calls_ |= is_draining_ && list->front().has_unacknowledged_calls();
      remove_connection(list->front());
    }
  }
}

TimePoint ConnectionTable::get_next_expiry_time() const {
  return std::min(unconfirmed_.empty() ? TimePoint::max() : unconfirmed_.front().expiry_time,
                  confirmed_.empty() ? TimePoint::max() : confirmed_.front().expiry_time);
}

void ConnectionTable::start_drain() {
  is_draining_ = true;
  while (!unconfirmed_.empty()) remove_connection(unconfirmed_.front());
}

void ConnectionTable::assign_identity(ServerConnection& connection) {
  const KeyId key_id = connection.channel.key_id;
  if (connection.is_confirmed) connection.key->connection_count.add_atomically(-1);
  connection.key = &context_.key_statistics->find_or_add_row(key_id, context_.key_ring.get_name(key_id));
  if (connection.is_confirmed) connection.key->connection_count.add_atomically(1);
}

void ConnectionTable::retire_removed_keys(TimePoint now) {
  connections_.visit_objects([&](ServerConnection& connection) {
    if (context_.key_ring.has_key(connection.channel.key_id)) {
      connection.key_expiry_time = TimePoint::max();
      assign_identity(connection);
    } else {
      connection.key_expiry_time = std::min(connection.key_expiry_time, now + kRetiredKeyGracePeriod);
    }
  });
}

}  // namespace crpc::detail
