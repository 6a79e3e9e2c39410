#include "replication/consensus/messages.h"

#include <algorithm>
#include <vector>

#include "simulation/consensus/shard_fixture.h"

namespace crpc::replication::detail::simulation {
namespace {

using agreement::decode_message;
using agreement::encode_message;

/// Returns a message of each type.
std::vector<agreement::Message> create_sample_messages() {
  const SharedBytes bytes = SharedBytes::from_buffer(Buffer::copy_from(as_bytes("payload")));
  const agreement::LogSummary log{{1, 4}, {{1, 9}, {3, 12}}};
  const agreement::EntryBatch batch{{1, 9}, {{3, {}}, {3, bytes}}};
  const agreement::CopyOrder order{5, 6, {get_node_address(2), 7, 8}, true, 9};
  const std::vector<agreement::MessageBody> bodies = {
      agreement::AppendRequest{{1, 2, 3}, batch},
      agreement::HeartbeatRequest{{1, 2, 3}, 4, order, 10, 11},
      agreement::VoteRequest{1},
      agreement::SealRequest{1},
      agreement::FetchRequest{1},
      agreement::ChunkRequest{order, {1, 9}, 2, SnapshotChunk{bytes, true}},
      agreement::BackupReport{.sequence = 1, .received_index = 3, .match_index = 2, .log = log},
      agreement::VoteResponse{1, true, false, log},
      agreement::SealResponse{true, log},
      agreement::FetchResponse{batch},
      agreement::ChunkResponse{1, 2, 3},
      agreement::Rejection{},
      agreement::CopyReport{1, agreement::CopyCondition::kFailed}};
  std::vector<agreement::Message> messages;
  messages.reserve(bodies.size());
  for (const agreement::MessageBody& body : bodies)
    messages.push_back({{{1, 2}, {3, 4}, 5, {get_node_address(1), 6, 7}}, body});
  return messages;
}

Buffer mutate_bytes(const Buffer& original, FaultGenerator& random) {
  Buffer buffer = Buffer::copy_from(original.get_view());
  for (std::uint64_t count = random.draw_integer(1, 3); count > 0; --count) {
    const std::uint64_t value =
        random.draw_event(0.5) ? random.draw_integer(0, 4) : random.draw_integer(0, 255);
    buffer.data()[random.draw_integer(0, buffer.size() - 1)] = static_cast<std::byte>(value);
  }
  return buffer;
}

TEST(ConsensusMessagesTest, EachTypeHasOneEncodingAndNoValidPrefix) {
  const std::vector<agreement::Message> messages = create_sample_messages();
  ASSERT_EQ(messages.size(), std::variant_size_v<agreement::MessageBody>);
  for (const agreement::Message& message : messages) {
    const Buffer buffer = encode_message(message);
    const agreement::Message decoded = decode_message(buffer).value();
    EXPECT_EQ(decoded.body.index(), message.body.index());
    const Buffer encoded = encode_message(decoded);
    EXPECT_TRUE(std::ranges::equal(encoded.get_view(), buffer.get_view()));
    for (std::size_t size = 0; size < buffer.size(); ++size)
      EXPECT_FALSE(decode_message(Buffer::copy_from(buffer.get_view().first(size)))) << size;
    const std::string longer = std::string(as_text(buffer.get_view())) + '\0';
    EXPECT_FALSE(decode_message(Buffer::copy_from(as_bytes(longer))));
  }
}

TEST(ConsensusMessagesTest, ChangedBytesAreRejectedOrEncodeToThemselves) {
  FaultGenerator random(1);
  int rejected_count = 0;
  int accepted_count = 0;
  for (const agreement::Message& message : create_sample_messages()) {
    const Buffer original = encode_message(message);
    for (int attempt = 0; attempt < 5000; ++attempt) {
      const Buffer buffer = mutate_bytes(original, random);
      const std::optional<agreement::Message> decoded = decode_message(buffer);
      ++(decoded ? accepted_count : rejected_count);
      if (!decoded) continue;
      const Buffer encoded = encode_message(*decoded);
      ASSERT_TRUE(std::ranges::equal(encoded.get_view(), buffer.get_view()));
    }
  }
  EXPECT_GT(rejected_count, 1000);
  EXPECT_GT(accepted_count, 1000);
}

TEST(ConsensusMessagesTest, ImpossibleLogsAreRejected) {
  const agreement::MessageHeader header = create_sample_messages().front().header;
  const std::vector<agreement::MessageBody> bodies = {
      agreement::FetchResponse{{{2, 9}, {{1, {}}}}},          // The epoch decreases.
      agreement::FetchResponse{{{2, 9}, {{4, {}}}}},          // The sender's epoch is 3.
      agreement::FetchResponse{{{2, ~LogIndex{0}}, {}}},      // The next index overflows.
      agreement::SealResponse{true, {{1, 4}, {{2, 4}}}},      // The index does not increase.
      agreement::SealResponse{true, {{0, 4}, {}}},            // Only the empty log has epoch 0.
      agreement::BackupReport{.match_index = 1, .log = {}}};  // More is durable than was received.
  for (const agreement::MessageBody& body : bodies)
    EXPECT_FALSE(decode_message(encode_message({header, body})));
}

using MalformedRequestTest = ShardFixture;

TEST_F(MalformedRequestTest, GetsOneResponseAndChangesNothing) {
  start_shard();
  const MemberId sender_id = shard->get_process(kA)->get_id();
  SimulatedProcess& backup = *shard->get_process(kB);
  backup.receive_request(kA, sender_id, Buffer::copy_from(as_bytes("not a message")));
  // These are of another cluster, in a later epoch.
  for (const agreement::Message& message : create_sample_messages())
    backup.receive_request(kA, sender_id, encode_message(message));
  EXPECT_EQ(backup.count_open_requests(), 0);
  EXPECT_EQ(get_status(kB).counters.rejected_messages, 1 + std::variant_size_v<agreement::MessageBody>);
  EXPECT_EQ(get_consensus(kB).get_epoch(), 1);
  expect_convergence();
}

}  // namespace
}  // namespace crpc::replication::detail::simulation
