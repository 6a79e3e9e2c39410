#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "crpc/replication/sharded_session.h"
#include "load/deadline_queue.h"
#include "load/endpoint_poller.h"
#include "load/history_writer.h"
#include "load/load_command.h"
#include "load/load_results.h"
#include "load/lookahead.h"
#include "workload/arrival_schedule.h"
#include "workload/bulk.h"

namespace ledger {

/// What the load threads of a process share.
struct LoadContext {
  LoadCommand command;
  crpc::EndpointOptions endpoint_options;
  crpc::SessionOptions session_options;
  /// Either the servers, or the seeds of a replicated service.
  std::vector<crpc::ServerName> servers;
  std::optional<crpc::ServerName> seeds;
  std::vector<BulkRequest> bulk_requests;
  std::unique_ptr<HistoryFile> history;
  std::unique_ptr<HistoryFile> resolutions;
  std::atomic<bool> is_interrupted{false};
};

/// One thread's share of the load: its endpoints, their sessions and the calls on them.
class LoadThread {
 public:
  /// Opens the endpoints and sessions. Throws crpc::Error.
  LoadThread(const LoadContext& context, std::uint32_t thread_index);
  LoadThread(const LoadThread&) = delete;
  LoadThread& operator=(const LoadThread&) = delete;
  ~LoadThread();

  /// Makes one ping call on every session, and skips a server after it fails one. A ping that times out while
  /// others succeed is repeated, because it has waited for their handshakes.
  void connect_sessions();
  /// Polls for up to 1 ms without issuing calls.
  void poll_idle();
  /// Runs the warm-up from `start_time` and the measured interval, and waits for the remaining calls.
  void generate_load(crpc::TimePoint start_time);

  const LoadResults& get_results() const { return results_; }

 private:
  struct SessionEntry {
    crpc::Session session;
    LoadThread* thread;
    std::uint32_t endpoint_index;
    std::uint32_t server_index;
  };
  /// The completion callback of a small call, sized to avoid an allocation.
  struct PendingCall {
    SessionEntry* entry;
    Request request;
    crpc::TimePoint arrival_time;
    std::uint32_t request_bytes;
    /// From arrival_time to submission, in units of 16 ns.
    std::uint32_t issue_delay;

    void operator()(const crpc::CallResult& result) const { entry->thread->complete_call(*this, result); }
  };
  static_assert(sizeof(PendingCall) <= crpc::CallCallback::kInlineBytes);
  struct Arrival {
    SessionEntry* entry;
    /// To the next arrival, with a mean of 1.
    double interval;
  };
  /// A closed-loop call that is issued from the event loop: the first one, or the one after an error.
  struct DelayedCall {
    crpc::TimePoint due_time;
    SessionEntry* entry;
    bool is_bulk;
  };

  std::vector<SessionEntry> open_sessions(std::uint32_t count_per_connection);
  crpc::Endpoint& get_endpoint(const SessionEntry& entry) {
    return poller_.get_endpoint(command_.shares_sockets ? 0 : entry.endpoint_index);
  }
  /// `fetches_map` blocks for the shard map. An endpoint that never had it asks the seeds for each shard.
  crpc::replication::ShardedSession open_sharded_session(const SessionEntry& entry, bool fetches_map);
  void reopen_session(SessionEntry& entry);
  SessionEntry& draw_session(std::vector<SessionEntry>& entries, std::uint32_t endpoint_index);
  /// Also starts to load the sessions.
  void draw_arrivals(std::span<Arrival> arrivals);
  void generate_calls(std::span<GeneratedCall> calls);
  SessionEntry& draw_bulk_session(std::uint32_t endpoint_index);
  std::uint32_t draw_endpoint_index() { return random_.draw_below(endpoint_count_); }

  void start_arrivals(crpc::TimePoint start_time);
  void run_until(crpc::TimePoint time);
  /// Issues what is due and polls. Returns the time after that.
  crpc::TimePoint run_iteration(crpc::TimePoint now, crpc::TimePoint wake_time);
  /// As EndpointPoller::poll_next_endpoint, but an endpoint with an overdue small call goes first.
  bool poll_next_endpoint(crpc::TimePoint now, crpc::TimePoint wake_time);
  /// Issues a bounded number of the calls that are due, and updates next_arrival_time_.
  /// Returns the number of arrivals.
  int issue_due_calls(crpc::TimePoint now);
  void issue_wave_call(crpc::TimePoint now);
  void delay_call(SessionEntry& entry, crpc::TimePoint due_time, bool is_bulk);
  void finish_calls();

  void issue_call(SessionEntry& entry, crpc::TimePoint arrival_time);
  void complete_call(const PendingCall& call, const crpc::CallResult& result);
  /// The part of complete_call for an error, or with a history.
  void record_details(const PendingCall& call, const crpc::CallResult& result, std::string_view status,
                      crpc::TimePoint now);
  void resolve_call(std::uint64_t call_id, const crpc::CallResult& result);
  /// Returns the payload bytes of the call.
  std::uint64_t issue_bulk(SessionEntry& entry, crpc::TimePoint arrival_time);

  const LoadContext& context_;
  const LoadCommand& command_;
  std::uint32_t endpoint_count_;
  RequestGenerator generator_;
  Random random_;
  MessageEncoder encoder_;
  crpc::CallOptions call_options_;
  std::uint64_t next_call_id_;
  const std::uint64_t first_call_id_ = next_call_id_;
  /// The small calls, if the thread has more than one socket.
  std::optional<DeadlineQueue> deadlines_;
  std::size_t next_bulk_index_;
  std::uint64_t unresolved_count_ = 0;
  /// With calls_per_session: the successes that the thread still needs, and each session's further calls.
  std::uint64_t remaining_call_count_ = 0;
  std::vector<std::uint32_t> unissued_counts_;
  /// Small calls that have completed in the current iteration.
  std::int64_t completion_count_ = 0;

  Lookahead<GeneratedCall> next_calls_;
  Lookahead<Arrival> next_arrivals_;
  ArrivalSchedule call_schedule_;
  ArrivalSchedule bulk_schedule_;
  ArrivalSchedule churn_schedule_;
  crpc::TimePoint wave_time_ = crpc::TimePoint::max();
  std::uint64_t wave_call_index_ = 0;
  std::deque<DelayedCall> delayed_calls_;
  crpc::TimePoint next_arrival_time_ = crpc::TimePoint::max();
  /// No call arrives at or after this time.
  crpc::TimePoint end_time_;
  crpc::Duration busy_time_{};

  LoadResults results_;
  HistoryWriter history_;
  HistoryWriter resolutions_;
  EndpointPoller poller_;
  /// Both are ordered by endpoint, then server. Without separate bulk sessions the second is empty.
  std::vector<SessionEntry> sessions_;
  std::vector<SessionEntry> bulk_sessions_;
};

}  // namespace ledger
