// Flows follow a change of their path, and do not mistake the queue of other transfers for one.

#include "core/congestion/congestion_controller.h"
#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

using detail::AckSample;
using detail::CongestionController;

TEST(PathChange, TransfersKeepTheirRateWhenThePathLengthensSlightly) {
  static constexpr double kMinGoodput = 9000;
  const auto measure_goodput_on_long_path = [](Duration initial_latency) {
    Star star;
    star.start_server({.latency = initial_latency});
    CallStream& stream = star.add_client({10'000, 32});
    stream.start_bursts(star.last_client->get_endpoint(), 1, 100us);
    EXPECT_GT(star.measure_goodput(100ms, 100ms), kMinGoodput);
    star.simulation.set_default_link({.latency = 110us});
    return star.measure_goodput(500ms, 200ms);
  };
  ASSERT_GT(measure_goodput_on_long_path(110us), kMinGoodput);
  EXPECT_GT(measure_goodput_on_long_path(10us), kMinGoodput);
}

// The server still reports the low rates of the earlier senders when the new one loses its first datagram.
TEST(PathChange, BacklogOfANewClientLeavesPromptlyAfterHeavyLossOfOthers) {
  constexpr int kSeedCount = 30;
  constexpr std::uint64_t kCallCount = 500;
  constexpr LinkOptions kLink{.latency = 1ms, .faults = {.loss = 0.03}};
  int slow_seed_count = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    Star star(true, seed);
    star.start_server(kLink);
    for (int index = 0; index < 50; ++index)
      star.add_client({1200, 32, {.timeout = 5s}}).start_closed_loop(4);
    star.simulation.run_for(20ms);
    star.simulation.set_default_link({.latency = kLink.latency, .faults = {.loss = 0.9}});
    star.simulation.run_for(1s);
    star.simulation.set_default_link(kLink);
    for (CallStream& stream : star.workload.streams) stream.stop_calls();
    star.simulation.run_for(100ms);

    CallStream& backlog = star.add_client({1200, 32, {.timeout = 10s}});
    for (std::uint64_t index = 0; index < kCallCount; ++index) backlog.issue_call();
    star.simulation.run_for(200ms);  // Without the heavy loss, the backlog needs about 50 ms.
    if (backlog.ok_count < kCallCount) ++slow_seed_count;
    star.simulation.run_for(5s);
    ASSERT_EQ(backlog.ok_count, kCallCount) << seed;
  }
  Star::record_value("slow_seed_count", slow_seed_count);
  EXPECT_EQ(slow_seed_count, 0);
}

/// Transfers to `server_count` servers share a queue before 1 Gbit/s, and start 20 ms apart. Each server has
/// its own clock and load, so their RTT probes do not coincide. Returns the mean queueing delay of the second
/// half of 2 s.
Duration measure_shared_queue(std::size_t server_count) {
  constexpr Duration kBaseRtt = 20us;
  constexpr Duration kDatagramDuration = 11'200ns;
  constexpr TimePoint kStartTime{1h};
  struct Packet {
    std::size_t flow_index;
    AckSample sample;
  };
  std::vector<CongestionController> flows;
  for (std::uint32_t index = 0; index < server_count; ++index)
    flows.emplace_back(detail::TrafficClass::kBulk, index + 1);
  std::deque<Packet> packets;
  TimePoint idle_time;
  Duration delay_sum{};
  std::int64_t sample_count = 0;
  for (TimePoint now = kStartTime; now < kStartTime + 2s; now += 5us) {
    for (; !packets.empty() && packets.front().sample.now <= now; packets.pop_front()) {
      auto& [index, sample] = packets.front();
      CongestionController& flow = flows[index];
      const auto clock = (now.time_since_epoch() + 1370us * static_cast<int>(index)) / detail::kLoadClockTick;
      sample.load = {flow.get_rate_code(), flow.get_rate_code(), static_cast<std::uint16_t>(clock)};
      sample.max_bytes_in_flight = flow.get_pacer().take_max_bytes_in_flight();
      flow.get_pacer().release_packet(sample.acked_bytes);
      flow.record_ack(sample);
    }
    for (std::size_t index = 0; index < server_count; ++index) {
      detail::Pacer& pacer = flows[index].get_pacer();
      const TimePoint due_time = kStartTime + 20ms * static_cast<int>(index);
      if (pacer.get_free_window() == 0 || now < std::max(due_time, pacer.get_departure_time())) continue;
      idle_time = std::max(idle_time, now) + kDatagramDuration;
      packets.push_back({index,
                         {.send_time = now,
                          .now = idle_time + kBaseRtt,
                          .network_rtt = idle_time + kBaseRtt - now,
                          .base_rtt = kBaseRtt,
                          .acked_bytes = pacer.charge_packet(1340, now),
                          .client_count = 1}});
    }
    if (now < kStartTime + 1s) continue;
    delay_sum += std::max(idle_time, now) - now;
    ++sample_count;
  }
  return delay_sum / sample_count;
}

// The queue target of one transfer is about 70 us of this link.
TEST(PathChange, QueueOfTransfersToOtherServersDoesNotEnlargeItself) {
  for (const int server_count : {2, 3, 4, 8}) {
    const Duration delay = measure_shared_queue(static_cast<std::size_t>(server_count));
    EXPECT_LT(delay, server_count * 80us) << server_count;
  }
}

}  // namespace
}  // namespace crpc::testing
