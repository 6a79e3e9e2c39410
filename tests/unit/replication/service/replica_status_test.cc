#include <gtest/gtest.h>

#include <vector>

#include "crpc/replication/administration.h"

namespace crpc::replication {
namespace {

std::vector<std::byte> encode_replica_status(const ReplicaStatus& status) {
  std::vector<std::byte> bytes(Codec<ReplicaStatus>::get_encoded_size(status));
  Codec<ReplicaStatus>::encode_message(status, bytes);
  return bytes;
}

TEST(ReplicaStatusCodecTest, KeepsTheFieldsOfARecovery) {
  const Address peer = Address::resolve("127.0.0.1:7401");
  const ReplicaStatus status{.cluster_id = 7,
                             .record = ShardRecord{.cluster_id = 7, .revision = 3, .addresses = {peer}},
                             .recent_peers = {peer},
                             .reported_loss = "an update is missing",
                             .known_commit_index = 9,
                             .member_id = 11,
                             .directory_id = 13,
                             .election_timeout_ms = 75};
  ReplicaStatus decoded;
  ASSERT_TRUE(Codec<ReplicaStatus>::decode_message(encode_replica_status(status), decoded));
  EXPECT_EQ(decoded.cluster_id, status.cluster_id);
  EXPECT_EQ(decoded.record, status.record);
  EXPECT_EQ(decoded.recent_peers, status.recent_peers);
  EXPECT_EQ(decoded.reported_loss, status.reported_loss);
  EXPECT_EQ(decoded.known_commit_index, status.known_commit_index);
  EXPECT_EQ(decoded.member_id, status.member_id);
  EXPECT_EQ(decoded.directory_id, status.directory_id);
  EXPECT_EQ(decoded.election_timeout_ms, status.election_timeout_ms);
}

TEST(ReplicaStatusCodecTest, ReadsAStatusWithoutATail) {
  // The size in version 0.2.0, without a primary, texts or backups.
  constexpr std::size_t kStatusBytes = 88;
  std::vector<std::byte> bytes =
      encode_replica_status({.epoch = 5, .cluster_id = 7, .known_commit_index = 9});
  bytes.resize(kStatusBytes);
  ReplicaStatus decoded;
  ASSERT_TRUE(Codec<ReplicaStatus>::decode_message(bytes, decoded));
  EXPECT_EQ(decoded.epoch, 5U);
  EXPECT_EQ(decoded.cluster_id, 0U);
  EXPECT_EQ(decoded.known_commit_index, std::nullopt);
  bytes.pop_back();
  EXPECT_FALSE(Codec<ReplicaStatus>::decode_message(bytes, decoded));
}

}  // namespace
}  // namespace crpc::replication
