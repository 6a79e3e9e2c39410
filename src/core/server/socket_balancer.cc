#include "core/server/socket_balancer.h"

#include <algorithm>
#include <limits>

namespace crpc::detail {
namespace {

/// Utilization up to this level does not count, so that noise does not skew lightly loaded sockets.
constexpr double kNegligibleUtilization = 0.25;
/// What an idle connection counts for, since it may become active.
constexpr double kIdleConnectionLoad = 1.0 / 64;
constexpr std::size_t kAssignmentCacheSize = 4093;

}  // namespace

std::size_t SocketBalancer::assign_socket(std::uint64_t client_connection_id,
                                          const std::function<bool(std::size_t)>& is_unavailable,
                                          TimePoint now) {
  const std::scoped_lock lock(mutex_);
  assignments_.resize(kAssignmentCacheSize);
  Assignment& assignment = assignments_[client_connection_id % kAssignmentCacheSize];
  if (assignment.client_connection_id == client_connection_id && !is_unavailable(assignment.socket_index))
    return assignment.socket_index;

  if (now >= next_measurement_time_) measure_loads(now);
  assignment.client_connection_id = client_connection_id;
  double min_load = std::numeric_limits<double>::max();
  for (std::size_t index = 0; index < loads_.size(); ++index) {
    const double load = expected_loads_[index] + expected_thread_loads_[get_home_thread(index)];
    if (load >= min_load || is_unavailable(index)) continue;
    min_load = load;
    assignment.socket_index = index;
  }
  expected_loads_[assignment.socket_index] += connection_load_;
  expected_thread_loads_[get_home_thread(assignment.socket_index)] += connection_load_;
  return assignment.socket_index;
}

void SocketBalancer::measure_loads(TimePoint now) {
  double total_utilization = 0;
  double total_connection_count = 0;
  std::fill(expected_thread_loads_.begin(), expected_thread_loads_.end(), 0.0);
  for (std::size_t index = 0; index < loads_.size(); ++index) {
    const double utilization = std::max(0.0, loads_[index].get_utilization(now) - kNegligibleUtilization);
    const auto connection_count =
        static_cast<double>(loads_[index].connection_count.load(std::memory_order_relaxed));
    expected_loads_[index] = utilization + kIdleConnectionLoad * connection_count;
    expected_thread_loads_[get_home_thread(index)] += expected_loads_[index];
    total_utilization += utilization;
    total_connection_count += connection_count;
  }
  connection_load_ = kIdleConnectionLoad + total_utilization / std::max(1.0, total_connection_count);
  next_measurement_time_ = now + SocketLoad::kWindow;
}

}  // namespace crpc::detail
