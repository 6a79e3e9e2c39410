#pragma once

#include <functional>
#include <vector>

#include "core/connection/handshake_responder.h"
#include "core/server/call_dispatcher.h"
#include "core/server/drain_monitor.h"
#include "core/server/thread_context.h"
#include "crpc/connection_info.h"

namespace crpc::detail {

/// The server half of an endpoint. It has no retransmission timer and no congestion state.
class ServerEngine {
 public:
  /// `group` is null unless the engine serves socket `socket_index` of a multi-threaded server.
  /// `wake_endpoint` is called from any thread that gives the engine work, also after destruction.
  ServerEngine(CoreContext& context, const std::shared_ptr<ServerGroup>& group, std::size_t socket_index,
               const std::function<void()>& wake_endpoint);
  ~ServerEngine();

  /// Leaves the unused part of the limits to the other sockets of the home thread.
  void return_leases() {
    memory_.return_lease();
    admission_.get_deferred_calls().return_lease();
  }

  void handle_hello(ByteView datagram, const ReceivedBatch& batch, TimePoint now) {
    handshakes_.handle_hello(datagram, batch, now);
  }
  /// Passes on the datagrams at `offset` of `batch` that are for one other socket, and returns their size.
  /// GRO merges the datagrams of one source port before the kernel steers them.
  std::size_t forward_datagrams(const ReceivedBatch& batch, std::size_t offset, TimePoint now) {
    return group_ != nullptr && find_socket(batch.bytes.subspan(offset)) != socket_index_
               ? forward_run(batch, offset, now)
               : 0;
  }
  bool has_forwarded_datagrams() const { return group_ != nullptr && !get_inbox().is_empty(); }
  /// Handles the HELLOs that other sockets have passed on, and returns the batches.
  std::vector<SocketInbox::StoredBatch> take_forwarded_datagrams(TimePoint now);
  /// Starts to load the connections that `batches` name.
  void prefetch_connections(std::span<const ReceivedBatch> batches) const;
  /// See AdmissionController.
  bool postpone_batch(const ReceivedBatch& batch, TimePoint now) {
    return admission_.postpone_batch(batch, now);
  }
  void serve_postponed_batches(TimePoint read_time, const AdmissionController::BatchHandler& handle_batch) {
    admission_.serve_postponed_batches(read_time, handle_batch);
  }
  void record_busy_time(Duration duration) { admission_.record_busy_time(duration); }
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

  HeldCalls& get_held_calls() { return dispatcher_.get_held_calls(); }
  ReplyMailbox& get_mailbox() { return *mailbox_; }
  std::size_t get_memory_bytes() const { return memory_.get_used_bytes(); }
  Duration get_batch_delay() const { return batch_delay_.get_delay(); }

  void start_drain();
  DrainState get_drain_state() const;
  void handle_key_change() { connections_.handle_key_change(); }
  void list_connections(std::vector<ConnectionInfo>& output);

 private:
  SocketInbox& get_inbox() const { return group_->get_inbox(socket_index_); }
  /// Returns the index of the socket that the first datagram of `bytes` is for.
  std::size_t find_socket(ByteView bytes) const {
    const auto* header = read_layout<DataHeader>(bytes);
    return header == nullptr || header->thread_index == socket_index_ ||
                   header->type != DatagramType::kClientData
               ? socket_index_
               : header->thread_index % group_->get_socket_count();
  }
  std::size_t forward_run(const ReceivedBatch& batch, std::size_t offset, TimePoint now);
  void handle_staged_packets(const ReceivedBatch& batch, Duration queue_delay, TimePoint now);
  /// Follows a batch that has pushed or pulled a byte range.
  void finish_transfer_batch(TimePoint start_time);
  void handle_packet(const PacketStage::Packet& packet, TimePoint arrival_time, Duration queue_delay,
                     TimePoint now);
  /// Opens the reply to `connection`, whose packet `packet_number` has `header`.
  void prepare_reply(ServerConnection& connection, const ClientHeader& header, std::uint64_t packet_number,
                     TimePoint now);
  /// Challenges the source of `batch`, from which the authentic `datagram` came, if that is the newest.
  void challenge_path(ServerConnection& connection, ByteView datagram, const ReceivedBatch& batch);
  void send_drain_notices();

  CoreContext& context_;
  std::shared_ptr<ServerGroup> group_;
  std::size_t socket_index_;
  std::shared_ptr<ReplyMailbox> mailbox_;
  ServerMemory memory_;
  ConnectionTable connections_;
  HandshakeResponder handshakes_{context_, connections_, group_.get(), socket_index_};
  BatchDelayController batch_delay_;
  ReplyWriter replies_;
  AdmissionController admission_;
  TimePoint notice_time_ = TimePoint::max();
  Duration notice_interval_{};
  /// The connections that the current round of drain notices has not reached.
  std::vector<std::uint64_t> drain_notice_ids_;
  DrainMonitor drain_monitor_;
  CallDispatcher dispatcher_;
};

}  // namespace crpc::detail
