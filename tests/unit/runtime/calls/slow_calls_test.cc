#include "crpc/crpc.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using ::testing::AllOf;
using ::testing::Not;
using ::testing::SizeIs;

MATCHER_P2(HasStage, stage, expected_duration, "") {
  *result_listener << to_string(stage) << " has " << arg.get_duration(stage).count() << " of "
                   << arg.get_latency().count() << " ns";
  return std::chrono::abs(arg.get_duration(stage) - expected_duration) <= 1ms;
}

class SlowCallTest : public SimulationTest {
 protected:
  std::vector<SlowCall> list_client_calls() const { return get_client_statistics().slow_calls.list_calls(); }
  std::vector<SlowCall> list_server_calls() const { return get_server_statistics().slow_calls.list_calls(); }
  void register_slow_handler(Duration duration, const MethodOptions& options = {}) {
    server->get_endpoint().register_method(
        kCustom,
        [this, duration](ServerCall call) {
          server->consume_cpu_time(duration, 0);
          call.request().empty() ? call.respond(ByteView()) : call.fail("declined");
        },
        options);
  }
};

TEST_F(SlowCallTest, FastCallsLeaveNoRecord) {
  start_nodes();
  register_slow_handler(9ms);
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(run_call(index % 2 == 0 ? kEcho : kCustom, "").is_ok());
  EXPECT_THAT(list_client_calls(), IsEmpty());
  EXPECT_THAT(list_server_calls(), IsEmpty());
}

TEST_F(SlowCallTest, ThresholdIsAnOption) {
  start_nodes({.tuning = {.slow_call_threshold = 1ms}}, {.tuning = {.slow_call_threshold = Duration::max()}});
  register_slow_handler(50ms);
  ASSERT_TRUE(run_call(kCustom, "").is_ok());
  EXPECT_THAT(list_client_calls(), IsEmpty());
  const TrackedCall& call = start_deferred_call();
  simulation.run_for(2ms);
  deferred_calls[0].respond(ByteView());
  wait_for_completion(call);
  EXPECT_THAT(list_server_calls(), SizeIs(2));
  EXPECT_THAT([&] { add_client({.tuning = {.slow_call_threshold = 0s}}); },
              match_error("slow_call_threshold"));
}

TEST_F(SlowCallTest, InlineHandlerIsNamedOnBothSides) {
  start_nodes({.service_name = "ledger/7"});
  register_slow_handler(30ms, {.name = "debit\nan account"});
  connect_session();
  ASSERT_EQ(run_call(kCustom, "secret payload").status, Status::kHandlerError);
  ASSERT_THAT(list_client_calls(), ElementsAre(HasStage(CallStage::kServer, 30ms)));
  EXPECT_EQ(list_client_calls()[0].peer, server->get_address());
  EXPECT_THAT(list_server_calls(), ElementsAre(HasStage(CallStage::kHandler, 30ms)));
  EXPECT_THAT(format_slow_calls(get_client_statistics()),
              AllOf(HasSubstr(" outgoing "), HasSubstr(" ledger/7 "), HasSubstr(" handler_error ")));
  EXPECT_THAT(format_slow_calls(get_server_statistics()),
              AllOf(HasSubstr(" incoming "), HasSubstr(" handler_error "), HasSubstr("handler=300"),
                    HasSubstr(" 3 debit an account\n"), Not(HasSubstr("secret"))));
}

TEST_F(SlowCallTest, WaitForASlotIsNotTheServers) {
  start_nodes({}, {}, {.slot_count = 1});
  const TrackedCall& first_call = start_deferred_call();
  const TrackedCall& second_call = submit_call(kEcho, "");
  simulation.run_for(200ms);
  deferred_calls[0].respond(ByteView());
  wait_for_completion(first_call);
  wait_for_completion(second_call);
  EXPECT_THAT(list_client_calls(),
              ElementsAre(HasStage(CallStage::kDeferred, 200ms), HasStage(CallStage::kClientQueue, 200ms)));
  EXPECT_THAT(list_server_calls(), ElementsAre(HasStage(CallStage::kHandler, 200ms)));
}

TEST_F(SlowCallTest, PausedProcessesShowTheirSockets) {
  start_nodes();
  connect_session();
  server->pause();
  const TrackedCall& first_call = submit_call(kEcho, "");
  simulation.run_for(40ms);
  server->resume();
  wait_for_completion(first_call);
  EXPECT_THAT(list_server_calls(), ElementsAre(HasStage(CallStage::kServerSocket, 40ms)));
  ASSERT_THAT(list_client_calls(), SizeIs(1));
  const SlowCall first_record = list_client_calls()[0];
  EXPECT_GE(
      first_record.get_duration(CallStage::kServer) + first_record.get_duration(CallStage::kUnattributed),
      39ms);

  simulation.run_for(1s);
  const TrackedCall& second_call = submit_call(kEcho, "");
  wait_until([&] { return execution_count == 2; });
  client->pause();
  simulation.run_for(60ms);
  client->resume();
  wait_for_completion(second_call);
  EXPECT_THAT(list_client_calls().back(), HasStage(CallStage::kClientSocket, 60ms));
  EXPECT_THAT(list_server_calls(), SizeIs(1));
}

