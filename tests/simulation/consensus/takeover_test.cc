#include "replication/consensus/messages.h"
#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

class TakeoverTest : public ShardFixture {
 protected:
  /// Returns the longest gap after `inject_fault`, over several seeds at 1% loss.
  Duration measure_gap(const std::function<void()>& inject_fault) {
    options.network.late_probability = 0.01;  // A lost packet, which the transport repeats.
    options.network.max_late_delay = milliseconds(2);
    Duration longest_gap{};
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      options.has_disks = seed % 2 == 0;
      start_shard(seed);
      run_load(microseconds(500) * (20 + seed));
      inject_fault();
      longest_gap = std::max(longest_gap, run_load(milliseconds(150)));
    }
    RecordProperty("gap_us", static_cast<int>(longest_gap / microseconds(1)));
    return longest_gap;
  }
};

TEST_F(TakeoverTest, ShardStartsOnceAllThreeAreUp) {
  shard.emplace(1, options);
  shard->start_process(kA);
  shard->start_process(kB);
  run_for(seconds(2));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 0);
  EXPECT_THAT(get_status(kB).refusal_reason, HasSubstr("127.0.0.1:7402 does not respond"));
  EXPECT_FALSE(get_consensus(kA).is_ready());
  shard->start_process(kC);
  EXPECT_EQ(wait_for_primary(), kA);
  expect_convergence();
  EXPECT_EQ(get_status(kB).refusal_reason, "");
}

TEST_F(TakeoverTest, KilledPrimaryLeavesAShortGap) {
  EXPECT_LT(measure_gap([&] { shard->kill_process(kA); }), milliseconds(70));
}

TEST_F(TakeoverTest, PausedPrimaryLeavesAShortGap) {
  EXPECT_LT(measure_gap([&] { shard->get_process(kA)->pause_for(milliseconds(120)); }), milliseconds(70));
}

TEST_F(TakeoverTest, PrimaryThatCannotReceiveLeavesAShortGap) {
  const auto block_inbound = [&] {
    for (const std::size_t sender : {kB, kC}) shard->block_link(sender, kA, SimulatedShard::kAllLanes, 1);
    shard->get_store().set_reachable(kA, false);
  };
  EXPECT_LT(measure_gap(block_inbound), milliseconds(75));
}

TEST_F(TakeoverTest, HandoverLeavesAShortGap) {
  EXPECT_LT(measure_gap([&] { EXPECT_EQ(get_consensus(kA).request_handover(get_node_address(kC)), ""); }),
            milliseconds(10));
  EXPECT_EQ(shard->find_primary(), kC);
}

TEST_F(TakeoverTest, DeadBackupLeavesNoGap) {
  EXPECT_LT(measure_gap([&] { shard->kill_process(kB); }), milliseconds(5));
  EXPECT_EQ(get_consensus(kA).get_epoch(), 1);
  EXPECT_EQ(get_consensus(kA).request_handover(get_node_address(kB)), "127.0.0.1:7401 does not respond");
}

TEST_F(TakeoverTest, BackupThatIsCutOffDeposesNobody) {
  start_shard();
  shard->block_link(kA, kB, SimulatedShard::kAllLanes, 1);
  EXPECT_LT(run_load(seconds(2), milliseconds(2)), milliseconds(5));
  EXPECT_FALSE(get_consensus(kB).is_ready());
  EXPECT_EQ(shard->get_stored_record().value().epoch, 1);
}

TEST_F(TakeoverTest, OwnPauseIsNotSilence) {
  start_shard();
  shard->get_process(kA)->pause_for(milliseconds(1010));
  for (const std::size_t backup : {kB, kC}) shard->get_process(backup)->pause_for(seconds(1));
  run_for(seconds(2));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 1);
}

class SlowCommitTest : public ShardFixture {
 protected:
  /// Returns after the first handover.
  void start_slow_shard() {
    start_shard();
    // The round trip grows by steps, so that no process is silent for an election timeout.
    for (const Duration delay : {milliseconds(10), milliseconds(20), milliseconds(28)}) {
      shard->set_network_faults({.min_delay = delay, .max_delay = delay});
      run_load(milliseconds(100), milliseconds(5));
    }
    run_load(seconds(3), milliseconds(5));
    EXPECT_EQ(shard->get_stored_record().value().epoch, 2);
  }
};

