// The end of a process that still has a Client, Server or Endpoint.

#include <sys/wait.h>

#include <cstdlib>

#include "unit/runtime/loopback_fixture.h"
#include "util/block_pool.h"

namespace crpc::test {
namespace {

constexpr int kExpectedExitCode = 7;

// NOLINTBEGIN(readability-identifier-naming)
std::optional<Server> static_server;
std::optional<Client> static_client;
std::optional<Endpoint> static_endpoint;
// NOLINTEND(readability-identifier-naming)

/// Its tests use no crpc object before their death test, which runs in a newly started process.
class ExitTest : public ::testing::Test {
 protected:
  ExitTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  template <class Function>
  static void expect_exit(Function function) {
    EXPECT_EXIT((alarm(kTestTimeout / 2s), function()), ::testing::ExitedWithCode(kExpectedExitCode), "");
  }

  static void start_server(const ClusterKey& key, const Handler& handler,
                           Dispatch dispatch = Dispatch::kInline, std::uint32_t thread_count = 2) {
    static_server.emplace(ServerOptions{.listen = "127.0.0.1:0",
                                        .thread_count = thread_count,
                                        .credentials = key,
                                        .service_name = ServiceName::make_unnamed()});
    static_server->register_method(kEcho, handler, dispatch);
    static_server->start();
    static_client.emplace(ClientOptions{.credentials = key});
  }

  static void echo_request(ServerCall call) { call.respond(call.request()); }

  static bool call_server() {
    return static_client->open_session(static_server->get_local_address(), kUnnamedSession)
        .call_blocking(kEcho, ByteView{}, kCallOptions)
        .is_ok();
  }

  static void call_server_and_pause() {
    const Session session = static_client->open_session(static_server->get_local_address(), kUnnamedSession);
    session.call(kEcho, ByteView{}, kCallOptions, [](const CallResult&) {});
    while (true) pause();
  }

