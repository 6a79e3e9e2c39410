#include <gtest/gtest.h>

#include <utility>

#include "control/workload.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

/// The queue holds 90 ms.
constexpr HardwareOptions kSlowPort{.ingress_bits_per_second = 50e6, .ingress_queue_bytes = 560000};

/// Clients of one server, with round trips of milliseconds.
class LongPath : public ::testing::Test {
 protected:
  /// Four such requests make a packet of 1,212 bytes.
  const CallShape small_call_{272, 32, {.timeout = 3s}};

  void add_server(const LinkOptions& link, const HardwareOptions& hardware = {}, const Tuning& tuning = {}) {
    simulation_.set_default_link(link);
    server_ = &simulation_.add_server(register_sized_method, {.tuning = tuning, .hardware = hardware});
  }

  CallStream& add_client(const CallShape& shape, std::uint32_t slot_count = 32) {
    clients_.push_back(&simulation_.add_client());
    return workload_.add_stream(clients_.back()->open_session(*server_, {.slot_count = slot_count}), shape);
  }

  void start_clients(int client_count, std::uint32_t depth, Duration start_interval) {
    for (int index = 0; index < client_count; ++index) {
      add_client(small_call_, depth).start_closed_loop(depth);
      simulation_.run_for(start_interval);
    }
  }

  /// Returns the bits per second that the requests of the successful calls took on the link.
  double measure_goodput(Duration warmup, Duration duration) {
    workload_.measure_interval(warmup, duration);
    return workload_.sum_counts(&CallStream::ok_count) * 1212 * 8 / 4 / (duration / 1.0s);
  }

  double sum_counter(Counter Statistics::*counter) const {
    std::uint64_t sum = 0;
    for (Node* client : clients_) sum += client->get_endpoint().get_statistics().*counter;
    return static_cast<double>(sum);
  }

  /// Pauses the server for 25 ms in every 250 ms, and returns the retransmissions per call.
  double measure_resends_under_stalls(int stall_count) {
    const double resent_before = sum_counter(&Statistics::retransmissions);
    const double sent_before = sum_counter(&Statistics::calls_transmitted);
    for (int index = 0; index < stall_count; ++index) {
      simulation_.run_for(225ms);
      server_->pause();
      simulation_.run_for(25ms);
      server_->resume();
    }
    return (sum_counter(&Statistics::retransmissions) - resent_before) /
           (sum_counter(&Statistics::calls_transmitted) - sent_before);
  }

  Workload workload_{{.seed = get_test_seed(), .isolated_endpoints = true}};
  Simulation& simulation_ = workload_.simulation;
  Node* server_ = nullptr;
  std::vector<Node*> clients_;
};

class SlowLink : public LongPath, public ::testing::WithParamInterface<int> {};

// The parameter is the time between starts, in milliseconds.
TEST_P(SlowLink, ClientsShareItEquallyAndDropLittle) {
  add_server({.latency = 750us}, kSlowPort);
  start_clients(300, 32, GetParam() * 1ms);
  EXPECT_GT(measure_goodput(3s, 4s), 0.9 * 50e6);
  EXPECT_GT(workload_.compute_jain_index(), 0.9);
  EXPECT_EQ(workload_.sum_counts(&CallStream::failure_count), 0);
  const std::uint64_t drop_count =
      simulation_.get_statistics().ingress_queue_drops - workload_.network_before.ingress_queue_drops;
  EXPECT_LT(drop_count, 0.02 * workload_.sum_counts(&CallStream::ok_count) / 4);
}

INSTANTIATE_TEST_SUITE_P(StartIntervals, SlowLink, ::testing::Values(0, 10));

// Foreign traffic halves the server's receive rate, which ends its overflow verdict while the queue is full.
TEST_F(LongPath, SharesBecomeEqualAfterABurstOfForeignTraffic) {
  add_server({.latency = 750us}, kSlowPort);
  const std::vector<std::byte> payload(1400);
  for (Duration delay = 800ms; delay < 2800ms; delay += 450us)
    simulation_.inject_datagram({server_->get_address(), server_->get_address(), payload}, delay);
  start_clients(300, 32, 10ms);
  EXPECT_GT(measure_goodput(3s, 4s), 0.9 * 50e6);
  EXPECT_GT(workload_.compute_jain_index(), 0.9);
}

