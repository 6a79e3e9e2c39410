#include <map>

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class ParallelConnectionsTest : public SimulationTest {
 protected:
  /// kCustom takes `handler_time`, and records its request.
  testing::Node& add_slow_server(std::size_t thread_count) {
    const auto node = std::make_shared<testing::Node*>();
    const auto register_method = [this, node](Endpoint& endpoint) {
      endpoint.register_method(kCustom, [this, node](ServerCall call) {
        std::size_t index = 0;
        while (&(*node)->get_endpoint(index) != Endpoint::get_current()) ++index;
        const bool is_blocking =
            call.request().size() == kBlockingRequestBytes || as_text(call.request()) == blocking_request;
        (*node)->consume_cpu_time(is_blocking ? blocking_time : handler_time, index);
        EXPECT_TRUE(executed_requests.emplace(as_text(call.request()), *node).second)
            << "a handler ran twice";
        last_server = *node;
        call.respond(call.request());
      });
      endpoint.register_method(kDefer,
                               [this](ServerCall call) { deferred_calls.push_back(std::move(call)); });
    };
    return *(*node =
                 &simulation.add_server(register_method, {.credentials = key, .thread_count = thread_count}));
  }
  void connect_client(std::size_t thread_count, const SessionOptions& options = {}) {
    server = &add_slow_server(thread_count);
    client = &add_client();
    session = client->open_session(*server, options);
  }

  /// Makes one call, and further ones for as long as `is_looping` is set.
  void submit_next_call(const Session& caller) {
    const std::string request = std::to_string(++call_count);
    caller.call(kCustom, as_bytes(request), {.timeout = call_timeout},
                [this, caller, request](const CallResult& result) {
                  ++completion_count;
                  if (result.is_ok()) {
                    ++success_count;
                    EXPECT_THAT(result, HasResponse(request));
                  }
                  if (result.execution == Execution::kNotExecuted) refused_requests.push_back(request);
                  if (is_looping && result.status != Status::kClosed) submit_next_call(caller);
                });
  }
  void start_closed_loop(std::size_t depth) {
    is_looping = true;
    for (std::size_t index = 0; index < depth; ++index) submit_next_call(session);
  }
  void stop_closed_loop() {
    is_looping = false;
    wait_until([this] { return completion_count == call_count; });
  }
  void run_open_loop(const Session& caller, Duration interval, Duration duration) {
    for (Duration time{}; time < duration; time += interval) {
      submit_next_call(caller);
      simulation.run_for(interval);
    }
  }
  std::size_t count_successes(Duration duration) {
    success_count = 0;
    simulation.run_for(duration);
    return success_count;
  }

  /// The handler of a request of this size, which only the first connection takes, blocks its thread.
  static constexpr std::size_t kBlockingRequestBytes = 5000;

  Duration handler_time = 100us;
  Duration blocking_time = 8s;
  Duration call_timeout = 100ms;
  /// The handler of this request blocks its thread too.
  std::optional<std::string> blocking_request;
  bool is_looping = false;
  std::size_t call_count = 0;
  std::size_t completion_count = 0;
  std::size_t success_count = 0;
  /// The server of each request.
  std::map<std::string, const testing::Node*> executed_requests;
  std::vector<std::string> refused_requests;
  const testing::Node* last_server = nullptr;
};

TEST_F(ParallelConnectionsTest, OneSessionUsesEveryThreadWithinItsSlots) {
  for (const auto& [depth, slot_count] : {std::pair(32, 1024U), {256, 32U}, {256, 1024U}}) {
    connect_client(4, {.slot_count = slot_count});
    start_closed_loop(depth);
    simulation.run_for(100ms);
    EXPECT_GT(count_successes(100ms), 3 * (100ms / handler_time))
        << depth << " calls, " << slot_count << " slots";
    EXPECT_EQ(get_client_statistics().client_connections, 4U);
    EXPECT_EQ(get_client_statistics().slots_in_use, std::min<std::size_t>(depth, slot_count));
    stop_closed_loop();
  }
}

TEST_F(ParallelConnectionsTest, AllConnectionsHaveTheSameKeyOnTheServer) {
  connect_client(4);
  client->set_credentials(Credentials({other_key, key}));
  connect_session();
  const auto key_id = client->get_endpoint().list_connections().at(0).key_id;
  server->set_credentials(Credentials({other_key, key}));
  start_closed_loop(32);
  for (const bool has_old_key : {false, true}) {
    simulation.run_for(1s);
    std::size_t connection_count = 0;
    for (std::size_t index = 0; index < 4; ++index) {
      for (const ConnectionInfo& connection : server->get_endpoint(index).list_connections()) {
        EXPECT_EQ(connection.key_id == key_id, has_old_key);
        ++connection_count;
      }
    }
    EXPECT_GT(connection_count, 1U);
    client->set_credentials(Credentials({key, other_key}));
  }
  stop_closed_loop();
  EXPECT_EQ(success_count, call_count);
}

