#include "core/path/mtu_search.h"

#include <gtest/gtest.h>

namespace crpc::detail {
namespace {

constexpr std::uint16_t kMinBytes = 528;
constexpr std::uint16_t kMaxBytes = 8972;

/// Answers the probes of a search as a path would, and returns their number.
int run_search(MtuSearch& search, int path_bytes, bool delivers_gso = true) {
  int probe_count = 0;
  for (search.start_search(kMaxBytes); search.is_running(); ++probe_count) {
    const MtuProbe probe = *search.get_probe();
    if (probe.datagram_bytes <= path_bytes && (delivers_gso || probe.datagram_count == 1)) {
      search.record_delivery();
    } else {
      search.record_loss();
    }
  }
  return probe_count;
}

TEST(MtuSearch, FindsEverySizeExactlyAndReturnsToTheMaximum) {
  for (int path_bytes = kMinBytes; path_bytes <= kMaxBytes; ++path_bytes) {
    MtuSearch search(kMaxBytes, kMinBytes);
    ASSERT_LE(run_search(search, path_bytes), 67);
    ASSERT_EQ(search.get_datagram_bytes(), path_bytes);
    ASSERT_LE(run_search(search, path_bytes), 5) << "an unchanged path needs no bisection";
    ASSERT_EQ(search.get_datagram_bytes(), path_bytes);
    ASSERT_LE(run_search(search, kMaxBytes), 4);
    ASSERT_EQ(search.get_datagram_bytes(), kMaxBytes);
  }
}

TEST(MtuSearch, FallsBackAtTheThirdLossAndRecoversFromAFalseAlarm) {
  MtuSearch search(1472, kMinBytes);
  search.start_search(1472);
  search.record_loss();
  search.record_loss();
  EXPECT_EQ(search.get_datagram_bytes(), 1472);
  search.record_loss();
  EXPECT_EQ(search.get_datagram_bytes(), 1200);
  for (int count = 0; count < 3; ++count) search.record_delivery();
  EXPECT_EQ(search.get_datagram_bytes(), 1472);
}

TEST(MtuSearch, LowerMaximumAppliesWithoutAProbe) {
  MtuSearch search(1472, kMinBytes);
  search.start_search(1422);
  EXPECT_EQ(search.get_datagram_bytes(), 1422);
}

TEST(MtuSearch, LostGsoBatchesTurnOffGsoUntilTheyAreDelivered) {
  MtuSearch search(kMaxBytes, kMinBytes);
  run_search(search, kMaxBytes, false);
  EXPECT_FALSE(search.allows_gso());
  EXPECT_EQ(search.get_datagram_bytes(), kMaxBytes);
  run_search(search, kMaxBytes);
  EXPECT_TRUE(search.allows_gso());
}

}  // namespace
}  // namespace crpc::detail
