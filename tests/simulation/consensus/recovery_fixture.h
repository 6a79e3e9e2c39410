// Restarts of a whole shard from copies and snapshots of its disks.

#pragma once

#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {

class ShardRecoveryTest : public ShardFixture {
 protected:
  void start_all_processes() {
    for (const std::size_t node_index : {kA, kB, kC}) shard->start_process(node_index);
  }
  void cut_all_power() {
    for (const std::size_t node_index : {kA, kB, kC}) cut_power(node_index);
  }
  std::vector<DiskImage> save_all_disks() {
    std::vector<DiskImage> images;
    for (const std::size_t node_index : {kA, kB, kC})
      images.push_back(shard->get_disk(node_index).save_image());
    return images;
  }
  void restart_from_copies(const std::vector<DiskImage>& images) {
    cut_all_power();
    for (const std::size_t node_index : {kA, kB, kC})
      shard->get_disk(node_index).restore_image(images[node_index]);
    start_all_processes();
  }
  /// As snapshots of the disks, which only the record's commit position exposes.
  void restart_from_images(const std::vector<DiskImage>& images) {
    cut_all_power();
    for (const std::size_t node_index : {kA, kB, kC})
      shard->get_disk(node_index).roll_back_to_image(images[node_index]);
    start_all_processes();
  }
  void stop_cleanly() {
    const std::size_t primary = wait_for_primary();
    const LogIndex commit_index = get_status(primary).commit_index;
    shard->get_process(primary)->store_final_commit();
    cut_all_power();
    wait_until([&] { return shard->get_stored_record().value().commit_index == commit_index; });
  }
  /// A is cut off with the joiner D, and sends it an entry that the next primary replaces. B and C are then
  /// lost. Returns the commit index of A.
  LogIndex leave_rejected_entry_on_joiner() {
    shard->set_addresses({get_node_address(kA), get_node_address(kB), get_node_address(kD)});
    wait_until([&] { return get_consensus(kA).get_record()->addresses[2] == get_node_address(kD); });
    shard->get_store().set_reachable(kA, false);
    shard->start_process(kD);
    wait_until([&] { return get_status(kD).commit_index == get_status(kA).commit_index; });
    for (const std::size_t node_index : {kB, kC}) {
      for (const std::size_t other_index : {kA, kD}) {
        shard->block_link(node_index, other_index, SimulatedShard::kAllLanes, 1);
        shard->block_link(other_index, node_index, SimulatedShard::kAllLanes, 1);
      }
    }
    const LogIndex commit_index = get_status(kA).commit_index;
    shard->get_process(kA)->submit_command(8);
    wait_until([&] { return get_consensus(kD).get_last_position().index > commit_index; });
    wait_until([&] { return shard->find_primary() == kB || shard->find_primary() == kC; });
    commit_command();
    for (const std::size_t node_index : {kB, kC}) cut_power(node_index);
    shard->get_store().set_reachable(kA, true);
    return commit_index;
  }
  void expect_refusal_until_recovery(const std::string& reason) {
    run_for(seconds(3));
    EXPECT_EQ(shard->find_primary(), std::nullopt);
    for (const std::size_t node_index : {kA, kB, kC})
      EXPECT_THAT(get_status(node_index).refusal_reason,
                  ::testing::AllOf(HasSubstr(reason), HasSubstr("crpc shard recover")));
    shard->expect_lossy_recovery();
    EXPECT_EQ(get_consensus(kA).request_recovery(), "");
    expect_convergence();
  }
};

}  // namespace crpc::replication::detail::simulation
