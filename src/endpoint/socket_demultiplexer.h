#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "crpc/statistics.h"
#include "endpoint/socket_signal.h"
#include "transport/transport.h"

namespace crpc::detail {

/// Divides what one kernel socket receives among the pooled sockets of a thread, so that one system call
/// reads for all of them (journal/one-kernel-socket.md). The holder of any of them can read. It keeps that
/// socket's own batches, and copies the others to the queues of their sockets before it runs a handler. So a
/// blocked handler strands only its own socket, and each socket gets its batches in order.
///
/// Thread-safe, but a member that takes a `socket_index` requires that the caller holds that socket.
class SocketDemultiplexer {
 public:
  struct Request {
    std::size_t socket_index;
    /// The socket's own transport for the shared kernel socket.
    Transport& transport;
    Statistics& statistics;
    /// The index of the calling thread.
    std::size_t thread_index;
    /// If false, the kernel socket is read only while it has a backlog.
    bool is_reader;
  };
  struct Result {
    /// Valid until the next call for the socket, or Transport::release_batches.
    std::span<const ReceivedBatch> batches;
    /// If `batches` is empty, the socket has got every datagram that arrived before this time.
    TimePoint horizon;
  };

  /// `signals` belong to the sockets `home_index`, `home_index + thread_count` and so on. Each queue holds
  /// about `max_queued_bytes`.
  SocketDemultiplexer(std::size_t home_index, std::size_t thread_count,
                      std::span<const std::shared_ptr<SocketSignal>> signals, std::size_t max_queued_bytes);

  /// Returns a bounded number of the socket's oldest batches. `now` is the time just before the call.
  Result receive_batches(const Request& request, TimePoint now);
  /// Does not require the socket.
  bool has_queued_batches(std::size_t socket_index) const {
    return queues_[socket_index / thread_count_].batch_count.load() > 0;
  }

 private:
  struct Chunk {
    std::unique_ptr<std::byte[]> bytes;
    std::size_t used_bytes = 0;
    std::vector<ReceivedBatch> batches;
  };
  struct Queue {
    std::shared_ptr<SocketSignal> signal;
    /// In `chunks`, and not yet returned of `taken_chunk`.
    std::atomic<std::size_t> batch_count{0};

    // Guarded by `queue_mutex_`.
    std::deque<Chunk> chunks;
    Chunk spare_chunk;
    // Guarded by `read_mutex_`.
    TimePoint latest_arrival_time;
    bool needs_signal = false;
    // These belong to the holder of the socket.
    Chunk taken_chunk;
    std::size_t taken_count = 0;
    std::vector<ReceivedBatch> own_batches;
  };

  std::span<const ReceivedBatch> take_batches(Queue& queue);
  /// Requires `read_mutex_`.
  Result read_batches(const Request& request, Queue& own_queue, TimePoint now);
  /// Returns null unless the first datagram of `batch` names one of the sockets.
  Queue* find_queue(const ReceivedBatch& batch);
  /// Requires `queue_mutex_`. Returns false if the queue is full.
  bool add_batch(Queue& queue, const ReceivedBatch& batch) const;

  const std::size_t home_index_;
  const std::size_t thread_count_;
  const std::size_t max_chunk_count_;
  std::vector<Queue> queues_;
  /// Held from a read until its batches are queued. No thread waits for it.
  std::mutex read_mutex_;
  std::mutex queue_mutex_;
  /// Every datagram that arrived before this time has been read, and queued unless it was the reader's.
  std::atomic<TimePoint> horizon_{TimePoint{}};
  std::atomic<bool> has_backlog_{false};
};

}  // namespace crpc::detail
