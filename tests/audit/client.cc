// A client that records every call. With `--threads 0` it runs an Endpoint, otherwise a Client. After SIGTERM
// it waits for its calls and requires that it has released its resources; SIGINT destroys it with calls in
// flight.
#include <deque>
#include <filesystem>
#include <random>
#include <thread>

#include "process.h"

namespace audit {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMaxMessageBytes = 4 << 20;

enum class Style : std::uint8_t { kCallback, kPinned, kRetrying, kAwaited, kBlocking };

struct Profile {
  Style style;
  std::uint32_t slot_count;
  int depth;
  std::uint32_t max_message_bytes;
  std::uint32_t max_handler_us;
  std::vector<Method> methods;
};

/// Each flag is true while a file of its name exists in `directory`.
struct ClientOptions : ProcessOptions {
  std::atomic<bool> abandons_calls;  ///< Short timeouts, cancellations and closed sessions.
  std::atomic<bool> overloads;
};

/// The calls of one profile to one server.
class Workload {
 public:
  using OpenSession = std::function<crpc::Session(const std::string&, const crpc::SessionOptions&)>;
  static inline std::atomic<std::int64_t> unresolved_count;

  Workload(const ClientOptions& options, CallRecord* records, Profile profile, std::uint8_t server_index,
           std::size_t index, OpenSession open_session)
      : options_(options),
        records_(records),
        profile_(std::move(profile)),
        server_index_(server_index),
        index_(static_cast<std::uint8_t>(index)),
        open_session_(std::move(open_session)),
        random_(options.process_index * 256UL + index) {
    replace_session();
  }

  bool is_blocking() const { return profile_.style == Style::kBlocking; }

  void issue_calls() {
    if (is_pin_broken_.exchange(false)) replace_session();
    if (options_.abandons_calls && draw_integer(2000) == 0) {
      if (draw_integer(2) == 0) session_.close();
      replace_session();
    }
    if (options_.abandons_calls && draw_integer(100) == 0) session_.cancel(last_call_id_);
    const Method method = profile_.methods[draw_integer(profile_.methods.size())];
    const int depth = profile_.depth * (options_.overloads && !is_blocking() ? 16 : 1);
    for (int count = std::min(depth - pending_count_, profile_.depth / 2 + 1); count > 0; --count)
      issue_call(method);
  }

 private:
  static constexpr crpc::Duration kResolutionTimeout = 200ms;

  std::uint32_t draw_integer(std::uint64_t limit) { return static_cast<std::uint32_t>(random_() % limit); }

  void replace_session() {
    static std::atomic<std::uint16_t> session_count;
    session_id_ = ++session_count;
    session_ =
        open_session_(format_address(server_index_), {.slot_count = profile_.slot_count,
                                                      .max_queued_calls = 2000,
                                                      .pin_incarnation = profile_.style == Style::kPinned});
    if (profile_.style == Style::kRetrying)
      session_ = crpc::make_retrying_session(session_, {.resolution_timeout = kResolutionTimeout});
  }

  /// Returns a request of crpc-ledger that adds 1 to a balance.
  static crpc::Buffer encode_credit(std::uint64_t call_id) {
    std::array<std::uint64_t, 4> words{call_id, get_account(call_id) | 1UL << 32 | 2UL << 48, 32};
    words[3] =
        words[0] * 0x9e3779b97f4a7c15 + words[1] * 0xbf58476d1ce4e5b9 + words[2] * 0x94d049bb133111eb + 32;
    return crpc::Buffer::copy_from(std::as_bytes(std::span(words)));
  }

