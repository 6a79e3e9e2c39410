#include "load/endpoint_poller.h"

#include <sys/epoll.h>

#include "workload/distributions.h"

namespace ledger {

constexpr int kMaxEventCount = 16;
/// Bounds how long a response waits in its socket while other endpoints send.
constexpr int kDuePollsPerScan = 2;
/// Readable sockets go first, but if each scan finds a hundred, a timer must not wait for many scans.
constexpr int kReadablePollsPerDuePoll = 2;
/// Over loopback the server's send runs the callback of the receiver's epoll set, which a client
/// on another machine would not cost it. Up to this many sockets, a scan is also as fast.
constexpr std::size_t kMaxScannedSockets = 128;
/// Bounds the wait of a datagram that its endpoint does not expect, such as a drain notice.
constexpr crpc::Duration kFullScanInterval = std::chrono::milliseconds(1);

EndpointPoller::EndpointPoller(crpc::EndpointOptions options, std::size_t endpoint_count)
    : busy_poll_(options.tuning.busy_poll),
      epoll_(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"),
      tree_(endpoint_count > 1 ? 2 * endpoint_count : 0) {
  Random seeds(options.faults.seed);
  for (std::uint32_t index = 0; index < endpoint_count; ++index) {
    options.faults.seed = seeds.draw_bits();
    crpc::Endpoint& endpoint = endpoints_.emplace_back(options);
    epoll_event event{.events = EPOLLIN, .data = {.u32 = index}};
    if (endpoint_count <= kMaxScannedSockets) {
      scanned_sockets_.push_back({endpoint.get_socket_descriptor(), POLLIN, 0});
      awaited_sockets_.push_back({-1, POLLIN, 0});
    } else if (!tree_.empty() &&
               epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, endpoint.get_socket_descriptor(), &event) != 0) {
      throw fmt::system_error(errno, "epoll_ctl for endpoint {}", index);
    }
  }
}

bool EndpointPoller::poll_next_endpoint(crpc::TimePoint now, crpc::TimePoint wake_time) {
  if (busy_poll_) wake_time = now;
  if (tree_.empty()) {
    completion_count_ = 0;
    if (wake_time <= now) return endpoints_.front().poll();
    endpoints_.front().run_once(wake_time - now);
    return true;
  }

  const bool is_due = tree_[1].deadline <= now;
  if (readable_indices_.empty() && (!is_due || due_poll_count_ >= kDuePollsPerScan)) {
    due_poll_count_ = 0;
    readable_poll_count_ = 0;
    wait_for_work(now, std::min(wake_time, tree_[1].deadline));
  }
  if (is_due &&
      (readable_indices_.empty() || kReadablePollsPerDuePoll * due_poll_count_ <= readable_poll_count_)) {
    ++due_poll_count_;
    poll_endpoint(tree_[1].endpoint_index, now);
    return true;
  }
  if (readable_indices_.empty()) return false;
  const std::uint32_t index = readable_indices_.front();
  readable_indices_.pop_front();
  ++readable_poll_count_;
  poll_endpoint(index, now);
  return true;
}

void EndpointPoller::scan_sockets(std::span<pollfd> sockets, const timespec& timeout) {
  if (ppoll(sockets.data(), sockets.size(), &timeout, nullptr) <= 0) return;
  for (std::uint32_t index = 0; index < sockets.size(); ++index) {
    if (sockets[index].revents != 0) readable_indices_.push_back(index);
  }
}

void EndpointPoller::wait_for_work(crpc::TimePoint now, crpc::TimePoint wake_time) {
  if (awaited_sockets_.empty() || now >= full_scan_time_) {
    full_scan_time_ = now + kFullScanInterval;
    wait_for_sockets({});
  } else {
    scan_sockets(awaited_sockets_, {});
  }
  if (!readable_indices_.empty() || wake_time <= now) return;
  now = read_clock();
  if (std::exchange(has_worked_, false)) idle_waiter_.record_work(wait_end_time_, now);
  idle_waiter_.wait_for_work(now, wake_time, [this](crpc::Duration timeout) { wait_for_sockets(timeout); });
  wait_end_time_ = std::min(wake_time, read_clock());
}

void EndpointPoller::wait_for_sockets(crpc::Duration max_wait) {
  const timespec timeout = to_timespec(max_wait);
  if (!scanned_sockets_.empty()) return scan_sockets(scanned_sockets_, timeout);
  std::array<epoll_event, kMaxEventCount> events;
  const int event_count = epoll_pwait2(epoll_.get_number(), events.data(), kMaxEventCount, &timeout, nullptr);
  if (event_count < 0 && errno != EINTR) throw fmt::system_error(errno, "epoll_pwait2 (Linux 5.11 or later)");
  for (int index = 0; index < event_count; ++index) readable_indices_.push_back(events[index].data.u32);
}

void EndpointPoller::poll_endpoint(std::uint32_t index, crpc::TimePoint now) {
  completion_count_ = 0;
  has_worked_ = true;
  const crpc::Statistics& statistics = endpoints_[index].get_statistics();
  const std::uint64_t sent_count = statistics.datagrams_sent;
  endpoints_[index].poll();
  if (!awaited_sockets_.empty()) {
    const bool awaits_reply =
        statistics.datagrams_sent != sent_count || statistics.calls_transmitted != statistics.calls_succeeded;
    awaited_sockets_[index].fd = awaits_reply ? scanned_sockets_[index].fd : -1;
  }
  // An endpoint that still has work queues behind the others that are due.
  update_deadline(index, now + crpc::Duration(1));
}

void EndpointPoller::update_deadline(std::uint32_t index, crpc::TimePoint earliest) {
  std::size_t position = endpoints_.size() + index;
  tree_[position] = {std::max(endpoints_[index].get_next_deadline(), earliest), index};
  for (position /= 2; position > 0; position /= 2) {
    const std::size_t left = 2 * position;
    tree_[position] = tree_[left + (tree_[left + 1].deadline < tree_[left].deadline ? 1 : 0)];
  }
}

}  // namespace ledger
