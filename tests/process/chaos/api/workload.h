#pragma once

#include <functional>
#include <mutex>
#include <random>

#include "api/process.h"

namespace chaos {

enum class Style : std::uint8_t { kCallback, kPinned, kRetrying, kAwaited, kBlocking, kStream };

struct Profile {
  Style style;
  std::uint32_t slot_count;  ///< Zero selects the default, which grows to 1,024.
  int depth;
  std::uint32_t max_message_bytes;
  std::uint32_t max_handler_us;
  std::vector<Method> methods;
  /// During an overload it ignores `depth` and has slow callbacks, so the client's thread is the limit.
  bool floods_client = false;
  /// It asks for no resolutions, so a server may discard its large responses after their deadlines.
  bool is_untracked = false;
  /// A success issues further calls, and may cancel one or replace the session, on the endpoint's thread.
  /// After `queue_full`, the workload waits for notify_on_capacity.
  bool is_reentrant = false;
};

/// What the workloads of a process share.
struct ClientContext : ProcessOptions {
  bool has_backlog_profiles = false;
  /// Zero selects the default.
  int give_up_seconds = 0;
  ApiCall* records = nullptr;
  ClientProgress* progress = nullptr;
  std::vector<crpc::MutableServerName> shard_names;
  std::function<crpc::Session(const crpc::ServerName&, const crpc::SessionOptions&)> open_session;
  std::atomic<bool>
      abandons_calls;  ///< Short timeouts, cancellations, closed sessions and superseded streams.
  std::atomic<bool> overloads;
  /// A success on any server of the shard counts, and no session is replaced, which could hide a blocked one.
  std::atomic<bool> must_recover_while_hung;
  /// No call waits for a task of one server thread, and none is cancelled.
  std::atomic<bool> is_inline_only;
  /// By shard: the handler of this client's stream hangs, and the stream's successors wait for it.
  std::array<std::atomic<bool>, kShardCount> has_hung_stream;
  std::array<std::atomic<bool>, kShardCount> has_reversed_addresses;
  std::atomic<std::int64_t> unresolved_count;
  std::atomic<std::uint16_t> session_count;
};

/// Issues and records the calls of one profile to one shard.
class Workload {
 public:
  Workload(ClientContext& context, Profile profile, std::uint8_t shard_index, std::size_t index);

  bool needs_thread() const { return profile_.style == Style::kBlocking || profile_.floods_client; }
  /// Returns the submit time of the latest successful call.
  std::int64_t get_success_time() const { return success_time_; }
  bool can_succeed() const {
    return profile_.style != Style::kStream || !context_.has_hung_stream.at(shard_index_);
  }
  void issue_calls();

 private:
  bool has_one_address() const {
    return profile_.style == Style::kPinned || profile_.style == Style::kAwaited;
  }
  void replace_session();
  /// Returns true until the session has reported capacity after a `queue_full`.
  bool await_capacity();
  /// Returns the id of a new record, whose submit time is now.
  std::uint64_t record_submission(Method method, std::uint16_t session_id, crpc::TimePoint deadline);
  void issue_batch();
  void issue_call(Method method);
  crpc::Task<> await_call(Method method, RequestHeader header, crpc::Buffer request,
                          crpc::CallOptions options);
  crpc::Task<> write_stream(crpc::Session session, std::uint64_t seed);
  void record_result(std::uint64_t call_id, crpc::Status status, crpc::Execution execution,
                     std::string_view message);
  void verify_response(const RequestHeader& header, const crpc::CallResult& result);
  void record_success(const ApiCall& record);
  void record_completion(const RequestHeader& header, const crpc::CallResult& result);
  void record_resolution(const RequestHeader& header, const crpc::CallResult& result);
  std::uint32_t draw_integer(std::uint64_t limit) { return static_cast<std::uint32_t>(random_() % limit); }

  ClientContext& context_;
  Profile profile_;
  std::uint8_t shard_index_;
  std::uint8_t index_;
  /// Serializes issue_calls, and guards the members up to `last_call_id_`. Session::call may run a callback.
  std::recursive_mutex mutex_;
  bool is_issuing_ = false;
  std::mt19937_64 random_;
  crpc::Session session_;
  std::uint16_t session_id_ = 0;
  crpc::CallId last_call_id_{};
  std::atomic<int> pending_count_;
  std::atomic<bool> is_pin_broken_;
  std::atomic<bool> was_queue_full_;
  std::atomic<bool> is_awaiting_capacity_;
  std::atomic<std::int64_t> success_time_;
  std::array<std::atomic<int>, 32> error_counts_{};
};

}  // namespace chaos
