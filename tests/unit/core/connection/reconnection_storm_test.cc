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

}  // namespace
}  // namespace crpc::test
