#include "core/path/port_comparison.h"

#include <algorithm>
#include <array>
#include <utility>

namespace crpc::detail {
namespace {

constexpr std::size_t kProbesPerRoute = 16;
/// The new route may lose one probe, and the current one must lose this many more.
constexpr std::size_t kMinAnswerMargin = 3;
/// Losses this far apart belong to separate incidents.
constexpr Duration kIncidentGap = std::chrono::seconds(5);
constexpr Duration kMaxTrialInterval = std::chrono::seconds(16);

}  // namespace

std::span<const RouteProbe> PortComparison::start_due_trial(const Route& route, Duration timeout,
                                                            TimePoint now) {
  if (has_trial()) return {};
  if (now > std::exchange(last_loss_time_, now) + kIncidentGap) {
    interval_ = RouteSearch::kMinRoundInterval;
    due_time_ = now + interval_;
  }
  if (now < due_time_) return {};
  due_time_ = now + timeout;
  Route new_route{route.address, ports_.acquire_newer_port(port_serial_)};
  if (new_route == route) new_route.source_port = ports_.acquire_newer_port(port_serial_);
  if (!new_route.source_port) {
    due_time_ = now + kMaxTrialInterval;
    return {};
  }
  for (std::size_t index = 0; index < 2 * kProbesPerRoute; ++index)
    probes_.push_back({index % 2 == 0 ? route : new_route, draw_random<ProbeNonce>(entropy_)});
  return probes_;
}

std::optional<Route> PortComparison::finish_due_trial(std::uint64_t incarnation, TimePoint now) {
  if (!has_trial() || now < due_time_) return std::nullopt;
  const std::vector<RouteProbe> probes = std::exchange(probes_, {});
  due_time_ = now + interval_;
  interval_ = std::min(2 * interval_, kMaxTrialInterval);
  std::array<std::size_t, 2> answer_counts{};
  for (std::size_t index = 0; index < probes.size(); ++index)
    answer_counts[index % 2] += probes[index].incarnation == incarnation ? 1 : 0;
  if (answer_counts[1] < std::max(kProbesPerRoute - 1, answer_counts[0] + kMinAnswerMargin))
    return std::nullopt;
  return probes.back().route;
}

}  // namespace crpc::detail
