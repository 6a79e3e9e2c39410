#include "core/client/delay_recorder.h"

#include "core/client/peer.h"

namespace crpc::detail {
namespace {

constexpr Duration kMinStallDuration = std::chrono::milliseconds(1);

/// Returns the part of the latency of `call` that its timing does not cover yet.
Duration compute_uncovered_time(const Call& call, TimePoint now) {
  return std::max(now - call.submit_time - call.extras->timing.get_total(), Duration::zero());
}

}  // namespace

void record_abnormal_call(PeerStatistics& statistics, SlowCallLog& slow_calls, const Call& call,
                          Status status, TimePoint now, const DelayRecorder* recorder) {
  const Duration latency = now - call.submit_time;
  if (status != Status::kOk) ++statistics.failed_calls;
  // A decline, and a call that the application ends, say nothing about the server.
  if (status != Status::kOk && status != Status::kHandlerError && status != Status::kCancelled &&
      status != Status::kClosed)
    statistics.recent_delay_offset += PeerStatistics::kFailureNanoseconds;
  if (!slow_calls.is_slow(latency) || !slow_calls.count_calls(&statistics, call.method, status, latency, now))
    return;
  SlowCall record{.peer = recorder != nullptr ? recorder->get_server_address()
                                              : call.session->peer->routes.get_route().address,
                  .service_name = call.session->options.service_name};
  StageDivider divider(record, latency);
  divider.add_stage(call.is_returned ? CallStage::kRequeued : CallStage::kClientQueue,
                    call.is_transmitted ? call.transmission.get_queue_time() : latency);
  if (recorder != nullptr) recorder->divide_round_trip(call, divider, now);
  divider.add_stage(CallStage::kUnattributed);
  slow_calls.store_call(record);
}

void DelayRecorder::divide_round_trip(const Call& call, StageDivider& divider, TimePoint now) const {
  const bool was_deferred = call.transmission.has_flag(TransmissionRecord::kDeferred);
  const TimePoint pending_time =
      was_deferred ? static_cast<const DetachedCall&>(call).pending_time : TimePoint{};
  if (is_receiving_) divider.add_stage(CallStage::kClientSocket, receive_delay_);
  if (is_receiving_ || was_deferred) divider.add_stage(CallStage::kNetwork, network_rtt_);
  if (pending_time != TimePoint{})
    divider.add_stage(CallStage::kDeferred, (is_receiving_ ? arrival_time_ : now) - pending_time);
  if (!is_receiving_) return;
  if (!call.transmission.has_flag(TransmissionRecord::kFurtherRoundTrips) && !has_gap_)
    return divider.add_stage(CallStage::kServer);
  if (has_new_rtt_) divider.add_stage(CallStage::kServer, server_delay_);
  if (call.request_bytes > kMaxSmallMessageBytes) divider.add_stage(CallStage::kNetwork);
}

void DelayRecorder::end_datagram() {
  is_receiving_ = false;
  if (!std::exchange(has_new_rtt_, false)) return;
  if (delivered_count_ > 0 && first_arrival_time_ - first_send_time_ - network_rtt_ >= kMinStallDuration) {
    if (first_send_time_ >= stall_end_time_) stall_start_time_ = first_send_time_ + network_rtt_;
    stall_end_time_ = std::max(stall_end_time_, first_arrival_time_);
  }
  const Duration network_time = std::min(network_rtt_ * std::exchange(delivered_count_, 0), delivery_time_);
  add_duration(statistics_->network_nanoseconds, network_time);
  add_duration(statistics_->server_nanoseconds, std::exchange(delivery_time_, {}) - network_time);
}

Duration DelayRecorder::record_stall_time(const CallWindow& window, Range sequences) const {
  Duration stall_time{};
  for (std::uint64_t sequence = sequences.begin; sequence < sequences.end; ++sequence)
    stall_time +=
        stall_end_time_ - std::clamp(window[sequence].submit_time, stall_start_time_, stall_end_time_);
  add_duration(statistics_->server_nanoseconds, stall_time);
  return stall_time;
}

void DelayRecorder::begin_deferral(DetachedCall& call, TimePoint now) const {
  call.transmission.set_flag(TransmissionRecord::kDeferred);
  if (call.extras == nullptr || !call.is_timed() || call.extras->is_deferred) [[likely]]
    return;
  attribute_round_trip(call, false, now);
  call.extras->is_deferred = true;
}

void DelayRecorder::attribute_round_trip(const Call& call, bool has_pulled_response, TimePoint now) const {
  const CallExtras& extras = *call.extras;
  CallTiming& timing = call.extras->timing;
  timing.network = timing.unattributed = timing.response_queued = {};
  timing.response_queued = std::min(receive_delay_, compute_uncovered_time(call, now));
  const Duration duration = compute_uncovered_time(call, now);
  const bool is_retransmitted = timing.retransmission_count > 0;
  const bool takes_further_round_trips =
      has_pulled_response || call.request_bytes > kMaxSmallMessageBytes ||
      (extras.has_server_timing && (is_retransmitted || extras.is_deferred));
  timing.network = takes_further_round_trips ? duration : std::min(duration, network_rtt_);
  // An answer can wait for later handlers of its batch, and a refusal has no TIMING frame.
  const bool has_waited_in_server = has_new_rtt_ && !is_retransmitted && !call.is_completed;
  (has_waited_in_server ? timing.server_queued : timing.unattributed) += duration - timing.network;
}

void DelayRecorder::complete_timing(const Call& call, bool has_pulled_response, TimePoint now) const {
  if (is_receiving_) return attribute_round_trip(call, has_pulled_response, now);
  // The client itself ends the call.
  const CallExtras& extras = *call.extras;
  CallTiming& timing = call.extras->timing;
  const Duration duration = compute_uncovered_time(call, now);
  const Duration silence = std::clamp(now - arrival_time_, Duration::zero(), duration);
  if (!call.is_completed && extras.is_deferred && !extras.has_server_timing) {
    timing.handler = is_silent_ ? duration - silence : duration;
  } else if (!call.is_completed && (extras.has_server_timing || call.request_bytes > kMaxSmallMessageBytes)) {
    timing.network += duration - silence;
  }
  timing.unattributed += compute_uncovered_time(call, now);
}

}  // namespace crpc::detail
