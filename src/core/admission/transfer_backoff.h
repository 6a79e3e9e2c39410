#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "core/transfer/message.h"
#include "crpc/types.h"
#include "wire/entries.h"

namespace crpc::detail {

/// Spaces the new transfers of a connection from a refusal until the server admits one. Small calls are not
/// delayed.
///
/// The server limits each direction separately, and a long transfer may find no room where a short one does.
/// Long requests, short ones and calls with only a large response therefore each have a state, which
/// `request_bytes` selects.
class TransferBackoff {
 public:
  bool is_active(std::size_t request_bytes) const {
    return states_[get_index(request_bytes)].refusal_count > 0;
  }
  bool is_blocking(std::size_t request_bytes) const {
    return states_[get_index(request_bytes)].end_time != TimePoint::max();
  }
  /// Returns when expire_backoff next lets a transfer start, or TimePoint::max() if all may now.
  TimePoint get_end_time() const { return std::ranges::min(states_, {}, &State::end_time).end_time; }
  /// The transfers that were submitted before this time are not to be sent. Otherwise a queue of them with
  /// long timeouts would block its session for minutes.
  TimePoint get_cutoff_time(std::size_t request_bytes) const {
    return states_[get_index(request_bytes)].cutoff_time;
  }

  void record_refusal(std::size_t request_bytes, Duration timeout, TimePoint now) {
    State& state = states_[get_index(request_bytes)];
    // The transfers that left together count once.
    if (std::exchange(state.has_new_transfer, false) || !is_active(request_bytes))
      state.refusal_count = std::min(state.refusal_count + 1, kAttemptCount);
    state.interval = std::min(timeout / kAttemptCount, kMaxInterval);
    state.end_time = now + state.interval;
    if (state.refusal_count == kAttemptCount) state.cutoff_time = now - state.interval;
  }
  void record_admission(std::size_t request_bytes) {
    State& state = states_[get_index(request_bytes)];
    state.refusal_count = 0;
    state.end_time = TimePoint::max();
  }
  void record_new_transfer(std::size_t request_bytes, TimePoint now) {
    State& state = states_[get_index(request_bytes)];
    state.has_new_transfer = is_active(request_bytes);
    if (state.has_new_transfer) state.end_time = now + state.interval;
  }
  void expire_backoff(TimePoint now) {
    for (State& state : states_) {
      if (now >= state.end_time) state.end_time = TimePoint::max();
    }
  }

 private:
  /// A waiting transfer sees this many attempts within its timeout, and fails after that many refusals.
  static constexpr int kAttemptCount = 8;
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(100);

  struct State {
    TimePoint end_time = TimePoint::max();
    TimePoint cutoff_time;
    Duration interval{};
    int refusal_count = 0;
    bool has_new_transfer = false;
  };

  static std::size_t get_index(std::size_t request_bytes) {
    if (request_bytes > kMaxShortTransferBytes) return 2;
    return request_bytes > kMaxSmallMessageBytes ? 1 : 0;
  }

  std::array<State, 3> states_;
};

}  // namespace crpc::detail
