// A server refuses nothing that it could do in time, whatever came before and whatever other clients do.

#include "crpc/sleep.h"
#include "crpc/task.h"
#include "crpc/when_all.h"
#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// The parameter is the period of bursts that take 200 ms each.
class BurstsAfterSpike : public ControlTest, public ::testing::WithParamInterface<Duration> {
 public:
  BurstsAfterSpike() : ControlTest(false) {}

  /// Offers three times `capacity`, in calls per second, for 1.5 s beside the existing streams.
  void expect_no_failure_after_spike(double capacity) {
    const std::size_t stream_count = workload.streams.size();
    workload.measure_interval(0s, 1s);
    ASSERT_EQ(count_failures(), 0);
    add_open_loop_clients(10, 3 * capacity);
    workload.measure_interval(0s, 1500ms);
    ASSERT_GT(count_failures(), 0);
    for (std::size_t index = stream_count; index < workload.streams.size(); ++index)
      workload.streams[index].stop_calls();
    EXPECT_GT(measure_goodput(2s, 3s), 0.9 * capacity * (200ms / (1.0 * GetParam())));
    EXPECT_EQ(count_failures(), 0);
  }
};

TEST_P(BurstsAfterSpike, SucceedInTheSocket) {
  start_inline_server(1ms);
  for (int index = 0; index < 200; ++index) {
    CallStream& stream = add_client();
    stream.start_bursts(last_client->get_endpoint(), 1, GetParam());
  }
  expect_no_failure_after_spike(1000);
}

TEST_P(BurstsAfterSpike, SucceedInTheWorkerPool) {
  const auto start_service = [](Server& service, Client& client) {
    const auto handle_call =
        [session = client.open_session(service.get_local_address(), kUnnamedSession)](ServerCall call) {
          sync_wait(when_all(sleep_for(session, 5ms)));
          respond_with_requested_size(call);
        };
    service.register_method(kSizedMethod, handle_call, Dispatch::kWorkerPool);
    return nullptr;
  };
  server = &simulation.add_service(start_service,
                                   {.worker_thread_count = 4, .service_name = ServiceName::make_unnamed()});
  CallStream& stream = add_client();
  stream.start_bursts(last_client->get_endpoint(), 160, GetParam());
  expect_no_failure_after_spike(800);
}

INSTANTIATE_TEST_SUITE_P(, BurstsAfterSpike, ::testing::Values(500ms, 250ms), [](const auto& instance) {
  return "Every" + std::to_string(instance.param / 1ms) + "Ms";
});

/// One client's calls take a fifth longer than `late_timeout`. Another makes 2,000 calls of 20 ms in
/// bursts. Returns how many of those succeed.
std::uint64_t count_successes_beside_late_client(Star& star, Duration late_timeout, Duration burst_period) {
  constexpr std::uint32_t kSlowRequestBytes = 64;
  star.server = &star.simulation.add_server([=](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&endpoint, late_timeout](ServerCall call) {
      const Duration delay = call.request().size() == kSlowRequestBytes ? late_timeout * 6 / 5 : 20ms;
      respond_after(endpoint, delay, std::move(call));
    });
  });
  star.add_open_loop_clients(1, 50, {kSlowRequestBytes, 32, {.timeout = late_timeout}});
  CallStream& stream = star.add_client();
  stream.start_bursts(star.last_client->get_endpoint(), 200, burst_period);
  star.simulation.run_for(10 * burst_period - 100ms);
  return stream.ok_count;
}

using FeasibleLoad = ControlTest;

TEST_F(FeasibleLoad, LateCallsOfOneClientRefuseNoCallOfAnother) {
  EXPECT_EQ(count_successes_beside_late_client(*this, 50ms, 500ms), 2000U);
  EXPECT_GT(workload.streams.front().failure_count, 200U);
}

TEST_F(FeasibleLoad, LongLateCallsOfOneClientRefuseNoCallOfAnother) {
  EXPECT_EQ(count_successes_beside_late_client(*this, 500ms, 1s), 2000U);
  EXPECT_EQ(workload.streams.back().unknown_count, 0U);
}

TEST_F(FeasibleLoad, SharedQueueLimitsTheCallsOfEachTimeout) {
  TimePoint idle_time;
  server = &simulation.add_server([&idle_time](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&endpoint, &idle_time](ServerCall call) {
      idle_time = std::max(idle_time, endpoint.get_time()) + 2ms;
      respond_after(endpoint, idle_time - endpoint.get_time(), std::move(call));
    });
  });
  // The backend finishes 500 calls per second.
  for (const Duration timeout : {500ms, 1000ms}) {
    add_open_loop_clients(4, 1000, {64, 32, {.timeout = timeout}});
    EXPECT_GT(measure_goodput(4s, 4s), 450);
  }
}

TEST(LateClient, LateCallsWithTheSameTimeoutRefuseNoCallOfAnotherClient) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Star star(/*isolated_endpoints=*/true, seed);
    EXPECT_EQ(count_successes_beside_late_client(star, 1s, 1s), 2000U) << "seed " << seed;
    EXPECT_EQ(star.workload.streams.back().unknown_count, 0U) << "seed " << seed;
  }
}

