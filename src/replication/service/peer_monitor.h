#pragma once

#include <map>
#include <set>

#include "replication/consensus/consensus.h"
#include "replication/service/checksum_history.h"
#include "replication/service/connection_expiry.h"
#include "replication/service/peer_releases.h"
#include "replication/service/peer_sessions.h"

namespace crpc::replication::detail {

struct PeerReport {
  /// Zero if the replica is no current member. Only `profile` is valid then.
  Epoch epoch = 0;
  /// As PrimaryObservation::cut_off_count, whether or not the primary answers the replica.
  std::uint64_t cut_off_client_count = 0;
  std::vector<ChecksumMark> marks;
  TailField<ReleaseProfile> profile{};
  /// The members that have not answered its latest requests for a report.
  TailField<std::vector<MemberId>> silent_member_ids{};
  /// Its presence also states that the port answers pings.
  TailField<LogPort> log_port{};
  /// ReplicaOptions::election_timeout.
  TailField<std::uint32_t> election_timeout_us{};
  TailField<std::vector<PeriodAge>> periods{};
};

/// A ping (see kPingBytes) whose response is the 8 bytes of PeerReport::cut_off_client_count.
inline constexpr std::array kCutOffCountRequest{std::byte{1}, std::byte{0}};

/// Finds the faults that a replica cannot see alone. Once a second, each member fetches a report from the
/// other two, and also when the members change or it first becomes ready.
///
/// A replica has diverged if its checksum differs from both of theirs; a primary only if those two agree. So
/// has a backup that differs from the primary, whose results the clients have, while the third is silent.
class PeerMonitor {
 public:
  using ReportCallback = std::function<void(const Address&, const PeerReport&)>;

  /// The arguments outlive this object. `on_report` gets each report on its arrival. On a primary that gets
  /// none from a backup, it gets one with only the cut-off clients instead.
  PeerMonitor(const Address& address, Consensus& consensus, const ChecksumHistory& history,
              ConnectionExpiry& expiry, ReportCallback on_report, PeerSessions& peers, PeerReleases& releases,
              const LogPort& log_port, Duration election_timeout,
              std::function<void(const std::string&)> log_warning)
      : address_(address),
        consensus_(consensus),
        history_(history),
        expiry_(expiry),
        on_report_(std::move(on_report)),
        peers_(peers),
        releases_(releases),
        log_port_(log_port),
        election_timeout_(election_timeout),
        log_warning_(std::move(log_warning)) {}

  /// The handler of kGetPeerReportMethod.
  void answer_request(ServerCall& call, std::uint64_t cut_off_client_count);
  /// Call it on each turn. Throws Error if this replica has diverged.
  void poll(TimePoint now);
  /// Whether a primary must not start to serve yet, because it lacks the methods of a member that may be up.
  bool is_awaiting_report(TimePoint now) const;
  /// See ConsensusHost. False if the evidence points to a filter at this replica instead.
  bool has_silent_main_port(MemberId id) const;
  /// True on a primary whose backups report each other as silent, so that neither could take over.
  bool are_backups_partitioned() const { return are_backups_partitioned_; }
  /// True on a primary if the main port of a backup has been silent for seconds, so that it could not serve.
  bool has_unreachable_backup() const;

 private:
  void request_reports();
  /// Returns true if the members of the record have changed.
  bool update_members();
  void update_election_timeout();
  void compare_checksums() const;
  /// At the end of a round.
  void compare_with_primary();
  void check_backup_link();
  void check_main_ports();
  void request_cut_off_count(const Address& backup, const LogPort& log_port);

  const Address address_;
  Consensus& consensus_;
  const ChecksumHistory& history_;
  ConnectionExpiry& expiry_;
  const ReportCallback on_report_;
  PeerSessions& peers_;
  PeerReleases& releases_;
  const LogPort log_port_;
  const Duration election_timeout_;
  const std::function<void(const std::string&)> log_warning_;
  TimePoint next_round_time_;
  /// The responses in this round.
  std::map<Address, PeerReport> reports_;
  bool has_new_report_ = false;
  bool was_ever_ready_ = false;
  /// The rounds that have ended since a request for a report last arrived on the own main port.
  int rounds_since_request_ = 0;
  /// The members' addresses from which any process has answered.
  std::set<Address> answered_addresses_;
  /// The end of the wait for a first report from a member that responds to the log's requests, and from one
  /// that does not. Only a primary that has never been a backup, as at a cold start, waits for the latter.
  TimePoint report_deadline_;
  TimePoint silent_member_deadline_;
  decltype(ShardRecord::members) members_{};
  /// Consecutive rounds in which this backup has differed from the primary, and no third replica has decided.
  int undecided_round_count_ = 0;
  struct Link {
    int unanswered_count = 0;
    /// Of its latest report.
    std::vector<MemberId> silent_member_ids;
    Duration election_timeout{};
    std::optional<LogPort> log_port{};
    /// It did not respond to this primary at the start of the round.
    bool was_down = false;
    /// Consecutive rounds in which it has responded to the log's requests, but not on its main port.
    int silent_round_count = 0;
  };
  /// To the other members.
  std::map<MemberId, Link> links_;
  bool are_backups_partitioned_ = false;
};

}  // namespace crpc::replication::detail
