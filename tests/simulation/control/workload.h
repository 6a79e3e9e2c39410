#pragma once

#include <cstdlib>
#include <cstring>
#include <deque>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "crpc/testing.h"

namespace crpc::testing {

/// Returns the environment variable CRPC_TEST_SEED, or 1. The tests of control pass with any seed.
inline std::uint64_t get_test_seed() {
  const char* text = std::getenv("CRPC_TEST_SEED");
  return text != nullptr ? std::stoull(text) : 1;
}

inline constexpr MethodId kSizedMethod = 1;

/// Answers with as many bytes as the first four bytes of the request ask for.
inline void respond_with_requested_size(ServerCall& call) {
  std::uint32_t response_bytes = 0;
  std::memcpy(&response_bytes, call.request().data(), sizeof(response_bytes));
  const Buffer response(response_bytes);
  std::fill_n(response.data(), response.size(), std::byte{1});
  call.respond(response);
}

inline void respond_after(Endpoint& endpoint, Duration delay, ServerCall call) {
  endpoint.schedule_task(delay, [deferred = std::make_shared<ServerCall>(std::move(call))] {
    respond_with_requested_size(*deferred);
  });
}

inline void register_sized_method(Endpoint& endpoint) {
  endpoint.register_method(kSizedMethod, [](ServerCall call) { respond_with_requested_size(call); });
}

struct CallShape {
  std::uint32_t request_bytes = 32;
  std::uint32_t response_bytes = 32;
  CallOptions options{};
  MethodId method = kSizedMethod;
};

/// Calls of one shape on one session, and their results. It must outlive the simulation.
class CallStream {
 public:
  CallStream(Simulation& simulation, Session session, const CallShape& shape)
      : simulation_(simulation), session_(std::move(session)), shape_(shape), request_(shape.request_bytes) {
    std::fill_n(request_.data(), request_.size(), std::byte{2});
    std::memcpy(request_.data(), &shape.response_bytes, sizeof(shape.response_bytes));
  }

  void start_closed_loop(std::size_t depth) {
    is_closed_loop_ = true;
    // Refusals take no virtual time, so the loop would repeat them for ever.
    shape_.options.wait_for_ready = true;
    for (std::size_t index = 0; index < depth; ++index) issue_call();
  }

  /// Issues calls at Poisson arrivals.
  void start_open_loop(double calls_per_second, std::mt19937_64& random) {
    schedule_arrivals(simulation_, simulation_.get_time(), calls_per_second, random);
  }
  /// As above, on the timer of the session's node, whose cost does not grow with the number of nodes.
  void start_open_loop(Node& client, double calls_per_second, std::mt19937_64& random) {
    start_open_loop(client.get_endpoint(), calls_per_second, random);
  }
  void start_open_loop(Endpoint& client, double calls_per_second, std::mt19937_64& random) {
    schedule_arrivals(client, client.get_time(), calls_per_second, random);
  }

  /// Issues `burst_size` calls now, and again after each `period`.
  void start_bursts(Endpoint& client, std::size_t burst_size, Duration period) {
    if (is_stopped_) return;
    for (std::size_t index = 0; index < burst_size; ++index) issue_call();
    client.schedule_task(period, [=, this, &client] { start_bursts(client, burst_size, period); });
  }

  void stop_calls() { is_stopped_ = true; }

  void issue_call() { issue_call(simulation_.get_time()); }

  void reset_results() {
    ok_count = 0;
    failure_count = 0;
    unknown_count = 0;
    slow_count = 0;
    latency = {};
  }

  std::uint64_t ok_count = 0;
  std::uint64_t failure_count = 0;
  std::uint64_t unknown_count = 0;
  /// Successful calls that took longer than `slow_latency`.
  std::uint64_t slow_count = 0;
  Duration slow_latency = Duration::max();
  std::optional<CallResult> last_failure;
  LatencyHistogram latency;
  /// If set, sees each result. `arrival_time` precedes the call if the client's thread was busy or paused.
  std::function<void(TimePoint arrival_time, const CallResult& result)> result_observer;

