// Commands and queries of a healthy shard.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

using ReplicatedMethodTest = ShardFixture;

constexpr MethodId kExtraMethod = 3;

TEST_F(ReplicatedMethodTest, EveryReplicaAppliesCommandsAndOnlyThePrimaryRunsQueries) {
  start_shard();
  EXPECT_EQ(append_item("a"), "1");
  EXPECT_EQ(append_item("b"), "2");
  simulation.run_for(50ms);
  const std::uint64_t last_index = get_replica(0).get_status().last_index;
  EXPECT_EQ(list_items(), "a,b");
  simulation.run_for(50ms);
  EXPECT_EQ(get_replica(0).get_status().last_index, last_index);
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    EXPECT_EQ(get_state(index).join_items(), "a,b");
    EXPECT_EQ(get_state(index).prefetch_count, index == 0 ? 3 : 2);
    EXPECT_EQ(get_replica(index).get_statistics().commands_applied, 2);
    EXPECT_EQ(get_replica(index).get_statistics().queries_run, index == 0 ? 1 : 0);
    EXPECT_EQ(get_replica(index).get_status().result_checksum, get_replica(0).get_status().result_checksum);
  }
}

TEST_F(ReplicatedMethodTest, AnIdleCallTakesTwoRoundTrips) {
  simulation.set_default_link({.latency = 100us});
  start_shard();
  append_item("a");
  for (const MethodId method : {kAppendMethod, kListMethod}) {
    simulation.run_for(21ms);
    const TimePoint start_time = simulation.get_time();
    call_method(session, method, "b");
    EXPECT_LT(simulation.get_time() - start_time, 420us);
  }
}

TEST_F(ReplicatedMethodTest, CallsOfAllThreadsShareEntries) {
  options.replica.server.thread_count = 5;
  start_shard();
  std::vector<Session> sessions;
  for (int index = 0; index < 16; ++index)
    call_method(sessions.emplace_back(open_plain_session(0)), kListMethod);
  simulation.run_for(50ms);
  const std::uint64_t first_index = get_replica(0).get_status().last_index;
  std::vector<std::shared_ptr<std::string>> outcomes;
  for (int index = 0; index < 320; ++index) {
    outcomes.push_back(start_call(sessions[index % 16], kAppendMethod, std::to_string(index)));
    start_call(sessions[index % 16], kListMethod, "");
  }
  simulation.run_for(100ms);
  ASSERT_EQ(get_state(0).items.size(), 320);
  for (int index = 0; index < 320; ++index)
    EXPECT_EQ(get_state(0).items.at(std::stoul(*outcomes[index]) - 1), std::to_string(index));
  EXPECT_LT(get_replica(0).get_status().last_index - first_index, 32);
  EXPECT_EQ(get_replica(0).get_server().get_thread_count(), 4);
}

TEST_F(ReplicatedMethodTest, PrepareChoosesBetweenCommandAndQueryAndRespondBuildsTheResponse) {
  configure_replica = [](ListReplica& application) {
    const auto prepare = [](ServerCall& call, Proposal& proposal) {
      const std::string_view request = as_text(call.request());
      proposal.set_command(as_bytes("replaced"));
      request.starts_with("add ") ? proposal.set_command(as_bytes(request.substr(4)))
                                  : proposal.set_query(as_bytes("q"));
    };
    const auto respond = [](ByteView input, ByteView result, Responder& responder) {
      responder.encode_response(std::string(as_text(input)).append("=").append(as_text(result)));
    };
    application.replica.register_method(kExtraMethod, prepare, {.respond = respond});
  };
  start_shard();
  EXPECT_EQ(call_method(session, kExtraMethod, "add a"), "a=1");
  const auto query = start_call(session, kExtraMethod, "get");
  const auto other_method = start_call(session, kAppendMethod, "b");
  const auto command = start_call(session, kExtraMethod, "add c");
  EXPECT_THAT(wait_for_outcome(query), ::testing::StartsWith("q=a"));
  EXPECT_EQ(wait_for_outcome(other_method), "2");
  EXPECT_EQ(wait_for_outcome(command), "c=3");
  EXPECT_EQ(list_items(), "a,b,c");
}

