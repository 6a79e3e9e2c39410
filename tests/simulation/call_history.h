#pragma once

#include <deque>
#include <optional>
#include <set>

#include "simulation/cluster.h"

namespace crpc::simulation {

/// A request starts with the index of its call. A request too short for that is identified by a method
/// that no other call uses.
inline constexpr std::size_t kCallIndexBytes = 4;
inline constexpr MethodId kMainMethod = 1;
inline constexpr MethodId kUnregisteredMethod = 2;
inline constexpr MethodId kFirstShortMethod = 250;
inline constexpr MethodId kShortMethodCount = 8;
inline constexpr std::size_t kMinMetadataBytes = 4;
inline constexpr std::size_t kMaxPayloadBytes = std::size_t{2} << 20;

/// One endpoint of one process.
struct Process {
  Machine* machine = nullptr;
  std::uint32_t generation = 0;
  Endpoint* endpoint = nullptr;

  bool is_alive() const { return generation == machine->generation; }
};

struct SessionRecord {
  std::size_t index = 0;
  Process client;
  Machine* server = nullptr;
  SessionOptions options;
  /// Empty once the application has released the session.
  Session handle;
  std::uint64_t peer_id = 0;
  bool is_closed = false;
  /// Random actions do not use the session.
  bool is_exclusive = false;
  /// The server process that first executed a call of this session.
  std::optional<std::uint32_t> server_generation;
};

enum class Answer : std::uint8_t { kRespond, kFail, kRefuse, kReportUnknown, kThrow, kDrop };
enum class Dispatch : std::uint8_t {
  kInline,
  kEndpointTask,
  kExternalTask,
  kNestedCall,
  kWithheld,
  kHeld,
  kAfterCallChain
};

struct CallPlan {
  MethodId method = kMainMethod;
  std::size_t request_bytes = kCallIndexBytes;
  std::size_t response_bytes = 0;
  /// Encoded: zero, or at least kMinMetadataBytes.
  std::size_t metadata_bytes = 0;
  Answer answer = Answer::kRespond;
  Dispatch dispatch = Dispatch::kInline;
  Duration handler_delay{};
  Duration handler_cpu_time{};
  bool expects_resolution = false;
};

struct Outcome {
  Status status;
  Execution execution;
};

struct CallRecord {
  std::uint32_t index = 0;
  SessionRecord* session = nullptr;
  CallPlan plan;
  /// On the client's clock.
  TimePoint deadline;
  /// On the client's clock.
  TimePoint submit_time;
  CallId id = 0;
  bool is_cancelled = false;
  /// The server process that issued the connection on which the request was transmitted.
  std::optional<std::uint32_t> addressed_generation;
  /// The key of that connection.
  std::vector<detail::KeyId> offered_key_ids{};
  bool has_run = false;
  bool is_answered = false;
  bool is_declared_not_executed = false;
  std::optional<Outcome> completion;
  std::optional<Outcome> resolution;

  bool is_refused_by_handler() const { return is_answered && plan.answer == Answer::kRefuse; }
  bool is_unknown_to_handler() const { return is_answered && plan.answer == Answer::kReportUnknown; }
  bool is_aborted() const {
    if (is_answered) return plan.answer == Answer::kThrow || plan.answer == Answer::kDrop;
    // A thread that exits discards its tasks, and the next one reports the calls that they held.
    const Machine& server = *session->server;
    return has_run && server.options.thread_count > 1 && addressed_generation &&
           server.exited_generations.contains(*addressed_generation);
  }
  bool is_resolution_pending() const {
    return plan.expects_resolution && completion && completion->execution == Execution::kUnknown &&
           !resolution;
  }
  bool waits_for_ready() const { return index % 2 == 0; }
  bool is_finished() const { return completion && !is_resolution_pending(); }
};

/// Records what applications submit, run and receive, and checks each event against the earlier ones.
class CallHistory {
 public:
  explicit CallHistory(Cluster& cluster) : cluster_(cluster) {}

  CallRecord& add_call(SessionRecord& session, CallPlan plan, TimePoint deadline);
  /// `request_prefix` is the request or its first fragment. Records a violation and returns null if no
  /// call matches.
  CallRecord* find_call(MethodId method, ByteView request_prefix);
  std::deque<CallRecord>& get_calls() { return calls_; }
  /// Returns the first call that lacks its completion or resolution, or null.
  const CallRecord* find_unfinished_call();

  static Buffer build_request(const CallRecord& call);
  static Metadata build_metadata(const CallRecord& call);
  static ByteView get_response(const CallRecord& call);
  static std::string get_error_text(const CallRecord& call);

  /// The request of `call`, or a byte range of it, is being sent with `method` and the time `budget`.
  void check_transmission(const CallRecord& call, MethodId method, Duration budget);
  void record_execution(CallRecord& call, const Process& server, const ServerCall& server_call);
  void check_request(const CallRecord& call, ByteView request, ByteView metadata);
  void check_response(const CallRecord& call, const CallResult& result);
  /// The server, or the client, has stated that `call` was not executed.
  void record_refusal(CallRecord& call);
  void record_completion(CallRecord& call, const CallResult& result);
  void record_resolution(CallRecord& call, const CallResult& result);
  /// True if the server may replace the large response to `call` by a failure, because its deadline has
  /// passed at the simulation's `time`.
  bool may_response_expire(const CallRecord& call, TimePoint time) const;

 private:
  void check_completion_time(const CallRecord& call, const CallResult& result);
  void check_execution(CallRecord& call, const CallResult& result);
  bool may_lose_connection(const CallRecord& call) const;
  bool is_overtaken_by_key_rotation(const CallRecord& call) const;
  bool is_status_justified(const CallRecord& call, const CallResult& result) const;

  Cluster& cluster_;
  std::deque<CallRecord> calls_;
  std::vector<std::uint32_t> short_call_indices_;
  std::size_t finished_prefix_count_ = 0;
};

}  // namespace crpc::simulation
