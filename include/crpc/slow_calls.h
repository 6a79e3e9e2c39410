#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <string_view>
#include <vector>

#include "crpc/address.h"
#include "crpc/counter.h"
#include "crpc/service_name.h"
#include "crpc/status.h"
#include "crpc/types.h"

namespace crpc {
namespace detail {
class Clock;
}  // namespace detail

/// Where a slow call spent its time.
enum class CallStage : std::uint8_t {
  // In a client's records.
  kClientQueue,   ///< Before the first transmission.
  kRequeued,      ///< As kClientQueue, with the attempts on connections that ended, as in a takeover.
  kNetwork,       ///< On the wire, and moving a large message.
  kServer,        ///< In the server's socket and inline handlers.
  kDeferred,      ///< After the server reported a deferred handler, a worker or a pending commit.
  kClientSocket,  ///< As an answer in the client's socket.
  // In a server's records.
  kServerSocket,   ///< From the arrival in the socket to the start of the inline handler.
  kDispatchQueue,  ///< Waiting for a worker, or for the log thread of a replica.
  kCommit,         ///< From the log thread's append to the commit, or to the confirmation of a query.
  kHandler,        ///< From then on to the answer. For a replicated call: applying and responding.
  // In both.
  kUnattributed,  ///< Without an answer, or after a retransmission, a loss and a stalled server look alike.
};
inline constexpr std::size_t kCallStageCount = static_cast<std::size_t>(CallStage::kUnattributed) + 1;

std::string_view to_string(CallStage stage);

/// The slowest of `call_count` similar calls that took at least Tuning::slow_call_threshold.
struct SlowCall {
  Duration get_duration(CallStage stage) const { return stage_durations[static_cast<std::size_t>(stage)]; }
  /// Returns the sum of the stages: submission to completion, or on a server arrival to answer.
  Duration get_latency() const;

  std::chrono::system_clock::time_point end_time{};
  bool is_outgoing = false;
  MethodId method = 0;
  Status status = Status::kOk;
  Address peer{};
  /// Of an outgoing call.
  ServiceName service_name{};
  /// The caller of an incoming call. Valid until the process exits.
  std::string_view identity{};
  Counter call_count{};
  std::array<Duration, kCallStageCount> stage_durations{};
};

/// The latest slow calls of an endpoint, or of several. Any thread may read it. A copy is a snapshot.
class SlowCallLog {
 public:
  static constexpr std::size_t kCapacity = 512;
  /// Calls with the same method, status and server share a record for this long. An overload, in which every
  /// call is slow, then takes few locks and does not erase the history at once.
  static constexpr Duration kMergeInterval = std::chrono::milliseconds(100);

  SlowCallLog() = default;
  SlowCallLog(const SlowCallLog& other) { *this += other; }
  SlowCallLog& operator=(SlowCallLog other);
  ~SlowCallLog() = default;

  /// Returns the records, oldest first.
  std::vector<SlowCall> list_calls() const;
  /// Keeps the latest kCapacity records of both.
  SlowCallLog& operator+=(const SlowCallLog& other);

  // For the endpoint's thread. After start_recording, none of these allocates.

  void start_recording(Duration threshold, const detail::Clock& clock);
  bool is_slow(Duration latency) const { return latency >= threshold_; }
  /// Counts `call_count` slow calls that ended at `now`. `server_key` identifies the server of outgoing
  /// calls, and is null otherwise. Returns true if the caller must pass their description to store_call.
  bool count_calls(const void* server_key, MethodId method, Status status, Duration latency, TimePoint now,
                   std::uint64_t call_count = 1);
  /// Sets all members of `call` that count_calls had, and its `end_time`.
  void store_call(SlowCall call);

 private:
  /// A record that still takes calls.
  struct OpenRecord {
    const void* server_key = nullptr;
    MethodId method = 0;
    Status status = Status::kOk;
    TimePoint close_time{};
    Duration max_latency{};
    std::uint64_t serial_number = 0;
    std::uint64_t call_count = 0;
  };
  static constexpr unsigned kOpenRecordBits = 6;

  Duration threshold_ = Duration::max();
  const detail::Clock* clock_ = nullptr;
  /// A direct-mapped cache.
  std::vector<OpenRecord> open_records_;
  OpenRecord* latest_record_ = nullptr;
  std::uint64_t record_count_ = 0;

  mutable std::mutex mutex_;
  /// An endpoint uses it as a ring, indexed by serial number.
  std::vector<SlowCall> calls_;
};

}  // namespace crpc
