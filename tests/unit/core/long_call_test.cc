// A long or hung call ends no connection that other calls still need.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class LongCallTest : public SimulationTest {
 public:
  static constexpr Duration kGiveUpTimeout = 400ms;

  /// Keeps 256 calls in flight on a path with jitter, so that every round trip has a gap.
  void start_reordered_load() {
    simulation.set_send_filter({});
    simulation.set_default_link({.latency = 1ms, .faults = FaultOptions::parse("jitter-us=500")});
    busy_session_ = client->open_session(*server, {.slot_count = 256});
    for (int count = 0; count < 256; ++count) issue_echo_call();
  }
  void TearDown() override {
    is_stopped_ = true;
    SimulationTest::TearDown();
  }

  std::size_t failure_count = 0;

 private:
  void issue_echo_call() {
    busy_session_.call(kEcho, as_bytes(request_), {}, [this](const CallResult& result) {
      failure_count += result.is_ok() ? 0 : 1;
      if (!is_stopped_) issue_echo_call();
    });
  }

  const std::string request_ = make_payload(512);
  Session busy_session_;
  bool is_stopped_ = false;
};

TEST_F(LongCallTest, ReorderingOnABusyConnectionIsNoStall) {
  start_nodes({}, {.tuning = {.give_up_timeout = kGiveUpTimeout}});
  const TrackedCall& call = start_deferred_call("", {.timeout = 1h});
  start_reordered_load();
  simulation.run_for(2500ms);
  EXPECT_EQ(get_client_statistics().connections_lost, 0U);
  EXPECT_EQ(failure_count, 0U);
  deferred_calls.at(0).respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(LongCallTest, HungHandlerIsDetectedDespiteReordering) {
  start_nodes({}, {.tuning = {.give_up_timeout = kGiveUpTimeout}});
  const TrackedCall& call = start_deferred_call("", {.timeout = 10ms});
  start_reordered_load();
  simulation.run_for(2 * kGiveUpTimeout);
  EXPECT_THAT(call.resolutions,
              ElementsAre(HasError(Status::kSessionReset, Execution::kUnknown, "a handler did not answer")));
  EXPECT_EQ(failure_count, 0U);
}

TEST_F(LongCallTest, UndeliverableOutcomeEndsTheConnection) {
  start_nodes({}, {.tuning = {.give_up_timeout = 2s}});
  const TrackedCall& call = start_deferred_call("", {.timeout = 1h});
  simulation.run_for(10ms);
  drop_filter = [](const RecordedDatagram& datagram) {
    return datagram.get_type() == DatagramType::kServerData && datagram.bytes.size() > 400;
  };
  deferred_calls.at(0).respond(as_bytes(make_payload(400)));
  const TimePoint start_time = simulation.get_time();
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kSessionReset, Execution::kUnknown, "no progress"));
  EXPECT_LT(simulation.get_time() - start_time, 10s);
}

TEST_F(LongCallTest, HungHandlerSparesTheResolutionOfALaterCall) {
  start_nodes({}, {.tuning = {.give_up_timeout = 2s}});
  const TrackedCall& hung_call = start_deferred_call("", {.timeout = 10ms});
  simulation.run_for(1800ms);
  session = client->open_session(*server);
  const TrackedCall& slow_call = start_deferred_call("", {.timeout = 10ms});
  simulation.run_for(1500ms);
  deferred_calls.at(1).respond(as_bytes("a"));
  EXPECT_THAT(wait_for_resolution(slow_call), HasResponse("a"));
  simulation.run_for(1ms);
  EXPECT_THAT(hung_call.resolutions, ElementsAre(HasError(Status::kSessionReset, Execution::kUnknown, "")));
}

}  // namespace
}  // namespace crpc::test
