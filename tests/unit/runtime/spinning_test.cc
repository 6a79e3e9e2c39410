#include <sys/prctl.h>

#include <random>

#include "crpc/idle_waiter.h"
#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

/// A model of a thread that waits as its SpinBudget decides.
struct Waiter {
  /// Returns whether the thread blocked.
  bool wait_for(Duration duration) {
    const Duration limit = budget.get_spin_limit();
    spin_time += std::min(duration, limit);
    if (duration < limit) {
      budget.record_spinning_wait(duration, needs_timer);
    } else {
      budget.record_blocking_wait(duration, needs_timer);
      ++block_count;
    }
    return duration >= limit;
  }

  void wait_for_arrivals(Duration mean_interval, int count) {
    std::exponential_distribution<double> distribution;
    for (int index = 0; index < count; ++index)
      wait_for(SaturatingDuration(mean_interval * distribution(random)));
  }

  detail::SpinBudget budget;
  bool needs_timer = false;
  Duration spin_time{};
  int block_count = 0;
  std::mt19937 random;
};

TEST(SpinBudgetTest, BarelySpinsBetweenSparseArrivals) {
  for (const Duration mean_interval : {50us, 100us, 1000us, 100'000us}) {
    Waiter waiter;
    waiter.wait_for_arrivals(1us, 100'000);
    waiter.spin_time = {};
    waiter.wait_for_arrivals(mean_interval, 10'000);
    EXPECT_LT(waiter.spin_time, 10'000 * mean_interval / 25) << mean_interval.count();
  }
}

TEST(SpinBudgetTest, BarelyBlocksBetweenDenseArrivals) {
  Waiter waiter;
  waiter.wait_for_arrivals(1ms, 100);
  waiter.block_count = 0;
  for (int round = 0; round < 100; ++round) {
    waiter.wait_for_arrivals(10us, 100);
    waiter.wait_for(2ms);
  }
  EXPECT_LT(waiter.block_count, 150);
}

TEST(SpinBudgetTest, RarelyProbesBetweenLongWaits) {
  for (const Duration mean_interval : {1000us, 100'000us}) {
    Waiter waiter;
    waiter.wait_for_arrivals(mean_interval, 100);
    waiter.spin_time = {};
    waiter.wait_for_arrivals(mean_interval, 10'000);
    EXPECT_LT(waiter.spin_time, 10'000 * 1us) << mean_interval.count();
  }
}

TEST(SpinBudgetTest, SpinsThroughLongerWaitsIfBlockingNeedsTimer) {
  Waiter untimed_waiter;
  Waiter timed_waiter{.needs_timer = true};
  untimed_waiter.wait_for_arrivals(25us, 10'000);
  timed_waiter.wait_for_arrivals(25us, 10'000);
  EXPECT_GT(untimed_waiter.block_count, 5000);
  EXPECT_LT(timed_waiter.block_count, 100);
}

TEST(SpinBudgetTest, PeersThatWaitForEachOtherResumeSpinning) {
  constexpr Duration kWakeLatency = 45us;
  for (int sparse_count = 20; sparse_count < 70; ++sparse_count) {
    std::array<Waiter, 2> peers;
    peers[0].wait_for_arrivals(1ms, 100);
    peers[1].wait_for_arrivals(1ms, sparse_count);
    int block_count = 0;
    bool has_blocked = true;
    for (std::size_t turn = 0; turn < 10'000; ++turn) {
      has_blocked = peers[turn % 2].wait_for(7us + (has_blocked ? kWakeLatency : 0us));
      block_count += has_blocked ? 1 : 0;
    }
    EXPECT_LT(block_count, 600) << sparse_count;
  }
}

TEST(SpinBudgetTest, PeersThatExchangeLargeBatchesKeepSpinning) {
  constexpr Duration kWakeLatency = 45us;
  for (const int call_count : {32, 64, 96, 256}) {
    std::array<Waiter, 2> peers;
    for (Waiter& peer : peers) peer.wait_for_arrivals(1ms, 100);
    int block_count = 0;
    bool has_blocked = true;
    for (std::size_t turn = 0; turn < 10'000; ++turn) {
      has_blocked = peers[turn % 2].wait_for(15us + call_count * 600ns + (has_blocked ? kWakeLatency : 0us));
      peers[turn % 2].budget.record_batch(call_count);
      block_count += has_blocked ? 1 : 0;
    }
    EXPECT_LT(block_count, 100) << call_count;
  }
}

TEST(SpinBudgetTest, BarelySpinsBetweenSparseBatches) {
  Waiter waiter;
  for (int index = 0; index < 10'000; ++index) {
    waiter.wait_for(1ms);
    waiter.budget.record_batch(10);
  }
  EXPECT_LT(waiter.spin_time, 10'000 * 1us);
}

/// Returns the timeout with which `waiter` blocks, if it does. The wait appears to end after `duration`.
std::optional<Duration> get_block_timeout(IdleWaiter& waiter, Duration max_wait, Duration duration) {
  const TimePoint start_time = std::chrono::steady_clock::now() - duration;
  std::optional<Duration> result;
  waiter.wait_for_work(start_time, start_time + max_wait, [&](Duration timeout) { result = timeout; });
  return result;
}

TEST(IdleWaiterTest, ShortensTimeoutsByMeasuredWakeLatency) {
  IdleWaiter waiter;
  EXPECT_EQ(get_block_timeout(waiter, 30us, -1h), 30us);
  for (int index = 0; index < 200; ++index) get_block_timeout(waiter, 500us, 1s);
  EXPECT_EQ(get_block_timeout(waiter, 500us, -1h), 460us);
  EXPECT_EQ(get_block_timeout(waiter, 500us, -1h), 460us) << "a wait that an event ended is no sample";
  EXPECT_EQ(get_block_timeout(waiter, 30us, -1h), std::nullopt);
  EXPECT_EQ(get_block_timeout(waiter, 1s, -1h), 1s);
}

TEST(IdleWaiterTest, RemovesTimerSlackOnlyDuringShortWait) {
  std::jthread([] {
    constexpr int kSlackNanoseconds = 70'000;
    ASSERT_EQ(prctl(PR_SET_TIMERSLACK, std::uintptr_t{kSlackNanoseconds}), 0);
    for (const auto& [max_wait, expected_slack] : {std::pair(1ms, 1), {1000ms, kSlackNanoseconds}}) {
      const TimePoint now = std::chrono::steady_clock::now();
      int slack = 0;
      IdleWaiter().wait_for_work(now, now + max_wait, [&](Duration) { slack = prctl(PR_GET_TIMERSLACK); });
      EXPECT_EQ(slack, expected_slack);
      EXPECT_EQ(prctl(PR_GET_TIMERSLACK), kSlackNanoseconds);
    }
  }).join();
}

TEST(IdleWaiterTest, SpinsAfterWorkAndThenBlocksWithoutTimeout) {
  IdleWaiter waiter;
  const TimePoint now = std::chrono::steady_clock::now();
  std::vector<Duration> timeouts;
  waiter.record_work(now, now);
  for (const Duration idle_time : {1us, 100us, 1000us})
    waiter.wait_for_work(now + idle_time, TimePoint::max(),
                         [&](Duration timeout) { timeouts.push_back(timeout); });
  EXPECT_EQ(timeouts, std::vector{Duration::max()});
}

using SpinningTest = LoopbackTest;

TEST_F(SpinningTest, EventLoopBlocksBetweenSparseEvents) {
  constexpr int kEventCount = 1000;
  Endpoint endpoint({.credentials = key});
  int poll_count = 0;
  for (int index = 0; index < kEventCount; ++index) {
    bool has_run = false;
    endpoint.schedule_task(150us, [&has_run] { has_run = true; });
    while (!has_run) {
      endpoint.run_once();
      ++poll_count;
    }
  }
  // Spinning through each interval takes more than 100 polls.
  EXPECT_LT(poll_count, 40 * kEventCount);
}

TEST_F(SpinningTest, BusyTimeCountsWorkButNotPolling) {
  Endpoint endpoint({.credentials = key, .tuning = {.busy_poll = true}});
  const Counter& busy_time = endpoint.get_statistics().loop_busy_nanoseconds;
  for (int index = 0; index < 1000; ++index) endpoint.run_once();
  EXPECT_EQ(busy_time, 0U);
  endpoint.post_task([] { std::this_thread::sleep_for(5ms); });
  endpoint.run_once();
  EXPECT_GE(Duration(busy_time.get_value()), 5ms);
}

}  // namespace
}  // namespace crpc::test
