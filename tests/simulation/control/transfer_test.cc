#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

constexpr std::uint32_t kMessageBytes = 800'000;
/// The link carries about 14 messages within the default timeout.
constexpr HardwareOptions kBottleneck{.ingress_bits_per_second = 100e6, .ingress_queue_bytes = 250'000};
constexpr double kCapacity = 14.3;

/// The parameter is true for large requests, and false for large responses.
class TransferOverload : public ControlTest, public ::testing::WithParamInterface<bool> {
 public:
  static CallShape make_shape(std::uint32_t message_bytes = kMessageBytes, Duration timeout = 1s) {
    return {GetParam() ? message_bytes : 32, GetParam() ? 32 : message_bytes, {.timeout = timeout}};
  }

  /// Adds streams whose large messages all pass kBottleneck.
  void share_link(std::size_t client_count, const Limits& limits = {}, std::size_t thread_count = 1) {
    start_inline_server(0s, {.limits = limits, .thread_count = thread_count, .hardware = kBottleneck});
    last_client = &simulation.add_client({.thread_count = client_count, .hardware = kBottleneck});
    for (std::size_t index = 0; index < client_count; ++index)
      workload.add_stream(
          last_client->get_endpoint(index).open_session(server->get_address(), kUnnamedSession),
          make_shape());
  }
  void start_closed_loops() {
    for (CallStream& stream : workload.streams) stream.start_closed_loop(1);
  }
};

TEST_P(TransferOverload, FiftyClientsKeepLinkUseful) {
  simulation.set_default_link({.faults = kStandardLoss});
  share_link(50);
  start_closed_loops();
  EXPECT_GT(measure_goodput(2s, 6s), 0.9 * kCapacity);
  EXPECT_LT(compute_unknown_ratio(), 0.05);
}

TEST_P(TransferOverload, ClientsBeyondMemoryLimitKeepLinkUseful) {
  simulation.set_default_link({.faults = kStandardLoss});
  share_link(100, {.max_server_memory_bytes = 8 * std::size_t{kMessageBytes}});
  start_closed_loops();
  EXPECT_GT(measure_goodput(2s, 18s), 0.9 * kCapacity);  // Up to seven transfers finish together.
  EXPECT_EQ(get_server_statistics().handlers_failed, 0U);
}

// The memory holds three times what the link carries within the timeout.
TEST_P(TransferOverload, ClientsThatFoundNoMemoryDoNotRepeatTheOverload) {
  share_link(200, {.max_server_memory_bytes = 50 * std::size_t{kMessageBytes}});
  start_closed_loops();
  EXPECT_GT(measure_goodput(1500ms, 2s), 0.7 * kCapacity);
}

using DeferredPullOverload = ControlTest;

TEST_F(DeferredPullOverload, FiftyClientsKeepLinkUseful) {
  server = &simulation.add_server([](Endpoint& endpoint) {
    endpoint.register_method(
        kSizedMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 20ms, std::move(call)); });
  });
  last_client = &simulation.add_client({.thread_count = 50, .hardware = kBottleneck});
  for (std::size_t index = 0; index < 50; ++index) {
    workload
        .add_stream(last_client->get_endpoint(index).open_session(server->get_address(), kUnnamedSession),
                    {32, kMessageBytes, {}})
        .start_closed_loop(1);
  }
  EXPECT_GT(measure_goodput(2s, 6s), 0.8 * kCapacity);
}

TEST_P(TransferOverload, FourServerThreadsKeepLinkUseful) {
  share_link(50, {}, 4);
  start_closed_loops();
  EXPECT_GT(measure_goodput(2s, 18s), 0.7 * kCapacity);
}

TEST_P(TransferOverload, LongPathKeepsLinkUseful) {
  simulation.set_default_link({.latency = 10ms});
  share_link(50);
  start_closed_loops();
  EXPECT_GT(measure_goodput(3s, 6s), 0.6 * kCapacity);
}

TEST_P(TransferOverload, FeasibleLoadOnLongPathLosesNothing) {
  simulation.set_default_link({.latency = 10ms});
  share_link(9);
  start_closed_loops();
  EXPECT_GT(measure_goodput(2s, 6s), 0.9 * kCapacity);
  EXPECT_EQ(count_failures(), 0);
}

