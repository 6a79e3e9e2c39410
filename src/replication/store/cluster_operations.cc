#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <future>

#include "crpc/call_options.h"
#include "crpc/replication/configuration_store.h"
#include "replication/store/record_format.h"
#include "util/entropy.h"

namespace crpc::replication {
namespace {

/// Passes a callback to `send_request`, and returns its reply. Throws Failure.
template <class Failure = StoreError, class SendRequest>
StoreReply wait_for_reply(SendRequest send_request) {
  const auto promise = std::make_shared<std::promise<StoreReply>>();
  std::future<StoreReply> future = promise->get_future();
  send_request([promise](StoreReply reply) { promise->set_value(std::move(reply)); });
  StoreReply reply = future.get();
  if (!reply.error.empty()) throw Failure(reply.error);
  return reply;
}

bool has_same_layout(const ShardRecord& first, const ShardRecord& second) {
  return first.cluster_id == second.cluster_id && first.shard_count == second.shard_count &&
         first.addresses == second.addresses;
}

bool has_address(const ShardRecord& record, const Address& address) {
  return std::ranges::count(record.addresses, address) > 0;
}

bool has_member_at(const ShardRecord& record, const Address& address) {
  const auto is_at_address = [&](const Member& member) {
    return member.id != 0 && member.address == address;
  };
  return std::ranges::any_of(record.members, is_at_address) ||
         std::ranges::any_of(record.next_members, is_at_address);
}

}  // namespace

std::vector<ShardRecord> list_shards(ConfigurationStore& store, std::string_view service) {
  return wait_for_reply([&](auto callback) { store.list_records(service, callback); }).records;
}

std::vector<std::uint32_t> list_awaited_shards(const std::vector<ShardRecord>& records) {
  if (records.empty() ||
      std::ranges::any_of(records, [](const ShardRecord& record) { return record.epoch > 0; }))
    return {};
  std::vector<bool> is_ready(records.front().shard_count);
  for (const ShardRecord& record : records)
    if (record.shard_index < is_ready.size()) is_ready[record.shard_index] = !detail::is_awaited(record);
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < is_ready.size(); ++index)
    if (!is_ready[index]) indexes.push_back(index);
  return indexes;
}

std::string describe_awaited_shards(const std::vector<std::uint32_t>& shard_indexes) {
  const std::size_t named_count = std::min<std::size_t>(shard_indexes.size(), 20);
  return fmt::format(
      "a new service starts once every shard has had three replicas without data, or one with data is "
      "recovered. It waits for shard {}{}",
      fmt::join(shard_indexes.begin(), shard_indexes.begin() + static_cast<std::ptrdiff_t>(named_count),
                ", "),
      named_count < shard_indexes.size() ? fmt::format(" and {} more", shard_indexes.size() - named_count)
                                         : "");
}

std::vector<ShardRecord> create_cluster(ConfigurationStore& store, std::string_view service,
                                        const std::vector<ShardAddresses>& shards) {
  if (service.empty() || service.size() > kMaxServiceBytes) {
    throw Error(fmt::format("the name of a replicated service has 1 to {} bytes, not {}", kMaxServiceBytes,
                            service.size()));
  }
  validate_options(SessionOptions{.service_name = service});
  std::vector<ShardRecord> records = detail::make_initial_records(
      crpc::detail::draw_random<ClusterId>(crpc::detail::fill_from_system_entropy) | 1, shards);
  const auto throw_conflict = [&](const ShardRecord& existing) {
    throw Error(fmt::format("the service '{}' already exists in the store, with a shard count of {}", service,
                            existing.shard_count));
  };

  // Records are written in order, so an interrupted creation leaves a prefix. Any other gap is a lost record,
  // whose shard may have data.
  const StoreReply listing = wait_for_reply([&](auto callback) { store.list_records(service, callback); });
  const std::vector<ShardRecord>& existing_records = listing.records;
  if (existing_records.size() >= records.size()) throw_conflict(existing_records.front());
  for (std::size_t index = 0; index < records.size(); ++index) {
    ShardRecord& record = records[index];
    record.store_id = listing.store_id;
    if (!existing_records.empty()) record.cluster_id = existing_records.front().cluster_id;
    const std::vector<ShardRecord> stored = index < existing_records.size()
                                                ? std::vector{existing_records[index]}
                                                : wait_for_reply<StoreWriteError>([&](auto callback) {
                                                    store.create_record(service, record, callback);
                                                  }).records;
    if (stored.empty())
      throw StoreError(fmt::format("the record of shard {} was removed at its creation", index));
    if (stored.front().shard_index != index || !has_same_layout(stored.front(), record)) {
      throw_conflict(stored.front());
    }
    record = stored.front();
  }
  return records;
}

ShardRecord replace_replica(ConfigurationStore& store, std::string_view service, const Address& old_address,
                            const Address& new_address) {
  detail::validate_replica_address(new_address);
  if (old_address == new_address)
    throw Error("the old and the new address are both " + old_address.to_string());
  // A write fails if a takeover has changed the record first.
  while (true) {
    const std::vector<ShardRecord> records = list_shards(store, service);
    const auto record = std::ranges::find_if(records, [&](const ShardRecord& candidate) {
      return has_address(candidate, old_address) || has_member_at(candidate, old_address);
    });
    if (record != records.end() && !has_address(*record, old_address) && has_address(*record, new_address))
      return *record;
    if (record == records.end() || !has_address(*record, old_address)) {
      // No record tells a finished replacement from a mistyped `old_address`.
      const bool has_new_address = std::ranges::any_of(
          records, [&](const ShardRecord& other) { return has_address(other, new_address); });
      throw Error(fmt::format(
          "the service '{}' has no replica address {}{}", service, old_address.to_string(),
          has_new_address ? fmt::format("; it has {}, so an earlier replacement may have finished",
                                        new_address.to_string())
                          : ""));
    }
    // A member of this shard may be at `new_address`: that undoes an unfinished replacement.
    for (const ShardRecord& other : records) {
      if (has_address(other, new_address) || (&other != &*record && has_member_at(other, new_address))) {
        throw Error(
            fmt::format("the address {} belongs to shard {}", new_address.to_string(), other.shard_index));
      }
    }
    ShardRecord replacement = *record;
    std::ranges::replace(replacement.addresses, old_address, new_address);
    const std::vector<ShardRecord> stored = wait_for_reply<StoreWriteError>([&](auto callback) {
                                              store.compare_and_swap(service, *record, replacement, callback);
                                            }).records;
    if (!stored.empty() && has_address(stored.front(), new_address)) return stored.front();
  }
}

}  // namespace crpc::replication
