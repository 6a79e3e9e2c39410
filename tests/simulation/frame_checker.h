#pragma once

#include <map>

#include "simulation/credit_checker.h"
#include "wire/frames.h"

namespace crpc::simulation {

/// Checks the headers and frames of one connection: call identity, the watermark, the sequence window,
/// releases, outcomes and acks.
class FrameChecker {
 public:
  FrameChecker(Cluster& cluster, CallHistory& history, CreditChecker& credits, std::size_t connection_index,
               std::uint32_t server_generation, detail::KeyId key_id)
      : cluster_(cluster),
        history_(history),
        credits_(credits),
        connection_index_(connection_index),
        server_generation_(server_generation),
        offered_key_ids_{key_id} {}

  // Each `plaintext` is well-formed.
  void check_client_packet(std::uint64_t packet_number, ByteView plaintext);
  void check_server_packet(ByteView plaintext, TimePoint departure_time);
  /// A packet of the server has reached the client.
  void record_delivered_packet(ByteView plaintext);

 private:
  struct TransmittedCall : CreditHolder {
    std::uint32_t session_index = 0;
    /// Set once the request has been sent as an entry of a run.
    bool has_entry = false;
    bool has_pulled = false;
    /// Set once the client has received that the side table has the call.
    bool is_in_side_table = false;
    /// How often the server has sent the state or the outcome of the call.
    std::uint32_t answer_count = 0;
    /// The kind of the outcome that the server has sent and, unless that is a response, its payload.
    std::optional<std::pair<detail::AnswerKind, std::string>> outcome;
    /// The response bytes that the client has asked for and the server has not sent.
    std::size_t granted_bytes = 0;
  };

  /// A frame that the server must answer before it acknowledges the packet.
  struct Query {
    std::uint64_t sequence;
    /// TransmittedCall::answer_count when the frame was sent.
    std::uint32_t answer_count;
    bool is_push;
  };

  // Frames of the client.
  void check_frame(const detail::RequestsFrame& frame);
  void check_frame(const detail::PushFrame& frame);
  void check_frame(const detail::PullFrame& frame);
  void check_frame(const detail::CancelFrame& frame);
  void check_frame(const detail::ReleaseFrame& frame);
  void check_frame(const detail::KeyOfferFrame& frame);
  /// Ignores a frame that names no call.
  template <class Frame>
  void check_frame(const Frame& frame) {
    static_assert(
        !requires { frame.sequence; } && !requires { frame.first_sequence; });
  }

  /// Each of these three records a violation and returns null if no call matches.
  TransmittedCall* find_call(std::uint64_t sequence);
  TransmittedCall* add_call(std::uint64_t sequence, std::uint32_t session_index, MethodId method,
                            ByteView request_prefix);
  TransmittedCall* check_request(std::uint64_t sequence, std::uint32_t session_index,
                                 const detail::CallParameters& parameters, ByteView request_prefix);
  void check_session(TransmittedCall& call, std::uint32_t session_index);
  void update_fragment_bytes(const detail::ClientHeader& header, std::size_t plaintext_bytes);
  void check_watermark(std::uint64_t watermark);

  void check_answer(std::uint64_t sequence, detail::AnswerKind kind, ByteView payload);
  void check_data(const detail::DataFrame& frame);
  void check_ack(const detail::AckHeader& ack);
  void record_delivered_answer(std::uint64_t sequence, detail::AnswerKind kind);

  Cluster& cluster_;
  CallHistory& history_;
  CreditChecker& credits_;
  std::size_t connection_index_;
  std::uint32_t server_generation_;
  /// Of the latest KEY_OFFER, or else of the handshake.
  std::vector<detail::KeyId> offered_key_ids_;
  /// By sequence.
  std::map<std::uint64_t, TransmittedCall> calls_;
  /// By the number of their packet, until the server acknowledges it.
  std::multimap<std::uint64_t, Query> queries_;

  // Of the latest client packet.
  std::uint64_t packet_number_ = 0;
  std::uint64_t watermark_ = 0;
  /// Of the server's latest packet.
  TimePoint departure_time_;
  std::size_t pull_fragment_bytes_ = 0;

  std::size_t max_pull_fragment_bytes_ = 0;
  std::size_t push_fragment_bytes_ = 0;
  unsigned sent_window_order_ = detail::kInitialWindowOrder;
  unsigned delivered_window_order_ = detail::kInitialWindowOrder;
};

}  // namespace crpc::simulation
