#include "core/server/server_engine.h"

#include <algorithm>

#include "wire/frame_decoder.h"

namespace crpc::detail {
namespace {

/// Below the 64 packets that an echo header covers, so that every packet appears in one.
constexpr std::size_t kMaxDatagramsPerReply = 48;
constexpr Duration kFirstNoticeInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxNoticeInterval = std::chrono::milliseconds(250);

}  // namespace

ServerEngine::ServerEngine(CoreContext& context, std::shared_ptr<const ServerGroup> group,
                           std::uint16_t group_index, std::function<void()> wake_endpoint)
    : context_(context),
      mailbox_(std::make_shared<ReplyMailbox>(context.clock, std::move(wake_endpoint))),
      slots_(context),
      connections_(context, slots_, std::move(group), group_index),
      batch_delay_(context.options.tuning.max_batch_delay),
      replies_(context, slots_, connections_, batch_delay_),
      dispatcher_(context, slots_, connections_, replies_, mailbox_) {}

ServerEngine::~ServerEngine() {
  // In this order: slots refer to deferred calls, which any thread may free once the mailbox is closed.
  connections_.remove_all_connections();
  mailbox_->close_mailbox();
}

void ServerEngine::prefetch_connections(std::span<const ReceivedBatch> trains) const {
  for (const ReceivedBatch& train : trains) {
    if (const auto* header = read_layout<DataHeader>(train.bytes))
      connections_.prefetch_connection(header->connection_id);
  }
  // With one session, the path to the probable slot is known before decryption. The loads of successive
  // iterations overlap.
  for (const ReceivedBatch& train : trains) {
    const auto* header = read_layout<DataHeader>(train.bytes);
    const ServerConnection* connection =
        header != nullptr ? connections_.find_connection(header->connection_id) : nullptr;
    if (connection != nullptr && connection->sessions.size() == 1)
      __builtin_prefetch(connection->sessions.front()->inline_slots.front().get_record());
  }
}

void ServerEngine::handle_data(ByteView datagram, const ReceivedBatch& train, Duration queue_delay,
                               TimePoint now) {
  if (datagram.size() < kMinClientDatagramBytes) {
    ++context_.statistics.datagrams_malformed;
    return;
  }
  const auto& header = *read_layout<DataHeader>(datagram);
  ServerConnection* connection = connections_.find_connection(header.connection_id);
  if (connection == nullptr) {
    ++context_.statistics.datagrams_stale;
    const bool is_last_of_train = &datagram.back() == &train.bytes.back();
    if (is_last_of_train) connections_.send_reset(header, datagram, train.source);
    return;
  }
  const std::optional<ByteView> frames = context_.open_datagram(connection->channel, header, datagram, now);
  if (!frames) return;
  // This validation pass also overlaps the cache misses on the sessions.
  const bool is_well_formed = decode_client_frames(*frames, [&](const auto& frame) {
    if constexpr (requires { frame.key; })
      __builtin_prefetch(connection->find_session(frame.key.get_session_index()));
    if constexpr (std::is_same_v<decltype(frame), const RequestFrame&>) {
      if (prefetch_callback_) prefetch_callback_(frame.method, get_payload(frame));
    }
  });
  if (!is_well_formed) {
    ++context_.statistics.datagrams_malformed;
    return;
  }

  // A probe that waited in the socket behind its cause needs no answer of its own. Answering those
  // would multiply the backlog of a stall.
  PacketWindow& packets = connection->channel.received_packets;
  if (static_cast<FrameType>(frames->front()) == FrameType::kPadding &&
      train.arrival_time < connection->last_reply_time && replies_.get_connection() != connection) {
    packets.mark_received(header.packet_number);
    return;
  }

  if (replies_.get_connection() != connection || answered_datagram_count_ == kMaxDatagramsPerReply) {
    replies_.begin_reply(*connection);
    answered_datagram_count_ = 0;
    connections_.record_activity(*connection, now);
    batch_delay_.record_train(connection->last_reply_time, queue_delay, now);
  }
  ++answered_datagram_count_;
  const bool is_open = dispatcher_.handle_frames(*frames, train.arrival_time, now);
  packets.mark_received(header.packet_number);
  if (packets.get_highest() == header.packet_number) replies_.set_arrival_time(train.arrival_time);
  if (!is_open) {
    replies_.end_reply();
    connections_.remove_connection(*connection);
  }
}

bool ServerEngine::run_pending_work(TimePoint receive_horizon) {
  const bool has_replies = mailbox_->has_calls();
  if (has_replies) dispatcher_.send_deferred_replies();
  replies_.end_reply();
  if (receive_horizon >= replies_.get_release_time()) replies_.release_held_replies(receive_horizon);
  connections_.expire_connections(receive_horizon);
  if (receive_horizon >= notice_time_) send_retirement_notices(receive_horizon);
  return has_replies;
}

TimePoint ServerEngine::get_next_deadline() const {
  return mailbox_->has_calls()
             ? TimePoint{}
             : std::min({notice_time_, replies_.get_release_time(), connections_.get_next_expiry_time()});
}

void ServerEngine::start_drain() {
  connections_.start_drain();
  dispatcher_.revoke_admission();
  schedule_retirement_notices();
}

bool ServerEngine::is_drained() const {
  return connections_.is_draining() && context_.statistics.server_connections == 0 &&
         context_.statistics.deferred_calls == 0;
}

void ServerEngine::handle_key_change() {
  connections_.retire_removed_keys(context_.clock->get_time());
  schedule_retirement_notices();
}

void ServerEngine::schedule_retirement_notices() {
  notice_time_ = TimePoint{};
  notice_interval_ = kFirstNoticeInterval;
}

// An idle client must hear of a drain too. Otherwise its next call would go to a connection of a stopped
// server and complete with unknown execution.
void ServerEngine::send_retirement_notices(TimePoint now) {
  notice_time_ = TimePoint::max();
  for (ServerConnection& connection : connections_.get_confirmed_connections()) {
    if (!connections_.is_retiring(connection)) continue;
    replies_.begin_reply(connection);
    notice_time_ = now + notice_interval_;
  }
  replies_.end_reply();
  notice_interval_ = std::min(2 * notice_interval_, kMaxNoticeInterval);
}

void ServerEngine::list_connections(std::vector<ConnectionInfo>& output) {
  for (const ServerConnection& connection : connections_.get_confirmed_connections()) {
    Bottleneck bottleneck = Bottleneck::kApplication;
    if (connections_.is_retiring(connection)) {
      bottleneck = Bottleneck::kDraining;
    } else if (!slots_.has_memory_for_message(0)) {
      bottleneck = Bottleneck::kServerMemory;
    } else if (connection.deferred_call_count > 0) {
      bottleneck = Bottleneck::kHandler;
    }
    const auto unused_count = std::count(connection.sessions.begin(), connection.sessions.end(), nullptr);
    output.push_back({.peer = connection.channel.address,
                      .bottleneck = bottleneck,
                      .server_incarnation = connections_.get_incarnation(),
                      .session_count = connection.sessions.size() - static_cast<std::size_t>(unused_count),
                      .calls_in_flight = connection.deferred_call_count,
                      .batch_delay = batch_delay_.get_delay()});
  }
}

}  // namespace crpc::detail
