#pragma once

#include "core/congestion/batch_delay_controller.h"
#include "core/core_context.h"
#include "core/server/connection_table.h"
#include "core/server/saturation_detector.h"

namespace crpc::detail {

/// Writes the server's datagrams to one connection at a time, each with its ack header.
class ReplyWriter {
 public:
  ReplyWriter(CoreContext& context, ServerMemory& memory, const ConnectionTable& connections,
              const BatchDelayController& batch_delay)
      : context_(context),
        writer_(context.writer),
        memory_(memory),
        connections_(connections),
        batch_delay_(batch_delay) {}

  /// Returns the connection whose reply is open, or null.
  ServerConnection* get_connection() const { return connection_; }
  /// Ends the open reply, if any, and starts one to `connection`.
  void begin_reply(ServerConnection& connection);
  /// Sends the open reply. If that would only say PENDING, or is a delayable ack, it first waits briefly for
  /// the handlers or the next packet, so that one datagram replaces two.
  void end_reply();
  void set_ack_delayable(bool is_delayable) { is_ack_delayable_ = is_delayable; }
  /// As end_reply, without the wait. The ack stays behind if it waits for held calls.
  void send_reply();
  /// Precedes the frames of packet `number`. If one ack cannot cover that packet together with the others of
  /// the open reply, theirs leaves first.
  void prepare_ack(std::uint64_t number) {
    if (connection_->unacked_packet_count >= AckQueue::kMaxAckedPackets ||
        number - first_unacked_number_ >= kAckMaskBits) [[unlikely]]
      move_ack_range(number);
  }
  /// True if the current datagram of the open reply has more than its ack header.
  bool has_frames() const { return writer_.get_used_bytes() > sizeof(AckHeader); }
  /// True if the open reply has filled a GSO batch, which has left.
  bool has_sent_batch() const { return has_sent_batch_; }
  /// Tells the client that `connection` has ended. No reply is open afterwards.
  void send_close(ServerConnection& connection);
  /// Charges the time since `start_time` to the connection of the open reply, if there is one.
  void record_work(TimePoint start_time) {
    if (connection_ != nullptr)
      saturation_.record_work(connection_->id, start_time, context_.clock->get_time());
  }
  /// Sends the held replies whose time has come.
  void release_held_replies(TimePoint now);
  TimePoint get_release_time() const {
    return held_replies_.empty() ? TimePoint::max() : held_replies_.front().release_time;
  }

  /// Writes the first answer to a call, and retains it in the window. `payload` is a small message.
  void write_new_answer(std::uint64_t sequence, AnswerKind kind, ByteView payload) {
    write_entry(RunType::kNewAnswers, sequence, kind, payload);
  }
  /// Returns the rest of the datagram if a new answer to `sequence` would continue the open run, or else
  /// nothing.
  std::span<std::byte> get_run_space(std::uint64_t sequence) const {
    return {writer_.get_cursor(),
            next_run_key_ == make_run_key(RunType::kNewAnswers, sequence) ? writer_.get_free_bytes() : 0};
  }
  /// As write_new_answer for a response that already follows the AnswerEntry at the start of get_run_space.
  void commit_response(std::size_t response_bytes) {
    ++next_run_key_;
    new (writer_.append_bytes(sizeof(AnswerEntry) + response_bytes)) AnswerEntry{response_bytes};
  }
  /// Returns the bytes of new answers that ServerMemory does not count yet.
  std::size_t get_unretained_bytes() const {
    return run_ != nullptr ? get_run_bytes() + SequenceWindow::kBlockOverheadBytes : 0;
  }
  /// Makes the new answers so far visible in the window.
  void end_run();

  /// Reports a call whose handler has just deferred it.
  void write_deferral(SideEntry& entry, bool is_new_call);
  /// Reports the state or the outcome of a call in the side table.
  /// With `is_polled`, it sends only the first bytes of a large response, of which the client may already
  /// know.
  void write_side_entry(SideEntry& entry, bool is_polled = false);
  /// As write_side_entry for a small answer. In an incast it joins the held reply while other calls of the
  /// connection run, because a datagram for each would waste a quarter of the link.
  void write_late_answer(SideEntry& entry);
  /// Repeats what the connection records about `sequence`, if anything.
  void repeat_answer(std::uint64_t sequence);
  /// As repeat_answer. If the call is still running, its answer will leave twice, unless the flow is
  /// cwnd-limited.
  void answer_repeated_request(std::uint64_t sequence);
  /// `rate` is in bytes per second. Zero pauses the transfer of `sequence`.
  void write_grant(std::uint64_t sequence, double rate) {
    const std::uint8_t rate_code = rate > 0 ? encode_rate(rate * 1e-6) : 0;
    write_entry(RunType::kRepeatedAnswers, sequence, AnswerKind::kGrant, get_layout_bytes(rate_code));
  }
  /// Writes the bytes of `range` that `response` has.
  void write_range(std::uint64_t sequence, const MessageView& response, Range range, bool is_in_window);
  void write_key_choice(const KeyChoiceFrame& choice) {
    reserve_bytes(kFrameBytes<KeyChoiceFrame>);
    writer_.append_frame<KeyChoiceFrame>(choice);
  }
  /// Answers a POLL.
  void repeat_outcomes(std::uint64_t max_packet_number);

