#pragma once

#include <cstdint>
#include <functional>

#include "crpc/call_result.h"
#include "crpc/types.h"

namespace crpc {

/// Orders the large messages of a connection. A kHigh call also does not wait for batching.
enum class Priority : std::uint8_t { kLow, kNormal, kHigh };

struct CallOptions {
  /// Counts from submission, so it includes connecting and queueing.
  Duration timeout = std::chrono::seconds(1);
  /// The earlier of `timeout` and `deadline` applies. A nested call passes ServerCall::get_deadline().
  TimePoint deadline = TimePoint::max();
  Priority priority = Priority::kNormal;
  /// Fills CallResult::get_timing(). Off by default because it costs two clock readings on the server
  /// and a frame in the reply; turn it on for sampled calls (journal/core-design.md).
  bool record_timing = false;
  /// Runs once, on the endpoint's thread, if and only if the call completed with Execution::kUnknown.
  /// It receives the server's final answer (kExecuted with the response, or kNotExecuted), or kUnknown
  /// again if the connection was lost first.
  std::function<void(const CallResult&)> on_resolution;
};

struct SessionOptions {
  /// Calls in flight: 1 to 4,096. A lower limit of the server applies instead.
  std::uint32_t slot_count = 32;
  /// Fragments in flight: `slot_count` to 65,535. Each slot owns one credit, and large messages share
  /// the rest. Zero selects `slot_count` + 1,024. A lower limit of the server applies instead.
  std::uint32_t credit_count = 0;
  /// Calls that wait for transmission. Beyond this a call is refused with Status::kQueueFull.
  std::uint32_t max_queued_calls = 4096;
  /// Binds the session to the first server incarnation that it sends a call to. After that server
  /// restarts, every call fails with Status::kServerRestarted.
  bool pin_incarnation = false;
};

/// Throws Error if a value is out of range.
void validate_options(const SessionOptions& options);

}  // namespace crpc
