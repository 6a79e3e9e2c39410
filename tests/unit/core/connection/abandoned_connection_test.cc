// A client has given up its connection during a partition, and the server still has it.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// The parameter tells whether the client changes its key during the partition.
class AbandonedConnectionTest : public SimulationTest, public ::testing::WithParamInterface<bool> {
 public:
  void abandon_connection(std::size_t max_connections) {
    server = &add_server(
        {.credentials = Credentials({key, other_key}), .limits = {.max_connections = max_connections}});
    client = &add_server();
    session = client->open_session(*server);
    connect_session();
    simulation.partition_nodes(*client, *server);
    const TrackedCall& call = submit_call(kEcho, "lost");
    simulation.run_for(1ms);
    if (GetParam()) client->set_credentials(other_key);
    ASSERT_THAT(wait_for_resolution(call),
                HasError(Status::kSessionReset, Execution::kUnknown, "give_up_timeout"));
    simulation.run_for(2s);
    ASSERT_EQ(get_server_statistics().server_connections, 1U);
    simulation.heal_partitions();
  }
};

INSTANTIATE_TEST_SUITE_P(KeyChange, AbandonedConnectionTest, ::testing::Bool());

TEST_P(AbandonedConnectionTest, ClientRegainsItsEntryAtAFullServer) {
  abandon_connection(1);
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 100ms}), HasResponse("a"));
  EXPECT_EQ(execution_count, 1U);
}

TEST_P(AbandonedConnectionTest, ClientRegainsItsEntryAfterALostClose) {
  abandon_connection(1);
  drop_datagrams(DatagramType::kClientData);
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kServerOverloaded, "max_connections is 1"));
  drop_filter = {};
  run_call(kEcho, "a");
  EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b"));
}

TEST_P(AbandonedConnectionTest, ClientTakesNoSecondEntry) {
  abandon_connection(2);
  ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  const Session first_session = std::exchange(session, add_client().open_session(*server));
  EXPECT_THAT(run_call(kEcho, "b"), HasResponse("b"));
}

// The client's endpoint reads a request and the server's answer to the HELLO in one poll.
TEST_P(AbandonedConnectionTest, CloseWaitsForTheOpenReplyOfTheSameEndpoint) {
  for (const std::size_t max_connections : {1, 2}) {
    abandon_connection(max_connections);
    const Session reverse_session =
        add_client({.credentials = Credentials({key, other_key})}).open_session(*client);
    ASSERT_TRUE(reverse_session.call_blocking(kEcho, ByteView()).is_ok());
    const TrackedCall& call = submit_call(kEcho, "a");
    ASSERT_EQ(wait_for_datagram().get_type(), DatagramType::kHello);
    client->pause();
    simulation.schedule_task(100us, [this] { client->resume(); });
    EXPECT_THAT(reverse_session.call_blocking(kEcho, as_bytes("b")), HasResponse("b"));
    EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  }
}

}  // namespace
}  // namespace crpc::test
