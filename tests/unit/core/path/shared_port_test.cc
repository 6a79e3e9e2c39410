#include "unit/core/path/path_fixture.h"

namespace crpc::test {
namespace {

using SharedPortTest = PathTest;

TEST_F(SharedPortTest, EveryServerThreadCanCallAnotherServer) {
  start_nodes({.thread_count = 3});
  testing::Node& backend = add_server({.thread_count = 2});
  for (std::size_t index = 0; index < 3; ++index) {
    session = server->get_endpoint(index).open_session(backend.get_address(), kUnnamedSession);
    EXPECT_THAT(run_call(kEcho, "a", {.timeout = 1ms}), HasResponse("a"));
  }
}

TEST_F(SharedPortTest, RestartIsDetectedWhateverThreadOwnedTheConnection) {
  server = &add_server({.thread_count = 3});
  std::vector<const TrackedCall*> pending_calls;
  for (int count = 0; count < 3; ++count) {
    session = add_client().open_session(*server);
    pending_calls.push_back(&start_deferred_call());
  }
  server->restart();
  for (const TrackedCall* call : pending_calls)
    EXPECT_EQ(wait_for_completion(*call).status, Status::kServerRestarted);
}

TEST_F(SharedPortTest, NewConnectionsAvoidTheBusyThreadUnlessTheOthersAreFull) {
  start_nodes({.limits = {.max_connections = 2}, .thread_count = 2, .hardware = {.cpu_per_batch = 200us}});
  const TimePoint end_time = simulation.get_time() + 250ms;
  while (simulation.get_time() < end_time) run_call(kEcho, "a", {.priority = Priority::kHigh});
  std::vector<Session> sessions{session};
  session = add_client().open_session(*server);
  connect_session();
  std::swap(session, sessions.back());
  while (simulation.get_time() < end_time + 250ms) run_call(kEcho, "a", {.priority = Priority::kHigh});
  sessions.push_back(std::exchange(session, add_client().open_session(*server)));
  connect_session();
  EXPECT_EQ(server->get_endpoint(0).list_connections().size(), 1U);
  EXPECT_EQ(server->get_endpoint(1).list_connections().size(), 2U);
  sessions.push_back(std::exchange(session, add_client().open_session(*server)));
  connect_session();
}

TEST_F(SharedPortTest, ThreadIgnoresAForwardedHelloUnderAKeyThatItLacks) {
  const ClusterKey new_key = ClusterKey::generate();
  start_nodes({.thread_count = 2}, {.credentials = new_key});
  server->get_endpoint(1).set_credentials(new_key);
  const TrackedCall& call = submit_call(kEcho, "a");
  simulation.run_for(20ms);
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
  server->set_credentials(new_key);
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(SharedPortTest, KeyRotationAtTheConnectionLimitRefusesNoCall) {
  const ClusterKey new_key = ClusterKey::generate();
  start_nodes(
      {.credentials = Credentials({key, new_key}), .limits = {.max_connections = 1}, .thread_count = 2});
  connect_session();
  client = &add_client();
  const Session first_session = std::exchange(session, client->open_session(*server));
  const TrackedCall& pending_call = start_deferred_call();

  client->set_credentials(Credentials({new_key, key}));
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  session = add_client().open_session(*server);
  EXPECT_THAT(run_call(kEcho, "b"), match_refusal(Status::kServerOverloaded, "max_connections is 1"));
  deferred_calls.back().respond(as_bytes("c"));
  EXPECT_THAT(wait_for_completion(pending_call), HasResponse("c"));
  simulation.run_for(10ms);
  EXPECT_THAT(run_call(kEcho, "d"), match_refusal(Status::kServerOverloaded, "max_connections is 1"));
}

}  // namespace
}  // namespace crpc::test
