#include "transport/fault_injecting_transport.h"

#include <utility>

#include "unit/transport/transport_fixture.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::Ne;

constexpr TimePoint kArrivalTime(1s);

/// Returns the same batch `remaining_count` times.
struct RepeatingTransport final : Transport {
  std::span<const ReceivedBatch> receive_batches(TimePoint /*now*/) override {
    if (remaining_count == 0) return {};
    --remaining_count;
    return {&batch, 1};
  }
  void send_batches(std::span<const OutgoingBatch> /*batches*/) override {}
  Address get_local_address() const override { return {}; }
  int get_file_descriptor() const override { return -1; }
  std::size_t get_receive_capacity() const override { return 0; }

  ReceivedBatch batch;
  std::size_t remaining_count = 0;
};

class FaultInjection : public ::testing::Test {
 protected:
  FaultInjectingTransport make_transport(const FaultOptions& options, std::string_view text,
                                         std::size_t segment_size, std::size_t batch_count = 1) {
    auto inner = std::make_unique<RepeatingTransport>();
    inner->batch = {{.port = 7}, as_bytes(text), segment_size, kArrivalTime};
    inner->remaining_count = batch_count;
    return {std::move(inner), options, statistics_};
  }

  static Datagrams drain_transport(Transport& transport, TimePoint now) {
    Datagrams datagrams;
    for (auto batches = transport.receive_batches(now); !batches.empty();
         batches = transport.receive_batches(now)) {
      append_datagrams(batches, datagrams);
    }
    return datagrams;
  }

  Statistics statistics_;
};

TEST_F(FaultInjection, PeriodicLossAppliesOnlyInOddPeriods) {
  auto in_period_3 = make_transport(FaultOptions::parse("loss=1,loss-period-us=300000"), "aabb", 2);
  EXPECT_THAT(drain_transport(in_period_3, kArrivalTime), ElementsAre());
  auto in_period_2 = make_transport(FaultOptions::parse("loss=1,loss-period-us=400000"), "aabb", 2);
  EXPECT_THAT(drain_transport(in_period_2, kArrivalTime), ElementsAre("aa", "bb"));
}

TEST_F(FaultInjection, LossSplitsABatchWithoutCopying) {
  const std::string text = "aabbccddeeffgghhiijjk";
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    const FaultOptions options{.loss = 0.3, .seed = seed};
    FaultModel model(options);
    Datagrams expected;
    for (std::size_t offset = 0; offset < text.size(); offset += 2) {
      if (!model.decide_faults(kArrivalTime).drop) expected.push_back(text.substr(offset, 2));
    }

    statistics_.injected_drops.set_value(0);
    auto transport = make_transport(options, text, 2);
    const auto batches = transport.receive_batches(kArrivalTime);
    Datagrams received;
    append_datagrams(batches, received);
    EXPECT_EQ(received, expected);
    EXPECT_EQ(statistics_.injected_drops, 11 - expected.size());
    for (const ReceivedBatch& batch : batches) {
      EXPECT_EQ(as_text(batch.bytes).data(), &text[text.find(as_text(batch.bytes))]);
    }
  }
}

TEST_F(FaultInjection, BatchIsEmptyOnlyWhenDrained) {
  auto transport = make_transport({.loss = 1}, "aabb", 2, 100);
  EXPECT_THAT(drain_transport(transport, kArrivalTime), ElementsAre());
  EXPECT_EQ(statistics_.injected_drops, 200U);
}

TEST_F(FaultInjection, DelayedDatagramsArriveInOrderAtTheirReleaseTime) {
  std::string text = "aab";
  auto transport = make_transport({.delay = 20us}, text, 2);
  EXPECT_THAT(drain_transport(transport, kArrivalTime + 19us), ElementsAre());
  EXPECT_EQ(transport.get_next_deadline(), kArrivalTime + 20us);
  text = "xxx";

  const auto batches = transport.receive_batches(kArrivalTime + 1ms);
  ASSERT_EQ(batches.size(), 2U);
  EXPECT_EQ(as_text(batches[0].bytes), "aa");
  EXPECT_EQ(as_text(batches[1].bytes), "b");
  EXPECT_EQ(batches[1].source.port, 7);
  EXPECT_EQ(batches[1].arrival_time, kArrivalTime + 20us);
  EXPECT_EQ(transport.get_next_deadline(), TimePoint::max());
}

TEST_F(FaultInjection, ReorderingKeepsEveryDatagram) {
  auto transport = make_transport({.reorder = 0.5}, "abcdefghijklmnop", 1);
  Datagrams received = drain_transport(transport, kArrivalTime + 1ms);
  EXPECT_FALSE(std::is_sorted(received.begin(), received.end()));
  std::sort(received.begin(), received.end());
  EXPECT_EQ(std::adjacent_find(received.begin(), received.end()), received.end());
  EXPECT_EQ(received.size(), 16U);
}

TEST_F(FaultInjection, DuplicateOfACorruptedDatagramIsIntact) {
  auto transport = make_transport({.duplicate = 1, .corrupt = 1}, "aabb", 2);
  EXPECT_THAT(drain_transport(transport, kArrivalTime - 1us), ElementsAre(Ne("aa"), "aa", Ne("bb"), "bb"));
}

TEST_F(FaultInjection, DelayQueueIsBounded) {
  const std::string text(60000, 'x');
  auto transport = make_transport({.delay = 1s}, text, text.size(), 1200);
  EXPECT_THAT(drain_transport(transport, kArrivalTime), ElementsAre());
  const std::size_t released_count = drain_transport(transport, kArrivalTime + 1s).size();
  EXPECT_LE(released_count * text.size(), FaultInjectingTransport::kMaxDelayedBytes);
  EXPECT_GT(released_count, 1000U);
  EXPECT_EQ(released_count + statistics_.injected_drops, 1200U);
}

}  // namespace
}  // namespace crpc::detail
