#pragma once

#include <bit>
#include <memory>

#include "api/stage_divider.h"
#include "core/client/call_window.h"
#include "crpc/statistics.h"

namespace crpc::detail {

/// Adds `duration` to a sum of nanoseconds. It can be negative, because the endpoint reuses clock readings.
inline void add_duration(Counter& nanoseconds, Duration duration) {
  nanoseconds += static_cast<std::uint64_t>(std::max(duration, Duration::zero()).count());
}

class DelayRecorder;

/// `recorder` is that of the call's connection, or null if it has none.
[[gnu::cold]] void record_abnormal_call(PeerStatistics& statistics, SlowCallLog& slow_calls, const Call& call,
                                        Status status, TimePoint now, const DelayRecorder* recorder);

[[gnu::always_inline]] inline void count_completion(PeerStatistics& statistics, SlowCallLog& slow_calls,
                                                    const Call& call, Status status, TimePoint now,
                                                    const DelayRecorder* recorder = nullptr) {
  if (is_long_poll(call.method)) return;
  const auto nanoseconds =
      static_cast<std::uint64_t>(std::max(now - call.submit_time, Duration::zero()).count());
  // The set bit spares std::bit_width an unpredictable branch.
  const auto bit_count =
      static_cast<std::size_t>(std::bit_width(nanoseconds >> (PeerStatistics::kFirstBucketBits - 1) | 1));
  statistics.advance_period(now);
  ++statistics.latency_buckets[std::min(bit_count / 2, PeerStatistics::kBucketCount - 1)];
  statistics.latency_nanoseconds += nanoseconds;
  if (status != Status::kOk || slow_calls.is_slow(now - call.submit_time)) [[unlikely]]
    record_abnormal_call(statistics, slow_calls, call, status, now, recorder);
}

/// Attributes the time of one connection's calls to the client, the network, the server and deferred
/// handlers: as sums in PeerStatistics, in the CallTiming of each timed call, and in the SlowCallLog. Nothing
/// here affects control.
///
/// An ack states the server's delay only for the newest packet, which after a stall is the one that waited
/// least. That gives the network's round-trip time, and every earlier packet that the ack delivers has spent
/// the rest of its time in the server.
class DelayRecorder {
 public:
  /// `slow_calls` and `server_address` outlive the recorder.
  DelayRecorder(std::shared_ptr<PeerStatistics> statistics, SlowCallLog& slow_calls,
                const Address& server_address)
      : statistics_(std::move(statistics)), slow_calls_(slow_calls), server_address_(server_address) {}

  const Address& get_server_address() const { return server_address_; }
  PeerStatistics& get_statistics() const { return *statistics_; }

  /// These two enclose a datagram's frames and the packets that it settles. With `has_gap`, an earlier
  /// datagram of the server is missing.
  void begin_datagram(TimePoint arrival_time, TimePoint now, bool has_gap) {
    arrival_time_ = arrival_time;
    receive_delay_ = std::max(now - arrival_time, Duration::zero());
    is_receiving_ = true;
    is_silent_ = false;
    has_gap_ = has_gap;
  }
  void end_datagram();
  bool has_gap() const { return has_gap_; }
  /// The current datagram has measured the round-trip time without the server's delay.
  void record_network_rtt(Duration network_rtt, Duration server_delay) {
    server_delay_ = server_delay;
    network_rtt_ = std::max(network_rtt, Duration::zero());
    has_new_rtt_ = true;
  }
  /// The server does not answer probes.
  void record_silence() { is_silent_ = true; }

  /// The calls `sequences` of `window` are transmitted for the first time, after `queue_time` in total.
  void record_queue_time(const CallWindow& window, Range sequences, Duration queue_time,
                         TimePoint now) const {
    if (now - queue_time < stall_end_time_) [[unlikely]]
      queue_time -= record_stall_time(window, sequences);
    add_duration(statistics_->queue_nanoseconds, queue_time);
  }

  /// The packet that is being settled carried `call_count` small requests.
  void count_requests(std::size_t call_count) { request_count_ += static_cast<Duration::rep>(call_count); }
  /// `is_delivered` if the packet and all of its answers have arrived.
  void settle_packet(TimePoint send_time, bool is_delivered, TimePoint now) {
    const Duration::rep call_count = std::exchange(request_count_, 0);
    if (!is_delivered || has_gap_) [[unlikely]]
      return add_duration(statistics_->network_nanoseconds, (now - send_time) * call_count);
    if (delivered_count_ == 0) {
      first_send_time_ = send_time;
      first_arrival_time_ = arrival_time_;
    }
    delivered_count_ += call_count;
    delivery_time_ += (arrival_time_ - send_time) * call_count;
    add_duration(statistics_->client_nanoseconds, receive_delay_ * call_count);
  }

  /// `call` enters CallState::kPending.
  void begin_deferral(DetachedCall& call, TimePoint now) const;
  /// `call` is answered or abandoned.
  void end_deferral(const DetachedCall& call, TimePoint now) const {
    if (call.state == CallState::kPending && !call.is_completed && !is_long_poll(call.method))
      add_duration(statistics_->deferred_nanoseconds, now - call.pending_time);
  }
  /// Call it before the completion or resolution of a transmitted call is reported.
  [[gnu::always_inline]] void record_outcome(const Call& call, const Completion& completion,
                                             TimePoint now) const {
    if (!call.is_completed) [[likely]]
      count_completion(*statistics_, slow_calls_, call, completion.status, now, this);
    if (call.extras != nullptr && call.is_timed()) [[unlikely]]
      complete_timing(call, completion.storage != nullptr, now);
  }
  /// Adds the stages of a slow call that follow its first transmission.
  void divide_round_trip(const Call& call, StageDivider& divider, TimePoint now) const;

 private:
  /// Counts as the server's the time for which calls were queued during its latest stall, and returns it.
  Duration record_stall_time(const CallWindow& window, Range sequences) const;
  void complete_timing(const Call& call, bool has_pulled_response, TimePoint now) const;
  /// Attributes the time of `call` that the server has not reported, up to the current datagram.
  void attribute_round_trip(const Call& call, bool has_pulled_response, TimePoint now) const;

  std::shared_ptr<PeerStatistics> statistics_;
  SlowCallLog& slow_calls_;
  const Address& server_address_;
  Duration network_rtt_{};
  Duration server_delay_{};
  Duration::rep request_count_ = 0;
  /// The requests that await the next round-trip time, and the sum of their times from transmission to
  /// answer.
  Duration::rep delivered_count_ = 0;
  Duration delivery_time_{};
  /// Of the first of those requests, and of its answer.
  TimePoint first_send_time_;
  TimePoint first_arrival_time_;
  /// The latest period in which the server held a request, and so its slot, for a millisecond or more.
  TimePoint stall_start_time_;
  TimePoint stall_end_time_;
  // Of the latest datagram.
  TimePoint arrival_time_;
  Duration receive_delay_{};
  bool is_receiving_ = false;
  bool has_gap_ = false;
  bool has_new_rtt_ = false;
  bool is_silent_ = false;
};

}  // namespace crpc::detail
