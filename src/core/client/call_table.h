#pragma once

#include <algorithm>

#include "core/client/call_queues.h"
#include "core/client/call_window.h"
#include "wire/datagram.h"

namespace crpc::detail {

/// Assigns the sequences of one connection, and finds a call by its sequence.
struct CallTable {
  CallTable(SlabPool& slabs, std::uint64_t incarnation) : usage_key(incarnation), window(slabs) {}

  /// Returns what the session of `call` holds on this connection's server, or after separate_slots on the
  /// connection.
  SlotUsage& get_usage(const Call& call) const { return call.session->get_usage(usage_key); }
  std::uint32_t count_free_shared_credits(const Call& call) const {
    return call.session->count_free_shared_credits(get_usage(call));
  }

  /// Moves what the calls hold to the account `key`, which no other connection shares. All are transmitted.
  void separate_slots(std::uint64_t key) {
    const auto move_usage = [&](const Call& call, bool is_deferred, std::uint32_t transfer_credit_count) {
      const bool is_large = call.request_bytes > kMaxSmallMessageBytes;
      SlotUsage& source = get_usage(call);
      SlotUsage& target = call.session->get_usage(key);
      const auto move_count = [&](std::uint32_t SlotUsage::*member, std::uint32_t count) {
        CRPC_ASSERT(source.*member >= count);
        source.*member -= count;
        target.*member += count;
      };
      move_count(&SlotUsage::slot_count, 1);
      move_count(&SlotUsage::deferred_count, is_deferred ? 1 : 0);
      move_count(&SlotUsage::large_request_count, is_large ? 1 : 0);
      move_count(&SlotUsage::deferred_large_count, is_large && is_deferred ? 1 : 0);
      move_count(&SlotUsage::shared_credit_count, transfer_credit_count + (call.has_copy_credit ? 1 : 0));
      call.session->update_slot_limit();
      CallQueues::update_readiness(*call.session);
    };
    for (std::uint64_t sequence = window.get_watermark(); sequence < window.get_end(); ++sequence) {
      if (is_requested(sequence)) move_usage(window[sequence], false, 0);
    }
    for (const DetachedCall& call : detached_calls)
      move_usage(call, call.is_deferred(), call.transfer ? call.transfer->shared_credit_count : 0);
    usage_key = key;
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
    window.append_call([] { return Call(); });
    detached_calls.insert(detached_calls.end(), call);
  }
  /// Lets the watermark pass a detached call, because the side table has it or it has ended.
  void release_sequence(const DetachedCall& call) const {
    if (call.has_sequence() && window.contains(call.sequence)) window[call.sequence].state = CallState::kDone;
  }

  /// The server accepts this many sequences from the watermark on.
  std::uint32_t sequence_limit = 1U << kInitialWindowOrder;
  /// The incarnation of the server, until separate_slots.
  std::uint64_t usage_key;
  CallWindow window;
  CallsBySequence detached_calls;
};

}  // namespace crpc::detail
