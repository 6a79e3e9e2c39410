// A child process that is forked in application code, and returns from it into the library.

#include <sys/mman.h>
#include <sys/wait.h>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class ForkReturnTest : public LoopbackTest {
 protected:
  static constexpr int kRunCount = 8;

  ~ForkReturnTest() override { munmap(child_run_count_, sizeof(*child_run_count_)); }

  /// Stands for application code. Its first run forks, and returns in both processes.
  void record_run() {
    if (getpid() != parent_id_) {
      ++*child_run_count_;
    } else if (!has_forked_.exchange(true)) {
      const pid_t child = fork();
      if (child == 0) return static_cast<void>(alarm(kTestTimeout / 4s));
      int status = -1;
      waitpid(child, &status, 0);
      child_status_ = status;
    }
    ++run_count;
  }

  void register_echo(Endpoint& target) {
    target.register_method(kCustom, [this](ServerCall call) {
      record_run();
      call.respond(as_bytes(getpid() == parent_id_ ? "parent" : "child"));
    });
  }

  /// Submits calls that share a datagram, so that one poll runs all their handlers and callbacks.
  void submit_calls(Endpoint& target) {
    session = target.open_session(target.get_local_address(), kUnnamedSession);
    ASSERT_EQ(call_text(kEcho, "").status, Status::kUnknownMethod);
    for (int index = 0; index < kRunCount; ++index) submit_text(kCustom, "");
  }

  void expect_responses(Endpoint& target) {
    run_until(target, [this] { return results.get_count() == kRunCount; });
    EXPECT_THAT(results.take_values(kRunCount), Each(HasResponse("parent")));
  }

  template <class Predicate>
  void run_until(Endpoint& target, Predicate predicate) {
    while (!predicate()) {
      target.run_once();
      if (getpid() != parent_id_) _exit(2);
    }
  }

  void TearDown() override {
    server.reset();
    session = {};
    LoopbackTest::TearDown();
    EXPECT_EQ(*child_run_count_, 0) << "the child ran application code of its parent";
    EXPECT_EQ(child_status_, W_EXITCODE(1, 0));
  }

  std::atomic<int> run_count{0};
  Endpoint endpoint{
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()}};

 private:
  const pid_t parent_id_ = getpid();
  std::atomic<bool> has_forked_{false};
  std::atomic<int> child_status_{-1};
  std::atomic<int>* const child_run_count_ =
      new (mmap(nullptr, sizeof(std::atomic<int>), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
          std::atomic<int>(0);
};

TEST_F(ForkReturnTest, FromAHandler) {
  register_echo(endpoint);
  submit_calls(endpoint);
  expect_responses(endpoint);
}

TEST_F(ForkReturnTest, FromAHandlerWithAReplyObserver) {
  endpoint.register_method(kCustom, [this](ServerCall call) {
    call.add_reply_observer([this](const CallResult&) { record_run(); });
    record_run();
    call.respond(as_bytes("parent"));
  });
  submit_calls(endpoint);
  expect_responses(endpoint);
}

TEST_F(ForkReturnTest, FromAnInterceptor) {
  Endpoint intercepted({.listen = "127.0.0.1:0",
                        .credentials = key,
                        .interceptor = [this](ServerCall&) { record_run(); },
                        .service_name = ServiceName::make_unnamed()});
  register_echo(intercepted);
  submit_calls(intercepted);
  expect_responses(intercepted);
}

TEST_F(ForkReturnTest, FromAPrefetchCallback) {
  endpoint.set_prefetch_callback([this](MethodId method, ByteView) {
    if (method == kCustom) record_run();
  });
  register_echo(endpoint);
  submit_calls(endpoint);
  expect_responses(endpoint);
}

TEST_F(ForkReturnTest, FromACallback) {
  session = endpoint.open_session(endpoint.get_local_address(), kUnnamedSession);
  for (int index = 0; index < kRunCount; ++index)
    session.call(kCustom, ByteView{}, kCallOptions, [this](const CallResult&) { record_run(); });
  run_until(endpoint, [this] { return run_count == kRunCount; });
}

TEST_F(ForkReturnTest, FromATaskByAnException) {
  for (int index = 0; index < kRunCount; ++index) {
    endpoint.post_task([this] {
      record_run();
      throw Error("expected by the test");
    });
  }
  run_until(endpoint, [this] { return run_count == kRunCount; });
}

TEST_F(ForkReturnTest, FromTheDestructorOfACapture) {
  session = endpoint.open_session(endpoint.get_local_address(), kUnnamedSession);
  for (int index = 0; index < kRunCount; ++index) {
    session.call(kCustom, ByteView{}, kCallOptions,
                 [this, capture = std::shared_ptr<void>(nullptr, [this, index](void*) {
                          if (index == 0) record_run();
                        })](const CallResult&) {
                   if (run_count > 0) record_run();
                 });
  }
  run_until(endpoint, [this] { return run_count == kRunCount; });
}

TEST_F(ForkReturnTest, FromAWorkerPoolHandler) {
  create_server({.worker_thread_count = 1});
  server->register_method(
      kCustom,
      [this](ServerCall call) {
        record_run();
        call.respond(ByteView{});
      },
      Dispatch::kWorkerPool);
  server->start();
  session = endpoint.open_session(server->get_local_address(), kUnnamedSession);
  for (int index = 0; index < kRunCount; ++index) submit_text(kCustom, "");
  run_until(endpoint, [this] { return results.get_count() == kRunCount; });
  results.take_values(kRunCount);
}

TEST_F(ForkReturnTest, FromAStreamHandler) {
  register_stream(endpoint, kCustom,
                  [this](ServerCall&) -> StreamHandler { return [this](StreamMessage&) { record_run(); }; });
  session = endpoint.open_session(endpoint.get_local_address(), kUnnamedSession);
  const StreamWriter writer = sync_wait(endpoint, open_stream(session, kCustom));
  for (int index = 0; index < kRunCount; ++index) ASSERT_TRUE(writer.try_write(as_bytes("message")));
  run_until(endpoint, [this] { return run_count == kRunCount; });
}

}  // namespace
}  // namespace crpc::test
