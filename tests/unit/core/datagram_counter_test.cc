#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using DatagramCounterTest = SimulationTest;

TEST_F(DatagramCounterTest, EachDatagramOfAClientHasOneKind) {
  start_nodes();
  connect_session();
  wait_for_completion(submit_call(kEcho, make_payload(20000, 1)));
  wait_for_completion(submit_call(kEcho, "small"));
  simulation.run_for(1s);

  const Statistics& statistics = get_client_statistics();
  EXPECT_EQ(statistics.hellos_sent, 1U);
  EXPECT_EQ(statistics.keepalives_sent, 1U);
  EXPECT_EQ(statistics.watermarks_sent, 1U);
  EXPECT_GT(statistics.bulk_datagrams_sent, 10U);
  EXPECT_EQ(statistics.datagrams_sent,
            statistics.call_datagrams_sent + statistics.bulk_datagrams_sent +
                statistics.repeat_datagrams_sent + statistics.watermarks_sent + statistics.polls_sent +
                statistics.probes_sent + statistics.keepalives_sent + statistics.hellos_sent +
                statistics.route_probes_sent + statistics.mtu_probes_sent + statistics.closes_sent);
  EXPECT_EQ(get_server_statistics().hello_answers_sent, 1U);
  EXPECT_GE(get_server_statistics().bare_acks_sent, 2U);
}

}  // namespace
}  // namespace crpc::test
