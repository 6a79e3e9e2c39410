#pragma once

#include <poll.h>

#include <deque>
#include <vector>

#include "common/clock.h"
#include "common/descriptor.h"
#include "crpc/endpoint.h"
#include "crpc/idle_waiter.h"

namespace ledger {

/// Drives the endpoints of one thread. An iteration polls only those that are readable or due, so its
/// cost does not depend on how many are idle.
class EndpointPoller {
 public:
  /// Each endpoint derives its own fault seed from that of `options`.
  EndpointPoller(crpc::EndpointOptions options, std::size_t endpoint_count);

  std::size_t get_endpoint_count() const { return endpoints_.size(); }
  crpc::Endpoint& get_endpoint(std::size_t index) { return endpoints_[index]; }

  /// Must follow a call that is submitted outside the endpoint's own poll.
  void notify_submission(std::uint32_t index, crpc::TimePoint now) {
    has_worked_ = true;
    if (!tree_.empty() && tree_[endpoints_.size() + index].deadline > now) update_deadline(index, now);
  }

  /// Polls one endpoint, so that new arrivals wait for no more. If none has work, it blocks until
  /// `wake_time` at the latest, unless it busy-polls. Returns false if it certainly did no work.
  bool poll_next_endpoint(crpc::TimePoint now, crpc::TimePoint wake_time);
  /// Polls endpoint `index` ahead of the others. Requires more than one endpoint.
  void poll_endpoint(std::uint32_t index, crpc::TimePoint now);

  /// Returns the time, for a completion callback. The first completion of a poll reads the clock, and then
  /// every 16th, because a reading costs more than generating and verifying a call.
  crpc::TimePoint get_completion_time() {
    if (completion_count_++ % 16 == 0) completion_time_ = read_clock();
    return completion_time_;
  }

  /// Destroys the endpoints, which completes every call and resolution.
  void close_endpoints() { endpoints_.clear(); }

 private:
  struct Node {
    crpc::TimePoint deadline = crpc::TimePoint::max();
    std::uint32_t endpoint_index = 0;
  };

  /// Each appends to `readable_indices_`.
  void scan_sockets(std::span<pollfd> sockets, const timespec& timeout);
  void wait_for_work(crpc::TimePoint now, crpc::TimePoint wake_time);
  void wait_for_sockets(crpc::Duration max_wait);
  void update_deadline(std::uint32_t index, crpc::TimePoint earliest);

  bool busy_poll_;
  Descriptor epoll_;
  crpc::IdleWaiter idle_waiter_;
  /// Since the last wait, which ended at `wait_end_time_`.
  bool has_worked_ = false;
  crpc::TimePoint wait_end_time_;
  /// If not empty, these are scanned and `epoll_` is unused.
  std::vector<pollfd> scanned_sockets_;
  /// The same with a negative descriptor, which the kernel skips, for each endpoint that expects no reply.
  std::vector<pollfd> awaited_sockets_;
  crpc::TimePoint full_scan_time_;
  std::deque<std::uint32_t> readable_indices_;
  /// Since the sockets were last examined.
  int due_poll_count_ = 0;
  int readable_poll_count_ = 0;
  /// A tournament tree: leaf i is at endpoint count + i, and node 1 has the earliest deadline. Empty for a
  /// single endpoint, which is polled directly.
  std::vector<Node> tree_;
  std::uint32_t completion_count_ = 0;
  crpc::TimePoint completion_time_;
  std::deque<crpc::Endpoint> endpoints_;
};

}  // namespace ledger
