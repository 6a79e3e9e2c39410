// A client that was paused reconnects to a restarted server.

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// A restarted server answers a call with a RESET, which the client reads after `pause_duration`. A partition
/// follows. Returns the longest time in milliseconds from its end to a successful call, over four lengths.
double measure_reconnection_ms(Duration pause_duration) {
  constexpr LinkOptions kLink{.latency = 200us};
  Duration max_delay{};
  for (const Duration partition_duration : {2000ms, 2070ms, 2140ms, 2210ms}) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server(kLink);
    CallStream& stream = star.add_client();
    stream.issue_call();
    star.simulation.run_for(10ms);
    star.server->restart();
    stream.issue_call();
    star.simulation.run_for(kLink.latency);
    star.last_client->pause();
    star.simulation.run_for(pause_duration);
    star.simulation.set_default_link({.latency = kLink.latency, .faults = {.loss = 1}});
    star.last_client->resume();
    stream.start_bursts(star.last_client->get_endpoint(), 1, 5ms);
    star.simulation.run_for(partition_duration);
    star.simulation.set_default_link(kLink);
    const std::uint64_t previous_ok_count = stream.ok_count;
    Duration delay{};
    for (; stream.ok_count == previous_ok_count && delay < 2s; delay += 1ms) star.simulation.run_for(1ms);
    max_delay = std::max(max_delay, delay);
  }
  return max_delay / 1.0ms;
}

// The pause must not pass for a queue in the server, which would space the HELLOs.
TEST(Reconnection, PauseOfTheClientDelaysNoLaterHandshake) {
  ASSERT_LT(measure_reconnection_ms(1ms), 100);
  EXPECT_LT(measure_reconnection_ms(1200ms), 100);
}

}  // namespace
}  // namespace crpc::testing
