#include <memory>

#include "crpc/sleep.h"
#include "crpc/task.h"
#include "crpc/when_all.h"
#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

class WorkerOverload : public ControlTest {
 public:
  static constexpr double kCapacity = 400;

  WorkerOverload() : ControlTest(false) {}

  void start_workers(std::size_t worker_count = 4, Duration handler_time = 10ms) {
    const auto start_service = [handler_time](Server& service, Client& client) {
      const auto handle_call =
          [handler_time,
           session = client.open_session(service.get_local_address(), kUnnamedSession)](ServerCall call) {
            sync_wait(when_all(sleep_for(session, handler_time)));
            respond_with_requested_size(call);
          };
      service.register_method(kSizedMethod, handle_call, Dispatch::kWorkerPool);
      return nullptr;
    };
    server = &simulation.add_service(
        start_service, {.worker_thread_count = worker_count, .service_name = ServiceName::make_unnamed()});
  }

  void expect_full_goodput(int client_count, double load_factor) {
    simulation.set_default_link({.faults = kStandardLoss});
    start_workers();
    add_open_loop_clients(client_count, load_factor * kCapacity, {});
    EXPECT_GT(measure_goodput(6s, 2s), 0.95 * kCapacity);
    EXPECT_LT(compute_unknown_ratio(), 0.003);
    EXPECT_LT(get_server_statistics().deferred_calls, kCapacity * load_factor / 4);
  }
};

TEST_F(WorkerOverload, ManyClientsJustAboveCapacity) { expect_full_goodput(40, 1.25); }
TEST_F(WorkerOverload, FewClientsAtTenTimesCapacity) {
  expect_full_goodput(3, 10);
  record_value("jain", workload.compute_jain_index());
  EXPECT_LT(last_client->get_endpoint().get_statistics().queued_calls, 0.6 * 10 * kCapacity / 3);
}

TEST_F(WorkerOverload, HandlerThatWouldOutlastDeadlineDoesNotStart) {
  start_workers(1, 350ms);
  CallStream& stream = add_client({});
  for (int count = 0; count < 4; ++count) stream.issue_call();
  simulation.run_for(2s);
  EXPECT_EQ(stream.ok_count, 2U);
  EXPECT_EQ(stream.unknown_count, 0U);
  EXPECT_EQ(get_server_statistics().calls_refused, 2U);
}

TEST_F(WorkerOverload, ShortTimeoutBehindLongOnesIsRefusedBeforeItsDeadline) {
  start_workers(1, 300ms);
  CallStream& long_stream = add_client({});
  const Session session = last_client->open_session(*server);
  CallStream& short_stream = workload.add_stream(session, {.options = {.timeout = 50ms}});
  long_stream.issue_call();
  simulation.run_for(10ms);
  long_stream.issue_call();
  short_stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(long_stream.ok_count, 2U);
  EXPECT_EQ(short_stream.failure_count, 1U);
  EXPECT_EQ(short_stream.unknown_count, 0U);
}

TEST_F(WorkerOverload, BurstThatFitsItsTimeoutSucceeds) {
  start_workers();
  CallStream& stream = add_client({}, {.slot_count = 300});
  for (int count = 0; count < 300; ++count) stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(stream.ok_count, 300U);
}

/// The application has a FIFO queue of its own that ignores deadlines.
class DeferredOverload : public ControlTest {
 public:
  DeferredOverload() {
    simulation.set_default_link({.faults = kStandardLoss});
    server = &simulation.add_server([this](Endpoint& endpoint) {
      endpoint.register_method(kSizedMethod, [this, &endpoint](ServerCall call) {
        idle_time_ = std::max(idle_time_, simulation.get_time()) + service_time;
        respond_after(endpoint, idle_time_ - simulation.get_time() + latency, std::move(call));
      });
    });
  }

  /// Calls take the first one after another, and the second concurrently.
  Duration service_time = 1ms;
  Duration latency = 5ms;

 private:
  TimePoint idle_time_;
};

TEST_F(DeferredOverload, ManyClientsAtThreeTimesCapacity) {
  add_open_loop_clients(100, 3000, {.options = {.timeout = 100ms}});
  EXPECT_GT(measure_goodput(3s, 5s), 950);
  EXPECT_LT(compute_unknown_ratio(), 0.01);
}

// The application's queue grows by seven timeouts per timeout until the first refusal.
TEST_F(DeferredOverload, GoodputRecoversWithinThreeTimeoutsAtEightTimesCapacity) {
  add_open_loop_clients(100, 8000, {.options = {.timeout = 100ms}});
  const double early_goodput = measure_goodput(300ms, 500ms);
  ASSERT_GT(measure_goodput(1200ms, 500ms), 900);
  EXPECT_GT(early_goodput, 500);
}

