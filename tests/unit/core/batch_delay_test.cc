#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "core/congestion/batch_delay_controller.h"
#include "core/recovery/loss_recovery.h"
#include "simulation_fixture.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

/// Clients that send one batch per interval to a server with a fixed time per batch.
class PacedServerModel {
 public:
  explicit PacedServerModel(std::size_t client_count) : service_times_(client_count) {
    for (std::size_t client = 0; client < client_count; ++client) arrivals_.emplace(now_, client);
  }

  /// Serves `round_count` batches per client, and returns the longest queue delay.
  Duration serve_rounds(std::size_t round_count, Duration batch_duration) {
    Duration max_queue_delay{};
    for (std::size_t count = 0; count < round_count * service_times_.size(); ++count) {
      const auto [arrival_time, client] = *arrivals_.begin();
      arrivals_.erase(arrivals_.begin());
      now_ = std::max(now_, arrival_time);
      max_queue_delay = std::max(max_queue_delay, now_ - arrival_time);
      controller.record_batch(std::exchange(service_times_[client], now_), now_ - arrival_time, now_);
      arrivals_.emplace(arrival_time + controller.get_next_interval(), client);
      now_ += batch_duration;
    }
    return max_queue_delay;
  }

  void pause_server(Duration duration) { now_ += duration; }

  BatchDelayController controller{2ms};

 private:
  TimePoint now_{1s};
  std::vector<TimePoint> service_times_;
  std::multimap<TimePoint, std::size_t> arrivals_;
};

TEST(BatchDelayTest, DelayFollowsTheTimeToServeEveryClient) {
  PacedServerModel model(75);
  for (const Duration batch_duration : {8us, 20us, 8us}) {
    model.serve_rounds(300, batch_duration);
    EXPECT_GT(model.controller.get_delay(), 65 * batch_duration);
    EXPECT_LE(model.controller.get_delay(), 75 * batch_duration);
    EXPECT_LT(model.serve_rounds(10, batch_duration), 8 * batch_duration);
  }
}

TEST(BatchDelayTest, BacklogOfAPauseEndsWithinOneInterval) {
  PacedServerModel model(75);
  model.serve_rounds(300, 10us);
  model.pause_server(500us);
  EXPECT_GT(model.serve_rounds(1, 10us), 500us);
  EXPECT_LT(model.serve_rounds(100, 10us), 150us);
}

TEST(BatchDelayTest, QueueStaysShortWhileTheServerRunsAtHalfItsSpeed) {
  PacedServerModel model(40);
  model.serve_rounds(300, 22us);
  model.serve_rounds(30, 44us);
  EXPECT_LT(model.serve_rounds(10, 44us), 8 * 44us);
}

TEST(BatchDelayTest, OneClientIsNeverDelayed) {
  PacedServerModel model(1);
  EXPECT_GT(model.serve_rounds(100, 1ms), 1ms);
  EXPECT_EQ(model.controller.get_next_interval(), 0ns);
}

using BatchTimingTest = test::SimulationTest;

TEST_F(BatchTimingTest, DelayCountsFromOldestCallUnlessConnectionWasIdle) {
  start_nodes({.hardware = {.cpu_per_batch = 10us}});
  connect_session();
  std::vector<Session> sessions(40);
  for (Session& other : sessions) other = add_client().open_session(*server);
  for (int round = 0; round < 500; ++round) {
    simulation.run_for(100us);
    for (const Session& other : sessions)
      other.call(test::kEcho, ByteView(), {}, [](const CallResult& /*result*/) {});
  }
  const auto measure_wait = [&] {
    return run_call(test::kEcho, "", {.record_timing = true}).get_timing().paced;
  };
  EXPECT_EQ(measure_wait(), 0us);

  simulation.run_for(150us);
  const Duration batch_delay = client->get_endpoint().list_connections().at(0).batch_delay;
  ASSERT_GT(batch_delay, 300us);
  EXPECT_EQ(measure_wait(), batch_delay);
}

