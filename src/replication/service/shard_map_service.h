#pragma once

#include <map>

#include "crpc/replication/configuration_store.h"
#include "replication/consensus/consensus.h"
#include "replication/service/claim_check.h"
#include "replication/service/log_mailbox.h"
#include "replication/service/serving_state.h"

namespace crpc::replication::detail {

/// Tells clients where the shards run, so that they need no access to the store. It runs on the log thread.
class ShardMapService {
 public:
  /// `records` are those of all shards. The references outlive this object.
  ShardMapService(std::string service, std::vector<ShardRecord> records, const ShardRecord& own_record,
                  const Consensus& consensus, ServingState& serving, ConfigurationStore& store,
                  Endpoint& endpoint, std::shared_ptr<LogMailbox> mailbox);

  /// The handler of kGetShardMapMethod. `state` is null while a snapshot job has it.
  void handle_request(ServerCall call, const ReplicatedState* state);
  /// Publishes the shard's location, and answers the requests that waited for a higher epoch or for this
  /// replica to serve. Call it on each turn.
  void poll();
  /// Answers all requests, now and later, without a wait.
  void stop_waiting();
  /// Counts the connections to which the primary is silent, as the waiting requests state them. Answers all
  /// that their clients have cancelled, which do not count.
  std::uint64_t count_cut_off_clients();

 private:
  ClusterId get_cluster_id() const;
  ShardLocation get_own_location() const;
  bool is_serving() const { return serving_.get_period() != kNotServing; }
  void answer_request(ServerCall& call, std::uint32_t shard_index, std::vector<ClaimFinding> findings = {});
  /// Publishes the location of `record`, and retires the connections whose openings may lack one of its
  /// members.
  void publish_location(const ShardRecord& record);
  /// Starts to read the records of the other shards, unless they are recent.
  void refresh_records();

  struct WaitingRequest {
    ServerCall call;
    Epoch known_epoch;
    std::uint32_t silent_connection_count;
    bool awaits_service;
  };

  const std::string service_;
  std::vector<ShardRecord> records_;
  const ShardRecord initial_record_;
  const Consensus& consensus_;
  ServingState& serving_;
  ConfigurationStore& store_;
  Endpoint& endpoint_;
  const std::shared_ptr<LogMailbox> mailbox_;

  TimePoint next_refresh_time_;
  /// The epoch of get_own_location, and is_serving, at the last poll.
  std::pair<Epoch, bool> announced_state_;
  /// The epoch and revision of the record at the latest ServingState::set_location.
  std::pair<Epoch, std::uint64_t> published_version_;
  /// The replicas that every location since the start of the epoch, or since the last retirement, has listed.
  std::vector<Address> announced_addresses_;
  std::map<std::uint64_t, WaitingRequest> waiting_requests_;
  std::uint64_t request_count_ = 0;
  bool may_wait_ = true;
};

}  // namespace crpc::replication::detail