TEST_F(ParallelConnectionsTest, BlockedFirstConnectionHoldsUpNoOtherAndIsReplaced) {
  connect_client(8, {.slot_count = 1024});
  start_closed_loop(64);
  simulation.run_for(200ms);
  ASSERT_EQ(get_client_statistics().client_connections, 8U);
  // These keep the parallel connections open, and their polls answered.
  for (int index = 0; index < 20; ++index) {
    session.call(kDefer, ByteView{}, {.timeout = 20s}, [](const CallResult&) {});
    simulation.run_for(1ms);
  }
  session.call(kCustom, Buffer(kBlockingRequestBytes), {.timeout = 20s}, [](const CallResult&) {});
  simulation.run_for(50ms);

  const auto large_call_status = std::make_shared<std::optional<Status>>();
  session.call(kCustom, Buffer(4000), {.timeout = 1s},
               [large_call_status](const CallResult& result) { *large_call_status = result.status; });
  simulation.run_for(50ms);
  EXPECT_GT(count_successes(100ms), 100ms / handler_time) << "a large request holds up the small calls";
  const std::uint64_t handshake_count = get_client_statistics().handshakes_completed;
  simulation.run_for(1s);
  EXPECT_EQ(*large_call_status, Status::kOk);
  EXPECT_GT(get_client_statistics().handshakes_completed, handshake_count);
  EXPECT_GT(count_successes(100ms), 100ms / handler_time);
  stop_closed_loop();
}

TEST_F(ParallelConnectionsTest, BlockedParallelConnectionReturnsItsUntransmittedCalls) {
  // A small request goes to any connection, so several rounds block one other than the first.
  for (int round = 0; round < 6; ++round) {
    connect_client(4, {.slot_count = 1024});
    call_timeout = 600ms;
    refused_requests.clear();
    start_closed_loop(1000);
    simulation.run_for(300ms + round * 7ms);
    ASSERT_EQ(get_client_statistics().client_connections, 4U);
    blocking_request = std::to_string(call_count + 1);
    simulation.run_for(800ms);
    stop_closed_loop();
    EXPECT_EQ(refused_requests.size(), 0U) << "round " << round;
  }
}

TEST_F(ParallelConnectionsTest, TransmittedCallsWaitForABlockedHandlerWhileOtherConnectionsProgress) {
  for (int round = 0; round < 6; ++round) {
    connect_client(4);
    call_timeout = 5s;
    blocking_time = 2500ms;
    handler_time = 1ms;
    start_closed_loop(200);
    simulation.run_for(1s + round * 7ms);
    ASSERT_EQ(get_client_statistics().client_connections, 4U);
    blocking_request = std::to_string(call_count + 1);
    simulation.run_for(3s);
    stop_closed_loop();
    ASSERT_EQ(success_count, call_count) << "round " << round;
  }
}

TEST_F(ParallelConnectionsTest, ConnectionsFollowTheLoadWithoutOscillating) {
  connect_client(8);
  run_open_loop(session, handler_time * 2 / 3, 200ms);
  EXPECT_THAT(get_client_statistics().client_connections, ::testing::AnyOf(2U, 3U));
  const std::uint64_t handshake_count = get_client_statistics().handshakes_completed;
  run_open_loop(session, handler_time * 2 / 3, 1s);
  EXPECT_EQ(get_client_statistics().handshakes_completed, handshake_count);
  run_open_loop(session, handler_time * 10, 1500ms);
  EXPECT_EQ(get_client_statistics().client_connections, 1U);
  EXPECT_EQ(success_count, call_count);

  start_closed_loop(64);
  simulation.run_for(200ms);
  stop_closed_loop();
  simulation.run_for(3s);
  EXPECT_EQ(get_client_statistics().client_connections, 1U);
}

