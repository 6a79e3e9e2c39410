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
    execute_staged_datagram(now);
    connections_.handle_hello(datagram, source, now);
  }
  /// Starts to load the connections that `trains` name.
  void prefetch_connections(std::span<const ReceivedTrain> trains) const;
  /// Decrypts, validates and stages one datagram of `train`, and executes the previously staged one. The
  /// cache misses of the first thus overlap the work on the second. `queue_delay` is the time that the
  /// datagram waited behind other work.
  void handle_data(ByteView datagram, const ReceivedTrain& train, Duration queue_delay, TimePoint now);
  /// Must follow the last handle_data of a batch. Consecutive datagrams of a connection share a reply, which
  /// stays open until end_reply.
  void execute_staged_datagram(TimePoint now);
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
  struct StagedDatagram {
    std::uint64_t connection_id = 0;
    std::uint64_t packet_number = 0;
    /// Well-formed frames in staged_plaintext_. Empty if no datagram is staged.
    ByteView frames;
    TimePoint arrival_time;
    Duration queue_delay{};
  };

  /// Returns whether `frames` are well-formed, and starts to load what executing them will read.
  bool validate_frames(const ServerConnection& connection, ByteView frames) const;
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
  StagedDatagram staged_;
  std::unique_ptr<std::byte[]> staged_plaintext_;
};

}  // namespace crpc::detail
