#include <gmock/gmock.h>

#include "initialize/initialize_command.h"
#include "ledger/checked_workload.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

using EventCounts = std::map<std::string, std::uint64_t>;

/// A pair under checked load, beside a second primary and a second backup that point at its members.
class SimulatedPair {
 public:
  explicit SimulatedPair(std::uint64_t seed) : random(seed), simulation({.seed = seed}) {
    // A reordered datagram of a crashed process can arrive after its successor has copied the snapshot.
    simulation.set_default_link({.latency = 10us * (1 << random.draw_below(8)),
                                 .faults = {.loss = 0.01 * random.draw_below(4),
                                            .duplicate = 0.01,
                                            .reorder = 0.05 * random.draw_below(3),
                                            .reorder_delay = 1ms * (1 + random.draw_below(80))}});
    start_replicas();
    second_primary.start_process(backup);
    second_backup.start_process(primary);
    for (const SimulatedReplica* server :
         {&primary, &primary, &primary, &backup, &second_primary, &second_backup}) {
      crpc::testing::Node& node = simulation.add_client({.log = [](auto, auto) {}});
      for (int index = 0; index < (server == &primary ? 4 : 1); ++index)
        workload.start_caller(node.get_endpoint(), node.open_session(server->get_node()));
    }
  }

  void start_replicas() {
    primary.start_process(backup);
    backup.start_process(primary);
  }
  /// Returns the error message, or "".
  std::string initialize_ledger(const SimulatedReplica& server) try {
    initialize_pair(client.get_endpoint(), server.get_node().get_address(), 2s);
    return "";
  } catch (const crpc::Error& error) {
    return error.what();
  }
  /// Retries once if the call used a connection to a previous incarnation.
  crpc::CallResult call_replica(const SimulatedReplica& server, crpc::MethodId method,
                                crpc::ByteView request) {
    const crpc::Session session = client.open_session(server.get_node());
    const crpc::CallResult result = session.call_blocking(method, request, {.timeout = 10s});
    return result.status == crpc::Status::kServerRestarted
               ? session.call_blocking(method, request, {.timeout = 10s})
               : result;
  }
  /// Checks both replicas after every step of the simulation.
  bool run_until(const std::function<bool()>& condition, crpc::Duration timeout = 20s) {
    return simulation.run_until(
        [&] {
          workload.check_replica(primary);
          workload.check_replica(backup);
          return testing::Test::HasFatalFailure() || condition();
        },
        timeout);
  }
  void run_for(crpc::Duration duration) {
    run_until([] { return false; }, duration);
  }
  bool wait_for_updates() {
    const std::uint64_t expected_count = workload.get_confirmed_update_count() + 100;
    return run_until([&] { return workload.get_confirmed_update_count() >= expected_count; });
  }
  bool has_complete_copy() const { return primary.is_complete() || backup.is_complete(); }

  Random random;
  CheckedWorkload workload{random};
  crpc::testing::Simulation simulation;
  SimulatedReplica primary{simulation, random, Role::kPrimary};
  SimulatedReplica backup{simulation, random, Role::kBackup};
  SimulatedReplica second_primary{simulation, random, Role::kPrimary};
  SimulatedReplica second_backup{simulation, random, Role::kBackup};
  crpc::testing::Node& client = simulation.add_client({.log = [](auto, auto) {}});
};

/// Applies rounds of overlapping faults to both replicas, without regard to whether a copy survives.
class FaultRun {
 public:
  FaultRun(std::uint64_t seed, EventCounts& counts) : pair_(seed), counts_(counts) {}

  void run_rounds() {
    ASSERT_EQ(pair_.initialize_ledger(pair_.random.draw_below(2) == 0 ? pair_.primary : pair_.backup), "");
    ASSERT_TRUE(pair_.wait_for_updates());
    for (int round = 0; round < 8 && pair_.has_complete_copy() && !testing::Test::HasFailure(); ++round) {
      apply_faults();
      if (!pair_.has_complete_copy()) {
        check_refusals();
      } else {
        ASSERT_TRUE(pair_.wait_for_updates()) << "no recovery in round " << round;
        ++counts_["recoveries"];
      }
    }
    counts_["server_restarts"] +=
        pair_.primary.get_server_restart_count() + pair_.backup.get_server_restart_count();
    counts_["confirmed_updates"] += pair_.workload.get_confirmed_update_count();
  }

