#pragma once

#include <cstdint>
#include <memory>

#include "wire/gso_batch.h"

namespace crpc::detail {

/// A further socket of an endpoint, open for the lifetime of this object.
class SourcePort {
 public:
  SourcePort(DatagramSink& sink, std::uint16_t number) : sink_(sink), number_(number) {}
  SourcePort(const SourcePort&) = delete;
  SourcePort& operator=(const SourcePort&) = delete;
  ~SourcePort() { sink_.close_source_port(number_); }

  std::uint16_t get_number() const { return number_; }

 private:
  DatagramSink& sink_;
  std::uint16_t number_;
};

/// The addresses of a client's datagrams.
struct Route {
  Address address;
  /// Null for the endpoint's main socket.
  std::shared_ptr<const SourcePort> source_port;

  LocalAddress get_local_address() const {
    return {.port = source_port ? source_port->get_number() : std::uint16_t{0}};
  }
  friend bool operator==(const Route&, const Route&) = default;
};

/// Shares source ports among an endpoint's peers, so that an outage of many servers takes few descriptors.
class SourcePortPool {
 public:
  /// `sink` outlives the pool and its ports.
  explicit SourcePortPool(DatagramSink& sink) : sink_(sink) {}

  /// Call it if the main port is shared: the kernel would steer answers to any of the server's threads.
  void avoid_main_port() { is_main_port_shared_ = true; }

  /// Returns the port on which every route starts.
  std::shared_ptr<const SourcePort> acquire_default_port() {
    if (is_main_port_shared_ && default_port_.expired()) return open_port(default_port_);
    return default_port_.lock();
  }

  /// False if `route` is on a shared main port, because acquire_default_port could not open another.
  bool can_receive_answers(const Route& route) const { return !is_main_port_shared_ || route.source_port; }

  /// Returns a port that was opened after the one of `serial`, and updates `serial`, which starts at zero.
  /// Returns null if no port can be opened.
  std::shared_ptr<const SourcePort> acquire_newer_port(std::uint64_t& serial) {
    std::shared_ptr<const SourcePort> port = newest_port_.lock();
    if (!port || serial == newest_serial_) {
      port = open_port(newest_port_);
      ++newest_serial_;
    }
    serial = newest_serial_;
    return port;
  }

  /// Maintained by RouteSearch.
  int search_count = 0;

 private:
  std::shared_ptr<const SourcePort> open_port(std::weak_ptr<const SourcePort>& cached_port) {
    const std::uint16_t number = sink_.open_source_port();
    if (number == 0) return nullptr;
    auto port = std::make_shared<const SourcePort>(sink_, number);
    cached_port = port;
    return port;
  }

  DatagramSink& sink_;
  bool is_main_port_shared_ = false;
  std::weak_ptr<const SourcePort> default_port_;
  std::weak_ptr<const SourcePort> newest_port_;
  std::uint64_t newest_serial_ = 0;
};

}  // namespace crpc::detail
