// See journal/bugs/command-bad-alloc-stops-shard.md.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueCommandAllocationTest : public ShardFixture {};

TEST_F(KnownIssueCommandAllocationTest, ACommandThatNoReplicaCanAllocateStopsAtMostOne) {
  configure_replica = [](ListReplica& application) {
    application.machine.command_hook = [](Operation&) -> bool { throw std::bad_alloc(); };
  };
  start_shard();
  append_item("a");
  std::size_t failed_count = 0;
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    failed_count += get_replica(index).get_status().role == ReplicaRole::kFailed ? 1 : 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(failed_count, 1), "failed_count");
}

}  // namespace
}  // namespace crpc::replication::test
