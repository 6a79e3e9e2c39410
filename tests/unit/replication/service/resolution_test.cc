// The primary's side of resolutions, through the reserved methods.

#include "replication/wire/client_methods.h"
#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

using ::testing::ElementsAre;
using ::testing::StartsWith;

constexpr MethodId kOrdinaryMethod = 3;
constexpr MethodId kDecoratedMethod = 4;
/// That of a connection's first call after its open call.
constexpr std::uint64_t kFirstSequence = 1;

class ResolutionTest : public ShardFixture {
 protected:
  struct OpenConnection {
    Session session;
    detail::ConnectionProof proof;
  };

  ResolutionTest() {
    configure_replica = [](ListReplica& application) {
      application.replica.get_server().register_method(kOrdinaryMethod,
                                                       [](ServerCall call) { call.respond(call.request()); });
      application.replica.register_command(
          kDecoratedMethod, {.respond = [](ByteView input, ByteView result, Responder& responder) {
            responder.encode_response(std::string(as_text(input)).append("=").append(as_text(result)));
          }});
      application.machine.command_hook = [](Operation& command) {
        if (as_text(command.get_input()) == "decline") command.decline("declined", 7);
        return as_text(command.get_input()) == "decline";
      };
    };
  }

  OpenConnection open_connection(std::size_t index) {
    OpenConnection connection{open_plain_session(index), {}};
    connection.proof.secret.fill(static_cast<std::byte>(connection_count));
    const CallResult result = connection.session.call_blocking(
        detail::kOpenConnectionMethod,
        detail::encode_client_message(detail::OpenRequest{connection.proof.secret}));
    connection.proof.handle =
        detail::decode_client_message<detail::OpenResponse>(result.response()).value().handle;
    return connection;
  }

  /// Returns the outcomes of calls of `methods`, whose sequences are consecutive.
  std::vector<std::string> resolve_calls(const detail::ConnectionProof& proof,
                                         const std::vector<MethodId>& methods,
                                         std::uint64_t first_sequence = kFirstSequence) {
    detail::ResolveRequest request{proof, {}};
    for (const MethodId method : methods) request.calls.push_back({first_sequence++, method});
    const CallResult result =
        open_plain_session(wait_for_primary())
            .call_blocking(detail::kResolveCallsMethod, detail::encode_client_message(request));
    const auto response = detail::decode_client_message<detail::ResolveResponse>(result.response());
    if (!response) return {describe_result(result)};
    std::vector<std::string> outcomes;
    for (const detail::ResolvedOutcome& outcome : response->outcomes)
      outcomes.push_back(describe_result(CallResult({outcome.status, outcome.execution, outcome.payload})));
    return outcomes;
  }

  /// The primary answers calls, but its client receives nothing.
  void run_without_answers(Duration duration = 3ms) {
    simulation.partition_one_way(get_node(wait_for_primary()), *client);
    simulation.run_for(duration);
  }
  /// Leaves the record of the command "a", and no process that knows the connection.
  detail::ConnectionProof lose_one_answer() {
    const OpenConnection connection = open_connection(0);
    start_call(connection.session, kAppendMethod, "a");
    run_without_answers();
    get_node(0).crash();
    simulation.heal_partitions();
    return connection.proof;
  }

  const ::testing::Matcher<std::string> is_not_executed = StartsWith("unavailable/not_executed");
  const ::testing::Matcher<std::string> is_unknown = StartsWith("outcome_unknown/unknown");
};

TEST_F(ResolutionTest, TheNextPrimaryGivesEachCallItsOwnOutcome) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  const std::vector<MethodId> methods{kAppendMethod,   kListMethod,   kDecoratedMethod,
                                      kOrdinaryMethod, kAppendMethod, kAppendMethod};
  const std::vector<std::string> requests{"a", "", "b", "", "decline"};
  for (std::size_t index = 0; index < requests.size(); ++index)
    start_call(connection.session, methods[index], requests[index]);
  run_without_answers();
  get_node(0).crash();
  const auto expected = ElementsAre("1", is_not_executed, "b=2", is_unknown,
                                    "handler_error/executed: declined", is_not_executed);
  EXPECT_THAT(resolve_calls(connection.proof, methods), expected);
  // The first response may have been lost.
  EXPECT_THAT(resolve_calls(connection.proof, methods), expected);
  EXPECT_EQ(list_items(), "a,b");
}