TEST_F(ReplicatedMethodTest, ACallThatPrepareDoesNotPassOnLeavesNothingInTheLog) {
  configure_replica = [](ListReplica& application) {
    application.replica.register_method(kExtraMethod, [](ServerCall& call, Proposal& proposal) {
      const std::string request(as_text(call.request()));
      if (request == "nothing") return;
      proposal.set_command(call.request());
      if (request == "refuse") call.refuse("no permission", Status::kPermissionDenied);
      if (request == "throw") throw std::runtime_error("bad syntax");
    });
  };
  start_shard();
  const auto first = start_call(session, kExtraMethod, "first");
  const auto refused = start_call(session, kExtraMethod, "refuse");
  const auto thrown = start_call(session, kExtraMethod, "throw");
  const auto ignored = start_call(session, kExtraMethod, "nothing");
  EXPECT_EQ(call_method(session, kExtraMethod, "last"), "2");
  EXPECT_EQ(*first, "1");
  EXPECT_EQ(wait_for_outcome(refused), "permission_denied/not_executed: no permission");
  EXPECT_EQ(wait_for_outcome(thrown), "handler_error/not_executed: Prepare threw: bad syntax");
  EXPECT_THAT(wait_for_outcome(ignored), HasSubstr("handler_error/not_executed: Prepare neither"));
  EXPECT_EQ(list_items(), "first,last");
}

TEST_F(ReplicatedMethodTest, TypedMethodsDecodeDispatchAndDecline) {
  static constexpr Method<std::int32_t, std::int64_t> kDouble{3};
  static constexpr Method<std::int32_t, std::int64_t> kHalve{4};
  configure_replica = [](ListReplica& application) {
    application.replica.register_command(kDouble);
    application.replica.register_query(kHalve);
    application.machine.command_hook = application.machine.query_hook = [](Operation& operation) {
      return operation.dispatch_method(kDouble, [](std::int32_t value) { return 2 * value; }) ||
             operation.dispatch_method(kHalve, [](std::int32_t value, Operation& query) {
               query.encode_result(std::int64_t{value / 2});
               if (value % 2 != 0) query.decline("odd", 17);
             });
    };
  };
  start_shard();
  EXPECT_EQ(kDouble.call_blocking(session, 21).get_response(), 42);
  EXPECT_EQ(kHalve.call_blocking(session, 42).get_response(), 21);
  const TypedResult<std::int64_t> declined = kHalve.call_blocking(session, 7);
  EXPECT_EQ(std::tuple(declined.status, declined.execution, declined.error_message, declined.error_code),
            std::tuple(Status::kHandlerError, Execution::kExecuted, "odd", 17));
  EXPECT_THAT(call_method(session, kDouble.id, "x"), HasSubstr("invalid_message/not_executed"));
  EXPECT_EQ(get_replica(0).get_statistics().commands_applied, 1);
}

TEST_F(ReplicatedMethodTest, ANamedMethodAsOfAStubIsResolvedAfterATakeover) {
  static constexpr Method<std::string, std::string> kNamed{derive_method_id("list.List/Append"),
                                                           "list.List/Append"};
  configure_replica = [](ListReplica& application) {
    application.replica.register_command(kNamed);
    application.machine.command_hook = [](Operation& command) { return command.get_method() != kNamed.id; };
  };
  start_shard();
  EXPECT_EQ(kNamed.call_blocking(session, "a").get_response(), "1");
  simulation.partition_one_way(get_node(0), *client);
  const auto outcome = start_call(session, kNamed.id, "b");
  simulation.run_for(2ms);
  get_node(0).crash();
  EXPECT_EQ(wait_for_outcome(outcome), "2");
  EXPECT_EQ(get_replica(wait_for_primary()).get_statistics().calls_resolved, 1);
}

TEST_F(ReplicatedMethodTest, LargeCommandsAndResultsArriveIntact) {
  start_shard();
  std::string item(std::size_t{7} << 20, 'x');
  for (std::size_t index = 0; index < item.size(); index += 997)
    item[index] = static_cast<char>('a' + index % 26);
  EXPECT_EQ(append_item(item), "1");
  EXPECT_TRUE(list_items() == item);
  EXPECT_THAT(append_item(item + "x"), HasSubstr("request_too_large/not_executed: the command or query has "
                                                 "7340033 bytes, but the limit is 7340032"));
  EXPECT_EQ(append_item(""), "2");
  simulation.run_for(200ms);
  EXPECT_TRUE(get_state(2).items == get_state(0).items);
}

TEST_F(ReplicatedMethodTest, ACommandThatThrowsAbortsOnlyItsCall) {
  int replica_count = 0;
  configure_replica = [&](ListReplica& application) {
    application.machine.command_hook = [number = ++replica_count](Operation& command) {
      if (as_text(command.get_input()) == "throw") throw std::runtime_error("bug " + std::to_string(number));
      return false;
    };
  };
  start_shard();
  EXPECT_EQ(append_item("throw"), "handler_aborted/unknown: apply_command threw: bug 1");
  EXPECT_EQ(append_item("a"), "1");
  simulation.run_for(3s);  // The checksums omit the messages, which differ.
  EXPECT_TRUE(cluster->is_healthy()) << log_text;
  EXPECT_EQ(get_replica(1).get_statistics().operations_aborted, 1);
}

