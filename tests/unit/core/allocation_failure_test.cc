#include <gtest/gtest-spi.h>

#include "crpc/retry.h"
#include "crpc/task.h"
#include "crpc/typed.h"
#include "unit/core/address_space_limit.h"
#include "unit/core/allocation_hooks.h"
#include "unit/core/simulation_fixture.h"
#include "util/large_block_pool.h"

namespace crpc::test {
struct UndecodableMessage {};
}  // namespace crpc::test

template <>
struct crpc::Codec<crpc::test::UndecodableMessage> : BytewiseCodec<test::UndecodableMessage> {
  static bool decode_message(ByteView input, test::UndecodableMessage& /*message*/) {
    if (as_text(input) == "bad_alloc") throw std::bad_alloc();
    throw std::length_error("the length field is too large");
  }
};

namespace crpc::test {
namespace {

class AllocationFailureTest : public SimulationTest {
 public:
  static constexpr std::size_t kLargeBytes = std::size_t{3} << 20;

  AllocationFailureTest() {
    simulation.set_send_filter([](const testing::Datagram&) { return testing::Verdict::kForward; });
    start_nodes();
    connect_session();
  }
  ~AllocationFailureTest() override { max_allocation_bytes = SIZE_MAX; }

  static void fail_large_allocations() {
    detail::get_buffer_pool().free_cached_blocks();
    max_allocation_bytes = kLargeBytes - 1;
  }

  const std::string payload = make_payload(kLargeBytes);
  const Buffer payload_buffer = Buffer::copy_from(as_bytes(payload));
};

TEST_F(AllocationFailureTest, ServerRefusesARequestThatItCannotStore) {
  const TrackedCall& call = submit_call(kEcho, payload);
  fail_large_allocations();
  EXPECT_THAT(wait_for_completion(call), match_refusal(Status::kServerOverloaded, "could not allocate"));
  max_allocation_bytes = SIZE_MAX;
  EXPECT_THAT(run_call(kEcho, payload), HasResponse(payload));
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(AllocationFailureTest, ServerReportsAResponseThatItCannotCopy) {
  server->get_endpoint().register_method(kCustom,
                                         [this](ServerCall call) { call.respond(as_bytes(payload)); });
  const auto is_discarded = HasError(Status::kResponseTooLarge, Execution::kExecuted, "could not allocate");
  fail_large_allocations();
  EXPECT_THAT(run_call(kCustom, ""), is_discarded);

  const TrackedCall& deferred_call = start_deferred_call();
  deferred_calls.front().respond(as_bytes(payload));
  EXPECT_THAT(wait_for_completion(deferred_call), is_discarded);
}

TEST_F(AllocationFailureTest, ClientPullsAResponseOnceItCanStoreIt) {
  const TrackedCall& call = start_deferred_call();
  fail_large_allocations();
  deferred_calls.front().respond(payload_buffer);
  simulation.run_for(100ms);
  EXPECT_THAT(call.completions, IsEmpty());
  EXPECT_EQ(get_client_statistics().response_memory_bytes, 0U);
  max_allocation_bytes = SIZE_MAX;
  EXPECT_THAT(wait_for_completion(call), HasResponse(payload));
}

TEST_F(AllocationFailureTest, UnallocatableResponseBlocksNoOtherAndEnds) {
  const TrackedCall& call = start_deferred_call();
  fail_large_allocations();
  deferred_calls.front().respond(payload_buffer);
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kTimeout, Execution::kUnknown, ""));
  const std::string small_payload = make_payload(3000);
  EXPECT_THAT(run_call(kEcho, small_payload), HasResponse(small_payload));

