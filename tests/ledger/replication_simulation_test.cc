#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

TEST(ReplicationStandalone, CallWaitsForTheStartAndIsRefusedAfterAPollByAReplicaWithData) {
  for (const DataState data_state : {DataState::kEmpty, DataState::kComplete}) {
    AccountTable accounts(kSimulatedAccountCount, false);
    StandaloneGuard guard([](auto) {});
    AccountHandler handler(accounts, nullptr, nullptr, {}, &guard);
    std::optional<crpc::Status> status;
    crpc::testing::Simulation simulation;
    const crpc::testing::Node& server =
        simulation.add_server([&](crpc::Endpoint& endpoint) { handler.attach_endpoint(endpoint); });
    const crpc::Session session = simulation.add_client().open_session(server);
    session.call(kAccountMethod, MessageEncoder().encode_fields(Request(), kHeaderBytes), {},
                 [&](const crpc::CallResult& result) { status = result.status; });
    simulation.run_for(100ms);
    EXPECT_FALSE(status);
    ASSERT_TRUE(
        session.call_blocking(kStatusMethod, view_value(ReplicaStatus{.data_state = data_state})).is_ok());
    guard.start_serving();
    simulation.run_for(100ms);
    EXPECT_EQ(status, data_state == DataState::kEmpty ? crpc::Status::kOk : crpc::Status::kUnavailable);
  }
}

/// A server without replication or a service name, at the address that a backup with a ledger polls.
class ReplicationReplacement : public testing::Test {
 protected:
  crpc::Status call_server(crpc::MethodId method, crpc::ByteView request) {
    return client.open_session(server).call_blocking(method, request).status;
  }
  crpc::Status look_up_account() {
    return call_server(kAccountMethod, MessageEncoder().encode_fields(Request(), kHeaderBytes));
  }
  void poll_from_backup(const std::string& service_name) {
    AccountTable backup_accounts(kSimulatedAccountCount, false);
    Replica backup(backup_accounts, {Role::kBackup, server.get_address(), 1, service_name});
    backup.merge_chunk({}, true);
    std::optional<PairState> state;
    backup.query_peer(client.get_endpoint(), [&](const PeerReport& report) { state = report.pair_state; });
    simulation.run_for(1s);
    EXPECT_EQ(state, PairState::kRoleMismatch);
  }

  AccountTable accounts{kSimulatedAccountCount, false};
  StandaloneGuard guard{[](auto) {}};
  AccountHandler handler{accounts, nullptr, nullptr, {}, &guard};
  crpc::testing::Simulation simulation;
  crpc::testing::Node& server =
      simulation.add_server([this](crpc::Endpoint& endpoint) { handler.attach_endpoint(endpoint); });
  crpc::testing::Node& client = simulation.add_client({.log = [](auto, auto) {}});
};

TEST_F(ReplicationReplacement, PollOfANamedBackupStopsIt) {
  poll_from_backup("balances/7");
  guard.start_serving();
  EXPECT_EQ(look_up_account(), crpc::Status::kUnavailable);
}

TEST_F(ReplicationReplacement, PollWithoutAStatusStopsItDuringItsStart) {
  ASSERT_EQ(call_server(kStatusMethod, {}), crpc::Status::kOk);
  guard.start_serving();
  EXPECT_EQ(look_up_account(), crpc::Status::kUnavailable);
}

TEST_F(ReplicationReplacement, PollWithoutAStatusDoesNotStopItLater) {
  guard.start_serving();
  ASSERT_EQ(call_server(kStatusMethod, {}), crpc::Status::kOk);
  EXPECT_EQ(look_up_account(), crpc::Status::kOk);
}

TEST_F(ReplicationReplacement, ServerThatNeverServedStaysStoppedAfterThePollsEnd) {
  poll_from_backup("");
  guard.start_serving();
  simulation.run_for(2 * StandaloneGuard::kResumeDelay);
  EXPECT_EQ(look_up_account(), crpc::Status::kUnavailable);
}

TEST_F(ReplicationReplacement, ServerThatHasServedResumesAfterThePollsEnd) {
  guard.start_serving();
  for (int poll_count = 0; poll_count < 15; ++poll_count) {
    poll_from_backup("");
    ASSERT_EQ(look_up_account(), crpc::Status::kUnavailable);
  }
  simulation.run_for(StandaloneGuard::kResumeDelay);
  EXPECT_EQ(look_up_account(), crpc::Status::kOk);
}

