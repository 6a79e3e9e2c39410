#include "replication/disk/instance_id.h"

#include "crypto/crc32c.h"
#include "wire/integer.h"

namespace crpc::replication::detail {
namespace {

/// Set in a modification time whose hash covers the generation.
constexpr std::uint32_t kGenerationFlag = 1U << 30;
constexpr std::uint32_t kInstanceIdMask = kGenerationFlag - 1;

std::uint32_t hash_inode(const InodeIdentity& inode, bool covers_generation) {
  using crpc::detail::compute_crc32c;
  using crpc::detail::get_layout_bytes;
  using crpc::detail::WireInteger;
  const WireInteger<8> origin = inode.birth_time_ns != 0 ? inode.birth_time_ns : inode.number;
  const WireInteger<8> number = inode.number;
  const WireInteger<4> generation = inode.generation.value_or(0);
  const auto checksum =
      covers_generation
          ? compute_crc32c({get_layout_bytes(origin), get_layout_bytes(number), get_layout_bytes(generation)})
          : compute_crc32c({get_layout_bytes(origin)});
  return *crpc::detail::read_layout<WireInteger<4>>(checksum);
}

}  // namespace

std::uint32_t encode_instance_id(InstanceId id, const InodeIdentity& inode, InodeHash hash) {
  const bool covers_generation =
      inode.generation && (hash == InodeHash::kGeneration || inode.birth_time_ns == 0);
  return ((id + hash_inode(inode, covers_generation)) & kInstanceIdMask) |
         (covers_generation ? kGenerationFlag : 0);
}

InstanceId decode_instance_id(std::uint32_t modification_time_s, const InodeIdentity& inode) {
  return (modification_time_s - hash_inode(inode, (modification_time_s & kGenerationFlag) != 0)) &
         kInstanceIdMask;
}

}  // namespace crpc::replication::detail
