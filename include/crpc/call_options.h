#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/call_result.h"
#include "crpc/callback.h"
#include "crpc/metadata.h"
#include "crpc/service_name.h"
#include "crpc/types.h"

namespace crpc {

/// Orders the large messages of a connection. A kHigh call also does not wait for batching.
enum class Priority : std::uint8_t { kLow, kNormal, kHigh };

/// A call's timeout, which records whether the application has set it.
class Timeout : public SaturatingDuration {
 public:
  constexpr Timeout() : SaturatingDuration(std::chrono::seconds(1)), is_default_(true) {}
  template <class Rep, class Period>
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr Timeout(std::chrono::duration<Rep, Period> value) : SaturatingDuration(value) {}

  constexpr bool is_default() const { return is_default_; }

 private:
  bool is_default_ = false;
};

/// The value of CallOptions::deadline until the application sets it.
inline constexpr TimePoint kUnsetDeadline = TimePoint::max() - Duration(1);

// It has 88 bytes. GCC clears a larger temporary with `rep stos`, which slows every call down.
struct CallOptions {
  /// Counts from submission, so it includes connecting and queueing. The default, 1 s, applies only to a
  /// call without a `deadline`.
  Timeout timeout{};
  /// If `timeout` is set too, the earlier applies. A nested call passes ServerCall::get_deadline().
  /// TimePoint::max() means that the call never times out.
  TimePoint deadline = kUnsetDeadline;
  Priority priority = Priority::kNormal;
  /// Fills CallResult::get_timing(). Off by default because it costs two clock readings on the server
  /// and a frame in the reply; turn it on for sampled calls (journal/core-design.md).
  bool record_timing = false;
  /// Runs once, on the endpoint's thread, if and only if the call completed with Execution::kUnknown.
  /// It receives the server's final answer (kExecuted with the response, or kNotExecuted), or kUnknown
  /// again if the connection was lost first. It runs after the call's callback has returned. Nothing can
  /// order it after a blocking call on another thread, so call_blocking of a Client throws Error if it is
  /// set: use `track_resolution` there.
  Callback<const CallResult&> on_resolution{};
  /// For a blocking or awaited call: enables CallResult::get_resolution(). Off by default because it
  /// allocates, and makes the client fetch a late response; turn it on for calls that are not idempotent
  /// (journal/api-safety.md).
  bool track_resolution = false;
  /// While the server is down (Tuning::failure_timeout), the call waits for it until its deadline. Otherwise
  /// it fails at once with Status::kUnavailable and Execution::kNotExecuted. Off by default so that a dead
  /// backend cannot fill the slots of a gateway's callers; turn it on for a call that has nothing better to
  /// do than wait, such as the first one to a server that is starting (journal/failing-peers.md).
  bool wait_for_ready = false;
  /// A Metadata object, or ServerCall::get_metadata() in a nested call. Session::call copies it.
  MetadataView metadata{};
};

namespace detail {

/// The slots of a session whose `slot_count` is zero, at least and at most.
inline constexpr std::uint32_t kDefaultSlotCount = 32;
inline constexpr std::uint32_t kMaxDefaultSlotCount = 1024;

/// Returns the deadline of a call: `submit_time` or later, and TimePoint::max() for none.
inline TimePoint compute_deadline(const CallOptions& options, TimePoint submit_time) {
  const bool has_deadline = options.deadline != kUnsetDeadline;
  const TimePoint deadline = has_deadline ? std::max(options.deadline, submit_time) : TimePoint::max();
  if (has_deadline && options.timeout.is_default()) return deadline;
  return submit_time + std::clamp<Duration>(options.timeout, Duration::zero(), deadline - submit_time);
}

}  // namespace detail

/// How a session chooses among the addresses of its ServerName. Both policies avoid a server that is down or
/// fails most calls.
enum class BalancingPolicy : std::uint8_t {
  kOrdered = 0,  ///< One address at a time, in order of preference.
  kFewestOutstanding =
      1,  ///< For equal servers: each call goes to the one with the fewest outstanding calls.
};

struct SessionOptions {
  /// Calls in flight: 1 to 4,096. A lower limit of the server applies instead. Zero selects 32 to 1,024:
  /// one more for each call that the server has deferred, so that a gateway's calls to a stalled backend
  /// block no others, and more while calls are queued and the server answers promptly.
  std::uint32_t slot_count = 0;
  /// Fragments in flight: `slot_count` to 65,535. Each slot owns one credit, and large messages share
  /// the rest. Zero selects `slot_count` + 1,024. A lower limit of the server applies instead. If this is
  /// set, a `slot_count` of zero means 32.
  std::uint32_t credit_count = 0;
  /// Calls that wait for a slot. Beyond this a call is refused with Status::kQueueFull.
  std::uint32_t max_queued_calls = 16384;
  /// Binds the session to the first server incarnation that it sends a call to. After that server
  /// restarts, every call fails with Status::kServerRestarted.
  bool pin_incarnation = false;
  /// Required: the service_name that the server must state, or calls fail with Status::kWrongService.
  /// ServiceName::make_unnamed() accepts any server.
  ServiceName service_name{};
  /// Sessions to one server share their connections only if this is equal. Several values spread the calls
  /// over the threads of a Client, with independent congestion control but smaller batches.
  std::uint32_t connection_index = 0;
  /// The slots, credits and queue limit apply to each server. A stream is never balanced, and a pinned or
  /// sharded session needs kOrdered.
  BalancingPolicy balancing_policy = BalancingPolicy::kOrdered;
};

/// The default options of a session that accepts any server; see ServiceName::make_unnamed.
inline constexpr SessionOptions kUnnamedSession{.service_name = ServiceName::make_unnamed()};

/// Throws Error if a value is out of range or the service name is missing.
void validate_options(const SessionOptions& options);

namespace detail {

/// Explains at compile time why open_session needs its second argument.
template <class Server>
constexpr void require_session_options() {
  static_assert(sizeof(Server) == 0,
                "a session needs a service name: pass {.service_name = NAME} with the server's service_name "
                "to open_session, or crpc::kUnnamedSession to accept any server");
}

}  // namespace detail

}  // namespace crpc
