#pragma once

#include <atomic>
#include <cstdint>

// The processes of an API cluster share one sparse file, so SIGKILL loses nothing that was recorded. It has a
// region per client node: a ClientProgress, and then an ApiCall for each call of that node's processes.
namespace chaos {

enum Method : std::uint8_t {
  kInline = 1,
  kDeferred,
  kWorkerPool,
  kWithheld,
  kForward,   ///< Calls kInline on the other shard.
  kRedirect,  ///< Runs on the primary of a shard; the standby redirects it.
  kFail,
  kRefuse,
  kAbort,   ///< Throws, or drops the call.
  kStream,  ///< The record describes one message.
};

/// A call id is the index of its record in the file.
inline constexpr int kRegionBits = 27;
inline constexpr std::uint64_t kRegionCount = 3;

struct ClientProgress {
  std::atomic<std::uint64_t> call_count;
  /// Each workload of the client has had a success with a call that was submitted at or after this time.
  std::atomic<std::int64_t> success_time;
};

/// Times are nanoseconds of CLOCK_MONOTONIC. python_client.py and checker_test.py have the same layout.
struct ApiCall {
  std::int64_t submit_time;  ///< Written last before the submission.
  std::int64_t deadline;
  std::int64_t finish_time;
  std::int64_t return_time;     ///< When Session::call returned.
  std::int64_t transmit_delay;  ///< From submission to the first transmission, or 0 if not measured.
  std::uint16_t process_index;
  std::uint16_t session_id;
  std::uint16_t run_process_index;
  std::uint8_t workload_index;
  std::uint8_t shard_index;
  std::uint8_t method;
  std::uint8_t is_pinned;
  std::uint8_t status;
  std::uint8_t execution;
  std::atomic<std::uint8_t> finish_count;
  std::uint8_t resolved_execution;
  std::atomic<std::uint8_t> resolution_count;
  std::uint8_t has_wrong_bytes;
  std::atomic<std::uint8_t> run_count;
  std::uint8_t run_server_index;
  std::uint8_t exceeds_slots;
  std::uint8_t is_resolved_early;
  std::uint8_t is_out_of_order;
  std::uint8_t resolved_status;
  std::uint8_t is_untracked;           ///< The caller did not ask for a resolution.
  std::uint8_t resolution_timeout_ms;  ///< Of a retrying session; `deadline` includes it.
};
static_assert(sizeof(ApiCall) == 64);

}  // namespace chaos
