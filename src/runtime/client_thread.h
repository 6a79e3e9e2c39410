#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "endpoint/call_source.h"
#include "runtime/endpoint_thread.h"
#include "runtime/intake_limit.h"
#include "runtime/record_ring.h"

namespace crpc::detail {

class ClientEngine;
struct ClientSession;

/// The endpoint thread's side of a Client's session.
struct SessionTarget {
  Session session;  ///< Opened on first use.
  ServerName server;
  SessionOptions options;
  bool is_closed = false;
};

/// An endpoint thread that takes calls from other threads through a ring. Public members are
/// thread-safe, and remain usable after the thread has ended.
class ClientThread final : public EndpointThread, private CallSource {
 public:
  ClientThread(const EndpointOptions& options, std::size_t ring_bytes);

  CallId submit_call(SessionTarget& target, const Submission& submission, const CallOptions& options,
                     CallCallback&& callback);
  /// Completes a call on the calling thread as not executed.
  CallId refuse_call(MethodId method, Status status, const ErrorText& error, CallCallback& callback);

  /// Runs `task` on the endpoint thread after every call submitted so far has reached the endpoint. It
  /// needs no space in the ring. The session is empty if no call has opened it. Returns false after
  /// request_stop.
  bool post_session_task(SessionTarget& target, std::function<void(SessionTarget&)> task);
  /// See SessionBackend::post_continuation.
  bool post_continuation(std::function<void()> continuation);
  /// Frees `target` once no call in the ring and no task refers to it.
  void release_target(std::shared_ptr<SessionTarget> target);

  void add_statistics(Statistics& total) const override;

 private:
  struct CallRecord;
  struct CallExtension;

  CallId enqueue_call(SessionTarget& target, const Submission& submission, const CallOptions& options,
                      CallCallback& callback);
  /// Completes the call with Status::kResourceExhausted if the endpoint throws.
  void submit_to_endpoint(SessionTarget& target, const Submission& submission, const CallOptions& options,
                          CallCallback& callback);
  /// Returns the number of earlier refusals.
  std::uint64_t count_refusal(MethodId method, Status status);
  void fail_submission(CallCallback& callback, std::string message);
  bool post_after_calls(std::function<void()> task);

  void finish_work() override;
  bool forward_calls() override;
  bool enable_wake() override;
  void disable_wake() override { needs_wake_.store(false, std::memory_order_relaxed); }
  void forward_calls_until(std::uint64_t position);
  static void prefetch_calls(std::span<std::byte*> records);
  void forward_call(CallRecord& record);
  ClientSession& get_session(SessionTarget& target);

  const Limits limits_;
  ClientEngine& engine_;
  RecordRing ring_;

  /// Set while the endpoint may block. Every producer reads it, so it has a cache line of its own.
  alignas(128) std::atomic<bool> needs_wake_{false};

  /// Bytes of the requests in the ring that are held by a Buffer.
  alignas(128) std::atomic<std::size_t> buffered_request_bytes_{0};
  std::atomic<std::uint64_t> refused_call_count_{0};
  std::mutex refused_methods_mutex_;
  StatisticsTable<MethodStatistics> refused_methods_;
  std::mutex retired_targets_mutex_;
  /// Targets released after request_stop, when the endpoint may still be using their sessions.
  std::vector<std::shared_ptr<SessionTarget>> retired_targets_;

  // Only the endpoint thread uses these.
  alignas(128) std::uint64_t direct_call_count_ = 0;
  IntakeLimit intake_limit_;
  bool is_finishing_ = false;
};

}  // namespace crpc::detail
