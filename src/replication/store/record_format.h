#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "crpc/replication/configuration_store.h"

namespace crpc::replication::detail {

/// A listing omits such a record, so that it affects no other shard, and fails only if it has no other.
class RecordFormatError : public Error {
 public:
  using Error::Error;
};

/// Equal records have equal encodings, so a store can compare the bytes.
std::string encode_record(const ShardRecord& record);
/// Throws RecordFormatError, which names `source`, if `bytes` is damaged or of a later format.
ShardRecord decode_record(std::string_view bytes, std::string_view source);

/// Returns `service` as one component of a path or key: other characters than letters, digits, '-' and '_'
/// become %XX.
std::string escape_service_name(std::string_view service);
/// Returns the last component of a record's path or key. These sort by index.
std::string format_record_name(std::uint32_t shard_index);

/// Throws Error for a wildcard IP address or port.
void validate_replica_address(const Address& address);

/// Whether the other shards of a new service wait for this one. The flag is one that version 0.2.0 keeps in
/// epoch 0 and clears at a creation, so its replicas can use the same records.
inline bool is_awaited(const ShardRecord& record) { return record.epoch == 0 && record.is_commit_final; }

/// Returns the records of a new cluster. Throws Error if `shards` is invalid.
std::vector<ShardRecord> make_initial_records(ClusterId cluster_id,
                                              const std::vector<ShardAddresses>& shards);

}  // namespace crpc::replication::detail