// See journal/bugs/handover-rules-alternate.md.
TEST_F(SlowCommitTest, SlowPrimaryThatGetsItsRoleBackKeepsIt) {
  start_slow_shard();
  ASSERT_EQ(get_consensus(wait_for_primary()).request_handover(get_status(kA).self.address), "");
  run_load(seconds(20), milliseconds(5));
  EXPECT_EQ(shard->find_primary(), kA);
  EXPECT_EQ(shard->get_stored_record().value().epoch, 3);
}

TEST_F(SlowCommitTest, SlownessThatEveryPrimaryHasCausesOneHandoverPerMinute) {
  start_slow_shard();
  EXPECT_LT(run_load(seconds(55), milliseconds(5)), milliseconds(20));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 2);
  run_load(seconds(10), milliseconds(5));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 3);
}

TEST_F(TakeoverTest, SlowDisksDoNotPreventATakeover) {
  options.has_disks = true;
  start_shard();
  for (const std::size_t backup : {kB, kC})
    shard->get_disk(backup).set_options({.min_delay = milliseconds(300), .max_delay = milliseconds(400)});
  shard->kill_process(kA);
  commit_command();
  EXPECT_EQ(shard->get_stored_record().value().epoch, 2);
}

TEST_F(TakeoverTest, PrimaryWhoseEntriesAreLostHandsOver) {
  start_shard();
  // Its heartbeats pass, as on a path that drops large datagrams.
  shard->set_request_filter([&](const Buffer& request) {
    const agreement::Message message = agreement::decode_message(request).value();
    if (std::holds_alternative<agreement::FetchRequest>(message.body)) return false;
    return message.header.sender.address != get_node_address(kA) ||
           !std::holds_alternative<agreement::AppendRequest>(message.body);
  });
  // The successor hears first from the old primary, whose log is the best, and cannot fetch it.
  shard->set_event_observer([&](ShardEvent event, std::size_t node_index) {
    if (event == ShardEvent::kCandidacy)
      shard->get_process(node_index == kB ? kC : kB)->pause_for(milliseconds(5));
  });
  EXPECT_LT(run_load(seconds(3), milliseconds(5)), milliseconds(2200));
  EXPECT_EQ(shard->get_stored_record().value().epoch, 2);
  expect_convergence();
}

TEST_F(TakeoverTest, CandidateWhoseFetchKeepsFailingLeavesTheTakeoverToTheBestLog) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    start_shard(seed);
    shard->set_request_filter([](const Buffer& request) {
      return !std::holds_alternative<agreement::FetchRequest>(
          agreement::decode_message(request).value().body);
    });
    shard->block_link(kA, kC, kEntryLane, 1);
    commit_command();
    shard->kill_process(kA);
    shard->get_store().set_reachable(kB, false);
    wait_until([&] { return get_consensus(kC).get_role() == ConsensusRole::kCandidate; });
    shard->get_store().set_reachable(kB, true);
    EXPECT_LT(run_load(seconds(3), milliseconds(5)), seconds(2)) << seed;
    EXPECT_EQ(shard->find_primary(), kB) << seed;
  }
}

TEST_F(TakeoverTest, PrimaryWhoseDiskHangsHandsOver) {
  options.has_disks = true;
  options.consensus.max_log_bytes = 64 << 10;
  start_shard();
  shard->get_disk(kA).set_options({.min_delay = seconds(60), .max_delay = seconds(60)});
  EXPECT_LT(run_load(seconds(1)), milliseconds(10));
  EXPECT_NE(shard->find_primary(), kA);
}

TEST_F(TakeoverTest, PrimaryWhoseDiskHangsHandsOverAtALowRateToo) {
  options.has_disks = true;
  start_shard();
  shard->get_disk(kA).set_options({.min_delay = seconds(60), .max_delay = seconds(60)});
  EXPECT_LT(run_load(seconds(3), milliseconds(2)), milliseconds(10));
  EXPECT_NE(shard->find_primary(), kA);
}