TEST_F(ResolutionTest, AResolutionFencesALateRequest) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod}), ElementsAre(is_not_executed));
  EXPECT_THAT(call_method(connection.session, kAppendMethod, "late"), is_not_executed);
  EXPECT_EQ(list_items(), "");
}

TEST_F(ResolutionTest, APrimaryThatIsElectedAgainRunsNoResolvedRequest) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  transfer_primary(1);
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod}), ElementsAre(is_not_executed));
  transfer_primary(0);
  EXPECT_THAT(call_method(connection.session, kAppendMethod, "late"), is_not_executed);
  EXPECT_EQ(list_items(), "");
}

TEST_F(ResolutionTest, AConnectionOfAnEarlierPrimaryCarriesNoCommand) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  transfer_primary(1);
  transfer_primary(0);
  // Its records are due to expire, so a later call could not be resolved.
  EXPECT_THAT(call_method(connection.session, kAppendMethod, "a"), is_not_executed);
}

TEST_F(ResolutionTest, AConnectionIsOpenedOnlyOnce) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  resolve_calls(connection.proof, {kAppendMethod}, kFirstSequence + 1);
  EXPECT_THAT(describe_result(connection.session.call_blocking(
                  detail::kOpenConnectionMethod, detail::encode_client_message(detail::OpenRequest{}))),
              is_not_executed);
  EXPECT_THAT(call_method(connection.session, kAppendMethod, "late"), is_not_executed);
}

TEST_F(ResolutionTest, OfTwoConcurrentOpeningsOneSucceeds) {
  start_shard();
  const Session plain = open_plain_session(0);
  const std::string request(sizeof(detail::ConnectionSecret), 'x');
  const auto first = start_call(plain, detail::kOpenConnectionMethod, request);
  EXPECT_THAT(call_method(plain, detail::kOpenConnectionMethod, request), is_not_executed);
  EXPECT_TRUE(detail::decode_client_message<detail::OpenResponse>(as_bytes(*first)));
}

TEST_F(ResolutionTest, WithoutTheSecretNothingIsRevealedFencedOrReleased) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  EXPECT_EQ(call_method(connection.session, kAppendMethod, "a"), "1");
  detail::ConnectionProof wrong_proof = connection.proof;
  wrong_proof.secret.back() ^= std::byte{1};
  EXPECT_THAT(resolve_calls(wrong_proof, {kAppendMethod}), ElementsAre(is_unknown));
  EXPECT_TRUE(open_plain_session(0)
                  .call_blocking(detail::kReleaseConnectionMethod, detail::encode_client_message(wrong_proof))
                  .is_ok());
  EXPECT_EQ(call_method(connection.session, kAppendMethod, "b"), "2");
}

TEST_F(ResolutionTest, AReleasedConnectionIsUnknownAndRunsNothing) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  EXPECT_EQ(call_method(connection.session, kAppendMethod, "a"), "1");
  EXPECT_TRUE(
      open_plain_session(0)
          .call_blocking(detail::kReleaseConnectionMethod, detail::encode_client_message(connection.proof))
          .is_ok());
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod}), ElementsAre(is_unknown));
  EXPECT_THAT(call_method(connection.session, kAppendMethod, "b"), is_not_executed);
  simulation.run_for(50ms);
  EXPECT_EQ(get_replica(1).get_statistics().connections, 0);
  EXPECT_EQ(get_replica(1).get_statistics().completion_record_bytes, 0);
}

TEST_F(ResolutionTest, ADeposedPrimaryDoesNotRefuseACommandThatItsSuccessorCommits) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  for (const std::size_t index : {1, 2}) simulation.partition_one_way(get_node(index), get_node(0));
  EXPECT_THAT(call_method(connection.session, kAppendMethod, "a"), HasSubstr("/unknown"));
  get_node(0).crash();
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod}), ElementsAre("1"));
}

TEST_F(ResolutionTest, APrimaryThatWasCutOffAnswersNoStaleQuery) {
  start_shard();
  const Session stale = open_plain_session(0);
  EXPECT_EQ(call_method(stale, kAppendMethod, "a"), "1");
  get_machine(0).set_store_reachable(false);
  get_node(0).pause();
  for (const std::size_t index : {1, 2}) simulation.partition_nodes(get_node(index), get_node(0));
  EXPECT_EQ(append_item("b"), "2");
  const auto outcome = start_call(stale, kListMethod, "");
  simulation.run_for(1ms);
  get_node(0).resume();
  EXPECT_THAT(wait_for_outcome(outcome), is_not_executed);
}