  void issue_call(Method method) {
    static std::atomic<std::uint64_t> call_count;
    const std::uint64_t call_id = std::uint64_t{options_.process_index} << kCallIndexBits | call_count++;
    const RequestHeader header{
        call_id, 24 + draw_integer(profile_.max_message_bytes), draw_integer(profile_.max_message_bytes),
        draw_integer(method == kInline || method == kForward ? (options_.overloads ? 200 : 1)
                                                             : profile_.max_handler_us + 1),
        profile_.slot_count};
    const crpc::Buffer request = method == kCredit ? encode_credit(call_id) : encode_request(header);
    constexpr std::array<crpc::Duration, 8> kTimeouts{200us, 2ms, 20ms, 200ms, 200ms, 1s, 1s, 2s};
    crpc::CallOptions options{.deadline = std::chrono::steady_clock::now() +
                                          (options_.abandons_calls ? kTimeouts.at(draw_integer(8)) : 10s),
                              .priority = draw_integer(50) == 0 ? static_cast<crpc::Priority>(draw_integer(3))
                                                                : crpc::Priority::kNormal,
                              .record_timing = profile_.style == Style::kCallback && draw_integer(20) == 0};
    crpc::Metadata metadata;
    if (call_id % 101 == 0) metadata.set("id", std::to_string(call_id));
    options.metadata = metadata;

    CallRecord& record = records_[call_id];
    record.deadline = (options.deadline + (profile_.style == Style::kRetrying ? kResolutionTimeout : 0s))
                          .time_since_epoch()
                          .count();
    record.session_id = session_id_;
    record.workload_index = index_;
    record.server_index = server_index_;
    record.method = method;
    record.is_pinned = profile_.style == Style::kPinned ? 1 : 0;
    record.submit_time = get_time_ns();
    ++pending_count_;
    ++unresolved_count;

    const auto on_resolution = [this, header](const crpc::CallResult& result) {
      record_resolution(header, result);
    };
    if (is_blocking()) {
      options.track_resolution = true;
      const crpc::CallResult result = session_.call_blocking(method, request.get_view(), options);
      record_completion(header, result);
      if (result.execution == crpc::Execution::kUnknown)
        result.get_resolution().notify_on_result(on_resolution);
      return;
    }
    options.on_resolution = on_resolution;
    if (profile_.style == Style::kAwaited)
      return crpc::spawn_task(await_call(method, header, request, options));
    const auto callback = [this, header](const crpc::CallResult& result) {
      record_completion(header, result);
    };
    last_call_id_ = call_id % 8 == 0 ? session_.call(method, request, options, callback)
                                     : session_.call(method, request.get_view(), options, callback);
    record.return_time = get_time_ns();
  }

  // NOLINTNEXTLINE(performance-unnecessary-value-param): a coroutine owns its parameters.
  crpc::Task<> await_call(Method method, RequestHeader header, crpc::Buffer request,
                          crpc::CallOptions options) {
    const crpc::CallResult result = co_await session_.call(method, request, options);
    record_completion(header, result);
  }

  void verify_response(const RequestHeader& header, const crpc::CallResult& result) {
    CallRecord& record = records_[header.call_id];
    bool is_expected = true;
    if (result.is_ok() && record.method == kCredit) {
      std::array<std::uint64_t, 4> words{};
      std::memcpy(words.data(), result.response().data(), std::min(sizeof words, result.response().size()));
      is_expected = words[0] == header.call_id && words[1] == get_account(header.call_id);
      record.balance = static_cast<std::uint32_t>(words[2]);
    } else if (result.is_ok()) {
      is_expected = are_equal(result.response(), generate_payload(header.call_id, header.response_bytes));
    } else if (result.status == crpc::Status::kHandlerError && record.method == kFail) {
      is_expected = result.get_error_code() == static_cast<std::uint32_t>(header.call_id);
    }
    if (!is_expected) record.has_wrong_bytes = 1;
  }

  void record_completion(const RequestHeader& header, const crpc::CallResult& result) {
    CallRecord& record = records_[header.call_id];
    record.finish_time = get_time_ns();
    record.status = static_cast<std::uint8_t>(result.status);
    record.execution = static_cast<std::uint8_t>(result.execution);
    record.transmit_delay = (result.get_timing().queued + result.get_timing().paced).count();
    ++record.finish_count;
    verify_response(header, result);
    if (!result.is_ok() && error_counts_.at(record.status)++ < 2)
      fmt::print("{} call {} workload {} {} {}: {}\n", record.finish_time, header.call_id, index_,
                 to_string(result.status), to_string(result.execution), result.get_error_message());
    if (record.is_pinned != 0 && result.status == crpc::Status::kServerRestarted) is_pin_broken_ = true;
    --pending_count_;
    if (result.execution != crpc::Execution::kUnknown) --unresolved_count;
  }

  void record_resolution(const RequestHeader& header, const crpc::CallResult& result) {
    CallRecord& record = records_[header.call_id];
    if (record.finish_count == 0) record.is_resolved_early = 1;
    record.resolved_execution = static_cast<std::uint8_t>(result.execution);
    ++record.resolution_count;
    verify_response(header, result);
    --unresolved_count;
  }

