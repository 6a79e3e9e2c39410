#pragma once

#include <optional>

#include "core/client/call_table.h"
#include "core/client/path.h"

namespace crpc::detail {

/// The calls that hold slots on one established connection, and what each must send next. It applies the
/// server's frames and the path's loss verdicts; DatagramBuilder transmits the result.
class CallExchange {
 public:
  CallExchange(CoreContext& context, CallTable& calls, Peer& peer, const ClientConnection& connection,
               std::uint64_t connection_id, const Channel& channel, Path& path)
      : context_(context),
        calls_(calls),
        peer_(peer),
        connection_(connection),
        connection_id_(connection_id),
        channel_(channel),
        path_(path) {}

  /// Returns the call of this connection that `key` names, or null.
  Call* find_call(const CallKey& key) const {
    Call* call = peer_.find_slot_holder(key);
    return call != nullptr && call->sequence == key.sequence && call->connection == &connection_ ? call
                                                                                                 : nullptr;
  }
  /// Returns the call that still waits for the effect of `item`, or null.
  Call* find_unanswered_call(const SentItem& item) const;

  /// Handles well-formed frames, after the path has handled their echo. Runs callbacks.
  void handle_frames(ByteView frames, TimePoint now);
  /// Schedules again what the path considers lost.
  void detect_losses(TimePoint receive_horizon);
  /// Queries each waiting call whose poll time has passed.
  void poll_waiting_calls(TimePoint receive_horizon);
  TimePoint get_poll_time() const { return waiting_calls_.empty() ? TimePoint::max() : poll_time_; }

  void start_push(Call& call);
  /// Call it before a call ends early. Its fragments in flight then keep their credits until their
  /// packets are echoed: an answer to the call proves nothing, because it may predate them.
  void hold_fragment_credits(Call& call);
  /// Schedules a POLL, or a CANCEL if the call is completed.
  void query_call(Call& call);
  /// Schedules the acknowledgement of a response of `response_bytes`.
  void release_response(const Call& call, std::size_t response_bytes, TimePoint now);
  /// True if a later request on the slot acknowledges the response implicitly.
  bool is_release_implied(const CallKey& key) const;

  /// Returns how many fragments to pull with a request for `method`: as many as its latest response
  /// needed, if that was short. This saves a round trip for responses of a few datagrams.
  std::uint32_t predict_pull_count(MethodId method) const {
    return method == predicted_method_ ? predicted_pull_count_ : 0;
  }
  /// Returns the smoothed size of the frame that answers a request.
  std::size_t get_expected_answer_bytes() const { return scaled_answer_bytes_ / kAnswerBytesScale; }

  /// Calls that need their request again, a POLL or a CANCEL, according to their state.
  RingQueue<CallKey> resend_queue;
  RingQueue<CallKey> release_queue;
  /// When releases leave even without a call to carry them.
  TimePoint release_time = TimePoint::max();
  IntrusiveList<Transfer, TransferTag> transfers;

 private:
  static constexpr std::size_t kAnswerBytesScale = 16;

  void handle_frame(Call& call, const ResponseFrame& frame, TimePoint now);
  void handle_frame(Call& call, const FailureFrame& frame, TimePoint now);
  void handle_frame(Call& call, const RefusalFrame& frame, TimePoint now);
  void handle_frame(Call& call, const PendingFrame& frame, TimePoint now);
  void handle_frame(Call& call, const FragmentFrame& frame, TimePoint now);
  static void handle_frame(Call& call, const TimingFrame& frame, TimePoint now);

  bool has_unechoed_fragments(const Call& call) const {
    return call.extras != nullptr && call.extras->awaited_packet_number > path_.get_highest_echoed();
  }
  /// Records that the handler of `call` has answered with a first frame of `answer_bytes`.
  void record_answer(const Call& call, std::size_t answer_bytes, TimePoint now);
  void start_pull(Call& call, std::size_t message_bytes);
  void start_transfer(Call& call, CallState state, FragmentRange fragments);
  // GCC assembles an optional<uint32_t> on the stack, and stalls on loading it.
  std::optional<std::size_t> settle_item(const SentItem& item, bool is_received, bool is_overdue);
  std::optional<std::size_t> settle_fragments(Call& call, const SentItem& item, bool is_received,
                                              bool is_overdue);

  CoreContext& context_;
  CallTable& calls_;
  Peer& peer_;
  const ClientConnection& connection_;
  std::uint64_t connection_id_;
  const Channel& channel_;
  Path& path_;

  MethodId predicted_method_ = 0;
  std::uint32_t predicted_pull_count_ = 0;
  CallList waiting_calls_;
  TimePoint poll_time_;
  /// The typical time from PENDING to the answer.
  Duration deferred_time_{};
  std::size_t scaled_answer_bytes_ = 0;
};

}  // namespace crpc::detail
