// See journal/bugs/new-call-after-recovery-is-unknown.md.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/recovered_shard_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueRecoveryOutcomeTest : public RecoveredShardFixture {};

TEST_F(KnownIssueRecoveryOutcomeTest, ExpiredCommandIsResolvedAfterALosslessRecoveryAndACrash) {
  crash_after_lossless_recovery();
  const std::string resolution = resolve_expired_call(kAppendMethod);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(resolution, HasSubstr("/not_executed")), "the shard was recovered");
}

TEST_F(KnownIssueRecoveryOutcomeTest, ExpiredCommandThatFollowsALossyRecoveryIsResolved) {
  recover_after_disk_loss();
  const std::string resolution = resolve_expired_call(kAppendMethod);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(resolution, HasSubstr("/not_executed")), "the shard was recovered");
}

}  // namespace
}  // namespace crpc::replication::test