  const ClientOptions& options_;
  CallRecord* records_;
  Profile profile_;
  std::uint8_t server_index_;
  std::uint8_t index_;
  OpenSession open_session_;
  std::mt19937_64 random_;
  crpc::Session session_;
  std::uint16_t session_id_ = 0;
  crpc::CallId last_call_id_{};
  std::atomic<int> pending_count_;
  std::atomic<bool> is_pin_broken_;
  std::array<std::atomic<int>, 32> error_counts_{};
};

std::vector<Profile> list_profiles(std::uint8_t server_index) {
  if (server_index == kLedgerIndex)
    return {{Style::kCallback, 32, 64, 1, 0, {kCredit}}, {Style::kRetrying, 8, 8, 1, 0, {kCredit}}};
  const std::vector all_methods{kInline, kDeferred, kWorkerPool, kWithheld, kForward, kFail, kRefuse};
  return {{Style::kCallback, 128, 256, 100, 300, {kInline, kInline, kInline, kWithheld}},
          {Style::kCallback, 4, 12, 3000, 20000, {kDeferred}},
          {Style::kCallback, 8, 8, 40000, 3000, all_methods},
          {Style::kCallback, 4, 1, kMaxMessageBytes, 3000, {kInline, kDeferred, kWorkerPool}},
          {Style::kPinned, 1, 2, 1600, 100, all_methods},
          {Style::kRetrying, 8, 16, 3000, 1000, {kInline, kDeferred, kWorkerPool, kForward}},
          {Style::kAwaited, 16, 16, 1600, 1000, all_methods},
          {Style::kBlocking, 2, 1, 1600, 100, all_methods}};
}

/// After SIGTERM, throws unless `owner` resolves its calls and releases its resources.
void wait_until_idle(auto& owner, auto wait_for_events) {
  for (const auto deadline = std::chrono::steady_clock::now() + 11s; stop_signal == SIGTERM;
       wait_for_events(owner)) {
    const crpc::Statistics& statistics = owner.get_statistics();
    const std::uint64_t gauge_sum = statistics.queued_calls | statistics.queued_bytes |
                                    statistics.slots_in_use | statistics.shared_credits_in_use |
                                    statistics.response_memory_bytes;
    if (Workload::unresolved_count == 0 && gauge_sum == 0) return;
    if (std::chrono::steady_clock::now() > deadline)
      throw std::runtime_error(fmt::format("an idle client holds resources, with {} unresolved calls:\n{}{}",
                                           Workload::unresolved_count.load(),
                                           crpc::format_connections(owner.list_connections()),
                                           crpc::format_prometheus(statistics)));
  }
}

/// `Owner` is crpc::Client or crpc::Endpoint. `wait_for_events` runs it or sleeps.
template <class Owner, class OwnerOptions>
void run_client(ClientOptions& options, OwnerOptions owner_options, auto wait_for_events) {
  CallRecord* records = map_records(options.directory);
  owner_options.credentials = options.load_credentials();
  owner_options.faults = options.parse_faults();
  if (options.has_small_limits) {
    owner_options.limits.max_response_memory_bytes = 3 << 20;
    owner_options.tuning.give_up_timeout = 1s;
  }
  std::deque<Workload> workloads;
  Owner owner(owner_options);
  const auto open_session = [&](const std::string& address, const crpc::SessionOptions& session_options) {
    return owner.open_session(address, session_options);
  };
  for (std::uint8_t server_index = 0; server_index <= kLedgerIndex; ++server_index) {
    for (const Profile& profile : list_profiles(server_index)) {
      if (profile.style != Style::kBlocking || options.thread_count > 0)
        workloads.emplace_back(options, records, profile, server_index, workloads.size(), open_session);
    }
  }
  std::vector<std::jthread> threads;
  for (Workload& workload : workloads) {
    if (!workload.is_blocking()) continue;
    threads.emplace_back([&] {
      for (; stop_signal == 0; wait_for_events(owner)) workload.issue_calls();
    });
  }
  for (; stop_signal == 0; wait_for_events(owner)) {
    options.overloads = std::filesystem::exists(options.directory + "/overloads");
    options.abandons_calls = std::filesystem::exists(options.directory + "/abandons_calls");
    if (must_reload_keys.exchange(false)) owner.set_credentials(options.load_credentials());
    for (Workload& workload : workloads) {
      if (!workload.is_blocking()) workload.issue_calls();
    }
    // One response of any legal size may exceed the limit.
    if (options.has_small_limits && owner.get_statistics().response_memory_bytes > kMaxMessageBytes)
      throw std::runtime_error("response_memory_bytes exceeds both the limit and the largest response");
  }
  threads.clear();
  wait_until_idle(owner, wait_for_events);
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) try {
  using namespace std::chrono_literals;
  audit::install_signal_handlers();
  CLI::App app("The C++ client of the promise audit");
  audit::ClientOptions options;
  options.add_flags(app);
  CLI11_PARSE(app, argc, argv);
  if (options.thread_count == 0) {
    audit::run_client<crpc::Endpoint>(options, crpc::EndpointOptions{},
                                      [](crpc::Endpoint& endpoint) { endpoint.run_once(500us); });
  } else {
    audit::run_client<crpc::Client>(options, crpc::ClientOptions{.thread_count = options.thread_count},
                                    [](crpc::Client&) { std::this_thread::sleep_for(500us); });
  }
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
