#include <fmt/format.h>

#include "crpc/replication/sharded_session.h"

namespace crpc::replication {

std::string make_shard_service_name(std::string_view service, std::uint32_t shard_index,
                                    std::uint32_t shard_count) {
  return fmt::format("{}/{}-of-{}", service, shard_index, shard_count);
}

}  // namespace crpc::replication
