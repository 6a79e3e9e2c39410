#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "replication/consensus/process_state.h"
#include "replication/consensus/response_timer.h"

namespace crpc::replication::detail::agreement {

/// The primary's view of the process at one address, and the pipeline of entries to it.
class PeerReplicator {
 public:
  PeerReplicator(ProcessState& process, const Address& address)
      : process_(&process), peer_{address, 0, 0}, lag_(process.options.election_timeout) {}

  /// Its id is zero until the first report.
  const Member& get_process() const { return peer_; }
  const BackupReport& get_report() const { return report_; }
  RunTime get_response_time() const { return response_time_; }
  RunTime get_send_time() const { return send_time_; }
  bool has_responded_within(Duration age) const {
    return peer_.id != 0 && process_->now - response_time_ < age;
  }
  bool is_responding() const { return has_responded_within(process_->get_election_timeout()); }
  /// Whether the retained entries continue its log.
  bool can_receive_entries() const {
    return common_index_ && *common_index_ >= process_->log.get_base().index;
  }
  bool needs_snapshot() const;
  /// Whether it responds, has its state, and lacks few committed entries.
  bool is_current() const;
  const LagMonitor& get_lag() const { return lag_; }
  /// Whether it reports committed entries, but applies none, as while it writes a snapshot.
  bool has_paused_applying() const {
    return response_time_ - apply_time_ >= process_->options.election_timeout;
  }
  /// The entries after the result should be retained for it.
  LogIndex get_retention_index() const;
  /// Returns about the size on the wire of the entries that it was not sent.
  std::uint64_t count_unsent_bytes() const;
  Duration get_median_latency() const { return timer_.get_median(); }
  Duration estimate_latency() const { return timer_.estimate_latency(process_->now); }

  /// Returns false if the report is outdated or impossible.
  bool handle_report(const Member& sender, BackupReport report);
  /// Sends `message`, which has the log's last entry, if that is the next one and the window has room.
  void offer_last_entry(const Buffer& message);
  void send_entries(const PrimaryProgress& progress);
  void send_heartbeat(const HeartbeatRequest& heartbeat);
  /// Lets the heartbeat of this tick share the datagram of the next entry. Returns false if the peer was sent
  /// nothing for half a tick, or the previous heartbeat is still postponed.
  bool try_postpone_heartbeat();
  /// Whether a barrier of `round` needs a heartbeat, because no entry has carried it, or a postponed
  /// heartbeat can leave with an entry.
  bool needs_heartbeat(std::uint64_t round) const;
  /// Rewinds the pipeline if it has stalled.
  void handle_tick();
  /// Follows handle_report, once the process's time is current.
  void measure_latency() { timer_.record_report(report_, process_->now); }

 private:
  struct SentMessage {
    LogIndex last_index = 0;
    std::uint64_t bytes = 0;
  };

  void measure_lag();
  bool has_window() const;
  void record_sent_message(LogIndex last_index);
  void record_send_time();
  void rewind_pipeline();

  ProcessState* process_;
  Member peer_;
  BackupReport report_;
  RunTime response_time_{};
  /// The last index at which the logs are equal. Empty if unknown, or if only a snapshot can make them equal.
  std::optional<LogIndex> common_index_;
  /// The last index that was sent. Empty until a message has left since the last rewind.
  std::optional<LogIndex> sent_index_;
  /// The messages whose entries are not durable there yet.
  std::deque<SentMessage> sent_messages_;
  std::uint64_t sent_bytes_ = 0;
  RunTime progress_time_{};
  RunTime rewind_time_{};
  int rewind_count_ = 0;
  /// It has reported so many unapplied entries that LogReceiver may ignore more, and has not applied half of
  /// them.
  bool may_have_dropped_entries_ = false;
  std::uint64_t sent_round_ = 0;
  RunTime send_time_{};
  /// The round of the tick whose heartbeat has not left, or zero.
  std::uint64_t postponed_round_ = 0;
  ResponseTimer timer_;
  int unanswered_heartbeat_count_ = 0;
  LagMonitor lag_;
  /// Of the last report that showed further applied entries, or no unapplied one.
  RunTime apply_time_{};
};

}  // namespace crpc::replication::detail::agreement
