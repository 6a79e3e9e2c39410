#include "replication/disk/shard_count_file.h"

#include <fmt/format.h>

#include <charconv>

namespace crpc::replication::detail {
namespace {

constexpr std::string_view kShardCountPrefix = "shard-count-";

std::string format_shard_count_prefix(ClusterId cluster_id) {
  return fmt::format("{}{:016x}-", kShardCountPrefix, cluster_id);
}

}  // namespace

std::uint32_t read_shard_count(FileSystem& files, ClusterId cluster_id) {
  const std::string prefix = format_shard_count_prefix(cluster_id);
  std::uint32_t shard_count = 0;
  for (const std::string& name : files.list_files()) {
    if (name.starts_with(prefix))
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), shard_count);
  }
  return shard_count;
}

void write_shard_count(FileSystem& files, ClusterId cluster_id, std::uint32_t shard_count) {
  if (read_shard_count(files, cluster_id) == shard_count) return;
  for (const std::string& name : files.list_files())
    if (name.starts_with(kShardCountPrefix)) files.remove_file(name);
  files.open_file(format_shard_count_prefix(cluster_id) + std::to_string(shard_count),
                  OpenMode::kCreateEmpty);
  files.sync_directory();
}

}  // namespace crpc::replication::detail