class ReplicationStartDelay : public ReplicationReplacement {
 protected:
  crpc::CallId submit_call(crpc::Duration timeout) {
    return session.call(kAccountMethod, MessageEncoder().encode_fields(Request(), kHeaderBytes),
                        {.timeout = timeout},
                        [this](const crpc::CallResult& result) { ++status_counts[result.status]; });
  }
  void start_serving_after(crpc::Duration delay) {
    simulation.run_for(delay);
    guard.start_serving();
    simulation.run_for(2s);
  }

  crpc::Session session = client.open_session(server, {.slot_count = 32});
  std::map<crpc::Status, int> status_counts;
};

TEST_F(ReplicationStartDelay, CallWithAShortTimeoutIsRefused) {
  submit_call(100ms);
  start_serving_after(StandaloneGuard::kStartDelay);
  EXPECT_EQ(status_counts[crpc::Status::kServerDraining], 1);
  EXPECT_EQ(handler.get_run_count(), 0);
}

TEST_F(ReplicationStartDelay, CallIsRefusedBeforeItsDeadlineIfTheStartIsLate) {
  submit_call(1s);
  start_serving_after(2s);
  EXPECT_EQ(status_counts[crpc::Status::kServerDraining], 1);
  EXPECT_EQ(handler.get_run_count(), 0);
}

TEST_F(ReplicationStartDelay, CallThatExpiredDuringAPauseDoesNotRun) {
  submit_call(1s);
  simulation.run_for(50ms);
  server.pause();
  start_serving_after(0s);
  server.resume();
  simulation.run_for(1s);
  EXPECT_EQ(handler.get_run_count(), 0);
}

TEST_F(ReplicationStartDelay, CancelledCallDoesNotRun) {
  const crpc::CallId call_id = submit_call(1s);
  simulation.run_for(50ms);
  session.cancel(call_id);
  start_serving_after(150ms);
  EXPECT_EQ(handler.get_run_count(), 0);
}

using KnownIssueReplicationStartDelay = ReplicationStartDelay;

TEST_F(KnownIssueReplicationStartDelay, HeldCallsOverflowNoQueue) {
  for (crpc::Duration time{}; time < StandaloneGuard::kStartDelay; time += 1ms) {
    for (int index = 0; index < 100; ++index) submit_call(1s);
    simulation.run_for(1ms);
  }
  start_serving_after(0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status_counts[crpc::Status::kQueueFull], 0) << "an overflow",
                          "an overflow");
}

TEST(ReplicationStandalone, PollStopsANamedServerUnlessItExpectsAnotherName) {
  for (const std::string expected_name : {"", "balances/7", "balances/8"}) {
    SCOPED_TRACE(expected_name);
    AccountTable accounts(kSimulatedAccountCount, false);
    StandaloneGuard guard([](auto) {}, true);
    crpc::testing::Simulation simulation;
    crpc::testing::Node& server = simulation.add_server(
        [&](crpc::Endpoint& endpoint) { guard.register_methods(endpoint); }, {.service_name = "balances/7"});
    Replica backup(accounts, {Role::kBackup, server.get_address(), 1, expected_name});
    backup.merge_chunk({}, true);
    backup.query_peer(simulation.add_client({.log = [](auto, auto) {}}).get_endpoint(),
                      [&](const PeerReport& report) { backup.apply_peer_report(report); });
    simulation.run_for(1s);
    guard.check_handshakes(server.get_endpoint());
    guard.start_serving();
    const bool is_other_service = expected_name == "balances/8";
    EXPECT_EQ(guard.get_state() == StandaloneGuard::State::kServing, is_other_service);
    EXPECT_EQ(backup.get_pair_state() == PairState::kPeerUnavailable, is_other_service);
  }
}

using KnownIssueReplicationReplacement = ReplicationReplacement;

TEST_F(KnownIssueReplicationReplacement, RefusesCallsBeforeALatePoll) {
  guard.start_serving();
  const crpc::Status status = look_up_account();
  poll_from_backup("");
  ASSERT_EQ(look_up_account(), crpc::Status::kUnavailable);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, crpc::Status::kOk) << "a new ledger", "a new ledger");
}

