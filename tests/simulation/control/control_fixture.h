#pragma once

#include <gmock/gmock.h>

#include "simulation/control/workload.h"
#include "util/block_pool.h"

namespace crpc::testing {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__) || CRPC_HAS_FEATURE(address_sanitizer) || \
    CRPC_HAS_FEATURE(thread_sanitizer)
inline constexpr bool kHasSanitizer = true;
#else
inline constexpr bool kHasSanitizer = false;
#endif

using namespace std::chrono_literals;

inline constexpr FaultOptions kStandardLoss{.loss = 0.01};

/// One server and its clients, by default with the test's seed. `--gtest_output` shows the measured
/// values.
class Star {
 public:
  explicit Star(bool isolated_endpoints = true, std::uint64_t seed = get_test_seed())
      : workload({.seed = seed, .isolated_endpoints = isolated_endpoints}) {}

  /// Sets the default link too.
  void start_server(const LinkOptions& link, const HardwareOptions& hardware = {},
                    const Tuning& tuning = {}) {
    simulation.set_default_link(link);
    server = &simulation.add_server(register_sized_method, {.tuning = tuning, .hardware = hardware});
  }

  /// The handler computes for `handler_time`.
  void start_inline_server(Duration handler_time, const NodeOptions& options = {.hardware = kKernelCosts}) {
    inline_handler_time = handler_time;
    const auto handle_call = [this](ServerCall call) {
      server->consume_cpu_time(inline_handler_time, 0);
      respond_with_requested_size(call);
    };
    server = &simulation.add_server(
        [=](Endpoint& endpoint) { endpoint.register_method(kSizedMethod, handle_call); }, options);
  }

  CallStream& add_client(const CallShape& shape = {}, const SessionOptions& options = {}) {
    last_client = clients.emplace_back(&simulation.add_client(client_options));
    return workload.add_stream(last_client->open_session(*server, options), shape);
  }
  void add_open_loop_clients(int client_count, double total_rate, const CallShape& shape = {}) {
    for (int index = 0; index < client_count; ++index) {
      CallStream& stream = add_client(shape);
      stream.start_open_loop(*last_client, total_rate / client_count, workload.random);
    }
  }

  /// Starts a server and 300 clients at once, each with `depth` calls of 272 bytes and a timeout of 100 ms,
  /// at 1% loss.
  void start_simultaneous_clients(double bits_per_second, std::size_t depth,
                                  const ServiceName& service_name = ServiceName::make_unnamed()) {
    simulation.set_default_link({.faults = kStandardLoss});
    server = &simulation.add_server(
        register_sized_method,
        {.hardware = {.ingress_bits_per_second = bits_per_second}, .service_name = service_name});
    for (int index = 0; index < 300; ++index)
      add_client({272, 32, {.timeout = 100ms}}, {.service_name = service_name}).start_closed_loop(depth);
  }

  /// Returns the successful calls per second.
  double measure_goodput(Duration warmup, Duration duration) {
    workload.measure_interval(warmup, duration);
    return record_value("goodput", workload.sum_counts(&CallStream::ok_count) / (duration / 1.0s));
  }
  double count_failures() const {
    return record_value("failure_count", workload.sum_counts(&CallStream::failure_count));
  }
  /// Relative to the successes, so that refusals do not dilute it.
  double compute_unknown_ratio() const {
    return record_value("unknown", workload.sum_counts(&CallStream::unknown_count) /
                                       workload.sum_counts(&CallStream::ok_count));
  }
  /// Covers the latest Workload::measure_interval.
  double count_queue_drops() const {
    return static_cast<double>(simulation.get_statistics().ingress_queue_drops -
                               workload.network_before.ingress_queue_drops);
  }
  /// Adds up a counter of the nodes that add_client has added.
  double sum_counter(Counter Statistics::*counter) const {
    std::uint64_t sum = 0;
    for (Node* client : clients) sum += client->get_endpoint().get_statistics().*counter;
    return static_cast<double>(sum);
  }
  const Statistics& get_server_statistics() const { return server->get_endpoint().get_statistics(); }

  static double record_value(const char* name, double value) {
    ::testing::Test::RecordProperty(name, std::to_string(value));
    return value;
  }

  Workload workload;
  Simulation& simulation = workload.simulation;
  NodeOptions client_options;
  Duration inline_handler_time{};
  Node* server = nullptr;
  std::vector<Node*> clients;
  Node* last_client = nullptr;
};

class ControlTest : public ::testing::Test, public Star {
 public:
  explicit ControlTest(bool isolated_endpoints = true) : Star(isolated_endpoints) {}
};

}  // namespace crpc::testing
