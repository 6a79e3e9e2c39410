#include "core/congestion/link_load.h"
#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// Keeps 7 ms of other traffic in the queue before `server`, except during the RTT probes of its clients.
void schedule_cross_traffic(Simulation& simulation, Node& server) {
  constexpr Duration kProbePeriod = 4096 * detail::kLoadClockTick;
  constexpr Duration kEmptyDuration = 40ms;
  const Duration phase = (server.get_endpoint().get_time().time_since_epoch() + 5ms) % kProbePeriod;
  const Duration target_delay = std::min<Duration>((phase - kEmptyDuration) / 2, 7ms);
  for (Duration delay{}; delay < target_delay;)
    delay = simulation.inject_cross_traffic(server, 1500).value_or(target_delay);
  simulation.schedule_task(100us, [&] { schedule_cross_traffic(simulation, server); });
}

/// Measures 64 sessions of `client_count` clients behind that queue, on a link of 1 Gbit/s.
void measure_behind_cross_traffic(Star& star, std::size_t client_count, double call_rate) {
  star.start_server({}, {.ingress_bits_per_second = 1e9, .ingress_queue_bytes = 1'000'000});
  schedule_cross_traffic(star.simulation, *star.server);
  while (star.clients.size() < client_count) star.clients.push_back(&star.simulation.add_client());
  for (std::size_t index = 0; index < 64; ++index) {
    Node& client = *star.clients[index % client_count];
    star.workload.add_stream(client.open_session(*star.server), {272, 272})
        .start_open_loop(client, call_rate / 64, star.workload.random);
  }
  ASSERT_GT(star.measure_goodput(0s, 300ms), 29'000);
  // The backlog of a pause keeps a flow cwnd-limited until its next RTT probe.
  for (Node* client : star.clients) client->pause();
  star.simulation.run_for(200ms);
  for (Node* client : star.clients) client->resume();
  ASSERT_GT(star.measure_goodput(1500ms, 500ms), 5000);
}

// The calls need 7% of the link. Real CUBIC flows sometimes leave the queue that short in every RTT probe.
TEST(CrossTraffic, SmallCallsSucceedBehindAQueueThatEmptiesDuringRttProbes) {
  Star star(true, 1);
  measure_behind_cross_traffic(star, 1, 31'000);
  EXPECT_EQ(star.count_failures(), 0);
}

TEST(CrossTraffic, IncastSucceedsBehindAQueueThatEmptiesDuringRttProbes) {
  Star star;
  measure_behind_cross_traffic(star, 16, 100'000);
  EXPECT_EQ(star.count_failures(), 0);
}

}  // namespace
}  // namespace crpc::testing