  simulation.run_for(Tuning().give_up_timeout - 2s);
  EXPECT_THAT(call.resolutions, IsEmpty());
  simulation.run_for(2s);
  EXPECT_THAT(call.resolutions,
              ElementsAre(HasError(Status::kResponseTooLarge, Execution::kExecuted, "could not allocate")));
  EXPECT_EQ(get_client_statistics().slots_in_use, 0U);
}

TEST_F(AllocationFailureTest, WaitForTheMemoryLimitDoesNotCountAsAFailedAllocation) {
  start_nodes({}, {.limits = {.max_response_memory_bytes = 1 << 20}});
  const TrackedCall& call = start_deferred_call("", {.timeout = 1h});
  const TrackedCall& slow_call = start_deferred_call("", {.timeout = 1h});
  fail_large_allocations();
  deferred_calls.front().respond(payload_buffer);
  simulation.run_for(10ms);
  // The second response now holds the limit for longer than the give_up_timeout.
  simulation.set_link(*server, *client, {.latency = 2s});
  deferred_calls.back().respond(as_bytes(payload).first(kLargeBytes - 4096));
  wait_until([&] { return get_client_statistics().response_memory_bytes > 0; });
  max_allocation_bytes = SIZE_MAX;
  simulation.run_for(Tuning().give_up_timeout + 1s);
  ASSERT_THAT(slow_call.completions, IsEmpty());
  simulation.set_link(*server, *client, {});
  simulation.run_for(60s);
  EXPECT_THAT(call.completions, ElementsAre(HasResponse(payload)));
}

TEST_F(AllocationFailureTest, EveryKindOfSessionRefusesARequestThatItCannotCopy) {
  const Endpoint listener(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  Client threaded_client({.credentials = key});
  const Session proxy_session = threaded_client.open_session(listener.get_local_address(), kUnnamedSession);
  const auto await_call = [](const Session& caller, ByteView request,
                             std::vector<CallResult>& results) -> Task<> {
    results.push_back(co_await caller.call(kEcho, request));
  };
  const auto is_refused = match_refusal(Status::kResourceExhausted, "could not allocate");
  fail_large_allocations();
  for (const Session& caller : {session, proxy_session}) {
    EXPECT_THAT(caller.call_blocking(kEcho, as_bytes(payload)), is_refused);
    EXPECT_THAT(make_retrying_session(caller).call_blocking(kEcho, as_bytes(payload)), is_refused);
  }
  std::vector<CallResult> results;
  spawn_task(await_call(session, as_bytes(payload), results));
  simulation.run_for(1ms);
  EXPECT_THAT(results, ElementsAre(is_refused));
}

TEST_F(AllocationFailureTest, TypedCallReportsAResponseThatItCannotDecode) {
  static constexpr Method<std::string, UndecodableMessage> kMethod{kEcho};
  for (const auto& [request, status] :
       {std::pair("bad_alloc", Status::kResponseTooLarge), std::pair("other", Status::kInvalidMessage)}) {
    std::vector<TypedResult<UndecodableMessage>> results;
    kMethod.call(session, request, {},
                 [&](TypedResult<UndecodableMessage> result) { results.push_back(std::move(result)); });
    simulation.run_for(100ms);
    ASSERT_EQ(results.size(), 1U);
    results.push_back(kMethod.call_blocking(session, request));
    for (const TypedResult<UndecodableMessage>& result : results) {
      EXPECT_EQ(result.status, status);
      EXPECT_EQ(result.execution, Execution::kExecuted);
    }
  }
}

TEST_F(AllocationFailureTest, RefusedTypedBlockingCallRunsTheEventLoop) {
  static constexpr Method<std::string, std::string> kMethod{kEcho};
  bool is_finished = false;
  session.call(kEcho, ByteView{}, {}, [&](const CallResult&) { is_finished = true; });
  fail_large_allocations();
  for (int count = 0; count < 10'000 && !is_finished; ++count)
    ASSERT_EQ(kMethod.call_blocking(session, payload).status, Status::kResourceExhausted);
  EXPECT_TRUE(is_finished);
  simulation.run_for(1s);
}

TEST_F(AllocationFailureTest, TypedCallRefusesARequestThatItCannotEncode) {
  static constexpr Method<std::string, std::string> kMethod{kEcho};
  using Results = std::vector<TypedResult<std::string>>;
  const auto await_call = [](const Session& caller, const std::string& request, Results& results) -> Task<> {
    results.push_back(co_await kMethod.call(caller, request));
  };
  Results results;
  fail_large_allocations();
  results.push_back(kMethod.call_blocking(session, payload, {.track_resolution = true}));
  EXPECT_EQ(results[0].resolution.wait_for_result(1s).status, Status::kResourceExhausted);
  kMethod.call(session, payload, {},
               [&](TypedResult<std::string> result) { results.push_back(std::move(result)); });
  spawn_task(await_call(session, payload, results));
  simulation.run_for(1ms);
  ASSERT_EQ(results.size(), 3U);
  for (const TypedResult<std::string>& result : results) {
    EXPECT_EQ(result.status, Status::kResourceExhausted);
    EXPECT_EQ(result.execution, Execution::kNotExecuted);
  }
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(AllocationFailureTest, LoopRunsBetweenTheRefusalsOfARetryingSession) {
  constexpr int kRefusalCount = 100;
  const Session caller = make_retrying_session(session);
  int refusal_count = 0;
  const std::function<void()> submit_call = [&] {
    caller.call(kEcho, as_bytes(payload), {}, [&](const CallResult& result) {
      EXPECT_EQ(result.status, Status::kResourceExhausted);
      if (++refusal_count < kRefusalCount) submit_call();
    });
  };
  fail_large_allocations();
  session.get_backend().post_continuation([&] {
    submit_call();
    EXPECT_LE(refusal_count, 1);
  });
  simulation.run_for(100ms);
  EXPECT_EQ(refusal_count, kRefusalCount);
}

TEST_F(AllocationFailureTest, ClosedSessionReportsClosedForAnUnallocatableRequest) {
  static constexpr Method<std::string, std::string> kMethod{kEcho};
  const auto await_call = [](const Session& caller, const std::string& request,
                             std::atomic<Status>& status) -> Task<> {
    const TypedResult<std::string> result = co_await kMethod.call(caller, request);
    status = result.status;
  };
  const Endpoint listener(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  std::optional<Client> threaded_client(std::in_place, ClientOptions{.credentials = key});
  const auto expect_closed = [&](const Session& plain_session) {
    for (const Session& caller : {plain_session, make_retrying_session(plain_session)}) {
      EXPECT_EQ(caller.call_blocking(kEcho, as_bytes(payload)).status, Status::kClosed);
      EXPECT_EQ(kMethod.call_blocking(caller, payload).status, Status::kClosed);
      std::atomic<Status> callback_status{Status::kOk};
      std::atomic<Status> awaited_status{Status::kOk};
      kMethod.call(caller, payload, {},
                   [&](const TypedResult<std::string>& result) { callback_status = result.status; });
      spawn_task(await_call(caller, payload, awaited_status));
      while (callback_status == Status::kOk || awaited_status == Status::kOk) simulation.run_for(1us);
      EXPECT_EQ(callback_status, Status::kClosed);
      EXPECT_EQ(awaited_status, Status::kClosed);
    }
  };
  const Session closed_session = threaded_client->open_session(listener.get_local_address(), kUnnamedSession);
  const Session orphaned_session =
      threaded_client->open_session(listener.get_local_address(), kUnnamedSession);
  const Session orphaned_endpoint_session =
      Endpoint({.credentials = key}).open_session(listener.get_local_address(), kUnnamedSession);
  fail_large_allocations();
  for (const Session& caller : {session, closed_session}) {
    caller.close();
    expect_closed(caller);
  }
  threaded_client.reset();
  expect_closed(orphaned_session);
  expect_closed(orphaned_endpoint_session);
}

TEST_F(AllocationFailureTest, SubmissionIsRefusedAtEachOfItsAllocations) {
  Metadata metadata;
  metadata.set("key", "value");
  std::size_t refusal_count = 0;
  std::size_t success_count = 0;
  const auto submit_with_failure = [&](const std::string& request, std::size_t allocation_index) {
    TrackedCall& call = calls.emplace_back();
    const CallOptions options{.record_timing = true, .metadata = metadata};
    CallCallback callback = [&, request](const CallResult& result) {
      failing_allocation_number = 0;
      call.completions.push_back(result);
      EXPECT_THAT(result, ::testing::AnyOf(HasResponse(request),
                                           match_refusal(Status::kResourceExhausted, "could not allocate")));
      ++(result.is_ok() ? success_count : refusal_count);
    };
    failing_allocation_number = allocation_count + 1 + allocation_index;
    session.call(kEcho, as_bytes(request), options, std::move(callback));
    failing_allocation_number = 0;
  };
  submit_call(kEcho, "");
  // Each index meets calls that take a slot, start a page or a block of the window, or are queued.
  for (const std::size_t request_bytes : {1000, 5000}) {
    for (std::size_t allocation_index = 0; allocation_index < 6; ++allocation_index) {
      for (std::size_t seed = 0; seed < 100; ++seed)
        submit_with_failure(make_payload(request_bytes, seed), seed % 2 == 0 ? allocation_index : 1000);
      simulation.run_for(100ms);
    }
  }
  EXPECT_GT(refusal_count, 50U);
  EXPECT_EQ(refusal_count + success_count, 1200U);
  EXPECT_EQ(execution_count, 1 + success_count);
  EXPECT_EQ(get_client_statistics().slots_in_use, 0U);
}

TEST_F(AllocationFailureTest, BacklogIsRefusedIfNoSlabCanBeMapped) {
  if (!AddressSpaceLimit::kIsSupported) GTEST_SKIP() << "sanitizers need an unlimited address space";
  server->pause();
  const AddressSpaceLimit limit(std::size_t{32} << 20);
  for (int count = 0; count < 4000; ++count) submit_call(kEcho, std::string_view(payload).substr(0, 512));
  server->resume();
  simulation.run_for(1s);
  EXPECT_TRUE(calls[100].completions.at(0).is_ok());
  EXPECT_THAT(calls.back().completions, ElementsAre(match_refusal(Status::kResourceExhausted, "allocate")));
}

using DocumentedLimitOfAllocation = SimulationTest;

// On a thread of a Server or Client, the exception ends the process.
TEST_F(DocumentedLimitOfAllocation, ServerSurvivesAFailedSmallAllocation) {
  Endpoint endpoint(
      {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  bool has_run = false;
  endpoint.register_method(kEcho, [&](ServerCall call) {
    call.respond(call.request());
    has_run = true;
    // The next allocation retains the answer.
    failing_allocation_number = allocation_count + 1;
  });
  Endpoint caller({.credentials = key});
  caller.open_session(endpoint.get_local_address(), kUnnamedSession)
      .call(kEcho, as_bytes("a"), {.timeout = 60s}, [](const CallResult&) {});
  bool has_thrown = false;
  while (!has_run) {
    caller.run_once(1ms);
    try {
      endpoint.run_once(1ms);
    } catch (const std::bad_alloc&) {
      has_thrown = true;
    }
  }
  ASSERT_GE(allocation_count, std::exchange(failing_allocation_number, 0));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_thrown) << "bad_alloc leaves the poll",
                          "bad_alloc leaves the poll");
}

}  // namespace
}  // namespace crpc::test
