#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "core/admission/overload_detector.h"
#include "core/admission/time_share.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

/// What a TurnScheduler knows of one transfer.
struct Turn : ListHook<Turn> {
  struct CallKey {
    std::uint64_t connection_id = 0;
    std::uint64_t sequence = 0;
  };

  /// Updates ServerConnection::has_slow_transfer. A transfer that finishes in a quarter of its budget does
  /// not share an overloaded link, even if it was slow at first.
  void update_slow_flag(bool& has_slow_transfer, TimePoint now) const {
    if (deadline - now < budget * 3 / 4) {
      has_slow_transfer |= was_slow;
    } else if (offset == message_bytes) {
      has_slow_transfer = false;
    }
  }

  CallKey key;
  std::size_t message_bytes = 0;
  /// The end of the highest byte range, now and at `start_time`.
  std::size_t offset = 0;
  std::size_t start_offset = 0;
  TimePoint deadline;
  /// The time from its creation to `deadline`.
  Duration budget{};
  /// When it started or resumed.
  TimePoint start_time;
  TimePoint last_range_time;
  /// At some time its own rate was too low for its deadline.
  bool was_slow = false;
  bool is_waiting = false;
};

/// Makes the transfers of one direction take turns while together they need more than the total rate that
/// they achieve. In order of arrival, each reserves the rate that its deadline needs. One that finds no room
/// waits, unless its own rate suffices: the server cannot see which transfers share a bottleneck.
class TurnScheduler {
 public:
  /// A shorter message is finished before a turn could take effect.
  static constexpr std::size_t kMinMessageBytes = std::size_t{128} << 10;

  /// Returns null if the message is too short to take turns.
  static std::unique_ptr<Turn> create_turn(Turn::CallKey key, std::size_t message_bytes, TimePoint deadline,
                                           TimePoint now);
  bool is_overloaded(TimePoint now) const { return detector_.is_overloaded(now); }
  /// Returns false if a new message would wait too long to finish within `budget`.
  bool admit_message(std::size_t message_bytes, Duration budget, TimePoint now);
  /// The client has pushed or pulled a byte range that ends at `end_offset`.
  void record_range(Turn& turn, std::size_t end_offset, TimePoint now);

  TimePoint get_update_time() const { return period_end_time_; }
  /// Returns the transfers that resume, and those that still wait shortly before their deadline.
  std::vector<Turn::CallKey> update_turns(TimePoint now);

 private:
  void start_period(TimePoint now);
  void measure_load(TimePoint now);

  /// A transfer joins with its first byte range, and leaves if it stalls.
  IntrusiveList<Turn, Turn> turns_;
  OverloadDetector detector_;
  /// An upper estimate of what all transfers achieve. Rates are in bytes per nanosecond.
  double total_rate_ = 0;
  /// Its value at the start of the overload.
  double unlimited_rate_ = 0;
  /// The sum of each message's size divided by its budget.
  double demanded_rate_ = 0;

  TimePoint period_start_time_;
  /// TimePoint::max() without transfers.
  TimePoint period_end_time_ = TimePoint::max();
  std::size_t period_bytes_ = 0;
};

/// The schedulers of one endpoint.
struct TransferTurns {
  TurnScheduler pushes;
  TurnScheduler pulls;
  /// Of the packets of all transfers together.
  TimeShare time_share;
};

}  // namespace crpc::detail
