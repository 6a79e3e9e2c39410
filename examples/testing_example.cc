// Unit tests of a service in virtual time, with a lost reply, a restart and a reused address.
#include <crpc/testing.h>
#include <gtest/gtest.h>

namespace {

constexpr crpc::MethodId kDebit = 1;

TEST(DebitServiceTest, LostReplyDebitsOnce) {
  int balance = 100;
  crpc::testing::Simulation simulation;
  crpc::testing::Node& server = simulation.add_server([&](crpc::Endpoint& endpoint) {
    endpoint.register_method(kDebit, [&](crpc::ServerCall call) {
      balance -= 10;
      call.respond(crpc::as_bytes(std::to_string(balance)));
    });
  });
  const crpc::Session session = simulation.add_client().open_session(server);

  server.drop_next_reply();
  const crpc::CallResult result = session.call_blocking(kDebit, crpc::as_bytes("account 7"));

  EXPECT_EQ(crpc::as_text(result.response()), "90");
  EXPECT_EQ(balance, 90);
}

TEST(DebitServiceTest, RestartBeforeReplyLeavesExecutionUnknown) {
  int durable_balance = 100;
  crpc::testing::Simulation simulation;
  crpc::testing::Node* server = nullptr;
  server = &simulation.add_server([&](crpc::Endpoint& endpoint) {
    endpoint.register_method(kDebit, [&](crpc::ServerCall call) {
      durable_balance -= 10;
      server->restart();  // The old process sends nothing from here on.
      call.respond(crpc::as_bytes("done"));
    });
  });
  const crpc::Session session = simulation.add_client().open_session(*server);

  const crpc::CallResult result = session.call_blocking(kDebit, crpc::as_bytes("account 7"));

  EXPECT_EQ(result.status, crpc::Status::kServerRestarted);
  EXPECT_EQ(result.execution, crpc::Execution::kUnknown);
  EXPECT_EQ(durable_balance, 90);
}

TEST(DebitServiceTest, AnotherShardAtTheSameAddressRunsNoDebit) {
  int balance = 100;
  crpc::testing::Simulation simulation;
  const auto register_methods = [&](crpc::Endpoint& endpoint) {
    endpoint.register_method(kDebit, [&](crpc::ServerCall call) {
      balance -= 10;
      call.respond(crpc::as_bytes("done"));
    });
  };
  crpc::testing::Node& server = simulation.add_server(register_methods, {.service_name = "balances/8"});
  const crpc::Session session = simulation.add_client().open_session(server, {.service_name = "balances/7"});

  const crpc::CallResult result = session.call_blocking(kDebit, crpc::as_bytes("account 7"));

  EXPECT_EQ(result.status, crpc::Status::kWrongService);
  EXPECT_EQ(result.execution, crpc::Execution::kNotExecuted);
  EXPECT_EQ(balance, 100);
}

}  // namespace