TEST_F(DeferredOverload, LoadStepOfSlowConcurrentCallsIsNotLimited) {
  service_time = 0s;
  latency = 70ms;
  add_open_loop_clients(50, 1000, {.options = {.timeout = 100ms}});
  simulation.run_for(500ms);
  add_open_loop_clients(50, 7000, {.options = {.timeout = 100ms}});
  simulation.run_for(500ms);
  EXPECT_EQ(get_server_statistics().calls_refused, 0U);
}

TEST_F(DeferredOverload, LatencyStepWithinTheTimeoutIsNotLimited) {
  service_time = 0s;
  add_open_loop_clients(50, 3000, {.options = {.timeout = 100ms}});
  simulation.run_for(500ms);
  latency = 70ms;
  simulation.run_for(500ms);
  EXPECT_EQ(get_server_statistics().calls_refused, 0U);
}

TEST_F(DeferredOverload, ClientWhoseSlotsLimitItsRate) {
  add_open_loop_clients(1, 3000, {});
  EXPECT_GT(measure_goodput(3s, 5s), 950);
  EXPECT_LT(compute_unknown_ratio(), 0.01);
}

TEST_F(DeferredOverload, CallsThatHangDoNotSustainTheLimit) {
  add_open_loop_clients(100, 3000, {.options = {.timeout = 100ms}});
  simulation.run_for(2s);
  latency = 1h;
  simulation.run_for(200ms);
  latency = 5ms;
  service_time = 0s;
  EXPECT_GT(measure_goodput(2s, 1s), 2700);
}

TEST_F(DeferredOverload, SlowCallsThatDoNotQueueAreNotLimited) {
  service_time = 0s;
  latency = 110ms;
  add_open_loop_clients(100, 1000, {.options = {.timeout = 100ms}});
  simulation.run_for(2s);
  EXPECT_GT(get_server_statistics().calls_refused, 0U);
  latency = 60ms;
  EXPECT_GT(measure_goodput(2s, 5s), 950);
}

// Their backlog stays above half of the timeout, although they do not queue.
TEST_F(DeferredOverload, LimitOfManySlowCallsEndsSoonAfterTheyFitTheirTimeout) {
  service_time = 0s;
  latency = 110ms;
  add_open_loop_clients(100, 10'000, {.options = {.timeout = 100ms}});
  simulation.run_for(200ms);
  latency = 60ms;
  EXPECT_GT(measure_goodput(600ms, 500ms), 9500);
}

TEST_F(DeferredOverload, RefusalsOfTheHandlerMakeTheClientShed) {
  Endpoint& endpoint = server->get_endpoint();
  endpoint.register_method(kSizedMethod + 1, [&endpoint](ServerCall call) {
    endpoint.schedule_task(1ms, [deferred = std::make_shared<ServerCall>(std::move(call))] {
      deferred->refuse("the queue is full", Status::kServerOverloaded);
    });
  });
  // The refusals would drain this queue within the timeout.
  CallStream& stream = add_client({.options = {}, .method = kSizedMethod + 1}, {.slot_count = 1});
  for (int count = 0; count < 800; ++count) stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(stream.failure_count, 800U);
  EXPECT_LT(get_server_statistics().handlers_run, 780U);
}

/// The parameter is true if the handler withholds its response, and false if it moves the call.
class DeferredCallShare : public ControlTest, public ::testing::WithParamInterface<bool> {};

TEST_P(DeferredCallShare, OneConnectionLeavesRoomForOthers) {
  constexpr ResponseGroupId kGroupId = 1;
  const auto register_method = [](Endpoint& endpoint) {
    endpoint.register_method(kSizedMethod, [&endpoint](ServerCall call) {
      if (GetParam() && call.try_withhold_response(kGroupId, call.request())) {
        endpoint.schedule_task(100ms, [&endpoint] { endpoint.send_withheld_responses(kGroupId); });
      } else {
        respond_after(endpoint, 100ms, std::move(call));
      }
    });
  };
  server = &simulation.add_server(register_method, {.limits = {.max_deferred_calls = 90}});
  CallStream& greedy_stream = add_client({}, {.slot_count = 200});
  CallStream& light_stream = add_client({});
  for (int round = 0; round < 2; ++round) {
    for (int count = 0; count < 200; ++count) greedy_stream.issue_call();
    workload.measure_interval(0s, 50ms);
    for (int count = 0; count < 8; ++count) light_stream.issue_call();
    simulation.run_for(2s);
    EXPECT_EQ(greedy_stream.ok_count, 80U);
    EXPECT_EQ(light_stream.ok_count, 8U);
  }
}

INSTANTIATE_TEST_SUITE_P(, DeferredCallShare, ::testing::Bool(),
                         [](const auto& instance) { return instance.param ? "Withheld" : "Moved"; });

}  // namespace
}  // namespace crpc::testing
