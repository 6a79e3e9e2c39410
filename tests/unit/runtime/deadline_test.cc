#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using DeadlineTest = LoopbackTest;

TEST_F(DeadlineTest, DefaultTimeoutAppliesOnlyWithoutADeadline) {
  const TimePoint now(100s);
  EXPECT_EQ(detail::compute_deadline({}, now), now + 1s);
  EXPECT_EQ(detail::compute_deadline({.deadline = now + 30s}, now), now + 30s);
  EXPECT_EQ(detail::compute_deadline({.timeout = 1s, .deadline = now + 30s}, now), now + 1s);
  EXPECT_EQ(detail::compute_deadline({.timeout = 40s, .deadline = now + 30s}, now), now + 30s);
  EXPECT_EQ(detail::compute_deadline({.deadline = TimePoint::min()}, now), now);
}

TEST_F(DeadlineTest, DurationConversionsSaturate) {
  const TimePoint now(100s);
  EXPECT_EQ(detail::compute_deadline({.timeout = std::chrono::milliseconds::max()}, now), TimePoint::max());
  EXPECT_EQ(detail::compute_deadline({.timeout = std::chrono::years(300)}, now), TimePoint::max());
  EXPECT_EQ(detail::compute_deadline({.timeout = 1e30s}, now), TimePoint::max());
  EXPECT_EQ(detail::compute_deadline({.timeout = std::chrono::hours::min()}, now), now);
  EXPECT_EQ(detail::compute_deadline({.timeout = 0.5s}, now), now + 500ms);

  Endpoint endpoint({.credentials = key});
  endpoint.schedule_task(std::chrono::seconds::max(), [] {});
  EXPECT_EQ(endpoint.get_next_deadline(), TimePoint::max());
}

TEST_F(DeadlineTest, LongDeadlinesReachTheServerThroughClientAndEndpoint) {
  create_server();
  server->register_method(kCustom, [](ServerCall call) {
    call.respond(as_bytes(call.get_remaining_time() > kTestTimeout ? "long" : "short"));
  });
  start_and_connect();
  Endpoint endpoint({.credentials = key});
  for (const Session& caller :
       {session, endpoint.open_session(server->get_local_address(), kUnnamedSession)}) {
    EXPECT_THAT(
        caller.call_blocking(kCustom, ByteView{}, {.deadline = endpoint.get_time() + 2 * kTestTimeout}),
        HasResponse("long"));
    EXPECT_THAT(caller.call_blocking(kCustom, ByteView{}, {.timeout = std::chrono::milliseconds::max()}),
                HasResponse("long"));
  }
}

}  // namespace
}  // namespace crpc::test
