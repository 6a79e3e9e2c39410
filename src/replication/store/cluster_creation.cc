#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "crpc/replication/configuration_store.h"
#include "replication/store/record_format.h"
#include "util/entropy.h"

namespace crpc::replication {
namespace {

/// Passes a callback to `send_request`, and returns the records of its reply. Throws Error.
template <class SendRequest>
std::vector<ShardRecord> wait_for_records(SendRequest send_request) {
  const auto promise = std::make_shared<std::promise<StoreReply>>();
  std::future<StoreReply> future = promise->get_future();
  send_request([promise](StoreReply reply) { promise->set_value(std::move(reply)); });
  StoreReply reply = future.get();
  if (!reply.error.empty()) throw Error(reply.error);
  return std::move(reply.records);
}

bool has_same_layout(const ShardRecord& first, const ShardRecord& second) {
  return first.cluster_id == second.cluster_id && first.shard_count == second.shard_count &&
         first.addresses == second.addresses;
}

}  // namespace

std::vector<ShardRecord> list_shards(ConfigurationStore& store, std::string_view service) {
  return wait_for_records([&](auto callback) { store.list_records(service, callback); });
}

std::vector<ShardRecord> create_cluster(ConfigurationStore& store, std::string_view service,
                                        const std::vector<ShardAddresses>& shards) {
  if (service.empty() || service.size() > kMaxServiceBytes) {
    throw Error(fmt::format("the name of a replicated service has 1 to {} bytes, not {}", kMaxServiceBytes,
                            service.size()));
  }
  std::vector<ShardRecord> records = detail::make_initial_records(
      crpc::detail::draw_random<ClusterId>(crpc::detail::fill_from_system_entropy) | 1, shards);
  const auto throw_conflict = [&](const ShardRecord& existing) {
    throw Error(fmt::format("the service '{}' already exists in the store, with a shard count of {}", service,
                            existing.shard_count));
  };

  // Records are written in order, so an interrupted creation leaves a prefix. Any other gap is a lost record,
  // whose shard may have data.
  const std::vector<ShardRecord> existing_records = list_shards(store, service);
  if (existing_records.size() >= records.size()) throw_conflict(existing_records.front());
  for (std::size_t index = 0; index < records.size(); ++index) {
    ShardRecord& record = records[index];
    if (!existing_records.empty()) record.cluster_id = existing_records.front().cluster_id;
    const std::vector<ShardRecord> stored =
        index < existing_records.size()
            ? std::vector{existing_records[index]}
            : wait_for_records([&](auto callback) { store.create_record(service, record, callback); });
    if (stored.empty()) throw Error(fmt::format("the record of shard {} was removed at its creation", index));
    if (stored.front().shard_index != index || !has_same_layout(stored.front(), record)) {
      throw_conflict(stored.front());
    }
    record = stored.front();
  }
  return records;
}

}  // namespace crpc::replication
