#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

#include "replication/consensus/log_storage.h"
#include "replication/testing/simulated_file_system.h"

namespace crpc::replication::detail {

struct SimulatedDiskOptions {
  /// A group of the log, or a step of a checkpoint, takes a time that is uniform in this range.
  Duration min_delay = std::chrono::microseconds(50);
  Duration max_delay = std::chrono::microseconds(500);
  /// Small, so that short runs have many segments.
  std::uint64_t segment_bytes = 4096;
};

/// One machine's data directory, with the real format and recovery, in virtual time. Single-threaded. Its
/// storages and scheduled tasks may outlive it.
class SimulatedDisk {
 public:
  SimulatedDisk(TaskScheduler scheduler, std::uint64_t seed, const SimulatedDiskOptions& options = {});

  /// As the real open_log_storage. Destroying the result is as SIGKILL: its pending work stops at a random
  /// operation, and what it has written stays in the page cache.
  std::unique_ptr<LogStorage> open_log_storage(std::function<void()> wake);

  /// A power loss. An open storage stops likewise and does nothing more, and unsynced data is lost or torn.
  void crash();
  /// These three crash first. An erased directory gets a new id. restore_image copies files, and
  /// roll_back_to_image is a snapshot of the disk, which the directory cannot detect.
  void erase() { restore_image({}); }
  void restore_image(const DiskImage& image);
  void roll_back_to_image(const DiskImage& image);
  DiskImage save_image() const;

  void set_capacity(std::uint64_t bytes);
  /// Applies to the tasks that start later, and `segment_bytes` to later storages.
  void set_options(const SimulatedDiskOptions& options);
  /// For I/O errors.
  SimulatedFileSystem& get_file_system();

 private:
  struct State;
  struct Process;
  class Executor;
  std::shared_ptr<State> state_;
  std::weak_ptr<Process> process_;
};

}  // namespace crpc::replication::detail
