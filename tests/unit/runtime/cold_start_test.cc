#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "unit/runtime/loopback_fixture.h"
#include "util/block_pool.h"

namespace crpc::test {
namespace {

#if defined(__SANITIZE_THREAD__) || CRPC_HAS_FEATURE(thread_sanitizer)
constexpr bool kHasSystemAllocator = false;
#else
constexpr bool kHasSystemAllocator = detail::BlockPool::kIsCaching;
#endif

template <class Owner>
std::int64_t count_page_faults(Owner& owner) {
  rusage usage{};
  owner.run_on_endpoints([&](Endpoint&, std::size_t) { getrusage(RUSAGE_THREAD, &usage); });
  return usage.ru_minflt;
}

std::size_t read_resident_bytes() {
  std::size_t mapped_page_count = 0;
  std::size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
}

class ColdStartTest : public LoopbackTest {
 protected:
  void SetUp() override {
    if (!kHasSystemAllocator) GTEST_SKIP() << "a sanitizer replaces the allocator";
    held_calls_.reserve(kMaxHeldCalls);
    create_server();
    server->register_method(kCustom, [this](ServerCall call) { held_calls_.push_back(std::move(call)); });
    // The client's reserve follows this. A call that passes through the queue takes 2.5 KB.
    start_and_connect({.ring_bytes = 8 << 20});
    session =
        client->open_session(server->get_local_address(),
                             {.slot_count = kMaxHeldCalls, .service_name = ServiceName::make_unnamed()});
    hold_calls(1, 800);
  }

  /// Makes the server hold `call_count` calls at once, and then answer them.
  void hold_calls(std::size_t call_count, std::size_t request_bytes) {
    const std::string request(request_bytes, 'x');
    std::atomic<std::size_t> success_count = 0;
    for (std::size_t index = 0; index < call_count; ++index) {
      session.call(kCustom, as_bytes(request), kCallOptions,
                   [&](const CallResult& result) { success_count += result.is_ok() ? 1 : 0; });
    }
    EXPECT_TRUE(wait_until([&] { return server->get_statistics().deferred_calls == call_count; }));
    server->run_on_endpoints([&](Endpoint&, std::size_t) {
      for (; !held_calls_.empty(); held_calls_.pop_back()) held_calls_.back().respond(ByteView{});
    });
    EXPECT_TRUE(wait_until([&] { return success_count == call_count; }));
  }

  /// Makes the client queue `call_count` calls at once, and then refuse them.
  void queue_calls(std::size_t call_count, std::size_t request_bytes) {
    const Endpoint silent_server(
        {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
    const Session silent_session = client->open_session(silent_server.get_local_address(), kUnnamedSession);
    const std::string request(request_bytes, 'x');
    for (std::size_t index = 0; index < call_count; ++index)
      silent_session.call(kCustom, as_bytes(request), kCallOptions, results.make_callback());
    EXPECT_TRUE(wait_until([&] { return client->get_statistics().queued_calls == call_count; }));
    silent_session.close();
    EXPECT_THAT(results.take_values(call_count), Each(IsRefusal(Status::kClosed)));
  }

  /// Without a reserve, each side takes about 500 page faults.
  void expect_few_page_faults() {
    const std::int64_t client_count = count_page_faults(*client);
    const std::int64_t server_count = count_page_faults(*server);
    hold_calls(kMaxHeldCalls, 800);
    EXPECT_LT(count_page_faults(*client) - client_count, 50);
    EXPECT_LT(count_page_faults(*server) - server_count, 50);
  }

 private:
  static constexpr std::uint32_t kMaxHeldCalls = 2000;

  std::vector<ServerCall> held_calls_;
};

TEST_F(ColdStartTest, FirstLoadStepTakesFewPageFaults) { expect_few_page_faults(); }

TEST_F(ColdStartTest, LoadStepAfterATrimTakesFewPageFaults) {
  hold_calls(2000, 800);
  hold_calls(5, 8 << 20);
  queue_calls(5, 8 << 20);
  // Each side trims its memory one second after such a peak.
  std::this_thread::sleep_for(1500ms);
  expect_few_page_faults();
}

// Each page by which glibc extends a thread's heap takes a system call that stalls the other threads.
TEST_F(ColdStartTest, BacklogDoesNotExtendTheHeapAndAnIdleClientReturnsItsPages) {
  constexpr std::size_t kCallCount = 16'000;
  constexpr std::size_t kToleranceBytes = std::size_t{2} << 20;
  const Endpoint silent_server(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  const Session silent_session = client->open_session(silent_server.get_local_address(), kUnnamedSession);
  const std::string request(1400, 'x');
  const std::size_t heap_bytes = mallinfo2().arena;
  const std::size_t resident_bytes = read_resident_bytes();
  client->run_on_endpoints([&](Endpoint&, std::size_t) {
    for (std::size_t index = 0; index < kCallCount; ++index)
      silent_session.call(kCustom, as_bytes(request), kCallOptions, [](const CallResult&) {});
  });
  ASSERT_EQ(client->get_statistics().queued_calls, kCallCount);
  EXPECT_LT(mallinfo2().arena, heap_bytes + kToleranceBytes);
  EXPECT_GT(read_resident_bytes(), resident_bytes + 4 * kToleranceBytes);

  silent_session.close();
  EXPECT_TRUE(wait_until([&] { return read_resident_bytes() < resident_bytes + 2 * kToleranceBytes; }));
}

}  // namespace
}  // namespace crpc::test