TEST_P(TransferOverload, FaultyLinkStaysUseful) {
  simulation.set_default_link({.faults = {.loss = 0.05, .duplicate = 0.02, .reorder = 0.02}});
  share_link(50);
  start_closed_loops();
  EXPECT_GT(measure_goodput(0s, 8s), 0.6 * kCapacity);
}

TEST_P(TransferOverload, ClientsWithBottlenecksOfTheirOwnAllKeepMoving) {
  start_inline_server(0s);
  // The credits limit each client to a message in 0.7 s.
  simulation.set_default_link({.latency = 5ms});
  for (int index = 0; index < 20; ++index) add_client(make_shape(), {.slot_count = 1, .credit_count = 8});
  start_closed_loops();
  EXPECT_GT(measure_goodput(0s, 8s), 24);
  EXPECT_EQ(count_failures(), 0);
}

TEST_P(TransferOverload, ClientsThatAreTooSlowDoNotAffectFastClient) {
  start_inline_server(0s);
  simulation.set_default_link({.latency = 5ms});
  for (int index = 0; index < 20; ++index) add_client(make_shape(), {.slot_count = 1, .credit_count = 3});
  start_closed_loops();
  simulation.run_for(1s);
  add_open_loop_clients(1, 2, make_shape());
  EXPECT_GT(measure_goodput(0s, 10s), 0.5);
  EXPECT_GT(get_server_statistics().calls_refused, 0U);
  EXPECT_EQ(workload.streams.back().failure_count, 0U);
}

TEST_P(TransferOverload, StalledTransfersDoNotBlockNewOnes) {
  share_link(50);
  start_closed_loops();
  simulation.run_for(1500ms);
  last_client->pause();
  client_options.hardware = kBottleneck;
  simulation.run_for(300ms);
  CallStream& stream = add_client(make_shape(kMessageBytes, 150ms));
  stream.start_closed_loop(1);
  EXPECT_GT(measure_goodput(0s, 2s), 0.9 * kCapacity);
  EXPECT_EQ(stream.failure_count, 0U);
}

TEST_P(TransferOverload, OneBurstFinishesMostOfWhatFits) {
  share_link(50);
  for (CallStream& stream : workload.streams) stream.issue_call();
  EXPECT_GE(measure_goodput(0s, 1s), 8);
  EXPECT_LT(compute_unknown_ratio(), 0.6);
}

TEST_P(TransferOverload, BurstSlightlyOverTheCapacityFinishesMostOfWhatFits) {
  share_link(17);
  for (CallStream& stream : workload.streams) stream.issue_call();
  EXPECT_GE(measure_goodput(0s, 1s), 8);
}

/// Returns the successful calls of 50 simultaneous large requests through kBottleneck.
double count_request_burst_successes(std::uint64_t seed) {
  Star star(/*isolated_endpoints=*/true, seed);
  star.start_inline_server(0s, {.hardware = kBottleneck});
  Node& client = star.simulation.add_client({.thread_count = 50, .hardware = kBottleneck});
  for (std::size_t index = 0; index < 50; ++index) {
    star.workload
        .add_stream(client.get_endpoint(index).open_session(star.server->get_address(), kUnnamedSession),
                    {kMessageBytes, 32})
        .issue_call();
  }
  return star.measure_goodput(0s, 1s);
}

// The slowest remaining request is behind schedule, but the others finish early enough to leave it the link.
TEST(PushOverload, RequestIsNotRefusedIfTheOthersHaveNearlyFinished) {
  EXPECT_GE(count_request_burst_successes(/*seed=*/14), 8);
}

/// The parameter is the first of 20 seeds.
using RequestBurst = ::testing::TestWithParam<int>;

TEST_P(RequestBurst, OneBurstOfRequestsFinishesMostOfWhatFitsWithEverySeed) {
  for (int seed = GetParam(); seed < GetParam() + 20; ++seed)
    EXPECT_GE(count_request_burst_successes(static_cast<std::uint64_t>(seed)), 8) << seed;
}

INSTANTIATE_TEST_SUITE_P(, RequestBurst, ::testing::Range(32, 232, 20));

