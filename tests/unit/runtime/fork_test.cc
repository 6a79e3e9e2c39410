#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "core/path/name_state.h"
#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using ForkTest = LoopbackTest;

auto match_fork_refusal() {
  return AllOf(IsRefusal(Status::kClosed), HasErrorText("inherited through fork"));
}

[[noreturn]] void exit_child() {
  std::fflush(stdout);
  // In _exit, ThreadSanitizer would report the threads of the parent as leaked.
  for (;;) syscall(SYS_exit_group, ::testing::Test::HasFailure() ? 1 : 0);
}

/// Returns true in the child, which SIGALRM ends if it blocks. The parent waits for the child to exit.
bool fork_child(int expected_exit_code = 0) {
  std::fflush(stdout);
  const pid_t child = fork();
  if (child == 0) {
    alarm(kTestTimeout / 2s);
    return true;
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, W_EXITCODE(expected_exit_code, 0));
  return false;
}

Task<CallResult> await_echo(Session session) {
  co_return co_await session.call(kEcho, ByteView{}, kCallOptions);
}

// GCC gives the modules one mutex of server names, for which each registers fork handlers.
TEST_F(ForkTest, ReturnsWithTwoModulesThatLinkTheLibrary) {
  if (!fork_child()) return;
  for (const char* path : {CRPC_MODULE_PATH_1, CRPC_MODULE_PATH_2})
    EXPECT_NE(dlopen(path, RTLD_NOW), nullptr) << path;
  if (fork_child()) exit_child();
  exit_child();
}

TEST_F(ForkTest, ChildReadsANameThatAnotherThreadWasChanging) {
  const std::vector<Address> addresses = ServerName::resolve("127.0.0.1:7400").get_addresses();
  detail::NameState name("name", addresses, nullptr, true);
  std::atomic<bool> is_changing = false;
  const auto listener = std::make_shared<const detail::NameState::Listener>([&] {
    is_changing = true;
    std::this_thread::sleep_for(200ms);
  });
  name.add_listener(listener);
  const std::jthread thread([&] { name.set_addresses(addresses); });
  ASSERT_TRUE(wait_until([&] { return is_changing.load(); }));
  if (fork_child()) {
    EXPECT_EQ(name.get_addresses(), addresses);
    exit_child();
  }
}

TEST_F(ForkTest, InheritedEndpointRefusesCallsAndTheParentGetsItsOwnResponse) {
  create_server();
  server->start();
  std::optional<Endpoint> endpoint(std::in_place, EndpointOptions{.credentials = key});
  session = endpoint->open_session(server->get_local_address(), kUnnamedSession);
  ASSERT_THAT(call_text(kEcho, "first"), HasResponse("first"));
  submit_text(kEcho, "queued");
  if (fork_child()) {
    EXPECT_THAT(call_text(kEcho, "a"), match_fork_refusal());
    EXPECT_THAT([&] { endpoint->poll(); }, ThrowsError("Endpoint was inherited through fork"));
    EXPECT_THAT([&] { endpoint->open_session(server->get_local_address(), kUnnamedSession); },
                ThrowsError("fork"));
    const int socket = endpoint->get_socket_descriptor();
    endpoint.reset();
    EXPECT_EQ(fcntl(socket, F_GETFD), -1);
    EXPECT_THAT(call_text(kEcho, "a"), match_fork_refusal());
    session = {};
    EXPECT_EQ(results.get_count(), 0) << "the child completed a call of its parent";
    exit_child();
  }
  EXPECT_THAT(call_text(kEcho, "b"), HasResponse("b"));
  while (results.get_count() == 0) endpoint->run_once();
  EXPECT_THAT(results.take_value(), HasResponse("queued"));
  EXPECT_EQ(echo_count, 3);
  EXPECT_EQ(endpoint->get_statistics().handshakes_completed, 1U);
}

TEST_F(ForkTest, InheritedClientAndServerFailAtOnceAndCanBeDestroyed) {
  create_server({.thread_count = 2});
  server->register_method(
      kCustom, [](ServerCall) {}, Dispatch::kWorkerPool);
  start_and_connect({.thread_count = 2});
  submit_text(kDefer, "");
  ServerCall call = deferred_calls.take_value();
  if (fork_child()) {
    EXPECT_THAT(call_text(kEcho, "a"), match_fork_refusal());
    EXPECT_THAT(sync_wait(await_echo(session)), match_fork_refusal());
    EXPECT_THAT([&] { client->open_session(server->get_local_address(), kUnnamedSession); },
                ThrowsError("Client was inherited"));
    EXPECT_THAT([&] { client->list_connections(); }, ThrowsError("Client was inherited"));
    EXPECT_THAT([&] { server->drain(kTestTimeout); }, ThrowsError("Server was inherited"));
    call.respond(as_bytes("child"));
    session.cancel(1);
    session.close();
    client.reset();
    session = {};
    server.reset();
    EXPECT_EQ(results.get_count(), 0) << "the child completed a call of its parent";
    exit_child();
  }
  call.respond(as_bytes("parent"));
  EXPECT_THAT(results.take_value(), HasResponse("parent"));
  EXPECT_THAT(call_text(kEcho, "b"), HasResponse("b"));
  EXPECT_EQ(echo_count, 1);
}

TEST_F(ForkTest, ChildCallsThroughItsOwnEndpoint) {
  start_and_connect();
  const std::string request(100'000, 'x');
  ASSERT_TRUE(call_text(kEcho, request).is_ok());
  if (fork_child()) {
    Endpoint endpoint({.credentials = key});
    session = endpoint.open_session(server->get_local_address(), kUnnamedSession);
    EXPECT_THAT(call_text(kEcho, request), HasResponse(request));
    exit_child();
  }
  EXPECT_EQ(echo_count, 2);
}

TEST_F(ForkTest, ChildThatReturnsFromAHandlerSendsNothing) {
  Endpoint endpoint(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  bool is_child = false;
  endpoint.register_method(kCustom, [&](ServerCall call) {
    is_child = fork_child(/*expected_exit_code=*/1);
    call.respond(as_bytes(is_child ? "child" : "parent"));
  });
  session = endpoint.open_session(endpoint.get_local_address(), kUnnamedSession);
  submit_text(kCustom, "");
  while (results.get_count() == 0) {
    endpoint.run_once();
    if (is_child) exit_child();
  }
  EXPECT_THAT(results.take_value(), HasResponse("parent"));
}

TEST_F(ForkTest, ChildThatAnswersInAHandlerSendsNothing) {
  Endpoint endpoint(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  endpoint.register_method(kCustom, [&](ServerCall call) {
    if (fork_child()) {
      call.respond(as_bytes(std::string(100'000, 'c')));
      exit_child();
    }
    call.respond(as_bytes("parent"));
  });
  session = endpoint.open_session(endpoint.get_local_address(), kUnnamedSession);
  EXPECT_THAT(call_text(kCustom, ""), HasResponse("parent"));
}

}  // namespace
}  // namespace crpc::test
