#include "unit/core/path/path_fixture.h"

namespace crpc::test {
namespace {

class MtuDiscoveryTest : public PathTest {
 public:
  void set_path(const testing::LinkOptions& to_server, const testing::LinkOptions& to_client) {
    simulation.set_link(*client, *server, to_server);
    simulation.set_link(*server, *client, to_client);
  }

  /// Probes need other packets to follow them.
  void finish_searches() {
    for (int count = 0; count < 100; ++count) ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  }

  std::pair<int, int> get_mtus() const {
    return {describe_connection().send_mtu, describe_connection().receive_mtu};
  }
};

TEST_F(MtuDiscoveryTest, PathThatCarriesTheRouteMtuSeesNoProbe) {
  start_nodes({}, {.hardware = {.mtu = 9000}});
  expect_mixed_calls_to_succeed();
  simulation.run_for(20s);
  expect_mixed_calls_to_succeed();
  EXPECT_EQ(get_mtus(), std::pair(9000, 9000));
  EXPECT_EQ(get_client_statistics().mtu_searches, 0U);
}

TEST_F(MtuDiscoveryTest, EachDirectionFindsItsMtuAndLaterRaisesIt) {
  start_nodes({}, {.hardware = {.mtu = 9000}});
  set_path({.mtu = 1280}, {.mtu = 1450});
  expect_mixed_calls_to_succeed();
  finish_searches();
  EXPECT_EQ(get_mtus(), std::pair(1280, 1450));

  set_path({.mtu = 9000}, {.mtu = 4000});
  simulation.run_for(10s);
  finish_searches();
  EXPECT_EQ(get_mtus(), std::pair(9000, 4000));
  EXPECT_EQ(execution_count, calls.size());
}

TEST_F(MtuDiscoveryTest, CallsSurviveALowerMtuAtAnyMoment) {
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the cases are reproducible.
  const auto draw_link = [&] {
    return testing::LinkOptions{.faults = {.loss = 0.01},
                                .mtu = static_cast<std::uint32_t>(576 + random() % 925)};
  };
  for (int index = 0; index < 100; ++index) {
    SCOPED_TRACE(index);
    start_nodes({}, {.hardware = {.mtu = index % 2 == 0 ? 1500U : 9000U}});
    submit_mixed_calls();
    simulation.run_for(index * 5us);
    const testing::LinkOptions to_server = draw_link();
    set_path(to_server, draw_link());
    expect_submitted_calls_to_succeed();
    client->stop();
    server->stop();
  }
  EXPECT_EQ(execution_count, calls.size());
}

TEST_F(MtuDiscoveryTest, JumboResponsesArePulledWithAWindowBelowOneOfTheirDatagrams) {
  start_nodes({}, {.hardware = {.ingress_bits_per_second = 2e7, .mtu = 9000}});
  set_path({.mtu = 1280}, {});
  EXPECT_TRUE(run_call(kEcho, make_payload(2'000'000), {.timeout = 3s}).is_ok());
  EXPECT_EQ(get_mtus(), std::pair(1280, 9000));
}

TEST_F(MtuDiscoveryTest, SingleDeferredResponseCrossesABlackHole) {
  start_nodes();
  set_path({}, {.mtu = 1280});
  const TrackedCall& call = start_deferred_call();
  simulation.run_for(1ms);
  deferred_calls.back().respond(as_bytes(make_payload(1300)));
  EXPECT_THAT(wait_for_completion(call), HasResponse(make_payload(1300)));
}

TEST_F(MtuDiscoveryTest, FirstCallCrossesABlackHoleOfALongPathWithinTheDefaultTimeout) {
  simulation.set_default_link({.latency = 10ms, .mtu = 1280});
  start_nodes();
  EXPECT_THAT(run_call(kEcho, make_payload(1300)), HasResponse(make_payload(1300)));
}

TEST_F(MtuDiscoveryTest, DroppedGsoBatchesTurnOffGsoForThatDirectionUntilTheyPass) {
  for (const bool is_to_server : {true, false}) {
    start_nodes();
    set_path({.drops_gso_batches = is_to_server}, {.drops_gso_batches = !is_to_server});
    expect_mixed_calls_to_succeed();
    finish_searches();
    EXPECT_EQ(get_client_statistics().gso_fallbacks, 1U);
    const std::uint64_t drop_count = simulation.get_statistics().link_drops;
    expect_mixed_calls_to_succeed();
    EXPECT_EQ(simulation.get_statistics().link_drops, drop_count);
    EXPECT_EQ(get_mtus(), std::pair(1500, 1500));

    set_path({}, {});
    simulation.run_for(10s);
    finish_searches();
    set_path({.drops_gso_batches = is_to_server}, {.drops_gso_batches = !is_to_server});
    simulation.run_for(1s);
    expect_mixed_calls_to_succeed();
    finish_searches();
    EXPECT_EQ(get_client_statistics().gso_fallbacks, 2U);
  }
}

TEST_F(MtuDiscoveryTest, DeliveredRequestsDisproveABlackHole) {
  start_nodes();
  set_path({.faults = {.loss = 0.02}}, {});
  expect_mixed_calls_to_succeed(30);
  EXPECT_EQ(get_client_statistics().mtu_searches, 0U);
}

TEST_F(MtuDiscoveryTest, RandomlyLostRepliesStartFewSearchesAndKeepTheMtu) {
  start_nodes();
  set_path({}, {.faults = {.loss = 0.02}});
  const TimePoint start_time = simulation.get_time();
  expect_mixed_calls_to_succeed(30);
  EXPECT_LE(get_client_statistics().mtu_searches, 1 + (simulation.get_time() - start_time) / 250ms);
  EXPECT_EQ(get_mtus(), std::pair(1500, 1500));
}

class FallingMtuTest : public MtuDiscoveryTest {
 public:
  /// Starts an upload, and lowers the MTU a second time while the first search bisects.
  const TrackedCall& lower_mtu_during_search(const Tuning& tuning) {
    simulation.set_default_link({.latency = 1ms});
    start_nodes({}, {.tuning = tuning, .hardware = {.mtu = 9000}});
    const TrackedCall& call = submit_call(kEcho, make_payload(4'000'000), {.timeout = 60s});
    wait_until([&] { return get_server_statistics().bytes_received > 300'000; });
    simulation.set_default_link({.latency = 1ms, .mtu = 1500});
    wait_until([&] { return describe_connection().send_mtu < 9000; });
    simulation.run_for(24ms);
    simulation.set_default_link({.latency = 1ms, .mtu = 576});
    return call;
  }
};

class ShortIdleTimeoutTest : public MtuDiscoveryTest, public ::testing::WithParamInterface<std::uint32_t> {};

// The clients share a slow link, so each paces its datagrams further apart than the idle_timeout.
TEST_P(ShortIdleTimeoutTest, PacedUploadsKeepTheirConnections) {
  simulation.set_default_link({.latency = 200us});
  start_nodes({.tuning = {.idle_timeout = 100ms},
               .hardware = {.ingress_bits_per_second = 5e6, .ingress_queue_bytes = 40'000, .mtu = 9000}});
  for (int count = 0; count < 30; ++count) {
    session = add_client({.hardware = {.mtu = 9000}}).open_session(*server);
    submit_call(kEcho, make_payload(500'000), {.timeout = 60s});
  }
  simulation.run_for(300ms);
  simulation.set_default_link({.latency = 200us, .mtu = GetParam()});
  for (const TrackedCall& call : calls) EXPECT_NE(wait_for_completion(call).status, Status::kSessionReset);
}

INSTANTIATE_TEST_SUITE_P(LaterMtu, ShortIdleTimeoutTest, ::testing::Values(576, 9000),
                         ::testing::PrintToStringParamName());

TEST_F(FallingMtuTest, SearchNoticesTheNewBlackHole) {
  lower_mtu_during_search({});
  simulation.run_for(100ms);
  EXPECT_LE(describe_connection().send_mtu, 576U);
}

TEST_F(FallingMtuTest, ConnectionWithShortGiveUpTimeoutSurvives) {
  const CallResult result = wait_for_completion(lower_mtu_during_search({.give_up_timeout = 100ms}));
  EXPECT_TRUE(result.is_ok()) << result;
}

}  // namespace
}  // namespace crpc::test
