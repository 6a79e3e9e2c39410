#include "runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using MetricsTest = LoopbackTest;

TEST_F(MetricsTest, LatencySumCoversYearsAtFullRate) {
  Statistics statistics;
  LatencyHistogram& latency = statistics.call_latency;
  latency.record_duration(1ms);
  EXPECT_EQ(latency.get_sum(), 1ms);
  // 2^52 calls take 28 years at 5 million per second.
  for (int index = 0; index < 52; ++index) latency += LatencyHistogram(latency);
  EXPECT_THAT(format_prometheus(statistics),
              HasSubstr("\ncrpc_call_latency_seconds_sum 4503599627370.496\n"));
  EXPECT_EQ(latency.get_sum(), Duration::max());

  const LatencyHistogram earlier = latency;
  latency.record_duration(12345ns);
  latency -= earlier;
  EXPECT_EQ(latency.get_sum(), 12345ns);
}

}  // namespace
}  // namespace crpc::test