TEST_F(ParallelConnectionsTest, OnlyAClientThatGainsOpensMore) {
  connect_client(1);
  start_closed_loop(64);
  simulation.run_for(200ms);
  stop_closed_loop();
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U) << "the server has one thread";

  connect_client(2);
  start_closed_loop(1);
  simulation.run_for(200ms);
  stop_closed_loop();
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U) << "one call at a time";

  // Some of these share a socket with the heavy client.
  testing::Node& light_client = add_client();
  std::vector<Session> light_sessions;
  for (std::uint32_t index = 0; index < 32; ++index)
    light_sessions.push_back(light_client.open_session(*server, {.connection_index = index}));
  for (int round = 0; round < 10; ++round) {
    if (round == 1) start_closed_loop(64);
    for (const Session& light_session : light_sessions) {
      for (int index = 0; index < 4; ++index)
        light_session.call(kEcho, ByteView{}, {}, [](const CallResult&) {});
    }
    simulation.run_for(20ms);
  }
  stop_closed_loop();
  EXPECT_EQ(get_client_statistics().client_connections, 2U);
  EXPECT_EQ(light_client.get_endpoint().get_statistics().handshakes_completed, light_sessions.size());
}

TEST_F(ParallelConnectionsTest, AllConnectionsLeaveAReplacedServer) {
  connect_client(4);
  const testing::Node& successor = add_slow_server(4);
  const MutableServerName name({server->get_address()});
  session = client->get_endpoint().open_session(name, kUnnamedSession);
  start_closed_loop(32);
  simulation.run_for(100ms);
  ASSERT_EQ(get_client_statistics().client_connections, 4U);
  name.set_addresses({successor.get_address()});
  simulation.run_for(10ms);
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(last_server, &successor);
    simulation.run_for(1ms);
  }
  stop_closed_loop();
  EXPECT_EQ(success_count, call_count);
}

TEST_F(ParallelConnectionsTest, NoCallAfterSetAddressesRunsOnTheReplacedServer) {
  for (const bool is_in_callback : {false, true}) {
    connect_client(8);
    const testing::Node& successor = add_slow_server(8);
    const MutableServerName name({server->get_address()});
    session = client->get_endpoint().open_session(
        name, {.slot_count = 1024, .service_name = ServiceName::make_unnamed()});
    start_closed_loop(64);
    simulation.run_for(200ms);
    ASSERT_EQ(get_client_statistics().client_connections, 8U);
    const std::size_t old_call_count = call_count;
    const auto replace_address = [&] {
      name.set_addresses({successor.get_address()});
      const std::size_t first_number = call_count + 1;
      for (int index = 0; index < 200; ++index) submit_next_call(session);
      return first_number;
    };
    std::size_t first_number = old_call_count;
    if (!is_in_callback) {
      first_number = replace_address();
    } else {
      session.call(kEcho, ByteView{}, {}, [&](const CallResult&) { first_number = replace_address(); });
    }
    simulation.run_for(20ms);
    stop_closed_loop();
    ASSERT_GT(first_number, old_call_count);
    for (std::size_t number = first_number; number <= call_count; ++number)
      ASSERT_EQ(executed_requests.at(std::to_string(number)), &successor) << is_in_callback;
  }
}

TEST_F(ParallelConnectionsTest, NoTransferStartsOnAParallelConnectionAfterSetAddresses) {
  const Buffer request = Buffer::copy_from(as_bytes(make_payload(3000)));
  for (int round = 0; round < 8; ++round) {
    connect_client(8);
    const testing::Node& successor = add_slow_server(8);
    const MutableServerName name({server->get_address()});
    session = client->get_endpoint().open_session(
        name, {.slot_count = 1024, .service_name = ServiceName::make_unnamed()});
    start_closed_loop(64);
    simulation.run_for(200ms);
    ASSERT_EQ(get_client_statistics().client_connections, 8U);
    session.call(kCustom, as_bytes(make_payload(kBlockingRequestBytes, round)), {}, [](const CallResult&) {});
    simulation.run_for(50ms + round * 130us);
    simulation.partition_nodes(*client, successor);
    const Counter& transmitted_count = get_client_statistics().calls_transmitted;
    std::uint64_t previous_count = 0;
    for (int index = 0; index < 500; ++index) {
      session.call(kEcho, request, {}, [&, index](const CallResult&) {
        if (index != 10 * round) return;
        name.set_addresses({successor.get_address()});
        previous_count = transmitted_count;
        session.call(kEcho, request, {}, [](const CallResult&) {});
      });
    }
    wait_until([&] { return previous_count > 0; });
    simulation.run_for(5ms);
    is_looping = false;
    EXPECT_EQ(transmitted_count, previous_count) << "round " << round;
    client->crash();
  }
}

