// The time and the failures of queries.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class QueryTest : public ShardFixture {
 protected:
  QueryTest() {
    configure_replica = [](ListReplica& application) {
      application.machine.command_hook = application.machine.query_hook = [](Operation& operation) {
        const std::string_view input = as_text(operation.get_input());
        if (input == "allocate") throw std::bad_alloc();
        if (input != "time") return false;
        operation.set_result(as_bytes(std::to_string(operation.get_time().time_since_epoch() / 1us)));
        return true;
      };
    };
  }

  Duration read_time(MethodId method) { return std::stoll(call_method(session, method, "time")) * 1us; }
  std::uint64_t get_last_index() {
    simulation.run_for(20ms);
    return get_replica(0).get_status().last_index;
  }
};

TEST_F(QueryTest, NoLaterOperationHasAnEarlierTimeOnAPrimaryWithASlowerClock) {
  start_shard();
  for (const std::size_t index : {1, 2}) get_machine(index).set_wall_clock_offset(-10s);
  Duration time = read_time(kAppendMethod);
  // The first query finds the log's time outdated, and the second gets an entry in advance.
  for (int count = 0; count < 2; ++count) {
    simulation.run_for(1s);
    const Duration previous_time = std::exchange(time, read_time(kListMethod));
    EXPECT_NEAR((time - previous_time) / 1.0ms, 1000, 5);
  }
  get_node(0).crash();
  EXPECT_GE(read_time(kListMethod), time);
  EXPECT_GE(read_time(kAppendMethod), time);
}

TEST_F(QueryTest, ATimeIsNotRevealedBeforeItsEntryIsCommitted) {
  options.replica.data_directory = "data";
  start_shard();
  append_item("a");
  simulation.run_for(1s);
  for (const std::size_t index : {1, 2}) get_machine(index).set_disk_delay(300ms);
  const auto outcome = start_call(session, kListMethod, "time");
  simulation.run_for(25ms);
  EXPECT_EQ(*outcome, "");
  EXPECT_THAT(wait_for_outcome(outcome), ::testing::MatchesRegex("[0-9]+"));
}

TEST_F(QueryTest, ConcurrentQueriesAndCommandsGetAscendingTimes) {
  simulation.set_default_link({.latency = 2ms});
  start_shard();
  append_item("a");
  simulation.run_for(1s);
  std::vector<std::shared_ptr<std::string>> outcomes;
  for (int count = 0; count < 30; ++count) {
    outcomes.push_back(start_call(session, count % 5 == 2 ? kAppendMethod : kListMethod, "time"));
    simulation.run_for(700us);
  }
  std::vector<std::int64_t> times;
  times.reserve(outcomes.size());
  for (const auto& outcome : outcomes) times.push_back(std::stoll(wait_for_outcome(outcome)));
  EXPECT_TRUE(std::ranges::is_sorted(times));
  EXPECT_NEAR(static_cast<double>(times.back() - times.front()), 29 * 700, 2500);
}

TEST_F(QueryTest, QueriesThatReadNoTimeAreNotLogged) {
  start_shard();
  append_item("a");
  const std::uint64_t last_index = get_last_index();
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(list_items(), "a");
    EXPECT_EQ(get_last_index(), last_index);
  }
}

TEST_F(QueryTest, AQueryWithoutMemoryStopsNoReplica) {
  start_shard();
  EXPECT_THAT(call_method(session, kListMethod, "allocate"),
              HasSubstr("handler_aborted/unknown: run_query threw"));
  EXPECT_TRUE(cluster->is_healthy());
  EXPECT_EQ(get_replica(0).get_status().epoch, 1);
}

}  // namespace
}  // namespace crpc::replication::test
