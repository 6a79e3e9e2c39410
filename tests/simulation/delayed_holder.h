#pragma once

#include <functional>
#include <map>

#include "core/server/call_holder.h"
#include "simulation/call_history.h"

namespace crpc::simulation {

/// Holds the calls of one socket for the delays of their plans, so it answers them in any order. It checks
/// what the core reports of their connections.
class DelayedHolder final : public detail::CallHolder, public std::enable_shared_from_this<DelayedHolder> {
 public:
  using AnswerFunction = std::function<void(CallRecord&, ServerCall&)>;

  DelayedHolder(Cluster& cluster, detail::HeldCalls& socket, double abort_probability,
                AnswerFunction answer_call)
      : cluster_(cluster),
        socket_(socket),
        abort_probability_(abort_probability),
        answer_call_(std::move(answer_call)) {}

  void hold_call(CallRecord& call, ServerCall& server_call);

  void finish_batch() override;
  void send_answers() override;
  void handle_connection_end(std::uint64_t connection_id, bool is_final,
                             std::uint64_t acknowledged_sequence) override;

 private:
  struct HeldCall {
    detail::HeldCallId id;
    CallRecord* record;
  };
  struct Connection {
    std::uint64_t acknowledged_sequence = 0;
    /// By sequence.
    std::map<std::uint64_t, const CallRecord*> unacknowledged_calls;
    bool has_ended = false;
  };

  Cluster& cluster_;
  detail::HeldCalls& socket_;
  double abort_probability_;
  AnswerFunction answer_call_;
  std::vector<HeldCall> new_calls_;
  std::vector<HeldCall> due_calls_;
  std::map<std::uint64_t, Connection> connections_;
};

}  // namespace crpc::simulation
