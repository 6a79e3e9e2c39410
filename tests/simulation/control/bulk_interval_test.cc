#include "core/congestion/bulk_delay_controller.h"
#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// 100 transfers have saturated the server's thread, and all but the idle `last_client` have ended. The
/// parameter is true for large requests, and false for large responses.
class BulkInterval : public ControlTest, public ::testing::WithParamInterface<bool> {
 public:
  static constexpr std::uint32_t kMessageBytes = 1 << 20;

  void SetUp() override {
    start_inline_server(
        0s, {.hardware = {.cpu_per_batch = 5us, .cpu_per_datagram = 3us, .cpu_per_sent_datagram = 3us}});
    for (int index = 0; index < 100; ++index) add_client(make_shape()).start_closed_loop(1);
    simulation.run_for(600ms);
    CallStream& last_stream = workload.streams.back();
    last_stream.stop_calls();
    const std::uint64_t ok_count = last_stream.ok_count;
    ASSERT_TRUE(simulation.run_until([&] { return last_stream.ok_count > ok_count; }));
    for (Node* client : clients) {
      if (client != last_client) client->crash();
    }
  }

  static CallShape make_shape() {
    return {GetParam() ? kMessageBytes : 32, GetParam() ? 32 : kMessageBytes, {.timeout = 10s}};
  }

  /// Returns the milliseconds that one more transfer of `last_client` takes.
  double measure_transfer_time() {
    CallStream& stream = workload.add_stream(last_client->open_session(*server), make_shape());
    const TimePoint start_time = simulation.get_time();
    stream.issue_call();
    EXPECT_TRUE(simulation.run_until([&] { return stream.ok_count == 1; }));
    return record_value("transfer_ms", (simulation.get_time() - start_time) / 1.0ms);
  }
};

TEST_P(BulkInterval, EndsSoonAfterTheOtherTransfers) { EXPECT_LT(measure_transfer_time(), 70); }

TEST_P(BulkInterval, DoesNotDelayALaterTransfer) {
  simulation.run_for(10s);
  EXPECT_LT(measure_transfer_time(), 8);
}

INSTANTIATE_TEST_SUITE_P(Directions, BulkInterval, ::testing::Bool());

// At the longest interval that an ack can state, 1,000 transfers still send 1 GB/s, so their queue persists.
TEST(BulkDelayController, LoneTransferRecoversAfterAMinuteOfIncast) {
  constexpr Duration kMaxStatedInterval = 65'535us;
  detail::BulkDelayController controller;
  TimePoint now{1h};
  const auto record_batch = [&](std::uint64_t connection_id, Duration gap, Duration queue_delay) {
    controller.record_bytes(64'000);
    controller.record_batch(connection_id, queue_delay, now += gap);
  };
  for (std::uint64_t index = 0; now < TimePoint{1h + 1min}; ++index)
    record_batch(index % 1000, kMaxStatedInterval / 1000, 1ms);
  const TimePoint start_time = now;
  for (int index = 0; index < 64; ++index)
    record_batch(0, std::min(controller.get_next_interval({}), kMaxStatedInterval), {});
  EXPECT_LT((now - start_time) / 1.0ms, 100);
}

using SlowReaders = ControlTest;

// Their short batches take over a tenth of the server's thread, and no interval is long enough to slow them.
TEST_F(SlowReaders, DoNotThrottleATransferOnAnotherLink) {
  start_inline_server(0s, {.hardware = {.cpu_per_batch = 25us, .cpu_per_datagram = 1us}});
  Node& slow_host =
      simulation.add_client({.thread_count = 100, .hardware = {.ingress_bits_per_second = 250e6}});
  for (std::size_t index = 0; index < 100; ++index) {
    const Session session =
        slow_host.get_endpoint(index).open_session(server->get_address(), kUnnamedSession);
    workload.add_stream(session, {32, 1 << 20, {.timeout = 60s}}).start_closed_loop(1);
  }
  simulation.run_for(1s);
  client_options.hardware.ingress_bits_per_second = 1e9;
  CallStream& healthy_calls = add_client({32, 1 << 20});
  healthy_calls.start_closed_loop(1);
  simulation.run_for(500ms);
  EXPECT_GT(record_value("ok_count", static_cast<double>(healthy_calls.ok_count)), 25);
}

using LoneTransfer = ControlTest;

TEST_F(LoneTransfer, RegainsItsRateWhenSmallCallsEnd) {
  start_inline_server(0s);
  add_client({1 << 20, 32}).start_closed_loop(1);
  const double initial_goodput = measure_goodput(20ms, 30ms);
  for (int index = 0; index < 100; ++index) add_client().start_closed_loop(1);
  simulation.run_for(50ms);
  ASSERT_GT(server->get_endpoint().get_batch_delay(), 100us);
  for (std::size_t index = 1; index < clients.size(); ++index) clients[index]->crash();
  EXPECT_GT(measure_goodput(50ms, 30ms), 0.8 * initial_goodput);
}

}  // namespace
}  // namespace crpc::testing
