// The limit of a server's transfer backlog refuses only what the link cannot carry.

#include "simulation/control/transfer_loads.h"

namespace crpc::testing {
namespace {

/// The parameter is true for large requests, and false for large responses.
class TransferRecovery : public ControlTest, public ::testing::WithParamInterface<bool> {
 protected:
  /// All threads of `last_client` share one link.
  void start_nodes(std::size_t thread_count, double bits_per_second) {
    const HardwareOptions hardware{.ingress_bits_per_second = bits_per_second,
                                   .ingress_queue_bytes = 250'000};
    start_inline_server(0s, {.hardware = hardware});
    last_client = &simulation.add_client({.thread_count = thread_count, .hardware = hardware});
  }
  static CallShape make_shape(std::uint32_t message_bytes, Duration timeout) {
    return {GetParam() ? message_bytes : 32, GetParam() ? 32 : message_bytes, {.timeout = timeout}};
  }
  CallStream& start_calls(std::size_t thread_index, const CallShape& shape) {
    CallStream& stream = workload.add_stream(
        last_client->get_endpoint(thread_index).open_session(server->get_address(), kUnnamedSession), shape);
    stream.start_closed_loop(1);
    return stream;
  }
  /// Threads 0 to 3 overload a link of 5 Mbit/s, while the returned client transfers a message too.
  Node& start_overload(std::uint32_t message_bytes, Duration timeout) {
    start_nodes(5, 5e6);
    Node& client = simulation.add_client({.hardware = {.ingress_bits_per_second = 1e6}});
    workload.add_stream(client.open_session(*server), make_shape(16'000'000, 20s)).issue_call();
    for (std::size_t index = 0; index < 4; ++index) start_calls(index, make_shape(message_bytes, timeout));
    simulation.run_for(timeout + 1s);
    EXPECT_GT(count_failures(), 4);
    return client;
  }
  void end_overload() {
    server->set_ingress_rate(1e9);
    last_client->set_ingress_rate(1e9);
  }
};

TEST_P(TransferRecovery, TransferOfAPausedClientDoesNotProlongAnOverload) {
  start_overload(4'000'000, 12s).pause();
  end_overload();
  EXPECT_GT(measure_goodput(500ms, 500ms), 20);
  EXPECT_EQ(count_failures(), 0);
}

// The chunks of a stream have no deadline.
TEST_P(TransferRecovery, TransfersWithoutADeadlineDoNotProlongAnOverload) {
  start_overload(800'000, 3s).pause();
  start_calls(4, make_shape(800'000, Duration::max()));
  simulation.run_for(5s);
  end_overload();
  EXPECT_GT(measure_goodput(500ms, 500ms), 100);
  EXPECT_EQ(count_failures(), 0);
}

using HandlerOverload = ControlTest;

TEST_F(HandlerOverload, LongResponsesKeepTheGoodput) {
  start_inline_server(1ms);
  add_open_loop_clients(40, 4000, {32, 70'000, {.timeout = 100ms}});
  EXPECT_GT(measure_goodput(1s, 500ms), 850);
}

TEST_F(HandlerOverload, LongResponsesKeepTheGoodputWithEverySeed) {
  double goodput = 1000;
  for (std::uint64_t seed = 1; seed <= 40 && goodput > 850; ++seed) {
    Star star(/*isolated_endpoints=*/true, seed);
    star.start_inline_server(1ms);
    star.add_open_loop_clients(40, 4000, {32, 70'000, {.timeout = 100ms}});
    goodput = star.measure_goodput(1s, 500ms);
  }
  EXPECT_GT(goodput, 850);
}

// No request is late in the socket, but the pulls are.
TEST_F(HandlerOverload, LongResponsesKeepTheGoodputInAModerateOverload) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Star star(/*isolated_endpoints=*/true, seed);
    star.start_inline_server(1ms);
    star.add_open_loop_clients(40, 1600, {32, 70'000, {.timeout = 100ms}});
    EXPECT_GT(star.measure_goodput(1s, 500ms), 850) << seed;
  }
}

TEST_F(HandlerOverload, FewClientsWithLargeResponsesKeepTheGoodputOfSlowHandlers) {
  ASSERT_GT(measure_goodput_of_few_clients(32), 850);
  EXPECT_GT(measure_goodput_of_few_clients(60'000), 850);
  EXPECT_GT(measure_goodput_of_few_clients(300'000), 850);
}

using HandlerOverloadSeeds = ::testing::TestWithParam<std::uint64_t>;

// With some seeds, single transfers are late, which must not get their connections refused for long.
TEST_P(HandlerOverloadSeeds, FewClientsWithLargeResponsesKeepTheGoodputWithEverySeed) {
  EXPECT_GT(measure_goodput_of_few_clients(300'000, GetParam()), 850);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HandlerOverloadSeeds,
                         kHasSanitizer ? ::testing::Range<std::uint64_t>(10, 61, 10)
                                       : ::testing::Range<std::uint64_t>(1, 61));

using RequestBackoff = TransferRecovery;

TEST_P(RequestBackoff, RefusedLongRequestsFailNoShortRequest) {
  start_nodes(50, 100e6);
  for (std::size_t index = 0; index < 50; ++index) start_calls(index, make_shape(800'000, 1s));
  std::vector<const CallStream*> short_streams;
  for (std::size_t index = 0; index < 50; ++index) {
    Endpoint& endpoint = last_client->get_endpoint(index);
    CallStream& stream = workload.add_stream(endpoint.open_session(server->get_address(), kUnnamedSession),
                                             make_shape(10'000, 1s));
    stream.start_open_loop(endpoint, 5, workload.random);
    short_streams.push_back(&stream);
  }
  workload.measure_interval(4s, 3s);
  std::uint64_t ok_count = 0;
  std::uint64_t failure_count = 0;
  for (const CallStream* stream : short_streams) {
    ok_count += stream->ok_count;
    failure_count += stream->failure_count;
  }
  ASSERT_GT(count_failures(), 500);
  EXPECT_GT(ok_count, 600U);
  EXPECT_EQ(failure_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(, RequestBackoff, ::testing::Values(true));
INSTANTIATE_TEST_SUITE_P(, TransferRecovery, ::testing::Bool(),
                         [](const auto& instance) { return instance.param ? "Push" : "Pull"; });

}  // namespace
}  // namespace crpc::testing
