#include "poller.h"

#include <sys/epoll.h>
#include <unistd.h>

#include "socket.h"

namespace bench {

constexpr std::size_t kMaxDirectSockets = 8;
constexpr int kMaxEvents = 64;

Poller::Poller() : epoll_descriptor_(check_result(epoll_create1(0), "epoll_create1")) {}

Poller::~Poller() { close(epoll_descriptor_); }

void Poller::add_socket(int descriptor) {
  direct_indexes_.push_back(descriptors_.size());
  descriptors_.push_back(descriptor);
  uses_epoll_ = uses_epoll_ || direct_indexes_.size() > kMaxDirectSockets;
  if (!uses_epoll_) return;
  for (const std::uint32_t index : std::exchange(direct_indexes_, {})) {
    epoll_event event{.events = EPOLLIN, .data = {.u32 = index}};
    check_result(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptors_[index], &event), "epoll_ctl");
  }
}

void Poller::remove_socket(std::uint32_t index) { std::erase(direct_indexes_, index); }

std::span<const std::uint32_t> Poller::select_sockets() {
  selected_indexes_ = direct_indexes_;
  if (uses_epoll_) {
    epoll_event events[kMaxEvents];
    const int count = check_result(epoll_wait(epoll_descriptor_, events, kMaxEvents, 0), "epoll_wait");
    for (int index = 0; index < count; ++index) selected_indexes_.push_back(events[index].data.u32);
  }
  return selected_indexes_;
}

}  // namespace bench
