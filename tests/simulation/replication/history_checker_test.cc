#include "simulation/replication/history_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace crpc::replication::test {
namespace {

using std::chrono::milliseconds;
using ::testing::Contains;
using ::testing::HasSubstr;

/// Starts with a correct history: two commands and a query, one after another.
class HistoryCheckerTest : public ::testing::Test {
 protected:
  HistoryCheckerTest() {
    BankModel model;
    for (const BankOperation& operation : {BankOperation{1, 0, 10}, {2, 0, -4}, {3, 0, 0}}) {
      const TimePoint time(milliseconds(10 * operation.call_id));
      const BankResult result =
          operation.amount != 0 ? model.apply_command(operation) : model.run_query(operation);
      calls_.push_back({.operation = operation,
                        .submit_time = time,
                        .deadline = time + milliseconds(100),
                        .awaits_resolution = true,
                        .completions = {{.time = time + milliseconds(1), .result = result}}});
    }
    commands_ = model.get_commands();
  }

  void expect_violation(const std::string& text) const {
    EXPECT_THAT(check_history(calls_, {commands_}), Contains(HasSubstr(text)));
  }
  void set_error(std::size_t index, Status status, Execution execution) {
    calls_[index].completions = {{calls_[index].completions[0].time, status, execution}};
  }

  std::vector<CallRecord> calls_;
  std::vector<BankOperation> commands_;
};

TEST_F(HistoryCheckerTest, AcceptsCorrectHistory) { EXPECT_TRUE(check_history(calls_, {commands_}).empty()); }

TEST_F(HistoryCheckerTest, FindsRepeatedCommand) {
  commands_.push_back(commands_[0]);
  expect_violation("was applied again");
}

TEST_F(HistoryCheckerTest, FindsLostCommand) {
  commands_.pop_back();
  expect_violation("was confirmed, but is lost");
  expect_violation("has read commands that are lost");
}

TEST_F(HistoryCheckerTest, FindsFalseRefusal) {
  set_error(1, Status::kUnavailable, Execution::kNotExecuted);
  expect_violation("was applied: command 2");
}

TEST_F(HistoryCheckerTest, FindsRequestThatPrepareRefused) {
  set_error(2, Status::kHandlerError, Execution::kNotExecuted);
  expect_violation("has a damaged request");
}

TEST_F(HistoryCheckerTest, FindsStaleQuery) {
  BankModel model;
  model.apply_command(commands_[0]);
  calls_[2].completions[0].result = model.run_query(calls_[2].operation);
  expect_violation("is ordered after call 3");
}

TEST_F(HistoryCheckerTest, FindsWrongResult) {
  ++calls_[1].completions[0].result->balance;
  expect_violation("but the history gives 2 and 6");
}

TEST_F(HistoryCheckerTest, FindsMissingAndUnknownResolution) {
  set_error(1, Status::kTimeout, Execution::kUnknown);
  expect_violation("was resolved 0 times");
  calls_[1].resolutions = {{calls_[1].deadline, Status::kOutcomeUnknown, Execution::kUnknown}};
  expect_violation("has no true outcome");
}

TEST_F(HistoryCheckerTest, FindsMissingAndLateCompletion) {
  calls_[2].completions[0].time += milliseconds(200);
  expect_violation("completed after its deadline");
  calls_[2].completions.clear();
  expect_violation("completed 0 times");
}

TEST_F(HistoryCheckerTest, GapEndsOnlyWithSuccessOrWithoutWaitingCalls) {
  EXPECT_EQ(find_longest_gap(calls_, 0), milliseconds(1));
  calls_[0].completions = {{TimePoint(milliseconds(25)), Status::kTimeout, Execution::kNotExecuted}};
  calls_[1].completions[0].time = TimePoint(milliseconds(28));
  EXPECT_EQ(find_longest_gap(calls_, 0), milliseconds(18));
}

}  // namespace
}  // namespace crpc::replication::test
