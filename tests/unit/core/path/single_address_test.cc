// A list of one address has the same text, and so the same peer, as that address.

#include "crpc/retry.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using SingleAddressTest = SimulationTest;

TEST_F(SingleAddressTest, ListAndAddressWorkInEitherOrder) {
  server = &add_server();
  const std::array<ServerName, 2> names{server->get_address(),
                                        ServerName(std::vector{server->get_address()})};
  for (const BalancingPolicy policy : {BalancingPolicy::kOrdered, BalancingPolicy::kFewestOutstanding}) {
    for (const std::size_t first_index : {0, 1}) {
      client = &add_client();
      const Session first_session = client->get_endpoint().open_session(names[first_index], kUnnamedSession);
      session = make_retrying_session(client->get_endpoint().open_session(
          names[1 - first_index], {.service_name = ServiceName::make_unnamed(), .balancing_policy = policy}));
      deferred_calls.clear();
      const TrackedCall& call = start_deferred_call();
      deferred_calls.back().refuse("busy");
      wait_until([this] { return deferred_calls.size() == 2; });
      deferred_calls.back().respond(as_bytes("a"));
      EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
    }
  }
}

}  // namespace
}  // namespace crpc::test
