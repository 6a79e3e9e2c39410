#include "core/connection/liveness.h"

#include <algorithm>

#include "core/connection/client_handshake.h"

namespace crpc::detail {
namespace {

/// Probes keep a connection alive, so several must leave before the server's idle timeout.
constexpr int kProbesPerValidityPeriod = 4;
/// The probes of sparse connections take about the inverse of this of their server's time.
constexpr int kRoundsPerSparseProbe = 64;
/// Ending a connection leaves its calls unknown, so it waits longer than the change to another.
constexpr int kFailureTimeoutsPerStuckThread = 6;
/// With the usual backoff, the HELLOs to the backups of a failed zone would outnumber the calls.
constexpr Duration kMaxStandbyHelloInterval = std::chrono::seconds(1);
constexpr std::uint32_t kMaxCloseProbeCount = 12;
constexpr std::uint32_t kProbesPerIncarnationQuery = 8;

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

Duration Liveness::record_hello(Duration silence_duration) {
  backoff_.set_silent(true);
  // The server's queue has grown since its latest answer, or this HELLO would not be needed.
  if (has_handshake_delay_) record_handshake_delay(2 * backoff_.get_round_duration());
  const Duration interval = std::min({backoff_.compute_interval(silence_duration, 0),
                                      context_.options.tuning.failure_timeout, max_hello_interval_});
  return is_standby_ ? std::max(interval, std::min(silence_duration / 2, kMaxStandbyHelloInterval))
                     : interval;
}

void Liveness::start_monitoring(LossRecovery& recovery, Duration server_idle_timeout) {
  recovery_ = &recovery;
  validity_period_ = server_idle_timeout / 2;
  recovery.set_max_probe_timeout(
      std::max<Duration>(validity_period_ / kProbesPerValidityPeriod, std::chrono::milliseconds(1)));
  backoff_.set_silent(false);
}

// The next probe may leave too late to tell a draining server that this client is alive.
void Liveness::record_retirement_notice(TimePoint now) {
  if (notice_answer_count_ < kMaxNoticeAnswerCount &&
      recovery_->get_last_send_time() <= now - kMinNoticeAnswerGap)
    is_notice_answer_due_ = true;
}

void Liveness::record_key_rejection() { key_rejection_lifetime_ = Handshake::kRefusalLifetime; }

std::optional<CallError> Liveness::find_failure() const {
  if (!is_silent()) return std::nullopt;
  if (reset_error_ != nullptr) return *reset_error_;
  const Duration timeout = context_.options.tuning.give_up_timeout;
  if (recovery_->get_silence_duration() < timeout) return std::nullopt;
  return make_give_up_error("the server was silent for the give_up_timeout of {limit} ms", timeout);
}

std::optional<CallError> Liveness::detect_thread_failure(bool has_working_successor) {
  replaced_probe_count_ = is_thread_stuck() && has_working_successor ? replaced_probe_count_ + 1 : 0;
  const Duration timeout = kFailureTimeoutsPerStuckThread * context_.options.tuning.failure_timeout;
  if (replaced_probe_count_ < RouteSearch::kAttemptCount || !is_silent_for(timeout)) return std::nullopt;
  return make_give_up_error(
      "the server's thread was blocked for {limit} ms, and a session needed the slots of its calls", timeout);
}

bool Liveness::is_close_timed_out() const { return recovery_->get_probe_count() >= kMaxCloseProbeCount; }

TimePoint Liveness::get_keepalive_time(bool is_retiring, bool has_unanswered_request) const {
  Duration max_interval = Duration::max();
  if (is_retiring)
    max_interval = has_unanswered_request ? kLostRequestKeepaliveInterval : kRetiringKeepaliveInterval;
  // The rest of the server's idle timeout is for a growing queue, and for lost probes.
  return recovery_->get_acked_send_time() + std::min(validity_period_ / 2, max_interval);
}

void Liveness::defer_probe(const Address& server, bool has_live_call, Duration ready_call_timeout,
                           TimePoint receive_horizon, TimePoint now) {
  const AnswerDelayLog::Delay delay =
      context_.answer_delays.find_delay(server, recovery_->get_silence_duration(), now);
  is_server_late_ = delay.duration > Duration::zero();
  if (!is_server_late_ || recovery_->get_last_send_time() == TimePoint::max()) return;
  // The cause of the delay may have ended, so a call must survive two losses: the probes leave after at most
  // half and three quarters of its timeout. Only a lasting queue in the server justifies the half.
  const Duration max_wait = std::min(recovery_->get_max_wait(), ready_call_timeout / 4);
  Duration max_deferral = delay.is_lasting ? 2 * delay.server_duration : Duration::zero();
  if (has_live_call && !delay.is_overloaded && max_deferral > max_wait)
    max_deferral = std::min(max_deferral, recovery_->get_probe_count() == 0 ? 2 * max_wait : max_wait);
  // Further packets do not postpone the probe, or a steady caller would never find the server silent.
  const TimePoint time =
      std::min(recovery_->get_last_send_time(), recovery_->get_timer_start_time()) +
      std::min({delay.compute_deferral(recovery_->get_probe_count() + 1), std::max(max_deferral, max_wait),
                validity_period_ / kProbesPerValidityPeriod});
  // A new call, or a prompt answer on another connection, may end the deferral before `time`.
  if (time > receive_horizon) recovery_->defer_probe(std::min(time, now + AnswerDelayLog::kRecheckInterval));
}

// A server can hold far more sparse connections than it could answer every few milliseconds. Such a
// connection therefore probes no more often than it sends otherwise, except that a call gets several probes
// in its timeout. Every client has a standby connection to every replica, so one without a request backs off
// from a silent server however few clients that has.
bool Liveness::can_skip_probe(std::size_t call_count, bool has_live_call, TimePoint now) const {
  if (is_standby_ && is_silent() && !has_live_call)
    return now - recovery_->get_last_send_time() <
           std::min(recovery_->get_silence_duration() * 3 / 4, validity_period_ / kProbesPerValidityPeriod);
  if ((has_live_call && recovery_->get_probe_count() < (is_server_late_ ? 1U : 2U)) || !has_ack() ||
      backoff_.get_round_duration() <= ProbeBackoff::kMinSparseRound)
    return false;
  const Duration silence_duration = recovery_->get_silence_duration();
  const Duration idle_duration = now - silence_duration - recovery_->get_acked_send_time();
  return now - recovery_->get_last_send_time() <
         std::min(
             {backoff_.get_round_duration() * kRoundsPerSparseProbe / std::max<std::int64_t>(call_count, 1),
              idle_duration,
              has_live_call ? std::max(recovery_->get_max_wait(), silence_duration) : Duration::max(),
              validity_period_ / kProbesPerValidityPeriod});
}

bool Liveness::record_probe() {
  backoff_.set_silent(is_silent());
  has_skipped_probe_ = false;
  ++context_.statistics.probes_sent;
  return recovery_->record_probe();
}

void Liveness::schedule_probe(TimePoint now) {
  const Duration failure_timeout = get_failure_timeout();
  const Duration silence_duration = recovery_->get_silence_duration();
  const Duration backoff =
      std::min({backoff_.compute_interval(silence_duration, recovery_->get_probe_count()), failure_timeout,
                recovery_->get_max_probe_interval(), validity_period_ / kProbesPerValidityPeriod});
  // The verdict does not wait for the backoff.
  const bool is_verdict_pending = is_silent() && silence_duration < failure_timeout;
  recovery_->schedule_probe(now, backoff,
                            is_verdict_pending ? failure_timeout - silence_duration : Duration::max());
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
