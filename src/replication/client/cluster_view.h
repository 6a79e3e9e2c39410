#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

/// Which cluster some sharded sessions belong to, and where its shards were last seen. Sessions share their
/// connections only if they share this object. Thread-safe.
///
/// The first answer determines the cluster. A shard that was created anew beside recovered ones has another
/// cluster id, which counts once a replica of the cluster has stated it. The first connection to a shard pins
/// that shard's id for good. Nothing is pinned to an id of epoch 0, which a recovery may discard, or to that
/// of a replica of release 0.2.0, which may state a discarded one.
class ClusterView {
 public:
  /// Returns the view for a new session of `owner`, an Endpoint or a Client. `name` stands for its service,
  /// shard count and seeds. `fetched_map` is null if the session has not asked the seeds.
  static std::shared_ptr<ClusterView> find_or_create(const void* owner, const std::string& name,
                                                     std::vector<Address> seed_addresses,
                                                     const ShardMap* fetched_map, TimePoint now);

  ClusterView(std::size_t number, std::vector<Address> seed_addresses)
      : number_(number), seed_addresses_(std::move(seed_addresses)) {}

  /// Differs from that of every other view with the same owner and name. The first has 0.
  std::size_t get_number() const { return number_; }
  std::optional<ShardLocation> find_location(std::uint32_t shard_index) const;
  /// Returns the primary of another shard than `shard_index`. Consecutive values of `search_index` rotate
  /// through those shards, and from the second round on add one of the backups.
  std::vector<Address> select_other_replicas(std::uint32_t shard_index, std::size_t search_index) const;
  /// Returns the cluster id that the primary of a shard must have, or 0 if that is not known.
  std::uint64_t get_expected_cluster_id(std::uint32_t shard_index) const;

  /// Records the locations of `map`, which `sender` has stated, or returns false if it is of another cluster.
  /// If a known replica of release 0.2.0 states another id, the expected ones replace it in `map`. `seeds`
  /// are the present addresses of the session's seeds.
  bool accept_map(ShardMap& map, const Address& sender, const std::vector<Address>& seeds);
  /// A primary of `cluster_id` has opened a connection. Returns false if that is another cluster.
  bool pin_shard(std::uint32_t shard_index, std::uint64_t cluster_id);
  /// A primary that pin_shard has accepted has stated `location`.
  void record_location(const ShardLocation& location);
  /// A replica of the cluster was alive at `time`.
  void record_contact(TimePoint time) {
    if (time > contact_time_.load(std::memory_order_relaxed))
      contact_time_.store(time, std::memory_order_relaxed);
  }

 private:
  // These need the mutex.
  bool is_trusted(std::uint64_t cluster_id) const {
    return trusted_ids_.empty() || trusted_ids_.contains(cluster_id);
  }
  bool can_share(const std::vector<Address>& seed_addresses, const ShardMap* fetched_map) const;
  std::optional<std::uint64_t> find_expected_id(std::uint32_t shard_index) const;
  bool may_be_outdated(TimePoint now) const;
  void record_map(const ShardMap& map);
  void update_location(const ShardLocation& location);

  const std::size_t number_;
  /// At the creation.
  const std::vector<Address> seed_addresses_;
  std::set<std::uint64_t> trusted_ids_;
  /// These two are by shard index.
  std::map<std::uint32_t, std::uint64_t> pinned_ids_;
  std::map<std::uint32_t, ShardLocation> locations_;
  /// Another cluster has the address of a known replica. It may have replaced this one, which a new session
  /// must be able to follow.
  bool has_met_other_cluster_ = false;
  /// Its ids are those of an earlier view, and no replica has confirmed them. If another cluster has the
  /// address of a known replica, this view moves to the other cluster that a seed states.
  bool is_inherited_ = false;
  /// About the latest time of record_contact.
  std::atomic<TimePoint> contact_time_{};
};

}  // namespace crpc::replication::detail
