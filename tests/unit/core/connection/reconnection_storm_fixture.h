// Clients whose HELLOs alone can saturate the server connect while their calls keep arriving.

#pragma once

#include <random>
#include <set>

#include "unit/core/frame_client.h"

namespace crpc::test {

/// 100,000 connections and 50,000 calls/s, scaled to a server that is ten times as slow.
class ReconnectionStormTest : public SimulationTest {
 public:
  static constexpr std::uint32_t kConnectionCount = 10'000;

  ReconnectionStormTest() {
    start_nodes({.hardware = {.receive_queue_bytes = 400'000, .cpu_per_datagram = 80us}});
    drop_filter = [this](const RecordedDatagram& datagram) {
      hello_count += datagram.get_type() == DatagramType::kHello ? 1 : 0;
      if (datagram.get_type() == DatagramType::kWelcome &&
          connection_ids.insert(parse_control<detail::Welcome>(datagram).connection_id).second)
        server->consume_cpu_time(1ms, 0);
      return false;
    };
    testing::Node* storm_client = nullptr;
    for (std::uint32_t index = 0; index < kConnectionCount; ++index) {
      if (index % 400 == 0) storm_client = &add_client();
      sessions.push_back(storm_client->open_session(*server, {.connection_index = index}));
    }
  }

  /// Connects every session in turn, with key exchanges that take no time.
  void connect_sessions() {
    auto filter = std::exchange(drop_filter, {});
    for (Session& connection : sessions) {
      connection.call(kEcho, ByteView(), {.timeout = 1s}, [](const CallResult&) {});
      simulation.run_for(400us);
      datagrams.clear();
    }
    drop_filter = std::move(filter);
  }

  void run_load(Duration duration) {
    const TimePoint end_time = simulation.get_time() + duration;
    while (simulation.get_time() < end_time) {
      sessions[generator() % kConnectionCount].call(
          kEcho, ByteView(), {.timeout = 1s, .wait_for_ready = true},
          [this](const CallResult& result) { failure_count += result.is_ok() ? 0 : 1; });
      simulation.run_for(200us);
      datagrams.clear();
    }
  }

  std::vector<Session> sessions;
  std::set<std::uint64_t> connection_ids;
  std::size_t hello_count = 0;
  std::size_t failure_count = 0;
  std::minstd_rand generator;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the load is reproducible.
};

}  // namespace crpc::test
