#include "runtime/record_ring.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <thread>

#include "runtime/drain_rate_estimator.h"
#include "runtime/ring_deadline_index.h"

namespace crpc::detail {
namespace {

template <class Function>
std::size_t consume_records(RecordRing& ring, Function consume, bool skips_uncommitted = false) {
  std::size_t total_count = 0;
  while (const std::size_t count = ring.consume_batch(
             [&](auto records) { std::ranges::for_each(records, consume); }, skips_uncommitted))
    total_count += count;
  return total_count;
}

std::size_t discard_records(RecordRing& ring) {
  return consume_records(ring, [](std::byte*) {});
}

TEST(RecordRingTest, RefusesWhenFullAndAcceptsAfterConsumption) {
  RecordRing ring(4096);
  for (int index = 0; index < 64; ++index) ring.commit_record(ring.reserve_record(56));
  EXPECT_EQ(ring.reserve_record(1).record, nullptr);
  EXPECT_EQ(discard_records(ring), 64);
  EXPECT_NE(ring.reserve_record(RecordRing::kMaxRecordBytes).record, nullptr);
}

TEST(RecordRingTest, UncommittedRecordDelaysLaterRecordsAndSurvivesClose) {
  RecordRing ring(4096);
  const auto first = ring.reserve_record(8);
  ring.commit_record(ring.reserve_record(8));
  ring.close();
  EXPECT_EQ(ring.reserve_record(8).record, nullptr);
  EXPECT_EQ(discard_records(ring), 0);
  ring.commit_record(first);
  EXPECT_EQ(discard_records(ring), 2);
  EXPECT_EQ(ring.get_read_position(), ring.get_write_position());
}

TEST(RecordRingTest, SkippedRecordsDelayNoOthersAndKeepTheirCells) {
  RecordRing ring(4096);
  const auto reserve_number = [&](int number, std::size_t record_bytes) {
    const auto reservation = ring.reserve_record(record_bytes, /*max_backlog_bytes=*/1024);
    new (reservation.record) int(number);
    return reservation;
  };
  const auto take_numbers = [&](bool skips_uncommitted) {
    std::vector<int> numbers;
    consume_records(
        ring, [&](std::byte* record) { numbers.push_back(*reinterpret_cast<int*>(record)); },
        skips_uncommitted);
    return numbers;
  };
  const auto first = reserve_number(1, 200);
  const auto second = reserve_number(2, 300);
  ring.commit_record(reserve_number(3, 8));
  EXPECT_EQ(take_numbers(true), std::vector{3});
  EXPECT_TRUE(ring.is_consumed_until(ring.get_write_position()));

  ring.commit_record(second);
  ring.commit_record(reserve_number(4, 8));
  EXPECT_EQ(ring.find_record(second.position), second.record);
  EXPECT_FALSE(ring.is_consumed_until(ring.get_read_position()));
  EXPECT_EQ(take_numbers(false), (std::vector{2, 4}));

  // Only the capacity limits further records: the consumed ones are no backlog.
  while (ring.get_write_position() < ring.get_capacity_bytes()) {
    ASSERT_TRUE(ring.has_room(8, 1024));
    ring.commit_record(reserve_number(5, 8));
    ASSERT_EQ(take_numbers(false), std::vector{5});
  }
  EXPECT_EQ(ring.reserve_record(8).record, nullptr);
  ring.commit_record(first);
  EXPECT_EQ(take_numbers(false), std::vector{1});
  EXPECT_FALSE(ring.has_skipped_records());
  EXPECT_NE(ring.reserve_record(RecordRing::kMaxRecordBytes).record, nullptr);
}

TEST(RingDeadlineIndexTest, ReportsRecordsAroundAnUncommittedOne) {
  RecordRing ring(4096);
  RingDeadlineIndex index;
  const auto first = ring.reserve_record(200);
  const auto second = ring.reserve_record(8);
  ring.commit_record(second);
  const auto list_records = [&](TimePoint now) {
    std::vector<std::byte*> records;
    index.check_records(ring, now, [&](std::byte* record) {
      records.push_back(record);
      return TimePoint::max();
    });
    return records;
  };
  EXPECT_EQ(list_records(TimePoint{}), std::vector{second.record});
  ring.commit_record(first);
  EXPECT_EQ(list_records(TimePoint(std::chrono::milliseconds(1))),
            (std::vector{first.record, second.record}));
}

TEST(RingDeadlineIndexTest, ReportsEachRecordAtItsDeadline) {
  RecordRing ring(1 << 18);
  RingDeadlineIndex index;
  std::mt19937 generator(1);
  std::size_t expired_count = 0;
  std::size_t check_count = 0;
  std::size_t backlog_sum = 0;
  const auto get_deadline = [](std::byte* record) -> TimePoint& {
    return *reinterpret_cast<TimePoint*>(record);
  };
  for (TimePoint now; now < TimePoint(Duration(20'000)); now += Duration(1)) {
    for (std::size_t count = generator() % 8; count > 0; --count) {
      const RecordRing::Reservation reservation = ring.reserve_record(8 + generator() % 500);
      if (reservation.record == nullptr) break;
      new (reservation.record) TimePoint(now + Duration(generator() % 50 == 0 ? generator() % 200 : 100'000));
      ring.commit_record(reservation);
    }
    if (generator() % 5 == 0) ring.consume_batch([](auto) {});
    if (generator() % 2000 == 0) discard_records(ring);
    index.check_records(ring, now, [&](std::byte* record) {
      ++check_count;
      if (get_deadline(record) > now) return get_deadline(record);
      ++expired_count;
      return get_deadline(record) = TimePoint::max();
    });
    ring.visit_records(ring.get_read_position(), ring.get_write_position(), [&](std::byte* record) {
      ++backlog_sum;
      ASSERT_GT(get_deadline(record), now);
    });
  }
  EXPECT_GT(expired_count, 500U);
  EXPECT_LT(check_count, backlog_sum / 20);
}

TEST(DrainRateEstimatorTest, IgnoresAPauseAndEndsWithTheBacklog) {
  using std::chrono::milliseconds;
  DrainRateEstimator estimator;
  TimePoint now(milliseconds(1));
  for (std::uint64_t step = 0; step < 20; ++step) {
    now += milliseconds(step % 5 == 1 ? 50 : 1);
    estimator.record_backlog(1000 * step, now);
    EXPECT_NEAR(estimator.predict_bytes(milliseconds(3), 1 << 20), step < 2 ? 1 << 20 : 3000, 1) << step;
  }
  estimator.record_empty_ring(false);
  EXPECT_EQ(estimator.predict_bytes(milliseconds(3), 1 << 20), 1U << 20);
}

/// The parameter is `skips_uncommitted`.
using ConcurrentRecordRingTest = ::testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(Skipping, ConcurrentRecordRingTest, ::testing::Bool());

TEST_P(ConcurrentRecordRingTest, DeliversRecordsOfConcurrentProducersIntactAndInOrder) {
  struct Header {
    std::size_t producer_index, sequence, payload_bytes;
  };
  constexpr std::size_t kProducerCount = 4;
  constexpr std::size_t kRecordCount = 5000;
  constexpr auto kRetryDelay = std::chrono::microseconds(10);
  RecordRing ring(1 << 16);
  std::vector<std::jthread> producers;
  for (std::size_t index = 0; index < kProducerCount; ++index) {
    producers.emplace_back([&, index] {
      std::mt19937 generator(index);
      for (std::size_t sequence = 0; sequence < kRecordCount; ++sequence) {
        const Header header{index, sequence,
                            generator() % (RecordRing::kMaxRecordBytes - sizeof(Header) + 1)};
        RecordRing::Reservation reservation;
        while ((reservation = ring.reserve_record(sizeof(header) + header.payload_bytes)).record == nullptr) {
          std::this_thread::sleep_for(kRetryDelay);
        }
        std::memcpy(reservation.record, &header, sizeof(header));
        std::fill_n(reservation.record + sizeof(header), header.payload_bytes, std::byte(sequence));
        if (GetParam() && generator() % 16 == 0) std::this_thread::sleep_for(kRetryDelay);
        ring.commit_record(reservation);
      }
    });
  }
  std::vector<std::size_t> next_sequences(kProducerCount);
  for (std::size_t count = 0; count < kProducerCount * kRecordCount;
       std::this_thread::sleep_for(kRetryDelay)) {
    count += consume_records(
        ring,
        [&](std::byte* record) {
          Header header{};
          std::memcpy(&header, record, sizeof(header));
          EXPECT_EQ(header.sequence, next_sequences.at(header.producer_index)++);
          const std::byte* payload = record + sizeof(header);
          EXPECT_EQ(std::count(payload, payload + header.payload_bytes, std::byte(header.sequence)),
                    header.payload_bytes);
        },
        GetParam());
  }
  EXPECT_EQ(discard_records(ring), 0);
}

}  // namespace
}  // namespace crpc::detail
