// A default session uses more than 32 slots only while its server answers promptly.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class ExtraSlotsTest : public SimulationTest {
 protected:
  void start_server(const SessionOptions& session_options = {}) {
    start_nodes({}, {}, session_options);
    server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
      server->consume_cpu_time(handler_time, 0);
      call.respond(as_bytes(response));
    });
    connect_session();
    initial_failure_count = get_client_statistics().calls_failed;
  }

  /// Returns the most slots in use while the last `observed_count` of `call_count` calls are outstanding.
  std::uint64_t run_burst(std::size_t call_count, std::size_t observed_count = SIZE_MAX) {
    for (std::size_t index = 0; index < call_count; ++index) submit_call(kCustom, "", {.timeout = 10s});
    return wait_for_calls(observed_count);
  }

  std::uint64_t wait_for_calls(std::size_t observed_count) {
    std::uint64_t max_slot_count = 0;
    wait_until([&] {
      const Statistics& statistics = get_client_statistics();
      const std::uint64_t outstanding_count = statistics.slots_in_use + statistics.queued_calls;
      if (outstanding_count <= observed_count)
        max_slot_count = std::max<std::uint64_t>(max_slot_count, statistics.slots_in_use);
      return outstanding_count == 0;
    });
    EXPECT_EQ(get_client_statistics().calls_failed, initial_failure_count);
    return max_slot_count;
  }

  Duration handler_time = 100ns;
  std::string response;
  std::uint64_t initial_failure_count = 0;
};

TEST_F(ExtraSlotsTest, PromptServerGetsEverySlot) {
  start_server();
  EXPECT_EQ(run_burst(10'000), detail::kMaxDefaultSlotCount);
}

TEST_F(ExtraSlotsTest, ExplicitSlotCountIsFixed) {
  start_server({.slot_count = 40});
  EXPECT_EQ(run_burst(2000), 40U);
}

TEST_F(ExtraSlotsTest, BurstOfSlowCallsAfterFastOnesGetsNoExtraSlot) {
  start_server();
  run_burst(2000);
  handler_time = 20us;
  EXPECT_EQ(run_burst(500), detail::kDefaultSlotCount);
}

TEST_F(ExtraSlotsTest, BurstOfLargeResponsesAfterSmallOnesGetsNoExtraSlot) {
  start_server();
  run_burst(2000);
  response = make_payload(20'000);
  EXPECT_EQ(run_burst(200), detail::kDefaultSlotCount);
}

TEST_F(ExtraSlotsTest, ExtraSlotsEndWhenTheServerSlowsDown) {
  start_server();
  for (int index = 0; index < 10'000; ++index) submit_call(kCustom, "", {.timeout = 10s});
  wait_until([&] { return get_client_statistics().slots_in_use > 500; });
  handler_time = 20us;
  EXPECT_EQ(wait_for_calls(5000), detail::kDefaultSlotCount);
}

}  // namespace
}  // namespace crpc::test
