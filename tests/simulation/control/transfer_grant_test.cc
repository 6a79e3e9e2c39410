// Grants limit only the transfers that share an overloaded link.

#include "core/server/call_holder.h"
#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

constexpr std::uint32_t kGrantMessageBytes = 800'000;

void start_slow_deferring_server(Star& star) {
  star.server = &star.simulation.add_server([](Endpoint& endpoint) {
    endpoint.register_method(
        kSizedMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 400ms, std::move(call)); });
  });
}

/// The parameter is true for large requests, and false for large responses.
class TransferGrants : public ControlTest, public ::testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_inline_server(0s);
    simulation.set_default_link({.latency = 5ms});
  }
  /// With 8 credits a message takes 0.7 s, and with 3 it misses its timeout.
  std::vector<const CallStream*> start_clients(int client_count, std::uint32_t credit_count) {
    const CallShape shape{GetParam() ? kGrantMessageBytes : 32, GetParam() ? 32 : kGrantMessageBytes};
    std::vector<const CallStream*> streams;
    for (int index = 0; index < client_count; ++index) {
      CallStream& stream = add_client(shape, {.slot_count = 1, .credit_count = credit_count});
      stream.start_closed_loop(1);
      streams.push_back(&stream);
    }
    return streams;
  }
  static void expect_only_successes(const std::vector<const CallStream*>& streams) {
    for (const CallStream* stream : streams) {
      EXPECT_GT(stream->ok_count, 3U);
      EXPECT_EQ(stream->failure_count, 0U);
    }
  }
};

TEST_P(TransferGrants, LateClientsHoldUpNoClientThatMeetsItsDeadlines) {
  const auto late_streams = start_clients(20, 3);
  simulation.run_for(1500ms);
  const auto streams = start_clients(20, 8);
  simulation.run_for(4s);
  ASSERT_GT(late_streams.front()->failure_count, 0U);
  expect_only_successes(streams);
}

TEST_P(TransferGrants, PausedClientHoldsUpNoOther) {
  const auto streams = start_clients(4, 8);
  start_clients(1, 1000);
  simulation.run_for(1020ms);
  last_client->pause();
  simulation.run_for(3s);
  expect_only_successes(streams);
}

TEST_P(TransferGrants, ClientsWithLinksOfTheirOwnRecoverFromAPauseOfTheServer) {
  const auto streams = start_clients(20, 8);
  simulation.run_for(1s);
  server->pause();
  simulation.run_for(600ms);
  server->resume();
  simulation.run_for(1s);
  ASSERT_GT(count_failures(), 0);
  workload.measure_interval(6s, 4s);
  expect_only_successes(streams);
}

INSTANTIATE_TEST_SUITE_P(, TransferGrants, ::testing::Bool(),
                         [](const auto& instance) { return instance.param ? "Push" : "Pull"; });

