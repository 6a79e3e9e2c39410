#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace bench {

/// Selects the sockets to read, without blocking. A few sockets are all read on every call, which is
/// faster than epoll; more use epoll.
class Poller {
 public:
  Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  /// Sockets get consecutive indexes from 0.
  void add_socket(int descriptor);
  /// The caller closes the socket, which also removes it from epoll.
  void remove_socket(std::uint32_t index);
  /// Returns the indexes of sockets that may be readable. The result is valid until the next call.
  std::span<const std::uint32_t> select_sockets();

 private:
  int epoll_descriptor_;
  bool uses_epoll_ = false;
  std::vector<int> descriptors_;
  std::vector<std::uint32_t> direct_indexes_;
  std::vector<std::uint32_t> selected_indexes_;
};

}  // namespace bench
