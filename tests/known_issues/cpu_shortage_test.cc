// Open bugs on hosts whose threads wait for a CPU.

#include <gtest/gtest-spi.h>

#include "simulation/control/preempted_hosts.h"

namespace crpc::testing {
namespace {

// The ack gaps of a thread's 75 senders end while it waits, so they all send when it runs again.
TEST(KnownIssue, IncastOfPreemptedSendersTimesNoCallOut) {
  Star star(true, 1);
  star.start_simultaneous_clients(250e6, 8);
  for (auto first = star.clients.begin(); first != star.clients.end(); first += 75)
    start_preemptions(star, {first, first + 75}, 6ms);
  start_preemptions(star, {star.server}, 6ms);
  ASSERT_GT(star.measure_goodput(500ms, 1s), 45'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(star.count_failures(), 0), "count_failures");
}

// About half of the seeds fail their first call, whose congestion window still grows.
TEST(KnownIssue, FirstTransferSucceedsBesideSmallCallsWithEverySeed) {
  double failure_fraction = 0;
  for (std::uint64_t seed = 2; seed <= 12 && failure_fraction == 0; ++seed)
    failure_fraction = measure_transfer_failures(128, seed);
  ASSERT_LT(failure_fraction, 0.5);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_fraction, 0), "failure_fraction");
}

}  // namespace
}  // namespace crpc::testing