TEST_F(ParallelConnectionsTest, OutcomesAreTrueUnderLossPausesAndRestarts) {
  connect_client(4);
  simulation.set_default_link({.faults = {.loss = 0.05, .duplicate = 0.05, .reorder = 0.05}});
  start_closed_loop(128);
  std::mt19937 random(1);
  for (int round = 0; round < 24; ++round) {
    simulation.run_for(1ms * (random() % 60));
    if (round % 3 == 0) server->restart();
    if (round % 3 == 1) server->pause();
    if (round % 3 == 2) simulation.partition_one_way(*server, *client);
    simulation.run_for(1ms * (random() % 150));
    if (server->is_paused()) server->resume();
    simulation.heal_partitions();
  }
  simulation.run_for(300ms);
  EXPECT_GT(count_successes(100ms), 3 * (100ms / handler_time));
  stop_closed_loop();
  simulation.run_for(3s);
  EXPECT_EQ(get_client_statistics().slots_in_use, 0U);
  EXPECT_LE(get_client_statistics().client_connections, 1U);
  for (const std::string& request : refused_requests)
    EXPECT_FALSE(executed_requests.contains(request)) << request;
}

TEST_F(ParallelConnectionsTest, BlockedConnectionReleasesItsSlotsAfterAKeyRotation) {
  connect_client(4);
  server->set_credentials(Credentials(std::vector{key, other_key}));
  run_open_loop(session, 10ms, 100ms);
  const Session blocked_session = client->open_session(*server, {.slot_count = 1});
  const auto statuses = std::make_shared<std::vector<Status>>();
  const auto record_status = [statuses](const CallResult& result) { statuses->push_back(result.status); };
  blocked_session.call(kCustom, Buffer(kBlockingRequestBytes), {.timeout = 20s}, record_status);
  simulation.run_for(50ms);
  blocked_session.call(kCustom, as_bytes("queued"), {.timeout = 20s}, record_status);
  client->set_credentials(Credentials(std::vector{other_key, key}));
  run_open_loop(session, 10ms, 2s);
  EXPECT_EQ(*statuses, (std::vector{Status::kSessionReset, Status::kOk}));
}

TEST_F(ParallelConnectionsTest, BlockedConnectionReleasesItsSlotsIfNoOtherConnectionProgresses) {
  connect_client(4);
  start_closed_loop(200);
  simulation.run_for(300ms);
  ASSERT_EQ(get_client_statistics().client_connections, 4U);
  const Session blocked_session = client->open_session(*server, {.slot_count = 1});
  const auto statuses = std::make_shared<std::vector<Status>>();
  const auto record_status = [statuses](const CallResult& result) { statuses->push_back(result.status); };
  blocked_session.call(kCustom, Buffer(kBlockingRequestBytes), {.timeout = 20s}, record_status);
  simulation.run_for(50ms);
  blocked_session.call(kCustom, as_bytes("queued"), {.timeout = 20s}, record_status);
  simulation.run_for(1s);
  stop_closed_loop();
  simulation.run_for(4s);
  EXPECT_EQ(*statuses, (std::vector{Status::kSessionReset, Status::kOk}));
}

TEST_F(ParallelConnectionsTest, CreditsOnABlockedConnectionBlockNoTransfer) {
  connect_client(4);
  start_closed_loop(200);
  simulation.run_for(300ms);
  ASSERT_EQ(get_client_statistics().client_connections, 4U);
  const Session bulk_session = client->open_session(*server, {.credit_count = 40});
  const auto statuses = std::make_shared<std::vector<Status>>();
  const auto record_status = [statuses](const CallResult& result) { statuses->push_back(result.status); };
  bulk_session.call(kCustom, Buffer(kBlockingRequestBytes), {.timeout = 20s}, record_status);
  bulk_session.call(kCustom, as_bytes(make_payload(1'000'000)), {.timeout = 20s}, record_status);
  simulation.run_for(2s);
  ASSERT_GT(get_client_statistics().shared_credits_in_use, 0U);
  bulk_session.call(kCustom, as_bytes(make_payload(1'000'001)), {.timeout = 20s}, record_status);
  simulation.run_for(1s);
  EXPECT_THAT(*statuses, ::testing::Contains(Status::kOk));
  stop_closed_loop();
  simulation.run_for(8s);
  EXPECT_EQ(*statuses, std::vector(3, Status::kOk));
  EXPECT_EQ(get_client_statistics().shared_credits_in_use, 0U);
}

}  // namespace
}  // namespace crpc::test