TEST_F(KnownIssueReplicationReplacement, LateNamedReplicaOfTheFirstReleaseStopsIt) {
  guard.check_handshakes(server.get_endpoint());
  guard.start_serving();
  for (int poll_count = 0; poll_count < 100; ++poll_count) {
    const crpc::Session session = client.open_session(server, {.service_name = "balances/7"});
    ASSERT_EQ(session.call_blocking(kStatusMethod, crpc::ByteView()).status, crpc::Status::kWrongService);
    simulation.run_for(20ms);
  }
  const crpc::Status status = look_up_account();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, crpc::Status::kOk) << "a new ledger", "a new ledger");
}

TEST_F(ReplicationReplacement, RepeatedHellosOfOneCallDoNotStopIt) {
  const auto call_with_name = [this] {
    const crpc::Session session =
        simulation.add_client().open_session(server, {.service_name = "balances/7"});
    EXPECT_EQ(session.call_blocking(kPingMethod, crpc::ByteView()).status, crpc::Status::kWrongService);
  };
  call_with_name();
  guard.check_handshakes(server.get_endpoint());
  guard.start_serving();
  simulation.run_for(StandaloneGuard::kResumeDelay + 1s);
  call_with_name();
  simulation.run_for(StandaloneGuard::kStartDelay);
  ASSERT_EQ(look_up_account(), crpc::Status::kOk);
  simulation.set_default_link({.latency = 10ms});
  call_with_name();
  simulation.run_for(StandaloneGuard::kStartDelay);
  EXPECT_EQ(look_up_account(), crpc::Status::kOk);
}

TEST_F(ReplicationReplacement, PollOfANamedReplicaOfTheFirstReleaseStopsIt) {
  // That release does not repeat its poll without the name.
  const crpc::Session session = client.open_session(server, {.service_name = "balances/7"});
  ASSERT_EQ(session.call_blocking(kStatusMethod, crpc::ByteView()).status, crpc::Status::kWrongService);
  guard.check_handshakes(server.get_endpoint());
  guard.start_serving();
  EXPECT_EQ(look_up_account(), crpc::Status::kUnavailable);
}

TEST_F(ReplicationReplacement, DistantNamedReplicaOfTheFirstReleaseStopsItAgain) {
  const auto poll_server = [this] {
    const crpc::Session session = client.open_session(server, {.service_name = "balances/7"});
    std::ignore = session.call_blocking(kStatusMethod, crpc::ByteView(), {.timeout = kPeerTimeout});
    simulation.run_for(10ms);
  };
  poll_server();
  guard.check_handshakes(server.get_endpoint());
  guard.start_serving();
  for (const auto latency : {50ms, 150ms, 240ms}) {
    simulation.run_for(StandaloneGuard::kResumeDelay + 1s);
    ASSERT_EQ(guard.get_state(), StandaloneGuard::State::kServing);
    simulation.set_default_link({.latency = latency});
    for (int poll_count = 0; poll_count < 3; ++poll_count) poll_server();
    simulation.run_for(StandaloneGuard::kStartDelay);
    EXPECT_EQ(guard.get_state(), StandaloneGuard::State::kRefusing) << latency.count();
  }
}