// Nine requests need 0.6 s of the link.
TEST(LimitedConnection, RegainsItsShareOfAFeasibleLoad) {
  Star star;
  star.start_server({}, {.ingress_bits_per_second = 100e6, .ingress_queue_bytes = 250'000});
  for (int index = 0; index < 9; ++index) star.add_client({kGrantMessageBytes, 32}).start_closed_loop(1);
  star.simulation.run_for(2s);
  star.last_client->pause();
  star.simulation.run_for(1100ms);
  star.last_client->resume();
  star.simulation.run_for(500ms);
  ASSERT_GT(star.count_failures(), 0);
  EXPECT_GT(star.measure_goodput(6s, 4s), 13);
  EXPECT_EQ(star.count_failures(), 0);
}

// The measured throughput is that of the light load, and four handlers at a time are pending.
TEST(LimitedConnection, IsNotRefusedOnAnIdleLink) {
  Star star;
  start_slow_deferring_server(star);
  CallStream& stream = star.add_client({32, kGrantMessageBytes});
  stream.start_bursts(star.last_client->get_endpoint(), 1, 100ms);
  star.simulation.run_for(1050ms);
  star.last_client->pause();
  star.simulation.run_for(1s);
  star.last_client->resume();
  star.simulation.run_for(100ms);
  ASSERT_GT(star.count_failures(), 0);
  EXPECT_GT(star.measure_goodput(500ms, 2s), 9);
  EXPECT_EQ(star.count_failures(), 0);
}

// As IsNotRefusedOnAnIdleLink, on a path so long that a response is always in progress.
TEST(LimitedConnection, RefusalsOfSlowDeferredResponsesEndAfterAPause) {
  Star star;
  star.simulation.set_default_link({.latency = 10ms});
  start_slow_deferring_server(star);
  CallStream& stream = star.add_client({32, kGrantMessageBytes});
  stream.start_bursts(star.last_client->get_endpoint(), 1, 100ms);
  ASSERT_GT(star.measure_goodput(2s, 1050ms), 9);
  ASSERT_EQ(star.count_failures(), 0);
  star.last_client->pause();
  star.simulation.run_for(1s);
  star.last_client->resume();
  ASSERT_GT(star.measure_goodput(10s, 3s), 3);
  EXPECT_EQ(star.count_failures(), 0);
}

// Several late connections renew their limits, for 4 timeouts per other connection.
TEST(LimitedConnection, RefusalsOfSeveralClientsEndAfterAPause) {
  Star star;
  star.simulation.set_default_link({.latency = 10ms});
  start_slow_deferring_server(star);
  for (int index = 0; index < 3; ++index) {
    CallStream& stream = star.add_client({32, kGrantMessageBytes});
    stream.start_bursts(star.last_client->get_endpoint(), 1, 100ms);
  }
  star.simulation.run_for(3050ms);
  for (Node* client : star.clients) client->pause();
  star.simulation.run_for(1s);
  for (Node* client : star.clients) client->resume();
  ASSERT_LT(star.measure_goodput(2s, 2s), 27);
  EXPECT_GT(star.measure_goodput(12s, 2s), 29);
  EXPECT_EQ(star.count_failures(), 0);
}

/// Every second client has large requests and responses, and the others have `one_way_shape`. Two of the
/// former become late through a pause. Returns the fewest successes of any client in 8 s; 175 fit the link.
std::uint64_t count_min_successes(int client_count, const CallShape& one_way_shape,
                                  std::uint64_t seed = get_test_seed()) {
  Star star(/*isolated_endpoints=*/true, seed);
  star.start_server(
      {.latency = 50us},
      {.ingress_bits_per_second = 200e6, .ingress_queue_bytes = 380'000, .egress_bits_per_second = 200e6});
  std::vector<const CallStream*> streams;
  for (int index = 0; index < client_count; ++index) {
    CallStream& stream =
        star.add_client(index % 2 == 0 ? one_way_shape : CallShape{1 << 20, 1 << 20, {.timeout = 2s}});
    stream.start_bursts(star.last_client->get_endpoint(), 1, 150ms);
    streams.push_back(&stream);
    star.simulation.run_for(std::chrono::microseconds(star.workload.random() % 150'000));
  }
  star.simulation.run_for(6s);
  for (const std::size_t index : {1U, 3U}) star.clients[index]->pause();
  star.simulation.run_for(2s);
  for (const std::size_t index : {1U, 3U}) star.clients[index]->resume();
  EXPECT_GT(star.measure_goodput(4s, 8s), 18);
  return std::ranges::min(streams, {}, &CallStream::ok_count)->ok_count;
}

TEST(LimitedConnection, TwoWayTransfersDoNotStarveBesideLargeResponses) {
  EXPECT_GE(count_min_successes(7, {32, 1 << 20, {.timeout = 2s}}), 8U);
}

TEST(LimitedConnection, TwoWayTransfersDoNotStarveBesideLargeRequests) {
  EXPECT_GE(count_min_successes(24, {1 << 20, 32, {.timeout = 2s}}), 2U);
}

using LimitedConnectionSeeds = ::testing::TestWithParam<int>;

// An equal share is 7 calls.
TEST_P(LimitedConnectionSeeds, DozensOfClientsAllProgressOnAnOverloadedLink) {
  if (kHasSanitizer)
    GTEST_SKIP() << "too slow, and TwoWayTransfersDoNotStarveBesideLargeRequests runs the same code";
  EXPECT_GE(count_min_successes(24, {1 << 20, 32, {.timeout = 2s}}, static_cast<std::uint64_t>(GetParam())),
            2U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LimitedConnectionSeeds, ::testing::Range(11, 51));

// The three connections that were never late fill the link, and keep a backlog.
TEST(LimitedConnection, IsNotStarvedByUnlimitedConnections) {
  Star star;
  star.start_server({.latency = 50us}, {.egress_bits_per_second = 200e6, .egress_queue_bytes = 380'000});
  const CallShape shape{32, 1 << 20, {.timeout = 2s}};
  CallStream& stream = star.add_client(shape);
  stream.start_bursts(star.last_client->get_endpoint(), 1, 150ms);
  star.simulation.run_for(920ms);  // A response is in progress.
  star.last_client->pause();
  for (int index = 0; index < 3; ++index) star.add_client(shape).start_closed_loop(5);
  star.simulation.run_for(3s);
  star.clients.front()->resume();
  EXPECT_GT(star.measure_goodput(1s, 4s), 18);
  EXPECT_GE(stream.ok_count, 8U);
}

// The link carries 14 of the 50 requests within their timeout, and the measured one has the last deadline.
TEST(ControlTransfer, IsNotPausedOnAnOverloadedLink) {
  const auto count_successes = [](MethodId method) {
    Star star;
    star.start_server({}, {.ingress_bits_per_second = 100e6, .ingress_queue_bytes = 250'000});
    star.server->get_endpoint().register_method(detail::kFirstControlMethod,
                                                [](ServerCall call) { respond_with_requested_size(call); });
    for (int index = 0; index < 49; ++index) star.add_client({kGrantMessageBytes, 32}).issue_call();
    CallStream& stream = star.add_client({kGrantMessageBytes, 32, {.timeout = 1010ms}, method});
    stream.issue_call();
    star.simulation.run_for(1010ms);
    return stream.ok_count;
  };
  ASSERT_EQ(count_successes(kSizedMethod), 0U);
  EXPECT_EQ(count_successes(detail::kFirstControlMethod), 1U);
}

}  // namespace
}  // namespace crpc::testing
