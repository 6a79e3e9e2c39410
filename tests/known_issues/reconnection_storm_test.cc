// Open bugs of servers with very many connections.

#include <gtest/gtest-spi.h>

#include "unit/core/connection/reconnection_storm_fixture.h"

namespace crpc::test {
namespace {

using KnownIssueReconnectionStormTest = ReconnectionStormTest;

// The connections also send calls and probes until a RESET arrives.
TEST_F(KnownIssueReconnectionStormTest, KeyExchangesGetHalfOfTheTimeOfARestartedServer) {
  connect_sessions();
  run_load(1s);
  server->restart();
  run_load(2s);
  ASSERT_GT(connection_ids.size(), 100U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(connection_ids.size(), 1000U), "connection_ids");
}

using KnownIssueSparseConnectionsTest = ReconnectionStormTest;

// Each call and its acknowledgement take one datagram, so the calls use 80% of the server's time.
TEST_F(KnownIssueSparseConnectionsTest, NearlySaturatedServerRecoversFromAPause) {
  connect_sessions();
  run_load(1s);
  ASSERT_EQ(failure_count, 0U);
  server->consume_cpu_time(100ms, 0);
  run_load(6s);
  failure_count = 0;
  run_load(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0U), "failure_count");
}

}  // namespace
}  // namespace crpc::test
