#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <optional>

#include "simulation/consensus/simulated_shard.h"

namespace crpc::replication::detail::simulation {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::HasSubstr;

/// Scripted runs of a SimulatedShard. A Violation fails the test as an exception.
class ShardFixture : public ::testing::Test {
 protected:
  /// Node indexes. kA is the first primary.
  static constexpr std::size_t kA = 0;
  static constexpr std::size_t kB = 1;
  static constexpr std::size_t kC = 2;
  static constexpr std::size_t kD = 3;
  static constexpr std::size_t kE = 4;
  static constexpr unsigned kEntryLane = 1U << static_cast<unsigned>(Lane::kEntries);
  static constexpr unsigned kSnapshotLane = 1U << static_cast<unsigned>(Lane::kSnapshot);

  /// Starts three processes with `options`, and commits a few commands.
  void start_shard(std::uint64_t seed = 1) {
    shard.emplace(seed, options);
    for (const std::size_t node_index : {kA, kB, kC}) shard->start_process(node_index);
    wait_until_healthy();
    for (int count = 0; count < 3; ++count) commit_command();
  }

  Consensus& get_consensus(std::size_t node_index) { return shard->get_process(node_index)->get_consensus(); }
  ConsensusStatus get_status(std::size_t node_index) { return get_consensus(node_index).get_status(); }
  std::uint64_t count_commits() { return shard->get_counters().committed_commands; }
  void run_for(Duration duration) { shard->get_events().run_for(duration); }

  void wait_until(const std::function<bool()>& condition, Duration timeout = seconds(10)) {
    const Duration deadline = shard->get_events().get_time() + timeout;
    while (!condition()) {
      if (shard->get_events().get_time() >= deadline) throw Violation("timeout", "the condition stays false");
      run_for(microseconds(500));
    }
  }
  void wait_until_healthy() {
    wait_until([&] { return shard->is_healthy(); });
  }

  /// Returns the node of the primary once it serves.
  std::size_t wait_for_primary() {
    wait_until([&] { return shard->find_primary() && get_consensus(*shard->find_primary()).is_serving(); });
    return *shard->find_primary();
  }
  void commit_command() {
    const std::size_t primary = wait_for_primary();
    const std::uint64_t previous_count = count_commits();
    shard->get_process(primary)->submit_command(8);
    wait_until([&] { return count_commits() > previous_count; });
  }

  /// Submits a command to each serving primary per `interval`, and returns the longest time without a commit.
  Duration run_load(Duration duration, Duration interval = microseconds(500), std::size_t payload_bytes = 8) {
    Duration longest_gap{};
    Duration gap{};
    for (Duration time{}; time < duration; time += interval) {
      for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
        SimulatedProcess* process = shard->get_process(node_index);
        if (process != nullptr && !process->is_paused() && process->get_consensus().is_serving())
          process->submit_command(payload_bytes);
      }
      const std::uint64_t previous_count = count_commits();
      run_for(interval);
      gap = count_commits() > previous_count ? Duration(0) : gap + interval;
      longest_gap = std::max(longest_gap, gap);
    }
    return longest_gap;
  }

  void restart_process(std::size_t node_index) {
    shard->kill_process(node_index);
    shard->start_process(node_index);
  }
  void cut_power(std::size_t node_index) {
    shard->kill_process(node_index);
    shard->get_disk(node_index).crash();
  }
  void move_shard(std::size_t first, std::size_t second, std::size_t third) {
    shard->set_addresses({get_node_address(first), get_node_address(second), get_node_address(third)});
    for (const std::size_t node_index : {first, second, third}) shard->start_process(node_index);
  }
  /// Commits a command, which every member must apply to the same state.
  void expect_convergence() {
    wait_until_healthy();
    commit_command();
    const LogIndex index = shard->get_checker().get_moment().commit_index;
    for (const Member& member : shard->get_written_records().back().members) {
      const SimulatedProcess* process = shard->find_process(get_node_index(member.address), member.id);
      ASSERT_NE(process, nullptr);
      wait_until([&] { return process->get_state().get_index() >= index; });
    }
  }

  ShardOptions options;
  std::optional<SimulatedShard> shard;
};

}  // namespace crpc::replication::detail::simulation