TEST_F(BatchTimingTest, QueueOfBusyServerDrawsFewProbes) {
  server = &add_server({.hardware = {.cpu_per_batch = 8us, .cpu_per_datagram = 1us}});
  std::vector<testing::Node*> clients(75);
  std::vector<Session> sessions;
  for (testing::Node*& node : clients) {
    node = &add_client();
    sessions.push_back(node->open_session(*server));
  }
  const auto count_probes = [&] {
    std::uint64_t count = 0;
    for (testing::Node* node : clients) count += node->get_endpoint().get_statistics().probes_sent;
    return count;
  };
  std::minstd_rand random(1);
  const std::string request = test::make_payload(60000);
  const auto submit_calls = [&](int call_count) {
    for (int index = 0; index < call_count; ++index) {
      sessions[random() % sessions.size()].call(
          test::kEcho, as_bytes(request).first(index % 500 == 0 ? request.size() : 32), {},
          [](const CallResult& /*result*/) {});
      simulation.run_for(4us);
    }
  };
  submit_calls(15000);
  const std::uint64_t initial_probe_count = count_probes();
  const std::uint64_t initial_reply_count = get_server_statistics().server_delay.get_count();
  submit_calls(10000);
  EXPECT_LT(count_probes() - initial_probe_count,
            (get_server_statistics().server_delay.get_count() - initial_reply_count) / 1000);
}

/// One client whose sends are expensive, and many idle servers.
class BusyClientTest : public test::SimulationTest {
 public:
  BusyClientTest() {
    client = &add_client();
    drop_filter = [this](const test::RecordedDatagram& datagram) {
      if (datagram.source != client->get_address()) return false;
      client->consume_cpu_time(kSendDuration, 0);
      return random() % 100 < loss_percent;
    };
    for (int index = 0; index < kServerCount; ++index) sessions.push_back(client->open_session(add_server()));
  }

  void TearDown() override {
    drop_filter = nullptr;
    SimulationTest::TearDown();
  }

  /// Calls a random server once per `interval`, and returns the 99th percentile of the latency after a
  /// warm-up.
  Duration measure_p99(Duration interval) {
    std::vector<Duration> latencies;
    for (int index = 0; index < 40000; ++index) {
      if (index == 15000) latencies.clear();
      sessions[random() % sessions.size()].call(
          test::kEcho, as_bytes("request"), {},
          [&, start_time = simulation.get_time()](const CallResult& result) {
            EXPECT_TRUE(result.is_ok());
            latencies.push_back(simulation.get_time() - start_time);
          });
      simulation.run_for(interval);
    }
    simulation.run_for(100ms);
    std::sort(latencies.begin(), latencies.end());
    return latencies[latencies.size() * 99 / 100];
  }

  static constexpr Duration kSendDuration = 10us;
  static constexpr int kServerCount = 100;
  static constexpr Duration kRoundDuration = kServerCount * kSendDuration;
  std::vector<Session> sessions;
  std::minstd_rand random{1};
  unsigned loss_percent = 0;
};

TEST_F(BusyClientTest, RetransmissionsDoNotQueueBehindARoundOfSends) {
  loss_percent = 2;
  EXPECT_LT(measure_p99(2us), kRoundDuration * 1.8);
}

TEST_F(BusyClientTest, ConnectionsShareTheDelayWhenFewBatchesHaveSeveralCalls) {
  EXPECT_LT(measure_p99(6us), kRoundDuration * 1.3);
}

TEST_F(BusyClientTest, TransferYieldsToSmallCallsOnlyWhileTheThreadIsBusy) {
  const std::string request = test::make_payload(600000);
  Duration transfer_duration{};
  const auto start_transfer = [&] {
    transfer_duration = {};
    sessions.front().call(test::kEcho, as_bytes(request), {},
                          [&, start_time = simulation.get_time()](const CallResult& result) {
                            EXPECT_TRUE(result.is_ok());
                            transfer_duration = simulation.get_time() - start_time;
                          });
  };
  const auto measure_transfer = [&] {
    start_transfer();
    wait_until([&] { return transfer_duration > 0s; });
    return transfer_duration;
  };
  const Duration idle_duration = measure_transfer();
  std::vector<Duration> latencies;
  for (int index = 0; index <= 15000 || transfer_duration == 0s; ++index) {
    if (index == 15000) {
      latencies.clear();
      start_transfer();
    }
    sessions[1 + random() % (sessions.size() - 1)].call(
        test::kEcho, as_bytes("request"), {},
        [&, start_time = simulation.get_time()](const CallResult& /*result*/) {
          latencies.push_back(simulation.get_time() - start_time);
        });
    simulation.run_for(2us);
  }
  simulation.run_for(10ms);
  std::sort(latencies.begin(), latencies.end());
  EXPECT_LT(latencies[latencies.size() * 99 / 100], kRoundDuration * 3);
  EXPECT_LT(measure_transfer(), idle_duration * 1.5);
}

