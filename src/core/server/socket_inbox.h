#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "wire/gso_batch.h"
#include "wire/handshake_parameters.h"

namespace crpc::detail {

/// A HELLO and its addresses.
struct ReceivedHello {
  Hello hello;
  Address source;
  LocalAddress destination;
  KeyExchangeMessage key_exchange{};
  /// It has a recent retry token, so it is no replay of older traffic.
  bool is_fresh = false;
  /// As in HandshakeParameters.
  bool is_resumption = false;
  bool keeps_secrets = false;
  /// See HandshakeParameters.
  std::uint32_t timestamp_us = 0;
};

/// What the other sockets of a server pass to one socket: the handshakes that are assigned to it, and the
/// datagrams that the kernel has steered elsewhere. Thread-safe. A full inbox drops what is added.
class alignas(64) SocketInbox {
 public:
  /// `batch.bytes` is not set.
  struct StoredBatch {
    ReceivedBatch batch;
    std::vector<std::byte> bytes;
  };
  struct Contents {
    std::vector<ReceivedHello> hellos;
    std::vector<StoredBatch> batches;
    /// The datagrams that found the inbox full.
    std::uint64_t drop_count = 0;
  };

  /// Call it before any socket is polled. `wake_socket` may outlive its socket.
  void set_wake_callback(std::function<void()> wake_socket) { wake_socket_ = std::move(wake_socket); }

  void add_hello(const ReceivedHello& hello, TimePoint now);
  void add_batch(const ReceivedBatch& batch, TimePoint now);
  bool is_empty() const { return get_oldest_time() == TimePoint::max(); }
  /// Returns since when the inbox has not been empty, or TimePoint::max().
  TimePoint get_oldest_time() const { return oldest_time_.load(); }
  Contents take_contents();

 private:
  /// Releases `lock`.
  void announce_contents(std::unique_lock<std::mutex>& lock, TimePoint now);

  std::atomic<TimePoint> oldest_time_{TimePoint::max()};
  std::mutex mutex_;
  Contents contents_;
  std::size_t batch_bytes_ = 0;
  std::function<void()> wake_socket_;
};

}  // namespace crpc::detail
