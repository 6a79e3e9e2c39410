#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class MethodMetricsTest : public SimulationTest {
 protected:
  void expect_call_count(MethodId method, Status status, std::uint64_t expected) const {
    SCOPED_TRACE(fmt::format("method {}, {}", method, to_string(status)));
    EXPECT_EQ(get_client_statistics().client_methods.find_row(method)->get_call_count(status), expected);
    EXPECT_EQ(get_server_statistics().server_methods.find_row(method)->get_call_count(status), expected);
  }
  const LatencyHistogram& get_handler_time(MethodId method) const {
    return get_server_statistics().server_methods.find_row(method)->handler_time;
  }
};

TEST_F(MethodMetricsTest, BothSidesCountEachCallOnceUnderLoss) {
  start_nodes({.limits = {.max_message_bytes = 10000}});
  server->get_endpoint().register_method(kCustom, [](ServerCall call) {
    const std::string_view action = as_text(call.request());
    if (action == "throw") throw Error("failure");
    if (action == "refuse") return call.refuse("busy");
    call.respond(as_bytes(make_payload(action == "exceed" ? 20000 : 1)));
  });
  simulation.set_default_link({.faults = {.loss = 0.1, .duplicate = 0.2}});
  const CallOptions options{.timeout = 60s};
  for (int index = 0; index < 100; ++index) {
    for (const std::size_t size : {1, 1, 1, 9999}) submit_call(kEcho, make_payload(size), options);
    for (const char* action : {"", "", "throw", "", "refuse", "exceed"})
      submit_call(kCustom, action, options);
  }
  for (const TrackedCall& call : calls) wait_for_completion(call);
  expect_call_count(kEcho, Status::kOk, 400);
  expect_call_count(kCustom, Status::kOk, 300);
  for (const Status status : {Status::kHandlerAborted, Status::kUnavailable, Status::kResponseTooLarge})
    expect_call_count(kCustom, status, 100);
}

TEST_F(MethodMetricsTest, CountsDeferredAnswersAndTheServersRefusals) {
  start_nodes({.limits = {.max_deferred_calls = 1}});
  const TrackedCall& call = start_deferred_call();
  EXPECT_EQ(run_call(kDefer, "").status, Status::kServerOverloaded);
  expect_call_count(kDefer, Status::kOk, 0);
  simulation.run_for(50ms);
  deferred_calls[0].respond(ByteView());
  wait_for_completion(call);
  expect_call_count(kDefer, Status::kOk, 1);
  expect_call_count(kDefer, Status::kServerOverloaded, 1);
  EXPECT_EQ(get_handler_time(kDefer).get_count(), 1U);
  EXPECT_EQ(get_handler_time(kDefer).get_sum() / 10ms, 5);
}

TEST_F(MethodMetricsTest, SamplesHandlerTimeAtMostOncePerMillisecond) {
  start_nodes();
  const TimePoint end_time = simulation.get_time() + 20ms;
  while (simulation.get_time() < end_time) run_call(kEcho, "");
  ASSERT_GT(execution_count, 100U);
  EXPECT_NEAR(static_cast<double>(get_handler_time(kEcho).get_count()), 20, 1);
}

TEST_F(MethodMetricsTest, UnknownMethodsAddNoServerSeries) {
  start_nodes();
  run_call(kCustom, "");
  EXPECT_EQ(get_server_statistics().server_methods.find_row(kCustom), nullptr);
  EXPECT_THAT(format_prometheus(get_client_statistics()),
              HasSubstr("\ncrpc_client_calls_total{method=\"3\",status=\"unknown_method\"} 1\n"));
}

TEST_F(MethodMetricsTest, ClientSeparatesMethodsWithTheSameLowByte) {
  start_nodes();
  for (const MethodId method : {0x0100, 0x0200, 0x0100}) run_call(method, "");
  EXPECT_EQ(get_client_statistics().client_methods.find_row(0x0100)->get_call_count(Status::kUnknownMethod),
            2U);
}

TEST_F(MethodMetricsTest, SumsSnapshotsAndEscapesNames) {
  start_nodes();
  server->get_endpoint().register_method(kCustom, [](ServerCall call) { call.refuse("", Status{200}); },
                                         {.name = "a\"\\\n"});
  run_call(kCustom, "");
  Statistics total = get_server_statistics();
  run_call(kCustom, "");
  total += get_server_statistics();
  const std::string text = format_prometheus(total);
  EXPECT_THAT(text,
              HasSubstr(R"(crpc_server_calls_total{method="3",name="a\"\\\n",status="unrecognized"} 3)"));
  EXPECT_THAT(text, HasSubstr(R"(crpc_handler_time_seconds_bucket{method="3",name="a\"\\\n",le="+Inf"} 2)"));
}

}  // namespace
}  // namespace crpc::test
