#include "replication/store/record_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "crypto/crc32c.h"
#include "wire/integer.h"

namespace crpc::replication::detail {
namespace {

using crpc::detail::WireInteger;

constexpr std::array<char, 8> kRecordMagic = {'c', 'r', 'p', 'c', 's', 'h', 'r', 'd'};
constexpr std::uint32_t kRecordVersion = 1;
/// A record with `next_members` has this version, and StoredMembers after the StoredRecord.
constexpr std::uint32_t kMovingRecordVersion = 2;
constexpr std::size_t kMaxShardCount = 4096;

struct StoredAddress {
  std::array<std::uint8_t, 16> ip;
  WireInteger<4> scope_id;
  WireInteger<2> port;
};

struct StoredMember {
  StoredAddress address;
  WireInteger<8> id;
  WireInteger<8> directory_id;
};

using StoredMembers = std::array<StoredMember, kReplicaCount>;

struct StoredRecordPrefix {
  std::array<char, 8> magic;
  WireInteger<4> version;
};

/// Every version starts with the prefix, and is followed by the CRC32C of all its bytes.
struct StoredRecord {
  StoredRecordPrefix prefix;
  WireInteger<8> cluster_id;
  WireInteger<4> shard_index;
  WireInteger<4> shard_count;
  WireInteger<8> revision;
  std::array<StoredAddress, kReplicaCount> addresses;
  WireInteger<8> epoch;
  StoredMember primary;
  StoredMembers members;
  WireInteger<8> commit_epoch;
  WireInteger<8> commit_index;
  WireInteger<1> is_commit_final;
  WireInteger<8> store_id;
};

StoredAddress encode_stored_address(const Address& address) {
  return {address.ip, address.scope_id, address.port};
}

Address decode_stored_address(const StoredAddress& address) {
  return {address.ip, address.scope_id, address.port};
}

StoredMember encode_stored_member(const Member& member) {
  return {encode_stored_address(member.address), member.id, member.directory_id};
}

Member decode_stored_member(const StoredMember& member) {
  return {decode_stored_address(member.address), member.id, member.directory_id};
}

}  // namespace

std::string encode_record(const ShardRecord& record) {
  const bool is_moving = record.next_members != ShardRecord().next_members;
  StoredRecord stored{{kRecordMagic, is_moving ? kMovingRecordVersion : kRecordVersion},
                      record.cluster_id,
                      record.shard_index,
                      record.shard_count,
                      record.revision,
                      {},
                      record.epoch,
                      encode_stored_member(record.primary)};
  std::ranges::transform(record.addresses, stored.addresses.begin(), encode_stored_address);
  std::ranges::transform(record.members, stored.members.begin(), encode_stored_member);
  stored.commit_epoch = record.commit_epoch;
  stored.commit_index = record.commit_index;
  stored.is_commit_final = record.is_commit_final ? 1 : 0;
  stored.store_id = record.store_id;
  std::string bytes(as_text(crpc::detail::get_layout_bytes(stored)));
  if (is_moving) {
    StoredMembers next_members{};
    std::ranges::transform(record.next_members, next_members.begin(), encode_stored_member);
    bytes += as_text(crpc::detail::get_layout_bytes(next_members));
  }
  const auto checksum = crpc::detail::compute_crc32c({as_bytes(bytes)});
  return bytes.append(as_text(checksum));
}

ShardRecord decode_record(std::string_view bytes, std::string_view source) {
  constexpr std::size_t kChecksumBytes = sizeof(crpc::detail::Checksum);
  const auto* prefix = crpc::detail::read_layout<StoredRecordPrefix>(as_bytes(bytes));
  if (prefix == nullptr || prefix->magic != kRecordMagic) {
    throw RecordFormatError(fmt::format("{} is not a shard record ({} bytes)", source, bytes.size()));
  }
  const ByteView body = as_bytes(bytes).first(bytes.size() - kChecksumBytes);
  if (!std::ranges::equal(crpc::detail::compute_crc32c({body}), as_bytes(bytes).last(kChecksumBytes))) {
    throw RecordFormatError(
        fmt::format("the shard record {} is damaged: its checksum does not match", source));
  }
  const bool is_moving = prefix->version == kMovingRecordVersion;
  if ((!is_moving && prefix->version != kRecordVersion) ||
      body.size() != sizeof(StoredRecord) + (is_moving ? sizeof(StoredMembers) : 0)) {
    throw RecordFormatError(fmt::format(
        "the shard record {} has format version {} and {} bytes; expected version {} or {}", source,
        std::uint32_t{prefix->version}, bytes.size(), kRecordVersion, kMovingRecordVersion));
  }
  const StoredRecord& stored = *crpc::detail::read_layout<StoredRecord>(body);
  ShardRecord record{stored.cluster_id,
                     stored.shard_index,
                     stored.shard_count,
                     stored.revision,
                     {},
                     stored.epoch,
                     decode_stored_member(stored.primary)};
  std::ranges::transform(stored.addresses, record.addresses.begin(), decode_stored_address);
  std::ranges::transform(stored.members, record.members.begin(), decode_stored_member);
  record.commit_epoch = stored.commit_epoch;
  record.commit_index = stored.commit_index;
  record.is_commit_final = stored.is_commit_final != 0;
  record.store_id = stored.store_id;
  if (is_moving) {
    std::ranges::transform(*crpc::detail::read_layout<StoredMembers>(body.subspan(sizeof(StoredRecord))),
                           record.next_members.begin(), decode_stored_member);
  }
  return record;
}

std::string escape_service_name(std::string_view service) {
  std::string escaped;
  for (const char character : service) {
    const bool is_plain = (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
                          (character >= '0' && character <= '9') || character == '-' || character == '_';
    escaped +=
        is_plain ? std::string(1, character) : fmt::format("%{:02X}", static_cast<unsigned char>(character));
  }
  return escaped;
}

std::string format_record_name(std::uint32_t shard_index) { return fmt::format("shard-{:05}", shard_index); }

void validate_replica_address(const Address& address) {
  const auto host_bytes = std::span(address.ip).last(address.is_ipv4() ? 4 : 16);
  if (address.port == 0 || std::ranges::count(host_bytes, 0) == std::ssize(host_bytes)) {
    throw Error(fmt::format("the replica address {} needs a specific IP address and a nonzero port",
                            address.to_string()));
  }
}

std::vector<ShardRecord> make_initial_records(ClusterId cluster_id,
                                              const std::vector<ShardAddresses>& shards) {
  if (shards.empty() || shards.size() > kMaxShardCount) {
    throw Error(fmt::format("a cluster has 1 to {} shards, not {}", kMaxShardCount, shards.size()));
  }
  std::set<Address> used_addresses;
  std::vector<ShardRecord> records;
  for (const ShardAddresses& addresses : shards) {
    for (const Address& address : addresses) {
      validate_replica_address(address);
      if (!used_addresses.insert(address).second) {
        throw Error(
            fmt::format("the address {} is listed twice; each replica needs its own", address.to_string()));
      }
    }
    records.push_back({.cluster_id = cluster_id,
                       .shard_index = static_cast<std::uint32_t>(records.size()),
                       .shard_count = static_cast<std::uint32_t>(shards.size()),
                       .revision = 1,
                       .addresses = addresses,
                       .is_commit_final = shards.size() > 1});
  }
  return records;
}

}  // namespace crpc::replication::detail
