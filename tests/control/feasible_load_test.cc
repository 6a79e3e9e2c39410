// A server refuses nothing that it could do in time, whatever came before and whatever other clients do.

#include "control/control_fixture.h"
#include "crpc/sleep.h"
#include "crpc/task.h"
#include "crpc/when_all.h"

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
    const auto handle_call = [session = client.open_session(service.get_local_address())](ServerCall call) {
      sync_wait(when_all(sleep_for(session, 5ms)));
      respond_with_requested_size(call);
    };
    service.register_method(kSizedMethod, handle_call, Dispatch::kWorkerPool);
    return nullptr;
  };
  server = &simulation.add_service(start_service, {.worker_thread_count = 4});
  CallStream& stream = add_client();
  stream.start_bursts(last_client->get_endpoint(), 160, GetParam());
  expect_no_failure_after_spike(800);
}

INSTANTIATE_TEST_SUITE_P(, BurstsAfterSpike, ::testing::Values(500ms, 250ms), [](const auto& instance) {
  return "Every" + std::to_string(instance.param / 1ms) + "Ms";
});

using FeasibleLoad = ControlTest;

TEST_F(FeasibleLoad, LateCallsOfOneClientRefuseNoCallOfAnother) {
  constexpr std::uint32_t kSlowRequestBytes = 64;
  server = &simulation.add_server([](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&endpoint](ServerCall call) {
      const Duration delay = call.request().size() == kSlowRequestBytes ? 60ms : 20ms;
      respond_after(endpoint, delay, std::move(call));
    });
  });
  add_open_loop_clients(1, 50, {kSlowRequestBytes, 32, {.timeout = 50ms}});
  CallStream& stream = add_client();
  stream.start_bursts(last_client->get_endpoint(), 200, 500ms);
  simulation.run_for(4900ms);
  EXPECT_GT(workload.streams.front().failure_count, 200U);
  EXPECT_EQ(stream.ok_count, 2000U);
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
