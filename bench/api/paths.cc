#include <crpc/crpc.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <random>
#include <regex>
#include <thread>

#include "benchmarks.h"
#include "workload/process.h"

namespace api_bench {
namespace {

/// After its first call, a kCallback, kAwaitable or kTyped caller runs on the endpoint thread. kRing
/// submits every call from the application thread.
enum class Style { kCallback, kBlocking, kAwaitable, kTyped, kRing };
enum class HandlerType { kInline, kDeferred, kWorker };

struct Case {
  bool uses_client = false;
  Style style = Style::kCallback;
  HandlerType handler = HandlerType::kInline;
  bool busy_poll = true;
  std::uint32_t depth = 1;
  std::size_t message_bytes = 32;

  std::string get_name() const {
    constexpr std::array kStyles{"callback", "blocking", "awaitable", "typed", "ring"};
    constexpr std::array kHandlers{"inline", "deferred", "worker"};
    return fmt::format("{}/{}/{}/{}/{}/{}", uses_client ? "client" : "endpoint",
                       kStyles[static_cast<int>(style)], kHandlers[static_cast<int>(handler)],
                       busy_poll ? "poll" : "block", depth, message_bytes);
  }
};

using TypedMessage = std::array<std::uint64_t, 4>;
constexpr crpc::MethodId kEcho = 1;
constexpr crpc::Method<TypedMessage, TypedMessage> kTypedEcho{2};
constexpr std::uint32_t kPipelinedDepth = 512;
/// Larger messages are passed as a Buffer.
constexpr std::size_t kMaxCopiedBytes = 4096;

std::vector<Case> list_cases() {
  std::vector<Case> cases;
  for (const bool busy_poll : {true, false}) {
    for (const std::uint32_t depth : {1U, kPipelinedDepth}) {
      for (const Style style : {Style::kCallback, Style::kAwaitable, Style::kTyped, Style::kBlocking}) {
        if (style == Style::kBlocking && depth != 1) continue;
        cases.push_back({false, style, HandlerType::kInline, busy_poll, depth});
        cases.push_back({true, style, HandlerType::kInline, busy_poll, depth});
      }
      cases.push_back({true, Style::kRing, HandlerType::kInline, busy_poll, depth});
      cases.push_back({false, Style::kCallback, HandlerType::kDeferred, busy_poll, depth});
      cases.push_back({false, Style::kCallback, HandlerType::kWorker, busy_poll, depth});
    }
  }
  for (const std::size_t bytes : {0, 512, 1300, 1500, 4 << 10, 64 << 10, 1 << 20, 16 << 20}) {
    for (const std::uint32_t depth : {1U, bytes <= (64 << 10) ? 64U : 4U}) {
      cases.push_back({.depth = depth, .message_bytes = bytes});
      cases.push_back({.uses_client = true, .style = Style::kRing, .depth = depth, .message_bytes = bytes});
    }
  }
  return cases;
}

void echo_request(crpc::ServerCall& call) {
  if (call.request().size() > kMaxCopiedBytes) {
    call.respond(call.share_request());
  } else {
    call.respond(call.request());
  }
}

/// Answers from a task that runs after the handlers of the current batch.
crpc::Handler make_deferring_handler() {
  return [calls = std::make_shared<std::vector<crpc::ServerCall>>()](crpc::ServerCall call) {
    calls->push_back(std::move(call));
    if (calls->size() > 1) return;
    crpc::Endpoint::get_current()->post_task([calls] {
      for (crpc::ServerCall& deferred_call : *calls) echo_request(deferred_call);
      calls->clear();
    });
  };
}

void register_handlers(crpc::Server& server, HandlerType type) {
  kTypedEcho.register_handler(server, [](const TypedMessage& request) { return request; });
  server.register_method(
      kEcho,
      type == HandlerType::kDeferred ? make_deferring_handler()
                                     : [](crpc::ServerCall call) { echo_request(call); },
      type == HandlerType::kWorker ? crpc::Dispatch::kWorkerPool : crpc::Dispatch::kInline);
}

/// Keeps `depth` calls in flight on one session until a given time.
class ClosedLoop {
 public:
  ClosedLoop(const Case& benchmark_case, crpc::Session session, crpc::Endpoint* endpoint)
      : style_(benchmark_case.style),
        session_(std::move(session)),
        endpoint_(endpoint),
        callers_(benchmark_case.depth) {
    std::minstd_rand generator(std::random_device{}());
    for (Caller& caller : callers_) {
      caller.request = crpc::Buffer(benchmark_case.message_bytes);
      std::generate_n(caller.request.data(), caller.request.size(), [&] { return std::byte(generator()); });
      caller.sequence = generator() << 32;
    }
  }

