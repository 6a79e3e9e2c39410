#include "core/server/thread_balancer.h"

#include <gmock/gmock.h>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class ThreadBalancerTest : public ::testing::Test {
 protected:
  void set_load(std::size_t thread_index, Duration busy_duration, std::size_t connection_count) {
    ThreadLoad& load = balancer_.get_load(thread_index);
    load.record_busy_period(now_ - 100ms, now_ - 100ms);
    load.record_busy_period(now_ - busy_duration, now_);
    load.connection_count = connection_count;
  }

  /// Assigns new connections, each with a retransmitted HELLO. Returns the number for each thread.
  std::vector<int> assign_connections(int connection_count) {
    std::vector<int> counts(3);
    const auto is_stalled = [this](std::size_t index) { return index == stalled_index_; };
    while (connection_count-- > 0) {
      const std::size_t index = balancer_.assign_thread(++last_id_, is_stalled, now_);
      EXPECT_EQ(balancer_.assign_thread(last_id_, is_stalled, now_), index);
      ++counts[index];
    }
    return counts;
  }

  ThreadBalancer balancer_{3};
  TimePoint now_{1h};
  std::uint64_t last_id_ = 0;
  std::optional<std::size_t> stalled_index_;
};

TEST_F(ThreadBalancerTest, LightlyLoadedThreadsGetEqualCounts) {
  set_load(0, 20ms, 1);
  set_load(1, 0ms, 2);
  EXPECT_THAT(assign_connections(9), ElementsAre(3, 2, 4));
}

TEST_F(ThreadBalancerTest, BusyThreadIsAvoidedAlthoughItHasTheFewestConnections) {
  set_load(0, 95ms, 1);
  set_load(1, 10ms, 10);
  set_load(2, 10ms, 10);
  EXPECT_THAT(assign_connections(10), ElementsAre(0, 5, 5));
  now_ += 1s;
  EXPECT_THAT(assign_connections(9), ElementsAre(9, 0, 0));
}

TEST_F(ThreadBalancerTest, BurstAfterOneBusyConnectionSpreadsEvenly) {
  set_load(0, 95ms, 1);
  EXPECT_THAT(assign_connections(599), ElementsAre(199, 200, 200));
}

TEST_F(ThreadBalancerTest, StalledThreadGetsNoConnection) {
  stalled_index_ = 1;
  EXPECT_THAT(assign_connections(10), ElementsAre(5, 0, 5));
}

}  // namespace
}  // namespace crpc::detail