TEST_F(ResolutionTest, AcknowledgementsFreeTheRecords) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  for (int index = 0; index < 100; ++index)
    call_method(connection.session, kAppendMethod, std::string(100, 'x'));
  simulation.run_for(50ms);
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    EXPECT_THAT(get_replica(index).get_statistics().completion_record_bytes.get_value(),
                ::testing::AllOf(::testing::Gt(100), ::testing::Lt(400)));
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod}), ElementsAre(is_unknown));
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod}, kFirstSequence + 99), ElementsAre("100"));
}

TEST_F(ResolutionTest, TheRecordOfAPendingCallOutlivesTheWatermark) {
  options.replica.data_directory = "data";
  start_shard();
  const OpenConnection connection = open_connection(0);
  simulation.run_for(20ms);
  for (const std::size_t index : {1, 2}) get_machine(index).set_disk_delay(300ms);
  const auto first = start_call(connection.session, kAppendMethod, "a");
  simulation.run_for(12ms);  // The client has PENDING, so the next request carries a later watermark.
  start_call(connection.session, kAppendMethod, "b");
  simulation.run_for(2ms);
  ASSERT_EQ(*first, "");
  get_node(0).crash();
  for (const std::size_t index : {1, 2}) get_machine(index).set_disk_delay(500us);
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod, kAppendMethod}), ElementsAre("1", "2"));
}

