// Connections that rarely make a call, to a server with many clients.

#include "simulation/control/control_fixture.h"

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
  Star star(true, 1);
  ASSERT_NO_FATAL_FAILURE(start_sparse_clients(star, 1000));
  EXPECT_EQ(count_failures_after_pause(star, 200ms), 0);
}

TEST(SparseConnections, RandomLossFailsNoCallOfSparseConnections) {
  Star star(true, 1);
  star.simulation.set_default_link({.faults = kStandardLoss});
  ASSERT_NO_FATAL_FAILURE(start_sparse_clients(star, 1000));
  star.workload.measure_interval(0s, 10s);
  EXPECT_EQ(star.count_failures(), 0);
}

// The socket holds more than a timeout of work, so each new call adds all of its probes to the backlog.
TEST(SparseConnections, ManySparseConnectionsRecoverFromALongPause) {
  Star star(true, 1);
  ASSERT_NO_FATAL_FAILURE(start_sparse_clients(star, 3000));
  EXPECT_EQ(count_failures_after_pause(star, 1s), 0);
}

/// Each of 64 clients makes one call per `call_interval`. Returns the failures from 2 to 4 s after a handler
/// has blocked one of the server's two threads.
double count_failures_beside_blocked_handler(Duration call_interval) {
  constexpr MethodId kBlockingMethod = 2;
  Star star(false, 1);
  star.start_inline_server(0s, {.thread_count = 2, .hardware = {.cpu_per_batch = 100us}});
  for (std::size_t index = 0; index < 2; ++index) {
    star.server->get_endpoint(index).register_method(kBlockingMethod, [&star, index](ServerCall call) {
      star.server->consume_cpu_time(10s, index);
      respond_with_requested_size(call);
    });
  }
  for (int index = 0; index < 64; ++index) {
    CallStream& stream = star.add_client();
    stream.start_bursts(star.last_client->get_endpoint(), 1, call_interval);
    star.simulation.run_for(1ms);
  }
  star.workload.measure_interval(0s, 1s);
  EXPECT_EQ(star.count_failures(), 0);
  star.add_client({.method = kBlockingMethod}).issue_call();
  star.workload.measure_interval(2s, 2s);
  return star.count_failures();
}

// Three successive probes must see an answer to the same round of the route search, which lasts 250 ms.
TEST(SparseConnections, SparseConnectionsLeaveABlockedSocket) {
  ASSERT_EQ(count_failures_beside_blocked_handler(50ms), 0);
  EXPECT_EQ(count_failures_beside_blocked_handler(250ms), 0);
}

/// Returns the milliseconds from the crash of a server with 800 other clients to the first success on its
/// standby. The client is idle for `idle_duration`, and then makes 5,000 calls/s for `busy_duration`.
double measure_failover_ms(Duration idle_duration, Duration busy_duration) {
  Star star(true, 1);
  star.start_server({.faults = {.delay = 1ms}});
  const Address standby_address = star.server->get_address();
  star.start_inline_server(0s, {.hardware = {.cpu_per_batch = 30us}});
  star.add_open_loop_clients(800, 8000);
  star.simulation.run_for(500ms);
  Node& client = star.simulation.add_client();
  const ServerName name(std::vector{star.server->get_address(), standby_address});
  CallStream& stream =
      star.workload.add_stream(client.get_endpoint().open_session(name, kUnnamedSession), {});
  stream.issue_call();
  star.simulation.run_for(idle_duration);
  for (Duration time{}; time < busy_duration; time += 200us) {
    stream.issue_call();
    star.simulation.run_for(200us);
  }
  star.server->crash();
  const TimePoint crash_time = star.simulation.get_time();
  star.simulation.run_for(5ms);
  stream.reset_results();
  while (stream.ok_count == 0 && star.simulation.get_time() < crash_time + 3s) {
    stream.issue_call();
    star.simulation.run_for(50ms);
  }
  EXPECT_GT(stream.ok_count, 0);
  return Star::record_value("failover_ms", (star.simulation.get_time() - crash_time) / 1.0ms);
}

// A route search advances by one step per probe, and a sparse connection skips most probes.
TEST(SparseConnections, SparseConnectionFailsOverInTime) {
  ASSERT_LT(measure_failover_ms(20ms, 0s), 600);
  EXPECT_LT(measure_failover_ms(1s, 0s), 600);
}

TEST(SparseConnections, BusyConnectionFailsOverInTimeAfterAnIdlePeriod) {
  ASSERT_LT(measure_failover_ms(20ms, 500ms), 600);
  EXPECT_LT(measure_failover_ms(1s, 500ms), 600);
}

}  // namespace
}  // namespace crpc::testing
