#pragma once

#include <deque>

#include "simulation/call_history.h"

namespace crpc::simulation {

/// The application on every machine: random use of the public API, and handlers that follow a CallPlan.
class Workload {
 public:
  Workload(Cluster& cluster, CallHistory& history);

  void start_endpoint(Machine& machine, Endpoint& endpoint);
  /// Performs one action on a random process that is running.
  void run_random_action();
  /// Makes every process send one server an open-loop stream of slow calls or of large messages.
  void start_overload();
  /// Ends the actions and crashes inside callbacks and handlers.
  void stop_random_actions() { is_stopped_ = true; }

  SessionRecord& open_session(const Process& client, Machine& server, std::uint32_t min_slot_count = 1);
  CallRecord& submit_call(SessionRecord& session, const CallPlan& plan, CallOptions options,
                          std::function<void()> continuation = {});

  std::deque<SessionRecord>& get_sessions() { return sessions_; }
  const std::deque<Process>& get_processes() const { return processes_; }
  std::size_t get_capacity_waiter_count() const { return capacity_waiter_count_; }

 private:
  void run_action(const Process& process);
  void run_reentrant_action(SessionRecord& session);
  /// Submits more calls at once than a small sequence window holds, on the connection of `sibling`.
  void fill_window(const SessionRecord& sibling);
  /// Submits a call whose handler answers only after a chain of several windows of further calls.
  void start_long_call(const SessionRecord& sibling);
  void continue_call_chain(SessionRecord& session, std::uint32_t held_call_index, std::size_t batch_count);
  void release_held_answer(std::uint32_t call_index);
  void continue_overload(SessionRecord& session, const CallPlan& plan, Duration timeout, Duration interval,
                         std::size_t call_count);
  SessionRecord& draw_session(const Process& process);
  std::size_t draw_message_bytes(const SessionRecord& session);
  CallPlan draw_plan(const SessionRecord& session);
  CallOptions draw_call_options();
  void cancel_recent_call(const SessionRecord& session);
  void wait_for_capacity(SessionRecord& session);
  void handle_call(Process& server, ServerCall& server_call);
  /// Returns false if the endpoint does not withhold the response.
  bool withhold_response(Process& server, CallRecord& call, ServerCall& server_call);
  void check_deferral(const Process& server, const CallRecord& call);
  void consume_cpu_time(const Process& server, Duration duration);
  void answer_call(CallRecord& call, ServerCall& server_call);

  Cluster& cluster_;
  Random& random_;
  CallHistory& history_;
  std::deque<Process> processes_;
  std::deque<SessionRecord> sessions_;
  /// By the index of a call whose chain is running.
  std::map<std::uint32_t, std::function<void()>> held_answers_;
  std::map<std::pair<const Process*, ResponseGroupId>, std::vector<CallRecord*>> withheld_calls_;
  std::size_t capacity_waiter_count_ = 0;
  bool is_stopped_ = false;

  /// Each probability is zero in some seeds, so that no feature always masks another.
  double large_probability_ = random_.draw_value({0.0, 0.03, 0.1, 0.4});
  double deferral_probability_ = random_.draw_value({0.0, 0.2, 0.8});
  double withholding_probability_ = random_.draw_value({0.0, 0.0, 0.3, 0.95});
  double holding_probability_ = cluster_.holding_random.draw_value({0.0, 0.0, 0.3, 0.95});
  double abort_probability_ = cluster_.holding_random.draw_value({0.0, 0.0, 0.0, 0.01});
  double metadata_probability_ = random_.draw_value({0.0, 0.1, 0.7});
  double error_probability_ = random_.draw_value({0.0, 0.05, 0.3});
  double short_timeout_probability_ = random_.draw_value({0.0, 0.2, 0.8});
  double cancel_probability_ = random_.draw_value({0.0, 0.05, 0.3});
  double churn_probability_ = random_.draw_value({0.0, 0.03, 0.25});
  double reentrancy_probability_ = random_.draw_value({0.0, 0.1, 0.3});
  double window_action_probability_ = random_.draw_value({0.0, 0.0, 0.0, 0.03});
  double handler_crash_probability_ = random_.draw_value({0.0, 0.0, 0.0, 0.0, 0.02});
};

}  // namespace crpc::simulation
