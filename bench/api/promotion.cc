#include <crpc/crpc.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <future>
#include <latch>
#include <random>
#include <thread>

#include "benchmarks.h"
#include "workload/process.h"

namespace api_bench {
namespace {

constexpr crpc::MethodId kUpdateMethod = 1;
constexpr int kTrialCount = 5;
/// From the failure to the promotion. It fills the slots of a busy session, but is a short silence.
constexpr crpc::Duration kDetectionDelay = std::chrono::milliseconds(10);

enum class Handover : std::uint8_t { kHungPrimary, kStoppedPrimary, kRedirect };

/// Open-loop calls on retrying sessions. Halfway through, the standby becomes the primary.
class PromotionTrial {
 public:
  PromotionTrial(const Settings& settings, Handover handover)
      : settings_(settings),
        handover_(handover),
        calls_(static_cast<std::size_t>(settings.calls_per_second * to_seconds(settings.duration)) + 2) {
    primary_.register_method(kUpdateMethod, [this](crpc::ServerCall call) {
      is_promoted_ ? call.redirect(standby_.get_local_address()) : run_update(call, false);
    });
    standby_.register_method(kUpdateMethod, [this](crpc::ServerCall call) { run_update(call, true); });
    primary_.start();
    standby_.start();
  }

  /// Prints one row. Returns whether every result agrees with what the servers ran.
  bool run_trial(std::string_view label) {
    submit_calls();
    completions_.wait();
    resumption_.set_value();
    primary_.stop();
    standby_.stop();

    crpc::Duration first_success = crpc::Duration::max();
    crpc::Duration max_latency{};
    std::size_t failure_count = 0;
    std::size_t unknown_count = 0;
    std::size_t violation_count = 0;
    for (const CallRecord& call : calls_) {
      const bool is_ok = call.execution == crpc::Execution::kExecuted;
      if (is_ok && call.has_run_on_standby)
        first_success = std::min(first_success, call.end_time - change_time_);
      if (call.start_time >= change_time_) {
        max_latency = std::max(max_latency, call.end_time - call.start_time);
        failure_count += is_ok ? 0 : 1;
      }
      unknown_count += call.execution == crpc::Execution::kUnknown ? 1 : 0;
      const bool is_consistent = call.execution == crpc::Execution::kUnknown
                                     ? call.run_count <= 1
                                     : call.run_count == (is_ok ? 1 : 0);
      violation_count += is_consistent ? 0 : 1;
    }
    fmt::print("{:<16}{:>18.1f}{:>16.1f}{:>10}{:>10}{:>12}\n", label, 1e3 * to_seconds(first_success),
               1e3 * to_seconds(max_latency), failure_count, unknown_count, violation_count);
    return violation_count == 0;
  }

 private:
  struct CallRecord {
    crpc::TimePoint start_time;
    crpc::TimePoint end_time;
    crpc::Execution execution = crpc::Execution::kUnknown;
    std::atomic<int> run_count = 0;
    std::atomic<bool> has_run_on_standby = false;
  };

  crpc::FaultOptions make_faults() const { return {.loss = settings_.loss, .seed = std::random_device{}()}; }

  crpc::ServerOptions make_server_options(std::size_t cpu_index) const {
    return {.listen = "127.0.0.1:0",
            .credentials = key_,
            .cpus = settings_.select_cpus(cpu_index, 1),
            .tuning = {.mtu = kMtu},
            .faults = make_faults(),
            .service_name = "balances/0"};
  }

  void run_update(crpc::ServerCall& call, bool is_standby) {
    std::size_t index = 0;
    std::memcpy(&index, call.request().data(), sizeof(index));
    ++calls_.at(index).run_count;
    calls_[index].has_run_on_standby = is_standby;
    call.respond(call.request());
  }

  void fail_primary() {
    if (handover_ == Handover::kStoppedPrimary) primary_.stop();
    if (handover_ == Handover::kHungPrimary)
      primary_.post_task(
          0, [resumption = resumption_.get_future().share()](crpc::Endpoint&) { resumption.wait(); });
  }

  void promote_standby() {
    change_time_ = get_time();
    if (handover_ == Handover::kRedirect) {
      is_promoted_ = true;
    } else {
      name_.set_addresses({standby_.get_local_address()});
    }
  }

  void submit_calls() {
    std::vector<crpc::Session> sessions;
    sessions.reserve(settings_.sessions_per_server);
    for (std::size_t index = 0; index < settings_.sessions_per_server; ++index)
      sessions.push_back(
          crpc::make_retrying_session(client_.open_session(name_, {.service_name = "balances/0"})));
    const std::size_t promotion_index = std::min(
        calls_.size() - 1, calls_.size() / 2 + static_cast<std::size_t>(settings_.calls_per_second *
                                                                        to_seconds(kDetectionDelay)));
    const crpc::TimePoint start_time = get_time();
    for (std::size_t index = 0; index < calls_.size(); ++index) {
      CallRecord& call = calls_[index];
      if (index == calls_.size() / 2) fail_primary();
      if (index == promotion_index) promote_standby();
      std::this_thread::sleep_until(start_time + settings_.duration * index / calls_.size());
      call.start_time = get_time();
      sessions[index % sessions.size()].call(kUpdateMethod, std::as_bytes(std::span(&index, 1)), {},
                                             [this, &call](const crpc::CallResult& result) {
                                               call.end_time = get_time();
                                               call.execution = result.execution;
                                               completions_.count_down();
                                             });
    }
  }

  const Settings& settings_;
  const Handover handover_;
  std::vector<CallRecord> calls_;
  std::latch completions_{static_cast<std::ptrdiff_t>(calls_.size())};
  std::promise<void> resumption_;
  std::atomic<bool> is_promoted_ = false;
  crpc::TimePoint change_time_;
  const crpc::ClusterKey key_ = crpc::ClusterKey::generate();
  crpc::Server primary_{make_server_options(1)};
  crpc::Server standby_{make_server_options(2)};
  const crpc::MutableServerName name_{{primary_.get_local_address()}};
  crpc::Client client_{{.credentials = key_,
                        .cpus = settings_.select_cpus(3, 1),
                        .tuning = {.mtu = kMtu},
                        .faults = make_faults()}};
};

}  // namespace

bool run_promotion_benchmark(const Settings& settings) {
  ledger::set_thread_affinity(settings.select_cpus(0, 1));
  fmt::print("max_latency_ms and failures are of the calls that were submitted after the promotion.\n");
  fmt::print("{:<16}{:>18}{:>16}{:>10}{:>10}{:>12}\n", "old primary", "first_success_ms", "max_latency_ms",
             "failures", "unknown", "violations");
  bool is_correct = true;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    for (const auto& [handover, label] : {std::pair{Handover::kHungPrimary, "hangs"},
                                          {Handover::kStoppedPrimary, "stops"},
                                          {Handover::kRedirect, "redirects"}})
      is_correct &= PromotionTrial(settings, handover).run_trial(label);
  }
  return is_correct;
}

}  // namespace api_bench
