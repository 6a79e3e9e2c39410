// Calls in every style, from many threads of one Client, under network faults, restarts and pauses.

#include <deque>
#include <random>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

enum class Style { kCallback, kCancelled, kBlocking, kRetried, kLarge, kAwaited, kTyped, kCount };
enum class Fault { kServerRestart, kServerDrain, kServerPause, kClientPause, kKeyRotation, kCount };

constexpr auto kStyleCount = static_cast<std::size_t>(Style::kCount);
constexpr auto kFaultCount = static_cast<int>(Fault::kCount);

/// Both answer with the complement of each request byte.
constexpr MethodId kInlineMethod = 10;
constexpr MethodId kWorkerMethod = 11;
constexpr Method<std::uint64_t, std::uint64_t> kTypedMethod{12};

/// What both sides have observed of one call. A request starts with the record's index.
struct CallRecord {
  std::uint64_t index = 0;
  Style style{};
  std::size_t request_bytes = 0;
  int execution_count = 0;
  std::vector<Execution> completions;
  std::vector<Execution> resolutions;

  MethodId get_method() const { return index % 3 == 0 ? kWorkerMethod : kInlineMethod; }
  std::string make_request() const {
    std::string request(request_bytes, '\0');
    std::generate(request.begin(), request.end(), std::minstd_rand(index + 1));
    std::memcpy(request.data(), &index, sizeof(index));
    return request;
  }
};

std::string complement_bytes(std::string_view text) {
  std::string result(text);
  for (char& character : result) character = static_cast<char>(~character);
  return result;
}

/// Thread-safe.
class CallHistory {
 public:
  CallRecord& add_call(Style style, std::size_t request_bytes) {
    const std::lock_guard lock(mutex_);
    return records_.emplace_back(CallRecord{records_.size(), style, request_bytes});
  }

  void record_execution(std::uint64_t index) {
    const std::lock_guard lock(mutex_);
    ++records_.at(index).execution_count;
  }

  void record_completion(CallRecord& record, Status status, Execution execution) {
    const std::lock_guard lock(mutex_);
    record.completions.push_back(execution);
    if (status == Status::kOk) ++success_counts_[static_cast<std::size_t>(record.style)];
    if (status == Status::kServerOverloaded) {
      EXPECT_EQ(execution, Execution::kNotExecuted);
    }
  }
  void record_completion(CallRecord& record, const CallResult& result) {
    check_response(record, result);
    record_completion(record, result.status, result.execution);
  }

  void record_resolution(CallRecord& record, const CallResult& result) {
    check_response(record, result);
    const std::lock_guard lock(mutex_);
    EXPECT_THAT(record.completions, ElementsAre(Execution::kUnknown))
        << "before the resolution of call " << record.index;
    record.resolutions.push_back(result.execution);
  }

  /// Waits until a further call of each style has succeeded.
  [[nodiscard]] bool wait_for_progress() {
    const auto initial_counts = get_success_counts();
    return wait_until([&] { return std::ranges::equal(initial_counts, get_success_counts(), std::less()); });
  }

  /// Requires that the client and the server have ended.
  void check_calls() const {
    std::size_t resolved_count = 0;
    for (const CallRecord& record : records_) {
      SCOPED_TRACE(fmt::format("call {} of style {}", record.index, static_cast<int>(record.style)));
      ASSERT_EQ(record.completions.size(), 1);
      ASSERT_EQ(record.resolutions.size(), record.completions[0] == Execution::kUnknown ? 1 : 0);
      ASSERT_LE(record.execution_count, 1);
      const Execution outcome = record.resolutions.empty() ? record.completions[0] : record.resolutions[0];
      if (outcome == Execution::kUnknown) continue;
      ASSERT_EQ(record.execution_count, outcome == Execution::kExecuted ? 1 : 0);
      resolved_count += record.resolutions.size();
    }
    EXPECT_GT(resolved_count, 0) << "the run did not cover the resolution of an unknown outcome";
  }

