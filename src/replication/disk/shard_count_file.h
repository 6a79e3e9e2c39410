#pragma once

#include <cstdint>

#include "crpc/replication/configuration_store.h"
#include "replication/disk/file_system.h"

/// An empty file's name states how many shards a cluster has. The log's format has no field for that, and
/// earlier releases ignore the file. Errors are as for File.
namespace crpc::replication::detail {

/// Returns zero if the directory has no such file for `cluster_id`.
std::uint32_t read_shard_count(FileSystem& files, ClusterId cluster_id);
/// Durably replaces any other such file.
void write_shard_count(FileSystem& files, ClusterId cluster_id, std::uint32_t shard_count);

}  // namespace crpc::replication::detail
