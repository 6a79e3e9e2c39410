#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <vector>

#include "core/transfer/range_set.h"
#include "crpc/types.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

class TurnScheduler;

/// The position of one transfer in a TurnScheduler. Destroying it passes the turn on.
class Turn : public ListHook<Turn> {
 public:
  struct CallKey {
    std::uint64_t connection_id;
    std::uint64_t sequence;
  };

  Turn(TurnScheduler& scheduler, CallKey key, std::size_t message_bytes, TimePoint deadline, TimePoint now)
      : scheduler_(scheduler),
        key_(key),
        message_bytes_(message_bytes),
        remaining_bytes_(message_bytes),
        deadline_(deadline),
        budget_(deadline - now) {}
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn();

  bool is_waiting() const { return state_ == State::kWaiting; }

 private:
  friend class TurnScheduler;

  /// An idle transfer has not started or has stalled. Its next byte range puts it at the end of the queue.
  enum class State : std::uint8_t { kIdle, kActive, kWaiting };

  TurnScheduler& scheduler_;
  CallKey key_;
  std::size_t message_bytes_;
  std::size_t remaining_bytes_;
  TimePoint deadline_;
  Duration budget_;
  /// When it last moved bytes or got its turn.
  TimePoint activity_time_;
  State state_ = State::kIdle;
};

/// Makes the transfers of one direction take turns if equal shares of their total rate would miss a deadline.
/// The server cannot see whether they share a bottleneck, so the limit is an experiment: it doubles whenever
/// the total rate falls. Transfers that are slow for their own reasons therefore all keep moving.
class TurnScheduler {
 public:
  /// A shorter message is finished before a turn could take effect.
  static constexpr std::size_t kMinMessageBytes = std::size_t{128} << 10;

  /// Returns null if the message is too short to take turns.
  std::unique_ptr<Turn> create_turn(Turn::CallKey key, std::size_t message_bytes, TimePoint deadline,
                                    TimePoint now) {
    return message_bytes < kMinMessageBytes
               ? nullptr
               : std::make_unique<Turn>(*this, key, message_bytes, deadline, now);
  }
  /// Returns false if a new message would wait too long to finish within `budget`.
  bool admit_message(std::size_t message_bytes, Duration budget, TimePoint now);
  /// The client has pushed or pulled `range`.
  void record_range(Turn& turn, Range range, TimePoint now);

  /// Returns when update_turns next has work.
  TimePoint get_update_time() const { return has_free_turn() ? TimePoint{} : period_end_time_; }
  /// Returns the waiting transfers that got their turn, and those that still wait shortly before their
  /// deadline.
  std::vector<Turn::CallKey> update_turns(TimePoint now);

 private:
  friend class Turn;

  static constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();

  bool has_free_turn() const { return !waiting_turns_.empty() && active_count_ < limit_; }
  void set_state(Turn& turn, Turn::State state);
  /// Returns how many transfers can share the total rate equally if `turn` is to meet its deadline.
  double compute_max_concurrency(const Turn& turn, TimePoint now) const;
  Duration compute_transfer_time(std::size_t byte_count) const;
  void start_period(Duration budget, TimePoint now);
  void end_period(TimePoint now);
  void update_limit(double rate, TimePoint now);
  void reduce_limit(TimePoint now);

  IntrusiveList<Turn, Turn> active_turns_;
  IntrusiveList<Turn, Turn> waiting_turns_;
  std::size_t active_count_ = 0;
  std::size_t limit_ = kNoLimit;
  /// A decaying maximum of the total rate, in bytes per nanosecond.
  double peak_rate_ = 0;
  /// When the transfers that can meet their deadlines will have finished.
  TimePoint backlog_end_time_;
  /// Periods until the latest reduction of the limit has been judged.
  int trial_period_count_ = 0;
  /// Periods until the limit may be reduced again.
  int holdoff_period_count_ = 0;

  // Of the current period of measurement.
  TimePoint period_start_time_;
  /// TimePoint::max() while every transfer is idle.
  TimePoint period_end_time_ = TimePoint::max();
  std::size_t period_bytes_ = 0;
  bool has_waited_ = false;
};

/// The schedulers of one endpoint.
struct TransferTurns {
  TurnScheduler pushes;
  TurnScheduler pulls;
};

}  // namespace crpc::detail
