#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "replication/client/rollback_witness.h"
#include "replication/client/shard_directory.h"

namespace crpc::detail {
class EventLoop;
}  // namespace crpc::detail

namespace crpc::replication::detail {

/// Learns one shard's primary and replicas by asking them, and other replicas of the service if they are
/// unknown or do not answer.
class ShardLocator : public std::enable_shared_from_this<ShardLocator> {
 public:
  /// These run inside a callback of the endpoint.
  struct Listener {
    /// The shard has a higher epoch, or another cluster id that ClusterView accepts.
    std::function<void()> on_new_primary;
    /// Why the shard takes no calls. An empty text means that its primary knows no such reason.
    std::function<void(Status, std::string)> on_refusal;
    /// The reason of another replica counts only while this returns true: that replica may be cut off or
    /// behind.
    std::function<bool()> is_primary_silent;
    /// A request of watch_shard has ended.
    std::function<void()> on_watch_end;
  };

  ShardLocator(crpc::detail::EventLoop& loop, std::shared_ptr<const ShardDirectory> directory,
               std::uint32_t shard_index, RollbackWitness& witness, Listener listener);
  ShardLocator(const ShardLocator&) = delete;
  ShardLocator& operator=(const ShardLocator&) = delete;
  ~ShardLocator() { set_connecting(false); }

  const std::optional<ShardLocation>& get_location() const { return location_; }
  /// For these three, see ClusterView.
  std::uint64_t get_expected_cluster_id() const {
    return get_cluster().get_expected_cluster_id(shard_index_);
  }
  bool pin_cluster(std::uint64_t cluster_id) { return get_cluster().pin_shard(shard_index_, cluster_id); }
  void record_contact(TimePoint time) { get_cluster().record_contact(time); }
  /// See RollbackWitness.
  std::vector<CommitClaim> list_claims(RollbackWitness::ConnectionIds& connection_ids) const;
  /// Returns a session to the primary, whose connection carries no call of the application. Requires a
  /// location.
  const Session& get_primary_session() { return get_replica(location_->primary).session; }

  /// True while calls wait for a new connection that has met no error. It delays watch_shard, the more so the
  /// more shards are in that state.
  void set_connecting(bool is_connecting);
  /// Keeps one request outstanding at each backup, which that answers once it knows a higher epoch. Call it
  /// repeatedly for as long as calls have been stalled, since `stall_time`, and at the returned time.
  TimePoint watch_shard(TimePoint stall_time, TimePoint now);
  /// Asks the backups once whether replicas have moved, and the primary if one fails. The backups also state
  /// how far the connections' commands are committed. Requires a location.
  void refresh_location();

 private:
  struct Replica {
    Session session;
    /// Of the next request, or TimePoint::max() while one is outstanding.
    TimePoint request_time;
  };

  ClusterView& get_cluster() const { return *directory_->cluster; }
  Session open_session(const Address& address, const ServiceName& service_name) const;
  /// If the endpoint cannot send to the IP version of `address`, the first throws Error and the second
  /// returns null.
  Replica& get_replica(const Address& address);
  Replica* find_replica(const Address& address);
  void ask_other_replicas();
  void ask_replica(const Address& address, std::uint32_t max_wait_ms, bool is_primary_silent);
  void send_request(const Session& session, const ShardMapRequest& request,
                    std::function<void(ShardLocator&, const CallResult&)> handler);
  void handle_response(const Address& address, const CallResult& result, bool is_watch);
  void apply_map(const ShardMap& map);
  /// The client does not follow the primary of an earlier epoch. If that commits, the shard was rolled back.
  void present_claims(const Address& primary);

  crpc::detail::EventLoop& loop_;
  const std::shared_ptr<const ShardDirectory> directory_;
  const std::uint32_t shard_index_;
  RollbackWitness& witness_;
  const Listener listener_;
  std::optional<ShardLocation> location_;
  std::map<Address, Replica> replicas_;
  /// When one of `replicas_` last answered that the shard serves.
  TimePoint answer_time_;
  TimePoint search_time_;
  /// The earliest for the next present_claims.
  TimePoint claim_time_;
  std::size_t search_count_ = 0;
  bool is_connecting_ = false;
};

}  // namespace crpc::replication::detail