  static void exit_in_server_handler(Dispatch dispatch) {
    start_server(
        ClusterKey::generate(), [](ServerCall) { std::exit(kExpectedExitCode); }, dispatch);
    static_client->open_session(static_server->get_local_address(), kUnnamedSession)
        .call(kEcho, ByteView{}, kCallOptions, [](const CallResult&) {});
    while (true) pause();
  }
};

// A handler that was registered before the first use of OpenSSL runs after OpenSSL's own, as does the
// destructor of a global object.
TEST_F(ExitTest, KeysAndHandshakesWorkDuringStaticDestruction) {
  expect_exit([] {
    std::atexit([] {
      const ClusterKey key = ClusterKey::generate();
      static_server->set_credentials(key);
      static_client->set_credentials(key);
      if (!call_server()) std::abort();
    });
    start_server(ClusterKey::generate(), echo_request);
    std::exit(kExpectedExitCode);
  });
}

TEST_F(ExitTest, InlineHandlerOfAStaticServerCallsExit) {
  expect_exit([] { exit_in_server_handler(Dispatch::kInline); });
}

TEST_F(ExitTest, WorkerHandlerOfAStaticServerCallsExit) {
  expect_exit([] { exit_in_server_handler(Dispatch::kWorkerPool); });
}

TEST_F(ExitTest, TaskOfAStaticEndpointCallsExit) {
  expect_exit([] {
    static_endpoint.emplace(EndpointOptions{.credentials = ClusterKey::generate()});
    static_endpoint->post_task([] { std::exit(kExpectedExitCode); });
    static_endpoint->run();
  });
}

TEST_F(ExitTest, CallbackOfAStaticClientCallsExit) {
  expect_exit([] {
    start_server(ClusterKey::generate(), echo_request);
    static std::atomic<bool> is_submitted{false};
    static_client->open_session(static_server->get_local_address(), kUnnamedSession)
        .call(kEcho, ByteView{}, kCallOptions, [](const CallResult&) {
          if (wait_until([] { return is_submitted.load(); })) std::exit(kExpectedExitCode);
        });
    is_submitted = true;
    while (true) pause();
  });
}

TEST_F(ExitTest, CallbackCallsExitWhileAWorkerWaitsForItsThread) {
  expect_exit([] {
    start_server(
        ClusterKey::generate(),
        [](ServerCall) {
          static std::atomic<bool> is_submitted{false};
          const Session session =
              static_client->open_session(static_server->get_local_address(), kUnnamedSession);
          session.call(kCustom, ByteView{}, kCallOptions, [](const CallResult&) {
            if (wait_until([] { return is_submitted.load(); })) std::exit(kExpectedExitCode);
          });
          is_submitted = true;
          while (true) (void)session.call_blocking(kCustom, ByteView{}, kCallOptions);
        },
        Dispatch::kWorkerPool);
    call_server_and_pause();
  });
}

TEST_F(ExitTest, WorkerCallsExitWhileAnEndpointThreadWaitsForItsLock) {
  expect_exit([] {
    start_server(
        ClusterKey::generate(),
        [](ServerCall) {
          std::mutex mutex;
          const std::lock_guard lock(mutex);
          static_server->post_task(0, [&mutex](Endpoint&) { const std::lock_guard task_lock(mutex); });
          std::exit(kExpectedExitCode);
        },
        Dispatch::kWorkerPool);
    call_server_and_pause();
  });
}

TEST_F(ExitTest, WorkerCallsExitWhileAnOrphanedThreadIsBlocked) {
  expect_exit([] {
    static std::atomic<bool> has_handler_started{false};
    static std::atomic<bool> is_submitted{false};
    static std::atomic<bool> is_orphaned{false};
    start_server(
        ClusterKey::generate(),
        [](ServerCall) {
          has_handler_started = true;
          if (wait_until([] { return is_orphaned.load(); })) std::exit(kExpectedExitCode);
        },
        Dispatch::kWorkerPool);
    const Session session = static_client->open_session(static_server->get_local_address(), kUnnamedSession);
    session.call(kEcho, ByteView{}, kCallOptions, [](const CallResult&) {});
    if (!wait_until([] { return has_handler_started.load(); })) return;
    session.call(kCustom, ByteView{}, kCallOptions, [](const CallResult&) {
      if (wait_until([] { return is_submitted.load(); })) static_client.reset();
      is_orphaned = true;
      while (true) pause();
    });
    is_submitted = true;
    while (true) pause();
  });
}

TEST_F(ExitTest, HandlerCallsExitWhileAnotherThreadStopsTheServer) {
  expect_exit([] {
    static std::atomic<bool> has_handler_started{false};
    const auto exit_after_stop = [](ServerCall) {
      has_handler_started = true;
      if (wait_until([] { return !static_server->post_task(0, [](Endpoint&) {}); }))
        std::exit(kExpectedExitCode);
    };
    // The blocked stop would not join a second thread, which ThreadSanitizer reports as a leak.
    start_server(ClusterKey::generate(), exit_after_stop, Dispatch::kInline, /*thread_count=*/1);
    const Session session = static_client->open_session(static_server->get_local_address(), kUnnamedSession);
    session.call(kEcho, ByteView{}, kCallOptions, [](const CallResult&) {});
    if (wait_until([] { return has_handler_started.load(); })) static_server->stop();
  });
}

TEST_F(ExitTest, ForkedChildDoesNotJoinTheOrphanedThreadOfItsParent) {
#if defined(__SANITIZE_THREAD__) || CRPC_HAS_FEATURE(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer does not support a new thread after the fork of a multi-threaded process";
#endif
  expect_exit([] {
    const ClientOptions options{.credentials = ClusterKey::generate()};
    std::atomic<bool> is_submitted{false};
    std::atomic<pid_t> thread_id{0};
    static_client.emplace(options);
    const Endpoint silent_server({.listen = "127.0.0.1:0",
                                  .credentials = options.credentials,
                                  .service_name = ServiceName::make_unnamed()});
    static_client->open_session(silent_server.get_local_address(), kUnnamedSession)
        .call(kEcho, ByteView{}, {.timeout = 1ms}, [&](const CallResult&) {
          if (wait_until([&] { return is_submitted.load(); })) static_client.reset();
          thread_id = gettid();
        });
    is_submitted = true;
    if (!wait_until([&] { return thread_id != 0 && tgkill(getpid(), thread_id, 0) != 0; })) return;
    const pid_t child = fork();
    if (child == 0) {
      alarm(kTestTimeout / 4s);
      static_client.emplace(options);  // Its thread reuses the descriptor of the parent's thread.
      std::exit(0);
    }
    int status = -1;
    waitpid(child, &status, 0);
    if (status == 0) std::exit(kExpectedExitCode);
  });
}

}  // namespace
}  // namespace crpc::test
