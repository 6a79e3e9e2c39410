#pragma once

#include <optional>

#include "core/client/call.h"
#include "core/connection/probe_backoff.h"
#include "core/core_context.h"
#include "core/path/route_search.h"
#include "core/recovery/loss_recovery.h"

namespace crpc::detail {

inline constexpr CallError kServerRestarted{Status::kServerRestarted, {"the server restarted"}};
inline constexpr CallError kConnectionForgotten{Status::kSessionReset,
                                                {"the server no longer has the connection"}};

/// Decides from one connection's answers and silence whether its server is still there, and how often to ask.
/// It holds every timeout that concerns a silent server, and sends nothing itself.
class Liveness {
 public:
  /// `context` and `is_standby`, which is that of the Peer, outlive it.
  Liveness(CoreContext& context, const bool& is_standby)
      : context_(context), is_standby_(is_standby), backoff_(context.silent_peer_count) {}

  /// A HELLO leaves after `silence_duration`. Returns the minimum time until the next.
  Duration record_hello(Duration silence_duration);
  /// The server has asked for another HELLO, `delay` after the first. Returns the minimum time until that.
  Duration record_handshake_delay(Duration delay) {
    has_handshake_delay_ = true;
    backoff_.record_handshake_delay(std::min(delay, context_.options.tuning.failure_timeout));
    return backoff_.get_round_duration();
  }
  /// A call with `timeout` has expired while it waited for the handshake.
  void record_call_timeout(Duration timeout) {
    max_hello_interval_ = std::max(timeout / 4, ProbeBackoff::kMaxInterval);
  }

  /// See ProbeBackoff.
  void inherit_batch_cost(const Liveness& other) { backoff_.inherit_batch_cost(other.backoff_); }

  /// The server has sent WELCOME. All members below require that. `recovery` outlives this object's use.
  void start_monitoring(LossRecovery& recovery, Duration server_idle_timeout);

  // What the server has sent.

  /// Any authentic packet shows that the server is up, even one that acks nothing.
  void record_answer() { answered_silence_ = recovery_->get_silence_duration(); }
  /// Follows LossRecovery::handle_ack of each authentic data datagram.
  void record_datagram() {
    reset_error_ = nullptr;
    record_answer();
    backoff_.set_silent(is_silent());
  }
  /// The server has answered a repeated HELLO. The first packets wait behind those of all its clients, which
  /// have taken the time since the first WELCOME.
  void record_repeated_welcome() {
    if (has_ack()) return;
    record_answer();
    record_handshake_delay(answered_silence_);
  }
  /// Precedes record_datagram if its ack names a later packet. That spent `ack_delay` in the server.
  void record_new_ack(std::optional<Duration> ack_delay) {
    stuck_probe_count_ = 0;
    if (ack_delay) backoff_.record_server_load(recovery_->get_client_count(), *ack_delay);
  }
  void record_retirement_notice(TimePoint now);
  /// Returns the error for the connection's calls, which applies once the server is silent too.
  const CallError& record_reset(bool is_same_incarnation) {
    return *(reset_error_ = is_same_incarnation ? &kConnectionForgotten : &kServerRestarted);
  }
  /// An unauthenticated NOTICE says that the server at the address has none of the client's keys.
  void record_key_rejection();

  // Verdicts.

  bool is_silent() const { return recovery_->is_silent(); }
  bool has_reset() const { return reset_error_ != nullptr; }
  bool has_ack() const { return recovery_->get_acked_send_time() != TimePoint{}; }
  /// True while the server cannot have expired the connection.
  bool has_recent_ack(TimePoint now) const {
    return reset_error_ == nullptr && has_ack() && now < recovery_->get_acked_send_time() + validity_period_;
  }
  /// Returns the error with which the connection ends at this probe timeout, if any.
  std::optional<CallError> find_failure() const;
  /// True if a connection that repeats CLOSE stops doing so.
  bool is_close_timed_out() const;
  /// True if the server has been silent for failure_timeout, despite probes.
  bool has_timed_out() const { return is_silent_for(get_failure_timeout()); }
  /// As has_timed_out, and no packet has arrived in that time either, even one that acks nothing new.
  /// After a skipped probe, the verdict waits for the next.
  bool is_server_down() const {
    return !has_skipped_probe_ && is_silent_for(answered_silence_ + get_failure_timeout());
  }
  /// True from half of that time on. A route search then starts, so that its answers are there in time.
  bool is_suspect() const { return is_silent_for(get_failure_timeout() / 2); }

