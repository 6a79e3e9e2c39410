#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// An idle server whose latest answer to `client` was a refusal for overload. The client therefore waits for
/// the ack of its next batch before it sends another.
class BatchAfterRefusal : public ControlTest {
 public:
  static constexpr MethodId kDeferredMethod = kSizedMethod + 1;

  void SetUp() override {
    simulation.set_default_link({.latency = 500us});
    start_inline_server(100us);
    Endpoint& endpoint = server->get_endpoint();
    endpoint.register_method(
        kDeferredMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 400us, std::move(call)); });
    add_open_loop_clients(50, 50'000, {32, 32, {.timeout = 20ms}});
    CallStream& stream = add_client({32, 32, {.timeout = 20ms}});
    client = last_client;
    const auto is_refused = [&] {
      return stream.last_failure && stream.last_failure->status == Status::kServerOverloaded;
    };
    // The calls of a sparse flow are not refused.
    stream.start_closed_loop(16);
    ASSERT_TRUE(simulation.run_until(is_refused, 5s));
    for (CallStream& other_stream : workload.streams) other_stream.stop_calls();
    simulation.run_for(500ms);
  }

  CallStream& issue_call(MethodId method, Duration timeout) {
    CallStream& stream =
        workload.add_stream(client->open_session(*server), {32, 32, {.timeout = timeout}, method});
    stream.issue_call();
    return stream;
  }

  void expect_next_call_to_succeed() {
    const CallStream& stream = issue_call(kSizedMethod, 20ms);
    simulation.run_for(20ms);
    EXPECT_EQ(stream.ok_count, 1U);
  }

  Node* client = nullptr;
};

TEST_F(BatchAfterRefusal, DelaysNoCallIfAllOfItsCallsAreShed) {
  const CallStream& stream = issue_call(kSizedMethod, 1ms);
  client->pause();
  simulation.run_for(800us);
  client->resume();
  simulation.run_for(1ms);
  ASSERT_EQ(stream.failure_count - stream.unknown_count, 1U);
  expect_next_call_to_succeed();
}

TEST_F(BatchAfterRefusal, DelaysNoCallIfItsFirstAckIsLost) {
  int datagram_count = 0;
  simulation.set_send_filter([&](const Datagram& datagram) {
    const bool is_first_ack = datagram.source == server->get_address() && ++datagram_count == 1;
    return is_first_ack ? Verdict::kDrop : Verdict::kForward;
  });
  const CallStream& stream = issue_call(kDeferredMethod, 20ms);
  ASSERT_TRUE(simulation.run_until([&] { return stream.ok_count == 1; }, 20ms));
  ASSERT_EQ(datagram_count, 2);
  simulation.set_send_filter({});
  expect_next_call_to_succeed();
}

}  // namespace
}  // namespace crpc::testing