TEST_F(ResolutionTest, ASnapshotCarriesRecordsAndFences) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  const OpenConnection connection = open_connection(0);
  EXPECT_EQ(call_method(connection.session, kAppendMethod, "a"), "1");
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod}, kFirstSequence + 1),
              ElementsAre(is_not_executed));
  append_item(std::string(100'000, 'x'));
  get_node(2).restart();
  wait_until_healthy();
  ASSERT_GT(get_replica(2).get_statistics().snapshot_bytes_read, 100'000);
  EXPECT_THAT(call_method(connection.session, kAppendMethod, "late"), is_not_executed);
  transfer_primary(2);
  EXPECT_THAT(resolve_calls(connection.proof, {kAppendMethod, kAppendMethod}),
              ElementsAre("1", is_not_executed));
  EXPECT_EQ(get_state(2).items.size(), 2);
  EXPECT_EQ(get_replica(2).get_status().result_checksum, get_replica(0).get_status().result_checksum);
}

TEST_F(ResolutionTest, LargeOutcomesAreResolvedInParts) {
  start_shard();
  const OpenConnection connection = open_connection(0);
  const std::string item(700'000, 'x');
  for (int index = 0; index < 3; ++index) start_call(connection.session, kDecoratedMethod, item);
  ASSERT_TRUE(simulation.run_until([&] { return get_state(1).items.size() == 3; }));
  get_node(0).crash();
  std::size_t resolved_count = 0;
  for (std::uint64_t index = 0; index < 3;) {
    const auto outcomes =
        resolve_calls(connection.proof, std::vector(3 - index, kDecoratedMethod), kFirstSequence + index);
    ASSERT_LT(outcomes.size(), 3);
    index += outcomes.size();
    for (const std::string& outcome : outcomes) resolved_count += outcome.starts_with(item + "=") ? 1 : 0;
  }
  EXPECT_GE(resolved_count, 1);
}

/// Half of `idle_timeout` precedes `resolution_timeout`.
void expire_two_seconds_after_takeover(ReplicaOptions& options) {
  options.server.tuning.idle_timeout = 2s;
  options.resolution_timeout = 1s;
}

TEST_F(ResolutionTest, RecordsExpireAfterTheTimeoutOfServedTime) {
  expire_two_seconds_after_takeover(options.replica);
  start_shard();
  const detail::ConnectionProof proof = lose_one_answer();
  simulation.run_for(1500ms);
  EXPECT_THAT(resolve_calls(proof, {kAppendMethod}), ElementsAre("1"));
  simulation.run_for(1s);
  EXPECT_THAT(resolve_calls(proof, {kAppendMethod}), ElementsAre(is_unknown));
  EXPECT_EQ(get_replica(1).get_statistics().connections, 0);
}

TEST_F(ResolutionTest, AnOutageOrAClockJumpExpiresNothing) {
  expire_two_seconds_after_takeover(options.replica);
  start_shard();
  const detail::ConnectionProof proof = lose_one_answer();
  const std::size_t primary_index = wait_for_primary();
  get_machine(primary_index).set_wall_clock_offset(24h);
  get_node(primary_index).advance_clock(10s);
  simulation.run_for(100ms);
  EXPECT_THAT(resolve_calls(proof, {kAppendMethod}), ElementsAre("1"));
  simulation.partition_nodes(get_node(1), get_node(2));
  simulation.run_for(5s);
  simulation.heal_partitions();
  wait_for_primary();
  simulation.run_for(1s);
  EXPECT_THAT(resolve_calls(proof, {kAppendMethod}), ElementsAre("1"));
}

TEST_F(ResolutionTest, FrequentTakeoversNeitherPostponeNorHastenAnExpiry) {
  expire_two_seconds_after_takeover(options.replica);
  start_shard();
  for (const std::size_t primary_index : {1, 2, 0, 1, 2, 0}) {
    open_connection(wait_for_primary());
    transfer_primary(primary_index);
    simulation.run_for(550ms);
  }
  // The takeovers after the first three connections were over 2 s ago.
  EXPECT_EQ(get_replica(1).get_statistics().connections, 3);
}

TEST_F(ResolutionTest, ConnectionsExpireAlthoughEveryNewPrimaryHasJustRestarted) {
  expire_two_seconds_after_takeover(options.replica);
  start_shard();
  for (const std::size_t primary_index : {1, 2, 0, 1, 2, 0, 1, 2, 0}) {
    open_connection(wait_for_primary());
    get_node(primary_index).restart();
    wait_until_healthy();
    transfer_primary(primary_index);
    simulation.run_for(550ms);
  }
  // The takeovers after the last three connections were under 2 s ago.
  EXPECT_EQ(get_replica(0).get_statistics().connections, 3);
}

TEST_F(ResolutionTest, ConnectionsOfCrashedWritersExpireAlthoughEveryNewPrimaryHasJustRestarted) {
  expire_two_seconds_after_takeover(options.replica);
  start_shard();
  for (const std::size_t primary_index : {1, 2, 0, 1, 2, 0, 1, 2, 0}) {
    crpc::testing::Node& writer = simulation.add_client();
    call_method(ShardedSession(writer.get_endpoint(), cluster->get_seeds(), "list").get_shard(0),
                kAppendMethod, "x");
    writer.crash();
    get_node(primary_index).restart();
    wait_until_healthy();
    transfer_primary(primary_index);
    simulation.run_for(550ms);
  }
  ASSERT_EQ(get_state(0).items.size(), 9);
  EXPECT_LE(get_replica(0).get_statistics().connections, 4);
}

TEST_F(ResolutionTest, BackupCountsNoOutageTowardsAnExpiry) {
  expire_two_seconds_after_takeover(options.replica);
  start_shard();
  open_connection(0);
  transfer_primary(1);
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    simulation.partition_nodes(get_node(index), get_node((index + 1) % kReplicaCount));
  simulation.run_for(5s);
  simulation.heal_partitions();
  wait_until_healthy();
  transfer_primary(wait_for_primary() == 2 ? 0 : 2);
  simulation.run_for(500ms);
  EXPECT_EQ(get_replica(1).get_statistics().connections, 1);
}

TEST_F(ResolutionTest, OnlyEndedConnectionsExpire) {
  options.replica.resolution_timeout = 200ms;
  start_shard();
  const OpenConnection connection = open_connection(0);
  crpc::testing::Node& other_client = simulation.add_client();
  EXPECT_TRUE(
      other_client.open_session(get_node(0))
          .call_blocking(detail::kOpenConnectionMethod, detail::encode_client_message(detail::OpenRequest{}))
          .is_ok());
  simulation.run_for(1s);
  EXPECT_EQ(get_replica(1).get_statistics().connections, 2);
  other_client.stop();
  simulation.run_for(1s);
  EXPECT_EQ(get_replica(1).get_statistics().connections, 1);
  EXPECT_EQ(call_method(connection.session, kAppendMethod, "a"), "1");
}

TEST_F(ResolutionTest, MalformedRequestsAreRefused) {
  start_shard();
  const Session plain = open_plain_session(0);
  for (const MethodId method :
       {detail::kOpenConnectionMethod, detail::kResolveCallsMethod, detail::kReleaseConnectionMethod,
        detail::kGetShardMapMethod, kTransferPrimary.id, kRecoverShard.id})
    EXPECT_THAT(call_method(plain, method, "xyz"), StartsWith("invalid_message/not_executed"));
  EXPECT_EQ(append_item("a"), "1");
}

}  // namespace
}  // namespace crpc::replication::test
