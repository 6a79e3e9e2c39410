#pragma once

#include <functional>
#include <vector>

#include "core/server/call_dispatcher.h"
#include "crpc/connection_info.h"

namespace crpc::detail {

/// The server half of an endpoint. It has no retransmission timer and no congestion state.
class ServerEngine {
 public:
  /// `wake_endpoint` is called from any thread after a deferred reply, also after destruction.
  ServerEngine(CoreContext& context, std::shared_ptr<const ServerGroup> group, std::uint16_t group_index,
               std::function<void()> wake_endpoint);
  ~ServerEngine();

  void register_method(MethodId method, Handler handler) {
    dispatcher_.register_method(method, std::move(handler));
  }

  void set_prefetch_callback(PrefetchCallback callback) { prefetch_callback_ = std::move(callback); }

  void handle_hello(ByteView datagram, const Address& source, TimePoint now) {
    connections_.handle_hello(datagram, source, now);
  }
  /// Starts to load the connections that `trains` name.
  void prefetch_connections(std::span<const ReceivedBatch> trains) const;
  /// Handles one datagram of `train`. `queue_delay` is the time that it waited behind other work.
  /// Consecutive datagrams of a connection share a reply, which stays open until end_reply.
  void handle_data(ByteView datagram, const ReceivedBatch& train, Duration queue_delay, TimePoint now);
  void end_reply() { replies_.end_reply(); }

  /// Sends deferred replies, ends the open reply and runs timers. Every datagram that arrived before
  /// `receive_horizon` has been handled. Returns whether there was work.
  bool run_pending_work(TimePoint receive_horizon);
  TimePoint get_next_deadline() const;

  Duration get_batch_delay() const { return batch_delay_.get_delay(); }

  void start_drain();
  bool is_drained() const;
  void handle_key_change();
  void list_connections(std::vector<ConnectionInfo>& output);

 private:
  void schedule_retirement_notices();
  void send_retirement_notices(TimePoint now);

  CoreContext& context_;
  std::shared_ptr<ReplyMailbox> mailbox_;
  SlotTable slots_;
  ConnectionTable connections_;
  BatchDelayController batch_delay_;
  ReplyWriter replies_;
  /// Client datagrams that the open reply answers.
  std::size_t answered_datagram_count_ = 0;
  TimePoint notice_time_ = TimePoint::max();
  Duration notice_interval_{};
  CallDispatcher dispatcher_;
  PrefetchCallback prefetch_callback_;
};

}  // namespace crpc::detail
