#include "endpoint/waker.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <string>
#include <system_error>
#include <thread>

namespace crpc::detail {
namespace {

/// While the process is at its descriptor limit, no thread can wake the endpoint, so it polls at this
/// interval.
constexpr Duration kMaxWaitWithoutEvent = std::chrono::milliseconds(1);
/// Unlike a yield, a sleep gives the core to a producer of lower priority.
constexpr Duration kProducerCheckInterval = std::chrono::microseconds(20);

int check_result(int result, const std::string& function_name) {
  if (result < 0) throw Error(function_name + " failed: " + std::system_category().message(errno));
  return result;
}

}  // namespace

bool Waker::open_event() {
  if (!event_.is_open()) {
    event_ = FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    event_number_.store(event_.get());
  }
  return event_.is_open();
}

void Waker::close_descriptors() {
  event_ = FileDescriptor();
  epoll_ = FileDescriptor();
}

void Waker::wait_for_producers() const {
  while (producer_count_.load(std::memory_order_acquire) != 0)
    std::this_thread::sleep_for(kProducerCheckInterval);
}

void Waker::wake_endpoint() {
  // A busy endpoint stays notified, so producers share the cache line instead of contending for it. The
  // fence orders the caller's publication before this load.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (state_.load(std::memory_order_relaxed) == State::kNotified) return;
  if (state_.exchange(State::kNotified) == State::kBlocked && !fork_detector_.is_inherited())
    eventfd_write(event_.get(), 1);
}

void Waker::force_wake() {
  if (state_.exchange(State::kNotified) == State::kRunning || fork_detector_.is_inherited()) return;
  if (const int event = event_number_.load(); event >= 0) eventfd_write(event, 1);
}

bool Waker::clear_event() {
  eventfd_t value = 0;
  return eventfd_read(event_.get(), &value) == 0;
}

void Waker::rearm_descriptor() {
  // If the waking thread has not written the event yet, the state stays notified until it has.
  if (!clear_event()) return;
  has_consumed_wake_ = true;
  state_.exchange(State::kBlocked);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

void Waker::wait_for_event(std::span<pollfd> sockets, Duration timeout) {
  if (std::exchange(has_consumed_wake_, false)) return;
  const bool has_event = open_event();
  if (!has_event) timeout = std::min(timeout, kMaxWaitWithoutEvent);
  if (epoll_.is_open() ||
      state_.exchange(has_event ? State::kBlocked : State::kRunning) != State::kNotified) {
    descriptors_.assign(sockets.begin(), sockets.end());
    descriptors_.insert(descriptors_.end(), {{source_ports_, POLLIN, 0}, {event_.get(), POLLIN, 0}});
    const timespec limit{timeout / std::chrono::seconds(1), (timeout % std::chrono::seconds(1)).count()};
    ppoll(descriptors_.data(), descriptors_.size(), timeout == Duration::max() ? nullptr : &limit, nullptr);
    std::copy_n(descriptors_.begin(), sockets.size(), sockets.begin());
    if (epoll_.is_open()) return;
    if (descriptors_.back().revents != 0) clear_event();
  }
  state_.exchange(State::kRunning);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

int Waker::add_interest(const FileDescriptor& epoll, int descriptor) {
  epoll_event interest{.events = EPOLLIN};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &interest);
}

int Waker::get_combined_descriptor(int socket) {
  if (!epoll_.is_open()) {
    check_result(open_event() ? 0 : -1, "eventfd");
    FileDescriptor epoll(check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
    for (const int descriptor : {event_.get(), socket, source_ports_}) {
      if (descriptor >= 0) check_result(add_interest(epoll, descriptor), "epoll_ctl");
    }
    epoll_ = std::move(epoll);
    state_.exchange(State::kNotified);
    eventfd_write(event_.get(), 1);
  }
  return epoll_.get();
}

}  // namespace crpc::detail
