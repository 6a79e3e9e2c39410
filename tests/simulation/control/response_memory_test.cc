// The servers of a client share its max_response_memory_bytes.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class ResponseMemoryTest : public SimulationTest {
 public:
  static constexpr std::size_t kMaxBytes = 500'000;

  ResponseMemoryTest() { client = &add_client({.limits = {.max_response_memory_bytes = kMaxBytes}}); }

  /// Sets `server` and `session`. The server answers kCustom with `response`.
  void connect_new_server(const std::string& response, const SessionOptions& options = {}) {
    server = &add_server();
    server->get_endpoint().register_method(kCustom,
                                           [response](ServerCall call) { call.respond(as_bytes(response)); });
    session = client->open_session(*server, options);
  }
};

TEST_F(ResponseMemoryTest, SilentServerYieldsMemoryAndItsResponsesStayIntact) {
  const std::string response = make_payload(400'000);
  connect_new_server(response);
  testing::Node& silent_server = *server;
  for (int count = 0; count < 3; ++count) submit_call(kCustom, "", {.timeout = 10s});
  wait_until([&] { return get_client_statistics().bytes_received > 100'000; });
  silent_server.pause();

  connect_new_server(response);
  const TimePoint start_time = simulation.get_time();
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(run_call(kCustom, "").is_ok());
  EXPECT_LT(simulation.get_time() - start_time, 200ms);

  silent_server.resume();
  wait_until([&] {
    EXPECT_LE(get_client_statistics().response_memory_bytes, kMaxBytes);
    return get_client_statistics().slots_in_use == 0;
  });
  for (const TrackedCall& call : calls) EXPECT_TRUE(as_text(call.completions.at(0).response()) == response);
}

TEST_F(ResponseMemoryTest, SilentServerKeepsMemoryThatNoOtherServerNeeds) {
  connect_new_server(make_payload(400'000));
  for (int count = 0; count < 2; ++count) submit_call(kCustom, "");
  wait_until([&] { return get_client_statistics().bytes_received > 100'000; });
  server->pause();
  simulation.run_for(500ms);
  EXPECT_EQ(get_client_statistics().response_memory_bytes, 400'000U);
}

TEST_F(ResponseMemoryTest, SlowServerLeavesMemoryToOthers) {
  connect_new_server(make_payload(100'000), {.slot_count = 8, .credit_count = 8});
  simulation.set_link(*server, *client, {.latency = 50ms});
  for (int count = 0; count < 8; ++count) submit_call(kCustom, "", {.timeout = 60s});
  simulation.run_for(500ms);
  connect_new_server(make_payload(100'000));
  EXPECT_TRUE(run_call(kCustom, "", {.timeout = 10ms}).is_ok());
}

TEST_F(ResponseMemoryTest, SmallerResponsesOfOneServerDoNotStarveAnother) {
  connect_new_server(make_payload(100'000));
  simulation.set_default_link({.latency = 1ms});
  for (int count = 0; count < 200; ++count) submit_call(kCustom, "", {.timeout = 10s});
  wait_for_completion(calls[4]);
  connect_new_server(make_payload(450'000));
  EXPECT_TRUE(run_call(kCustom, "").is_ok());
  EXPECT_LT(get_client_statistics().calls_succeeded, 50U);
}

}  // namespace
}  // namespace crpc::test
