#include "core/admission/load_shedder.h"

#include <gtest/gtest.h>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

class LoadShedderTest : public ::testing::Test {
 public:
  LoadShedderTest() { shedder.record_batch(true, false, now); }

  void refuse_packet(bool has_admitted_call, std::int64_t client_count = 1024) {
    shedder.record_overload_refusal(now);
    shedder.record_answers(has_admitted_call, client_count);
  }
  /// Returns the further wait of a call with a timeout of 1 s that is already `age` old.
  Duration compute_delay(Duration age) const {
    return shedder.compute_batch_time(now - age, now - age + 1s) - now;
  }

  TimePoint now{1h};
  LoadShedder shedder;
};

TEST_F(LoadShedderTest, PacketsOfOneRefusedBatchCountOnce) {
  for (int count = 0; count < 5; ++count) refuse_packet(false);
  EXPECT_EQ(compute_delay(100ms), 20ms);
}

TEST_F(LoadShedderTest, PartialRefusalStartsSheddingAndCollectingButNoBackoff) {
  refuse_packet(true);
  EXPECT_EQ(compute_delay(100ms), 0ms);
  EXPECT_EQ(compute_delay(0ms), 50ms);
  shedder.record_batch(true, false, now += 500ms);
  EXPECT_TRUE(shedder.is_shedding());
  now += 500ms;
  EXPECT_LE(compute_delay(0ms), 0ms);
}

TEST_F(LoadShedderTest, ClientCountBoundsTheBackoff) {
  refuse_packet(false, 16);
  EXPECT_EQ(compute_delay(100ms), 8ms);
}

TEST(RefusalBackoffTest, EndsWithoutFurtherRefusals) {
  RefusalBackoff backoff;
  TimePoint now{1h};
  backoff.record_transmission(now);
  backoff.record_refusal();
  for (int count = 0; count < 10; ++count) backoff.record_transmission(now += 100ms);
  EXPECT_EQ(backoff.get_end_time(), now);
}

}  // namespace
}  // namespace crpc::detail
