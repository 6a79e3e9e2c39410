#include <gtest/gtest-spi.h>

#include "control/control_fixture.h"

namespace crpc::testing {
namespace {

/// A model of 100,000 connections, of which each makes a call every few seconds: with a hundredth of the
/// connections, each batch costs the server 25 times as much. The calls need 15% of its time.
void start_sparse_clients(Star& star, std::size_t client_count) {
  star.start_inline_server(0s, {.hardware = {.cpu_per_batch = 100us}});
  for (std::size_t index = 0; index < client_count; ++index) {
    star.add_client().issue_call();
    star.simulation.run_for(1ms);
  }
  const double rate = 1500 / static_cast<double>(client_count);
  for (std::size_t index = 0; index < client_count; ++index)
    star.workload.streams[index].start_open_loop(*star.clients[index], rate, star.workload.random);
  ASSERT_GT(star.measure_goodput(0s, 1s), 1300);
  ASSERT_EQ(star.count_failures(), 0);
}

/// Returns the failures from 1.5 to 2 s after the end of the server's pause.
double count_failures_after_pause(Star& star, Duration pause_duration) {
  star.server->pause();
  star.simulation.run_for(pause_duration);
  star.server->resume();
  star.workload.measure_interval(1500ms, 500ms);
  return star.count_failures();
}

TEST(SparseConnections, ManySparseConnectionsRecoverFromAPause) {
  Star star;
  ASSERT_NO_FATAL_FAILURE(start_sparse_clients(star, 1000));
  EXPECT_EQ(count_failures_after_pause(star, 200ms), 0);
}

TEST(SparseConnections, RandomLossFailsNoCall) {
  Star star;
  star.simulation.set_default_link({.faults = kStandardLoss});
  ASSERT_NO_FATAL_FAILURE(start_sparse_clients(star, 1000));
  star.workload.measure_interval(0s, 10s);
  EXPECT_EQ(star.count_failures(), 0);
}

// The socket holds more than a timeout of work, so each new call adds all of its probes to the backlog.
TEST(KnownIssue, ManySparseConnectionsRecoverFromALongPause) {
  Star star(true, 1);
  ASSERT_NO_FATAL_FAILURE(start_sparse_clients(star, 3000));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_failures_after_pause(star, 1s), 0) << "probes keep the queue full",
                          "probes keep the queue full");
}

}  // namespace
}  // namespace crpc::testing
