#include <crpc/crpc.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

#include "benchmarks.h"
#include "workload/process.h"

namespace api_bench {
namespace {

constexpr crpc::MethodId kEchoMethod = 1;
/// Unless they busy-poll, producers sleep between batches of due calls, so that their CPU time is that of
/// submission.
constexpr crpc::Duration kProducerSleep = std::chrono::microseconds(50);

crpc::FaultOptions make_faults(double loss) { return {.loss = loss, .seed = std::random_device{}()}; }

/// Runs several echo servers on one thread.
class ServerThread {
 public:
  ServerThread(const crpc::ClusterKey& key, std::size_t server_count, double loss,
               const std::vector<int>& cpus) {
    for (std::size_t index = 0; index < server_count; ++index) {
      crpc::Endpoint& endpoint =
          endpoints_.emplace_back(crpc::EndpointOptions{.listen = "127.0.0.1:0",
                                                        .credentials = key,
                                                        .tuning = {.mtu = kMtu},
                                                        .faults = make_faults(loss),
                                                        .service_name = crpc::ServiceName::make_unnamed()});
      endpoint.register_method(kEchoMethod, [](crpc::ServerCall call) { call.respond(call.request()); });
      epoll_event event{.events = EPOLLIN, .data = {.ptr = &endpoint}};
      if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, endpoint.get_file_descriptor(), &event) != 0) {
        throw fmt::system_error(errno, "epoll_ctl");
      }
    }
    thread_ = std::jthread([this, cpus, key](const std::stop_token& stop_token) {
      ledger::set_thread_affinity(cpus);
      warm_up(key);
      std::array<epoll_event, 64> events{};
      while (!stop_token.stop_requested()) {
        const int count = epoll_wait(epoll_descriptor_, events.data(), events.size(), 0);
        for (int index = 0; index < count; ++index)
          static_cast<crpc::Endpoint*>(events[index].data.ptr)->poll();
      }
    });
  }
  ~ServerThread() {
    thread_.request_stop();
    thread_.join();
    close(epoll_descriptor_);
  }

  const std::deque<crpc::Endpoint>& get_endpoints() const { return endpoints_; }
  void wait_until_warm() const { is_warm_.wait(false); }

 private:
  /// Only the Client is to be cold. The servers share its address space, so their page faults would stall it.
  void warm_up(const crpc::ClusterKey& key) {
    crpc::Endpoint client({.credentials = key});
    const std::string request(512, 'x');
    for (crpc::Endpoint& server : endpoints_) {
      const crpc::Session session = client.open_session(
          server.get_local_address(), {.slot_count = 256, .service_name = crpc::ServiceName::make_unnamed()});
      std::size_t pending_count = 0;
      for (std::size_t burst_size = 1; burst_size <= 256; burst_size += burst_size / 8 + 1) {
        for (; pending_count < burst_size; ++pending_count)
          session.call(kEchoMethod, crpc::as_bytes(request).first(512 - 7 * (burst_size % 64)), {},
                       [&](const crpc::CallResult&) { --pending_count; });
        while (pending_count > 0) {
          client.poll();
          server.poll();
        }
      }
    }
    is_warm_ = true;
    is_warm_.notify_all();
  }

  std::atomic<bool> is_warm_{false};
  int epoll_descriptor_ = epoll_create1(EPOLL_CLOEXEC);
  std::deque<crpc::Endpoint> endpoints_;
  std::jthread thread_;
};

/// The verified calls that completed on this thread, timed from their scheduled arrival.
crpc::LatencyHistogram& get_thread_latency() {
  thread_local crpc::LatencyHistogram latency;
  return latency;
}

/// The callbacks that ran on this thread. Statistics would count each attempt of a retrying session.
thread_local std::uint64_t thread_completion_count = 0;

std::atomic<bool> has_wrong_response = false;

struct ProducerTotals {
  std::atomic<std::uint64_t> call_count{0};
  std::atomic<std::uint64_t> refused_count{0};
  std::atomic<double> cpu_seconds{0};
};

/// Submits Poisson arrivals. Each request is a random range of `random_bytes`.
void produce_calls(const Settings& settings, const std::vector<crpc::Session>& sessions,
                   std::string_view random_bytes, ProducerTotals& totals) {
  std::mt19937_64 generator(std::random_device{}());
  std::exponential_distribution<double> interval_ns(settings.calls_per_second /
                                                    settings.producer_thread_count / 1e9);
  const crpc::CallOptions options{.timeout = settings.timeout};
  const std::size_t size_count = settings.max_request_bytes - kMinRequestBytes + 1;
  std::uint64_t call_count = 0;
  crpc::TimePoint arrival_time = get_time();
  const crpc::TimePoint end_time = arrival_time + settings.duration;
  while (arrival_time < end_time) {
    if (!settings.producers_busy_poll) std::this_thread::sleep_for(kProducerSleep);
    for (const crpc::TimePoint now = std::min(get_time(), end_time); arrival_time < now; ++call_count) {
      const std::uint64_t random = generator();
      const std::string_view request =
          random_bytes.substr(random % 4096, kMinRequestBytes + (random >> 12) % size_count);
      sessions[(random >> 32) % sessions.size()].call(
          kEchoMethod, crpc::as_bytes(request), options,
          [request, arrival_time](const crpc::CallResult& result) {
            ++thread_completion_count;
            if (!result.is_ok()) return;
            if (crpc::as_text(result.response()) != request) has_wrong_response = true;
            get_thread_latency().record_duration(get_time() - arrival_time);
          });
      arrival_time += crpc::Duration(std::llround(interval_ns(generator)));
    }
  }
  totals.call_count += call_count;
  totals.refused_count += thread_completion_count;
  totals.cpu_seconds += ledger::get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
}

