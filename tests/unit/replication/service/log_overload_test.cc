// A shard whose log thread is the bottleneck.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

struct OverloadCase {
  Duration command_time;
  /// The offered load, as a multiple of the capacity.
  double load;
  Duration timeout;
};

void PrintTo(const OverloadCase& value, std::ostream* output) {
  *output << value.command_time / 1us << " us, load " << value.load << ", timeout " << value.timeout / 1ms
          << " ms";
}

class LogOverloadTest : public ShardFixture, public ::testing::WithParamInterface<OverloadCase> {};

TEST_P(LogOverloadTest, TheShardKeepsItsPrimaryAndItsGoodput) {
  constexpr Duration kRunTime = 2s;
  constexpr std::size_t kClientCount = 10;
  constexpr int kBurstSize = 16;
  const Duration command_time = GetParam().command_time;
  const double load = GetParam().load;
  const Duration timeout = GetParam().timeout;
  configure_replica = [this, command_time](ListReplica& application) {
    application.machine.command_hook = [this, command_time](Operation&) {
      consume_log_thread_time(command_time);
      return true;
    };
  };
  start_shard();
  std::vector<Session> sessions;
  for (std::size_t index = 0; index < kClientCount; ++index) {
    const ShardedSessionOptions session_options{.session = {.slot_count = 1024}};
    sessions.push_back(
        ShardedSession(simulation.add_client().get_endpoint(), cluster->get_seeds(), "list", session_options)
            .get_shard(0));
  }
  const auto counts = std::make_shared<std::map<Execution, double>>();
  const auto burst_interval = std::chrono::duration_cast<Duration>(kBurstSize * command_time / load);
  const std::int64_t burst_count = kRunTime / burst_interval;
  for (std::int64_t burst = 0; burst < burst_count; ++burst) {
    for (int index = 0; index < kBurstSize; ++index) {
      sessions[burst % kClientCount].call(
          kAppendMethod, as_bytes("x"), {.timeout = timeout},
          [counts](const CallResult& result) { ++(*counts)[result.execution]; });
    }
    simulation.run_for(burst_interval);
  }
  const double capacity = static_cast<double>(kRunTime / command_time);
  const double goodput = (*counts)[Execution::kExecuted] / capacity;
  simulation.run_for(timeout);
  const double unknown_share = (*counts)[Execution::kUnknown] / static_cast<double>(burst_count * kBurstSize);
  EXPECT_GT(goodput, 0.8 * std::min(load, 1.0));
  EXPECT_LT(unknown_share, 0.01);
  if (load < 1) {
    EXPECT_EQ((*counts)[Execution::kNotExecuted], 0);
  }
  EXPECT_EQ(get_replica(0).get_status().epoch, 1);
}

INSTANTIATE_TEST_SUITE_P(Loads, LogOverloadTest,
                         ::testing::Values(OverloadCase{20us, 0.9, 20ms}, OverloadCase{20us, 2, 20ms},
                                           OverloadCase{20us, 2, 200ms}, OverloadCase{20us, 3, 1s},
                                           OverloadCase{100us, 10, 100ms}, OverloadCase{100us, 5, 1s},
                                           OverloadCase{1ms, 3, 1s}));

struct SendOverloadCase {
  const char* name;
  crpc::testing::HardwareOptions hardware;
  Duration timeout;
  /// Of commands with 1,000 bytes, which the primary sends twice.
  double min_goodput_per_second;
  /// It also delays the start of the load.
  std::uint32_t seed = 1;
};

void PrintTo(const SendOverloadCase& value, std::ostream* output) { *output << value.name << value.seed; }

class SendOverloadTest : public ShardFixture, public ::testing::WithParamInterface<SendOverloadCase> {};

