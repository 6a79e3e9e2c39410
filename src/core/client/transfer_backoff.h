#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "core/client/peer.h"
#include "core/transfer/message.h"

namespace crpc::detail {

/// Spaces the new transfers of a connection from a refusal until the server admits one. Small calls are not
/// delayed.
///
/// The server limits each direction separately, and a long transfer may find no room where a short one does.
/// Long requests, short ones and calls with only a large response therefore each have a state.
class TransferBackoff {
 public:
  bool is_active(const Call& call) const { return states_[get_index(call)].refusal_count > 0; }
  bool has_refused_response() const { return states_.front().refusal_count > 0; }
  bool is_blocking(const Call& call) const { return states_[get_index(call)].end_time != TimePoint::max(); }
  /// Returns when expire_backoff next lets a transfer start, or TimePoint::max() if all may now.
  TimePoint get_end_time() const { return std::ranges::min(states_, {}, &State::end_time).end_time; }
  /// Returns an error if the untransmitted `call` has waited through lasting refusals. Otherwise a queue of
  /// such calls with long timeouts would block its session for minutes.
  std::optional<CallError> check_cutoff(const Call& call) const {
    const State& state = states_[get_index(call)];
    return call.submit_time < state.cutoff_time ? std::optional(state.cutoff_error) : std::nullopt;
  }

  void record_refusal(const Call& call, const CallError& cutoff_error, TimePoint now) {
    State& state = states_[get_index(call)];
    // The transfers that left together count once.
    if (std::exchange(state.has_new_transfer, false) || !is_active(call))
      state.refusal_count = std::min(state.refusal_count + 1, kAttemptCount);
    state.interval = std::min((call.deadline - call.submit_time) / kAttemptCount, kMaxInterval);
    state.end_time = now + state.interval;
    state.cutoff_error = cutoff_error;
    if (state.refusal_count == kAttemptCount) state.cutoff_time = now - state.interval;
  }
  void record_admission(const Call& call) {
    State& state = states_[get_index(call)];
    state.refusal_count = 0;
    state.end_time = TimePoint::max();
  }
  void record_new_transfer(const Call& call, TimePoint now) {
    State& state = states_[get_index(call)];
    state.has_new_transfer = is_active(call);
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
    CallError cutoff_error{};
    Duration interval{};
    int refusal_count = 0;
    bool has_new_transfer = false;
  };

  static std::size_t get_index(const Call& call) {
    if (call.request_bytes > kMaxShortTransferBytes) return 2;
    const bool expects_large_response = call.session->estimate_response_bytes(call.method) > 0;
    return call.request_bytes <= kMaxSmallMessageBytes && expects_large_response ? 0 : 1;
  }

  std::array<State, 3> states_;
};

}  // namespace crpc::detail