  /// Returns the elapsed time, which ends with the last completion.
  crpc::Duration run_for(crpc::Duration duration) {
    const crpc::TimePoint start_time = get_time();
    end_time_ = start_time + duration;
    is_stopping_ = false;
    completed_count_ = 0;
    latency_ = {};
    if (style_ == Style::kBlocking) {
      run_blocking_calls();
    } else if (style_ == Style::kRing) {
      submit_through_ring();
    } else {
      run_chained_calls();
    }
    return get_time() - start_time;
  }

  std::uint64_t get_completed_count() const { return completed_count_; }
  std::uint64_t get_error_count() const { return error_count_; }
  const crpc::LatencyHistogram& get_latency() const { return latency_; }

 private:
  struct Caller {
    crpc::Buffer request;
    std::uint64_t sequence = 0;
  };

  /// Only the first caller reads the clock, so that timing costs the pipelined cases little.
  void begin_call(Caller& caller) {
    ++caller.sequence;
    if (&caller == callers_.data()) call_start_time_ = get_time();
  }

  /// Calls `submit` with the request. A copied request differs in each call.
  template <class Function>
  auto submit_request(Caller& caller, Function submit) {
    begin_call(caller);
    if (caller.request.size() > kMaxCopiedBytes) return submit(caller.request);
    if (!caller.request.empty())
      std::memcpy(caller.request.data(), &caller.sequence, sizeof(caller.sequence));
    return submit(caller.request.get_view());
  }