TEST_F(ReplicationReplacement, ServesOnceNoCallerExpectsANameUnlessAReplicaHasPolled) {
  const auto call_with_name = [this] {
    EXPECT_EQ(client.open_session(server, {.service_name = "balances/7"})
                  .call_blocking(kPingMethod, crpc::ByteView())
                  .status,
              crpc::Status::kWrongService);
  };
  StandaloneGuard polled_guard([](auto) {});
  crpc::testing::Node& polled_server =
      simulation.add_server([&](crpc::Endpoint& endpoint) { polled_guard.register_methods(endpoint); });
  ASSERT_TRUE(client.open_session(polled_server).call_blocking(kStatusMethod, crpc::ByteView()).is_ok());
  call_with_name();
  for (StandaloneGuard* started_guard : {&guard, &polled_guard}) {
    started_guard->check_handshakes(server.get_endpoint());
    started_guard->start_serving();
  }
  for (int call_count = 0; call_count < 30; ++call_count) {
    simulation.run_for(1s);
    ASSERT_EQ(look_up_account(), crpc::Status::kUnavailable);
    call_with_name();
  }
  simulation.run_for(StandaloneGuard::kResumeDelay + 1s);
  EXPECT_EQ(look_up_account(), crpc::Status::kOk);
  EXPECT_EQ(polled_guard.get_state(), StandaloneGuard::State::kRefusing);
  for (int call_count = 0; call_count < 2; ++call_count) call_with_name();
  simulation.run_for(StandaloneGuard::kStartDelay);
  EXPECT_EQ(look_up_account(), crpc::Status::kOk);
  for (int call_count = 0; call_count < 3; ++call_count) call_with_name();
  simulation.run_for(StandaloneGuard::kStartDelay);
  EXPECT_EQ(look_up_account(), crpc::Status::kUnavailable);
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

TEST_F(ReplicationLease, FailedPollsLeaveTheLeaseInForce) {
  ASSERT_EQ(look_up_account(), crpc::Status::kOk);
  for (std::size_t index = 0; index < primary.get_thread_count(); ++index)
    primary.get_node().get_endpoint(index).start_drain();
  simulation.run_for(100ms);
  ASSERT_TRUE(old_backup.has_pair_state(PairState::kPeerUnavailable));
  EXPECT_EQ(look_up_account(), crpc::Status::kOk);
  simulation.run_for(kLeaseDuration);
  EXPECT_EQ(look_up_account(), crpc::Status::kUnavailable);
}

using KnownIssueLeaseUnderOverload = ReplicationLease;

// The primary answers no poll for longer than a lease.
TEST_F(KnownIssueLeaseUnderOverload, BackupOfAnOverloadedPrimaryAnswersEveryLookup) {
  constexpr crpc::MethodId kBusyMethod = 100;
  for (std::size_t index = 0; index < primary.get_thread_count(); ++index) {
    primary.get_node().get_endpoint(index).register_method(kBusyMethod, [this, index](crpc::ServerCall call) {
      primary.get_node().consume_cpu_time(5ms, index);
      call.respond(crpc::ByteView());
    });
  }
  std::vector<crpc::Session> load_sessions(300);
  for (crpc::Session& load_session : load_sessions)
    load_session = simulation.add_client({.log = [](auto, auto) {}}).open_session(primary.get_node());
  ASSERT_EQ(look_up_account(), crpc::Status::kOk);
  int refusal_count = 0;
  for (int index = 0; index < 5'000; ++index) {
    load_sessions[random.draw_below(300)].call(kBusyMethod, crpc::ByteView(), {},
                                               [](const crpc::CallResult&) {});
    if (index % 5 == 0) refusal_count += look_up_account() == crpc::Status::kUnavailable ? 1 : 0;
    simulation.run_for(1ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0), "refusal_count");
}

using KnownIssueInitialize = ReplicationLease;

// The primary is synchronized one poll before its backup, and initialize asks only the given replica.
TEST_F(KnownIssueInitialize, BackupAnswersLookupsOnceThePrimaryIsInitialized) {
  int refusal_count = 0;
  for (int index = 0; index < 20; ++index) {
    primary.crash_process();
    old_backup.crash_process();
    primary.start_process(old_backup);
    simulation.run_for(index * 500us);
    old_backup.start_process(primary);
    look_up_account();  // Detects the restart.
    initialize_pair(simulation.add_client().get_endpoint(), primary.get_node().get_address(), 2s);
    refusal_count += look_up_account() == crpc::Status::kUnavailable ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0), "refusal_count");
}

TEST_F(ReplicationLease, BackupRefusesLookupsOnceThePrimaryServesACopiedLedger) {
  initialize_ledger(new_backup);
  session = client.open_session(new_backup.get_node());
  ASSERT_EQ(look_up_account(), crpc::Status::kOk);
  simulation.partition_nodes(primary.get_node(), new_backup.get_node());
  primary.crash_process();
  primary.start_process(old_backup);
  ASSERT_TRUE(simulation.run_until([&] { return primary.has_pair_state(PairState::kSynchronized); }));
  EXPECT_EQ(look_up_account(), crpc::Status::kUnavailable);
}

TEST_F(ReplicationLease, PrimaryThatRestartsAtOnceWaitsForNoLease) {
  ASSERT_EQ(look_up_account(), crpc::Status::kOk);
  simulation.run_for(100ms);
  primary.crash_process();
  primary.start_process(old_backup);
  EXPECT_TRUE(simulation.run_until([&] { return primary.has_pair_state(PairState::kSynchronized); }, 200ms));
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
