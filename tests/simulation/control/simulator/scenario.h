#pragma once

#include <optional>
#include <string>
#include <vector>

#include "simulation/control/workload.h"

namespace crpc::testing {

/// Its handler answers after ten seconds.
inline constexpr MethodId kHangingMethod = 2;

/// Which of a group's results are scored.
enum class Role : std::uint8_t {
  kLoad,         ///< Goodput and failures.
  kBystander,    ///< Latency and failures.
  kBackground,   ///< Failures.
  kDisturbance,  ///< None.
};

/// Calls of one shape between the hub and a range of peers. Groups with a common peer share its connection.
struct CallGroup {
  Role role = Role::kLoad;
  int first_peer = 0;
  int peer_count = 1;
  CallShape shape{};
  /// Calls per second of the whole group. Zero selects a closed loop of `depth` calls per session.
  double call_rate = 0;
  std::uint32_t depth = 1;
  /// Above 1, calls arrive in periodic bursts of this size per session, instead of a Poisson process.
  std::uint32_t burst_size = 1;
  int sessions_per_peer = 1;
  SessionOptions session{};
  /// The base round-trip times of the peers are spread evenly up to this multiple of Scenario::rtt.
  double rtt_ratio = 1;
  /// The peers start at equal intervals from `start_time` to `start_time` + `start_spread`.
  Duration start_time{};
  Duration start_spread{};
  Duration stop_time = Duration::max();

  std::uint32_t get_message_bytes() const { return std::max(shape.request_bytes, shape.response_bytes); }
  bool has_transfers() const { return get_message_bytes() >= 32000; }
};

enum class IncidentKind : std::uint8_t {
  kHubPause,
  kPeerPause,
  kPartition,
  kRestart,
  kLoadSpike,  ///< Only marks the time in which a Role::kDisturbance group runs.
  kLinkSlowdown,
  kLongerPath,
};

struct Incident {
  IncidentKind kind = IncidentKind::kHubPause;
  Duration start_time{};
  Duration duration{};
  /// For kLinkSlowdown: the rate of the hub's ingress port.
  double bits_per_second = 0;
  /// For kLongerPath.
  Duration added_rtt{};
  /// How long after the end a backlog may still fail calls.
  Duration backlog_time{};

  Duration get_end_time() const { return start_time + duration; }
};

/// At exponentially distributed intervals, one thread of the hub or a quarter of the peers stall.
struct Stalls {
  bool affects_hub = true;
  Duration mean_interval{};
  Duration duration{};
};

enum class HandlerKind : std::uint8_t {
  kInline,
  kDeferred,  ///< Queues the call in the application, which ignores deadlines.
  kWorker,    ///< Runs on the worker pool of a server with one thread.
};

/// Where the hub's calls wait after their handler has started.
struct Backend {
  HandlerKind kind = HandlerKind::kInline;
  /// This many calls are served at a time, each for `service_time`.
  int concurrency = 1;
  Duration service_time{};
  /// For kDeferred: follows the service, for any number of calls at a time.
  Duration latency{};
};

/// A goal without a value is not judged.
struct Targets {
  std::optional<Duration> max_added_p99{};
  bool is_below_capacity = false;
  std::optional<double> max_drop_fraction{};
  std::optional<double> min_goodput_fraction{};
  std::optional<double> max_unknown_fraction{};
};

/// A star of single-threaded peers around one hub. All times count from the start of the run.
struct Scenario {
  /// The name of the scenario, or of the family that it was drawn from.
  std::string name{};
  std::uint64_t seed = 1;
  /// If true, the hub is a client and its peers are servers.
  bool is_fan_out = false;
  int hub_thread_count = 1;
  HardwareOptions hub_hardware{};
  HardwareOptions peer_hardware{};
  /// The CPU time of each handler, and of each callback of a successful call.
  Duration handler_time{};
  Duration callback_time{};
  Backend backend{};
  Duration rtt = std::chrono::microseconds(40);
  /// Of each direction of each path. `latency` is ignored.
  LinkOptions link{};
  /// CUBIC flows into the hub's ingress port.
  int tcp_flow_count = 0;
  Duration tcp_start_time{};
  std::vector<CallGroup> groups{};
  std::optional<Stalls> stalls{};
  std::optional<Incident> incident{};
  Duration warmup{};
  Duration duration{};
  /// The payload bytes per second that the Role::kLoad group could achieve.
  double feasible_goodput = 0;
  Targets targets{};
};

std::string describe_scenario(const Scenario& scenario);
std::string describe_group(const CallGroup& group);

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration from_seconds(double seconds) { return Duration(static_cast<Duration::rep>(seconds * 1e9)); }

}  // namespace crpc::testing
