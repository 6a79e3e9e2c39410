#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

constexpr MethodId kOtherMethod = 2;
constexpr HardwareOptions kGigabitLink{.ingress_bits_per_second = 1e9, .ingress_queue_bytes = 1'000'000};

void register_both_methods(Endpoint& endpoint) {
  register_sized_method(endpoint);
  endpoint.register_method(kOtherMethod, [](ServerCall call) { respond_with_requested_size(call); });
}

/// The parameter is true if the small call is submitted together with the transfer, and false if later.
class SmallCallPriority : public ControlTest, public ::testing::WithParamInterface<bool> {};

// The transfer takes 33 ms.
TEST_P(SmallCallPriority, DoesNotAwaitATransferAfterALargeResponseOfItsMethod) {
  server = &simulation.add_server(register_both_methods, {.hardware = kGigabitLink});
  const Session session = simulation.add_client().open_session(*server);
  CallStream& small_calls = workload.add_stream(session, {64, 64});
  CallStream& large_responses = workload.add_stream(session, {64, 2000});
  CallStream& transfers =
      workload.add_stream(session, {4'000'000, 32, {.priority = Priority::kHigh}, kOtherMethod});
  for (int index = 0; index < 10; ++index) {
    large_responses.issue_call();
    simulation.run_for(10ms);
    transfers.issue_call();
    if (!GetParam()) simulation.run_for(5ms);
    small_calls.issue_call();
    simulation.run_for(100ms);
  }
  EXPECT_EQ(workload.sum_counts(&CallStream::ok_count), 30);
  EXPECT_LT(small_calls.latency.get_quantile(0.99), 5ms);
}

INSTANTIATE_TEST_SUITE_P(, SmallCallPriority, ::testing::Bool());

using FastRequests = ControlTest;

// The link carries about 27 of the 75 responses per second, and all of the requests.
TEST_F(FastRequests, AreIndependentOfAnOverloadOfResponses) {
  constexpr std::size_t kClientCount = 8;
  constexpr HardwareOptions kLink{.ingress_bits_per_second = 250e6, .ingress_queue_bytes = 250'000};
  constexpr Duration kInterval = 3s;
  server = &simulation.add_server(register_both_methods, {.hardware = kLink});
  Node& client = simulation.add_client({.thread_count = kClientCount, .hardware = kLink});
  for (std::size_t index = 0; index < kClientCount; ++index) {
    Endpoint& endpoint = client.get_endpoint(index);
    workload
        .add_stream(endpoint.open_session(server->get_address(), kUnnamedSession),
                    {32, 1'000'000, {.timeout = 500ms}})
        .start_open_loop(endpoint, 75.0 / kClientCount, workload.random);
    workload
        .add_stream(endpoint.open_session(server->get_address(), kUnnamedSession),
                    {80'000, 32, {.timeout = 2s, .priority = Priority::kHigh}, kOtherMethod})
        .start_bursts(endpoint, 1, 160ms);
  }
  workload.measure_interval(2s, kInterval);
  std::uint64_t response_count = 0;
  std::uint64_t failed_request_count = 0;
  for (std::size_t index = 0; index < workload.streams.size(); index += 2) {
    response_count += workload.streams[index].ok_count;
    failed_request_count += workload.streams[index + 1].failure_count;
  }
  EXPECT_EQ(failed_request_count, 0U);
  const double goodput =
      record_value("response_goodput", static_cast<double>(response_count) / (kInterval / 1.0s));
  EXPECT_GT(goodput, 22);
}

}  // namespace
}  // namespace crpc::testing
