// A call is refused before it runs if unread responses of its method have filled the server's memory.

#include "core/server/deferred_call.h"
#include "crpc/builtin_methods.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// The server has memory for four responses.
class ResponseAdmissionTest : public SimulationTest {
 public:
  void SetUp() override {
    start_nodes({.limits = {.max_server_memory_bytes = 1 << 20}});
    server->get_endpoint().register_method(kCustom, [this](ServerCall call) { call.respond(response); });
    server->get_endpoint().register_method(kDeclaredInline,
                                           [this](ServerCall call) { call.respond(response); },
                                           {.max_response_bytes = response.size()});
  }

  /// Makes the server retain `count` responses of `method`, each for a paused client of its own.
  void retain_responses(MethodId method, int count) {
    while (count-- > 0) {
      testing::Node& paused_client = add_client();
      const std::uint64_t run_count = get_server_statistics().handlers_run;
      paused_client.open_session(*server).call(method, ByteView(), {.timeout = 1h}, [](const CallResult&) {});
      wait_until([&] { return get_server_statistics().handlers_run > run_count; });
      paused_client.pause();
      respond_to_deferred_calls();
      simulation.run_for(10ms);
    }
  }
  void respond_to_deferred_calls() {
    for (ServerCall& call : std::exchange(deferred_calls, {})) call.respond(response);
  }
  /// Submits `count` calls whose handlers all answer 100 ms later. Returns how many lose their responses.
  std::ptrdiff_t count_discards_of_burst(int count) {
    while (count-- > 0) submit_call(kDefer, "");
    simulation.run_for(100ms);
    respond_to_deferred_calls();
    return std::ranges::count_if(calls, [this](const TrackedCall& call) {
      return wait_for_completion(call).status == Status::kResponseTooLarge;
    });
  }

  static constexpr MethodId kDeclaredInline = kCustom + 10;

