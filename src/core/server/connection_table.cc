#include "core/server/connection_table.h"

#include <algorithm>

namespace crpc::detail {
namespace {

constexpr std::size_t kMaxExpiriesPerPoll = 32;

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

ServerConnection& ConnectionTable::add_connection(const Channel& channel, TimePoint now) {
  if (count_free_entries() == 0) remove_connection(unconfirmed_.front());
  ServerConnection& connection = connections_.create_object();
  connection.channel = channel;
  connection.expiry_time = now + std::min(kUnconfirmedTimeout, context_.options.tuning.idle_timeout);
  unconfirmed_.push_back(connection);
  ++unconfirmed_count_;
  ++context_.statistics.server_connections;
  select_key(connection);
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
  context_.send_control(batch.destination, batch.source, get_layout_bytes(reset));
  ++context_.statistics.resets_sent;
}

void ConnectionTable::postpone_expiry(ServerConnection& connection, TimePoint now) {
  if (!std::exchange(connection.is_confirmed, true)) {
    --unconfirmed_count_;
    connection.key->connection_count.add_atomically(1);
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
  } else {
    --unconfirmed_count_;
  }
  connection.side_table.free_memory(memory_);
  connection.window.free_memory(memory_);
  memory_.report_small_bytes(connection.client_id, connection.reported_small_bytes, 0);
  context_.protector.erase_keys(connection.channel.keys);
  if (connection.keeps_secrets) resumptions_->remove_connection(connection.id);
  --context_.statistics.server_connections;
  connections_.destroy_object(connection);
  publish_connection_count();
}

void ConnectionTable::publish_connection_count() {
  if (!group_) return;
  SocketLoad& load = group_->get_load(socket_index_);
  load.connection_count = count_confirmed_connections();
  load.is_full = count_confirmed_connections() >= max_connections_;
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

void ConnectionTable::select_key(ServerConnection& connection) {
  const KeyRing& key_ring = context_.key_ring;
  const std::optional<KeyId> key_id = connection.key_offer
                                          ? connection.key_offer->select_key(key_ring, connection.channel)
                                          : connection.channel.key_id;
  connection.has_valid_key = key_id && key_ring.has_key(*key_id);
  if (!connection.has_valid_key) return;
  connection.channel.key_id = *key_id;
  if (connection.is_confirmed) connection.key->connection_count.add_atomically(-1);
  connection.key = &context_.key_statistics->find_or_add_row(*key_id, key_ring.get_name(*key_id));
  if (connection.is_confirmed) connection.key->connection_count.add_atomically(1);
}

void ConnectionTable::handle_key_change() {
  connections_.visit_objects([this](ServerConnection& connection) { select_key(connection); });
}

KeyChoiceFrame ConnectionTable::handle_key_offer(ServerConnection& connection, const KeyOfferFrame& frame,
                                                 const ClientHeader& header, std::uint64_t packet_number) {
  Channel& channel = connection.channel;
  if (!connection.key_offer || packet_number > connection.key_offer->get_packet_number()) {
    connection.key_offer = std::make_unique<KeyOffer>(frame, packet_number);
    channel.key_offer_parity = header.window_order & ClientHeader::kKeyOfferParityFlag;
    select_key(connection);
  }
  KeyChoiceFrame choice{connection.key_offer->get_packet_number(), {}};
  if (connection.has_valid_key)
    choice.proof = {channel.key_id,
                    context_.key_ring.compute_key_proof(channel.key_id, channel.keys, Role::kServer)};
  return choice;
}

}  // namespace crpc::detail
