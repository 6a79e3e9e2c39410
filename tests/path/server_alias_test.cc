// One server behind two addresses of a name, as on a dual-stack host.

#include <gtest/gtest-spi.h>

#include "core/simulation_fixture.h"

namespace crpc::test {
namespace {

class KnownIssueServerAliasTest : public SimulationTest {
 public:
  static constexpr std::uint32_t kSlotCount = 4;

  /// Returns how many calls of one session the server holds at once.
  std::size_t count_concurrent_calls(BalancingPolicy policy) {
    const Address alias{.ip = client->get_address().ip, .port = 9000};
    drop_filter = [this, alias](RecordedDatagram datagram) {
      // The server sees the datagrams that the client sends to `alias` as coming from there.
      if (datagram.destination != alias) return false;
      const bool is_reply = datagram.source == server->get_address();
      if (!is_reply) client_address_ = datagram.source;
      datagram.destination = is_reply ? client_address_ : server->get_address();
      datagram.source = alias;
      inject_datagram(datagram, 10us);
      return true;
    };
    session = client->get_endpoint().open_session(
        ServerName({server->get_address(), alias}),
        {.slot_count = kSlotCount, .service_name = ServiceName::make_unnamed(), .balancing_policy = policy});
    const std::size_t previous_count = deferred_calls.size();
    for (int index = 0; index < 30; ++index) submit_call(kDefer, "a");
    simulation.run_for(100ms);
    return deferred_calls.size() - previous_count;
  }

 private:
  Address client_address_;
};

TEST_F(KnownIssueServerAliasTest, TwoAddressesOfOneServerShareTheSlotsOfASession) {
  start_nodes();
  ASSERT_EQ(count_concurrent_calls(BalancingPolicy::kOrdered), kSlotCount);
  const std::size_t call_count = count_concurrent_calls(BalancingPolicy::kFewestOutstanding);
  ASSERT_GE(call_count, kSlotCount);
  ASSERT_LE(call_count, 2 * kSlotCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call_count, kSlotCount) << "each address has its own slots",
                          "each address has its own slots");
}

}  // namespace
}  // namespace crpc::test
