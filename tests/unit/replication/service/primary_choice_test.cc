// The rules by which a primary hands over to a better backup. See journal/choosing-the-primary.md.

#include "unit/replication/service/stalling_host_fixture.h"

namespace crpc::replication::test {
namespace {

using ::testing::Not;

class PrimaryChoiceTest : public StallingHostFixture {
 protected:
  /// Sets both directions between replica 0 and each of `nodes`.
  void set_primary_loss(const std::vector<crpc::testing::Node*>& nodes, double loss) {
    const crpc::testing::LinkOptions link{.latency = kLatency, .faults = {.loss = loss}};
    for (const crpc::testing::Node* node : nodes) {
      simulation.set_link(*node, get_node(0), link);
      simulation.set_link(get_node(0), *node, link);
    }
  }

  /// Returns once the shard has served `calls_per_second` from two clients without a failure.
  std::vector<crpc::testing::Node*> start_two_clients(double calls_per_second) {
    simulation.set_default_link({.latency = kLatency});
    start_shard();
    std::vector<crpc::testing::Node*> nodes{client, &simulation.add_client()};
    for (crpc::testing::Node* node : nodes) start_commands(*node, calls_per_second / 2);
    simulation.run_for(100ms);
    EXPECT_GT(measure_goodput(500ms), 0.9 * calls_per_second);
    EXPECT_EQ(wait_for_primary(), 0U);
    return nodes;
  }

  /// Drops every datagram to the port at which clients call one replica.
  void block_main_port(std::size_t index) {
    simulation.set_send_filter(
        [address = get_node(index).get_address()](const crpc::testing::Datagram& datagram) {
          return datagram.destination == address ? crpc::testing::Verdict::kDrop
                                                 : crpc::testing::Verdict::kForward;
        });
  }
  /// Drops the datagrams to the main port of replica 0, except those of `admitted_nodes`.
  void filter_main_port(const std::vector<crpc::testing::Node*>& admitted_nodes) {
    simulation.set_send_filter([this, admitted_nodes](const crpc::testing::Datagram& datagram) {
      const bool is_admitted = std::ranges::any_of(admitted_nodes, [&](const crpc::testing::Node* node) {
        return datagram.source == node->get_address();
      });
      return datagram.destination != get_node(0).get_address() || is_admitted
                 ? crpc::testing::Verdict::kForward
                 : crpc::testing::Verdict::kDrop;
    });
  }
  /// Drops the datagrams from the host of replica 0 to the backups' main ports. With `is_two_way`, it also
  /// drops those to its own.
  void filter_primary_host(bool is_two_way) {
    const std::array addresses{get_node(0).get_address(), get_node(1).get_address(),
                               get_node(2).get_address()};
    simulation.set_send_filter([addresses, is_two_way](const crpc::testing::Datagram& datagram) {
      const bool is_dropped = datagram.destination == addresses[0]
                                  ? is_two_way
                                  : datagram.source.ip == addresses[0].ip &&
                                        std::ranges::count(addresses, datagram.destination) > 0;
      return is_dropped ? crpc::testing::Verdict::kDrop : crpc::testing::Verdict::kForward;
    });
  }
  /// Returns once each of `count` new clients has made commands for a second.
  std::vector<crpc::testing::Node*> add_clients(std::size_t count) {
    std::vector<crpc::testing::Node*> nodes(count);
    for (crpc::testing::Node*& node : nodes) start_commands(*(node = &simulation.add_client()), 20);
    simulation.run_for(1s);
    return nodes;
  }
  /// Makes each replica of the next start_shard answer kOrdinaryMethod inline, after `duration`.
  void register_ordinary_method(Duration duration) {
    configure_replica = [this, duration](ListReplica& application) {
      application.replica.get_server().register_method(kOrdinaryMethod, [this, duration](ServerCall call) {
        for (std::size_t index = 0; index < kReplicaCount; ++index) {
          if (Endpoint::get_current() == &get_node(index).get_endpoint())
            get_node(index).consume_cpu_time(duration, 0);
        }
        call.respond(ByteView());
      });
    };
  }
  /// Returns once the drain of replica 0 has ended, and its process too.
  void stop_first_replica() {
    EXPECT_TRUE(get_replica(0).drain(5s)) << log_text;
    get_node(0).stop();
  }

