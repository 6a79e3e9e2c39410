// When a new call passes the queued calls of its connection.

#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

/// 200 sessions have queued 4,000 calls during a pause of the server.
class OvertakingTest : public SimulationTest {
 protected:
  void SetUp() override {
    start_nodes();
    for (Session& element : sessions_) element = client->open_session(*server, {.slot_count = 256});
    server->pause();
    for (int count = 0; count < 4000; ++count) submit_next_call([this] { ++backlog_response_count_; });
    simulation.run_for(100ms);
    server->resume();
  }

  /// Returns whether the call was not queued.
  bool submit_next_call(std::function<void()> on_success = [] {}) {
    const std::uint64_t queued_count = get_client_statistics().queued_calls;
    sessions_[call_count_++ % sessions_.size()].call(
        kEcho, as_bytes(request_), {.wait_for_ready = true},
        [on_success = std::move(on_success)](const CallResult& result) {
          if (result.is_ok()) on_success();
        });
    return get_client_statistics().queued_calls == queued_count;
  }

  const std::string request_ = make_payload(256);
  std::vector<Session> sessions_{200};
  std::size_t call_count_ = 0;
  int backlog_response_count_ = 0;
};

TEST_F(OvertakingTest, NewCallsPassABacklogWithoutStarvingIt) {
  int overtaking_count = 0;
  wait_until([&] {
    while (backlog_response_count_ > 0 && get_client_statistics().queued_calls < 6000 && submit_next_call())
      ++overtaking_count;
    return backlog_response_count_ == 4000 || get_client_statistics().calls_failed > 0;
  });
  EXPECT_EQ(backlog_response_count_, 4000);
  EXPECT_GT(overtaking_count, 4000);
}

TEST_F(OvertakingTest, CallsOfCallbacksWaitBehindABacklog) {
  int callback_count = 0;
  int overtaking_count = 0;
  std::function<void()> submit_from_callback = [&] {
    if (get_client_statistics().queued_calls == 0) return;
    ++callback_count;
    overtaking_count += submit_next_call(submit_from_callback) ? 1 : 0;
  };
  wait_until([&] { return backlog_response_count_ > 0 && submit_next_call(submit_from_callback); });
  wait_until([&] { return get_client_statistics().calls_succeeded == call_count_; });
  EXPECT_GT(callback_count, 0);
  EXPECT_EQ(overtaking_count, 0);
}

}  // namespace
}  // namespace crpc::test
