// Open bugs of ordered streams.

#include <gtest/gtest-spi.h>

#include "unit/stream/behavior_fixtures.h"

namespace crpc::stream_test {
namespace {

using KnownIssueQueuedStreamTest = QueuedStreamTest;

TEST_F(KnownIssueQueuedStreamTest, OldestMessageStaysWithinMaxQueuedBytes) {
  queue_call();
  queue_message();
  EXPECT_LE(get_queued_bytes(), 2 * kRequestBytes);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(get_queued_bytes(), 100'000U), "get_queued_bytes");
}

}  // namespace
}  // namespace crpc::stream_test
