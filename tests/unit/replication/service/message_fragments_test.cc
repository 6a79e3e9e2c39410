#include "replication/service/message_fragments.h"

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

using detail::kFragmentBytes;

/// Returns the completed message, or "incomplete".
std::string add_fragment(detail::FragmentAssembler& assembler, const detail::FragmentHeader& header,
                         const std::string& bytes) {
  detail::ByteBuffer fragment;
  fragment.append_value(header);
  fragment.append_bytes(as_bytes(bytes));
  const std::optional<Buffer> message = assembler.add_fragment(fragment.get_view());
  return message ? std::string(as_text(message->get_view())) : "incomplete";
}

TEST(FragmentAssemblerTest, InterleavedMessagesArriveWholeInAnyOrder) {
  detail::FragmentAssembler assembler;
  const std::string first(kFragmentBytes, 'a');
  const std::string second(kFragmentBytes, 'b');
  EXPECT_EQ(add_fragment(assembler, {1, kFragmentBytes + 3, kFragmentBytes}, "end"), "incomplete");
  EXPECT_EQ(add_fragment(assembler, {2, 2 * kFragmentBytes, 0}, second), "incomplete");
  EXPECT_EQ(add_fragment(assembler, {2, 2 * kFragmentBytes, 0}, second), "incomplete");
  EXPECT_EQ(add_fragment(assembler, {1, kFragmentBytes + 3, 0}, first), first + "end");
  EXPECT_EQ(add_fragment(assembler, {2, 2 * kFragmentBytes, kFragmentBytes}, first), second + first);
}

TEST(FragmentAssemblerTest, InvalidRangesAreErrorsAndIncompleteMessagesAreBounded) {
  detail::FragmentAssembler assembler;
  EXPECT_THROW(assembler.add_fragment(as_bytes("short")), Error);
  EXPECT_THROW(add_fragment(assembler, {1, 3, 0}, "long"), Error);
  EXPECT_THROW(add_fragment(assembler, {1, 4, 1}, "odd"), Error);
  EXPECT_THROW(add_fragment(assembler, {1, 3, kFragmentBytes}, "end"), Error);
  const std::string start(kFragmentBytes, 'a');
  EXPECT_THROW(add_fragment(assembler, {1, UINT32_MAX, 0}, start), Error);
  for (std::uint64_t id = 0; id < 2000; ++id) add_fragment(assembler, {id, kFragmentBytes + 3, 0}, start);
  EXPECT_EQ(add_fragment(assembler, {1999, kFragmentBytes + 3, kFragmentBytes}, "end"), start + "end");
  EXPECT_EQ(add_fragment(assembler, {0, kFragmentBytes + 3, kFragmentBytes}, "end"), "incomplete");
}

using EntryTransportTest = ShardFixture;

TEST_F(EntryTransportTest, AShardKeepsItsRateWhenThePathToItsBackupsGetsSlower) {
  configure_replica = [](ListReplica& application) {
    application.machine.command_hook = [](Operation&) { return true; };
  };
  start_shard();
  for (const std::size_t index : {1, 2}) {
    simulation.set_link(get_node(0), get_node(index), {.latency = 100us});
    simulation.set_link(get_node(index), get_node(0), {.latency = 100us});
  }
  const std::string command(1000, 'x');
  for (int burst = 0; burst < 1000; ++burst) {  // 100 MB/s.
    for (int index = 0; index < 10; ++index)
      get_replica(0).submit_command(kAppendMethod, as_bytes(command), [](const CallResult&) {});
    simulation.run_for(100us);
  }
  const ReplicaStatistics statistics = get_replica(0).get_statistics();
  EXPECT_GT(statistics.commands_applied, 9900);
  EXPECT_LT(statistics.commit_latency.get_quantile(0.9), 1ms);
}

}  // namespace
}  // namespace crpc::replication::test
