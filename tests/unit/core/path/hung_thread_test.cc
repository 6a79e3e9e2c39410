// A balanced session and a server of which one thread hangs.

#include <array>

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class HungThreadTest : public SimulationTest {
 public:
  static constexpr std::size_t kThreadCount = 2;

  /// Submits one call per millisecond, and returns how many of them each server runs.
  std::array<int, 2> run_load(int call_count) {
    arrival_counts = {};
    for (int count = 0; count < call_count; ++count) {
      submit_call(kCustom, "a", {.timeout = 100ms});
      simulation.run_for(1ms);
    }
    return arrival_counts;
  }

  std::array<int, 2> arrival_counts{};
  bool must_hang = false;
};

TEST_F(HungThreadTest, BalancedSessionReturnsThroughAnotherThread) {
  const std::array servers{&add_server({.thread_count = kThreadCount}),
                           &add_server({.thread_count = kThreadCount})};
  for (std::size_t index = 0; index < servers.size(); ++index) {
    for (std::size_t thread_index = 0; thread_index < kThreadCount; ++thread_index) {
      servers[index]
          ->get_endpoint(thread_index)
          .register_method(kCustom, [this, index, thread_index, node = servers[index]](ServerCall call) {
            if (index == 0 && std::exchange(must_hang, false)) node->consume_cpu_time(60s, thread_index);
            ++arrival_counts[index];
            call.respond(call.request());
          });
    }
  }
  client = &add_client();
  session = client->get_endpoint().open_session(
      ServerName({servers[0]->get_address(), servers[1]->get_address()}),
      {.service_name = ServiceName::make_unnamed(), .balancing_policy = BalancingPolicy::kFewestOutstanding});
  run_load(500);
  must_hang = true;
  ASSERT_GE(run_load(1000)[1], 500);
  ASSERT_FALSE(must_hang);
  EXPECT_GE(run_load(1000)[0], 400);
}

}  // namespace
}  // namespace crpc::test
