// See "Limits" in journal/fair-admission.md.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/busy_log_thread_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueSlowCommandTest : public BusyLogThreadFixture {
 protected:
  void start_clients() {
    start_shard();
    for (Session& each : slow_sessions) each = open_client_session();
  }
  /// Makes 1,000 trivial calls per second.
  void run_cheap_calls(Duration duration) {
    for (int index = 0; index < duration / 1ms; ++index) {
      start_operation(session, index % 2 == 0 ? kListMethod : kAppendMethod, 0us, cheap_counts);
      simulation.run_for(1ms);
    }
  }

  std::vector<Session> slow_sessions = std::vector<Session>(20);
  const std::shared_ptr<CallCounts> slow_counts = std::make_shared<CallCounts>();
  const std::shared_ptr<CallCounts> cheap_counts = std::make_shared<CallCounts>();
};

// The burst has 2 s of work.
TEST_F(KnownIssueSlowCommandTest, CheapCallsSucceedAfterAFirstBurstOfSlowCommands) {
  start_clients();
  run_cheap_calls(100ms);
  for (const Session& each : slow_sessions) {
    for (int count = 0; count < 10; ++count) start_operation(each, kAppendMethod, 10ms, slow_counts);
  }
  run_cheap_calls(2500ms);
  simulation.run_for(1s);
  ASSERT_GT(cheap_counts->success_count, 50);
  RecordProperty("failure_count", cheap_counts->failure_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cheap_counts->failure_count, 0), "failure_count");
}

// The commands arrive at three times the capacity.
TEST_F(KnownIssueSlowCommandTest, CheapCallsSucceedBesideAnOverloadOfLongCommands) {
  start_clients();
  for (std::size_t index = 0; index < 150; ++index) {
    start_operation(slow_sessions[index % slow_sessions.size()], kAppendMethod, 100ms, slow_counts);
    run_cheap_calls(33ms);
  }
  simulation.run_for(1s);
  ASSERT_GT(slow_counts->success_count, 30);
  RecordProperty("failure_count", cheap_counts->failure_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cheap_counts->failure_count, 0), "failure_count");
}

}  // namespace
}  // namespace crpc::replication::test
