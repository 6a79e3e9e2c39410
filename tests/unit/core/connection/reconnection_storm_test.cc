#include "unit/core/connection/reconnection_storm_fixture.h"

namespace crpc::test {
namespace {

TEST_F(ReconnectionStormTest, HelloRateFallsBelowTheServersCapacity) {
  run_load(5s);
  hello_count = 0;
  run_load(1s);
  EXPECT_LT(hello_count, 1s / 80us);
}

TEST_F(ReconnectionStormTest, KeyExchangesGetHalfOfTheServersTime) {
  run_load(2s);
  EXPECT_GE(connection_ids.size(), 1000U);
}

// Each call and its acknowledgement take one datagram, so the calls use 80% of the server's time.
TEST_F(ReconnectionStormTest, NearlySaturatedServerRecoversFromAPause) {
  connect_sessions();
  run_load(1s);
  ASSERT_EQ(failure_count, 0U);
  server->consume_cpu_time(100ms, 0);
  run_load(6s);
  failure_count = 0;
  run_load(1s);
  EXPECT_EQ(failure_count, 0U);
}

}  // namespace
}  // namespace crpc::test