TEST_F(TakeoverTest, StoreOutageStopsOnlyTakeovers) {
  start_shard();
  shard->get_store().set_available(false);
  EXPECT_LT(run_load(seconds(2), milliseconds(2)), milliseconds(5));
  EXPECT_NE(get_status(kA).store_error, "");

  shard->block_node(kA, 1);
  run_for(milliseconds(200));
  EXPECT_FALSE(get_consensus(kA).is_serving());
  EXPECT_THAT(get_status(kA).refusal_reason,
              HasSubstr("no majority of the members: 127.0.0.1:7401 does not respond"));
  EXPECT_THAT(get_status(kB).refusal_reason, HasSubstr("a takeover needs the store"));
  shard->block_node(kA, -1);
  expect_convergence();
}

TEST_F(TakeoverTest, PausedPrimaryAnswersNoStaleQuery) {
  start_shard();
  shard->block_node(kA, 1);
  shard->get_store().set_reachable(kA, false);
  shard->get_process(kA)->pause_for(milliseconds(300));
  run_load(milliseconds(200));
  shard->get_process(kA)->submit_query();
  run_for(seconds(1));
  EXPECT_EQ(shard->get_counters().answered_queries, 0);
}

// Figure 8 of the Raft paper.
TEST_F(TakeoverTest, EntryOfAnEarlierEpochDoesNotCommitByCounting) {
  options.consensus.max_uncommitted_bytes = 4096;  // One entry per message.
  start_shard();
  run_for(milliseconds(20));
  // Only A has a command of epoch 1, and only C has the first entry of epoch 2, at the same index.
  for (const std::size_t backup : {kB, kC}) shard->block_link(kA, backup, kEntryLane, 1);
  shard->block_link(kC, kB, kEntryLane, 1);
  shard->block_link(kC, kA, SimulatedShard::kAllLanes, 1);
  shard->get_process(kA)->submit_command(8);
  ASSERT_EQ(get_consensus(kA).request_handover(get_node_address(kC)), "");
  wait_until([&] { return shard->find_primary() == kC; });
  // In epoch 3, A copies the command to B, but not its own first entry.
  shard->block_node(kC, 1);
  for (const std::size_t node_index : {kB, kC}) shard->get_store().set_reachable(node_index, false);
  shard->block_link(kA, kB, kEntryLane, -1);
  shard->set_request_filter([](const Buffer& request) {
    const agreement::Message message = agreement::decode_message(request).value();
    const auto* append = std::get_if<agreement::AppendRequest>(&message.body);
    return append == nullptr || append->batch.entries.empty() || append->batch.entries.back().epoch != 3;
  });
  wait_until([&] { return get_consensus(kB).get_last_position().index > get_status(kB).commit_index; });
  run_for(milliseconds(20));
  EXPECT_EQ(count_commits(), 3);
  // The log of C is more up to date than that of B, so the command is dropped.
  shard->kill_process(kA);
  shard->block_node(kC, -1);
  shard->block_link(kC, kB, kEntryLane, -1);
  shard->get_store().set_reachable(kC, true);
  wait_for_primary();
  EXPECT_EQ(count_commits(), 3);
}

TEST_F(TakeoverTest, EntriesArePipelinedAndSentOnce) {
  constexpr std::size_t kPayloadBytes = 16 << 10;
  options.network = {.min_delay = microseconds(500),
                     .max_delay = microseconds(900),
                     .late_probability = 0.01,
                     .max_late_delay = milliseconds(5)};
  start_shard();
  run_load(milliseconds(100), microseconds(50), kPayloadBytes);
  run_for(milliseconds(10));
  EXPECT_EQ(count_commits(), 3 + 2000);
  EXPECT_LT(shard->get_counters().request_bytes[static_cast<std::size_t>(Lane::kEntries)],
            2 * 2001 * (kPayloadBytes + kEntryHeaderBytes));
  run_for(milliseconds(20));
  for (const std::size_t node_index : {kA, kB, kC}) EXPECT_EQ(get_status(node_index).retained_log_bytes, 0);
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