/// Returns how many of `client_count` simultaneous transfers finish. The link carries 14 within the timeout.
double count_transfers_on_long_path(std::size_t client_count, const CallShape& shape) {
  Star star(/*isolated_endpoints=*/true, /*seed=*/1);
  star.simulation.set_default_link({.latency = 10ms});
  star.start_inline_server(0s, {.hardware = kBottleneck});
  Node& client = star.simulation.add_client({.thread_count = client_count, .hardware = kBottleneck});
  for (std::size_t index = 0; index < client_count; ++index) {
    star.workload
        .add_stream(client.get_endpoint(index).open_session(star.server->get_address(), kUnnamedSession),
                    shape)
        .issue_call();
  }
  return star.measure_goodput(0s, 1s);
}

TEST(LongPathOverload, OneBurstOfResponsesOnALongPathFinishesMostOfWhatFits) {
  ASSERT_EQ(count_transfers_on_long_path(8, {32, kMessageBytes}), 8);
  EXPECT_GE(count_transfers_on_long_path(50, {32, kMessageBytes}), 8);
}

TEST(LongPathOverload, OneBurstOfRequestsOnALongPathFinishesMostOfWhatFits) {
  ASSERT_EQ(count_transfers_on_long_path(8, {kMessageBytes, 32}), 8);
  EXPECT_GE(count_transfers_on_long_path(50, {kMessageBytes, 32}), 8);
}

using PullOverload = TransferOverload;

TEST_P(PullOverload, YieldingResponsesFinishIfTheLinkGetsFaster) {
  share_link(50);
  for (CallStream& stream : workload.streams) stream.issue_call();
  simulation.run_for(500ms);
  last_client->set_ingress_rate(1e9);
  simulation.run_for(500ms);
  EXPECT_EQ(workload.sum_counts(&CallStream::ok_count), 50);
}

TEST_P(PullOverload, YieldingResponsesDoNotDelayShortTransfersOfTheirConnections) {
  // Further calls of kSizedMethod are refused for the size of its responses.
  constexpr MethodId kUploadMethod = 2;
  share_link(50);
  server->get_endpoint().register_method(kUploadMethod,
                                         [](ServerCall call) { respond_with_requested_size(call); });
  for (CallStream& stream : workload.streams) stream.issue_call();
  simulation.run_for(500ms);
  for (std::size_t index = 0; index < 50; ++index) {
    CallStream& stream = workload.add_stream(
        last_client->get_endpoint(index).open_session(server->get_address(), kUnnamedSession),
        {3000, 32, {.timeout = 40ms}, kUploadMethod});
    stream.issue_call();
    simulation.run_for(2ms);
  }
  simulation.run_for(40ms);
  EXPECT_EQ(count_failures(), 0);
}

// Each client has its own link, so neither response gains if the other one yields.
TEST_P(PullOverload, ResponseDoesNotKeepYieldingToOneWithAnotherBottleneck) {
  for (const std::size_t recovered_index : {0U, 1U}) {
    Star star;
    star.start_inline_server(0s);
    star.client_options.hardware = {.ingress_bits_per_second = 2e6};
    for (int index = 0; index < 2; ++index) star.add_client(make_shape()).issue_call();
    star.simulation.run_for(700ms);
    star.clients[recovered_index]->set_ingress_rate(1e9);
    star.simulation.run_for(300ms);
    EXPECT_EQ(star.workload.streams[recovered_index].ok_count, 1U);
  }
}

TEST_P(PullOverload, ResponseDoesNotYieldToOneWithALongerTimeout) {
  start_inline_server(0s);
  last_client = &simulation.add_client(
      {.thread_count = 2, .hardware = {.ingress_bits_per_second = 15e6, .ingress_queue_bytes = 250'000}});
  const auto issue_call = [this](std::size_t thread_index, const CallShape& shape) {
    workload
        .add_stream(
            last_client->get_endpoint(thread_index).open_session(server->get_address(), kUnnamedSession),
            shape)
        .issue_call();
  };
  issue_call(0, make_shape(16'000'000, 8s));
  simulation.run_for(2300ms);
  issue_call(1, make_shape(1'000'000, 1s));
  simulation.run_for(400ms);
  last_client->set_ingress_rate(100e6);
  simulation.run_for(600ms);
  EXPECT_EQ(workload.streams[1].ok_count, 1U);
}

INSTANTIATE_TEST_SUITE_P(, PullOverload, ::testing::Values(false));
INSTANTIATE_TEST_SUITE_P(, TransferOverload, ::testing::Bool(),
                         [](const auto& instance) { return instance.param ? "Push" : "Pull"; });

}  // namespace
}  // namespace crpc::testing