TEST_F(ReplicatedMethodTest, OrdinaryMethodsRunOnEveryReplicaAndReplicatedOnesOnlyOnThePrimary) {
  configure_replica = [](ListReplica& application) {
    application.replica.get_server().register_method(kExtraMethod,
                                                     [](ServerCall call) { call.respond(call.request()); });
  };
  start_shard();
  EXPECT_EQ(call_method(session, kExtraMethod, "echo"), "echo");
  const Session backup = open_plain_session(1);
  EXPECT_EQ(call_method(backup, kExtraMethod, "echo"), "echo");
  const std::string refusal =
      "unavailable/not_executed: the primary of epoch 1 is " + get_node(0).get_address().to_string();
  EXPECT_EQ(call_method(backup, kAppendMethod, "a"), refusal);
  EXPECT_EQ(call_method(backup, kListMethod), refusal);
  EXPECT_EQ(call_method(open_plain_session(0), kAppendMethod, "a"), "1");
}

TEST_F(ReplicatedMethodTest, TheInterceptorSeesOnlyTheApplicationsCalls) {
  options.replica.server.interceptor = [](ServerCall& call) {
    if (as_text(call.request()) != "allowed") call.refuse("no token", Status::kPermissionDenied);
  };
  start_shard();
  EXPECT_EQ(append_item("other"), "permission_denied/not_executed: no token");
  EXPECT_EQ(append_item("allowed"), "1");
}

TEST_F(ReplicatedMethodTest, TheTimeIsThePrimarysAndNeverDecreases) {
  configure_replica = [](ListReplica& application) {
    application.machine.command_hook = [&items = application.machine.items](Operation& command) {
      items.push_back(std::to_string(command.get_time().time_since_epoch() / 1ms));
      command.set_result(as_bytes(items.back()));
      return true;
    };
  };
  start_shard();
  const std::int64_t first_ms = std::stoll(append_item(""));
  get_machine(0).set_wall_clock_offset(1h);
  const std::int64_t second_ms = std::stoll(append_item(""));
  EXPECT_NEAR(second_ms - first_ms, 3'600'000, 10);
  get_node(0).crash();
  EXPECT_EQ(std::stoll(append_item("")), second_ms);
  simulation.run_for(50ms);
  EXPECT_EQ(get_state(1).items, get_state(2).items);
}

TEST_F(ReplicatedMethodTest, AReplicasOwnCommandHasATrueOutcome) {
  start_shard();
  const auto submit_command = [&](std::size_t index, std::string_view item) {
    auto outcome = std::make_shared<std::string>();
    get_replica(index).submit_command(kAppendMethod, as_bytes(item), [outcome](const CallResult& result) {
      *outcome = describe_result(result);
    });
    return outcome;
  };
  EXPECT_EQ(wait_for_outcome(submit_command(0, "a")), "1");
  EXPECT_THAT(wait_for_outcome(submit_command(1, "b")), HasSubstr("unavailable/not_executed"));
  for (const std::size_t index : {1, 2}) simulation.partition_one_way(get_node(index), get_node(0));
  EXPECT_THAT(wait_for_outcome(submit_command(0, "c")), HasSubstr("outcome_unknown/unknown"));
  simulation.heal_partitions();
  EXPECT_EQ(list_items(), "a,c");
}

TEST_F(ReplicatedMethodTest, ASlowLogThreadCausesRefusalsAndNoLoss) {
  options.replica.server.limits.max_deferred_calls = 64;
  configure_replica = [this](ListReplica& application) {
    application.machine.command_hook = [this](Operation&) {
      if (Endpoint::get_current() == &get_node(0).get_endpoint(1)) get_node(0).consume_cpu_time(100us, 1);
      return false;
    };
  };
  start_shard();
  const Session plain = client->open_session(get_node(0), {.slot_count = 1000});
  std::vector<std::shared_ptr<std::string>> outcomes(1000);
  for (auto& outcome : outcomes) outcome = start_call(plain, kAppendMethod, "x");
  simulation.run_for(2s);
  const auto refused_count = std::ranges::count_if(
      outcomes, [](const auto& outcome) { return outcome->starts_with("server_overloaded/not_executed"); });
  EXPECT_GT(refused_count, 0);
  EXPECT_EQ(get_state(0).items.size(), 1000 - refused_count);
  EXPECT_EQ(get_replica(0).get_status().epoch, 1);
}

}  // namespace
}  // namespace crpc::replication::test
