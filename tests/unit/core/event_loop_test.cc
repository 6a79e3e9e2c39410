#include <poll.h>
#include <future>
#include <thread>
#include "crpc/client.h"
#include "unit/core/allocation_hooks.h"
#include "unit/core/simulation_fixture.h"
#include "util/block_pool.h"
#include "util/large_block_pool.h"

namespace crpc::test {
namespace {

/// An endpoint on a loopback socket that calls itself.
class EventLoopTest : public ::testing::Test {
 public:
  Endpoint endpoint{{.listen = "127.0.0.1:0",
                     .credentials = ClusterKey::generate(),
                     .service_name = ServiceName::make_unnamed()}};
  Session session = endpoint.open_session(endpoint.get_local_address(), kUnnamedSession);
};

TEST_F(EventLoopTest, SmallCallsDoNotAllocateInSteadyState) {
  if (!detail::BlockPool::kIsCaching) GTEST_SKIP() << "blocks are not recycled under AddressSanitizer";
  endpoint.register_method(kEcho, [](ServerCall call) { call.respond(call.request()); });
  const std::string payload = make_payload(1400);
  std::size_t success_count = 0;
  const auto count_allocations = [&] {
    const std::size_t initial_count = allocation_count;
    for (int round = 0; round < 500; ++round) {
      int pending_count = 20;
      for (std::size_t index = 0; index < 20; ++index) {
        session.call(kEcho, as_bytes(payload).first(70 * index), {.timeout = 60s},
                     [&](const CallResult& result) {
                       --pending_count;
                       success_count += result.is_ok() ? 1U : 0U;
                     });
      }
      while (pending_count > 0) endpoint.run_once();
    }
    return allocation_count - initial_count;
  };
  EXPECT_GT(count_allocations(), 20U);
  // A queue or pool may still reach a new maximum size.
  EXPECT_LT(count_allocations(), 20U);
  EXPECT_EQ(success_count, 20'000U);
}

TEST_F(EventLoopTest, CallCompletesIfItsLargeRequestCannotBeCopied) {
  const std::string request(std::size_t{4} << 20, 'x');
  std::promise<CallResult> result;
  Client client({.credentials = ClusterKey::generate()});
  const Session client_session = client.open_session(endpoint.get_local_address(), kUnnamedSession);
  detail::get_buffer_pool().free_cached_blocks();
  client.run_on_endpoints([&](Endpoint&, std::size_t) {
    max_allocation_bytes = request.size();
    client_session.call(kEcho, as_bytes(request), {},
                        [&](const CallResult& value) { result.set_value(value); });
    max_allocation_bytes = SIZE_MAX;
  });
  EXPECT_THAT(result.get_future().get(), match_refusal(Status::kResourceExhausted, "bad_alloc"));
}

TEST_F(EventLoopTest, TasksRunInOrderOfTime) {
  std::string order;
  endpoint.schedule_task(0s, [&] {
    order += 'b';
    endpoint.schedule_task(1ms, [&] {
      order += 'c';
      endpoint.stop();
    });
  });
  endpoint.schedule_task(Duration::max(), [&] { order += 'x'; });
  endpoint.post_task([&] { order += 'a'; });
  endpoint.run();
  EXPECT_EQ(order, "abc");
  EXPECT_EQ(endpoint.get_next_deadline(), TimePoint::max());
}

TEST_F(EventLoopTest, NoPostedTaskMissesItsWake) {
  std::atomic<int> task_count = 0;
  const std::jthread producer([&] {
    for (int index = 0; index < 500; ++index) {
      std::this_thread::sleep_for(index % 200 * 1us);
      endpoint.post_task([&] { ++task_count; });
      while (task_count == index) std::this_thread::yield();
    }
    endpoint.stop();
  });
  endpoint.run();
  EXPECT_EQ(task_count, 500);
}

TEST_F(EventLoopTest, WakeKeepsNextRunFromBlocking) {
  for (const bool has_descriptor : {false, true}) {
    if (has_descriptor) endpoint.get_file_descriptor();
    const TimePoint start_time = endpoint.get_time();
    endpoint.wake();
    endpoint.run_once(10s);
    EXPECT_LT(endpoint.get_time() - start_time, 10s) << has_descriptor;
  }
}

TEST_F(EventLoopTest, ReplyFromOtherThreadMakesDescriptorReadable) {
  ServerCall deferred;
  endpoint.register_method(kDefer, [&](ServerCall call) { deferred = std::move(call); });
  std::optional<CallResult> result;
  session.call(kDefer, ByteView(), {.timeout = 60s},
               [&](const CallResult& completed) { result = completed; });
  pollfd descriptor{endpoint.get_file_descriptor(), POLLIN, 0};
  while (!deferred || poll(&descriptor, 1, 0) != 0) endpoint.poll();
  std::thread([&] { deferred.respond(as_bytes("a")); }).join();
  EXPECT_EQ(poll(&descriptor, 1, 0), 1);
  EXPECT_LE(endpoint.get_next_deadline(), endpoint.get_time());
  while (!result) endpoint.run_once();
  EXPECT_THAT(*result, HasResponse("a"));
}

TEST_F(EventLoopTest, WorkThatIsAddedOutsideAPollMakesDescriptorReadable) {
  endpoint.register_method(kEcho,
                           [](ServerCall call) { EXPECT_TRUE(call.try_withhold_response(1, ByteView())); });
  const CallId id = session.call(kEcho, ByteView(), {.timeout = 60s}, [](const CallResult& /*result*/) {});
  while (endpoint.get_statistics().handlers_run == 0) endpoint.run_once();
  const std::function<void()> actions[] = {
      [&] { endpoint.schedule_task(0s, [] {}); },
      [&] { session.cancel(id); },
      [&] { session.notify_on_capacity(0, [] {}); },
      [&] { std::ignore = session.get_backend().post_continuation([] {}); },
      [&] { endpoint.send_withheld_responses(1); },
      [&] { session.close(); },
      [&] { endpoint.set_credentials(ClusterKey::generate()); },
      [&] { endpoint.start_drain(); }};
  pollfd descriptor{endpoint.get_file_descriptor(), POLLIN, 0};
  for (const auto& action : actions) {
    while (poll(&descriptor, 1, 0) != 0 || endpoint.get_next_deadline() <= endpoint.get_time())
      endpoint.poll();
    const TimePoint deadline = endpoint.get_next_deadline();
    action();
    EXPECT_TRUE(poll(&descriptor, 1, 0) == 1 || deadline <= endpoint.get_time())
        << "action " << &action - actions;
  }
}

TEST_F(EventLoopTest, FutureTaskMakesDescriptorReadable) {
  pollfd descriptor{endpoint.get_file_descriptor(), POLLIN, 0};
  while (poll(&descriptor, 1, 0) != 0 || endpoint.get_next_deadline() <= endpoint.get_time() + 100s)
    endpoint.poll();
  endpoint.schedule_task(10ms, [] {});
  EXPECT_EQ(poll(&descriptor, 1, 0), 1);
}

TEST_F(EventLoopTest, OperationWithoutEarlierWorkLeavesDescriptorUnreadable) {
  session.close();
  endpoint.schedule_task(1h, [] {});
  pollfd descriptor{endpoint.get_file_descriptor(), POLLIN, 0};
  while (poll(&descriptor, 1, 0) != 0 || endpoint.get_next_deadline() <= endpoint.get_time()) endpoint.poll();
  endpoint.send_withheld_responses(1);
  endpoint.schedule_task(1h, [] {});
  session.close();
  EXPECT_EQ(poll(&descriptor, 1, 0), 0);
}

}  // namespace
}  // namespace crpc::test
