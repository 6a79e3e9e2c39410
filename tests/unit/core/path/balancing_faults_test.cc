// Sessions with several addresses under random faults. TearDown checks that each call completes once.

#include <map>

#include "crpc/retry.h"
#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

class BalancingFaultTest : public SimulationTest, public ::testing::WithParamInterface<unsigned> {
 public:
  static constexpr std::size_t kServerCount = 4;

  void SetUp() override {
    for (std::size_t index = 0; index < kServerCount; ++index) {
      servers.push_back(&add_server());
      register_handler(index);
    }
    client = &add_client({.limits = {.max_queued_calls = 60}});
    name.emplace(draw_addresses());
    for (Session& element : sessions) element = open_random_session();
  }

  std::size_t draw_index(std::size_t count) { return random() % count; }

  void register_handler(std::size_t index) {
    servers[index]->get_endpoint().register_method(kCustom, [this, index](ServerCall call) {
      if (is_refusing[index]) return call.refuse("the disk is full");
      ++execution_counts[std::string(as_text(call.request()))];
      call.respond(call.request());
    });
  }

  std::vector<Address> draw_addresses() {
    std::vector<Address> addresses(1 + draw_index(kServerCount));
    for (Address& address : addresses) address = servers[draw_index(kServerCount)]->get_address();
    return addresses;
  }

  Session open_random_session() {
    const Session plain_session = client->get_endpoint().open_session(
        *name, {.slot_count = 4,
                .max_queued_calls = 20,
                .service_name = ServiceName::make_unnamed(),
                .balancing_policy = static_cast<BalancingPolicy>(draw_index(2))});
    return draw_index(2) == 0 ? plain_session : make_retrying_session(plain_session);
  }

  void restart_server(std::size_t index) {
    servers[index]->restart();
    register_handler(index);
    is_running[index] = true;
    is_refusing[index] = false;
  }

  void inject_fault() {
    const std::size_t index = draw_index(kServerCount);
    Session& target = sessions[draw_index(sessions.size())];
    switch (draw_index(8)) {
      case 0:
        is_running[index] = false;
        return servers[index]->crash();
      case 1:
        if (is_running[index]) servers[index]->get_endpoint().start_drain();
        return;
      case 2:
        is_refusing[index] = true;
        return;
      case 3:
        return name->set_addresses(draw_addresses());
      case 4:
        target.close();
        [[fallthrough]];
      case 5:
        target = open_random_session();
        return;
      default:
        return restart_server(index);
    }
  }

  std::mt19937 random{GetParam()};
  std::vector<testing::Node*> servers;
  std::vector<bool> is_running = std::vector(kServerCount, true);
  std::vector<bool> is_refusing = std::vector(kServerCount, false);
  std::optional<MutableServerName> name;
  std::vector<Session> sessions = std::vector<Session>(3);
  std::map<std::string, int> execution_counts;
};

INSTANTIATE_TEST_SUITE_P(Seeds, BalancingFaultTest, ::testing::Range(0U, 10U));

TEST_P(BalancingFaultTest, EveryOutcomeIsTrueAndNothingRemains) {
  simulation.set_default_link({.faults = {.loss = 0.02}});
  std::vector<std::string> requests;
  for (std::size_t index = 0; index < 4000; ++index) {
    session = sessions[draw_index(sessions.size())];
    requests.push_back(std::to_string(index) + std::string(draw_index(20) == 0 ? 5000 : 0, 'a'));
    const CallId id =
        submit_call(kCustom, requests.back(),
                    {.timeout = 1ms * (1 + draw_index(500)), .wait_for_ready = draw_index(2) == 0})
            .id;
    if (draw_index(4) != 0) simulation.run_for(1us * draw_index(4000));
    if (draw_index(50) == 0) session.cancel(id);
    if (draw_index(100) == 0) inject_fault();
  }
  for (std::size_t index = 0; index < kServerCount; ++index) restart_server(index);
  simulation.run_for(3s);
  for (std::size_t index = 0; index < requests.size(); ++index) {
    ASSERT_EQ(calls[index].completions.size(), 1U);
    const CallResult& result = calls[index].completions.front();
    const int count = execution_counts[requests[index]];
    ASSERT_LE(count, result.execution == Execution::kNotExecuted ? 0 : 1) << result;
    if (result.is_ok()) {
      ASSERT_THAT(result, HasResponse(requests[index]));
    }
  }
  for (const Session& element : sessions) {
    session = element;
    // An idle connection learns of a restart from its next call.
    for (std::size_t count = 0; count < 4 * kServerCount; ++count) run_call(kEcho, "a");
    EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  }
  session = Session();
  sessions.clear();
  simulation.run_for(60s);
  EXPECT_EQ(get_client_statistics().client_sessions, 0U);
  EXPECT_EQ(get_client_statistics().client_connections, 0U);
}

}  // namespace
}  // namespace crpc::test