TEST_F(BusyClientTest, TimeoutsDoNotWaitBehindARoundOfSends) {
  std::size_t completed_count = 0;
  TimePoint completion_time;
  const auto call_all_servers = [&](const CallOptions& options, Status expected_status) {
    completed_count = 0;
    for (const Session& target : sessions) {
      target.call(test::kEcho, as_bytes("request"), options, [&, expected_status](const CallResult& result) {
        EXPECT_EQ(result.status, expected_status);
        completion_time = client->get_endpoint().get_time();
        ++completed_count;
      });
    }
  };
  const auto is_complete = [&] { return completed_count == sessions.size(); };
  call_all_servers({}, Status::kOk);
  wait_until(is_complete);
  loss_percent = 100;
  call_all_servers({.timeout = 50ms}, Status::kTimeout);
  simulation.run_for(10ms);
  client->pause();
  simulation.run_for(100ms);
  client->resume();
  const TimePoint resume_time = client->get_endpoint().get_time();
  wait_until(is_complete);
  EXPECT_LT(completion_time - resume_time, kRoundDuration / 2);
}

TEST_F(BusyClientTest, ScatterGatherRoundsAreNotDelayed) {
  Duration round_duration{};
  for (int round = 0; round < 200; ++round) {
    const TimePoint start_time = simulation.get_time();
    std::size_t completed_count = 0;
    for (const Session& target : sessions)
      target.call(test::kEcho, as_bytes("request"), {},
                  [&](const CallResult& /*result*/) { ++completed_count; });
    wait_until([&] { return completed_count == sessions.size(); });
    round_duration = simulation.get_time() - start_time;
  }
  EXPECT_LT(round_duration, kRoundDuration + 100us);
}

TEST(ProbeTest, LongAckGapDoesNotPostponeTheProbeThatKeepsTheConnectionAlive) {
  Statistics statistics;
  LinkMeterPort link;
  FlowPair flows(link, 1);
  LossRecovery recovery(20us, flows, statistics);
  recovery.set_max_probe_timeout(14ms);
  Pacer& pacer = flows[TrafficClass::kSmall].get_pacer();
  pacer.limits.ack_gap_ns_per_byte = 100'000;
  pacer.limits.max_gap = 1s;
  ASSERT_GT(pacer.compute_ack_gap(9000), 500ms);
  recovery.record_packet(TrafficClass::kSmall, 9000, TimePoint(1s));
  EXPECT_EQ(recovery.get_probe_time(), TimePoint(1s) + 14ms);
}

TEST(ProbeTest, FirstProbeOnALossyPathCopiesCallsThatWaitedForALongBatchDelay) {
  for (const unsigned batch_delay_us : {0U, 700U}) {
    Statistics statistics;
    LinkMeterPort link;
    FlowPair flows(link, 1);
    LossRecovery recovery(20us, flows, statistics);
    recovery.record_reply(2, 0, TimePoint{});
    EXPECT_TRUE(recovery.record_probe());
    recovery.record_packet(detail::TrafficClass::kSmall, 0, TimePoint(1s));
    recovery.handle_ack({.largest_acked = 1, .ack_mask = 1, .batch_delay_us = batch_delay_us}, TimePoint(1s),
                        TimePoint(1s));
    EXPECT_EQ(recovery.record_probe(), batch_delay_us > 0);
  }
}

}  // namespace
}  // namespace crpc::detail
