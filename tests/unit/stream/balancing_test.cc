#include "unit/stream/stream_fixture.h"

namespace crpc::stream_test {
namespace {

TEST(BalancedStreamTest, StaysWithOneServer) {
  testing::Simulation simulation;
  std::vector<int> message_counts(3);
  std::vector<Address> addresses;
  for (int& count : message_counts) {
    const auto accept_stream = [&count](ServerCall& /*call*/) -> StreamHandler {
      return {[&count](StreamMessage& /*message*/) -> Task<> {
                ++count;
                co_return;
              },
              0};
    };
    const auto start_service = [accept_stream](Server& server, Client& /*client*/) {
      register_stream(server, kStream, accept_stream);
      return nullptr;
    };
    addresses.push_back(simulation.add_service(start_service, {.service_name = "log"}).get_address());
  }
  const Session session =
      simulation.add_client({.log = discard_log})
          .get_endpoint()
          .open_session(ServerName(addresses),
                        {.service_name = "log", .balancing_policy = BalancingPolicy::kFewestOutstanding});
  const StreamWriter writer = sync_wait(open_stream(session, kStream));
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(writer.try_write(as_bytes("a")));
    simulation.run_for(1s);
  }
  EXPECT_TRUE(sync_wait(writer.close()).is_ok());
  EXPECT_EQ(message_counts, (std::vector{30, 0, 0}));
}

TEST(BalancedStreamTest, CallsLeaveTheServerOfAStreamThatIsSilentOrUnlisted) {
  for (const bool is_silent : {false, true}) {
    testing::Simulation simulation;
    std::vector<int> call_counts(2);
    std::vector<testing::Node*> servers;
    for (int& count : call_counts) {
      const auto start_service = [&count](Server& server, Client& /*client*/) {
        register_stream(server, kStream, [](ServerCall&) { return StreamHandler([](StreamMessage&) {}); });
        server.register_method(kStream + 1, [&count](ServerCall call) {
          ++count;
          call.respond(ByteView());
        });
        return nullptr;
      };
      servers.push_back(&simulation.add_service(start_service, {.service_name = "log"}));
    }
    const MutableServerName name({servers[0]->get_address(), servers[1]->get_address()});
    const Session session =
        simulation.add_client({.log = discard_log})
            .get_endpoint()
            .open_session(name, {.slot_count = 1,
                                 .service_name = "log",
                                 .balancing_policy = BalancingPolicy::kFewestOutstanding});
    const StreamWriter writer = sync_wait(open_stream(session, kStream));
    const auto run_calls = [&] {
      for (int count = 0; count < 20; ++count)
        session.call(kStream + 1, ByteView(), {}, [](const CallResult&) {});
      simulation.run_for(100ms);
    };
    run_calls();
    run_calls();
    EXPECT_GE(call_counts[0], 10);
    call_counts.assign(2, 0);
    is_silent ? servers[0]->pause() : name.set_addresses({servers[1]->get_address()});
    run_calls();
    EXPECT_EQ(call_counts, (std::vector{0, is_silent ? 19 : 20}));
  }
}

TEST(BalancedStreamTest, StreamOfABalancedSessionSharesItsSlots) {
  static constexpr std::uint32_t kSlotCount = 4;
  static constexpr MethodId kHeldMethod = kStream + 1;
  const auto count_excess_slots = [](BalancingPolicy policy) {
    testing::Simulation simulation;
    std::vector<ServerCall> held_calls;
    const auto start_service = [&held_calls](Server& server, Client& /*client*/) {
      register_stream(server, kStream, [](ServerCall&) { return StreamHandler([](StreamMessage&) {}); });
      server.register_method(kHeldMethod,
                             [&held_calls](ServerCall call) { held_calls.push_back(std::move(call)); });
      return nullptr;
    };
    testing::Node& server = simulation.add_service(start_service, {.service_name = "log"});
    testing::Node& other_server = simulation.add_service(start_service, {.service_name = "log"});
    Endpoint& client = simulation.add_client({.log = discard_log}).get_endpoint();
    const Session session =
        client.open_session(ServerName({server.get_address(), other_server.get_address()}),
                            {.slot_count = kSlotCount, .service_name = "log", .balancing_policy = policy});
    const StreamWriter writer = sync_wait(open_stream(session, kStream));
    for (std::uint32_t count = 0; count < 4 * kSlotCount; ++count)
      session.call(kHeldMethod, ByteView(), {.timeout = 60s}, [](const CallResult& /*result*/) {});
    simulation.run_for(100ms);
    const std::uint64_t held_count = held_calls.size();
    EXPECT_EQ(held_count, policy == BalancingPolicy::kOrdered ? kSlotCount : 2 * kSlotCount);
    server.pause();
    EXPECT_TRUE(writer.try_write(as_bytes("a")));
    simulation.run_for(10ms);
    return client.get_statistics().slots_in_use - held_count;
  };
  ASSERT_EQ(count_excess_slots(BalancingPolicy::kOrdered), 0U);
  const std::uint64_t excess_count = count_excess_slots(BalancingPolicy::kFewestOutstanding);
  EXPECT_EQ(excess_count, 0U);
}

}  // namespace
}  // namespace crpc::stream_test
