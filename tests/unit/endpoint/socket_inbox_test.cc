#include "core/server/socket_inbox.h"

#include <gtest/gtest.h>

namespace crpc::detail {
namespace {

TEST(SocketInboxTest, CountsEachDatagramThatItDrops) {
  SocketInbox inbox;
  inbox.set_wake_callback([] {});
  const std::vector<std::byte> bytes(2500);
  ReceivedBatch batch{};
  batch.bytes = bytes;
  batch.segment_size = 1000;
  constexpr std::size_t kAddedCount = 1000;
  for (std::size_t index = 0; index < kAddedCount; ++index) {
    inbox.add_hello({}, TimePoint{});
    inbox.add_batch(batch, TimePoint{});
  }
  const SocketInbox::Contents contents = inbox.take_contents();
  ASSERT_LT(contents.hellos.size(), kAddedCount);
  ASSERT_LT(contents.batches.size(), kAddedCount);
  EXPECT_EQ(contents.drop_count,
            kAddedCount - contents.hellos.size() + 3 * (kAddedCount - contents.batches.size()));
  EXPECT_EQ(inbox.take_contents().drop_count, 0U);
}

}  // namespace
}  // namespace crpc::detail