 private:
  static void check_response(const CallRecord& record, const CallResult& result) {
    EXPECT_TRUE(!result.is_ok() || as_text(result.response()) == complement_bytes(record.make_request()))
        << "call " << record.index << " has a wrong response";
  }
  std::array<std::size_t, kStyleCount> get_success_counts() {
    const std::lock_guard lock(mutex_);
    return success_counts_;
  }

  std::mutex mutex_;
  std::deque<CallRecord> records_;
  std::array<std::size_t, kStyleCount> success_counts_{};
};

/// Makes the calls of one thread.
class Caller {
 public:
  Caller(CallHistory& history, Session session, Style style, std::size_t seed)
      : history_(history), session_(std::move(session)), style_(style), random_(seed + 1) {}

  void run_step() {
    switch (style_) {
      case Style::kCallback:
      case Style::kCancelled:
        return call_with_callbacks();
      case Style::kRetried:
        return retry_until_executed();
      case Style::kAwaited:
        return sync_wait(await_calls());
      case Style::kTyped:
        return call_typed();
      default:
        call_blocking();
    }
  }

 private:
  CallRecord& add_call() {
    return history_.add_call(style_, 8 + random_() % (style_ == Style::kLarge ? 300'000 : 2000));
  }

  /// Half of the timeouts expire during a pause or a retransmission.
  CallOptions make_options() {
    return {.timeout = random_() % 2 == 0 ? kTestTimeout : Duration(random_() % 10'000'000),
            .track_resolution = true};
  }

  auto make_resolution_callback(CallRecord& record) {
    return [&history = history_, &record](const CallResult& result) {
      history.record_resolution(record, result);
    };
  }

  void call_with_callbacks() {
    constexpr std::size_t kBurstCalls = 24;
    Collector<Status> statuses;
    std::vector<CallId> ids;
    while (ids.size() < kBurstCalls) {
      CallRecord& record = add_call();
      const CallOptions options{.timeout = make_options().timeout,
                                .on_resolution = make_resolution_callback(record)};
      ids.push_back(session_.call(record.get_method(), as_bytes(record.make_request()), options,
                                  [&](const CallResult& result) {
                                    history_.record_completion(record, result);
                                    statuses.add_value(result.status);
                                  }));
    }
    if (style_ == Style::kCancelled) {
      std::this_thread::sleep_for(random_() % 200 * 1us);
      for (const CallId id : ids) session_.cancel(id);
    }
    statuses.take_values(kBurstCalls);
  }

  void call_blocking() {
    CallRecord& record = add_call();
    const CallResult result = session_.call_blocking(
        record.get_method(), Buffer::copy_from(as_bytes(record.make_request())), make_options());
    history_.record_completion(record, result);
    if (result.execution == Execution::kUnknown)
      result.get_resolution().notify_on_result(make_resolution_callback(record));
  }

  /// All attempts share one record, so a wrong kNotExecuted shows as a second execution.
  void retry_until_executed() {
    CallRecord& record = add_call();
    for (;;) {
      const CallResult result =
          session_.call_blocking(record.get_method(), as_bytes(record.make_request()), make_options());
      const CallResult outcome = result.get_resolution().wait_for_result(kTestTimeout);
      if (outcome.execution == Execution::kNotExecuted) continue;
      history_.record_completion(record, result);
      if (result.execution == Execution::kUnknown) history_.record_resolution(record, outcome);
      return;
    }
  }

  Task<> await_calls() {
    for (int index = 0; index < 4; ++index) {
      CallRecord& record = add_call();
      const std::string request = record.make_request();
      const CallOptions options = make_options();
      const CallResult result = co_await session_.call(record.get_method(), as_bytes(request), options);
      history_.record_completion(record, result);
      if (result.execution == Execution::kUnknown)
        history_.record_resolution(record, co_await result.get_resolution());
    }
  }

  void call_typed() {
    CallRecord& record = history_.add_call(style_, sizeof(std::uint64_t));
    const auto result = kTypedMethod.call_blocking(session_, record.index, make_options());
    EXPECT_TRUE(!result.is_ok() || result.get_response() == ~record.index);
    history_.record_completion(record, result.status, result.execution);
    if (result.execution == Execution::kUnknown)
      result.resolution.notify_on_result(make_resolution_callback(record));
  }

  CallHistory& history_;
  const Session session_;
  const Style style_;
  std::mt19937 random_;
};

class ClientFaultTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  static FaultOptions make_network_faults() {
    return {.loss = 0.03, .duplicate = 0.03, .corrupt = 0.005, .reorder = 0.03, .seed = GetParam()};
  }

  void start_server() {
    server.emplace(ServerOptions{.listen = get_restartable_address(),
                                 .thread_count = 2,
                                 .credentials = key,
                                 .worker_thread_count = 2,
                                 .max_queued_worker_calls = 8,
                                 .faults = make_network_faults(),
                                 .log = [](LogLevel, std::string_view) {},
                                 .service_name = ServiceName::make_unnamed()});
    const auto handler = [this](ServerCall call) {
      std::uint64_t index = 0;
      std::memcpy(&index, call.request().data(), sizeof(index));
      history.record_execution(index);
      call.respond(as_bytes(complement_bytes(as_text(call.request()))));
    };
    server->register_method(kInlineMethod, handler);
    server->register_method(kWorkerMethod, handler, Dispatch::kWorkerPool);
    kTypedMethod.register_handler(*server, [this](std::uint64_t index) -> Task<std::uint64_t> {
      history.record_execution(index);
      co_return ~index;
    });
    server->start();
  }

  void rotate_key() {
    const ClusterKey old_key = std::exchange(key, ClusterKey::generate());
    server->set_credentials(Credentials({old_key, key}));
    client->set_credentials(Credentials({key, old_key}));
    server->set_credentials(key);
    client->set_credentials(key);
  }

  void inject_fault(Fault fault) {
    const auto pause_thread = [](Endpoint&, std::size_t) { std::this_thread::sleep_for(20ms); };
    if (fault == Fault::kServerPause) server->run_on_endpoints(pause_thread);
    if (fault == Fault::kClientPause) client->run_on_endpoints(pause_thread);
    if (fault == Fault::kKeyRotation) rotate_key();
    if (fault == Fault::kServerDrain) server->drain(50ms);
    if (fault == Fault::kServerDrain || fault == Fault::kServerRestart) start_server();
  }

  ClusterKey key = ClusterKey::generate();
  CallHistory history;
  std::optional<Server> server;
  std::optional<Client> client;
};

TEST_P(ClientFaultTest, EveryCallCompletesOnceAndRunsAtMostOnce) {
  start_server();
  // The small ring and queue make local refusals frequent.
  client.emplace(ClientOptions{.credentials = key,
                               .ring_bytes = 1 << 16,
                               .faults = make_network_faults(),
                               .log = [](LogLevel, std::string_view) {}});
  const Session shared_session = client->open_session(
      server->get_local_address(),
      {.slot_count = 16, .max_queued_calls = 32, .service_name = ServiceName::make_unnamed()});
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < 2 * kStyleCount; ++index) {
    const Session session = index < kStyleCount
                                ? shared_session
                                : client->open_session(server->get_local_address(), kUnnamedSession);
    threads.emplace_back([this, session, index](const std::stop_token& stop_token) {
      Caller caller(history, session, static_cast<Style>(index % kStyleCount), GetParam() * 100 + index);
      while (!stop_token.stop_requested()) {
        caller.run_step();
        std::this_thread::sleep_for(50us);
      }
    });
  }

  for (int index = 0; index < 4 * kFaultCount; ++index) {
    ASSERT_TRUE(history.wait_for_progress()) << "before fault " << index;
    std::this_thread::sleep_for(10ms);
    inject_fault(static_cast<Fault>(index % kFaultCount));
  }
  ASSERT_TRUE(history.wait_for_progress());
  threads.clear();
  client.reset();
  server.reset();
  history.check_calls();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientFaultTest, ::testing::Values(1, 2, 3));

}  // namespace
}  // namespace crpc::test
