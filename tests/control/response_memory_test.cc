// The servers of a client share its max_response_memory_bytes.

#include "core/simulation_fixture.h"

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

TEST_F(ResponseMemoryTest, SuspendedPullThatYieldedResumesAlthoughItsTurnWasLost) {
  constexpr std::size_t kThreadCount = 64;
  client = &add_client({.limits = {.max_response_memory_bytes = kMaxBytes},
                        .thread_count = kThreadCount,
                        .hardware = {.ingress_bits_per_second = 40e6}});
  const std::string response = make_payload(1'000'000);
  connect_new_server(response);
  const testing::Node& busy_server = *server;
  std::vector<Session> other_sessions;
  for (std::size_t index = 1; index < kThreadCount; ++index) {
    other_sessions.emplace_back(client->get_endpoint(index).open_session(busy_server.get_address()))
        .call(kCustom, ByteView(), {.timeout = 5s}, [](const CallResult& /*result*/) {});
  }
  simulation.run_for(100ms);
  const TrackedCall& call = start_deferred_call("", {.timeout = 10s});
  deferred_calls[0].respond(as_bytes(make_payload(10'000'000)));
  simulation.run_for(1500ms);
  const std::uint64_t fragment_count = get_client_statistics().fragments_transferred;
  simulation.run_for(100ms);
  ASSERT_EQ(get_client_statistics().fragments_transferred, fragment_count) << "the pull is not suspended";

  // A slow response takes the memory, and holds it beyond the next WAITING.
  connect_new_server(response, {.slot_count = 1, .credit_count = 1});
  simulation.set_link(*server, *client, {.latency = 10ms});
  submit_call(kCustom, "", {.timeout = 60s});
  simulation.partition_nodes(*client, busy_server);
  simulation.run_for(300ms);
  simulation.heal_partitions();
  simulation.run_for(300ms);

  drop_filter = [&](const RecordedDatagram& datagram) {
    return datagram.destination.port == client->get_address().port && datagram.bytes.size() > 1000;
  };
  for (const Session& other_session : other_sessions) other_session.close();
  session.close();
  simulation.run_for(1500ms);
  drop_filter = nullptr;
  EXPECT_TRUE(wait_for_completion(call).is_ok());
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