  const Buffer response = Buffer::copy_from(as_bytes(make_payload(210'000)));
};

TEST_F(ResponseAdmissionTest, UnreadResponsesBeyondTheLimitStopTheirMethod) {
  retain_responses(kCustom, 5);
  for (int count = 0; count < 20; ++count) {
    EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kServerOverloaded, ""));
    simulation.run_for(200ms);
  }
}

TEST_F(ResponseAdmissionTest, PushedRequestIsCheckedAgainWhenItIsComplete) {
  retain_responses(kCustom, 3);
  simulation.set_link(*client, *server, {.latency = 50ms});
  const std::uint64_t used_bytes = get_server_statistics().server_memory_bytes;
  const TrackedCall& call = submit_call(kCustom, make_payload(100'000), {.timeout = 60s});
  wait_until([&] { return get_server_statistics().server_memory_bytes > used_bytes + 100'000; });
  retain_responses(kCustom, 2);
  EXPECT_THAT(wait_for_completion(call), match_refusal(Status::kServerOverloaded, ""));
}

TEST_F(ResponseAdmissionTest, DeclaredResponseThatWouldExceedTheLimitIsRefused) {
  retain_responses(kDeclaredInline, 4);
  for (int count = 0; count < 20; ++count) {
    EXPECT_THAT(run_call(kDeclaredInline, ""), match_refusal(Status::kServerOverloaded, ""));
    simulation.run_for(200ms);
  }
}

TEST_F(ResponseAdmissionTest, DeclaredResponseOfAPushedRequestStaysWithinTheLimit) {
  retain_responses(kDeclaredInline, 3);
  simulation.set_link(*client, *server, {.latency = 50ms});
  const std::uint64_t used_bytes = get_server_statistics().server_memory_bytes;
  const TrackedCall& call = submit_call(kDeclaredInline, make_payload(100'000), {.timeout = 60s});
  wait_until([&] { return get_server_statistics().server_memory_bytes > used_bytes + 100'000; });
  retain_responses(kDeclaredInline, 1);
  EXPECT_THAT(wait_for_completion(call), match_refusal(Status::kServerOverloaded, ""));
}

TEST_F(ResponseAdmissionTest, ResponseOverTheMessageLimitRefusesNoLaterCall) {
  retain_responses(kDefer, 1);
  constexpr MethodId kSized = kCustom + 1;
  const std::vector<std::byte> oversized_response(Limits().max_message_bytes + 1);
  server->get_endpoint().register_method(kSized, [&](ServerCall call) {
    call.respond(call.request().empty() ? ByteView(oversized_response) : call.request());
  });
  EXPECT_EQ(run_call(kSized, "").status, Status::kResponseTooLarge);
  EXPECT_THAT(run_call(kSized, "a"), HasResponse("a"));
}

TEST_F(ResponseAdmissionTest, InspectionResponsesOfAPausedClientLeaveRoomForSmallCalls) {
  server->get_endpoint().register_method(
      kConnectionsMethod, [this](ServerCall call) { deferred_calls.push_back(std::move(call)); });
  testing::Node& monitor = add_client();
  const Session monitor_session = monitor.open_session(*server);
  for (int count = 0; count < 200; ++count)
    monitor_session.call(kConnectionsMethod, ByteView(), {.timeout = 1h}, [](const CallResult&) {});
  wait_until([&] { return deferred_calls.size() == 200; });
  monitor.pause();
  // The smaller responses fill what the larger ones leave.
  for (std::size_t index = 0; index < deferred_calls.size(); ++index)
    deferred_calls[index].respond(response.get_view().first(index < 100 ? 20'000 : 2500));
  simulation.run_for(10ms);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

// A simulated worker never overlaps a poll, so the handler makes the worker's check.
TEST_F(ResponseAdmissionTest, WorkerDoesNotCountAResponseReleasedInTheSamePoll) {
  const Buffer large_response = Buffer::copy_from(as_bytes(make_payload(512 << 10)));
  server->get_endpoint().register_method(kCustom + 1, [large_response](ServerCall call) {
    ServerCall deferred_call = std::move(call);
    EXPECT_TRUE(detail::ReplyMailbox::get_current()->get_latest_memory().has_room_for_response());
    deferred_call.respond(large_response);
  });
  for (int count = 0; count < 5; ++count) EXPECT_EQ(run_call(kCustom + 1, "").status, Status::kOk);
}

/// The parameter is the thread count of the server.
class WorkerResponseAdmissionTest : public SimulationTest, public ::testing::WithParamInterface<std::size_t> {
 public:
  /// Starts a server with 4 MiB per thread, whose workers answer kCustom with `response_bytes`.
  testing::Node& start_server(std::size_t response_bytes) {
    const auto start_service = [this, response_bytes](Server& service, Client& /*client*/) {
      const Buffer response = Buffer::copy_from(as_bytes(make_payload(response_bytes)));
      service.register_method(
          kCustom, [response](ServerCall call) { call.respond(response); }, Dispatch::kWorkerPool);
      service.register_method(kDefer, [this](ServerCall call) { deferred_calls.push_back(std::move(call)); });
      return nullptr;
    };
    ServerOptions options{.thread_count = GetParam(), .worker_thread_count = 2, .service_name = "test"};
    options.limits.max_server_memory_bytes = 4 << 20;
    return simulation.add_service(start_service, options);
  }
};

TEST_P(WorkerResponseAdmissionTest, RequestDoesNotCountAgainstItsOwnResponse) {
  session = simulation.add_client().open_session(start_server(2 << 20));
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(run_call(kCustom, make_payload(2 << 20)).status, Status::kOk);
    simulation.run_for(100ms);
  }
}

TEST_P(WorkerResponseAdmissionTest, ResponseThatFitsBesideOtherCallsIsNotRefused) {
  testing::Node& service = start_server(250'000);
  std::vector<Session> sessions;
  for (int count = 0; count < 9; ++count) {
    session = sessions.emplace_back(simulation.add_client().open_session(service));
    start_deferred_call(make_payload(GetParam() == 1 ? 404'000 : 399'000), {.timeout = 1h});
  }
  session = simulation.add_client().open_session(service);
  for (int count = 0; count < 3; ++count) {
    const CallResult result = run_call(kCustom, "");
    EXPECT_EQ(result.status, Status::kOk) << result.get_error_message();
    simulation.run_for(100ms);
  }
  for (ServerCall& call : std::exchange(deferred_calls, {})) call.respond(ByteView());
  for (const TrackedCall& call : calls) wait_for_completion(call);
}

TEST_P(WorkerResponseAdmissionTest, QueuedCallGetsItsResponseOrIsRefused) {
  const Buffer response = Buffer::copy_from(as_bytes(make_payload(210'000)));
  int run_count = 0;
  const auto start_service = [&](Server& service, Client& /*client*/) {
    const auto handle_call = [&](ServerCall call) {
      ++run_count;
      call.respond(response);
    };
    service.register_method(kCustom, handle_call, Dispatch::kWorkerPool);
    return nullptr;
  };
  ServerOptions options{.thread_count = GetParam(), .worker_thread_count = 2, .service_name = "test"};
  options.limits.max_server_memory_bytes = 4 << 20;
  session = simulation.add_client().open_session(simulation.add_service(start_service, options));
  for (int burst = 1; burst <= 2; ++burst) {
    for (int count = 0; count < 30; ++count) submit_call(kCustom, "");
    int ok_count = 0;
    for (const TrackedCall& call : calls) {
      if (wait_for_completion(call).is_ok()) {
        ++ok_count;
      } else {
        EXPECT_THAT(call.completions.at(0),
                    match_refusal(Status::kServerOverloaded, "max_server_memory_bytes"));
      }
    }
    EXPECT_EQ(ok_count, run_count);
    EXPECT_GE(ok_count, 16 * burst);
    simulation.run_for(1s);
  }
}

TEST_P(WorkerResponseAdmissionTest, NoResponseSizeMakesAnEmptyServerRefuseCalls) {
  constexpr std::size_t kCapacityBytes = (4 << 20) / 16 * 15;
  for (const std::size_t free_bytes : {0U, 100U, 200U, 300U, 1000U, 3000U, 6000U, 10'000U, 30'000U}) {
    session = simulation.add_client().open_session(start_server(kCapacityBytes - free_bytes));
    const Status first_status = run_call(kCustom, "").status;
    simulation.run_for(100ms);
    EXPECT_EQ(run_call(kCustom, "").status, first_status) << free_bytes;
  }
}

// A large request has its entry before its handler runs, and a small one has none.
TEST_P(WorkerResponseAdmissionTest, NoResponseSizeMakesAnEmptyServerRefuseLargeRequests) {
  constexpr std::size_t kCapacityBytes = (4 << 20) / 16 * 15;
  for (std::size_t free_bytes = 0; free_bytes < 600; free_bytes += 100) {
    session = simulation.add_client().open_session(start_server(kCapacityBytes - free_bytes));
    const Status first_status = run_call(kCustom, make_payload(10'000)).status;
    simulation.run_for(100ms);
    EXPECT_EQ(run_call(kCustom, make_payload(10'000)).status, first_status) << free_bytes;
  }
}

TEST_P(WorkerResponseAdmissionTest, WindowsOfIdleConnectionsMakeNoServerRefuseCalls) {
  constexpr std::size_t kCapacityBytes = (4 << 20) / 16 * 15;
  for (std::size_t free_bytes = 3000; free_bytes < 100'000; free_bytes *= 2) {
    testing::Node& service = start_server(kCapacityBytes - free_bytes);
    std::vector<Session> sessions;
    for (int count = 0; count < 16; ++count) {
      session = sessions.emplace_back(simulation.add_client().open_session(service, {.slot_count = 1024}));
      for (int index = 0; index < 1024; ++index)
        session.call(kEcho, ByteView(), {}, [](const CallResult&) {});
    }
    simulation.run_for(100ms);
    const Status first_status = run_call(kCustom, "").status;
    simulation.run_for(100ms);
    EXPECT_EQ(run_call(kCustom, "").status, first_status) << free_bytes;
  }
}

INSTANTIATE_TEST_SUITE_P(ThreadCount, WorkerResponseAdmissionTest, ::testing::Values(1, 2),
                         ::testing::PrintToStringParamName());

TEST_F(ResponseAdmissionTest, MethodWithoutUnreadResponsesRunsBeyondTheLimit) {
  retain_responses(kCustom, 5);
  EXPECT_THAT(run_call(kEcho, "small"), HasResponse("small"));
}

TEST_F(ResponseAdmissionTest, ThreadsOfAClientShareItsPartOfTheLimit) {
  testing::Node& node = add_client({.thread_count = 4});
  std::vector<Session> sessions;
  for (std::size_t index = 0; index < 4; ++index) {
    sessions.push_back(node.get_endpoint(index).open_session(server->get_address(), kUnnamedSession));
    sessions.back().call(kDefer, as_bytes(make_payload(200'000)), {.timeout = 1h}, [](const CallResult&) {});
    simulation.run_for(100ms);
  }
  EXPECT_EQ(deferred_calls.size(), 2U);
  EXPECT_TRUE(run_call(kEcho, make_payload(200'000)).is_ok());
}

TEST_F(ResponseAdmissionTest, BurstOfDeferredCallsLosesNoResponse) {
  EXPECT_EQ(count_discards_of_burst(6), 0);
  for (const TrackedCall& call : calls)
    EXPECT_THAT(call.completions, ElementsAre(HasResponse(as_text(response.get_view()))));
}

TEST_F(ResponseAdmissionTest, ResponsesBeyondTheLimitStopLargeMessagesUntilTheyAreReleased) {
  for (int count = 0; count < 10; ++count) start_deferred_call("", {.timeout = 1h});
  testing::Node& paused_client = *client;
  paused_client.pause();
  respond_to_deferred_calls();
  simulation.run_for(10ms);
  EXPECT_GT(get_server_statistics().server_memory_bytes, 10 * response.size());

  session = add_client().open_session(*server);
  const auto is_refused = match_refusal(Status::kServerOverloaded, "max_server_memory_bytes is 1048576");
  EXPECT_THAT(run_call(kDefer, ""), is_refused);
  EXPECT_THAT(run_call(kEcho, make_payload(10'000)), is_refused);
  EXPECT_THAT(run_call(kEcho, "small"), HasResponse("small"));

  paused_client.resume();
  for (std::size_t index = 0; index < 10; ++index) EXPECT_TRUE(wait_for_completion(calls[index]).is_ok());
  simulation.run_for(1s);
  EXPECT_TRUE(run_call(kEcho, make_payload(10'000)).is_ok());
}

TEST_F(ResponseAdmissionTest, DeclaredResponsesKeepTheFirstBurstWithinTheLimit) {
  constexpr MethodId kDeclared = kCustom + 1;
  server->get_endpoint().register_method(
      kDeclared, [this](ServerCall call) { deferred_calls.push_back(std::move(call)); },
      {.max_response_bytes = response.size()});
  for (int client_index = 0; client_index < 4; ++client_index) {
    session = add_client().open_session(*server);
    for (int count = 0; count < 6; ++count) submit_call(kDeclared, "");
  }
  simulation.run_for(100ms);
  EXPECT_EQ(deferred_calls.size(), 4U);
  const std::uint64_t reserved_bytes = get_server_statistics().server_memory_bytes;
  EXPECT_LE(reserved_bytes, 1U << 20);
  respond_to_deferred_calls();
  simulation.run_for(1us);
  EXPECT_LE(get_server_statistics().server_memory_bytes, reserved_bytes);
  for (const TrackedCall& call : calls) {
    EXPECT_THAT(wait_for_completion(call), ::testing::AnyOf(HasResponse(as_text(response.get_view())),
                                                            match_refusal(Status::kServerOverloaded, "")));
  }
  wait_until([&] { return get_server_statistics().server_memory_bytes == 0; });
}

TEST_F(ResponseAdmissionTest, DeclaredResponseOverTheMessageLimitIsAnError) {
  EXPECT_THAT(
      [&] { server->get_endpoint().register_method(9, [](ServerCall) {}, {.max_response_bytes = 1 << 30}); },
      match_error("max_response_bytes of method 9 is 1073741824, but max_message_bytes is 16777216"));
}

TEST_F(ResponseAdmissionTest, NearlyEmptyServerKeepsAResponseThatDoesNotFit) {
  const Buffer large_response = Buffer::copy_from(as_bytes(make_payload(950'000)));
  server->get_endpoint().register_method(kCustom + 1,
                                         [large_response](ServerCall call) { call.respond(large_response); });
  ASSERT_EQ(run_call(kCustom + 1, "").status, Status::kOk);
  simulation.run_for(100ms);
  start_deferred_call(make_payload(50'000), {.timeout = 1h});
  EXPECT_EQ(run_call(kCustom + 1, "").status, Status::kOk);
}

}  // namespace
}  // namespace crpc::test