TEST_P(SendOverloadTest, CallsThatTheLogCannotSendInTimeAreRefused) {
  constexpr Duration kRunTime = 2s;
  constexpr Duration kBurstInterval = 640us;
  constexpr int kBurstSize = 16;
  options.hardware = GetParam().hardware;
  options.seed = GetParam().seed;
  configure_replica = [](ListReplica& application) {
    application.machine.command_hook = [](Operation&) { return true; };
  };
  start_shard();
  simulation.run_for((GetParam().seed - 1) * 137us);
  std::vector<Session> sessions(10);
  for (Session& each : sessions) {
    each = ShardedSession(simulation.add_client().get_endpoint(), cluster->get_seeds(), "list",
                          {.session = {.slot_count = 1024}})
               .get_shard(0);
  }
  const auto counts = std::make_shared<std::map<Execution, double>>();
  const std::string command(1000, 'x');
  const std::int64_t burst_count = kRunTime / kBurstInterval;
  for (std::int64_t burst = 0; burst < burst_count; ++burst) {
    for (int index = 0; index < kBurstSize; ++index) {
      sessions[burst % sessions.size()].call(
          kAppendMethod, as_bytes(command), {.timeout = GetParam().timeout},
          [counts](const CallResult& result) { ++(*counts)[result.execution]; });
    }
    simulation.run_for(kBurstInterval);
  }
  EXPECT_GT((*counts)[Execution::kExecuted] / (kRunTime / 1s), GetParam().min_goodput_per_second);
  simulation.run_for(GetParam().timeout);
  EXPECT_LT((*counts)[Execution::kUnknown] / static_cast<double>(burst_count * kBurstSize), 0.01);
}

