#include <sys/wait.h>
#include <unistd.h>

#include "unit/stream/behavior_fixtures.h"

namespace crpc::stream_test {
namespace {

TEST_F(StreamTest, IdleStreamEndsWithItsConnection) {
  // Other calls make the connection silent first, so that the stream's probe is never transmitted.
  for (const bool has_other_call : {false, true}) {
    testing::Node& server = add_server();
    const Session session = client.open_session(server);
    const StreamWriter writer = sync_wait(open_stream(session, kStream));
    server.crash();
    if (has_other_call) session.call(kStream + 1, ByteView{}, {}, [](const CallResult& /*result*/) {});
    simulation.run_for(29s);
    EXPECT_TRUE(writer.is_open());
    simulation.run_for(5s);
    EXPECT_TRUE(writer.get_progress().is_ended) << has_other_call;
    EXPECT_EQ(writer.get_progress().status, Status::kSessionReset);
  }
}

TEST_F(StreamTest, IdleStreamEndsWhenAnotherProgramHasItsAddress) {
  bool is_first_start = true;
  testing::Node& server = simulation.add_service(
      [&](Server& started_server, Client&) {
        if (std::exchange(is_first_start, false))
          register_stream(started_server, kStream, [this](ServerCall& call) { return accept_stream(call); });
        return nullptr;
      },
      {.service_name = ServiceName::make_unnamed()});
  const StreamWriter writer = open_writer(server);
  server.restart();
  simulation.run_for(3s);
  EXPECT_TRUE(writer.get_progress().is_ended);
  EXPECT_EQ(writer.get_progress().status, Status::kSessionReset);
}

TEST_F(StreamTest, ResolutionTimeoutOfTheSessionDoesNotDelayTheEnd) {
  handler_time = 100s;
  const Session session =
      make_retrying_session(client.open_session(add_server()), {.resolution_timeout = 10s});
  const StreamWriter writer = sync_wait(open_stream(session, kStream, {.timeout = 1s}));
  write_texts(writer, {"a"});
  simulation.run_for(2260ms);
  EXPECT_TRUE(writer.get_progress().is_ended);
  EXPECT_EQ(writer.get_progress().status, Status::kTimeout);
}

TEST_F(StreamTest, ResolutionTimeoutOfTheSessionDoesNotDelayAFailedOpening) {
  testing::Node& server = add_server();
  on_open = [&](ServerCall&) { simulation.partition_nodes(client, server); };
  const Session session = make_retrying_session(client.open_session(server), {.resolution_timeout = 10s});
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(sync_wait(open_stream(session, kStream, {.timeout = 1s})).get_progress().status,
            Status::kTimeout);
  EXPECT_LE(simulation.get_time() - start_time, 1010ms);
}

TEST_F(StreamTest, MessagesOfAnySizeArriveInOrderUnderLoss) {
  simulation.set_default_link({.faults = {.loss = 0.05, .duplicate = 0.02, .reorder = 0.1}});
  const StreamWriter writer = open_writer(add_server(), {.window_bytes = 1 << 20});
  std::vector<std::string> expected_log;
  for (const std::size_t size : {0, 1, 5'000'000, 0, 16'380, 16'381, 70'000, 3, 1'400, 300'000}) {
    for (int repeat = 0; repeat < (size > 1'000'000 ? 1 : 10); ++repeat) {
      const Buffer message = make_message(expected_log.size(), size);
      ASSERT_EQ(sync_wait(writer.write(message)), expected_log.size());
      expected_log.emplace_back(as_text(message.get_view()));
    }
  }
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_TRUE(progress.is_ok()) << progress.error_message;
  EXPECT_EQ(progress.confirmed_position, expected_log.size());
  EXPECT_TRUE(log == expected_log);
  EXPECT_EQ(count_handlers(), 0);
  EXPECT_FALSE(writer.try_write(as_bytes("late")));
}

TEST_F(StreamTest, SlowHandlerAppliesBackpressureInsteadOfBreakingTheStream) {
  handler_time = 100ms;
  const StreamWriter writer = open_writer(add_server(), {.window_bytes = 50 * 100, .timeout = 1s});
  const Buffer message = make_message(0, 100 - 64);
  std::size_t accepted_count = 0;
  while (writer.try_write(message)) ++accepted_count;
  EXPECT_EQ(accepted_count, 50U);
  EXPECT_EQ(sync_wait(writer.wait_for_message(10)), Execution::kExecuted);
  EXPECT_GT(log.size(), 10U);
  EXPECT_EQ(sync_wait(writer.write(message)), 50U);
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_EQ(log.size(), 51U);
}

TEST_F(StreamTest, BatchMayTakeLongerThanEveryDefaultTimeout) {
  handler_time = 400ms;
  const StreamWriter writer = open_writer(add_server());
  write_texts(writer, std::vector(500, std::string("a")));
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_TRUE(progress.is_ok()) << progress.error_message;
  EXPECT_EQ(log.size(), 500U);
}

TEST_F(StreamTest, SessionWithOneSlotDoesNotDeadlock) {
  simulation.set_default_link({.faults = {.loss = 0.1}});
  const StreamWriter writer =
      sync_wait(open_stream(client.open_session(add_server(), {.slot_count = 1}), kStream));
  for (int index = 0; index < 40; ++index)
    ASSERT_TRUE(writer.try_write(make_message(index, index % 2 * 99'000)));
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_EQ(log.size(), 40U);
}

TEST_F(StreamTest, RejectionEndsTheStreamAtThatMessage) {
  const StreamWriter writer = open_writer(add_server());
  write_texts(writer, {"a", "reject", "b", std::string(100'000, 'c'), "d"});
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_EQ(format_outcomes(progress), "ANNNN");
  EXPECT_EQ(progress.status, Status::kHandlerError);
  EXPECT_EQ(progress.error_message, "the disk is full");
  EXPECT_EQ(progress.error_code, 28U);
  EXPECT_THAT(log, ElementsAre("a"));
  EXPECT_EQ(sync_wait(writer.write(Buffer())), std::nullopt);
}

TEST_F(StreamTest, ExceptionLeavesOnlyThatMessageUnknown) {
  const StreamWriter writer = open_writer(add_server());
  write_texts(writer, {"a", "throw", "b"});
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_EQ(format_outcomes(progress), "A?N");
  EXPECT_THAT(progress.error_message, HasSubstr("the index is corrupt"));
  EXPECT_THAT(log, ElementsAre("a", "throw"));
}

TEST_F(StreamTest, RestartLeavesTheSentMessagesUnknownAndReopeningResolvesThem) {
  testing::Node& server = add_server();
  const StreamWriter writer = open_writer(server, {.name = "log", .max_outstanding_calls = 1});
  write_texts(writer, {"a"});
  ASSERT_EQ(sync_wait(writer.wait_for_message(0)), Execution::kExecuted);
  handler_time = 10ms;
  write_texts(writer, {"b", "c", "d"});
  ASSERT_TRUE(simulation.run_until([&] { return log.size() == 2; }));
  write_texts(writer, {"e"});
  simulation.set_send_filter([&](const testing::Datagram&) { return testing::Verdict::kDrop; });
  server.restart();
  simulation.set_send_filter({});

  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_EQ(format_outcomes(progress), "A???N");
  EXPECT_EQ(progress.status, Status::kServerRestarted);
  EXPECT_EQ(open_writer(server, {.name = "log"}).get_progress().write_position, log.size());
}

TEST_F(StreamTest, AnotherServerAppliesNoMessage) {
  testing::Node& primary = add_server();
  const ServerName name(std::vector{primary.get_address(), add_server().get_address()});
  const StreamWriter writer =
      sync_wait(open_stream(client.get_endpoint().open_session(name, kUnnamedSession), kStream));
  write_texts(writer, {"a"});
  ASSERT_EQ(sync_wait(writer.wait_for_message(0)), Execution::kExecuted);
  primary.crash();
  ASSERT_TRUE(simulation.run_until([&] { return !writer.is_open(); }, 60s));
  EXPECT_EQ(sync_wait(writer.wait_for_end()).status, Status::kSessionReset);
  EXPECT_FALSE(writer.try_write(as_bytes("b")));
  EXPECT_THAT(log, ElementsAre("a"));
}

TEST_F(StreamTest, PartitionEndsTheStreamSoonAfterTheTimeout) {
  testing::Node& server = add_server();
  const StreamWriter writer = open_writer(server, {.timeout = 200ms});
  simulation.partition_one_way(server, client);
  write_texts(writer, {"a"});
  const TimePoint start_time = simulation.get_time();
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_EQ(format_outcomes(progress), "?");
  EXPECT_EQ(progress.status, Status::kTimeout);
  EXPECT_GE(simulation.get_time() - start_time, 200ms);
  EXPECT_LE(simulation.get_time() - start_time, 460ms);
}

TEST_F(StreamTest, TimeoutWithAReachableServerHasNoUnknownMessage) {
  handler_time = 300ms;
  const StreamWriter writer = open_writer(add_server(), {.timeout = 200ms});
  write_texts(writer, {"a", "b", "c"});
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_EQ(progress.status, Status::kTimeout);
  EXPECT_EQ(format_outcomes(progress), "ANN");
  simulation.run_for(2s);
  EXPECT_THAT(log, ElementsAre("a"));
}

TEST_F(StreamTest, DrainEndsTheStreamWithoutAnUnknownMessage) {
  handler_time = 1ms;
  const StreamWriter writer = open_writer(add_server());
  write_texts(writer, std::vector(100, std::string(20'000, 'x')));
  ASSERT_EQ(sync_wait(writer.wait_for_message(5)), Execution::kExecuted);
  EXPECT_TRUE(latest_server->drain(5s));
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_EQ(progress.status, Status::kServerDraining);
  EXPECT_EQ(format_outcomes(progress), std::string(log.size(), 'A') + std::string(100 - log.size(), 'N'));
}

TEST_F(StreamTest, NewStreamEndsTheEarlierOneWithItsName) {
  handler_time = 10ms;
  const testing::Node& server = add_server();
  const StreamWriter first_writer = open_writer(server, {.name = "log"});
  write_texts(first_writer, {"a", "b", "c", "d"});
  simulation.run_for(15ms);
  const StreamWriter second_writer = open_writer(server, {.name = "log"});
  EXPECT_EQ(second_writer.try_write(as_bytes("x")), 2U);
  EXPECT_TRUE(sync_wait(second_writer.close()).is_ok());
  const StreamProgress progress = sync_wait(first_writer.close());
  EXPECT_EQ(format_outcomes(progress), "AANN");
  EXPECT_THAT(progress.error_message, HasSubstr("same name"));
  EXPECT_THAT(log, ElementsAre("a", "b", "x"));
}

TEST_F(StreamTest, NameAndIdBelongToTheCallersIdentity) {
  const ClusterKey first_key{{std::byte{1}}, "first"};
  const ClusterKey second_key{{std::byte{2}}, "second"};
  const testing::Node& server = add_server({}, {.credentials = Credentials({first_key, second_key})});
  std::vector<StreamWriter> writers;
  for (const ClusterKey& key : {first_key, second_key}) {
    const Session session = simulation.add_client({.credentials = key}).open_session(server);
    writers.push_back(sync_wait(open_stream(session, kStream, {.name = "log"})));
  }
  write_texts(writers[0], {"a"});
  EXPECT_TRUE(sync_wait(writers[0].close()).is_ok());

  const Session owner = simulation.add_client({.credentials = first_key}).open_session(server);
  const Session other = simulation.add_client({.credentials = second_key}).open_session(server);
  ASSERT_TRUE(send_stream_call(owner, StreamCallKind::kOpen).is_ok());
  std::ignore = send_stream_call(other, StreamCallKind::kMessage, 1, Buffer::copy_from(as_bytes("other")));
  std::ignore = send_stream_call(owner, StreamCallKind::kMessage, 1, Buffer::copy_from(as_bytes("owner")));
  EXPECT_THAT(log, ElementsAre("a", "owner"));
}

TEST_F(StreamTest, StreamContinuesAfterItsKeyIsRenamedOrRotated) {
  const auto make_key = [](std::uint8_t number, const char* name) {
    return ClusterKey{{std::byte{number}}, name};
  };
  testing::Node& server = add_server({}, {.credentials = make_key(1, "")});
  testing::Node& node = simulation.add_client({.credentials = make_key(1, "")});
  const StreamWriter writer = sync_wait(open_stream(node.open_session(server), kStream));
  server.set_credentials(make_key(1, "first"));
  write_texts(writer, {"a"});
  EXPECT_EQ(sync_wait(writer.wait_for_message(0)), Execution::kExecuted);

  // The key and the identity of the next call both differ from those of the previous one.
  server.set_credentials(Credentials({make_key(1, "second"), make_key(2, "second")}));
  node.set_credentials(make_key(2, ""));
  write_texts(writer, {"b"});
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_THAT(log, ElementsAre("a", "b"));
}

TEST_F(StreamTest, NewStreamEndsTheEarlierOneAfterItsKeyWasRenamed) {
  handler_time = 10ms;
  const ClusterKey first_key{{std::byte{1}}, "primary"};
  const ClusterKey second_key{{std::byte{2}}, "primary"};
  const ClusterKey unnamed_key{{std::byte{1}}};
  for (const ClusterKey& key : {first_key, second_key}) {
    log.clear();
    testing::Node& server = add_server({}, {.credentials = unnamed_key});
    const auto open_log = [&](const ClusterKey& client_key) {
      const Session session = simulation.add_client({.credentials = client_key}).open_session(server);
      return sync_wait(open_stream(session, kStream, {.name = "log"}));
    };
    const StreamWriter first_writer = open_log(first_key);
    write_texts(first_writer, {"a", "b", "c", "d"});
    simulation.run_for(15ms);
    server.set_credentials(Credentials({first_key, second_key}));
    const StreamWriter second_writer = open_log(key);
    write_texts(second_writer, {"x"});
    EXPECT_TRUE(sync_wait(second_writer.close()).is_ok());
    EXPECT_EQ(format_outcomes(sync_wait(first_writer.close())), "AANN");
    EXPECT_THAT(log, ElementsAre("a", "b", "x"));
  }
}

TEST_F(StreamTest, NewStreamEndsTheEarlierOneAfterItsKeyWasRenamedAndDropped) {
  handler_time = 10ms;
  const ClusterKey first_key{{std::byte{1}}, "primary"};
  const ClusterKey second_key{{std::byte{2}}, "primary"};
  testing::Node& server = add_server({}, {.credentials = ClusterKey{first_key.bytes}});
  const auto open_log = [&](const ClusterKey& client_key) {
    const Session session = simulation.add_client({.credentials = client_key}).open_session(server);
    return sync_wait(open_stream(session, kStream, {.name = "log"}));
  };
  const StreamWriter first_writer = open_log(first_key);
  write_texts(first_writer, {"a", "b", "c", "d"});
  simulation.run_for(15ms);
  server.set_credentials(Credentials({first_key, second_key}));
  server.set_credentials(second_key);
  const StreamWriter second_writer = open_log(second_key);
  write_texts(second_writer, {"x"});
  EXPECT_TRUE(sync_wait(second_writer.close()).is_ok());
  simulation.run_for(100ms);
  EXPECT_THAT(log, ElementsAre("a", "b", "x"));
}

TEST_F(StreamTest, ReopeningNeedsNoRetryBudget) {
  handler_time = 4s;
  const Session session = client.open_session(add_server());
  write_texts(sync_wait(open_stream(session, kStream, {.name = "log"})), {"a", "b"});
  on_open = [](ServerCall& call) { call.refuse("busy"); };
  std::uint64_t retry_count = 0;
  do {
    retry_count = client.get_endpoint().get_statistics().calls_retried;
    EXPECT_FALSE(sync_wait(open_stream(session, kStream, {.timeout = 8ms})).is_open());
  } while (client.get_endpoint().get_statistics().calls_retried != retry_count);
  on_open = {};
  ASSERT_THAT(log, ElementsAre());
  const StreamWriter writer = sync_wait(open_stream(session, kStream, {.name = "log"}));
  EXPECT_EQ(writer.try_write(as_bytes("x")), 1U) << writer.get_progress().error_message;
}

TEST_F(StreamTest, NewStreamWaitsForTheEarlierHandlerUntilItsTimeout) {
  handler_time = 4s;
  const testing::Node& server = add_server();
  write_texts(open_writer(server, {.name = "log"}), {"a", "b"});
  simulation.run_for(10ms);
  EXPECT_EQ(open_writer(server, {.name = "log", .timeout = 100ms}).get_progress().status, Status::kTimeout);
  const StreamWriter writer = open_writer(server, {.name = "log"});
  EXPECT_EQ(writer.try_write(as_bytes("x")), 1U) << writer.get_progress().error_message;
  EXPECT_THAT(log, ElementsAre("a"));
}

TEST_F(StreamTest, OpenThatTheInterceptorRefusesDoesNotEndTheCurrentStream) {
  std::uint64_t current_epoch = 0;
  const auto check_epoch = [&current_epoch](ServerCall& call) {
    const std::uint64_t epoch = std::stoull(std::string(call.get_metadata().find("epoch").value()));
    if (epoch < current_epoch) return call.refuse("the epoch is stale", Status::kPermissionDenied);
    current_epoch = epoch;
  };
  on_open = check_epoch;
  const testing::Node& server = add_server({}, {.interceptor = check_epoch});
  const auto open_log = [&](std::string_view epoch) {
    Metadata metadata;
    metadata.set("epoch", epoch);
    return open_writer(server, {.name = "log", .metadata = metadata});
  };
  const StreamWriter writer = open_log("2");
  EXPECT_EQ(open_log("1").get_progress().status, Status::kPermissionDenied);
  write_texts(writer, {"a"});
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_THAT(log, ElementsAre("a"));
}

TEST_F(StreamTest, IdleStreamEndsIfItsProbesAreRefusedForItsTimeout) {
  for (const Status status : {Status::kPermissionDenied, Status::kUnavailable, Status::kServerOverloaded}) {
    SCOPED_TRACE(to_string(status));
    const auto is_refusing = std::make_shared<bool>(false);
    const auto refuse_call = [is_refusing, status](ServerCall& call) {
      if (*is_refusing) call.refuse("the epoch is stale", status);
    };
    const StreamWriter writer = open_writer(add_server({}, {.interceptor = refuse_call}), {.timeout = 8s});
    for (const bool refuses : {true, false, true, false}) {
      *is_refusing = refuses;
      simulation.run_for(7s);
      ASSERT_TRUE(writer.is_open());
    }
    *is_refusing = true;
    simulation.run_for(15s);
    const bool is_overload = status == Status::kServerOverloaded;
    EXPECT_EQ(writer.get_progress().is_ended, !is_overload);
    EXPECT_EQ(writer.get_progress().status, is_overload ? Status::kOk : status);
  }
}

TEST_F(StreamTest, BackloggedStreamsShareTheWorkers) {
  constexpr std::size_t kStreamCount = 3;
  constexpr std::size_t kMessageCount = 300;
  std::size_t applied_count = 0;
  testing::Node& server = simulation.add_service(
      [&](Server& started_server, Client& own_client) {
        const Session timer_session =
            own_client.open_session(started_server.get_local_address(), kUnnamedSession);
        auto apply_slowly = [&applied_count, timer_session](StreamMessage&) {
          sync_wait([](Session session) -> Task<> { co_await sleep_for(session, 10ms); }(timer_session));
          ++applied_count;
        };
        register_stream(started_server, kStream,
                        [apply_slowly](ServerCall&) { return StreamHandler(apply_slowly); },
                        {.dispatch = Dispatch::kWorkerPool});
        return nullptr;
      },
      {.worker_thread_count = 1,
       .max_queued_worker_calls = kStreamCount,
       .service_name = ServiceName::make_unnamed()});
  std::vector<StreamWriter> writers;
  while (writers.size() < kStreamCount) writers.push_back(open_writer(server, {.timeout = 1s}));
  for (const StreamWriter& writer : writers)
    write_texts(writer, std::vector(kMessageCount, std::string("a")));
  for (const StreamWriter& writer : writers) {
    const StreamProgress progress = sync_wait(writer.close());
    EXPECT_TRUE(progress.is_ok()) << progress.error_message;
  }
  EXPECT_EQ(applied_count, kStreamCount * kMessageCount);
}

TEST_F(StreamTest, StreamAndQueuedCallsShareTheTimeOfAWorker) {
  using Costs = std::pair<Duration, Duration>;
  for (const auto& [message_cost, call_cost] : {Costs(1ms, 1ms), Costs(200us, 10ms), Costs(10ms, 200us)}) {
    Duration stream_time{};
    Duration call_time{};
    testing::Node& server = simulation.add_service(
        [&, costs = Costs(message_cost, call_cost)](Server& started_server, Client& own_client) {
          const auto block_worker =
              [timer_session = own_client.open_session(started_server.get_local_address(), kUnnamedSession)](
                  Duration duration, Duration& total_time) {
                sync_wait([](Session session, Duration delay) -> Task<> {
                  co_await sleep_for(session, delay);
                }(timer_session, duration));
                total_time += duration;
              };
          const auto apply_slowly = [=, &stream_time](StreamMessage&) {
            block_worker(costs.first, stream_time);
          };
          register_stream(started_server, kStream,
                          [apply_slowly](ServerCall&) { return StreamHandler(apply_slowly); },
                          {.dispatch = Dispatch::kWorkerPool});
          const auto answer_slowly = [=, &call_time](ServerCall call) {
            block_worker(costs.second, call_time);
            call.respond(ByteView{});
          };
          started_server.register_method(kStream + 1, answer_slowly, {.dispatch = Dispatch::kWorkerPool});
          return nullptr;
        },
        {.worker_thread_count = 1, .service_name = ServiceName::make_unnamed()});
    const StreamWriter writer = open_writer(server);
    write_texts(writer, std::vector(3000, std::string("a")));
    simulation.run_for(1ms);
    const Session session = client.open_session(server, {.slot_count = 1024});
    for (int count = 0; count < 1024; ++count)
      session.call(kStream + 1, ByteView{}, {.timeout = 100s}, [](const CallResult& /*result*/) {});
    simulation.run_for(300ms);
    EXPECT_GE(stream_time, 90ms) << message_cost.count();
    EXPECT_GE(call_time, 90ms) << message_cost.count();
    server.crash();
  }
}

TEST_F(StreamTest, SlowCallsTimeOutNoLightlyLoadedStream) {
  const testing::Node& server = simulation.add_service(
      [](Server& started_server, Client& own_client) {
        const auto block_worker = [timer_session =
                                       own_client.open_session(started_server.get_local_address(),
                                                               kUnnamedSession)](Duration duration) {
          sync_wait([](Session session, Duration delay) -> Task<> { co_await sleep_for(session, delay); }(
                                                            timer_session, duration));
        };
        const auto apply_message = [=](StreamMessage&) { block_worker(1ms); };
        register_stream(started_server, kStream, [=](ServerCall&) { return StreamHandler(apply_message); },
                        {.dispatch = Dispatch::kWorkerPool});
        const auto answer_slowly = [=](ServerCall call) {
          block_worker(200ms);
          call.respond(ByteView{});
        };
        started_server.register_method(kStream + 1, answer_slowly, {.dispatch = Dispatch::kWorkerPool});
        return nullptr;
      },
      {.worker_thread_count = 1, .service_name = ServiceName::make_unnamed()});
  std::vector<StreamWriter> writers;
  while (writers.size() < 60) writers.push_back(open_writer(server));
  const auto repeat_call = [](Session session) -> Task<> {
    const CallOptions options{.timeout = 20s};
    for (int count = 0; count < 25; ++count)
      EXPECT_TRUE((co_await session.call(kStream + 1, ByteView{}, options)).is_ok());
  };
  for (int count = 0; count < 2; ++count) spawn_task(repeat_call(client.open_session(server)));
  for (int second = 0; second < 8; ++second) {
    for (const StreamWriter& writer : writers) write_texts(writer, {"a", "b", "c"});
    simulation.run_for(1s);
  }
  simulation.run_for(1s);
  for (const StreamWriter& writer : writers) {
    const StreamProgress progress = writer.get_progress();
    EXPECT_EQ(progress.confirmed_position, 24U) << progress.error_message;
  }
  simulation.run_for(10s);
}

TEST_F(StreamTest, FullClientQueueAppliesBackpressureInsteadOfBreakingTheStream) {
  constexpr std::size_t kMessageBytes = 100'000;
  const testing::Node& server = simulation.add_service(
      [](Server& started_server, Client&) {
        register_stream(started_server, kStream, [](ServerCall&) {
          return StreamHandler([](StreamMessage&) -> Task<> { co_await sleep_for(50ms); });
        });
        return nullptr;
      },
      {.service_name = ServiceName::make_unnamed()});
  const Session session = simulation.add_client({.limits = {.max_queued_bytes = 2 * kMessageBytes}})
                              .open_session(server, {.slot_count = 8});
  std::vector<StreamWriter> writers;
  while (writers.size() < 12) writers.push_back(sync_wait(open_stream(session, kStream)));
  for (const StreamWriter& writer : writers)
    write_texts(writer, std::vector(20, std::string(kMessageBytes, 'a')));
  for (const StreamWriter& writer : writers) {
    const StreamProgress progress = sync_wait(writer.close());
    EXPECT_TRUE(progress.is_ok()) << progress.error_message;
    EXPECT_EQ(progress.confirmed_position, 20U);
  }
}

TEST_F(StreamTest, WriterBacksOffIfTheServerRefusesWithQueueFull) {
  bool is_refusing = false;
  std::size_t refusal_count = 0;
  ServerOptions options;
  options.interceptor = [&](ServerCall& call) {
    if (!is_refusing) return;
    ++refusal_count;
    call.refuse("a nested call was refused", Status::kQueueFull);
  };
  const testing::Node& server = add_server({}, options);
  const StreamWriter writer = open_writer(server);
  is_refusing = true;
  write_texts(writer, {"a"});
  // An exhausted retry budget leaves each call one attempt.
  const Session session = make_retrying_session(client.open_session(server));
  for (int count = 0; count < 200; ++count) session.call(kStream, ByteView{}, {}, [](const CallResult&) {});
  simulation.run_for(3s);
  EXPECT_LT(refusal_count, 2000U);
  is_refusing = false;
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_THAT(log, ElementsAre("a"));
}

TEST_F(StreamTest, FullSessionQueueAppliesBackpressureInsteadOfBreakingTheStream) {
  handler_time = 5ms;
  const Session session = client.open_session(add_server(), {.slot_count = 4, .max_queued_calls = 2});
  const StreamWriter writer = sync_wait(open_stream(session, kStream));
  write_texts(writer, std::vector(200, std::string(100'000, 'a')));
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_TRUE(progress.is_ok()) << progress.error_message;
  EXPECT_EQ(log.size(), 200U);
  EXPECT_GT(client.get_endpoint().get_statistics().calls_failed, 0U);
}

TEST_F(StreamTest, LoneStreamKeepsItsRateWithASmallQueue) {
  simulation.set_default_link({.latency = 1ms});
  const testing::Node& server = add_server();
  const auto measure_duration = [&](const Limits& limits) {
    const Session session = simulation.add_client({.limits = limits}).open_session(server);
    const StreamWriter writer = sync_wait(open_stream(session, kStream, {.max_batch_bytes = 1024}));
    const TimePoint start_time = simulation.get_time();
    write_texts(writer, std::vector(1000, std::string(3000, 'a')));
    EXPECT_TRUE(sync_wait(writer.close()).is_ok());
    return (simulation.get_time() - start_time) / 1ms;
  };
  const auto max_milliseconds = measure_duration({}) * 3 / 2;
  EXPECT_LT(measure_duration({.max_queued_bytes = 10'000}), max_milliseconds);
  EXPECT_LT(measure_duration({.max_queued_calls = 4}), max_milliseconds);
}

TEST_F(StreamTest, SmallCallsLeaveQueueSpaceForAStream) {
  constexpr std::size_t kMessageBytes = 100'000;
  const testing::Node& server = simulation.add_service(
      [](Server& started_server, Client&) {
        register_stream(started_server, kStream,
                        [](ServerCall&) { return StreamHandler([](StreamMessage&) {}); });
        started_server.register_method(kStream + 1, [](ServerCall call) -> Task<> {
          co_await sleep_for(10ms);
          call.respond(ByteView{});
        });
        return nullptr;
      },
      {.service_name = ServiceName::make_unnamed()});
  testing::Node& caller = simulation.add_client({.limits = {.max_queued_bytes = 2 * kMessageBytes}});
  const StreamWriter writer = sync_wait(open_stream(caller.open_session(server), kStream, {.timeout = 1s}));
  const Session session = caller.open_session(server, {.slot_count = 8});
  const Buffer request = Buffer::copy_from(as_bytes(std::string(5000, 'a')));
  for (int step = 0; step < 2000; ++step) {
    for (int count = 0; count < (step == 0 ? 100 : 8); ++count)
      session.call(kStream + 1, request, {.timeout = 10s}, [](const CallResult&) {});
    if (step == 1) write_texts(writer, {std::string(kMessageBytes, 'a')});
    simulation.run_for(1ms);
  }
  EXPECT_EQ(writer.get_progress().status, Status::kOk);
  EXPECT_EQ(writer.get_progress().confirmed_position, 1U);
}

TEST_F(QueuedStreamTest, OldestMessageCountsAgainstOtherCalls) {
  queue_message();
  EXPECT_EQ(get_queued_bytes(), kRequestBytes);
  queue_call();
  EXPECT_EQ(*call_status, Status::kQueueFull);
}

TEST_F(QueuedStreamTest, OldestMessageTakesNoSpaceFromAnotherServer) {
  const Session other_session = caller.open_session(add_server());
  queue_message();
  other_session.call(kStream + 1, as_bytes(request), {},
                     [status = call_status](const CallResult& result) { *status = result.status; });
  simulation.run_for(100ms);
  EXPECT_EQ(*call_status, Status::kUnknownMethod);
}

TEST_F(QueuedStreamTest, OldestMessagesLeaveSpaceForSmallCalls) {
  queue_call();
  queue_message();
  session.call(kStream + 1, as_bytes("a"), {},
               [status = call_status](const CallResult& result) { *status = result.status; });
  EXPECT_EQ(*call_status, std::nullopt);
  EXPECT_EQ(get_queued_bytes(), 2 * kRequestBytes + 1);
}

TEST_F(StreamTest, RefusalsAtTheReorderLimitLeaveTheRetryBudget) {
  int refusal_count = 0;
  ServerOptions options;
  options.interceptor = [&](ServerCall& call) {
    if (refusal_count == 0) return;
    --refusal_count;
    call.refuse("the disk is busy", Status::kUnavailable);
  };
  simulation.set_default_link({.faults = {.loss = 0.02}});
  const StreamWriter writer = open_writer(add_server({.max_reorder_bytes = 0}, options));
  write_texts(writer, std::vector(10'000, std::string(1000, 'x')));
  ASSERT_TRUE(simulation.run_until([&] { return writer.get_progress().confirmed_position == 10'000; }, 100s));
  refusal_count = 3;
  write_texts(writer, {"a"});
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_TRUE(progress.is_ok()) << progress.error_message;
}

TEST_F(StreamTest, RefusalsAtTheReorderLimitDoNotBreakTheStream) {
  simulation.set_default_link({.faults = {.loss = 0.02}});
  for (const Duration timeout : {Duration(5s), Duration(200ms)}) {
    log.clear();
    const StreamWriter writer = open_writer(add_server({.max_reorder_bytes = 0}), {.timeout = timeout});
    write_texts(writer, std::vector(10'000, std::string(1000, 'x')));
    const StreamProgress progress = sync_wait(writer.close());
    EXPECT_TRUE(progress.is_ok()) << progress.error_message;
    EXPECT_EQ(log.size(), 10'000U);
  }
}

TEST_F(StreamTest, IdleStreamStaysOpenAndAbandonedOneIsReclaimed) {
  const testing::Node& server = add_server({.max_streams = 1, .idle_timeout = 1s});
  const StreamWriter writer = open_writer(server);
  simulation.run_for(10s);
  write_texts(writer, {"a"});
  EXPECT_EQ(sync_wait(writer.wait_for_message(0)), Execution::kExecuted);
  EXPECT_EQ(open_writer(server).get_progress().status, Status::kServerOverloaded);

  client.restart();
  EXPECT_TRUE(writer.get_progress().is_ended);
  EXPECT_EQ(writer.get_progress().status, Status::kClosed);
  EXPECT_TRUE(simulation.run_until([&] { return count_handlers() == 0; }, 2s));
  EXPECT_TRUE(open_writer(server).is_open());
}

TEST_F(StreamTest, StoppedServerStartsNoFurtherMessage) {
  const Session timer_session = client.open_session(add_server());
  const auto apply_slowly = [&](StreamMessage& message) -> Task<> {
    co_await sleep_for(timer_session, 10ms);  // Continues on another node.
    log.emplace_back(as_text(message.get_bytes()));
  };
  testing::Node& server = simulation.add_server([&](Endpoint& endpoint) {
    register_stream(endpoint, kStream, [&](ServerCall&) { return apply_slowly; });
  });
  write_texts(open_writer(server), {"a", "b", "c"});
  simulation.run_for(15ms);
  server.stop();
  simulation.run_for(1s);
  EXPECT_THAT(log, ElementsAre("a", "b"));
}

TEST_F(StreamTest, DestroyedWriterStillSendsItsMessages) {
  write_texts(open_writer(add_server()), {"a", "b"});
  EXPECT_TRUE(simulation.run_until([&] { return count_handlers() == 0; }, 1s));
  EXPECT_THAT(log, ElementsAre("a", "b"));
}

TEST_F(StreamTest, EarlyMessagesBeyondTheLimitAreRefusedAndRetried) {
  testing::Node& server = add_server({.max_reorder_bytes = 100});
  const StreamWriter writer = open_writer(server);
  write_texts(writer, {std::string(500'000, 'x'), std::string(200, 'y')});  // The second overtakes the first.
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_EQ(log.size(), 2U);
  EXPECT_GT(client.get_endpoint().get_statistics().calls_retried, 0U);
}

TEST_F(StreamTest, AppliedAndDiscardedMessagesFreeTheReorderBuffer) {
  const Session session = client.open_session(add_server({.max_reorder_bytes = 1000}));
  const Buffer message = make_message(0, 600);
  for (const bool fills_gap : {true, false, true}) {
    const StreamPosition gap = log.size();
    ASSERT_TRUE(send_stream_call(session, StreamCallKind::kOpen).is_ok());
    EXPECT_TRUE(send_stream_call(session, StreamCallKind::kMessage, gap + 1, message).is_ok());
    EXPECT_EQ(send_stream_call(session, StreamCallKind::kMessage, gap + 2, message).status,
              Status::kServerOverloaded);
    ASSERT_TRUE(!fills_gap || send_stream_call(session, StreamCallKind::kMessage, gap, message).is_ok());
    ASSERT_TRUE(send_stream_call(session, StreamCallKind::kClose).is_ok());
  }
  EXPECT_EQ(log.size(), 4U);
}

TEST_F(StreamTest, OtherCallsAreServedBetweenBufferedMessages) {
  testing::Node& server = add_server();
  on_message = [&server] { server.consume_cpu_time(1ms, 0); };
  const Session session = client.open_session(server);
  ASSERT_TRUE(send_stream_call(session, StreamCallKind::kOpen).is_ok());
  for (StreamPosition position = 1; position < 20; ++position)
    ASSERT_TRUE(send_stream_call(session, StreamCallKind::kMessage, position).is_ok());
  EXPECT_EQ(send_stream_call(session, StreamCallKind::kMessage, 0, {}, 2ms).status, Status::kTimeout);
  EXPECT_TRUE(session.call_blocking(kPingMethod, ByteView(), {.timeout = 10ms}).is_ok());
  EXPECT_TRUE(simulation.run_until([this] { return log.size() == 20; }));
}

TEST_F(StreamTest, OversizedMessageBreaksTheStreamAndNamesTheLimit) {
  const StreamWriter writer = open_writer(add_server({}, {.limits = {.max_message_bytes = 50'000}}));
  write_texts(writer, {"a", std::string(50'001, 'x'), "b"});
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_EQ(format_outcomes(progress), "ANN");
  EXPECT_EQ(progress.status, Status::kRequestTooLarge);
  EXPECT_THAT(progress.error_message, HasSubstr("50000"));
}

TEST_F(StreamTest, AcceptorSeesTheNameAndMetadataAndCanDecline) {
  on_open = [](ServerCall& call) {
    call.fail(std::string(as_text(call.request())).append(*call.get_metadata().find("epoch")), 9);
  };
  Metadata metadata;
  metadata.set("epoch", "7");
  const StreamWriter writer = open_writer(add_server(), {.name = "log", .metadata = metadata});
  EXPECT_FALSE(writer.is_open());
  const StreamProgress progress = sync_wait(writer.close());
  EXPECT_EQ(progress.status, Status::kHandlerError);
  EXPECT_EQ(progress.error_message, "log7");
  EXPECT_EQ(progress.error_code, 9U);
}

TEST_F(StreamTest, StreamStaysWithTheServerThatItsOpeningWasRedirectedTo) {
  const testing::Node& primary = add_server();
  on_open = [&, is_first = true](ServerCall& call) mutable {
    if (std::exchange(is_first, false)) call.redirect(primary.get_address());
  };
  const StreamWriter writer = open_writer(add_server());
  simulation.run_for(120s);
  write_texts(writer, {"a"});
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_THAT(log, ElementsAre("a"));
}

TEST_F(StreamTest, AcceptorThatThrowsLeavesNoStream) {
  const testing::Node& server = add_server({.max_streams = 1}, {.log = discard_log});
  on_open = [](ServerCall&) { throw std::runtime_error("no log"); };
  EXPECT_THAT(open_writer(server, {.name = "log"}).get_progress().error_message, HasSubstr("no log"));
  on_open = nullptr;
  EXPECT_TRUE(open_writer(server, {.name = "log"}).is_open());
}

TEST_F(StreamTest, ChildProcessReportsNothingAboutItsParentsMessages) {
  StreamWriter writer = open_writer(add_server());
  write_texts(writer, {"a"});
  const pid_t child = fork();
  if (child == 0) {
    EXPECT_FALSE(writer.is_open());
    EXPECT_THAT([&] { std::ignore = writer.close(); }, ThrowsMessage<Error>(HasSubstr("fork")));
    writer = {};
    _exit(HasFailure() ? 1 : 0);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_THAT(log, ElementsAre("a"));
}

TEST_F(StreamTest, MisuseFailsWithItsCause) {
  const Session session = client.open_session(add_server());
  EXPECT_THAT(session.call_blocking(kStream, as_bytes("a")).get_error_message(),
              HasSubstr("use open_stream"));
  EXPECT_THAT(sync_wait(open_stream(session, kPingMethod)).get_progress().error_message,
              HasSubstr("is not a stream"));
  EXPECT_EQ(sync_wait(open_stream(session, 99)).get_progress().status, Status::kUnknownMethod);
  EXPECT_THAT([&] { std::ignore = open_stream(session, kStream, {.window_bytes = 0}); },
              ThrowsMessage<Error>(HasSubstr("window_bytes")));
  EXPECT_THAT([] { std::ignore = StreamWriter().close(); }, ThrowsMessage<Error>(HasSubstr("empty")));
  EXPECT_FALSE(StreamProgress().is_ok());
  // A result would look as if it could reject the message.
  static_assert(!std::is_constructible_v<StreamHandler, bool (*)(StreamMessage&)>);
}

class SharedLinkTest : public StreamTest {
 protected:
  /// Each stream writes a whole window of 4 MB messages at once.
  int count_broken_streams(std::size_t stream_count, double bits_per_second, bool shares_session) {
    testing::Node& server = simulation.add_service(
        [](Server& started_server, Client&) {
          register_stream(started_server, kStream,
                          [](ServerCall&) { return StreamHandler([](StreamMessage&) {}); });
          return nullptr;
        },
        {.service_name = ServiceName::make_unnamed()});
    server.set_ingress_rate(bits_per_second);
    const Buffer message = make_message(1, 4'000'000);
    const Session session = client.open_session(server);
    std::vector<StreamWriter> writers(stream_count);
    for (StreamWriter& writer : writers)
      writer = shares_session ? sync_wait(open_stream(session, kStream)) : open_writer(server);
    for (const StreamWriter& writer : writers) {
      for (int count = 0; count < 8; ++count) EXPECT_TRUE(writer.try_write(message));
    }
    int broken_count = 0;
    for (const StreamWriter& writer : writers) broken_count += sync_wait(writer.close()).is_ok() ? 0 : 1;
    return broken_count;
  }
};

// One message takes 0.33 s on the link, and the windows of three streams take 8 s.
TEST_F(SharedLinkTest, StreamsThatShareALinkDoNotTimeOut) {
  EXPECT_EQ(count_broken_streams(4, 100e6, false), 0);
}

TEST_F(SharedLinkTest, StreamsThatShareASessionDoNotTimeOut) {
  EXPECT_EQ(count_broken_streams(6, 100e6, true), 0);
}

TEST_F(StreamTest, IdempotentSessionDoesNotRepeatAChunkAfterARestart) {
  testing::Node& server = add_server();
  const Session session =
      make_retrying_session(client.open_session(server), {.is_idempotent = [](MethodId) { return true; }});
  const StreamWriter writer = sync_wait(open_stream(session, kStream));
  handler_time = 10ms;
  write_texts(writer, {"a", "b", "c"});
  ASSERT_TRUE(simulation.run_until([this] { return !log.empty(); }, 1s));
  server.restart();
  EXPECT_EQ(format_outcomes(sync_wait(writer.wait_for_end())), "???");
}

TEST_F(StreamTest, IdleStreamOutlastsCallsThatOccupyEveryWorker) {
  const testing::Node& server = simulation.add_service(
      [](Server& started_server, Client& own_client) {
        const auto block_worker = [timer_session =
                                       own_client.open_session(started_server.get_local_address(),
                                                               kUnnamedSession)](ServerCall call) {
          sync_wait(when_all(sleep_for(timer_session, 5s)));
          call.respond(ByteView{});
        };
        started_server.register_method(kStream + 1, block_worker, Dispatch::kWorkerPool);
        register_stream(started_server, kStream, [](ServerCall&) { return [](StreamMessage&) {}; },
                        {.dispatch = Dispatch::kWorkerPool}, {.idle_timeout = 1s});
        return nullptr;
      },
      {.worker_thread_count = 1, .service_name = ServiceName::make_unnamed()});
  const StreamWriter writer = open_writer(server);
  ASSERT_TRUE(client.open_session(server).call_blocking(kStream + 1, ByteView{}, {.timeout = 10s}).is_ok());
  simulation.run_for(1s);
  write_texts(writer, {"a"});
  EXPECT_EQ(format_outcomes(sync_wait(writer.close())), "A");
}

}  // namespace
}  // namespace crpc::stream_test
