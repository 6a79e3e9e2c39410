#include <crpc/crpc.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <future>
#include <latch>
#include <thread>

#include "benchmarks.h"
#include "workload/process.h"

namespace api_bench {
namespace {

using namespace std::chrono_literals;

constexpr crpc::MethodId kForwardedMethod = 1;
/// One call in this many is for the backend that stops.
constexpr std::size_t kStoppedBackendPeriod = 10;
/// Neither phase measures its first calls.
constexpr crpc::Duration kSettlingDuration = 300ms;

struct Request {
  std::uint64_t call_index;
  std::uint64_t backend_index;
};

/// Open-loop calls from one default session through a gateway to two backends. Halfway through, one stops.
class DeadBackendTrial {
 public:
  explicit DeadBackendTrial(const Settings& settings)
      : settings_(settings),
        phase_duration_(kSettlingDuration + settings.duration / 2),
        calls_(static_cast<std::size_t>(settings.calls_per_second * to_seconds(2 * phase_duration_))) {
    for (crpc::Server& backend : backends_) {
      backend.register_method(kForwardedMethod, [](crpc::ServerCall call) { call.respond(call.request()); });
      backend.start();
    }
    gateway_.run_on_endpoints([this](crpc::Endpoint& endpoint, std::size_t /*index*/) {
      for (const crpc::Server& backend : backends_)
        backend_sessions_.push_back(
            endpoint.open_session(backend.get_local_address(), {.service_name = "balances"}));
    });
    gateway_.register_method(kForwardedMethod,
                             [this](crpc::ServerCall call) { forward_call(std::move(call)); });
    gateway_.start();
  }

  bool run_trial() {
    submit_calls();
    completions_.wait();
    resumption_.set_value();
    gateway_.stop();
    const std::size_t phase_call_count = calls_.size() / 2;
    const auto skipped_count =
        static_cast<std::size_t>(settings_.calls_per_second * to_seconds(kSettlingDuration));
    const double baseline_us = compute_p99_us(skipped_count, phase_call_count);
    const double outage_us = compute_p99_us(phase_call_count + skipped_count, calls_.size());
    fmt::print("baseline_p99_us={:.0f} p99_us={:.0f} errors={}\n", baseline_us, outage_us, error_count_);
    return error_count_ == 0;
  }

 private:
  struct CallRecord {
    crpc::Duration latency{};
    bool is_ok = false;
  };

  crpc::ServerOptions make_server_options(std::size_t cpu_index, const char* service_name) const {
    return {.listen = "127.0.0.1:0",
            .credentials = key_,
            .cpus = settings_.select_cpus(cpu_index, 1),
            .tuning = {.mtu = kMtu},
            .service_name = service_name};
  }

  void forward_call(crpc::ServerCall call) {
    Request request{};
    std::ranges::copy(call.request().first(sizeof(request)), reinterpret_cast<std::byte*>(&request));
    const auto deferred_call = std::make_shared<crpc::ServerCall>(std::move(call));
    backend_sessions_.at(request.backend_index)
        .call(kForwardedMethod, deferred_call->request(), {.deadline = deferred_call->get_deadline()},
              [deferred_call](const crpc::CallResult& result) { deferred_call->forward_result(result); });
  }

  void submit_calls() {
    const crpc::Session session =
        client_.open_session(gateway_.get_local_address(), {.service_name = "gateway"});
    const crpc::TimePoint start_time = get_time();
    for (std::size_t index = 0; index < calls_.size(); ++index) {
      if (index == calls_.size() / 2) {
        backends_[1].post_task(
            0, [resumption = resumption_.get_future().share()](crpc::Endpoint&) { resumption.wait(); });
      }
      const crpc::TimePoint arrival_time = start_time + 2 * phase_duration_ * index / calls_.size();
      std::this_thread::sleep_until(arrival_time);
      const Request request{index, index % kStoppedBackendPeriod == 0 ? 1U : 0U};
      session.call(kForwardedMethod, std::as_bytes(std::span(&request, 1)), {},
                   [this, request, arrival_time](const crpc::CallResult& result) {
                     calls_[request.call_index] = {
                         get_time() - arrival_time,
                         result.is_ok() &&
                             std::ranges::equal(result.response(), std::as_bytes(std::span(&request, 1)))};
                     completions_.count_down();
                   });
    }
  }

  /// Covers the calls to the healthy backend in that range, and counts their errors.
  double compute_p99_us(std::size_t first_index, std::size_t end_index) {
    std::vector<crpc::Duration> latencies;
    for (std::size_t index = first_index; index < end_index; ++index) {
      if (index % kStoppedBackendPeriod == 0) continue;
      latencies.push_back(calls_[index].latency);
      error_count_ += calls_[index].is_ok ? 0 : 1;
    }
    std::ranges::sort(latencies);
    return to_microseconds(latencies.at(latencies.size() * 99 / 100));
  }

  const Settings& settings_;
  const crpc::Duration phase_duration_;
  std::vector<CallRecord> calls_;
  std::latch completions_{static_cast<std::ptrdiff_t>(calls_.size())};
  std::size_t error_count_ = 0;
  std::promise<void> resumption_;
  const crpc::ClusterKey key_ = crpc::ClusterKey::generate();
  std::array<crpc::Server, 2> backends_{crpc::Server(make_server_options(1, "balances")),
                                        crpc::Server(make_server_options(2, "balances"))};
  std::vector<crpc::Session> backend_sessions_;
  crpc::Server gateway_{make_server_options(3, "gateway")};
  crpc::Client client_{{.credentials = key_, .cpus = settings_.select_cpus(4, 1), .tuning = {.mtu = kMtu}}};
};

}  // namespace

bool run_dead_backend_benchmark(const Settings& settings) {
  ledger::set_thread_affinity(settings.select_cpus(0, 1));
  return DeadBackendTrial(settings).run_trial();
}

}  // namespace api_bench
