#pragma once

#include <algorithm>

#include "core/client/call_window.h"
#include "core/client/peer.h"
#include "wire/datagram.h"

namespace crpc::detail {

/// Assigns the sequences of one connection, and finds a call by its sequence.
struct CallTable {
  CallTable(SlabPool& slabs, std::uint64_t incarnation) : server_incarnation(incarnation), window(slabs) {}

  /// Returns what the session of `call` holds on this connection's server.
  SlotUsage& get_usage(const Call& call) const { return call.session->get_usage(server_incarnation); }
  std::uint32_t count_free_shared_credits(const Call& call) const {
    return call.session->count_free_shared_credits(server_incarnation);
  }

  /// Returns how many more sequences the server accepts now.
  std::size_t count_free_sequences() const { return sequence_limit - window.size(); }
  void raise_sequence_limit(unsigned window_order) {
    sequence_limit = std::max(sequence_limit, 1U << std::min(window_order, kMaxWindowOrder));
  }

  /// True if `sequence` is a small call whose request is in flight or awaits retransmission.
  bool is_requested(std::uint64_t sequence) const {
    return window.contains(sequence) && window[sequence].state == CallState::kRequested;
  }
  DetachedCall* find_detached_call(std::uint64_t sequence) {
    const auto position = detached_calls.find(sequence);
    return position != detached_calls.end() ? &*position : nullptr;
  }
  template <class Predicate>
  bool has_transmitted_call(Predicate predicate) const {
    for (std::uint64_t sequence = window.get_watermark(); sequence < window.get_end(); ++sequence) {
      if (is_requested(sequence) && predicate(window[sequence])) return true;
    }
    return std::any_of(detached_calls.begin(), detached_calls.end(), predicate);
  }

  TimePoint get_oldest_submit_time() const {
    const TimePoint time = detached_calls.empty() ? TimePoint::max() : detached_calls.begin()->submit_time;
    const bool has_first_call =
        window.size() > 0 && window[window.get_watermark()].state <= CallState::kRequested;
    return has_first_call ? std::min(time, window[window.get_watermark()].submit_time) : time;
  }

  /// Gives the next sequence to a call that was never in the window. Requires a free sequence.
  void assign_sequence(DetachedCall& call) {
    call.sequence = window.get_end();
    window.append_call(0, [] { return Call(); });
    detached_calls.insert(detached_calls.end(), call);
  }
  /// Lets the watermark pass a detached call, because the side table has it or it has ended.
  void release_sequence(const DetachedCall& call) const {
    if (call.has_sequence() && window.contains(call.sequence)) window[call.sequence].state = CallState::kDone;
  }

  /// The server accepts this many sequences from the watermark on.
  std::uint32_t sequence_limit = 1U << kInitialWindowOrder;
  const std::uint64_t server_incarnation;
  CallWindow window;
  CallsBySequence detached_calls;
};

}  // namespace crpc::detail
