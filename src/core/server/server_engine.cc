#include "core/server/server_engine.h"

#include <algorithm>

namespace crpc::detail {
namespace {

constexpr Duration kFirstNoticeInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxNoticeInterval = std::chrono::milliseconds(250);
/// Notices go to every client of a server that still finishes calls, so a poll sends only this many.
constexpr std::size_t kNoticesPerStep = 16;

/// True if the packet was sent after a KeyOfferFrame that has not arrived. Its calls would otherwise run with
/// the identity of a key that the client has given up.
bool follows_missing_key_offer(const ServerConnection& connection, const ClientHeader& header,
                               std::uint64_t packet_number) {
  return (header.window_order & ClientHeader::kKeyOfferParityFlag) != connection.channel.key_offer_parity &&
         (!connection.key_offer || packet_number > connection.key_offer->get_packet_number());
}

}  // namespace

ServerEngine::ServerEngine(CoreContext& context, const std::shared_ptr<ServerGroup>& group,
                           std::size_t socket_index, const std::function<void()>& wake_endpoint)
    : context_(context),
      group_(group),
      socket_index_(socket_index),
      mailbox_(std::make_shared<ReplyMailbox>(
          context.clock, wake_endpoint,
          group ? group->share_memory_account(socket_index, context.options.limits)
                : std::make_shared<MemoryAccount>(context.options.limits))),
      memory_(context.pool, context.statistics.server_memory_bytes, mailbox_->get_account(),
              group ? group->count_home_sockets() : 1),
      connections_(context, memory_, group, socket_index),
      batch_delay_(context.options.tuning.max_batch_delay),
      replies_(context, memory_, connections_, batch_delay_),
      admission_(context, connections_, batch_delay_, group.get()),
      dispatcher_(context, memory_, connections_, replies_, admission_, mailbox_, wake_endpoint) {
  if (!group) return;
  context.server_link = LinkMeterPort({group, &group->get_link_meter()});
  get_inbox().set_wake_callback(wake_endpoint);
  admission_.get_deferred_calls().share_limit(group->get_quota_totals(socket_index).deferred_calls);
  dispatcher_.share_deferring_methods(group->get_deferring_methods());
}

ServerEngine::~ServerEngine() {
  dispatcher_.get_held_calls().shut_down();
  // In this order: side tables refer to deferred calls, which any thread may free once the mailbox is closed.
  connections_.remove_all_connections();
  mailbox_->close_mailbox();
}

std::size_t ServerEngine::forward_run(const ReceivedBatch& batch, std::size_t offset, TimePoint now) {
  ReceivedBatch run = batch;
  run.bytes = batch.bytes.subspan(offset);
  const std::size_t target_index = find_socket(run.bytes);
  std::size_t byte_count = run.segment_size;
  while (byte_count < run.bytes.size() && find_socket(run.bytes.subspan(byte_count)) == target_index)
    byte_count += run.segment_size;
  run.bytes = run.bytes.first(std::min(byte_count, run.bytes.size()));
  group_->get_inbox(target_index).add_batch(run, now);
  return run.bytes.size();
}

std::vector<SocketInbox::StoredBatch> ServerEngine::take_forwarded_datagrams(TimePoint now) {
  SocketInbox::Contents contents = get_inbox().take_contents();
  context_.statistics.forwarding_drops += contents.drop_count;
  for (const ReceivedHello& hello : contents.hellos) handshakes_.admit_hello(hello, now);
  return std::move(contents.batches);
}

void ServerEngine::prefetch_connections(std::span<const ReceivedBatch> batches) const {
  for (const ReceivedBatch& batch : batches) {
    if (const auto* header = read_layout<DataHeader>(batch.bytes))
      connections_.prefetch_connection(header->connection_id);
  }
  // Each pass overlaps the cache misses of all batches.
  for (const auto prefetch :
       {&SequenceWindow::prefetch_block_index, &SequenceWindow::prefetch_oldest_block}) {
    for (const ReceivedBatch& batch : batches) {
      const auto* header = read_layout<DataHeader>(batch.bytes);
      const ServerConnection* connection =
          header != nullptr ? connections_.find_connection(header->connection_id) : nullptr;
      if (connection != nullptr) (connection->window.*prefetch)();
    }
  }
}

void ServerEngine::handle_data(ByteView datagram, const ReceivedBatch& batch, Duration queue_delay,
                               TimePoint now) {
  if (datagram.size() < kMinClientDatagramBytes) {
    ++context_.statistics.datagrams_malformed;
    return;
  }
  const auto& header = *read_layout<DataHeader>(datagram);
  ServerConnection* connection = connections_.find_connection(header.connection_id);
  if (connection == nullptr) {
    ++context_.statistics.datagrams_stale;
    const bool is_last_of_batch = &datagram.back() == &batch.bytes.back();
    if (is_last_of_batch) connections_.send_reset(header, datagram, batch);
    return;
  }
  PacketStage& stage = context_.thread->stage;
  const std::optional<ByteView> plaintext =
      context_.open_datagram(connection->channel, header, datagram, stage.get_free_buffer());
  if (!plaintext) return;
  if (read_layout<ClientHeader>(*plaintext)->watermark > kMaxWatermark ||
      !stage.add_packet({header.connection_id, header.packet_number, *plaintext})) {
    ++context_.statistics.datagrams_malformed;
    return;
  }
  const bool is_new_path = PathValidator::is_new_path(connection->channel, batch);
  if (is_new_path) [[unlikely]]
    challenge_path(*connection, datagram, batch);
  // The packet may validate its path for the next one.
  if (is_new_path || stage.is_ready()) handle_staged_packets(batch, queue_delay, now);
}

void ServerEngine::handle_staged_packets(const ReceivedBatch& batch, Duration queue_delay, TimePoint now) {
  const auto get_method = [this](const CallParameters& parameters) {
    return dispatcher_.get_method(parameters);
  };
  for (const PacketStage::Packet& packet : context_.thread->stage.take_packets(get_method))
    handle_packet(packet, batch.arrival_time, queue_delay, now);
}

void ServerEngine::finish_batch(const ReceivedBatch& batch, Duration queue_delay, TimePoint now) {
  handle_staged_packets(batch, queue_delay, now);
  dispatcher_.get_held_calls().finish_batch();
  // A slow handler is no work of a transfer, and longer intervals would only leave the thread idle.
  const TimePoint handler_end_time = std::max(now, admission_.get_time());
  admission_.end_batch(replies_.get_connection(), now);
  if (group_) replies_.record_work(now);
  if (const ServerConnection* connection = replies_.get_connection();
      connection != nullptr && connection->is_highest_packet_bulk)
    finish_transfer_batch(handler_end_time);
}

// What a byte costs differs tenfold between hosts, so the share of transfers is measured in time.
void ServerEngine::finish_transfer_batch(TimePoint start_time) {
  const bool is_counted = !BulkDelayController::is_below_min_rate(replies_.get_connection()->backlogged_rate);
  // Most of the time of a pull is in a send. Acks may join the next reply, and so may what follows a full
  // batch to the only client. An early PENDING would take the allowance of a call that is about to finish.
  const bool is_pull = context_.writer.get_datagram_count() > 1 && replies_.has_frames();
  if (is_pull && replies_.get_connection()->side_table.unreported_entries.empty() &&
      (!replies_.has_sent_batch() || batch_delay_.count_other_clients() > 0)) {
    replies_.end_reply();
    context_.writer.flush_batches();
  }
  const TimePoint end_time = context_.thread->transfer_end_time = context_.clock->get_time();
  const Duration duration =
      std::max(admission_.get_batch_cost(), is_pull ? end_time - start_time : Duration{});
  if (is_counted) context_.server_bulk_delay.record_time(duration);
}

void ServerEngine::challenge_path(ServerConnection& connection, ByteView datagram,
                                  const ReceivedBatch& batch) {
  end_reply();
  if (read_layout<DataHeader>(datagram)->packet_number <= connection.channel.received_packets.get_highest())
    return;
  const std::size_t challenge_bytes = sizeof(DataHeader) + sizeof(AckHeader) +
                                      kFrameBytes<PathChallengeFrame> + context_.protector.get_tag_bytes();
  if (const auto token = connection.path_validator.record_datagram(batch, datagram.size(), challenge_bytes,
                                                                   context_.entropy))
    replies_.send_path_challenge(connection, batch, *token);
}

inline void ServerEngine::handle_packet(const PacketStage::Packet& packet, TimePoint arrival_time,
                                        Duration queue_delay, TimePoint now) {
  const ByteView plaintext = packet.plaintext;
  // An earlier packet of the batch may have closed the connection.
  ServerConnection* connection = connections_.find_connection(packet.connection_id);
  if (connection == nullptr || !context_.accept_packet(connection->channel, packet.packet_number)) return;
  const auto& header = *read_layout<ClientHeader>(plaintext);
  const ByteView frames = plaintext.subspan(sizeof(ClientHeader));
  const bool has_key_offer = static_cast<FrameType>(frames.front()) == FrameType::kKeyOffer;
  if (follows_missing_key_offer(*connection, header, packet.packet_number) && !has_key_offer) [[unlikely]] {
    ++context_.statistics.datagrams_stale;
    return;
  }
  PacketWindow& packets = connection->channel.received_packets;
  connection->window.advance_watermark(header.watermark, memory_);

  // A probe that waited in the socket behind its cause needs no ack of its own. Answering those would
  // multiply the backlog of a stall.
  if (static_cast<FrameType>(frames.front()) == FrameType::kPadding &&
      arrival_time < connection->last_reply_time && replies_.get_connection() != connection) {
    packets.mark_received(packet.packet_number);
    return;
  }

  if (header.backlogged_rate != kResumedRateCode) connection->backlogged_rate = header.backlogged_rate;
  context_.server_link.record_arrival(arrival_time, header.backlogged_rate);
  context_.server_link.record_packet(LoadReport::kReceived, plaintext.size() + kPacketHeaderBytes,
                                     connection->backlogged_rate);
  const TimePoint previous_time = connection->last_reply_time;
  const bool is_new_batch = replies_.get_connection() != connection;
  const std::size_t previous_bulk_bytes = context_.server_bulk_delay.get_byte_count();
  prepare_reply(*connection, header, packet.packet_number, now);
  if (has_key_offer) [[unlikely]] {
    replies_.write_key_choice(connections_.handle_key_offer(
        *connection, *read_layout<KeyOfferFrame>(frames.subspan(1)), header, packet.packet_number));
  }
  const bool is_open = dispatcher_.handle_frames(frames, arrival_time, now);
  if (!dispatcher_.has_dropped_frame()) packets.mark_received(packet.packet_number);
  const bool is_bulk = context_.server_bulk_delay.get_byte_count() != previous_bulk_bytes;
  if (is_new_batch) {
    if (is_bulk) {
      batch_delay_.record_activity(previous_time, now);
      context_.server_bulk_delay.record_batch(connection->id, queue_delay, now, connection->backlogged_rate);
    } else {
      // Fewer small batches would not shorten a wait behind a transfer.
      const Duration own_delay = std::min(queue_delay, now - context_.thread->transfer_end_time);
      batch_delay_.record_batch(previous_time, own_delay, now);
      context_.server_bulk_delay.record_small_batch();
    }
    if (group_ && batch_delay_.is_merge_due(now)) group_->merge_batch_delay(batch_delay_, now);
  }
  if (packets.get_highest() == packet.packet_number) {
    connection->arrival_time = arrival_time;
    connection->is_highest_packet_bulk = is_bulk;
  }
  ++connection->unacked_packet_count;
  if (!is_open) {
    replies_.send_reply();
    connections_.remove_connection(*connection);
  }
}

inline void ServerEngine::prepare_reply(ServerConnection& connection, const ClientHeader& header,
                                        std::uint64_t packet_number, TimePoint now) {
  Channel& channel = connection.channel;
  const std::uint64_t highest_number = channel.received_packets.get_highest();
  if (header.datagram_limit != channel.reply_datagram_limit && packet_number > highest_number) [[unlikely]] {
    if (replies_.get_connection() == &connection) replies_.send_reply();
    channel.reply_datagram_limit = header.datagram_limit;
    channel.uses_gso = (header.datagram_limit & ClientHeader::kNoGsoFlag) == 0;
    channel.set_datagram_limit(header.datagram_limit, context_.protector.get_tag_bytes());
  }
  if (const ServerConnection* previous = replies_.get_connection(); previous != &connection) {
    if (previous != nullptr && admission_.is_reply_urgent()) [[unlikely]] {
      replies_.end_reply();
      context_.writer.flush_batches();
    }
    replies_.begin_reply(connection);
    connections_.record_activity(connection, now);
  }
  replies_.prepare_ack(packet_number);
  connection.window.apply_demand(header.window_order % ClientHeader::kDelayAckFlag, memory_);
  // The ack of a packet after a loss or reordering leaves at once.
  replies_.set_ack_delayable((header.window_order & ClientHeader::kDelayAckFlag) != 0 &&
                             packet_number == highest_number + 1);
}

bool ServerEngine::run_pending_work(TimePoint receive_horizon) {
  bool has_replies = dispatcher_.get_held_calls().run_pending_work(receive_horizon);
  if (mailbox_->has_calls()) {
    has_replies = true;
    dispatcher_.send_deferred_replies(receive_horizon);
  }
  if (receive_horizon >= admission_.get_transfer_expiry_time()) dispatcher_.expire_transfers(receive_horizon);
  replies_.end_reply();
  if (receive_horizon >= replies_.get_release_time()) replies_.release_held_replies(receive_horizon);
  receive_horizon = std::min(receive_horizon, admission_.get_oldest_arrival_time());
  connections_.expire_connections(receive_horizon);
  // A check visits every connection, so it would delay the remaining notices of a round.
  if (receive_horizon >= drain_monitor_.get_check_time() && drain_notice_ids_.empty())
    drain_monitor_.check_connections(connections_, receive_horizon);
  if (receive_horizon >= context_.security.get_flush_time()) context_.security.flush_events();
  if (receive_horizon >= notice_time_) send_drain_notices();
  memory_.return_lease();
  const bool has_hellos = handshakes_.run_key_exchanges(receive_horizon);
  return has_replies || has_hellos;
}

TimePoint ServerEngine::get_next_deadline() const {
  return mailbox_->has_calls() || has_forwarded_datagrams() || admission_.has_postponed_batches() ||
                 handshakes_.has_queued_hellos()
             ? TimePoint{}
             : std::min({notice_time_, context_.security.get_flush_time(), drain_monitor_.get_check_time(),
                         replies_.get_release_time(), connections_.get_next_expiry_time(),
                         admission_.get_transfer_expiry_time(),
                         dispatcher_.get_held_calls().get_next_deadline()});
}

void ServerEngine::start_drain() {
  if (!connections_.is_draining()) drain_monitor_.start_waiting(connections_, context_.clock->get_time());
  notice_time_ = TimePoint{};
  notice_interval_ = kFirstNoticeInterval;
  connections_.start_drain();
  dispatcher_.revoke_admission();
}

DrainState ServerEngine::get_drain_state() const {
  if (!connections_.is_draining() || admission_.get_deferred_calls().get_used_amount() > 0)
    return DrainState::kWaiting;
  return std::min(connections_.empty() ? DrainState::kComplete : drain_monitor_.get_state(),
                  connections_.has_expired_calls() ? DrainState::kIncomplete : DrainState::kComplete);
}

// An idle client must hear of a drain too. Otherwise its next call would go to a connection of a stopped
// server and complete with unknown execution.
void ServerEngine::send_drain_notices() {
  if (drain_notice_ids_.empty()) {
    for (const ServerConnection& connection : connections_.get_confirmed_connections())
      drain_notice_ids_.push_back(connection.id);
    if (drain_notice_ids_.empty()) {
      notice_time_ = TimePoint::max();
      return;
    }
  }
  for (std::size_t count = 0; count < kNoticesPerStep && !drain_notice_ids_.empty();
       drain_notice_ids_.pop_back()) {
    ServerConnection* const connection = connections_.find_connection(drain_notice_ids_.back());
    if (connection == nullptr) continue;
    replies_.begin_reply(*connection);
    ++count;
  }
  replies_.end_reply();
  // Each notice causes a CLOSE. The receive horizon reaches this time once the socket's current backlog is
  // handled.
  notice_time_ = context_.clock->get_time();
  if (!drain_notice_ids_.empty()) return;
  drain_notice_ids_.shrink_to_fit();
  drain_monitor_.record_notice_round(notice_time_);
  notice_time_ += notice_interval_;
  notice_interval_ = std::min(2 * notice_interval_, kMaxNoticeInterval);
}

void ServerEngine::list_connections(std::vector<ConnectionInfo>& output) {
  for (ServerConnection& connection : connections_.get_confirmed_connections()) {
    const std::size_t running_call_count = connection.side_table.count_running_calls();
    const std::size_t own_bytes = connection.count_small_bytes();
    const std::size_t sibling_bytes =
        memory_.report_small_bytes(connection.client_id, connection.reported_small_bytes, own_bytes);
    Bottleneck bottleneck = Bottleneck::kApplication;
    if (connections_.is_retiring(connection)) {
      bottleneck = Bottleneck::kDraining;
    } else if (!memory_.has_room({connection.client_id, 0, 1 + own_bytes + sibling_bytes})) {
      bottleneck = Bottleneck::kServerMemory;
    } else if (running_call_count > 0) {
      bottleneck = Bottleneck::kHandler;
    }
    output.push_back({.peer = connection.channel.address,
                      .key_id = static_cast<KeyId>(connection.key->id),
                      .key_name = connection.key->name,
                      .bottleneck = bottleneck,
                      .server_incarnation = connections_.get_incarnation(),
                      .calls_in_flight = running_call_count,
                      .batch_delay = batch_delay_.get_delay()});
  }
}

}  // namespace crpc::detail
