// Transfers keep a share of a server whose processor is overloaded by small calls.

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

/// The parameter is true for large requests, and false for large responses.
class TransferShare : public ControlTest, public ::testing::WithParamInterface<bool> {
 public:
  static constexpr MethodId kTransferMethod = kSizedMethod + 1;
  static constexpr double kCapacity = 1s / 205us;

  void start_server_with_transfer_method(Duration transfer_handler_time) {
    simulation.set_default_link({.faults = kStandardLoss});
    start_inline_server(200us);
    server->get_endpoint().register_method(kTransferMethod, [=, this](ServerCall call) {
      server->consume_cpu_time(transfer_handler_time, 0);
      respond_with_requested_size(call);
    });
  }

  /// The small calls keep a queue of about 100 ms.
  void overload_server(Duration transfer_handler_time = {}) {
    start_server_with_transfer_method(transfer_handler_time);
    add_open_loop_clients(200, 3 * kCapacity, {272, 272, {}});
    simulation.run_for(4s);
  }

  CallStream& add_transfers(Node& client, std::uint32_t message_bytes) {
    return workload.add_stream(
        client.open_session(*server),
        {GetParam() ? message_bytes : 32, GetParam() ? 32 : message_bytes, {}, kTransferMethod});
  }

  void expect_transfers_to_succeed(Node& client) {
    CallStream& stream = add_transfers(client, 4'000'000);
    // Until a response has shown its size, the request for it is a small call.
    while (stream.ok_count == 0 && stream.failure_count < 10) {
      stream.issue_call();
      simulation.run_for(1s);
    }
    for (int index = 0; index < 10; ++index)
      client.get_endpoint().schedule_task(index * 300ms, [&stream] { stream.issue_call(); });
    EXPECT_GT(measure_goodput(0s, 4s), 0.9 * kCapacity);
    EXPECT_GE(record_value("transfer_count", static_cast<double>(stream.ok_count)), 9);
  }
};

TEST_P(TransferShare, OnConnectionOfTheirOwn) {
  overload_server();
  expect_transfers_to_succeed(simulation.add_client());
}

TEST_P(TransferShare, OnConnectionOfOverloadingClient) {
  overload_server();
  expect_transfers_to_succeed(*last_client);
}

TEST_P(TransferShare, OnConnectionOfSaturatingClient) {
  start_server_with_transfer_method({});
  // A queue of 100 ms, in which no call is late.
  for (int index = 0; index < 60; ++index) add_client({272, 272, {}}).start_closed_loop(8);
  simulation.run_for(4s);
  expect_transfers_to_succeed(*last_client);
}

TEST_P(TransferShare, LeavesMostOfTheTimeToSmallCalls) {
  overload_server(2ms);
  for (int index = 0; index < 10; ++index)
    add_transfers(simulation.add_client(), 40'000).start_closed_loop(1);
  EXPECT_GT(measure_goodput(1s, 2s), 0.6 * kCapacity);
}

using LargeRequestShare = ControlTest;

TEST_F(LargeRequestShare, AcksDoNotWaitForTheHandlersOfOtherClients) {
  start_inline_server(40us);
  add_open_loop_clients(200, 66'000, {272, 272, {}});
  simulation.run_for(2s);
  CallStream& stream = add_client({4'000'000, 32, {}});
  stream.start_closed_loop(1);
  simulation.run_for(1s);
  EXPECT_GE(record_value("transfer_count", static_cast<double>(stream.ok_count)), 10);
}

TEST_F(LargeRequestShare, DoesNotAwaitTheTurnsOfBackloggedSessions) {
  start_inline_server(200us);
  CallStream& stream = add_client({100'000, 32, {.timeout = 200ms}});
  for (int index = 0; index < 800; ++index) {
    workload.add_stream(last_client->open_session(*server), {272, 272, {.timeout = 10s}})
        .start_closed_loop(16);
  }
  simulation.run_for(500ms);
  stream.issue_call();
  simulation.run_for(1s);
  EXPECT_EQ(stream.ok_count, 1U);
}

INSTANTIATE_TEST_SUITE_P(, TransferShare, ::testing::Bool(),
                         [](const auto& instance) { return instance.param ? "Push" : "Pull"; });

}  // namespace
}  // namespace crpc::testing
