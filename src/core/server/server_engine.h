#pragma once

#include <functional>
#include <vector>

#include "core/server/call_dispatcher.h"
#include "core/server/drain_monitor.h"
#include "core/server/packet_stage.h"
#include "crpc/connection_info.h"

namespace crpc::detail {

/// The server half of an endpoint. It has no retransmission timer and no congestion state.
class ServerEngine {
 public:
  /// `wake_endpoint` is called from any thread after a deferred reply, also after destruction.
  ServerEngine(CoreContext& context, const std::shared_ptr<ServerGroup>& group, std::uint16_t group_index,
               std::function<void()> wake_endpoint);
  ~ServerEngine();

  void register_method(MethodId method, Handler handler, std::string_view name) {
    dispatcher_.register_method(method, std::move(handler), name);
  }

  void set_prefetch_callback(PrefetchCallback callback) { stage_.set_prefetch_callback(std::move(callback)); }

  void handle_hello(ByteView datagram, const ReceivedBatch& batch, TimePoint now) {
    connections_.handle_hello(datagram, batch, now);
  }
  /// Feeds the assignment of connections to threads.
  void record_busy_period(TimePoint start_time, TimePoint end_time) {
    connections_.record_busy_period(start_time, end_time);
  }
  /// Starts to load the connections that `batches` name.
  void prefetch_connections(std::span<const ReceivedBatch> batches) const;
  /// See AdmissionController.
  bool postpone_batch(const ReceivedBatch& batch, TimePoint now) {
    return admission_.postpone_batch(batch, now);
  }
  void serve_postponed_batches(TimePoint read_time, const AdmissionController::BatchHandler& handle_batch) {
    admission_.serve_postponed_batches(read_time, handle_batch);
  }
  bool has_postponed_batches() const { return admission_.has_postponed_batches(); }
  /// Authenticates one datagram of `batch`, and handles it now or in finish_batch. `queue_delay` is the time
  /// that it waited behind other work. Consecutive datagrams of a connection share a reply.
  void handle_data(ByteView datagram, const ReceivedBatch& batch, Duration queue_delay, TimePoint now);
  /// Follows the last handle_data of `batch`, with the same arguments.
  void finish_batch(const ReceivedBatch& batch, Duration queue_delay, TimePoint now);
  void end_reply() { replies_.end_reply(); }

  /// Sends deferred replies, ends the open reply and runs timers. Every datagram that arrived before
  /// `receive_horizon` has been handled. Returns whether there was work.
  bool run_pending_work(TimePoint receive_horizon);
  TimePoint get_next_deadline() const;

  ReplyMailbox& get_mailbox() { return *mailbox_; }
  void send_withheld_responses(ResponseGroupId group_id) { withheld_responses_.queue_group(group_id); }
  Duration get_batch_delay() const { return batch_delay_.get_delay(); }

  void start_drain();
  bool is_drained() const;
  void handle_key_change();
  void list_connections(std::vector<ConnectionInfo>& output);

 private:
  void handle_packet(const PacketStage::Packet& packet, TimePoint arrival_time, Duration queue_delay,
                     TimePoint now);
  /// Opens the reply to `connection`, whose packet `packet_number` has `header`.
  void prepare_reply(ServerConnection& connection, const ClientHeader& header, std::uint64_t packet_number,
                     Duration queue_delay, TimePoint now);
  /// Challenges the source of `batch`, from which the authentic `datagram` came, if that is the newest.
  void challenge_path(ServerConnection& connection, ByteView datagram, const ReceivedBatch& batch);
  void schedule_retirement_notices();
  void send_retirement_notices(TimePoint now);

  CoreContext& context_;
  std::shared_ptr<ReplyMailbox> mailbox_;
  ServerMemory memory_;
  ConnectionTable connections_;
  BatchDelayController batch_delay_;
  ReplyWriter replies_;
  AdmissionController admission_;
  TimePoint notice_time_ = TimePoint::max();
  Duration notice_interval_{};
  WithheldResponses withheld_responses_;
  DrainMonitor drain_monitor_;
  CallDispatcher dispatcher_;
  PacketStage stage_;
};

}  // namespace crpc::detail
