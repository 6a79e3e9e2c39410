// A session has one set of slots and credits on a server, through whichever addresses it reaches that server.

#include "crpc/retry.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class SharedServerTest : public SimulationTest {
 public:
  static constexpr std::size_t kSlotCount = 4;

  void SetUp() override {
    start_nodes();
    options.slot_count = kSlotCount;
  }

  void submit_deferred_calls(std::size_t call_count) {
    for (std::size_t index = 0; index < call_count; ++index) submit_call(kDefer, "a", {.timeout = 30s});
    simulation.run_for(100ms);
  }

  /// Answers the oldest `call_count` deferred calls, and returns how many the servers hold afterwards.
  std::size_t answer_deferred_calls(std::size_t call_count) {
    for (; call_count > 0; --call_count) {
      deferred_calls.front().respond(ByteView());
      deferred_calls.erase(deferred_calls.begin());
    }
    simulation.run_for(100ms);
    return deferred_calls.size();
  }

  /// Returns the address of a new server that refuses every call of kCustom.
  Address add_refusing_server() {
    testing::Node& node = add_server();
    node.get_endpoint().register_method(kCustom, [](ServerCall call) { call.refuse("the disk is full"); });
    return node.get_address();
  }

  /// Returns a second address of `server`, as on a dual-stack host.
  Address add_alias() {
    const Address alias{.ip = client->get_address().ip, .port = 9000};
    drop_filter = [this, alias](RecordedDatagram datagram) {
      // The server sees the datagrams that the client sends to `alias` as coming from there.
      if (datagram.destination != alias)
        return is_first_address_down && datagram.destination == server->get_address() &&
               datagram.source != alias;
      const bool is_reply = datagram.source == server->get_address();
      if (!is_reply) client_address_ = datagram.source;
      datagram.destination = is_reply ? client_address_ : server->get_address();
      datagram.source = alias;
      inject_datagram(datagram, 10us);
      return true;
    };
    return alias;
  }

  SessionOptions options = kUnnamedSession;
  bool is_first_address_down = false;

 private:
  Address client_address_;
};

TEST_F(SharedServerTest, CallsThatAvoidedAFailingServerKeepTheirSlotsWhenTheSessionFollows) {
  const MutableServerName name({add_refusing_server(), server->get_address()});
  server->get_endpoint().register_method(kCustom, [](ServerCall call) { call.respond(ByteView()); });
  session = client->get_endpoint().open_session(name, options);
  while (!run_call(kCustom, "a").is_ok()) simulation.run_for(1ms);
  submit_deferred_calls(kSlotCount - 1);
  ASSERT_EQ(server->get_endpoint().get_statistics().deferred_calls, kSlotCount - 1);

  name.set_addresses({server->get_address()});
  simulation.run_for(100ms);
  submit_deferred_calls(20);
  EXPECT_EQ(deferred_calls.size(), kSlotCount);
  EXPECT_EQ(answer_deferred_calls(1), kSlotCount);
  EXPECT_EQ(answer_deferred_calls(kSlotCount), kSlotCount);
}

// The members of a session outlive it by one poll. AddressSanitizer detects an access to the session.
TEST_F(SharedServerTest, ServerAnswersInThePollAfterABalancedSessionIsDestroyed) {
  testing::Node& late_server = add_server();
  late_server.pause();
  options.balancing_policy = BalancingPolicy::kFewestOutstanding;
  session = client->get_endpoint().open_session(
      ServerName({server->get_address(), late_server.get_address()}), options);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  simulation.run_for(30ms);
  const std::size_t connection_count = late_server.get_endpoint().list_connections().size();
  client->get_endpoint().post_task([&] {
    session = {};
    late_server.resume();
    client->consume_cpu_time(5ms, 0);
  });
  simulation.run_for(100ms);
  EXPECT_GT(late_server.get_endpoint().list_connections().size(), connection_count);
}

TEST_F(SharedServerTest, CallsOnAFormerServerKeepTheirSlotsWhenRetriesGoThere) {
  const MutableServerName name({server->get_address()});
  server->get_endpoint().register_method(
      kCustom, [this](ServerCall call) { deferred_calls.push_back(std::move(call)); });
  session = make_retrying_session(client->get_endpoint().open_session(name, options));
  submit_deferred_calls(kSlotCount - 1);

  name.set_addresses({add_refusing_server(), server->get_address()});
  simulation.run_for(100ms);
  for (std::size_t index = 0; index < 2 * kSlotCount; ++index) submit_call(kCustom, "a", {.timeout = 30s});
  simulation.run_for(100ms);
  EXPECT_EQ(deferred_calls.size(), kSlotCount);
  EXPECT_EQ(answer_deferred_calls(kSlotCount), kSlotCount);
}

TEST_F(SharedServerTest, TwoAddressesOfOneServerShareTheSlotsOfASession) {
  constexpr std::size_t kCallCount = 30;
  const ServerName name({server->get_address(), add_alias()});
  for (const BalancingPolicy policy : {BalancingPolicy::kOrdered, BalancingPolicy::kFewestOutstanding}) {
    options.balancing_policy = policy;
    session = client->get_endpoint().open_session(name, options);
    submit_deferred_calls(kCallCount);
    for (std::size_t remaining_count = kCallCount; remaining_count > 0; --remaining_count) {
      ASSERT_EQ(deferred_calls.size(), std::min(remaining_count, kSlotCount));
      answer_deferred_calls(1);
    }
  }
  for (const TrackedCall& call : calls) EXPECT_TRUE(wait_for_completion(call).is_ok());
}

TEST_F(SharedServerTest, SecondAddressTakesTheSlotsWhenTheFirstIsDown) {
  options.balancing_policy = BalancingPolicy::kFewestOutstanding;
  session = client->get_endpoint().open_session(ServerName({server->get_address(), add_alias()}), options);
  for (int count = 0; count < 10; ++count) ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  simulation.run_for(100ms);
  is_first_address_down = true;
  run_call(kEcho, "a", {.timeout = 500ms});
  for (int count = 0; count < 10; ++count)
    EXPECT_THAT(run_call(kEcho, "a", {.timeout = 30ms}), HasResponse("a"));
}

}  // namespace
}  // namespace crpc::test
