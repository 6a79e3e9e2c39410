#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "core/server/reply_writer.h"
#include "core/server/response_groups.h"

namespace crpc::detail {

/// The responses that handlers have given but that may not leave yet. To its client, a call with a withheld
/// response is a running call.
class WithheldResponses {
 public:
  enum class Result : std::uint8_t { kRejected, kAppendedToRun, kStartedRun };

  /// `wake_socket` is called by queue_runs. It may be empty.
  WithheldResponses(Quota& deferred_calls, ServerMemory& memory, ConnectionTable& connections,
                    ReplyWriter& replies, std::function<void()> wake_socket)
      : deferred_calls_(deferred_calls),
        memory_(memory),
        connections_(connections),
        replies_(replies),
        wake_socket_(std::move(wake_socket)) {}

  /// Stores the small `response` to a new call of the connection whose reply is open.
  Result store_response(ResponseGroups& groups, ResponseGroupId group_id, std::uint64_t sequence,
                        ByteView response);
  /// Queues `runs` for send_queued_runs. Thread-safe.
  void queue_runs(WithheldRuns runs);
  bool has_queued_runs() const { return has_queued_runs_.load(); }
  void send_queued_runs();

 private:
  Quota& deferred_calls_;
  ServerMemory& memory_;
  ConnectionTable& connections_;
  ReplyWriter& replies_;
  std::function<void()> wake_socket_;
  std::uint64_t last_serial_number_ = 0;

  std::mutex queue_mutex_;
  std::vector<WithheldRuns> queue_;
  std::atomic<bool> has_queued_runs_{false};
};

}  // namespace crpc::detail
