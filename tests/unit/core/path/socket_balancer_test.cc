#include "core/server/socket_balancer.h"

#include <gmock/gmock.h>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class SocketBalancerTest : public ::testing::Test {
 protected:
  void set_load(std::size_t socket_index, Duration busy_duration, std::size_t connection_count) {
    SocketLoad& load = balancer_.get_load(socket_index);
    load.record_busy_period(now_ - 100ms, now_ - 100ms);
    load.record_busy_period(now_ - busy_duration, now_);
    load.connection_count = connection_count;
  }

  /// Assigns new connections, each with a retransmitted HELLO. Returns the number for each socket.
  std::vector<int> assign_connections(int connection_count) {
    std::vector<int> counts(3);
    const auto is_stalled = [this](std::size_t index) { return index == stalled_index_; };
    while (connection_count-- > 0) {
      const std::size_t index = balancer_.assign_socket(++last_id_, is_stalled, now_);
      EXPECT_EQ(balancer_.assign_socket(last_id_, is_stalled, now_), index);
      ++counts[index];
    }
    return counts;
  }

  SocketBalancer balancer_{3, 3};
  TimePoint now_{1h};
  std::uint64_t last_id_ = 0;
  std::optional<std::size_t> stalled_index_;
};

TEST_F(SocketBalancerTest, LightlyLoadedSocketsGetEqualCounts) {
  set_load(0, 20ms, 1);
  set_load(1, 0ms, 2);
  EXPECT_THAT(assign_connections(9), ElementsAre(3, 2, 4));
}

TEST_F(SocketBalancerTest, BusySocketIsAvoidedAlthoughItHasTheFewestConnections) {
  set_load(0, 95ms, 1);
  set_load(1, 10ms, 10);
  set_load(2, 10ms, 10);
  EXPECT_THAT(assign_connections(10), ElementsAre(0, 5, 5));
  now_ += 1s;
  EXPECT_THAT(assign_connections(9), ElementsAre(9, 0, 0));
}

TEST_F(SocketBalancerTest, BurstAfterOneBusyConnectionSpreadsEvenly) {
  set_load(0, 95ms, 1);
  EXPECT_THAT(assign_connections(599), ElementsAre(199, 200, 200));
}

TEST_F(SocketBalancerTest, StalledSocketGetsNoConnection) {
  stalled_index_ = 1;
  EXPECT_THAT(assign_connections(10), ElementsAre(5, 0, 5));
}

}  // namespace
}  // namespace crpc::detail
