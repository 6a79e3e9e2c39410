// The admission of a client on a fast link, while clients on slow links read large responses.

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

class SlowReaderAdmission : public ControlTest {
 protected:
  /// Starts 60 clients that each need 4 s for an average response.
  void start_slow_readers(std::size_t memory_bytes, Duration timeout) {
    start_inline_server(0s,
                        {.limits = {.max_message_bytes = 4 << 20, .max_server_memory_bytes = memory_bytes},
                         .hardware = kKernelCosts});
    client_options.hardware.ingress_bits_per_second = 2e6;
    for (std::uint32_t index = 0; index < 60; ++index)
      add_client({32, 200'000 + index * 37 % 60 * 27'000, {.timeout = timeout}}).start_closed_loop(1);
    simulation.run_for(1500ms);
  }
  /// Its link carries 29 responses per second.
  CallStream& start_fast_reader() {
    client_options.hardware.ingress_bits_per_second = 1e9;
    CallStream& calls = add_client({32, 4'000'000, {.timeout = 1s}});
    calls.start_closed_loop(1);
    return calls;
  }
  void expect_full_rate(const CallStream& calls, Duration warmup) {
    workload.measure_interval(warmup, 1s);
    EXPECT_GT(calls.ok_count, 25U);
    EXPECT_EQ(calls.failure_count, 0U);
  }
};

TEST_F(SlowReaderAdmission, SlowReadersLeaveMemoryToAFastOne) {
  start_slow_readers(48 << 20, 60s);
  ASSERT_GT(get_server_statistics().calls_refused, 0U);
  expect_full_rate(start_fast_reader(), 0s);
}

TEST_F(SlowReaderAdmission, RefusalForMemoryDoesNotSubjectAFastReaderToTheirBacklog) {
  start_slow_readers(48 << 20, 5s);
  // Their responses take the rest of the memory.
  client_options.hardware.ingress_bits_per_second = 1e9;
  for (int index = 0; index < 4; ++index) add_client({32, 4'000'000}).issue_call();
  simulation.run_for(1ms);
  const CallStream& calls = start_fast_reader();
  simulation.run_for(10ms);
  ASSERT_GT(calls.failure_count, 0U);
  expect_full_rate(calls, 200ms);
}

TEST_F(SlowReaderAdmission, OneTimeoutDoesNotSubjectAFastReaderToTheirBacklog) {
  start_slow_readers(512 << 20, 5s);
  const CallStream& calls = start_fast_reader();
  simulation.run_for(2s);
  last_client->pause();
  simulation.run_for(1200ms);
  last_client->resume();
  simulation.run_for(10ms);
  ASSERT_GT(calls.failure_count, 0U);
  expect_full_rate(calls, 0s);
}

}  // namespace
}  // namespace crpc::testing
