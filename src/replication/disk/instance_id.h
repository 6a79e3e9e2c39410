#pragma once

#include <cstdint>
#include <optional>

/// A file stores its InstanceId in its modification time, offset by a hash of its inode. A copy can preserve
/// the time but not the inode, so it decodes to an unrelated id.
namespace crpc::replication::detail {

/// Tells a file from its copies. It is below 2^30.
using InstanceId = std::uint32_t;

struct InodeIdentity {
  /// Zero if the file system stores none. Files that are created in one clock tick have the same.
  std::uint64_t birth_time_ns = 0;
  /// It is reused at once, and a file system without generations may renumber its inodes at each mount.
  std::uint64_t number = 0;
  /// Differs for each use of `number`.
  std::optional<std::uint32_t> generation;
};

enum class InodeHash : std::uint8_t {
  /// Version 0.2.0 decodes it too. On a file system without birth times, it means kGeneration.
  kBirthTime,
  /// Also covers the inode's number and generation, if it has one.
  kGeneration,
};

/// Returns the modification time, in seconds below 2^31, that stores `id` in `inode`.
std::uint32_t encode_instance_id(InstanceId id, const InodeIdentity& inode, InodeHash hash);
InstanceId decode_instance_id(std::uint32_t modification_time_s, const InodeIdentity& inode);

}  // namespace crpc::replication::detail