TEST_F(SlowCallTest, LongPathIsTheNetworks) {
  simulation.set_default_link({.latency = 15ms});
  start_nodes();
  connect_session();
  ASSERT_TRUE(run_call(kEcho, "").is_ok());
  EXPECT_THAT(list_client_calls().back(), HasStage(CallStage::kNetwork, 30ms));
  EXPECT_THAT(list_server_calls(), IsEmpty());
}

TEST_F(SlowCallTest, LossAndSilenceAreNotBlamedOnTheServer) {
  start_nodes();
  connect_session();
  simulation.partition_nodes(*client, *server);
  const TrackedCall& call = submit_call(kEcho, "");
  simulation.run_for(50ms);
  simulation.heal_partitions();
  ASSERT_TRUE(wait_for_completion(call).is_ok());
  ASSERT_THAT(list_client_calls(), ElementsAre(HasStage(CallStage::kServer, 0ms)));
  EXPECT_GE(list_client_calls()[0].get_duration(CallStage::kUnattributed), 49ms);

  server->crash();
  EXPECT_EQ(run_call(kEcho, "", {.timeout = 100ms}).status, Status::kTimeout);
  EXPECT_THAT(list_client_calls().back(), HasStage(CallStage::kUnattributed, 100ms));
  EXPECT_EQ(list_client_calls().back().status, Status::kTimeout);
}

TEST_F(SlowCallTest, WorkerQueueIsAStage) {
  Server* service = nullptr;
  const auto start_service = [&](Server& new_server, Client& service_client) {
    service = &new_server;
    const auto clock_session =
        std::make_shared<Session>(service_client.open_session(server->get_address(), kUnnamedSession));
    const auto wait_and_respond = [session = clock_session.get()](ServerCall call) {
      sync_wait(when_all(sleep_for(*session, 20ms)));
      call.respond(ByteView());
    };
    new_server.register_method(kCustom, wait_and_respond, Dispatch::kWorkerPool);
    new_server.start();
    return std::shared_ptr<void>(clock_session);
  };
  start_nodes();
  testing::Node& node = simulation.add_service(
      start_service, {.credentials = key, .worker_thread_count = 1, .service_name = "workers"});
  session = client->open_session(node);
  submit_call(kCustom, "");
  ASSERT_TRUE(run_call(kCustom, "").is_ok());
  const std::vector<SlowCall> records = service->get_statistics().slow_calls.list_calls();
  ASSERT_THAT(records, ElementsAre(AllOf(HasStage(CallStage::kDispatchQueue, 20ms),
                                         HasStage(CallStage::kHandler, 20ms))));
  EXPECT_EQ(records[0].call_count, 2U);
  const CallResult table = run_call(kSlowCallsMethod, "");
  EXPECT_THAT(as_text(table.response()), HasSubstr("dispatch_queue="));
  node.crash();
}

TEST_F(SlowCallTest, RingKeepsTheLatestRecordsAndCountsEveryCall) {
  start_nodes();
  register_slow_handler(20ms);
  for (int index = 0; index < 50; ++index) ASSERT_TRUE(run_call(kCustom, "").is_ok());
  std::uint64_t call_count = 0;
  for (const SlowCall& record : list_server_calls()) call_count += record.call_count;
  EXPECT_EQ(call_count, 50U);
  EXPECT_THAT(list_server_calls(), SizeIs(10));

  for (std::size_t index = 0; index < SlowCallLog::kCapacity; ++index) {
    simulation.run_for(SlowCallLog::kMergeInterval);
    ASSERT_FALSE(run_call(kCustom, "decline").is_ok());
  }
  Statistics total = get_server_statistics();
  const auto is_decline = ::testing::Field(&SlowCall::status, Status::kHandlerError);
  EXPECT_THAT(total.slow_calls.list_calls(),
              AllOf(SizeIs(SlowCallLog::kCapacity), ::testing::Each(is_decline)));
  total += get_client_statistics();
  const std::vector<SlowCall> records = total.slow_calls.list_calls();
  ASSERT_THAT(records, SizeIs(SlowCallLog::kCapacity));
  EXPECT_EQ(records.back().end_time, list_client_calls().back().end_time);
  EXPECT_EQ(records.front().end_time, list_server_calls()[SlowCallLog::kCapacity / 2].end_time);
}

}  // namespace
}  // namespace crpc::test
