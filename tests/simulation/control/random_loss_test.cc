#include "core/recovery/loss_recovery.h"
#include "simulation/control/saturated_server.h"

namespace crpc::testing {
namespace {

constexpr double kMinRateFraction = 0.8;

struct LoopResult {
  double goodput;
  /// Copies per successful call.
  double resent_fraction;
};

/// Runs one client that keeps 32 calls of `message_bytes` in flight, in equal parts to `server_count`
/// servers. With `awaits_all`, it issues the next 32 once all have completed, like a loop around when_all.
/// Otherwise it replaces each call at once.
LoopResult run_call_loop(FaultOptions faults, double loss, bool awaits_all, std::size_t server_count = 1,
                         std::uint32_t message_bytes = 512) {
  constexpr std::size_t kCallCount = 32;
  Star star;
  faults.loss = loss;
  Node& client = *star.clients.emplace_back(&star.simulation.add_client({.hardware = kKernelCosts}));
  std::deque<CallStream>& streams = star.workload.streams;
  std::size_t result_count = 0;
  const auto issue_burst = [&streams] {
    for (std::size_t index = 0; index < kCallCount; ++index) streams[index % streams.size()].issue_call();
  };
  while (streams.size() < server_count) {
    star.start_server({.faults = faults}, kKernelCosts);
    CallStream& stream =
        star.workload.add_stream(client.open_session(*star.server), {message_bytes, message_bytes});
    if (!awaits_all) stream.start_closed_loop(kCallCount / server_count);
    stream.result_observer = [&](TimePoint, const CallResult&) {
      if (awaits_all && ++result_count % kCallCount == 0) issue_burst();
    };
  }
  if (awaits_all) issue_burst();
  const Duration rtt = 2 * faults.delay;
  star.simulation.run_for(200 * rtt);
  const double first_resent_count = star.sum_counter(&Statistics::retransmissions);
  const double goodput = star.measure_goodput(0s, 1000 * rtt);
  EXPECT_EQ(star.count_failures(), 0);
  return {goodput, (star.sum_counter(&Statistics::retransmissions) - first_resent_count) /
                       star.workload.sum_counts(&CallStream::ok_count)};
}

class RandomLossOnPath : public ::testing::TestWithParam<const char*> {};

// Retransmission alone keeps about 78%, because 27% of the bursts lose one of their 32 datagrams.
TEST_P(RandomLossOnPath, BurstLoopKeepsItsRate) {
  const FaultOptions faults = FaultOptions::parse(GetParam());
  const LoopResult loss_free = run_call_loop(faults, 0, true);
  const LoopResult lossy = run_call_loop(faults, kStandardLoss.loss, true);
  EXPECT_GT(Star::record_value("rate_fraction", lossy.goodput / loss_free.goodput), kMinRateFraction);
  EXPECT_LT(loss_free.resent_fraction, 0.01);
  EXPECT_LT(lossy.resent_fraction, 0.8);
}

TEST_P(RandomLossOnPath, ClosedLoopResendsLittle) {
  EXPECT_LT(run_call_loop(FaultOptions::parse(GetParam()), kStandardLoss.loss, false).resent_fraction, 0.04);
}

TEST_P(RandomLossOnPath, FanOutLoopKeepsItsRate) {
  const FaultOptions faults = FaultOptions::parse(GetParam());
  for (const std::size_t server_count : {4, 16}) {
    const LoopResult loss_free = run_call_loop(faults, 0, true, server_count, 272);
    const LoopResult lossy = run_call_loop(faults, kStandardLoss.loss, true, server_count, 272);
    EXPECT_GT(lossy.goodput / loss_free.goodput, kMinRateFraction) << server_count << " servers";
    EXPECT_LT(loss_free.resent_fraction, 0.01) << server_count << " servers";
  }
}

TEST_P(RandomLossOnPath, ClosedLoopOverManyServersResendsLittle) {
  const FaultOptions faults = FaultOptions::parse(GetParam());
  EXPECT_LT(run_call_loop(faults, kStandardLoss.loss, false, 32).resent_fraction, 0.04);
}

INSTANTIATE_TEST_SUITE_P(Paths, RandomLossOnPath,
                         ::testing::Values("delay-us=1000", "delay-us=250,jitter-us=50",
                                           "delay-us=250,reorder=0.01"));

// Each connection sees a burst of one call, whose loss would need a PTO.
TEST(RandomLoss, BurstLoopOverManyServersKeepsItsRateUnderLoss) {
  const FaultOptions faults{.delay = 250us};
  const double loss_free_goodput = run_call_loop(faults, 0, true, 32).goodput;
  const double goodput = run_call_loop(faults, kStandardLoss.loss, true, 32).goodput;
  EXPECT_GT(Star::record_value("rate_fraction", goodput / loss_free_goodput), kMinRateFraction);
}

// A second GSO batch to each server would cost more time than the retransmissions do.
TEST(RandomLoss, FanOutLoopOnAShortPathKeepsItsRateUnderLoss) {
  const FaultOptions faults{.delay = 100us};
  const double loss_free_goodput = run_call_loop(faults, 0, true, 32).goodput;
  const double goodput = run_call_loop(faults, kStandardLoss.loss, true, 32).goodput;
  EXPECT_GT(Star::record_value("rate_fraction", goodput / loss_free_goodput), kMinRateFraction);
}

/// Returns the goodput of a loop that awaits one call to each of 32 servers.
/// A `delay` of zero answers inline.
double measure_deferred_fan_out(double loss, Duration delay) {
  constexpr std::size_t kServerCount = 32;
  Star star(true, 1);
  star.simulation.set_default_link({.faults = {.loss = loss, .delay = 1ms}});
  Node& client = star.simulation.add_client({.hardware = kKernelCosts});
  std::size_t result_count = 0;
  const auto issue_burst = [&star] {
    for (CallStream& stream : star.workload.streams) stream.issue_call();
  };
  const auto register_method = [delay](Endpoint& endpoint) {
    if (delay == 0s) return register_sized_method(endpoint);
    endpoint.register_method(kSizedMethod, [&endpoint, delay](ServerCall call) {
      respond_after(endpoint, delay, std::move(call));
    });
  };
  for (std::size_t index = 0; index < kServerCount; ++index) {
    Node& server = star.simulation.add_server(register_method, {.hardware = kKernelCosts});
    CallStream& stream = star.workload.add_stream(client.open_session(server), {});
    stream.result_observer = [&](TimePoint, const CallResult&) {
      if (++result_count % kServerCount == 0) issue_burst();
    };
  }
  issue_burst();
  return star.measure_goodput(500ms, 2s);
}

// The copy of a request arrives before its handler has answered, so the server has no outcome to repeat yet.
TEST(RandomLoss, FanOutToDeferredHandlersKeepsItsRateUnderLoss) {
  const auto measure_fraction = [](Duration delay) {
    const double goodput = measure_deferred_fan_out(kStandardLoss.loss, delay);
    return Star::record_value("rate_fraction", goodput / measure_deferred_fan_out(0, delay));
  };
  ASSERT_GT(measure_fraction(0s), kMinRateFraction);
  EXPECT_GT(measure_fraction(100us), kMinRateFraction);
}

// Jitter splits the GSO batches, so each copy that overtakes a first transmission delays it by an exchange.
TEST(RandomLoss, BurstLoopOfLongerCallsKeepsItsRateUnderLoss) {
  const FaultOptions faults = FaultOptions::parse("delay-us=250,jitter-us=50");
  const double loss_free_goodput = run_call_loop(faults, 0, true, 1, 1000).goodput;
  const double goodput = run_call_loop(faults, kStandardLoss.loss, true, 1, 1000).goodput;
  EXPECT_GT(Star::record_value("rate_fraction", goodput / loss_free_goodput), kMinRateFraction);
}

TEST(RandomLoss, OpenLoopOverManyServersResendsLittle) {
  for (const double rate_per_server : {300, 1000, 3000}) {
    Star star;
    Node& client = *star.clients.emplace_back(&star.simulation.add_client({.hardware = kKernelCosts}));
    for (int index = 0; index < 32; ++index) {
      star.start_server({.faults = {.loss = kStandardLoss.loss, .delay = 250us}}, kKernelCosts);
      star.workload.add_stream(client.open_session(*star.server), {512, 512})
          .start_open_loop(client, rate_per_server, star.workload.random);
    }
    const double call_count = star.measure_goodput(0s, 1s);
    EXPECT_LT(star.sum_counter(&Statistics::retransmissions) / call_count, 0.06) << rate_per_server;
  }
}

/// Returns the goodput of a loop that awaits one call to each of 32 servers, while `pending_count` calls of
/// its endpoint wait for a handler on another server.
double measure_shared_fan_out(double loss, int pending_count) {
  constexpr std::size_t kServerCount = 32;
  Star star(true, 1);
  star.simulation.set_default_link({.faults = {.loss = loss, .delay = 1ms}});
  Node& client = star.simulation.add_client({.hardware = kKernelCosts});
  std::size_t result_count = 0;
  const auto issue_burst = [&star] {
    for (CallStream& stream : star.workload.streams) stream.issue_call();
  };
  for (std::size_t index = 0; index < kServerCount; ++index) {
    Node& server = star.simulation.add_server(register_sized_method, {.hardware = kKernelCosts});
    CallStream& stream = star.workload.add_stream(client.open_session(server), {});
    stream.result_observer = [&](TimePoint, const CallResult&) {
      if (++result_count % kServerCount == 0) issue_burst();
    };
  }
  Node& slow_server = star.simulation.add_server([](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod,
                             [&endpoint](ServerCall call) { respond_after(endpoint, 10s, std::move(call)); });
  });
  const Session slow_session = client.open_session(slow_server);
  const std::string request(32, '\0');
  for (int index = 0; index < pending_count; ++index)
    slow_session.call(kSizedMethod, as_bytes(request), {.timeout = 20s}, [](const CallResult&) {});
  issue_burst();
  return star.measure_goodput(500ms, 2s);
}

// The burst has under a third of the endpoint's open calls.
TEST(RandomLoss, FanOutBesidePendingCallsKeepsItsRateUnderLoss) {
  const auto measure_fraction = [](int pending_count) {
    const double goodput = measure_shared_fan_out(kStandardLoss.loss, pending_count);
    return Star::record_value("rate_fraction", goodput / measure_shared_fan_out(0, pending_count));
  };
  ASSERT_GT(measure_fraction(0), kMinRateFraction);
  EXPECT_GT(measure_fraction(80), kMinRateFraction);
}

using SaturatedServerUnderLoss = ControlTest;

// The server's queue of about 100 ms is empty for a moment during each RTT probe.
TEST_F(SaturatedServerUnderLoss, ManyClientsSendFewProbes) {
  start_saturating_clients(*this);
  simulation.run_for(3s);
  const double first_probe_count = sum_counter(&Statistics::probes_sent);
  // A datagram holds five calls.
  EXPECT_GT(measure_goodput(0s, 4s), kMinRateFraction * 5 * (1s / 80us));
  const double probe_count = sum_counter(&Statistics::probes_sent) - first_probe_count;
  EXPECT_LT(record_value("probe_fraction", probe_count / workload.sum_counts(&CallStream::ok_count)), 0.02);
}

TEST_F(SaturatedServerUnderLoss, HealthyServerIsNotDeclaredDown) {
  EXPECT_EQ(count_unavailable_calls(get_test_seed()), 0);
}

// The fourth HELLO waits behind three of each other client, for longer than failure_timeout.
TEST_F(SaturatedServerUnderLoss, ClientWhoseFirstHellosAreLostGetsNoFalseVerdict) {
  start_saturating_clients(*this);
  std::map<std::string, int> drop_counts;
  std::deque<CallStream*> streams;
  for (Node* client : std::span(clients).first(10)) {
    drop_counts[client->get_address().to_string()] = 3;
    streams.push_back(&workload.add_stream(client->open_session(*server), {272, 272, {.timeout = 5s}}));
    streams.back()->issue_call();
  }
  simulation.set_send_filter([drop_counts](const Datagram& datagram) mutable {
    return --drop_counts[datagram.source.to_string()] >= 0 ? Verdict::kDrop : Verdict::kForward;
  });
  simulation.run_for(3s);
  for (const CallStream* stream : streams) EXPECT_EQ(stream->ok_count, 1U);
}

using SaturatedServerSeeds = ::testing::TestWithParam<int>;

TEST_P(SaturatedServerSeeds, HealthyServerIsDeclaredDownOnNoSeed) {
  if (kHasSanitizer) GTEST_SKIP() << "too slow, and HealthyServerIsNotDeclaredDown runs the same code";
  EXPECT_EQ(count_unavailable_calls(static_cast<std::uint64_t>(GetParam())), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SaturatedServerSeeds, ::testing::Range(5, 45));
INSTANTIATE_TEST_SUITE_P(FurtherSeeds, SaturatedServerSeeds, ::testing::Values(7002, 7203));

/// Returns the most request datagrams that one burst of 32 calls of 1,000 bytes has in flight at 1% loss.
std::size_t measure_max_burst_datagrams(std::uint32_t credit_count) {
  constexpr std::uint32_t kCallCount = 32;
  constexpr std::uint32_t kRequestBytes = 1000;
  constexpr Duration kLatency = 5ms;
  Star star;
  star.start_server({.latency = kLatency, .faults = kStandardLoss});
  CallStream& stream =
      star.add_client({kRequestBytes, 32}, {.slot_count = kCallCount, .credit_count = credit_count});
  std::size_t datagram_count = 0;
  std::size_t max_count = 0;
  star.simulation.set_send_filter([&](const Datagram& datagram) {
    datagram_count += datagram.bytes.size() > kRequestBytes ? 1 : 0;
    return Verdict::kForward;
  });
  for (int burst = 0; burst < 100; ++burst) {
    datagram_count = 0;
    for (std::uint32_t index = 0; index < kCallCount; ++index) stream.issue_call();
    // No retransmission or probe leaves within the first round trip.
    star.simulation.run_for(kLatency);
    if (burst >= 10) max_count = std::max(max_count, datagram_count);
    star.simulation.run_for(200ms);
  }
  star.simulation.set_send_filter({});
  EXPECT_EQ(star.count_failures(), 0);
  EXPECT_EQ(star.last_client->get_endpoint().get_statistics().shared_credits_in_use, 0U);
  return max_count;
}

TEST(BurstCopies, TakeSharedCredits) {
  EXPECT_EQ(measure_max_burst_datagrams(32), 32U);
  EXPECT_EQ(measure_max_burst_datagrams(40), 40U);
  EXPECT_GT(measure_max_burst_datagrams(0), 50U);
}

class ReorderingWindow : public ::testing::Test {
 protected:
  static constexpr Duration kRtt = 1ms;

  /// Returns how long the first packet waits for its answers after its ack.
  Duration measure_window() {
    recovery.record_packet(detail::TrafficClass::kSmall, 100, now);
    now += kRtt;
    detail::AckHeader ack{};
    ack.largest_acked = 1;
    ack.ack_mask = 1;
    recovery.handle_ack(ack, now, now);
    return recovery.get_loss_time() - now;
  }

  Statistics statistics;
  detail::LinkMeterPort link;
  detail::FlowPair flows{link, 1};
  detail::LossRecovery recovery{kRtt, flows, statistics};
  TimePoint now{1s};
};

TEST_F(ReorderingWindow, CoversTheLagOfRepliesAndLittleMore) {
  for (std::uint64_t highest = 0; highest < 40; highest += 2, now += 300us) {
    recovery.record_reply(highest + 2, highest, now);
    recovery.record_reply(highest + 1, highest + 2, now + 100us);
  }
  EXPECT_THAT(measure_window(), ::testing::AllOf(::testing::Gt(100us), ::testing::Lt(200us)));
  EXPECT_EQ(recovery.get_round_trip_loss_rate(), 0);
}

TEST_F(ReorderingWindow, IsAtMostOneRoundTrip) {
  recovery.record_reply(2, 0, now);
  now += 10 * kRtt;
  recovery.record_reply(4, 2, now);
  recovery.record_reply(1, 4, now);
  EXPECT_EQ(measure_window(), kRtt);
}

/// Eight clients with large requests lose 90% of their datagrams for 4 s, beside 400 sparse clients. Returns
/// how many of their calls fail that start over 100 ms after that.
int count_failures_after_heavy_loss(Duration latency, std::uint64_t seed = get_test_seed()) {
  int failure_count = 0;
  Star star(/*isolated_endpoints=*/true, seed);
  star.start_server({.latency = latency});
  const TimePoint recovery_time = star.simulation.get_time() + 5100ms;
  for (int index = 0; index < 8; ++index) {
    CallStream& calls = star.add_client({100'000, 32});
    calls.result_observer = [&failure_count, recovery_time](TimePoint start_time, const CallResult& result) {
      if (start_time > recovery_time && !result.is_ok()) ++failure_count;
    };
    calls.start_bursts(star.last_client->get_endpoint(), 1, 50ms);
  }
  const std::vector<Node*> lossy_clients = star.clients;
  star.add_open_loop_clients(400, 4000);
  star.simulation.run_for(1s);
  for (const double loss : {0.9, 0.0}) {
    for (const Node* client : lossy_clients)
      star.simulation.set_link(*client, *star.server, {.latency = latency, .faults = {.loss = loss}});
    star.simulation.run_for(4s);
  }
  EXPECT_GT(star.count_failures(), failure_count);
  return failure_count;
}

TEST(HeavyLoss, TransfersBesideManySparseClientsRecoverAtOnce) {
  EXPECT_EQ(count_failures_after_heavy_loss(25us), 0);
}

TEST(HeavyLoss, AckAfterALostReplyIsNoQueueInTheServer) {
  for (const std::uint64_t seed : {6U, 119U})
    EXPECT_EQ(count_failures_after_heavy_loss(25us, seed), 0) << seed;
}

TEST(HeavyLoss, NoTransferFailsShortlyAfterHeavyLoss) {
  EXPECT_EQ(count_failures_after_heavy_loss(25us, /*seed=*/31), 0);
}

}  // namespace
}  // namespace crpc::testing