// A burst needs about 700 ms of the server's link, and exceeds the slots of its session.
TEST(OverloadEnd, FeasibleBurstsOfOneSessionSucceedAgainAfterASpike) {
  const auto count_failures = [](double spike_calls_per_second, bool shares_session) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({}, {.ingress_bits_per_second = 100e6});
    star.add_client();
    const Session session = star.last_client->open_session(*star.server);
    star.workload.add_stream(session, {40'000, 32})
        .start_bursts(star.last_client->get_endpoint(), 200, 900ms);
    star.simulation.run_for(1s);
    CallStream& spike = star.workload.add_stream(
        shares_session ? session : star.last_client->open_session(*star.server), {40'000, 32});
    spike.start_open_loop(*star.last_client, spike_calls_per_second, star.workload.random);
    star.simulation.run_for(1500ms);
    spike.stop_calls();
    star.workload.measure_interval(5s, 3s);
    return star.count_failures();
  };
  for (const bool shares_session : {true, false}) {
    ASSERT_EQ(count_failures(10, shares_session), 0);
    EXPECT_EQ(count_failures(600, shares_session), 0) << shares_session;
  }
}

// As above, but a deferred call keeps the session from becoming empty between the bursts.
TEST(OverloadEnd, LongCallDoesNotProlongTheOverloadOfItsSession) {
  constexpr MethodId kLongMethod = kSizedMethod + 1;
  const auto count_failures = [](bool shares_session) {
    Star star;
    star.start_server({}, {.ingress_bits_per_second = 100e6});
    Endpoint& server = star.server->get_endpoint();
    server.register_method(kLongMethod,
                           [&server](ServerCall call) { respond_after(server, 20s, std::move(call)); });
    star.add_client();
    const Session session = star.last_client->open_session(*star.server);
    star.workload
        .add_stream(shares_session ? session : star.last_client->open_session(*star.server),
                    {32, 32, {.timeout = 30s}, kLongMethod})
        .issue_call();
    star.workload.add_stream(session, {40'000, 32})
        .start_bursts(star.last_client->get_endpoint(), 200, 900ms);
    star.simulation.run_for(1s);
    CallStream& spike = star.workload.add_stream(session, {40'000, 32});
    spike.start_open_loop(*star.last_client, 600, star.workload.random);
    star.simulation.run_for(1500ms);
    spike.stop_calls();
    star.workload.measure_interval(5s, 3s);
    return star.count_failures();
  };
  ASSERT_EQ(count_failures(false), 0);
  const auto failure_count = count_failures(true);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(FeasibleLoad, FastMethodDoesNotEndTheLimitOfAnOverloadedOne) {
  constexpr MethodId kFastMethod = kSizedMethod + 1;
  TimePoint idle_time;
  server = &simulation.add_server([&idle_time](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&endpoint, &idle_time](ServerCall call) {
      idle_time = std::max(idle_time, endpoint.get_time()) + 2ms;
      respond_after(endpoint, idle_time - endpoint.get_time(), std::move(call));
    });
    endpoint.register_method(
        kFastMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 10us, std::move(call)); });
  });
  add_open_loop_clients(1, 1000, {64, 32, {.timeout = 200ms}});
  const Session fast_session = last_client->open_session(*server);
  const auto run_with_fast_calls = [&](int call_count) {
    for (int index = 0; index < call_count; ++index) {
      fast_session.call(kFastMethod, Buffer::copy_from(std::array<std::byte, 16>{}), {},
                        [](const CallResult&) {});
      simulation.run_for(500us);
    }
  };
  run_with_fast_calls(2000);
  const std::uint64_t first_ok_count = workload.streams.front().ok_count;
  run_with_fast_calls(4000);
  // The backend finishes 1,000 calls in those 2 s.
  EXPECT_GT(workload.streams.front().ok_count - first_ok_count, 900U);
}

// A burst needs 700 ms of the server's thread.
TEST(OverloadScope, LateCallsWithShortTimeoutsShedNoFeasibleBurstOfTheirSession) {
  const auto count_failures = [](Duration other_timeout) {
    Star star;
    star.start_inline_server(1ms);
    star.add_client();
    Endpoint& endpoint = star.last_client->get_endpoint();
    const Session session = star.last_client->open_session(*star.server);
    CallStream& bursts = star.workload.add_stream(session, {});
    bursts.start_bursts(endpoint, 700, 3s);
    star.workload.add_stream(session, {32, 32, {.timeout = other_timeout}}).start_bursts(endpoint, 1, 20ms);
    star.simulation.run_for(5s);
    return bursts.failure_count;
  };
  ASSERT_EQ(count_failures(1s), 0U);
  const std::uint64_t failure_count = count_failures(100ms);
  EXPECT_EQ(failure_count, 0U);
}

TEST_F(FeasibleLoad, OnlyTransferOfAServerSurvivesASlowStart) {
  start_server({}, {.ingress_bits_per_second = 4e6});
  CallStream& stream = add_client({4 << 20, 32, {.timeout = 5s}});
  stream.issue_call();
  simulation.run_for(2500ms);
  server->set_ingress_rate(1e9);
  simulation.run_for(1s);
  EXPECT_EQ(stream.ok_count, 1U);
}

}  // namespace
}  // namespace crpc::testing
