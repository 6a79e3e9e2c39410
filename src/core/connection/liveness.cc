#include "core/connection/liveness.h"

#include <algorithm>

#include "core/connection/client_handshake.h"

namespace crpc::detail {
namespace {

/// Probes keep a connection alive, so several must leave before the server's idle timeout.
constexpr int kProbesPerValidityPeriod = 4;
constexpr std::uint32_t kMaxCloseProbeCount = 12;
constexpr std::uint32_t kProbesPerIncarnationQuery = 8;
/// A shorter silence is usually a stall.
constexpr Duration kLastingSilence = std::chrono::milliseconds(100);
/// A connection that has never been acked holds no call, so it is cheap to replace.
constexpr Duration kUnconfirmedGiveUpTimeout = std::chrono::seconds(2);

/// A draining server stops waiting after DrainMonitor::kBusySilence, which is several times as long.
constexpr Duration kRetiringKeepaliveInterval = std::chrono::milliseconds(500);
/// If every transmission of a request was lost, that server waits only for DrainMonitor::kIdleSilence.
constexpr Duration kLostRequestKeepaliveInterval = std::chrono::milliseconds(25);
/// That many of the retirement notices within DrainMonitor::kIdleSilence follow such a gap.
constexpr std::uint8_t kMaxNoticeAnswerCount = 3;
constexpr Duration kMinNoticeAnswerGap = std::chrono::milliseconds(10);

}  // namespace

CallError make_give_up_error(const char* format, Duration timeout) {
  return {Status::kSessionReset,
          {format, 0, static_cast<std::uint64_t>(timeout / std::chrono::milliseconds(1))}};
}

Duration Liveness::compute_min_backoff(Duration silence_duration, TimePoint now) const {
  Duration queue_backoff =
      std::min(answer_delay_.compute_backoff(now), context_.options.tuning.failure_timeout);
  Duration fleet_backoff = silent_peer_entry_.compute_min_backoff(silence_duration);
  if (recovery_ != nullptr) {
    queue_backoff = std::min(queue_backoff, validity_period_ / kProbesPerValidityPeriod);
    fleet_backoff = std::min(fleet_backoff, recovery_->get_max_probe_interval());
  }
  return std::max(queue_backoff, fleet_backoff);
}

void Liveness::start_monitoring(LossRecovery& recovery, Duration server_idle_timeout) {
  recovery_ = &recovery;
  validity_period_ = server_idle_timeout / 2;
  recovery.set_max_probe_timeout(
      std::max<Duration>(validity_period_ / kProbesPerValidityPeriod, std::chrono::milliseconds(1)));
  silent_peer_entry_.set_silent(false);
}

// The next probe may leave too late to tell a draining server that this client is alive.
void Liveness::record_retirement_notice(TimePoint now) {
  if (notice_answer_count_ < kMaxNoticeAnswerCount &&
      recovery_->get_last_send_time() <= now - kMinNoticeAnswerGap)
    is_notice_answer_due_ = true;
}

const CallError& Liveness::record_reset(const Reset& reset, bool is_same_incarnation, TimePoint now) {
  answer_delay_.record_answer(now - recovery_->get_send_time(reset.packet_number), now);
  reset_error_ = is_same_incarnation ? &kConnectionForgotten : &kServerRestarted;
  return *reset_error_;
}

void Liveness::record_key_rejection() { key_rejection_lifetime_ = Handshake::kRefusalLifetime; }

std::optional<CallError> Liveness::find_failure() const {
  if (!is_silent()) return std::nullopt;
  if (reset_error_ != nullptr) return *reset_error_;
  const Duration timeout = std::min(context_.options.tuning.give_up_timeout,
                                    has_ack() ? Duration::max() : kUnconfirmedGiveUpTimeout);
  if (recovery_->get_silence_duration() < timeout) return std::nullopt;
  return make_give_up_error("the server was silent for the give_up_timeout of {limit} ms", timeout);
}

bool Liveness::is_close_timed_out() const { return recovery_->get_probe_count() >= kMaxCloseProbeCount; }

bool Liveness::is_silence_lasting() const {
  return is_silent() && recovery_->get_silence_duration() >= kLastingSilence;
}

TimePoint Liveness::get_keepalive_time(bool is_retiring, bool has_unanswered_request) const {
  Duration max_interval = Duration::max();
  if (is_retiring)
    max_interval = has_unanswered_request ? kLostRequestKeepaliveInterval : kRetiringKeepaliveInterval;
  return recovery_->get_acked_send_time() + std::min(validity_period_, max_interval);
}

bool Liveness::record_probe(TimePoint now) {
  silent_peer_entry_.set_silent(is_silent());
  ++context_.statistics.probes_sent;
  return recovery_->record_probe(now, compute_min_backoff(recovery_->get_silence_duration(), now));
}

// A restart shows as RESET, unless the new server signs that with a key that the client lacks.
bool Liveness::take_incarnation_query() {
  if (key_rejection_lifetime_ > 0) {
    --key_rejection_lifetime_;
    return true;
  }
  return is_silent() &&
         recovery_->get_silence_duration() >=
             RttEstimator::compute_stall_duration(recovery_->get_probe_timeout()) &&
         recovery_->get_probe_count() % kProbesPerIncarnationQuery == 0;
}

}  // namespace crpc::detail