double get_endpoint_cpu_seconds(crpc::Client& client) {
  double seconds = 0;
  client.run_on_endpoints(
      [&](crpc::Endpoint&, std::size_t) { seconds += ledger::get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID); });
  return seconds;
}

std::int64_t count_endpoint_page_faults(crpc::Client& client) {
  std::int64_t fault_count = 0;
  client.run_on_endpoints([&](crpc::Endpoint&, std::size_t) {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    fault_count += usage.ru_minflt;
  });
  return fault_count;
}

void wait_for_completions(crpc::Client& client, std::uint64_t call_count) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    std::uint64_t completion_count = 0;
    client.run_on_endpoints(
        [&](crpc::Endpoint&, std::size_t) { completion_count += thread_completion_count; });
    if (completion_count >= call_count) return;
  }
}

}  // namespace

bool run_fan_out_benchmark(const Settings& settings) {
  ledger::raise_file_limit();
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  std::string random_bytes(4096 + settings.max_request_bytes, 0);
  std::generate(random_bytes.begin(), random_bytes.end(), std::minstd_rand(std::random_device{}()));

  std::deque<ServerThread> server_threads;
  const std::size_t client_cpu_count = settings.producer_thread_count + settings.client_thread_count;
  for (std::size_t index = 0; index < settings.server_thread_count; ++index) {
    server_threads.emplace_back(key, (settings.server_count + index) / settings.server_thread_count,
                                settings.loss, settings.select_cpus(client_cpu_count + index, 1));
  }

  for (const ServerThread& server_thread : server_threads) server_thread.wait_until_warm();

  crpc::Client client(
      {.thread_count = settings.client_thread_count,
       .credentials = key,
       .cpus = settings.select_cpus(settings.producer_thread_count, settings.client_thread_count),
       .faults = make_faults(settings.loss)});
  std::vector<crpc::Session> sessions;
  for (const ServerThread& server_thread : server_threads) {
    for (const crpc::Endpoint& server : server_thread.get_endpoints()) {
      for (std::size_t index = 0; index < settings.sessions_per_server; ++index) {
        sessions.push_back(client.open_session(server.get_local_address(), crpc::kUnnamedSession));
        if (settings.uses_retrying_sessions) sessions.back() = crpc::make_retrying_session(sessions.back());
        const crpc::CallResult result = sessions.back().call_blocking(kEchoMethod, crpc::ByteView{});
        if (!result.is_ok()) throw crpc::Error("a warm-up call failed: " + result.get_error_message());
      }
    }
  }

  const crpc::Statistics initial = client.get_statistics();
  const double initial_cpu_seconds = get_endpoint_cpu_seconds(client);
  const std::int64_t initial_fault_count = count_endpoint_page_faults(client);
  const crpc::TimePoint start_time = get_time();
  ProducerTotals totals;
  std::vector<std::jthread> producers;
  for (std::size_t index = 0; index < settings.producer_thread_count; ++index) {
    producers.emplace_back([&, index] {
      ledger::pin_thread(settings.cpus, index);
      produce_calls(settings, sessions, random_bytes, totals);
    });
  }
  producers.clear();
  wait_for_completions(client, totals.call_count - totals.refused_count);
  const double seconds = to_seconds(get_time() - start_time);
  const double endpoint_cpu_seconds = get_endpoint_cpu_seconds(client) - initial_cpu_seconds;

  if (has_wrong_response) throw crpc::Error("a response differs from its request");
  crpc::LatencyHistogram latency;
  client.run_on_endpoints([&](crpc::Endpoint&, std::size_t) { latency += get_thread_latency(); });
  const crpc::Statistics statistics = client.get_statistics();
  const auto verified_count = static_cast<double>(latency.get_count());
  fmt::print(
      "calls_per_second={:.0f} errors={} p50_us={:.0f} p99_us={:.0f} p999_us={:.0f} "
      "calls_per_datagram={:.2f} "
      "retransmit_fraction={:.3f} page_faults={} endpoint_errors={} retries={} "
      "producer_cores={:.2f} endpoint_cores={:.2f} calls_per_core_second={:.0f}\n",
      verified_count / seconds, totals.call_count - latency.get_count(),
      to_microseconds(latency.get_quantile(0.5)), to_microseconds(latency.get_quantile(0.99)),
      to_microseconds(latency.get_quantile(0.999)),
      static_cast<double>(statistics.calls_transmitted - initial.calls_transmitted) /
          static_cast<double>(statistics.call_datagrams_sent - initial.call_datagrams_sent),
      static_cast<double>(statistics.retransmissions - initial.retransmissions) /
          static_cast<double>(totals.call_count),
      count_endpoint_page_faults(client) - initial_fault_count,
      totals.call_count - latency.get_count() - totals.refused_count, statistics.calls_retried,
      totals.cpu_seconds / seconds, endpoint_cpu_seconds / seconds,
      verified_count / (totals.cpu_seconds + endpoint_cpu_seconds));
  return totals.call_count == latency.get_count();
}

}  // namespace api_bench
