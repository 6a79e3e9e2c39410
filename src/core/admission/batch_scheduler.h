#pragma once

#include <functional>

#include "core/admission/postponed_queue.h"
#include "core/admission/queue_delay_limiter.h"
#include "util/clock.h"

namespace crpc::detail {

/// Lets some received batches overtake a queue. It moves the socket's batches to a PostponedQueue, and serves
/// those with priority, earliest deadline first, for half of the time, and the oldest for the other half.
///
/// Three kinds of connection have priority: a sparse flow; one whose timeout is far below the median, which
/// would fail in a queue that is harmless to the others; and one with a transfer, which would pass the queue
/// in each of its round trips.
///
/// The copies cost a saturated server over a tenth of its rate, so they are made only while some batch gains.
class BatchScheduler {
 public:
  using BatchHandler = std::function<void(const ReceivedBatch&, TimePoint now)>;

  /// The connection of a batch, which is not decrypted yet.
  struct Sender {
    std::uint64_t connection_id;
    /// Of its latest postponed batch. postpone_batch updates it.
    PostponedQueue::Serial& batch_serial;
    /// Of its latest call.
    Duration timeout;
    bool is_sparse;
    bool has_transfer;
  };

  /// `clock` and `pool` outlive the scheduler, which holds about `max_bytes` at most.
  BatchScheduler(const Clock& clock, BlockPool& pool, std::size_t max_bytes)
      : clock_(clock), max_bytes_(max_bytes), queue_(pool) {}

  bool empty() const { return queue_.empty(); }
  /// Returns TimePoint::max() if it is empty.
  TimePoint get_oldest_arrival_time() const { return queue_.get_oldest_arrival_time(); }

  /// Call it whether there is a queue or not: a burst must not hide a call with a short timeout behind it.
  void record_call(Duration timeout, TimePoint now) {
    if (timeout >= 2 * short_timeout_ && now < short_timeout_end_time_) return;
    short_timeout_ = timeout;
    short_timeout_end_time_ = now + kActiveDuration;
  }
  /// Returns false if the caller is to serve `batch` now.
  bool postpone_batch(const ReceivedBatch& batch, const Sender& sender, Duration median_timeout,
                      bool is_overloaded, TimePoint now);
  /// Passes batches to `handle_batch` until the socket, last read at `read_time`, is due again.
  void serve_batches(TimePoint read_time, const BatchHandler& handle_batch);

 private:
  /// How long a connection that gains from overtaking counts as present.
  static constexpr Duration kActiveDuration = std::chrono::milliseconds(100);

  /// About the shortest timeout of recent calls.
  Duration short_timeout_{};
  TimePoint short_timeout_end_time_;
  /// A shorter timeout gives priority.
  Duration urgent_timeout_{};
  /// What a read has interrupted of the oldest batches' half. Until that is served, only batches that are due
  /// within `urgent_timeout_` overtake.
  Duration oldest_time_remaining_{};
  const Clock& clock_;
  std::size_t max_bytes_;
  PostponedQueue queue_;
  TimePoint active_end_time_;
  /// Positive if most of the recent bytes came from connections that are not sparse.
  std::int64_t heavy_byte_balance_ = 0;
  /// The latest read has left batches in the socket that have waited.
  bool is_socket_behind_ = false;
  /// The first read since batches were last served, or TimePoint::max().
  TimePoint first_read_time_ = TimePoint::max();
};

}  // namespace crpc::detail