  // Probes.

  /// Returns when a connection that has calls, but no packet in flight, sends a probe.
  TimePoint get_keepalive_time(bool is_retiring, bool has_unanswered_request) const;
  /// True if an empty packet must answer a retirement notice, although an earlier packet is in flight.
  bool is_notice_answer_due() const { return is_notice_answer_due_; }
  void record_keepalive() { notice_answer_count_ += std::exchange(is_notice_answer_due_, false) ? 1 : 0; }
  /// The probe timeout has expired. Moves it past `receive_horizon` if the answer of `server` may just be
  /// late. `has_live_call` includes the calls that wait for the connection, of which the next has
  /// `ready_call_timeout`.
  void defer_probe(const Address& server, bool has_live_call, Duration ready_call_timeout,
                   TimePoint receive_horizon, TimePoint now);
  /// The probe timeout has expired, and the server has `call_count` calls of the connection. Returns true if
  /// a sparse connection may omit this probe, provided that no other call waits.
  bool can_skip_probe(std::size_t call_count, bool has_live_call, TimePoint now) const;
  void skip_probe(TimePoint now) {
    has_skipped_probe_ = true;
    schedule_probe(now);
  }
  /// A probe leaves. Returns true if it should copy unanswered frames.
  bool record_probe();
  /// Follows each probe timeout.
  void schedule_probe(TimePoint now);
  /// Returns whether a HELLO that asks for the incarnation follows that probe.
  bool take_incarnation_query();

  // A server that answers route probes, but not this connection, has a stuck thread.

  /// The connection is silent at a probe timeout. Returns true if that makes its thread count as stuck.
  bool record_silence(bool is_server_answering) {
    stuck_probe_count_ = is_server_answering ? stuck_probe_count_ + 1 : 0;
    return is_thread_stuck();
  }
  /// Call it at each probe timeout. Returns the error with which the connection may end, once its thread has
  /// been stuck for long, and several probes have failed although its successor works.
  std::optional<CallError> detect_thread_failure(bool has_working_successor);
  bool is_thread_stuck() const { return stuck_probe_count_ == RouteSearch::kAttemptCount; }

 private:
  /// The probes before the first ack prove less: they know the server's queue only as the handshake found it.
  Duration get_failure_timeout() const {
    const Duration timeout = context_.options.tuning.failure_timeout;
    return has_ack()
               ? timeout
               : 2 * (timeout + (has_handshake_delay_ ? backoff_.get_round_duration() : Duration::zero()));
  }
  bool is_silent_for(Duration duration) const {
    return is_silent() && recovery_->get_silence_duration() >= duration;
  }

  CoreContext& context_;
  const bool& is_standby_;
  LossRecovery* recovery_ = nullptr;
  ProbeBackoff backoff_;
  Duration max_hello_interval_ = Duration::max();
  /// The silence duration at the latest packet of the server.
  Duration answered_silence_{};
  /// Half of the server's idle timeout.
  Duration validity_period_{};
  /// Set from a valid RESET until the server sends data again.
  const CallError* reset_error_ = nullptr;
  /// Consecutive probe timeouts although the server answers route probes.
  std::uint8_t stuck_probe_count_ = 0;
  /// Consecutive probe timeouts since then although the successor works.
  std::uint32_t replaced_probe_count_ = 0;
  /// A key rejection expires after this many further probes.
  std::uint8_t key_rejection_lifetime_ = 0;
  bool has_handshake_delay_ = false;
  bool has_skipped_probe_ = false;
  /// At the latest defer_probe.
  bool is_server_late_ = false;
  bool is_notice_answer_due_ = false;
  std::uint8_t notice_answer_count_ = 0;
};

/// Returns `format` as the error of a connection that ends after `timeout`, its "{limit}" in milliseconds.
CallError make_give_up_error(const char* format, Duration timeout);

}  // namespace crpc::detail