  /// Returns whether the caller continues.
  bool finish_call(const Caller& caller, bool is_correct) {
    if (!is_correct) ++error_count_;
    if (&caller == callers_.data()) {
      const crpc::TimePoint now = get_time();
      latency_.record_duration(now - call_start_time_);
      if (now >= end_time_) is_stopping_ = true;
    }
    const bool continues = !is_stopping_.load(std::memory_order_relaxed);
    completed_count_.store(completed_count_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
    return continues;
  }
  bool finish_call(const Caller& caller, const crpc::CallResult& result) {
    return finish_call(caller, result.is_ok() && crpc::as_text(result.response()) ==
                                                     crpc::as_text(caller.request.get_view()));
  }

  void call_with_callback(Caller& caller) {
    submit_request(caller, [&](const auto& request) {
      session_.call(kEcho, request, options_, [this, &caller](const crpc::CallResult& result) {
        if (finish_call(caller, result)) return call_with_callback(caller);
        --active_caller_count_;
      });
    });
  }

  void call_typed(Caller& caller) {
    begin_call(caller);
    kTypedEcho.call(session_, {caller.sequence, 1, 2, 3}, options_,
                    [this, &caller](const crpc::TypedResult<TypedMessage>& result) {
                      if (finish_call(caller, result.is_ok() && result.get_response() ==
                                                                    TypedMessage{caller.sequence, 1, 2, 3}))
                        return call_typed(caller);
                      --active_caller_count_;
                    });
  }

  crpc::Task<> await_calls(Caller& caller) {
    const auto submit = [this](const auto& request) { return session_.call(kEcho, request, options_); };
    for (bool continues = true; continues;) {
      const crpc::CallResult result = co_await submit_request(caller, submit);
      continues = finish_call(caller, result);
    }
    --active_caller_count_;
  }

  void run_chained_calls() {
    active_caller_count_ = callers_.size();
    for (Caller& caller : callers_) {
      if (style_ == Style::kCallback) call_with_callback(caller);
      if (style_ == Style::kTyped) call_typed(caller);
      if (style_ == Style::kAwaitable) crpc::spawn_task(await_calls(caller));
    }
    while (active_caller_count_ != 0) {
      if (endpoint_ != nullptr) {
        endpoint_->run_once();
      } else {
        std::this_thread::sleep_for(std::chrono::microseconds(500));
      }
    }
  }

  void run_blocking_calls() {
    const auto submit = [this](const auto& request) {
      return session_.call_blocking(kEcho, request, options_);
    };
    while (finish_call(callers_[0], submit_request(callers_[0], submit))) {
    }
  }

  /// Requests stay unmodified here, because calls complete in any order on another thread.
  void submit_through_ring() {
    std::uint64_t submitted_count = 0;
    while (get_time() < end_time_) {
      const std::uint64_t limit = completed_count_.load(std::memory_order_acquire) + callers_.size();
      if (submitted_count == limit) std::this_thread::yield();
      for (; submitted_count < limit; ++submitted_count)
        submit_ring_call(callers_[submitted_count % callers_.size()]);
    }
    while (completed_count_ != submitted_count) std::this_thread::yield();
  }

  void submit_ring_call(const Caller& caller) {
    const crpc::TimePoint start_time = &caller == callers_.data() ? get_time() : crpc::TimePoint{};
    const auto callback = [this, &caller, start_time](const crpc::CallResult& result) {
      call_start_time_ = start_time;
      finish_call(caller, result);
    };
    if (caller.request.size() > kMaxCopiedBytes) {
      session_.call(kEcho, caller.request, options_, callback);
    } else {
      session_.call(kEcho, caller.request.get_view(), options_, callback);
    }
  }

  const Style style_;
  const crpc::Session session_;
  const crpc::CallOptions options_{.timeout = std::chrono::seconds(20)};
  crpc::Endpoint* const endpoint_;
  std::vector<Caller> callers_;
  crpc::TimePoint end_time_;

  alignas(128) crpc::TimePoint call_start_time_;
  std::uint64_t error_count_ = 0;
  std::atomic<bool> is_stopping_{false};
  std::atomic<std::size_t> active_caller_count_{0};
  crpc::LatencyHistogram latency_;
  std::atomic<std::uint64_t> completed_count_{0};
};

bool run_case(const Case& benchmark_case, const Settings& settings) {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  const crpc::Tuning tuning{.mtu = kMtu, .busy_poll = benchmark_case.busy_poll};

  ledger::set_thread_affinity(settings.select_cpus(3, 3));  // The workers inherit these.
  crpc::Server server({.listen = "127.0.0.1:0",
                       .credentials = key,
                       .cpus = settings.select_cpus(1, 1),
                       .tuning = tuning,
                       .service_name = crpc::ServiceName::make_unnamed()});
  register_handlers(server, benchmark_case.handler);
  server.start();
  ledger::set_thread_affinity(settings.select_cpus(0, 1));

  std::optional<crpc::Endpoint> endpoint;
  std::optional<crpc::Client> client;
  const auto open_session = [&](auto& owner) {
    return owner.open_session(server.get_local_address(),
                              {.slot_count = std::max(32U, benchmark_case.depth),
                               .service_name = crpc::ServiceName::make_unnamed()});
  };
  const crpc::Session session =
      benchmark_case.uses_client
          ? open_session(client.emplace(crpc::ClientOptions{
                .credentials = key, .cpus = settings.select_cpus(2, 1), .tuning = tuning}))
          : open_session(endpoint.emplace(crpc::EndpointOptions{.credentials = key, .tuning = tuning}));

  ClosedLoop loop(benchmark_case,
                  settings.uses_retrying_sessions ? crpc::make_retrying_session(session) : session,
                  endpoint ? &*endpoint : nullptr);
  loop.run_for(settings.duration / 5);
  const double seconds = to_seconds(loop.run_for(settings.duration));
  const double calls_per_second = static_cast<double>(loop.get_completed_count()) / seconds;
  fmt::print("{:<44}{:>11.0f}{:>9.2f}{:>11.1f}{:>11.1f}{:>8}\n", benchmark_case.get_name(), calls_per_second,
             calls_per_second * static_cast<double>(benchmark_case.message_bytes) * 8e-9,
             to_microseconds(loop.get_latency().get_quantile(0.5)),
             to_microseconds(loop.get_latency().get_quantile(0.99)), loop.get_error_count());
  std::fflush(stdout);
  return loop.get_error_count() == 0;
}

}  // namespace

bool run_path_benchmarks(const Settings& settings) {
  const std::regex filter(settings.filter);
  std::vector<Case> cases = list_cases();
  std::erase_if(cases,
                [&](const Case& candidate) { return !std::regex_search(candidate.get_name(), filter); });
  if (cases.empty()) throw crpc::Error(fmt::format("--filter {} matches no case", settings.filter));

  fmt::print("{:<44}{:>11}{:>9}{:>11}{:>11}{:>8}\n", "case", "calls/s", "Gbit/s", "p50_us", "p99_us",
             "errors");
  bool is_correct = true;
  for (const Case& benchmark_case : cases) is_correct = run_case(benchmark_case, settings) && is_correct;
  return is_correct;
}

}  // namespace api_bench
