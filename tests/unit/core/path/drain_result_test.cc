#include "crpc/crpc.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class DrainResultTest : public SimulationTest {
 public:
  /// Starts `service` as `server`, and a client. kEcho responds at once, and kDefer defers.
  void start_service(ServerOptions options = {}, const testing::NodeOptions& client_options = {}) {
    options.credentials = key;
    const auto register_methods = [this](Server& new_server, Client& /*client*/) {
      service = &new_server;
      service->register_method(kEcho, [](ServerCall call) { call.respond(call.request()); });
      service->register_method(kDefer,
                               [this](ServerCall call) { deferred_calls.push_back(std::move(call)); });
      service->start();
      return std::shared_ptr<void>();
    };
    options.service_name = "test";
    server = &simulation.add_service(register_methods, options, {.credentials = key});
    client = &add_client(client_options);
    session = client->open_session(*server);
  }

  /// Returns a call that the handler has answered after `client` was cut off.
  const TrackedCall& answer_partitioned_client() {
    const TrackedCall& call = start_deferred_call("", {.timeout = 60s});
    simulation.partition_nodes(*client, *server);
    deferred_calls.back().respond(as_bytes("a"));
    return call;
  }

  Server* service = nullptr;
};

TEST_F(DrainResultTest, WaitsForAResponseThatAwaitsTheMemoryOfALiveClient) {
  const std::string response = make_payload(100'000);
  start_service({}, {.limits = {.max_response_memory_bytes = 150'000}});
  const Session drained_session = session;
  testing::Node& slow_server = add_server();
  simulation.set_link(slow_server, *client, {.latency = 70ms});
  session = client->open_session(slow_server, {.slot_count = 1, .credit_count = 1});
  start_deferred_call("", {.timeout = 60s});
  deferred_calls.back().respond(as_bytes(response));
  wait_until([&] { return get_client_statistics().fragments_transferred > 0; });

  session = drained_session;
  const TrackedCall& call = start_deferred_call("", {.timeout = 60s});
  deferred_calls.back().respond(as_bytes(response));
  const TimePoint start_time = simulation.get_time();
  EXPECT_TRUE(service->drain(20s));
  EXPECT_GT(simulation.get_time() - start_time, 4s);
  service->stop();
  EXPECT_THAT(wait_for_completion(call), HasResponse(response));
}

TEST_F(DrainResultTest, IsFalseUntilASilentClientAcknowledgesItsOutcome) {
  start_service();
  const TrackedCall& call = answer_partitioned_client();
  const TimePoint start_time = simulation.get_time();
  EXPECT_FALSE(service->drain(20s));
  EXPECT_NEAR((simulation.get_time() - start_time) / 1.0s, 2, 0.05);
  EXPECT_FALSE(service->drain(20s));

  simulation.heal_partitions();
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  simulation.run_for(10ms);
  EXPECT_TRUE(service->drain(20s));
}

TEST_F(DrainResultTest, IsFalseIfTheConnectionOfAnOutcomeExpires) {
  start_service({.tuning = {.idle_timeout = 1s}});
  answer_partitioned_client();
  EXPECT_FALSE(service->drain(20s));
}

TEST_F(DrainResultTest, IsTrueIfASilentClientHasAcknowledgedEverything) {
  start_service();
  ASSERT_TRUE(run_call(kEcho, "a").is_ok());
  simulation.run_for(1s);
  client->crash();
  EXPECT_TRUE(service->drain(20s));
}

TEST_F(DrainResultTest, SilentClientDoesNotEndTheWaitOfAnotherThread) {
  start_service({.thread_count = 2});
  answer_partitioned_client();
  session = add_client().open_session(*server);
  const TrackedCall& call = start_deferred_call("", {.timeout = 60s});
  simulation.schedule_task(5s, [this] { deferred_calls.back().respond(as_bytes("b")); });
  EXPECT_FALSE(service->drain(20s));
  EXPECT_THAT(call.completions, ElementsAre(HasResponse("b")));
}

}  // namespace
}  // namespace crpc::test
