// Sessions offer more large messages than a link or a backend carries.

#include "crpc/retry.h"
#include "crpc/sleep.h"
#include "crpc/when_all.h"
#include "simulation/control/transfer_loads.h"

namespace crpc::testing {
namespace {

class LargeMessageOverload : public ControlTest {
 protected:
  /// The client's link carries 500 Mbit/s.
  Session open_session_on_slow_link() {
    start_server({});
    last_client = &simulation.add_client({.hardware = {.ingress_bits_per_second = 500e6}});
    return last_client->open_session(*server);
  }
  CallStream& start_calls(const Session& session, const CallShape& shape, double calls_per_second) {
    CallStream& stream = workload.add_stream(session, shape);
    stream.start_open_loop(*last_client, calls_per_second, workload.random);
    return stream;
  }
};

// The link carries about 900 responses per second.
TEST_F(LargeMessageOverload, ShortResponsesKeepTheLinkUseful) {
  start_calls(open_session_on_slow_link(), {32, 64 << 10}, 1400);
  EXPECT_GT(measure_goodput(3s, 2s), 700);
}

/// The clients offer 1,300 calls per second. The server's link carries about 440 messages of 64 KiB each way.
double measure_short_transfer_goodput(int client_count, const CallShape& shape) {
  Star star;
  star.start_server({}, {.ingress_bits_per_second = 250e6, .egress_bits_per_second = 250e6});
  star.add_open_loop_clients(client_count, 1300, shape);
  return star.measure_goodput(4s, 2s);
}

TEST_F(LargeMessageOverload, ShortTransfersOfManyConnectionsKeepTheLinkUseful) {
  EXPECT_GT(measure_short_transfer_goodput(40, {64 << 10, 32}), 350);
}

TEST_F(LargeMessageOverload, ShortResponsesOfManyConnectionsKeepTheLinkUseful) {
  EXPECT_GT(measure_short_transfer_goodput(40, {32, 64 << 10}), 350);
  EXPECT_GT(measure_short_transfer_goodput(40, {4 << 10, 64 << 10}), 350);
}

TEST_F(LargeMessageOverload, ShortTransfersInBothDirectionsKeepTheLinkUseful) {
  EXPECT_GT(measure_short_transfer_goodput(40, {64 << 10, 64 << 10}), 350);
}

TEST_F(LargeMessageOverload, ShortTransfersOfHundredsOfConnectionsKeepTheLinkUseful) {
  EXPECT_GT(measure_short_transfer_goodput(200, {64 << 10, 64 << 10}), 220);
}

// The server's link carries about 960 of the responses per second.
TEST(ShortResponses, ShortResponsesWithShortTimeoutsKeepTheLinkUseful) {
  const auto measure_with_rate = [](double calls_per_second) {
    Star star;
    star.start_server({.latency = 5ms}, {.ingress_bits_per_second = 250e6, .egress_bits_per_second = 250e6});
    star.add_open_loop_clients(40, calls_per_second, {32, 30'000, {.timeout = 100ms}});
    return star.measure_goodput(1s, 1s);
  };
  ASSERT_GT(measure_with_rate(800), 700);
  const double goodput = measure_with_rate(4800);
  EXPECT_GT(goodput, 480);
}

// The same overload, with the target of 80% of the link's 960 calls/s.
TEST(ShortResponses, ShortResponsesOnALongPathFillAnOverloadedLink) {
  Star star;
  star.start_server({.latency = 5ms}, {.ingress_bits_per_second = 250e6, .egress_bits_per_second = 250e6});
  star.add_open_loop_clients(40, 4800, {32, 30'000, {.timeout = 100ms}});
  EXPECT_GT(star.measure_goodput(1s, 1s), 0.8 * 960);
}

/// One client makes 2,000 small calls per second beside the calls of `start_large_calls`, on a link of
/// 250 Mbit/s. Returns how many small calls fail in 3 s.
double count_small_call_failures(MethodId small_method, Duration timeout,
                                 const std::function<void(Star&)>& start_large_calls) {
  Star star;
  star.server = &star.simulation.add_server(
      [](Endpoint& endpoint) {
        register_sized_method(endpoint);
        endpoint.register_method(kSizedMethod + 1,
                                 [](ServerCall call) { respond_with_requested_size(call); });
      },
      {.hardware = {.egress_bits_per_second = 250e6}});
  start_large_calls(star);
  CallStream& small_calls = star.workload.add_stream(star.last_client->open_session(*star.server),
                                                     {128, 256, {.timeout = timeout}, small_method});
  small_calls.start_open_loop(*star.last_client, 2000, star.workload.random);
  star.workload.measure_interval(2s, 3s);
  return Star::record_value("small_failure_count", static_cast<double>(small_calls.failure_count));
}

// The link carries about 440 responses of 64 KiB per second.
TEST(MixedResponses, OverloadOfShortResponsesFailsNoSmallCallOfTheirMethod) {
  const auto start_large_calls = [](Star& star) {
    star.add_open_loop_clients(1, 600, {32, 64 << 10, {.timeout = 100ms}});
  };
  EXPECT_EQ(count_small_call_failures(kSizedMethod, 100ms, start_large_calls), 0);
}

// The link carries about 440 responses of 64 KiB per second.
TEST(MixedResponses, OneEarlierSmallResponseKeepsTheGoodputOfShortResponses) {
  const auto measure_after_response = [](std::uint32_t response_bytes) {
    Star star(/*isolated_endpoints=*/true);
    star.start_server({}, {.egress_bits_per_second = 250e6});
    CallStream& calls = star.add_client({32, 64 << 10, {.timeout = 100ms}});
    calls.issue_call();
    star.simulation.run_for(200ms);
    star.workload.add_stream(star.last_client->open_session(*star.server), {32, response_bytes}).issue_call();
    star.simulation.run_for(1s);
    calls.start_open_loop(*star.last_client, 900, star.workload.random);
    return star.measure_goodput(1s, 4s);
  };
  ASSERT_GT(measure_after_response(64 << 10), 250);
  const double goodput = measure_after_response(256);
  EXPECT_GT(goodput, 250);
}

// The link carries about seven responses of 4 MiB per second.
TEST(MixedResponses, OverloadOfLongResponsesFailsNoSmallCallOfTheirMethod) {
  const auto start_large_calls = [](Star& star) { star.add_client({32, 4 << 20}).start_closed_loop(8); };
  ASSERT_EQ(count_small_call_failures(kSizedMethod + 1, 1s, start_large_calls), 0);
  const double failure_count = count_small_call_failures(kSizedMethod, 1s, start_large_calls);
  EXPECT_EQ(failure_count, 0);
}

// A request of 1,600 bytes is a transfer at an MTU of 1,500, but is within kMaxSmallMessageBytes.
TEST(MixedResponses, RefusedResponsesDelayNoRequestOfTwoDatagrams) {
  const auto count_failures_with_size = [](std::uint32_t request_bytes) {
    constexpr MethodId kOtherMethod = kSizedMethod + 1;
    Star star(/*isolated_endpoints=*/true);
    star.server = &star.simulation.add_server(
        [](Endpoint& endpoint) {
          register_sized_method(endpoint);
          endpoint.register_method(kOtherMethod, [](ServerCall call) { respond_with_requested_size(call); });
        },
        {.hardware = {.egress_bits_per_second = 250e6}});
    star.add_client({32, 4 << 20}).start_closed_loop(8);
    CallStream& calls = star.workload.add_stream(star.last_client->open_session(*star.server),
                                                 {request_bytes, 32, {.timeout = 50ms}, kOtherMethod});
    calls.start_open_loop(*star.last_client, 500, star.workload.random);
    star.workload.measure_interval(2s, 3s);
    return Star::record_value("failure_count", static_cast<double>(calls.failure_count));
  };
  ASSERT_EQ(count_failures_with_size(1200), 0);
  ASSERT_EQ(count_failures_with_size(2100), 0);
  const double failure_count = count_failures_with_size(1600);
  EXPECT_EQ(failure_count, 0);
}

// Four workers finish 1,333 calls per second, and 250 Mbit/s carries about 900 of the responses.
TEST(TransferShedding, OverloadedWorkersBehindASlowerLinkRunNoLateCall) {
  const auto count_late_calls = [](double bits_per_second) {
    int late_count = 0;
    Star star(/*isolated_endpoints=*/false);
    const auto start_service = [](Server& service, Client& client) {
      const auto handle_call =
          [session = client.open_session(service.get_local_address(), kUnnamedSession)](ServerCall call) {
            sync_wait(when_all(sleep_for(session, 3ms)));
            respond_with_requested_size(call);
          };
      service.register_method(kSizedMethod, handle_call, Dispatch::kWorkerPool);
      return nullptr;
    };
    star.server = &star.simulation.add_service(
        start_service, {.worker_thread_count = 4, .service_name = ServiceName::make_unnamed()}, {},
        {.egress_bits_per_second = bits_per_second, .egress_queue_bytes = 256 << 10});
    CallStream& calls = star.add_client({32, 32'000, {.timeout = 200ms}});
    calls.start_open_loop(*star.last_client, 1600, star.workload.random);
    star.simulation.run_for(1500ms);
    calls.result_observer = [&late_count](TimePoint, const CallResult& result) {
      if (result.status == Status::kTimeout && result.execution == Execution::kExecuted) ++late_count;
    };
    star.simulation.run_for(3s);
    return Star::record_value("late_count", late_count);
  };
  ASSERT_EQ(count_late_calls(500e6), 0);
  EXPECT_LT(count_late_calls(250e6), 30);
}

// The link carries 14 responses per second. Each attempt of a retrying session awaits its resolution.
TEST_F(LargeMessageOverload, RetryingSessionRecoversAfterASpike) {
  const Session session = make_retrying_session(open_session_on_slow_link());
  start_calls(session, {32, 4'000'000}, 10);
  simulation.run_for(1s);
  CallStream& spike = start_calls(session, {32, 4'000'000}, 50);
  simulation.run_for(2s);
  spike.stop_calls();
  EXPECT_GT(measure_goodput(2s, 4s), 5);
}

TEST_F(LargeMessageOverload, RetryingSessionKeepsTheLinkUseful) {
  start_calls(make_retrying_session(open_session_on_slow_link()), {32, 4'000'000}, 60);
  EXPECT_GT(measure_goodput(4s, 4s), 8);
}

// The server's link carries about 29 of the requests per second.
TEST_F(LargeMessageOverload, LoneClientKeepsItsGoodputInAnOverloadOfRequests) {
  const auto measure_with_period = [](Duration period) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({}, {.ingress_bits_per_second = 1e9});
    CallStream& calls = star.add_client({4'000'000, 64});
    calls.start_bursts(star.last_client->get_endpoint(), 1, period);
    return star.measure_goodput(4s, 4s);
  };
  ASSERT_GT(measure_with_period(40ms), 24);
  const double goodput = measure_with_period(22ms);
  EXPECT_GT(goodput, 15);
}

// The 16 requests without a deadline stand for a backlogged stream. The link carries 29 requests per second.
TEST(TransferShedding, OverloadOfRequestsBesideABacklogLeavesFewUnknown) {
  const auto count_unknown_calls = [](std::size_t backlog_count) {
    Star star;
    star.start_server({}, {.ingress_bits_per_second = 100e6});
    star.add_client({400'000, 64, {.timeout = Duration::max()}}).start_closed_loop(backlog_count);
    CallStream& calls = star.workload.add_stream(star.last_client->open_session(*star.server), {400'000, 64});
    calls.start_open_loop(*star.last_client, 45, star.workload.random);
    star.workload.measure_interval(6s, 8s);
    return calls.unknown_count;
  };
  ASSERT_LT(count_unknown_calls(0), 10U);
  const auto unknown_count = count_unknown_calls(16);
  EXPECT_LT(unknown_count, 10U);
}

// A burst needs about 700 ms of the server's link.
TEST_F(LargeMessageOverload, FeasibleBurstsOfRequestsFailNoCallAfterAnOverload) {
  start_server({}, {.ingress_bits_per_second = 100e6});
  CallStream& spike = add_client({800'000, 64});
  spike.start_bursts(last_client->get_endpoint(), 1, 30ms);
  const Session session = last_client->open_session(*server);
  workload.add_stream(session, {800'000, 64}).start_bursts(last_client->get_endpoint(), 10, 950ms);
  workload.add_stream(session, {80'000, 64}).start_bursts(last_client->get_endpoint(), 1, 200ms);
  simulation.run_for(3s);
  ASSERT_GT(count_failures(), 0);
  spike.stop_calls();
  workload.measure_interval(4s, 4s);
  EXPECT_EQ(count_failures(), 0);
}

// The 16 requests without a deadline, as those of a backlogged stream, need about 600 ms of the link.
TEST(OverloadEnd, RequestsBesideABacklogSucceedAgainAfterAStall) {
  const auto count_failures = [](Duration pause_duration) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({}, {.ingress_bits_per_second = 100e6});
    star.add_client({450'000, 64, {.timeout = Duration::max()}}).start_closed_loop(16);
    CallStream& calls = star.workload.add_stream(star.last_client->open_session(*star.server), {100'000, 64});
    calls.start_bursts(star.last_client->get_endpoint(), 1, 50ms);
    star.simulation.run_for(2s);
    star.server->pause();
    star.simulation.run_for(pause_duration);
    star.server->resume();
    star.workload.measure_interval(10s, 4s);
    return calls.failure_count;
  };
  ASSERT_EQ(count_failures(1ms), 0U);
  const auto failure_count = count_failures(600ms);
  EXPECT_EQ(failure_count, 0U);
}

// The uploads need about 3.5 s of the server's link, and the other requests time out behind them.
TEST_F(LargeMessageOverload, RequestsWithShortTimeoutsDoNotShedFeasibleUploads) {
  start_server({}, {.ingress_bits_per_second = 100e6});
  CallStream& uploads = add_client({4'000'000, 64, {.timeout = 5s}});
  for (int count = 0; count < 10; ++count) uploads.issue_call();
  workload.add_stream(last_client->open_session(*server), {100'000, 64, {.timeout = 100ms}})
      .start_bursts(last_client->get_endpoint(), 1, 20ms);
  simulation.run_for(5s);
  EXPECT_EQ(uploads.ok_count, 10U);
}

TEST_F(LargeMessageOverload, ResponsesOfLaterCallsDoNotStarveARequest) {
  start_server({}, {.ingress_bits_per_second = 100e6, .egress_bits_per_second = 100e6});
  add_client({32, 200'000}).start_closed_loop(4);
  simulation.run_for(500ms);
  CallStream& upload = workload.add_stream(last_client->open_session(*server), {4'000'000, 64});
  upload.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(upload.ok_count, 1U);
}

// A burst needs about 750 ms of the server's link.
TEST(TransferShedding, LateRequestsOfALowPriorityShedNoneOfAHighPriority) {
  const auto count_failures = [](Duration low_priority_period) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({}, {.ingress_bits_per_second = 100e6});
    CallStream& bursts = star.add_client({800'000, 64, {.priority = Priority::kHigh}});
    bursts.start_bursts(star.last_client->get_endpoint(), 11, 1375ms);
    const Session session = star.last_client->open_session(*star.server);
    star.workload.add_stream(session, {400'000, 64, {.priority = Priority::kLow}})
        .start_bursts(star.last_client->get_endpoint(), 1, low_priority_period);
    star.workload.measure_interval(4s, 12s);
    return bursts.failure_count;
  };
  ASSERT_EQ(count_failures(1s), 0U);
  EXPECT_LT(count_failures(22ms), 7U);
}

// A burst needs about 3.7 s of the server's link.
TEST(TransferShedding, LateRequestsWithShortTimeoutsShedNoneWithALongTimeout) {
  Star star(/*isolated_endpoints=*/true, /*seed=*/1);
  star.start_server({}, {.ingress_bits_per_second = 100e6});
  CallStream& bursts = star.add_client({4'000'000, 64, {.timeout = 5s}});
  bursts.start_bursts(star.last_client->get_endpoint(), 11, 6s);
  const Session session = star.last_client->open_session(*star.server);
  star.workload.add_stream(session, {100'000, 64, {.timeout = 100ms}})
      .start_bursts(star.last_client->get_endpoint(), 1, 40ms);
  star.workload.add_stream(session, {100'000, 64, {.timeout = 5s}})
      .start_bursts(star.last_client->get_endpoint(), 1, 330ms);
  star.workload.measure_interval(6s, 12s);
  EXPECT_EQ(bursts.failure_count, 0U);
}

// A burst needs about 700 ms of the server's link, and further requests of its priority arrive meanwhile.
TEST(TransferShedding, LateRequestsOfALowPriorityShedNoneOfSeveralHighPriorityFlows) {
  const auto count_failures = [](Duration low_priority_period) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({}, {.ingress_bits_per_second = 250e6});
    CallStream& bursts = star.add_client({2'000'000, 64, {.priority = Priority::kHigh}});
    Endpoint& endpoint = star.last_client->get_endpoint();
    bursts.start_bursts(endpoint, 10, 1s);
    star.workload
        .add_stream(star.last_client->open_session(*star.server), {200'000, 64, {.priority = Priority::kLow}})
        .start_bursts(endpoint, 1, low_priority_period);
    star.workload
        .add_stream(star.last_client->open_session(*star.server),
                    {100'000, 64, {.priority = Priority::kHigh}})
        .start_bursts(endpoint, 1, 200ms);
    star.workload.measure_interval(2s, 8s);
    return Star::record_value("failure_count", static_cast<double>(bursts.failure_count));
  };
  ASSERT_EQ(count_failures(100ms), 0);
  const double failure_count = count_failures(10ms);
  EXPECT_EQ(failure_count, 0);
}

// The link carries about 72 of the uploads in 5 s.
TEST(TransferShedding, RequestsWithShortTimeoutsKeepTheGoodputOfOverloadedUploads) {
  const auto count_uploads = [](bool has_short_timeouts) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({}, {.ingress_bits_per_second = 250e6});
    CallStream& uploads = star.add_client({2'000'000, 64});
    uploads.start_open_loop(*star.last_client, 30, star.workload.random);
    if (has_short_timeouts) {
      star.workload
          .add_stream(star.last_client->open_session(*star.server), {100'000, 64, {.timeout = 100ms}})
          .start_open_loop(*star.last_client, 20, star.workload.random);
    }
    star.workload.measure_interval(3s, 5s);
    return Star::record_value("ok_count", static_cast<double>(uploads.ok_count));
  };
  ASSERT_GT(count_uploads(false), 40);
  const double ok_count = count_uploads(true);
  EXPECT_GT(ok_count, 40);
}

// The link carries about 480 of the requests per second.
TEST(TransferShedding, SteadyOverloadOfShortRequestsLeavesFewUnknown) {
  Star star(/*isolated_endpoints=*/true, /*seed=*/1);
  star.start_server({}, {.ingress_bits_per_second = 250e6});
  CallStream& calls = star.add_client({60'000, 64, {.timeout = 200ms}});
  calls.start_open_loop(*star.last_client, 800, star.workload.random);
  star.workload.measure_interval(2s, 3s);
  ASSERT_GT(calls.ok_count, 1000U);
  const double unknown_count = Star::record_value("unknown_count", static_cast<double>(calls.unknown_count));
  EXPECT_LT(unknown_count, 24);
}

// The backend finishes 20 calls per second.
TEST_F(LargeMessageOverload, DeferredMethodKeepsItsGoodputWithLongRequests) {
  TimePoint idle_time;
  server = &simulation.add_server([&idle_time](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&endpoint, &idle_time](ServerCall call) {
      idle_time = std::max(idle_time, endpoint.get_time()) + 50ms;
      respond_after(endpoint, idle_time - endpoint.get_time(), std::move(call));
    });
  });
  add_open_loop_clients(1, 100, {1'000'000, 32});
  EXPECT_GT(measure_goodput(5s, 4s), 14);
}

// Each of the 70 small calls needs about a third of its timeout.
TEST(OverloadEnd, LateResponsesWithShortTimeoutsRefuseNoCallOfAnotherClient) {
  const auto count_failures = [](std::uint32_t response_bytes) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_inline_server(5ms);
    star.server->get_endpoint().register_method(kSizedMethod + 1,
                                                [](ServerCall call) { respond_with_requested_size(call); });
    for (int index = 0; index < 70; ++index) star.add_client().start_closed_loop(1);
    star.simulation.run_for(1s);
    const CallOptions options{.timeout = 450ms, .on_resolution = [](const CallResult&) {}};
    std::vector<CallStream*> downloads;
    for (int index = 0; index < 4; ++index) {
      downloads.push_back(&star.add_client({32, response_bytes, options, kSizedMethod + 1}));
      downloads.back()->start_bursts(star.last_client->get_endpoint(), 1, 125ms);
    }
    star.simulation.run_for(3s);
    for (CallStream* stream : downloads) stream->stop_calls();
    star.workload.measure_interval(12s, 4s);
    return star.count_failures();
  };
  ASSERT_EQ(count_failures(32), 0);
  const double failure_count = count_failures(4'000'000);
  EXPECT_EQ(failure_count, 0);
}

/// A burst of 200 deferred calls with large requests and responses shares a session with small calls.
class DeferredBurst : public LargeMessageOverload {
 protected:
  static constexpr MethodId kDeferredMethod = kSizedMethod + 1;

  void SetUp() override {
    const Session session = open_session_on_slow_link();
    server->get_endpoint().register_method(kDeferredMethod, [this](ServerCall call) {
      respond_after(server->get_endpoint(), 200ms, std::move(call));
    });
    small_calls = &start_calls(session, {32, 32, {.timeout = 100ms}}, 1000);
    burst = &workload.add_stream(session, {3000, 200'000, {.timeout = 10s}, kDeferredMethod});
    for (int count = 0; count < 200; ++count) burst->issue_call();
  }

  const CallStream* small_calls = nullptr;
  CallStream* burst = nullptr;
};

TEST_F(DeferredBurst, ResponsesOfDeferredCallsLeaveSlotsToSmallCalls) {
  simulation.run_for(2700ms);
  EXPECT_EQ(burst->ok_count, 200U);
  simulation.run_for(2300ms);
  EXPECT_EQ(small_calls->failure_count, 0U);
}

TEST_F(DeferredBurst, BurstOfDeferredLargeRequestsRunsConcurrently) {
  simulation.run_for(2s);
  EXPECT_EQ(burst->ok_count, 200U);
}

// The server's link carries about 29 of the requests per second.
TEST_F(LargeMessageOverload, ResponsesDoNotWaitBehindAnOverloadOfRequests) {
  const auto measure_with_responses = [](std::uint32_t response_bytes) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({}, {.ingress_bits_per_second = 250e6});
    star.add_open_loop_clients(4, 100, {1'000'000, response_bytes});
    return star.measure_goodput(4s, 8s);
  };
  ASSERT_GT(measure_with_responses(64), 18);
  EXPECT_GT(measure_with_responses(200'000), 18);
}

// The server's link carries about 29 of the requests per second.
TEST_F(LargeMessageOverload, ResponsesDoNotWaitBehindAStartedRequest) {
  const auto measure_with_responses = [](std::uint32_t response_bytes) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({}, {.ingress_bits_per_second = 250e6});
    for (int count = 0; count < 4; ++count) {
      CallStream& calls = star.add_client({1'000'000, response_bytes});
      calls.start_bursts(star.last_client->get_endpoint(), 1, 40ms);
    }
    return star.measure_goodput(4s, 8s);
  };
  ASSERT_GT(measure_with_responses(64), 8);
  const double goodput = measure_with_responses(200'000);
  EXPECT_GT(goodput, 8);
}

TEST_F(LargeMessageOverload, EquallyLargeResponsesDoNotWaitBehindAnOverloadOfRequests) {
  Star star(/*isolated_endpoints=*/true, /*seed=*/1);
  star.start_server({}, {.ingress_bits_per_second = 250e6});
  star.add_open_loop_clients(4, 100, {1'000'000, 1'000'000});
  const double goodput = star.measure_goodput(4s, 8s);
  ASSERT_GT(star.count_failures(), 0);
  EXPECT_GT(goodput, 18);
}

// The server's link carries about 29 of the responses per second.
TEST_F(LargeMessageOverload, OverloadOfResponsesLeavesFewEquallyLargeRequestsUnknown) {
  Star star(/*isolated_endpoints=*/true, /*seed=*/1);
  star.start_server({}, {.egress_bits_per_second = 250e6});
  star.add_open_loop_clients(2, 60, {1'000'000, 1'000'000});
  ASSERT_GT(star.measure_goodput(2s, 10s), 10);
  EXPECT_LT(star.compute_unknown_ratio(), 0.05);
}

TEST(SharedLinkOverload, DozensOfClientsWithOverloaded4MegabyteResponsesKeepTheLinkUseful) {
  ASSERT_GT(measure_link_fraction_of_large_responses(4), 0.75);
  EXPECT_GT(measure_link_fraction_of_large_responses(80), 0.75);
}

}  // namespace
}  // namespace crpc::testing