  static constexpr Duration kLatency = 500us;
  static constexpr MethodId kOrdinaryMethod = 3;
};

// See journal/bugs/lossy-primary-never-hands-over.md.
TEST_F(PrimaryChoiceTest, PrimaryWhoseLinkLosesAThirdHandsOver) {
  std::vector<crpc::testing::Node*> nodes = start_two_clients(10'000);
  nodes.insert(nodes.end(), {&get_node(1), &get_node(2)});
  set_primary_loss(nodes, 0.33);
  simulation.run_for(5s);
  EXPECT_GT(measure_goodput(1s), 9000);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, PrimaryThatNoClientReachesHandsOverWithinTheDefaultTimeout) {
  set_primary_loss(start_two_clients(1000), 1);
  measure_goodput(4s);
  ASSERT_NE(wait_for_primary(), 0U);
  EXPECT_EQ(count_failures(), 0U);
}

// See journal/bugs/silent-main-port-never-hands-over.md for these five, and BlockedBackupTest.
TEST_F(PrimaryChoiceTest, PrimaryWhoseMainPortIsBlockedHandsOver) {
  start_two_clients(200);
  block_main_port(0);
  simulation.run_for(3s);
  EXPECT_GT(measure_goodput(3s), 170);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, PrimaryWhoseServerThreadIsBlockedHandsOverToTheLastBackup) {
  start_two_clients(200);
  get_node(1).crash();
  simulation.run_for(500ms);
  get_node(0).consume_cpu_time(60s, 0);
  simulation.run_for(3s);
  EXPECT_GT(measure_goodput(3s), 170);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, ServerThreadThatBlocksForASecondCausesNoHandover) {
  start_two_clients(200);
  for (int count = 0; count < 10; ++count) {
    get_node(0).consume_cpu_time(1200ms, 0);
    simulation.run_for(1310ms);
  }
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

TEST_F(PrimaryChoiceTest, LongHandlerThatFollowsThePrimaryCausesOneHandover) {
  start_two_clients(200);
  for (int count = 0; count < 4; ++count) {
    get_node(wait_for_primary()).consume_cpu_time(8s, 0);
    simulation.run_for(9s);
  }
  EXPECT_EQ(get_epoch(), 2U) << log_text;
  block_main_port(wait_for_primary());
  simulation.run_for(12s);
  EXPECT_GT(measure_goodput(1s), 150);
}

TEST_F(PrimaryChoiceTest, PrimaryThatOnlyFinishesSlowHandlersStays) {
  register_ordinary_method(20ms);
  start_shard();
  start_commands(simulation.add_client(), 100);
  simulation.run_for(1s);
  // As a socket that one client's calls have filled.
  filter_main_port({client});
  const Session plain_session = open_plain_session(0);
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(call_method(plain_session, kOrdinaryMethod), "");
    simulation.run_for(20ms);
  }
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

// See journal/bugs/one-client-keeps-blocked-primary.md for these three.
TEST_F(PrimaryChoiceTest, PrimaryWhoseMainPortAdmitsOnlyAMinorityHandsOver) {
  start_shard();
  const std::vector<crpc::testing::Node*> nodes = add_clients(11);
  filter_main_port({nodes.front()});
  simulation.run_for(3s);
  EXPECT_GT(measure_goodput(3s), 190);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, PrimaryWhoseMainPortAdmitsAMajorityStays) {
  start_shard();
  const std::vector<crpc::testing::Node*> nodes = add_clients(11);
  filter_main_port({nodes.begin(), nodes.begin() + 6});
  simulation.run_for(8s);
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

TEST_F(PrimaryChoiceTest, PrimaryThatOneClientSaturatesStays) {
  options.hardware = {.cpu_per_datagram = 200us, .cpu_per_sent_datagram = 200us};
  register_ordinary_method(500us);
  start_shard();
  add_clients(10);
  // As a socket that one client's calls have filled.
  filter_main_port({client});
  streams
      .emplace_back(simulation, open_plain_session(0),
                    crpc::testing::CallShape{.response_bytes = 0, .method = kOrdinaryMethod})
      .start_closed_loop(64);
  EXPECT_GT(measure_goodput(6s), 1000);
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

// See journal/bugs/filtered-primary-blames-backups.md for these three.
TEST_F(PrimaryChoiceTest, PrimaryBehindATwoWayFilterHandsOver) {
  start_two_clients(200);
  filter_primary_host(true);
  simulation.run_for(4s);
  EXPECT_GT(measure_goodput(3s), 170);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, PrimaryBehindATwoWayFilterHandsOverToTheLastBackup) {
  start_two_clients(200);
  get_node(1).crash();
  simulation.run_for(2s);
  filter_primary_host(true);
  simulation.run_for(4s);
  EXPECT_GT(measure_goodput(3s), 170);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, PrimaryThatReachesNoMainPortStaysUntilItDrains) {
  start_two_clients(200);
  filter_primary_host(false);
  simulation.run_for(6s);
  EXPECT_EQ(get_epoch(), 1U) << log_text;
  stop_first_replica();
  EXPECT_GT(measure_goodput(2s), 170);
  EXPECT_EQ(count_failures(), 0U);
}

class BlockedBackupTest : public PrimaryChoiceTest, public ::testing::WithParamInterface<std::size_t> {};

TEST_P(BlockedBackupTest, DrainChoosesTheOtherBackup) {
  start_two_clients(200);
  block_main_port(GetParam());
  simulation.run_for(3s);
  stop_first_replica();
  measure_goodput(2s);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
  EXPECT_EQ(count_failures(), 0U);
}

TEST_P(BlockedBackupTest, ShardIsNotHealthyUntilThePortAnswersAgain) {
  start_two_clients(200);
  block_main_port(GetParam());
  simulation.run_for(5s);
  EXPECT_FALSE(get_replica(0).get_status().is_healthy);
  EXPECT_THAT(log_text, HasSubstr("replicates, but its main port does not answer"));
  simulation.set_send_filter({});
  simulation.run_for(3s);
  EXPECT_TRUE(get_replica(0).get_status().is_healthy);
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

TEST_P(BlockedBackupTest, ShardRecoversFromADrainJustAfterTheFault) {
  start_two_clients(200);
  block_main_port(GetParam());
  stop_first_replica();
  simulation.run_for(4s);
  EXPECT_GT(measure_goodput(1s), 150) << log_text;
}

// See journal/bugs/handover-ignores-eligible-backup.md.
TEST_P(BlockedBackupTest, CutOffClientsMoveThePrimaryToTheBackupThatStays) {
  const std::vector<crpc::testing::Node*> nodes = start_two_clients(200);
  cluster->replace_machine(0, GetParam()).get_node().crash();
  simulation.run_for(2s);
  set_primary_loss(nodes, 1);
  measure_goodput(3s);
  EXPECT_EQ(wait_for_primary(), kReplicaCount - GetParam()) << log_text;
  EXPECT_EQ(count_failures(), 0U);
}

INSTANTIATE_TEST_SUITE_P(BothBackups, BlockedBackupTest, ::testing::Values(1, 2));

// See journal/bugs/handover-rules-with-fixed-limits.md for these four.
TEST_F(PrimaryChoiceTest, UnreachablePrimaryHandsOverDespiteALongElectionTimeout) {
  options.replica.election_timeout = 3s;
  const std::vector<crpc::testing::Node*> nodes = start_two_clients(200);
  set_primary_loss(nodes, 1);
  simulation.run_for(2s);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, UnreachablePrimaryHandsOverToADistantBackup) {
  options.replica.election_timeout = 500ms;
  simulation.set_default_link({.latency = 30ms});
  start_shard();
  start_commands(*client, 100);
  simulation.run_for(2s);
  set_primary_loss({client}, 1);
  simulation.run_for(2s);
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, FewNewConnectionsDoNotKeepAPrimaryThatMostClientsCannotReach) {
  start_shard();
  std::vector<crpc::testing::Node*> nodes(12);
  for (crpc::testing::Node*& node : nodes) start_commands(*(node = &simulation.add_client()), 20);
  simulation.run_for(500ms);
  set_primary_loss(nodes, 1);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(call_method(open_shard(simulation.add_client()), kAppendMethod), "");
    simulation.run_for(200ms);
  }
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

TEST_F(PrimaryChoiceTest, SingleLongQueryCausesNoHandover) {
  start_shard();
  Duration duration{};
  get_state(0).query_hook = [&](Operation&) {
    consume_log_thread_time(duration);
    return true;
  };
  for (duration = 480ms; duration < 3s; duration += 400ms) {
    EXPECT_EQ(describe_result(session.call_blocking(kListMethod, ByteView(), {.timeout = 5s})), "");
    simulation.run_for(3s);
  }
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

// See journal/bugs/handover-rules-alternate.md.
TEST_F(PrimaryChoiceTest, LossyPrimaryThatAloneIsReachableHandsOverOnlyOnce) {
  for (crpc::testing::Node* node : start_two_clients(200)) {
    for (const std::size_t index : {1, 2}) simulation.partition_nodes(*node, get_node(index));
  }
  set_primary_loss({&get_node(1), &get_node(2)}, 0.25);
  simulation.run_for(20s);
  EXPECT_EQ(wait_for_primary(), 0U);
  EXPECT_EQ(get_epoch(), 3U) << log_text;
}

// See journal/bugs/distant-primary-alternates.md.
TEST_F(PrimaryChoiceTest, LongerElectionTimeoutLetsADistantReplicaKeepTheRole) {
  options.replica.election_timeout = 150ms;
  start_distant_primary();
  EXPECT_GT(measure_goodput(20s), 180);
  EXPECT_LE(get_epoch(), 3U) << log_text;
}

TEST_F(PrimaryChoiceTest, LossOnEveryLinkCausesNoHandover) {
  start_two_clients(200);
  simulation.set_default_link({.latency = kLatency, .faults = {.loss = 0.33}});
  simulation.run_for(10s);
  EXPECT_THAT(log_text, Not(HasSubstr("handing over")));
}

TEST_F(PrimaryChoiceTest, ClientsThatStallCauseNoHandover) {
  const std::vector<crpc::testing::Node*> nodes = start_two_clients(200);
  for (int count = 0; count < 8; ++count) {
    for (crpc::testing::Node* node : nodes) node->pause();
    simulation.run_for(600ms);
    for (crpc::testing::Node* node : nodes) node->resume();
    simulation.run_for(20ms);
  }
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

TEST_F(PrimaryChoiceTest, OverloadOfTheEndpointThreadCausesNoHandover) {
  options.hardware = {.cpu_per_datagram = 200us, .cpu_per_sent_datagram = 200us};
  start_fleet_shard();
  start_clients(50, 5000);
  simulation.run_for(3s);
  EXPECT_GT(streams.front().latency.get_quantile(0.5), 10ms);
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

TEST_F(PrimaryChoiceTest, OverloadWithSlowQueriesCausesNoHandover) {
  start_fleet_shard();
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    get_state(index).query_hook = [this](Operation&) {
      consume_log_thread_time(100ms);
      return true;
    };
  }
  streams
      .emplace_back(simulation, session, crpc::testing::CallShape{.response_bytes = 0, .method = kListMethod})
      .start_closed_loop(4);
  EXPECT_GT(measure_goodput(5s), 8);
  EXPECT_THAT(log_text, HasSubstr("it stays, because its operations cause that"));
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

TEST_F(PrimaryChoiceTest, SlownessThatFollowsThePrimaryCausesOneHandoverPerMinute) {
  start_fleet_shard();
  raise_election_timeout();
  for (int count = 0; count < 100; ++count) {
    stalls = {};
    stalls.at(wait_for_primary()) = kStarvedHost;
    simulation.run_for(200ms);
  }
  EXPECT_EQ(get_epoch(), 2U) << log_text;
}

class SlowHostTest : public StallingHostFixture, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  SlowHostTest() { random.seed(options.seed = GetParam()); }

  /// Replica 0 starves, and replica 2 stays fast.
  void expect_one_handover(const StallOptions& second_host) {
    start_fleet_shard();
    start_clients(10, 300);
    raise_election_timeout();
    ASSERT_EQ(get_epoch(), 1U) << log_text;
    stalls = {kStarvedHost, second_host, {}};
    const TimePoint start_time = simulation.get_time();
    EXPECT_TRUE(
        simulation.run_until([&] { return cluster->find_primary() != nullptr && get_epoch() > 1; }, 8s));
    RecordProperty("decision_ms", static_cast<int>((simulation.get_time() - start_time) / 1ms));
    simulation.run_for(7s);
    EXPECT_GE(wait_for_primary(), second_host.max_stall > 0s ? 2U : 1U) << log_text;
    EXPECT_EQ(get_epoch(), 2U) << log_text;
    EXPECT_EQ(count_failures(), 0U);
  }
};

TEST_P(SlowHostTest, PrimaryLeavesAStarvedHost) { expect_one_handover({}); }

TEST_P(SlowHostTest, PrimaryAvoidsASlowBackup) { expect_one_handover(kPreemptedHost); }

// Beside a second primary it would be no faster.
TEST_P(SlowHostTest, PrimaryStaysOnAHostThatLosesHalfOfItsTimeInShortStalls) {
  start_fleet_shard();
  start_clients(10, 300);
  stalls.front() = kPreemptedHost;
  EXPECT_GT(measure_goodput(10s), 250);
  EXPECT_EQ(get_epoch(), 1U) << log_text;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowHostTest, ::testing::Range<std::uint64_t>(1, 3));

}  // namespace
}  // namespace crpc::replication::test
