// The exchange of batches between a socket and the log thread.

#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "replication/service/call_batch.h"

namespace crpc::replication::test {
namespace {

using detail::BatchRing;
using detail::CallBatch;

std::unique_ptr<BatchRing> make_ring() {
  return std::make_unique<BatchRing>(std::make_shared<crpc::detail::AnswerSignal>([] {}));
}

TEST(BatchRingTest, OnlyTheLastBatchCanBeWithdrawnAndOnlyUntilItIsAcquired) {
  const auto ring = make_ring();
  CallBatch first;
  CallBatch second;
  EXPECT_FALSE(ring->try_withdraw_batch());
  ring->submit_batch(first, 2, 1, Duration(20));
  ring->submit_batch(second, 3, 1, Duration(30));
  ASSERT_TRUE(ring->try_withdraw_batch());
  EXPECT_FALSE(ring->try_withdraw_batch());
  EXPECT_EQ(ring->get_waiting_time(), Duration(20));

  ring->acquire_slots();
  ASSERT_EQ(ring->peek_slot()->batch, &first);
  ring->take_slot();
  EXPECT_EQ(ring->peek_slot(), nullptr);

  ring->submit_batch(second, 7, 2, Duration(70));
  ring->acquire_slots();
  EXPECT_FALSE(ring->try_withdraw_batch());
  EXPECT_EQ(ring->peek_slot()->call_count, 7);
}

TEST(BatchRingTest, TheLogThreadTakesEachCallOnceAndInOrderWhileBatchesAreExtended) {
  constexpr std::uint32_t kCallCount = 4000;
  static_assert(kCallCount < BatchRing::kCapacity);
  const auto ring = make_ring();
  std::deque<CallBatch> batches;
  const std::jthread socket([&] {
    for (std::uint32_t sequence = 0; sequence < kCallCount; ++sequence) {
      CallBatch& batch = ring->try_withdraw_batch() ? batches.back() : batches.emplace_back();
      batch.records.append_value(sequence);
      ring->submit_batch(batch, batch.records.size() / sizeof(sequence), 1, {});
      if (sequence % 4 == 0) std::this_thread::yield();
    }
  });
  for (std::uint32_t expected_sequence = 0; expected_sequence < kCallCount; std::this_thread::yield()) {
    ring->acquire_slots();
    for (; const BatchRing::Slot* slot = ring->peek_slot(); ring->take_slot()) {
      detail::FieldReader records(slot->batch->records.get_view());
      for (std::size_t index = 0; index < slot->call_count; ++index)
        ASSERT_EQ(records.read_value<std::uint32_t>(), expected_sequence++);
      ASSERT_TRUE(records.is_finished());
    }
  }
}

}  // namespace
}  // namespace crpc::replication::test