  void write_method_alias(MethodId method, std::uint16_t alias) {
    reserve_bytes(kFrameBytes<MethodAliasFrame>);
    writer_.append_frame<MethodAliasFrame>(method, alias);
  }

  /// Answers `probe` with a batch of its own, after what the open reply has so far.
  void send_mtu_reply(const MtuProbeFrame& probe);
  /// Sends `token` on the path of `batch`. No reply is open.
  void send_path_challenge(ServerConnection& connection, const ReceivedBatch& batch, std::uint64_t token);
  /// Draws a packet from the client, with a challenge of its current path. No reply is open afterwards.
  void request_packet(ServerConnection& connection);

  Refusal describe_refusal(RefusalReason reason) const;

 private:
  enum class RunType : std::uint64_t { kNewAnswers, kRepeatedAnswers, kOutcomes };

  struct HeldReply {
    std::uint64_t connection_id;
    /// The connection's next packet number at the start of the hold. Any later reply has ended the hold.
    std::uint64_t packet_number;
    TimePoint release_time;
  };

  static constexpr std::uint64_t kNoRun = ~std::uint64_t{0};
  static constexpr std::uint64_t kAckMaskBits = 64;

  static std::uint64_t make_run_key(RunType type, std::uint64_t sequence) {
    return (static_cast<std::uint64_t>(type) << 56) | sequence;
  }
  std::size_t get_run_bytes() const {
    return static_cast<std::size_t>(writer_.get_cursor() - reinterpret_cast<std::byte*>(run_ + 1));
  }

  void write_entry(RunType type, std::uint64_t sequence, AnswerKind kind, ByteView payload) {
    const std::size_t entry_bytes = sizeof(AnswerEntry) + payload.size();
    if (make_run_key(type, sequence) != next_run_key_ || entry_bytes > writer_.get_free_bytes()) [[unlikely]]
      begin_run(type, sequence, entry_bytes);
    next_run_key_ = make_run_key(type, sequence + 1);
    AnswerEntry::encode_entry(writer_.append_bytes(entry_bytes), kind, payload);
  }

  /// Returns how long the open reply may wait because its flow is one of an incast, or zero.
  Duration compute_incast_hold() const;
  void write_outcome(SideEntry& entry, bool is_polled);
  void begin_run(RunType type, std::uint64_t sequence, std::size_t entry_bytes);
  void begin_batch();
  /// Sends `token` to the present address of `connection`.
  void send_challenge(ServerConnection& connection, std::uint64_t token);
  /// Requires that no run is open.
  void begin_datagram();
  /// Ends the open run, and makes room for `byte_count` bytes, if need be in a new datagram.
  void reserve_bytes(std::size_t byte_count);
  /// Returns the batch delay for the class of the packet that the ack header names.
  Duration get_next_interval(bool is_bulk) const;
  void move_ack_range(std::uint64_t number);
  /// If the open reply only acknowledges pushes, completes its datagram and continues it in the same GSO
  /// batch, which saves both hosts a system call. Otherwise returns false.
  bool try_append_ack();
  /// True if the packets of the open reply arrived too late for the mask below the highest one.
  bool needs_late_ack() const {
    return connection_->channel.received_packets.get_highest() >= first_unacked_number_ + kAckMaskBits &&
           connection_->find_ack_queue() == nullptr;
  }
  /// Returns the ack of the open reply's packets, without their delay.
  PacketAck make_current_ack() const;
  /// Ends the reply with those of `acks` that are ready, after it has added `current_ack`. Returns false if
  /// there is nothing to send.
  bool write_queued_acks(AckQueue& acks, const PacketAck& current_ack, TimePoint now);
  /// True if the reply has the answers of all received packets.
  bool is_ack_complete() const {
    return connection_->side_table.unreported_entries.empty() && connection_->find_ack_queue() == nullptr;
  }
  /// Completes a datagram that is not the last of its reply.
  void write_intermediate_ack();
  void write_ack_header(const PacketAck& ack, TimePoint now);
  /// Starts the next datagram of the reply, after write_ack_header.
  void open_next_datagram();

  CoreContext& context_;
  BatchWriter& writer_;
  ServerMemory& memory_;
  const ConnectionTable& connections_;
  const BatchDelayController& batch_delay_;
  /// Of the whole server, as of the latest reply.
  LinkLoad link_load_{};
  ServerConnection* connection_ = nullptr;
  /// The lowest of the packets that the open reply must acknowledge.
  std::uint64_t first_unacked_number_ = 0;
  /// The open run, or null. OutcomesFrame has the same layout.
  AnswersFrame* run_ = nullptr;
  RunType run_type_ = RunType::kNewAnswers;
  /// make_run_key of the entry that would continue the open run.
  std::uint64_t next_run_key_ = kNoRun;
  bool has_deferral_ = false;
  bool is_ack_delayable_ = false;
  bool has_sent_batch_ = false;
  /// The open GSO batch may leave twice. It has no DATA, which the client's credits cover once, and no
  /// PENDING that the call's outcome could follow.
  bool is_repeatable_ = true;
  /// Of the latest header.
  std::uint8_t stated_window_order_ = 0;
  /// The reply was held before, or has an earlier datagram.
  bool must_send_ = false;
  RingQueue<HeldReply> held_replies_;
  SaturationDetector saturation_;
};

}  // namespace crpc::detail
