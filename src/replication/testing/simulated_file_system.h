#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "replication/disk/file_system.h"
#include "replication/testing/fault_generator.h"

namespace crpc::replication::detail {

/// The contents of each file.
using DiskImage = std::map<std::string, std::string>;

/// A directory in memory that knows which of its changes are durable. It must outlive its files.
class SimulatedFileSystem final : public FileSystem {
 public:
  static constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

  explicit SimulatedFileSystem(std::uint64_t seed) : generator_(seed) {}

  std::string get_path(const std::string& name) const override { return "simulated-disk/" + name; }
  std::vector<std::string> list_files() override;
  std::unique_ptr<File> open_file(const std::string& name, OpenMode mode) override;
  void rename_file(const std::string& name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  void sync_directory() override;
  std::shared_ptr<void> try_lock_file(const std::string& name) override;

  /// Keeps a random subset of the changes that are not durable. A write may be torn at any byte, and leave
  /// zeros or garbage beyond the durable size.
  void lose_power();
  /// After `count` further changes or syncs, each one fails with an I/O error.
  void fail_after_operations(std::uint64_t count) { remaining_operations_ = count; }
  /// A write that exceeds `bytes` for all files stores what fits, and fails.
  void set_capacity(std::uint64_t bytes) { capacity_ = bytes; }
  std::uint64_t get_used_bytes() const;

  DiskImage save_image() const;
  /// Replaces all files durably. As a copy of files, they get new instance ids. With `is_block_level`, as a
  /// snapshot of the disk, each keeps that of the file that it replaces.
  void restore_image(const DiskImage& image, bool is_block_level);

 private:
  class SimulatedFile;
  struct Inode {
    std::string bytes;
    std::string durable_bytes;
    InstanceId instance_id = 0;
    /// The offset and size of each write since the last sync.
    std::vector<std::pair<std::size_t, std::size_t>> unsynced_ranges;
  };
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;
  /// Atomically removes one name and adds another. Either may be empty.
  struct NameChange {
    std::string removed_name;
    std::string added_name;
    std::shared_ptr<Inode> inode;
  };

  static void apply_name_change(const NameChange& change, Directory& directory);
  std::shared_ptr<Inode> create_inode(const std::string& bytes);
  void change_name(NameChange change);
  void count_operation(std::string_view action, const std::string& name);
  void tear_writes(Inode& inode);

  FaultGenerator generator_;
  InstanceId last_instance_id_ = 0;
  Directory directory_;
  Directory durable_directory_;
  std::vector<NameChange> unsynced_name_changes_;
  std::weak_ptr<void> lock_;
  std::uint64_t remaining_operations_ = kUnlimited;
  std::uint64_t capacity_ = kUnlimited;
};

}  // namespace crpc::replication::detail
