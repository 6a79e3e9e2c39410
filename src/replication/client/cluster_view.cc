#include "replication/client/cluster_view.h"

#include <algorithm>
#include <mutex>

#include "core/path/name_state.h"

namespace crpc::replication::detail {
namespace {

/// Another cluster may have replaced one that was last seen longer ago, so a new session gets a view of its
/// own.
constexpr Duration kMaxContactAge = std::chrono::milliseconds(100);

/// Guards the registry and all views. `fork` holds it, so that a child can open sessions.
std::unique_lock<std::mutex> lock_views() {
  return std::unique_lock<std::mutex>(crpc::detail::NameState::get_mutex());
}

/// By owner and name, each in ascending order of their numbers.
using ViewRegistry = std::map<std::pair<const void*, std::string>, std::vector<std::weak_ptr<ClusterView>>>;

// It is never destroyed, because other threads may open sessions while the process exits.
ViewRegistry& get_view_registry() {
  static constinit ViewRegistry* registry = nullptr;
  if (registry == nullptr) registry = new ViewRegistry();
  return *registry;
}

}  // namespace

std::shared_ptr<ClusterView> ClusterView::find_or_create(const void* owner, const std::string& name,
                                                         std::vector<Address> seed_addresses,
                                                         const ShardMap* fetched_map, TimePoint now) {
  const auto lock = lock_views();
  ViewRegistry& registry = get_view_registry();
  std::shared_ptr<ClusterView> view;
  std::size_t next_number = 0;
  for (const std::weak_ptr<ClusterView>& entry : registry[{owner, name}]) {
    const std::shared_ptr<ClusterView> candidate = entry.lock();
    if (!candidate) continue;
    next_number = candidate->number_ + 1;
    if (candidate->can_share(seed_addresses, fetched_map)) view = candidate;
  }
  if (!view || (fetched_map == nullptr && view->may_be_outdated(now))) {
    const auto previous =
        std::exchange(view, std::make_shared<ClusterView>(next_number, std::move(seed_addresses)));
    if (previous) {
      view->trusted_ids_ = previous->trusted_ids_;
      view->locations_ = previous->locations_;
      view->is_inherited_ = true;
    }
    registry[{owner, name}].push_back(view);
    for (auto& [key, views] : registry)
      std::erase_if(views, [](const auto& entry) { return entry.expired(); });
    std::erase_if(registry, [](const auto& entry) { return entry.second.empty(); });
  }
  if (fetched_map != nullptr) {
    view->record_map(*fetched_map);
    view->record_contact(now);
  }
  return view;
}

bool ClusterView::can_share(const std::vector<Address>& seed_addresses, const ShardMap* fetched_map) const {
  if (fetched_map != nullptr && !locations_.empty()) {
    return is_trusted(fetched_map->cluster_id) &&
           std::ranges::all_of(fetched_map->shards, [this](const ShardLocation& shard) {
             const auto known = locations_.find(shard.shard_index);
             return known == locations_.end() || known->second.cluster_id == shard.cluster_id;
           });
  }
  return !has_met_other_cluster_ &&
         (seed_addresses == seed_addresses_ ||
          std::ranges::find_first_of(seed_addresses, seed_addresses_) != seed_addresses.end());
}

bool ClusterView::may_be_outdated(TimePoint now) const {
  return !trusted_ids_.empty() && !is_inherited_ && now > contact_time_.load() + kMaxContactAge;
}

std::optional<ShardLocation> ClusterView::find_location(std::uint32_t shard_index) const {
  const auto lock = lock_views();
  const auto known = locations_.find(shard_index);
  return known != locations_.end() ? std::optional(known->second) : std::nullopt;
}

std::vector<Address> ClusterView::select_other_replicas(std::uint32_t shard_index,
                                                        std::size_t search_index) const {
  const auto lock = lock_views();
  const std::size_t other_count = locations_.size() - locations_.count(shard_index);
  if (other_count == 0) return {};
  auto other = locations_.upper_bound(shard_index);
  for (std::size_t count = search_index % other_count;; --count, ++other) {
    if (other == locations_.end()) other = locations_.begin();
    if (count == 0) break;
  }
  const ShardLocation& shard = other->second;
  std::vector<Address> backups = shard.replicas;
  std::erase(backups, shard.primary);
  const std::size_t round_index = search_index / other_count;
  if (round_index == 0 || backups.empty()) return {shard.primary};
  return {shard.primary, backups[round_index % backups.size()]};
}

std::uint64_t ClusterView::get_expected_cluster_id(std::uint32_t shard_index) const {
  const auto lock = lock_views();
  return find_expected_id(shard_index).value_or(0);
}

std::optional<std::uint64_t> ClusterView::find_expected_id(std::uint32_t shard_index) const {
  if (const auto pin = pinned_ids_.find(shard_index); pin != pinned_ids_.end()) return pin->second;
  const auto known = locations_.find(shard_index);
  return known != locations_.end() && trusted_ids_.contains(known->second.cluster_id)
             ? std::optional(known->second.cluster_id)
             : std::nullopt;
}

bool ClusterView::accept_map(ShardMap& map, const Address& sender, const std::vector<Address>& seeds) {
  const auto lock = lock_views();
  const bool is_trusted_replica = is_trusted(map.cluster_id);
  const auto is_own_shard = [&](const ShardLocation& shard) {
    if (shard.epoch == 0) return is_trusted_replica;
    const auto pin = pinned_ids_.find(shard.shard_index);
    return pin != pinned_ids_.end() ? pin->second == shard.cluster_id
                                    : is_trusted_replica || is_trusted(shard.cluster_id);
  };
  const bool is_accepted =
      map.shards.empty() ? is_trusted_replica : std::ranges::all_of(map.shards, is_own_shard);
  if (!is_accepted) {
    const bool is_known_replica = std::ranges::any_of(
        locations_, [&](const auto& entry) { return std::ranges::count(entry.second.replicas, sender) > 0; });
    const bool is_seed = std::ranges::count(seeds, sender) > 0;
    if (is_inherited_ && is_seed && (is_known_replica || has_met_other_cluster_)) {
      trusted_ids_.clear();
      locations_.clear();
      has_met_other_cluster_ = false;
    } else if (!is_known_replica) {
      return false;
    } else if (!map.identity) {
      for (ShardLocation& shard : map.shards)
        shard.cluster_id = find_expected_id(shard.shard_index).value_or(shard.cluster_id);
    } else {
      has_met_other_cluster_ = true;
      return false;
    }
  }
  record_map(map);
  return true;
}

void ClusterView::record_map(const ShardMap& map) {
  is_inherited_ = false;
  if (map.identity && map.identity->epoch > 0) trusted_ids_.insert(map.cluster_id);
  for (const ShardLocation& shard : map.shards) {
    if (map.identity && shard.epoch > 0) trusted_ids_.insert(shard.cluster_id);
    update_location(shard);
  }
}

void ClusterView::update_location(const ShardLocation& location) {
  const auto [known, is_new] = locations_.try_emplace(location.shard_index, location);
  if (!is_new && location.is_newer_than(known->second)) known->second = location;
}

void ClusterView::record_location(const ShardLocation& location) {
  const auto lock = lock_views();
  update_location(location);
}

bool ClusterView::pin_shard(std::uint32_t shard_index, std::uint64_t cluster_id) {
  const auto lock = lock_views();
  if (!is_trusted(cluster_id) ||
      pinned_ids_.try_emplace(shard_index, cluster_id).first->second != cluster_id) {
    has_met_other_cluster_ = true;
    return false;
  }
  trusted_ids_.insert(cluster_id);
  is_inherited_ = false;
  return true;
}

}  // namespace crpc::replication::detail