 private:
  void apply_faults() {
    crpc::Duration end_time{};
    for (std::uint32_t count = 2 + pair_.random.draw_below(6); count > 0; --count) {
      const crpc::Duration start_time = 1us * pair_.random.draw_below(120'000);
      const crpc::Duration duration = 1us * pair_.random.draw_below(1000U << pair_.random.draw_below(11));
      end_time = std::max(end_time, start_time + duration);
      pair_.simulation.schedule_task(start_time, [this, duration] {
        if (pair_.random.draw_below(2) == 0) return apply_fault(pair_.primary, pair_.backup, duration);
        apply_fault(pair_.backup, pair_.primary, duration);
      });
    }
    pair_.run_for(end_time + 1ms);
    // As a supervisor does, restarts each process that has exited.
    for (int attempt = 0; pair_.primary.is_stopping() || pair_.backup.is_stopping(); ++attempt) {
      ASSERT_LT(attempt, 400) << "a stopping replica does not exit";
      pair_.start_replicas();
      pair_.run_for(50ms);
    }
    pair_.start_replicas();
  }

  void apply_fault(SimulatedReplica& target, SimulatedReplica& peer, crpc::Duration duration) {
    crpc::testing::Simulation& simulation = pair_.simulation;
    if (!target.get_node().is_running()) return;
    ++counts_["faults"];
    switch (pair_.random.draw_below(6)) {
      case 0:
        target.get_node().pause();
        return simulation.schedule_task(duration, [&target] { target.get_node().resume(); });
      case 1:
        simulation.partition_one_way(peer.get_node(), target.get_node());
        [[fallthrough]];
      case 2:
        simulation.partition_one_way(target.get_node(), peer.get_node());
        return simulation.schedule_task(duration, [&simulation] { simulation.heal_partitions(); });
      case 3:
        target.terminate_process(peer, [this, &peer](bool was_complete) {
          ASSERT_TRUE(!was_complete || peer.is_complete()) << "a replica exited with the only copy";
          ++counts_["exits"];
        });
        break;
      default:
        target.crash_process();
    }
    simulation.schedule_task(duration, [this, &target, &peer] {
      target.start_process(peer);
      check_readiness(peer, target);
    });
  }

  void check_readiness(SimulatedReplica& replica, SimulatedReplica& peer) {
    if (!replica.get_node().is_running()) return;
    replica.get_replica().check_readiness(
        replica.get_node().get_endpoint(), [this, &peer, process_id = peer.get_process_id()](bool is_ready) {
          if (peer.get_process_id() != process_id) return;
          ASSERT_TRUE(!is_ready || peer.is_complete()) << "ready, although the peer is incomplete";
          ++counts_["readiness_checks"];
        });
  }

  void check_refusals() {
    const auto is_loss_detected = [](const SimulatedReplica& replica) {
      return replica.has_pair_state(PairState::kUninitialized) ||
             replica.has_pair_state(PairState::kDataLost);
    };
    ASSERT_TRUE(
        pair_.run_until([&] { return is_loss_detected(pair_.primary) && is_loss_detected(pair_.backup); }));
    pair_.run_for(100ms);  // The timeout of the calls that an earlier process may have answered.
    const std::uint64_t success_count = pair_.workload.get_success_count();
    pair_.run_for(100ms);
    EXPECT_EQ(pair_.workload.get_success_count(), success_count);
    MessageEncoder encoder;
    for (const SimulatedReplica* replica : {&pair_.primary, &pair_.backup}) {
      EXPECT_THAT(pair_.call_replica(*replica, kAccountMethod, encoder.encode_fields(Request(), kHeaderBytes))
                      .get_error_message(),
                  HasSubstr("lost"));
    }
    ++counts_[pair_.primary.has_pair_state(PairState::kDataLost) ? "losses_during_copy" : "losses_of_both"];
  }

  SimulatedPair pair_;
  EventCounts& counts_;
};

#ifdef NDEBUG
constexpr const char* kDefaultSeeds = "1-100";
#else
constexpr const char* kDefaultSeeds = "1-40";  // A seed takes 20 times as long under a sanitizer.
#endif

/// LEDGER_SIMULATION_SEEDS selects other seeds, as N or A-B.
TEST(ReplicationSimulation, OverlappingFaultsLoseNoConfirmedUpdateWhileOneCopyLives) {
  const char* seeds = std::getenv("LEDGER_SIMULATION_SEEDS");
  const auto [first_seed, last_seed] = parse_range(seeds != nullptr ? seeds : kDefaultSeeds, 0, 1U << 31);
  EventCounts counts;
  for (std::uint32_t seed = first_seed; seed <= last_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FaultRun(seed, counts).run_rounds();
  }
  for (const auto& [name, count] : counts) fmt::print("{}: {}\n", name, count);
  if (seeds != nullptr) return;
  for (const char* name : {"recoveries", "exits", "server_restarts", "readiness_checks", "losses_of_both"})
    EXPECT_GT(counts[name], 0) << name;
}

class SimulatedReplication : public testing::Test, public SimulatedPair {
 protected:
  SimulatedReplication() : SimulatedPair(1) { simulation.set_default_link({}); }
};

TEST_F(SimulatedReplication, OnlyInitializeCreatesALedgerAndOnlyOnce) {
  run_for(1s);
  EXPECT_THAT(initialize_ledger(second_primary), HasSubstr("has not found this process"));
  EXPECT_EQ(workload.get_success_count(), 0);
  ASSERT_EQ(initialize_ledger(primary), "");
  ASSERT_TRUE(wait_for_updates());
  EXPECT_THAT(initialize_ledger(primary), HasSubstr("it already has data"));
  EXPECT_THAT(initialize_ledger(second_primary), testing::ContainsRegex("backup .* already has data"));

  backup.get_node().pause();
  primary.crash_process();
  start_replicas();
  EXPECT_NE(initialize_ledger(primary), "");
  EXPECT_THAT(initialize_ledger(primary), HasSubstr("unavailable"));
  backup.get_node().resume();
  EXPECT_THAT(initialize_ledger(primary), HasSubstr("already has data"));
  EXPECT_TRUE(wait_for_updates());
}

TEST_F(SimulatedReplication, PartialCopyIsNeitherServedNorOverwritten) {
  ASSERT_EQ(initialize_ledger(primary), "");
  ASSERT_TRUE(wait_for_updates());
  backup.crash_process();
  start_replicas();
  ASSERT_TRUE(run_until([&] { return backup.get_replica().get_status().data_state == DataState::kPartial; }));
  primary.crash_process();
  start_replicas();
  ASSERT_TRUE(run_until([&] { return primary.has_pair_state(PairState::kDataLost); }));
  const std::uint64_t success_count = workload.get_success_count();
  EXPECT_THAT(call_replica(primary, kInitializeMethod, {}).get_error_message(),
              HasSubstr("already has data"));
  run_for(1s);
  EXPECT_EQ(workload.get_success_count(), success_count);
}

TEST_F(SimulatedReplication, IncompleteBackupConfirmsNoCommit) {
  ASSERT_EQ(initialize_ledger(primary), "");
  backup.crash_process();
  start_replicas();
  ASSERT_TRUE(run_until([&] { return backup.get_replica().get_status().data_state == DataState::kPartial; }));
  primary.get_node().pause();
  EXPECT_THAT(call_replica(backup, kCommitMethod, view_value(primary.get_replica().make_records_header()))
                  .get_error_message(),
              HasSubstr("complete ledger"));
}

TEST_F(SimulatedReplication, PrimaryExitsFirstIfBothReplicasStopAtOnce) {
  ASSERT_EQ(initialize_ledger(backup), "");
  primary.terminate_process(backup, [](bool) {});
  backup.terminate_process(primary, [](bool) {});
  run_for(2s);
  EXPECT_FALSE(primary.get_node().is_running());
  EXPECT_TRUE(backup.is_complete());
  EXPECT_EQ(primary.get_server_restart_count() + backup.get_server_restart_count(), 0);
}

TEST_F(SimulatedReplication, LateRequestsOfEarlierProcessesAreRefused) {
  ASSERT_EQ(initialize_ledger(primary), "");
  for (SimulatedReplica* replica : {&primary, &backup}) {
    const ChunkRequest request{primary.get_replica().make_records_header()};
    ASSERT_TRUE(call_replica(backup, kCommitMethod, view_value(request.header)).is_ok());
    ASSERT_TRUE(call_replica(backup, kReadChunkMethod, view_value(request)).is_ok());
    replica->crash_process();
    start_replicas();
    ASSERT_TRUE(wait_for_updates());
    EXPECT_EQ(call_replica(backup, kCommitMethod, view_value(request.header)).status,
              crpc::Status::kUnavailable);
    EXPECT_EQ(call_replica(backup, kReadChunkMethod, view_value(request)).status, crpc::Status::kUnavailable);
  }
}

TEST_F(SimulatedReplication, PairRecoversAfterAReplicaRanWithAServiceName) {
  ASSERT_EQ(initialize_ledger(primary), "");
  for (SimulatedReplica* replica : {&backup, &primary}) {
    ASSERT_TRUE(wait_for_updates());
    for (const char* service_name : {"balances/7", ""}) {
      replica->crash_process();
      replica->set_service_name(service_name);
      start_replicas();
      run_for(1s);
    }
    ASSERT_TRUE(run_until([&] { return primary.has_pair_state(PairState::kSynchronized); }));
    MessageEncoder encoder;
    EXPECT_TRUE(
        call_replica(primary, kAccountMethod, encoder.encode_fields(Request(), kHeaderBytes)).is_ok());
  }
}

TEST(ReplicationStandalone, CallsAtTheStartOverflowNoQueue) {
  AccountTable accounts(kSimulatedAccountCount, false);
  AccountHandler handler(accounts, nullptr, nullptr, {});
  std::map<crpc::Status, int> status_counts;
  crpc::testing::Simulation simulation;
  const crpc::testing::Node& server =
      simulation.add_server([&](crpc::Endpoint& endpoint) { handler.attach_endpoint(endpoint); });
  const crpc::Session session = simulation.add_client().open_session(server, {.slot_count = 32});
  for (crpc::Duration time{}; time < 200ms; time += 1ms) {
    for (int index = 0; index < 100; ++index) {
      session.call(kAccountMethod, MessageEncoder().encode_fields(Request(), kHeaderBytes), {.timeout = 1s},
                   [&](const crpc::CallResult& result) { ++status_counts[result.status]; });
    }
    simulation.run_for(1ms);
  }
  simulation.run_for(2s);
  EXPECT_THAT(status_counts, testing::ElementsAre(testing::Pair(crpc::Status::kOk, 20'000)));
}

/// A synchronized pair, whose primary is then replaced by one with a new ledger and another backup.
class ReplicationLease : public testing::Test {
 protected:
  ReplicationLease() { initialize_ledger(old_backup); }

  void initialize_ledger(SimulatedReplica& backup) {
    primary.crash_process();
    primary.start_process(backup);
    backup.start_process(primary);
    initialize_pair(client.get_endpoint(), backup.get_node().get_address(), 2s);
  }
  crpc::Status look_up_account() {
    return session.call_blocking(kAccountMethod, MessageEncoder().encode_fields(Request(), kHeaderBytes))
        .status;
  }

  Random random{1};
  crpc::testing::Simulation simulation;
  SimulatedReplica primary{simulation, random, Role::kPrimary};
  SimulatedReplica old_backup{simulation, random, Role::kBackup};
  SimulatedReplica new_backup{simulation, random, Role::kBackup};
  crpc::testing::Node& client = simulation.add_client({.log = [](auto, auto) {}});
  crpc::Session session = client.open_session(old_backup.get_node());
};

TEST_F(ReplicationLease, BackupThatIsCutOffFromAnotherLedgerRefusesLookups) {
  ASSERT_EQ(look_up_account(), crpc::Status::kOk);
  simulation.partition_nodes(primary.get_node(), old_backup.get_node());
  initialize_ledger(new_backup);
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(look_up_account(), crpc::Status::kUnavailable) << index;
    simulation.run_for(10ms);
  }
}

TEST_F(ReplicationLease, BackupThatWasPausedRefusesLookupsBeforeItsNextPollEnds) {
  ASSERT_EQ(look_up_account(), crpc::Status::kOk);
  old_backup.get_node().pause();
  simulation.partition_nodes(primary.get_node(), old_backup.get_node());
  initialize_ledger(new_backup);
  old_backup.get_node().resume();
  EXPECT_EQ(look_up_account(), crpc::Status::kUnavailable);
}

TEST_F(ReplicationLease, BackupOfADistantPrimaryAnswersEveryLookup) {
  simulation.set_default_link({.latency = 100ms});
  for (int index = 0; index < 50; ++index) ASSERT_EQ(look_up_account(), crpc::Status::kOk) << index;
}

TEST(ReplicationConflict, BackupRefusesLookupsWhileItsPrimaryHoldsAnotherLedger) {
  Random random(1);
  crpc::testing::Simulation simulation;
  SimulatedReplica primary(simulation, random, Role::kPrimary);
  SimulatedReplica old_backup(simulation, random, Role::kBackup);
  SimulatedReplica new_backup(simulation, random, Role::kBackup);
  crpc::testing::Node& client = simulation.add_client({.log = [](auto, auto) {}});
  for (SimulatedReplica* backup : {&old_backup, &new_backup}) {
    primary.crash_process();
    primary.start_process(*backup);
    backup->start_process(primary);
    initialize_pair(client.get_endpoint(), backup->get_node().get_address(), 2s);
  }
  ASSERT_TRUE(simulation.run_until([&] { return old_backup.has_pair_state(PairState::kConflictingData); }));

  MessageEncoder encoder;
  const auto call_old_backup = [&] {
    return client.open_session(old_backup.get_node())
        .call_blocking(kAccountMethod, encoder.encode_fields(Request(), kHeaderBytes));
  };
  const auto expect_refusal = [&](const char* expected_text) {
    const crpc::CallResult result = call_old_backup();
    EXPECT_EQ(result.execution, crpc::Execution::kNotExecuted);
    EXPECT_THAT(result.get_error_message(), HasSubstr(expected_text));
  };
  expect_refusal("stale data");
  primary.crash_process();
  ASSERT_TRUE(simulation.run_until([&] { return old_backup.has_pair_state(PairState::kPeerUnavailable); }));
  expect_refusal("unavailable");

  // The operator chooses the old ledger.
  primary.start_process(old_backup);
  ASSERT_TRUE(simulation.run_until([&] { return old_backup.has_pair_state(PairState::kSynchronized); }));
  EXPECT_TRUE(call_old_backup().is_ok());
  primary.crash_process();
  simulation.run_for(1s);
  expect_refusal("unavailable");
}

// The case arises if an IP address moves back to a process that was replaced but not killed.
TEST(PairClassification, ProcessWithDataOfAnotherHistoryIsNotAccepted) {
  const ReplicaStatus backup{
      .process_id = 1, .peer_id = 3, .role = Role::kBackup, .data_state = DataState::kComplete};
  const ReplicaStatus stale_primary{.process_id = 2, .peer_id = 1, .data_state = DataState::kComplete};
  EXPECT_FALSE(can_accept_peer(backup, stale_primary));
  EXPECT_EQ(classify_pair(backup, stale_primary), PairState::kConflictingData);
  EXPECT_EQ(classify_pair(stale_primary, backup), PairState::kConflictingData);
}

}  // namespace
}  // namespace ledger
