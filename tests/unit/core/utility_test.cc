#include <set>
#include "core/client/stall_detector.h"
#include "core/packet_window.h"
#include "unit/core/simulation_fixture.h"
#include "util/block_pool.h"
#include "util/id_table.h"
#include "util/ring_queue.h"
#include "wire/frames.h"

namespace crpc::test {
namespace {

TEST(BufferTest, CopySharesBytesAndOutlivesOriginal) {
  for (const std::size_t size : {0U, 1U, 32767U, 32768U, 1U << 20}) {
    Buffer original = Buffer::copy_from(as_bytes(make_payload(size)));
    const Buffer copy = original;
    EXPECT_EQ(copy.data(), original.data());
    original = {};
    original = Buffer::copy_from(as_bytes(make_payload(size, 1)));
    EXPECT_TRUE(as_text(copy.get_view()) == make_payload(size));
    EXPECT_EQ(copy.empty(), size == 0);
  }
  EXPECT_THAT([] { return Buffer(SIZE_MAX); }, match_error("exceeds the limit"));
}

TEST(CallResultTest, CopyOwnsBorrowedPayloadAndTiming) {
  std::string payload = "abc";
  CallTiming timing{.handler = 5us};
  const CallResult borrowed(detail::Completion{.payload = as_bytes(payload), .timing = &timing});
  const std::vector<CallResult> copies{borrowed};
  payload[0] = 'x';
  timing = {};
  EXPECT_THAT(borrowed, HasResponse("xbc"));
  EXPECT_THAT(copies[0], HasResponse("abc"));
  EXPECT_EQ(copies[0].get_timing().handler, 5us);
  EXPECT_EQ(copies[0].get_error_message(), "");
}

TEST(CallCallbackTest, MovesAndDestroysInlineAndAllocatedCallables) {
  const auto sum = std::make_shared<int>(0);
  std::vector<CallCallback> callbacks;
  callbacks.emplace_back([sum](const CallResult& /*result*/) { *sum += 1; });
  callbacks.emplace_back(
      [sum, values = std::array<int, 100>{10}](const CallResult& /*result*/) { *sum += values[0]; });
  callbacks.reserve(100);
  for (CallCallback& callback : callbacks) callback.invoke({});
  EXPECT_EQ(*sum, 11);
  EXPECT_EQ(sum.use_count(), 3);
  callbacks.clear();
  EXPECT_EQ(sum.use_count(), 1);
}

TEST(PacketWindowTest, AgreesWithSetOfReceivedPackets) {
  for (const std::uint64_t scale : {1U, 6U}) {
    detail::PacketWindow window;
    std::set<std::uint64_t> received{0};
    bool is_wide = false;
    // Packets below this have left the window.
    std::uint64_t first_number = 0;
    for (const char step : make_payload(20'000)) {
      const std::uint64_t highest = *received.rbegin();
      const std::uint64_t window_size = is_wide ? 1024 : 128;
      first_number = std::max(first_number, std::max(highest + 1, window_size) - window_size);
      const std::uint64_t offset = scale * static_cast<std::uint8_t>(step) + received.size() % scale;
      const std::uint64_t number =
          step == 0 ? highest + 200 * scale : std::max(highest, 240 * scale) - 240 * scale + offset;
      ASSERT_EQ(window.is_received(number), received.contains(number) || number < first_number) << number;
      if (window.is_received(number)) continue;
      window.mark_received(number);
      received.insert(number);
      is_wide |= number + 64 <= highest;
      ASSERT_EQ((window.get_recent_mask() >> 63) != 0, received.contains(window.get_highest() - 63));
    }
    EXPECT_TRUE(is_wide);
  }
}

TEST(PacketWindowTest, WideningAcceptsNoPacketThatHasLeftTheWindow) {
  detail::PacketWindow window;
  window.mark_received(500);
  EXPECT_TRUE(window.is_received(372));
  window.mark_received(400);
  window.mark_received(1000);
  EXPECT_TRUE(window.is_received(372));
  EXPECT_FALSE(window.is_received(373));
  EXPECT_TRUE(window.is_received(400));
}

TEST(RingQueueTest, KeepsOrderWhenGrowingWhileWrapped) {
  detail::RingQueue<int> queue;
  int expected = 0;
  for (int value = 0; value < 1000; ++value) {
    queue.push_back(value);
    if (value % 3 == 0) continue;
    ASSERT_EQ(queue.front(), expected++);
    queue.pop_front();
  }
  EXPECT_EQ(queue.size(), 334U);
  EXPECT_EQ(queue.back(), 999);
}

TEST(IdTableTest, ReusedIndexGetsNewId) {
  struct Object {
    explicit Object(std::uint64_t object_id) : id(object_id) {}
    std::uint64_t get_id() const { return id; }
    std::uint64_t id;
  };
  detail::IdTable<Object> table(UINT64_MAX);
  const std::uint64_t old_id = table.create_object().id;
  table.destroy_object(*table.find_object(old_id));
  const Object& successor = table.create_object();
  EXPECT_EQ(table.find_object(old_id), nullptr);
  EXPECT_EQ(table.find_object(successor.id), &successor);
  EXPECT_EQ(table.find_object(successor.id + 1), nullptr);
  EXPECT_EQ(table.size(), 1U);
}

TEST(BlockPoolTest, BlockExceedsRequestByAtMostOneQuarter) {
  for (std::size_t size = 32; size <= detail::BlockPool::kMaxBlockBytes; size += size / 100 + 1) {
    ASSERT_GE(detail::BlockPool::get_block_bytes(size), size);
    ASSERT_LE(detail::BlockPool::get_block_bytes(size), size + size / 4);
  }
}

TEST(StallDetectorTest, OneLongGapBetweenAttemptsIsNoStall) {
  detail::StallDetector detector;
  TimePoint now;
  for (int count = 0; count < 100; ++count) ASSERT_FALSE(detector.record_loss(now += 1us, 1s));
  EXPECT_FALSE(detector.record_loss(now += 1h, 1s));
  for (int count = 0; count < 95; ++count) ASSERT_FALSE(detector.record_loss(now += 10ms, 1s));
  EXPECT_TRUE(detector.record_loss(now += 30ms, 1s));
}

TEST(TimeBudgetTest, EncodingRoundsDownWithinItsPrecision) {
  const auto encode_time = [](Duration time) {
    return detail::CallParameters{0, detail::CallParameters::encode_budget(time)};
  };
  for (Duration time = 0ns; time < 300h; time += time / 7 + 300ns) {
    const Duration decoded = encode_time(time).get_remaining_time();
    ASSERT_LE(decoded, time);
    ASSERT_GE(decoded, time - time / 256 - 1us);
  }
  EXPECT_EQ(encode_time(-1s).get_remaining_time(), 0s);
  EXPECT_FALSE(encode_time(Duration::max()).is_timed());
  EXPECT_FALSE(encode_time(Duration::max()).has_metadata());
}

}  // namespace
}  // namespace crpc::test
