#pragma once

#include <optional>

#include "core/client/call.h"
#include "core/connection/silent_peer_entry.h"
#include "core/core_context.h"
#include "core/path/route_search.h"
#include "core/recovery/answer_delay.h"
#include "core/recovery/loss_recovery.h"

namespace crpc::detail {

inline constexpr CallError kServerRestarted{Status::kServerRestarted, {"the server restarted"}};
inline constexpr CallError kConnectionForgotten{Status::kSessionReset,
                                                {"the server no longer has the connection"}};

/// Decides from one connection's answers and silence whether its server is still there, and how often to ask.
/// It holds every timeout that concerns a silent server, and sends nothing itself.
class Liveness {
 public:
  /// Both arguments outlive it. `answer_delay` is that of the connection's Peer.
  Liveness(CoreContext& context, AnswerDelay& answer_delay)
      : context_(context), answer_delay_(answer_delay), silent_peer_entry_(context.silent_peer_count) {}

  /// A HELLO leaves.
  void record_hello() { silent_peer_entry_.set_silent(true); }
  /// Returns the minimum time from a probe or HELLO to the next.
  Duration compute_min_backoff(Duration silence_duration, TimePoint now) const;

  /// The server has sent WELCOME. All members below require that. `recovery` outlives this object's use.
  void start_monitoring(LossRecovery& recovery, Duration server_idle_timeout);

  // What the server has sent.

  /// Follows LossRecovery::handle_ack of each authentic data datagram.
  void record_datagram() {
    reset_error_ = nullptr;
    silent_peer_entry_.set_silent(is_silent());
  }
  /// Precedes record_datagram if its ack names a later packet. That waited `answer_delay` in the server.
  void record_new_ack(std::optional<Duration> answer_delay, TimePoint arrival_time, TimePoint now) {
    stuck_probe_count_ = 0;
    if (answer_delay) answer_delay_.record_answer(*answer_delay, arrival_time);
    // A probe would now find the server's socket full.
    if (answer_delay_.is_long()) recovery_->postpone_probe(now + compute_min_backoff({}, now));
  }
  void record_retirement_notice(TimePoint now);
  /// Returns the error for the connection's calls, which applies once the server is silent too.
  const CallError& record_reset(const Reset& reset, bool is_same_incarnation, TimePoint now);
  /// An unauthenticated NOTICE says that the server at the address has none of the client's keys.
  void record_key_rejection();

  // Verdicts.

  bool is_silent() const { return recovery_->is_silent(); }
  bool has_ack() const { return recovery_->get_acked_send_time() != TimePoint{}; }
  /// True while the server cannot have expired the connection.
  bool has_recent_ack(TimePoint now) const {
    return reset_error_ == nullptr && has_ack() && now < recovery_->get_acked_send_time() + validity_period_;
  }
  /// Returns the error with which the connection ends at this probe timeout, if any.
  std::optional<CallError> find_failure() const;
  /// True if a connection that repeats CLOSE stops doing so.
  bool is_close_timed_out() const;
  /// True if the silence is too long for a stall, so that other connections should get the response memory.
  bool is_silence_lasting() const;

  // Probes.

  /// Returns when a connection that has calls, but no packet in flight, sends a probe.
  TimePoint get_keepalive_time(bool is_retiring, bool has_unanswered_request) const;
  /// True if an empty packet must answer a retirement notice, although an earlier packet is in flight.
  bool is_notice_answer_due() const { return is_notice_answer_due_; }
  void record_keepalive() { notice_answer_count_ += std::exchange(is_notice_answer_due_, false) ? 1 : 0; }
  /// The probe timeout has expired. Returns true if the probe should copy unanswered frames.
  bool record_probe(TimePoint now);
  /// Returns whether a HELLO that asks for the incarnation follows that probe.
  bool take_incarnation_query();

  // A server that answers route probes, but not this connection, has a stuck thread.

  /// The connection is silent at a probe timeout. Returns true if that makes its thread count as stuck.
  bool record_silence(bool is_server_answering) {
    stuck_probe_count_ = is_server_answering ? stuck_probe_count_ + 1 : 0;
    return is_thread_stuck();
  }
  bool is_thread_stuck() const { return stuck_probe_count_ == RouteSearch::kAttemptCount; }

 private:
  CoreContext& context_;
  AnswerDelay& answer_delay_;
  LossRecovery* recovery_ = nullptr;
  SilentPeerEntry silent_peer_entry_;
  /// Half of the server's idle timeout.
  Duration validity_period_{};
  /// Set from a valid RESET until the server sends data again.
  const CallError* reset_error_ = nullptr;
  /// Consecutive probe timeouts although the server answers route probes.
  std::uint8_t stuck_probe_count_ = 0;
  /// A key rejection expires after this many further probes.
  std::uint8_t key_rejection_lifetime_ = 0;
  bool is_notice_answer_due_ = false;
  std::uint8_t notice_answer_count_ = 0;
};

/// Returns `format` as the error of a connection that ends after `timeout`, its "{limit}" in milliseconds.
CallError make_give_up_error(const char* format, Duration timeout);

}  // namespace crpc::detail
