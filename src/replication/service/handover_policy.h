#pragma once

#include <deque>
#include <functional>
#include <map>

#include "crpc/server.h"
#include "replication/service/primary_observer.h"
#include "replication/service/serving_state.h"

namespace crpc::replication::detail {

/// Makes a primary hand over to a backup that would serve the clients much better, as the backups observe it:
/// most clients reach only that one, no backup reaches this primary's main port, or this primary's host or
/// link is slow and that one's is not. See journal/choosing-the-primary.md.
class HandoverPolicy {
 public:
  /// The references outlive this object.
  HandoverPolicy(Consensus& consensus, ServingState& serving, const Server& server,
                 std::function<void(const std::string&)> log_warning)
      : consensus_(consensus), serving_(serving), server_(server), log_warning_(std::move(log_warning)) {}

  void record_observation(const PrimaryObservation& observation, TimePoint now);
  /// For the PeerReport of `backup`, which does not pass this replica's main port.
  void record_report(const Address& backup, Epoch epoch, std::uint64_t cut_off_count, TimePoint now);
  /// Call it on each turn in which the replica serves. `open_count` counts the connections that the log has
  /// ever opened.
  void poll(TimePoint now, std::uint64_t open_count);

 private:
  struct ReceivedObservation {
    PrimaryObservation observation;
    TimePoint time;
  };
  /// An interval in which a backup had cut-off clients throughout.
  struct CutOffInterval {
    TimePoint start_time;
    std::uint64_t start_open_count = 0;
    /// Of the interval that it continues.
    std::uint64_t previous_active_count = 0;
  };
  /// The totals of the server threads at one time.
  struct ServerLoad {
    TimePoint time;
    Duration busy_time;
    Duration slow_handler_time;
  };
  /// An interval in which a backup had cut-off clients, and no observation has arrived on the main port.
  struct SilentInterval {
    ServerLoad start_load;
    std::uint64_t start_open_count = 0;
  };
  struct WorkSample {
    TimePoint time;
    Duration total_work_time;
  };

  using Observations = std::map<Address, ReceivedObservation>;

  /// Returns the backup with the most cut-off clients, and prefers one that can take over. Returns null if no
  /// backup has any.
  const ReceivedObservation* select_successor(const Observations& observations) const;
  ServerLoad get_server_load(TimePoint now) const;
  /// Whether the server threads have had enough work since `start_load` to delay or drop datagrams.
  bool is_server_saturated(const ServerLoad& start_load, TimePoint now) const;
  /// `open_rate` is in connections per second.
  bool are_clients_reconnecting(double open_rate, TimePoint now) const;
  void check_main_port(TimePoint now, std::uint64_t open_count);
  void check_cut_off_clients(TimePoint now, std::uint64_t open_count);
  void check_slowness(TimePoint now);
  void hand_over(const Address& successor, bool is_slow, const std::string& reason, TimePoint now);

  Consensus& consensus_;
  ServingState& serving_;
  const Server& server_;
  const std::function<void(const std::string&)> log_warning_;
  Epoch epoch_ = 0;
  TimePoint epoch_start_time_;
  TimePoint next_step_time_;
  TimePoint next_warning_time_;
  /// The recent one of each backup.
  Observations observations_;
  /// The same for record_report, with only the cut-off clients.
  Observations reports_;
  std::optional<CutOffInterval> interval_;
  std::optional<SilentInterval> silence_;
  std::deque<WorkSample> work_samples_;
};

}  // namespace crpc::replication::detail