 private:
  void issue_call(TimePoint arrival_time) {
    if (is_stopped_) return;
    session_.call(shape_.method, request_, shape_.options,
                  [this, arrival_time, start_time = simulation_.get_time()](const CallResult& result) {
                    if (result.status == Status::kClosed) return;
                    record_result(result, simulation_.get_time() - start_time);
                    if (result_observer) result_observer(arrival_time, result);
                    if (is_closed_loop_) issue_call();
                  });
  }

  void record_result(const CallResult& result, Duration call_latency) {
    if (result.is_ok() && result.response().size() == shape_.response_bytes) {
      ++ok_count;
      if (call_latency > slow_latency) ++slow_count;
      latency.record_duration(call_latency);
    } else {
      ++failure_count;
      if (result.execution == Execution::kUnknown) ++unknown_count;
      last_failure = result;
    }
  }

  template <class Timer>
  void schedule_arrivals(Timer& timer, TimePoint arrival_time, double calls_per_second,
                         std::mt19937_64& random) {
    if (is_stopped_) return;
    const TimePoint now = timer.get_time();
    while (true) {
      const std::chrono::duration<double> gap(std::exponential_distribution<>(calls_per_second)(random));
      arrival_time += std::chrono::round<Duration>(gap);
      if (arrival_time > now) break;
      issue_call(arrival_time);
    }
    timer.schedule_task(arrival_time - timer.get_time(),
                        [this, &timer, arrival_time, calls_per_second, &random] {
                          issue_call(arrival_time);
                          schedule_arrivals(timer, arrival_time, calls_per_second, random);
                        });
  }

  Simulation& simulation_;
  Session session_;
  CallShape shape_;
  Buffer request_;
  bool is_closed_loop_ = false;
  bool is_stopped_ = false;
};

/// Returns 1 for equal `counts`, and zero if all are zero.
inline double compute_jain_index(const std::vector<double>& counts) {
  const double square_sum = std::inner_product(counts.begin(), counts.end(), counts.begin(), 0.0);
  const double sum = std::reduce(counts.begin(), counts.end());
  return sum > 0 ? sum * sum / (square_sum * static_cast<double>(counts.size())) : 0;
}

/// A simulation and its call streams.
struct Workload {
  explicit Workload(const SimulationOptions& options = {.seed = get_test_seed()})
      : random(options.seed), simulation(options) {}

  CallStream& add_stream(const Session& session, const CallShape& shape = {}) {
    return streams.emplace_back(simulation, session, shape);
  }

  /// Runs for `warmup`, discards the results, and runs for `duration`.
  void measure_interval(Duration warmup, Duration duration) {
    simulation.run_for(warmup);
    for (CallStream& stream : streams) stream.reset_results();
    network_before = simulation.get_statistics();
    simulation.run_for(duration);
  }

  double sum_counts(std::uint64_t CallStream::*count) const {
    double sum = 0;
    for (const CallStream& stream : streams) sum += static_cast<double>(stream.*count);
    return sum;
  }

  /// Each run of `streams_per_sender` consecutive streams counts as one sender.
  double compute_jain_index(std::size_t streams_per_sender = 1) const {
    std::vector<double> counts(streams.size() / streams_per_sender);
    for (std::size_t index = 0; index < streams.size(); ++index)
      counts[index / streams_per_sender] += static_cast<double>(streams[index].ok_count);
    return testing::compute_jain_index(counts);
  }

  std::mt19937_64 random;
  std::deque<CallStream> streams;
  NetworkStatistics network_before;
  Simulation simulation;
};

/// Roughly the processor time that kernel UDP costs.
inline constexpr HardwareOptions kKernelCosts{
    .cpu_per_poll = Duration(300), .cpu_per_batch = Duration(4000), .cpu_per_datagram = Duration(400)};

}  // namespace crpc::testing