// The link allows about 11,000 commands per second, and the log thread about 15,000.
std::vector<SendOverloadCase> list_send_overload_cases() {
  std::vector<SendOverloadCase> cases{{"LogThread", {.cpu_per_sent_datagram = 40us}, 100ms, 13'000}};
  for (std::uint32_t seed = 1; seed <= 6; ++seed)
    cases.push_back(
        {"Link", {.egress_bits_per_second = 2e8, .egress_queue_bytes = 256 << 10}, 100ms, 8'000, seed});
  return cases;
}

INSTANTIATE_TEST_SUITE_P(Bottlenecks, SendOverloadTest, ::testing::ValuesIn(list_send_overload_cases()),
                         ::testing::PrintToStringParamName());

class LongOperationTest : public ShardFixture {
 protected:
  /// The input of an operation is its duration in milliseconds.
  LongOperationTest() {
    configure_replica = [this](ListReplica& application) {
      application.machine.command_hook = application.machine.query_hook = [this](Operation& operation) {
        consume_log_thread_time(std::stoi(std::string(as_text(operation.get_input()))) * 1ms);
        return false;
      };
    };
  }
};

TEST_F(LongOperationTest, ALongQueryIsAnsweredWithoutATakeover) {
  start_shard();
  EXPECT_EQ(append_item("0"), "1");
  EXPECT_EQ(call_method(session, kListMethod, "300"), "0");
  EXPECT_EQ(append_item("0"), "2");
  EXPECT_EQ(get_replica(1).get_status().epoch, 1);
  EXPECT_EQ(get_replica(0).get_statistics().queries_run, 1);
}

TEST_F(LongOperationTest, CallsThatHaveWaitedForTheirConnectionAreNotShedAsAnOverload) {
  start_shard();
  start_call(open_plain_session(0), kListMethod, "1700");
  simulation.run_for(10ms);
  const Session new_session =
      ShardedSession(simulation.add_client().get_endpoint(), cluster->get_seeds(), "list", {.shard_count = 1})
          .get_shard(0);
  std::vector<std::shared_ptr<std::string>> outcomes;
  for (int count = 0; count < 30; ++count) {
    outcomes.push_back(start_call(new_session, kAppendMethod, "0"));
    simulation.run_for(50ms);
  }
  // The connection is opened after 1,690 ms, and each call has 1 s.
  EXPECT_THAT(wait_for_outcome(outcomes[0]), HasSubstr("timeout/not_executed"));
  for (std::size_t index = 15; index < outcomes.size(); ++index)
    EXPECT_THAT(wait_for_outcome(outcomes[index]), ::testing::Not(HasSubstr("/"))) << index;
}

TEST_F(LongOperationTest, LongCommandsGetTheirResults) {
  start_shard();
  for (int index = 1; index <= 10; ++index) EXPECT_EQ(append_item("200"), std::to_string(index));
  EXPECT_EQ(get_replica(1).get_status().epoch, 1);
}

TEST_F(LongOperationTest, ARollingRestartWaitsForTheReplayOfLongCommands) {
  options.replica.data_directory = "data";
  start_shard();
  // A replica answers between the long commands of its replay, and so becomes a member.
  for (int round = 0; round < 3; ++round) {
    for (int count = 0; count < 150; ++count) append_item("1");
    EXPECT_EQ(append_item("400"), std::to_string(151 * (round + 1)));
    simulation.run_for(1s);
  }
  Duration longest_latency{};
  const auto call_until = [&](const std::function<bool()>& condition) {
    for (int count = 0; !condition(); ++count) {
      ASSERT_LT(count, 10'000);
      const TimePoint start_time = simulation.get_time();
      EXPECT_THAT(append_item("0"), ::testing::Not(HasSubstr("/")));
      longest_latency = std::max(longest_latency, simulation.get_time() - start_time);
      simulation.run_for(1ms);
    }
  };
  for (const std::size_t index : {1, 2, 0, 1, 2, 0}) {
    get_replica(index).start_drain();
    call_until([&] { return get_replica(index).can_be_spared(); });
    get_node(index).restart();
    call_until([&] { return get_replica(index).is_ready(); });
  }
  EXPECT_LT(longest_latency / 1ms, options.replica.election_timeout / 1ms);
}

TEST_F(LongOperationTest, APrimaryHandsOverAlthoughItsBackupsNeverCatchUp) {
  start_shard();
  const auto offer_overload = [&](int millisecond_count) {
    for (int count = 0; count < millisecond_count; ++count) {
      start_call(session, kAppendMethod, "2");
      simulation.run_for(1ms);
    }
  };
  for (const std::size_t index : {1, 2}) {
    get_node(index).consume_cpu_time(300ms, 1);
    offer_overload(400);
  }
  get_replica(0).start_drain();
  offer_overload(3000);
  EXPECT_GT(get_replica(1).get_status().epoch, 1);
}

TEST_F(LongOperationTest, ClientsShareTheLogWithABurstOfTheReplicasOwnCommands) {
  constexpr int kCommandCount = 15'000;
  configure_replica = [this](ListReplica& application) {
    application.machine.command_hook = [this](Operation&) {
      consume_log_thread_time(200us);
      return false;
    };
  };
  start_shard();
  EXPECT_EQ(append_item("0"), "1");
  const auto success_count = std::make_shared<int>();
  for (int count = 0; count < kCommandCount; ++count) {
    get_replica(0).submit_command(kAppendMethod, as_bytes("1"), [success_count](const CallResult& result) {
      *success_count += result.is_ok();
    });
  }
  for (int count = 0; count < 10; ++count) {
    simulation.run_for(100ms);
    EXPECT_THAT(append_item("0"), ::testing::Not(HasSubstr("/")));
  }
  EXPECT_LT(*success_count, kCommandCount);
  EXPECT_TRUE(simulation.run_until([&] { return *success_count == kCommandCount; }));
}

TEST_F(LongOperationTest, AHungPrimaryIsReplaced) {
  start_shard();
  start_call(open_plain_session(0), kListMethod, "60000");
  simulation.run_for(4900ms);
  EXPECT_EQ(get_replica(1).get_status().epoch, 1);
  EXPECT_EQ(append_item("0"), "1");
}

}  // namespace
}  // namespace crpc::replication::test