TEST_F(LongPath, ServersShareTheSlowLinkOfOneClient) {
  simulation_.set_default_link({.latency = 750us});
  Node& client = simulation_.add_client({.hardware = kSlowPort});
  for (int index = 0; index < 300; ++index) {
    workload_
        .add_stream(client.open_session(simulation_.add_server(register_sized_method)),
                    {32, 272, {.timeout = 3s}})
        .start_closed_loop(32);
    simulation_.run_for(10ms);
  }
  EXPECT_GT(measure_goodput(3s, 4s), 0.9 * 50e6);
  EXPECT_GT(workload_.compute_jain_index(), 0.9);
}

TEST_F(LongPath, TrueBaseRttIsAcceptedAgainAfterAnOverflow) {
  add_server({.latency = 10ms}, {.ingress_bits_per_second = 300e6, .ingress_queue_bytes = 200000});
  start_clients(30, 256, 10ms);
  EXPECT_GT(measure_goodput(3s, 1s), 0.9 * 300e6);
}

TEST_F(LongPath, TransferFinishesUnderDelayThatItDoesNotCause) {
  add_server({.latency = 600us});
  CallStream& transfers = add_client({4 << 20, 32, {.timeout = 5s}});
  for (const Duration latency : {Duration(600us), Duration(50ms), Duration(50ms)}) {
    simulation_.set_default_link({.latency = latency});
    transfers.issue_call();
    simulation_.run_for(5s);
  }
  EXPECT_EQ(transfers.ok_count, 3U);
}

TEST_F(LongPath, RepeatedStallsCauseFewResends) {
  add_server({.latency = 750us});
  add_client(small_call_).start_open_loop(100, workload_.random);
  EXPECT_LT(measure_resends_under_stalls(200), 0.005);
  EXPECT_GT(sum_counter(&Statistics::probes_sent), 20) << "the stalls must outlast the probe timeout";
}

TEST_F(LongPath, LossRestoresTheShortProbeTimeoutAfterStalls) {
  add_server({.latency = 750us});
  start_clients(1, 1, 0ms);
  measure_resends_under_stalls(40);
  const double loss_free_goodput = measure_goodput(0s, 5s);
  simulation_.set_default_link({.latency = 750us, .faults = {.loss = 0.01}});
  EXPECT_GT(measure_goodput(0s, 5s), 0.9 * loss_free_goodput);
}

TEST_F(LongPath, LostRepliesBesideStallsKeepNinetyPercentOfTheRate) {
  add_server({.latency = 250us});
  start_clients(1, 1, 0ms);
  CallStream& stream = workload_.streams.front();
  measure_resends_under_stalls(40);
  const std::uint64_t loss_free_count = std::exchange(stream.ok_count, 0);
  simulation_.set_link(*server_, *clients_.front(), {.latency = 250us, .faults = {.loss = 0.01}});
  measure_resends_under_stalls(40);
  EXPECT_GT(10 * stream.ok_count, 9 * loss_free_count);
}

TEST_F(LongPath, PostponedProbeArrivesWithinTheShortestIdleTimeout) {
  add_server({.latency = 750us}, {}, {.idle_timeout = 100ms});
  CallStream& stream = add_client(small_call_);
  for (int index = 0; index < 1200; ++index) {
    stream.issue_call();
    if (index % 30 == 28) {
      server_->pause();
      simulation_.run_for(80ms);
      server_->resume();
    }
    simulation_.run_for(2ms);
  }
  simulation_.run_for(47ms);
  simulation_.set_send_filter([is_first = true](const Datagram&) mutable {
    return std::exchange(is_first, false) ? Verdict::kDrop : Verdict::kForward;
  });
  stream.issue_call();
  simulation_.run_for(1s);
  EXPECT_EQ(stream.ok_count, 1201U);
}

}  // namespace
}  // namespace crpc::testing
