#include <deque>
#include <map>

#include "core/admission/postponed_queue.h"
#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

using detail::PostponedQueue;

using Overtaking = ControlTest;

// If some counted as sparse flows, their round trips would alternate between short and long, and cause
// probes.
TEST_F(Overtaking, SparesEqualClientsWhoseCostIsInSystemCalls) {
  start_inline_server(0s, {.hardware = {.cpu_per_batch = 1us, .cpu_per_sent_batch = 12us}});
  for (int index = 0; index < 3000; ++index) add_client().start_closed_loop(1);
  simulation.run_for(1500ms);
  const double first_probe_count = sum_counter(&Statistics::probes_sent);
  EXPECT_GT(measure_goodput(0s, 500ms), 0.95 * (1s / 13us));
  EXPECT_LT(record_value("probes", sum_counter(&Statistics::probes_sent) - first_probe_count), 400);
}

// Refused clients must not return faster than the server can refuse them again.
TEST_F(Overtaking, DoesNotProlongAStallDuringOverload) {
  simulation.set_default_link({.faults = kStandardLoss});
  start_inline_server(10us, {.hardware = {.cpu_per_batch = 2us, .cpu_per_sent_batch = 12us}});
  add_open_loop_clients(200, 190'000, {272, 272, {.timeout = 3ms}});
  simulation.run_for(300ms);
  server->pause();
  simulation.run_for(20ms);
  server->resume();
  const TimePoint resume_time = simulation.get_time();
  const std::uint64_t handler_count = get_server_statistics().handlers_run;
  ASSERT_TRUE(
      simulation.run_until([&] { return get_server_statistics().handlers_run > handler_count + 100; }));
  EXPECT_LT(record_value("outage_ms", (simulation.get_time() - resume_time) / 1.0ms), 40);
}

TEST(PostponedQueue, KeepsTheOrderAndBytesOfEachConnection) {
  std::mt19937_64 random(get_test_seed());
  detail::BlockPool pool(1 << 20);
  PostponedQueue queue(pool);
  std::array<PostponedQueue::Serial, 5> serials{};
  std::map<std::uint16_t, std::deque<std::string>> expected_contents;
  for (int step = 0; step < 20'000 || !queue.empty(); ++step) {
    if (step < 20'000 && (queue.empty() || random() % 2 == 0)) {
      const auto port = static_cast<std::uint16_t>(random() % serials.size());
      const std::string& contents = expected_contents[port].emplace_back(std::to_string(step));
      const TimePoint due_time = random() % 3 == 0 ? TimePoint(random() % 100 * 1ms) : TimePoint::max();
      serials[port] =
          queue.add_batch(port, serials[port], {{.port = port}, as_bytes(contents), 0, {}}, due_time);
      continue;
    }
    const PostponedQueue::StoredBatch stored = queue.has_priority_batch() && random() % 2 == 0
                                                   ? queue.take_priority_batch()
                                                   : queue.take_oldest_batch();
    std::deque<std::string>& contents = expected_contents[stored.get_batch().source.port];
    ASSERT_EQ(as_text(stored.get_batch().bytes), contents.front());
    contents.pop_front();
  }
  EXPECT_EQ(queue.get_byte_count(), 0U);
  EXPECT_THAT(expected_contents, ::testing::Each(::testing::Pair(::testing::_, ::testing::IsEmpty())));
}

}  // namespace
}  // namespace crpc::testing
