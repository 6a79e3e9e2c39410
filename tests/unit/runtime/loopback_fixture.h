#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "crpc/crpc.h"

namespace crpc {

inline void PrintTo(const CallResult& result, std::ostream* stream) {
  *stream << to_string(result.status) << ", " << to_string(result.execution) << ", "
          << result.response().size() << " bytes, \"" << result.get_error_message() << '"';
}

namespace test {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr MethodId kEcho = 1;
/// Moves the call to LoopbackTest::deferred_calls.
constexpr MethodId kDefer = 2;
/// Free for a test's own handler.
constexpr MethodId kCustom = 3;

/// Long enough for a loaded machine and a sanitizer.
constexpr Duration kTestTimeout = 60s;
inline const CallOptions kCallOptions{.timeout = kTestTimeout, .wait_for_ready = true};

// NOLINTBEGIN(readability-identifier-naming)
MATCHER_P(HasResponse, expected, "") { return arg.is_ok() && as_text(arg.response()) == expected; }
MATCHER_P2(HasOutcome, status, execution, "") { return arg.status == status && arg.execution == execution; }
MATCHER_P(HasErrorText, text, "") { return arg.get_error_message().find(text) != std::string::npos; }
inline auto IsRefusal(Status status) { return HasOutcome(status, Execution::kNotExecuted); }
inline auto ThrowsError(const std::string& text) { return ::testing::ThrowsMessage<Error>(HasSubstr(text)); }
// NOLINTEND(readability-identifier-naming)

template <class Predicate>
[[nodiscard]] bool wait_until(Predicate predicate) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(200us);
  }
  return true;
}

/// Returns an address that this process can bind again after closing it. A port from port 0 would not do:
/// any other socket may receive it meanwhile. The process id makes the loopback address unique.
inline std::string get_restartable_address() {
  const pid_t id = getpid();
  return fmt::format("127.{}.{}.{}:17400", 64 + (id >> 16), (id >> 8) & 255, id & 255);
}

inline std::string get_dispatch_name(const ::testing::TestParamInfo<Dispatch>& info) {
  return info.param == Dispatch::kInline ? "Inline" : "WorkerPool";
}

/// Collects values from any thread.
template <class Value>
class Collector {
 public:
  void add_value(Value value) {
    const std::lock_guard lock(mutex_);
    values_.push_back(std::move(value));
  }
  auto make_callback() {
    return [this](Value value) { add_value(std::move(value)); };
  }
  std::size_t get_count() {
    const std::lock_guard lock(mutex_);
    return values_.size();
  }
  /// Waits for `count` values and removes them. A further value fails the test.
  std::vector<Value> take_values(std::size_t count) {
    if (!wait_until([&] { return get_count() >= count; })) throw std::runtime_error("timeout in take_values");
    const std::lock_guard lock(mutex_);
    EXPECT_EQ(values_.size(), count) << "more values than expected, such as a second completion";
    return std::exchange(values_, {});
  }
  /// Removes the values without waiting.
  std::vector<Value> take_current_values() {
    const std::lock_guard lock(mutex_);
    return std::exchange(values_, {});
  }
  Value take_value() { return std::move(take_values(1).front()); }

 private:
  std::mutex mutex_;
  std::vector<Value> values_;
};

/// Holds a library thread inside a handler or callback.
class ThreadBlocker {
 public:
  void block_thread() {
    is_blocked_ = true;
    EXPECT_TRUE(wait_until([this] { return is_released_.load(); }));
  }
  void wait_until_blocked() {
    EXPECT_TRUE(wait_until([this] { return is_blocked_.load(); }));
  }
  void release_thread() { is_released_ = true; }

 private:
  std::atomic<bool> is_blocked_{false};
  std::atomic<bool> is_released_{false};
};

class LoopbackTest : public ::testing::Test {
 protected:
  /// A test takes every result that it expects, so one that remains is a second completion.
  void TearDown() override {
    blocker.release_thread();
    client.reset();
    EXPECT_THAT(results.take_current_values(), ::testing::IsEmpty());
    EXPECT_THAT(resolutions.take_current_values(), ::testing::IsEmpty());
  }

  /// Creates the server without starting it. `listen` and `credentials` have defaults.
  void create_server(ServerOptions options = {}) {
    if (options.listen.empty()) options.listen = "127.0.0.1:0";
    if (options.service_name.is_missing()) options.service_name = ServiceName::make_unnamed();
    if (!options.credentials.is_insecure()) options.credentials = key;
    server.emplace(options);
    server->register_method(kEcho, [this](ServerCall call) {
      ++echo_count;
      call.respond(call.share_request());
    });
    server->register_method(kDefer, deferred_calls.make_callback());
  }

  void start_and_connect(ClientOptions options = {}) {
    if (!server) create_server();
    server->start();
    options.credentials = key;
    client.emplace(options);
    session = client->open_session(server->get_local_address(), kUnnamedSession);
  }

  CallResult call_text(MethodId method, std::string_view request) const {
    return session.call_blocking(method, as_bytes(request), kCallOptions);
  }
  /// The result goes to `results`.
  CallId submit_text(MethodId method, std::string_view request, const CallOptions& options = kCallOptions) {
    return session.call(method, as_bytes(request), options, results.make_callback());
  }

  const ClusterKey key = ClusterKey::generate();
  std::atomic<std::uint64_t> echo_count{0};
  ThreadBlocker blocker;
  Collector<ServerCall> deferred_calls;
  Collector<CallResult> results;
  Collector<CallResult> resolutions;
  std::optional<Server> server;
  Session session;
  std::optional<Client> client;
};

}  // namespace test
}  // namespace crpc
