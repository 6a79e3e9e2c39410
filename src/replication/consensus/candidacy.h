#pragma once

#include <optional>
#include <vector>

#include "replication/consensus/member_set.h"
#include "replication/consensus/process_state.h"

namespace crpc::replication::detail::agreement {

/// The takeover of a process that the record names as the primary: it seals a quorum, so that no earlier
/// epoch commits again, and adopts the most up-to-date log among them.
class Candidacy {
 public:
  enum class Phase { kSealing, kFetching, kAdopted, kAbandoned };

  Candidacy(ProcessState& process, const ShardRecord& record);

  Phase get_phase() const { return phase_; }
  const ShardRecord& get_record() const { return record_; }
  /// Returns the processes that have answered within `max_age`.
  std::vector<Member> list_responders(Duration max_age) const;
  /// Returns the sealed processes whose logs end before the record's commit position.
  std::vector<Member> list_short_logs() const;

  /// For a newer record of the same epoch.
  void update_record(const ShardRecord& record) { record_ = record; }
  void send_seals();
  void handle_tick();
  void handle_seal(const MessageHeader& header, SealResponse response);
  void handle_fetch(const Member& sender, const FetchResponse& response);

 private:
  struct Seal {
    Member process;
    SealResponse response;
    RunTime time{};
  };
  struct Fetch {
    Member source;
    LogPosition last_position;
    /// The two logs are equal up to here.
    LogIndex common_index = 0;
    /// When the last request was sent, or last known to be in progress.
    RunTime send_time{};
    RunTime progress_time{};
    /// The timeouts since the last response.
    int stall_count = 0;
  };

  void choose_log();
  void start_fetch(const Member& source, const LogPosition& last_position, LogIndex common_index);
  void supervise_fetch();
  void request_entries();

  ProcessState& process_;
  ShardRecord record_;
  Phase phase_ = Phase::kSealing;
  /// The latest of each address.
  std::vector<Seal> seals_;
  RunTime quorum_time_;
  Fetch fetch_;
};

}  // namespace crpc::replication::detail::agreement
