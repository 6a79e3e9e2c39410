// The format of entries and snapshots, and the snapshot jobs on real threads.

#include "replication/service/replicated_state.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "replication/service/checksum.h"
#include "replication/service/snapshot_job.h"
#include "unit/replication/service/list_machine.h"
#include "util/steady_clock.h"

namespace crpc::replication::test {
namespace {

using detail::ByteBuffer;
using detail::RecordKind;
using ::testing::HasSubstr;

/// A ReplicatedState with what it needs.
struct StateHolder {
  explicit StateHolder(std::uint64_t version = detail::kFirstEntryVersion) : entry_version(version) {
    for (const MethodId method : {kAppendMethod, kListMethod})
      methods.emplace(
          method, std::make_unique<detail::ReplicatedMethod>(method, PrepareCallback(), RespondCallback()));
  }

  /// Returns the kind of each result.
  std::vector<detail::ResultKind> apply_record(RecordKind kind, detail::ConnectionHandle handle,
                                               ByteView body) {
    ByteBuffer entry;
    entry.append_value(detail::EntryHeader{entry_version, 1234});
    detail::append_record(entry, kind, handle, body);
    ByteBuffer results;
    state.apply_records(state.begin_entry(entry.get_view()), results);
    std::vector<detail::ResultKind> kinds;
    for (detail::FieldReader reader(results.get_view()); !reader.is_finished();)
      kinds.push_back(detail::read_result(reader).kind);
    return kinds;
  }
  static ByteBuffer encode_command(const detail::RunHeader& run, std::string_view input,
                                   MethodId method = kAppendMethod) {
    ByteBuffer body;
    body.append_value(run);
    body.append_value(detail::OperationHeader{static_cast<std::uint32_t>(input.size()), 0, 1});
    body.append_value(std::uint64_t{method});
    body.append_bytes(as_bytes(input));
    return body;
  }
  detail::ResultKind apply_command(detail::ConnectionHandle handle, const detail::RunHeader& run,
                                   std::string_view input, MethodId method = kAppendMethod) {
    return apply_record(RecordKind::kCalls, handle, encode_command(run, input, method).get_view()).at(0);
  }
  void open_connection() { apply_record(RecordKind::kOpen, 0, detail::SecretDigest{}); }

  std::string write_snapshot() {
    detail::join_snapshot_job(context);
    const auto source = detail::start_snapshot_source(context);
    for (std::string bytes;; std::this_thread::yield()) {
      const std::optional<detail::SnapshotChunk> chunk = source->take_chunk();
      if (chunk) bytes += as_text(chunk->data.bytes);
      if (chunk && chunk->is_last) return bytes;
    }
  }
  /// Returns the failure, or an empty string.
  std::string read_snapshot(std::string_view bytes, std::size_t chunk_bytes = 100'000) {
    detail::join_snapshot_job(context);
    failure = {};
    std::future<std::string> future = failure.get_future();
    const auto sink = detail::start_snapshot_sink(context);
    for (bool is_last = false; future.wait_for(Duration::zero()) != std::future_status::ready;
         std::this_thread::yield()) {
      if (sink->is_finished()) return "";
      const std::string_view chunk = bytes.substr(0, chunk_bytes);
      if (is_last || !sink->offer_chunk({{{}, as_bytes(chunk)}, chunk.size() == bytes.size()})) continue;
      bytes.remove_prefix(chunk.size());
      is_last = bytes.empty();
    }
    return future.get();
  }

  std::uint64_t entry_version;
  detail::MethodRegistry methods;
  ListMachine machine;
  ReplicaStatistics statistics;
  detail::ReplicatedState state{machine, methods, statistics};
  std::promise<std::string> failure;
  detail::SnapshotContext context{
      state, statistics, true, {}, [] {}, [this](const std::string& reason) { failure.set_value(reason); },
      {}};
};

std::string make_small_snapshot() {
  StateHolder holder;
  holder.open_connection();
  holder.apply_command(1, {5, 3}, "abc");
  holder.apply_record(RecordKind::kResolve, 1, detail::SecretDigest{});
  return holder.write_snapshot();
}

// Data directories hold both, so a change of these values needs new versions and code that reads the old
// ones.
TEST(ReplicatedStateTest, TheFormatOfVersion1IsFixed) {
  const std::string snapshot = make_small_snapshot();
  EXPECT_EQ(snapshot.size(), 268);
  EXPECT_EQ(detail::extend_checksum(0, as_bytes(snapshot).first(snapshot.size() - 16)),
            10255236980166308180U);
}

// A primary applies an entry batch by batch, and a backup at once.
TEST(ReplicatedStateTest, TheChecksumCoversOnlyTheResultsOfCommandsHoweverAnEntryIsDivided) {
  ByteBuffer entry;
  entry.append_value(detail::EntryHeader{detail::kFirstEntryVersion, 1234});
  StateHolder whole;
  StateHolder divided;
  for (StateHolder* holder : {&whole, &divided}) {
    holder->machine.command_hook = [holder, &whole](Operation& command) {
      if (as_text(command.get_input()) != "decline") return false;
      command.decline(holder == &whole ? "one message" : "a different message");
      return true;
    };
  }
  for (const std::string_view input : {"a", "decline", "b", "c"}) {
    const ByteBuffer body = StateHolder::encode_command({}, input);
    detail::append_record(entry, RecordKind::kCalls, detail::kNoConnection, body.get_view());
    if (input == "a") detail::append_record(entry, RecordKind::kOpen, 0, detail::SecretDigest{});
    if (input == "b") detail::append_record(entry, RecordKind::kCalls, 99, body.get_view());
    const std::uint64_t previous_checksum = divided.state.get_checksum();
    divided.apply_command(detail::kNoConnection, {}, input);
    EXPECT_NE(divided.state.get_checksum(), previous_checksum);
  }
  ByteBuffer results;
  whole.state.apply_records(whole.state.begin_entry(entry.get_view()), results);
  EXPECT_EQ(whole.state.get_checksum(), divided.state.get_checksum());
}

TEST(ReplicatedStateTest, ASnapshotRestoresEverythingInAnyChunks) {
  const std::string snapshot = make_small_snapshot();
  for (const std::size_t chunk_bytes : {1, 7, 4096}) {
    StateHolder holder;
    holder.open_connection();
    holder.open_connection();
    holder.apply_command(2, {}, "replaced");
    ASSERT_EQ(holder.read_snapshot(snapshot, chunk_bytes), "");
    EXPECT_EQ(holder.write_snapshot(), snapshot);
    EXPECT_EQ(holder.machine.join_items(), "abc");
    EXPECT_EQ(holder.apply_command(1, {6, 3}, "late"), detail::ResultKind::kRejection);
    EXPECT_EQ(holder.state.get_time().time_since_epoch().count(), 1234);
  }
}

TEST(ReplicatedStateTest, ALargeSnapshotStreamsThroughAFewChunks) {
  StateHolder source;
  for (char letter = 'a'; letter < 'u'; ++letter) source.machine.items.emplace_back(1'000'003, letter);
  {
    const auto abandoned = detail::start_snapshot_source(source.context);
    while (!abandoned->take_chunk()) std::this_thread::yield();
    EXPECT_TRUE(source.context.is_state_lent);
  }
  detail::join_snapshot_job(source.context);
  EXPECT_FALSE(source.context.is_state_lent);
  EXPECT_LT(source.statistics.snapshot_bytes_written, 12 << 20);
  StateHolder recipient;
  ASSERT_EQ(recipient.read_snapshot(source.write_snapshot()), "");
  EXPECT_TRUE(recipient.machine.items == source.machine.items);
}

TEST(ReplicatedStateTest, EveryDamagedSnapshotIsRefused) {
  const std::string snapshot = make_small_snapshot();
  StateHolder holder;
  for (std::size_t index = 0; index < snapshot.size(); ++index) {
    std::string damaged = snapshot;
    damaged[index] ^= 1;
    EXPECT_NE(holder.read_snapshot(damaged), "") << index;
    EXPECT_NE(holder.read_snapshot(snapshot.substr(0, index)), "") << index;
  }
  EXPECT_THAT(holder.read_snapshot(snapshot + "x"), HasSubstr("did not read exactly"));
  std::string later_version = snapshot;
  later_version[16] = 3;
  EXPECT_THAT(holder.read_snapshot(later_version),
              HasSubstr("format version 3, but this release reads only versions 1 to 2"));
}

TEST(ReplicatedStateTest, AnEntryOfALaterFormatIsAnError) {
  StateHolder holder;
  const detail::EntryHeader header{3, 0};
  EXPECT_THAT([&] { holder.state.begin_entry(std::as_bytes(std::span(&header, 1))); },
              ::testing::ThrowsMessage<Error>(HasSubstr("format version 3")));
  EXPECT_THROW(holder.apply_record(RecordKind{99}, 0, {}), Error);
  EXPECT_THROW(holder.apply_record(RecordKind::kCalls, 0, as_bytes("short")), Error);
}

void expect_record_limit(std::uint64_t entry_version, std::uint64_t expected_count) {
  StateHolder holder(entry_version);
  holder.machine.command_hook = [](Operation&) { return true; };
  holder.open_connection();
  holder.open_connection();
  const std::string input(std::size_t{4} << 20, 'x');
  std::uint64_t sequence = 0;
  while (holder.apply_command(1, {sequence, 0}, input) == detail::ResultKind::kSuccess)
    ASSERT_LT(++sequence, 100);
  EXPECT_EQ(sequence, expected_count);
  EXPECT_EQ(holder.apply_command(2, {0, 0}, "other connection"), detail::ResultKind::kSuccess);
  EXPECT_EQ(holder.apply_command(1, {sequence + 1, sequence + 1}, "acknowledging"),
            detail::ResultKind::kSuccess);
  EXPECT_LT(holder.state.get_record_bytes(), 200);
}

TEST(ReplicatedStateTest, UnacknowledgedRecordsAreBounded) {
  expect_record_limit(detail::kFirstEntryVersion, 64);
  expect_record_limit(detail::kMaxEntryVersion, 48);
}

constexpr std::size_t kMaxRecordBytes = detail::ReplicatedState::kMaxRecordBytes;
constexpr std::size_t kLargeResultBytes = std::size_t{8} << 20;

/// Returns the body of a run of `command_count` commands with the same `input`.
ByteBuffer encode_run(const detail::RunHeader& run, std::uint16_t command_count, std::string_view input) {
  ByteBuffer body = StateHolder::encode_command(run, input);
  for (std::uint16_t index = 1; index < command_count; ++index) {
    body.append_value(detail::OperationHeader{static_cast<std::uint32_t>(input.size()), index, 0});
    body.append_bytes(as_bytes(input));
  }
  return body;
}

bool set_large_result(Operation& command) {
  std::ranges::fill(command.allocate_result(kLargeResultBytes), std::byte{1});
  return true;
}

TEST(ReplicatedStateTest, RecordsExceedTheirLimitByAtMostOneCommand) {
  StateHolder holder(detail::kMaxEntryVersion);
  holder.machine.command_hook = set_large_result;
  std::size_t applied_count = 0;
  for (detail::ConnectionHandle handle = 1; handle <= 20; ++handle) {
    holder.open_connection();
    const auto kinds = holder.apply_record(RecordKind::kCalls, handle, encode_run({}, 4, "x").get_view());
    ASSERT_EQ(kinds.size(), 4);
    EXPECT_TRUE(std::ranges::is_sorted(kinds));
    applied_count += std::ranges::count(kinds, detail::ResultKind::kSuccess);
    ASSERT_LT(holder.state.get_record_bytes(), kMaxRecordBytes + kLargeResultBytes);
  }
  EXPECT_EQ(applied_count, detail::ReplicatedState::kLargeResultRecordBytes / kLargeResultBytes);
  EXPECT_EQ(holder.statistics.commands_applied, applied_count);
  EXPECT_EQ(holder.apply_command(20, {4, 4}, "x"), detail::ResultKind::kRejection);
  const detail::RunHeader acknowledgement{4, 4};
  holder.apply_record(RecordKind::kCalls, 1, std::as_bytes(std::span(&acknowledgement, 1)));
  EXPECT_EQ(holder.apply_command(20, {5, 5}, "x"), detail::ResultKind::kSuccess);
}

TEST(ReplicatedStateTest, SmallCommandsOfManyConnectionsStopAtTheLimit) {
  StateHolder holder(detail::kMaxEntryVersion);
  holder.machine.command_hook = [](Operation& /*command*/) { return true; };
  const std::string input(60 << 10, 'x');
  for (detail::ConnectionHandle handle = 1; handle <= kMaxRecordBytes / input.size() + 10; ++handle) {
    holder.open_connection();
    holder.apply_command(handle, {}, input);
  }
  EXPECT_GT(holder.state.get_record_bytes(), kMaxRecordBytes);
  EXPECT_LT(holder.state.get_record_bytes(), kMaxRecordBytes + (64 << 10));
}

TEST(ReplicatedStateTest, LargeCommandsOfManyConnectionsLeaveRoomForSmallOnes) {
  StateHolder holder(detail::kMaxEntryVersion);
  holder.machine.command_hook = [](Operation& /*command*/) { return true; };
  const std::string input(7 << 20, 'x');
  for (detail::ConnectionHandle handle = 1; handle <= 40; ++handle) {
    holder.open_connection();
    holder.apply_command(handle, {}, input);
  }
  EXPECT_LT(holder.state.get_record_bytes(), detail::ReplicatedState::kSharedRecordBytes + input.size());
  EXPECT_EQ(holder.apply_command(40, {1, 1}, "x"), detail::ResultKind::kSuccess);
}

TEST(ReplicatedStateTest, LargeResultsOfManyConnectionsLeaveRoomForOtherMethodsAlsoAfterASnapshot) {
  StateHolder holder(detail::kMaxEntryVersion);
  holder.machine.command_hook = set_large_result;
  for (detail::ConnectionHandle handle = 1; handle <= 40; ++handle) {
    holder.open_connection();
    holder.apply_command(handle, {}, "x");
  }
  StateHolder recipient(detail::kMaxEntryVersion);
  ASSERT_EQ(recipient.read_snapshot(holder.write_snapshot()), "");
  for (StateHolder* replica : {&holder, &recipient}) {
    replica->machine.command_hook = [](Operation& /*command*/) { return true; };
    EXPECT_EQ(replica->apply_command(40, {1, 1}, "x"), detail::ResultKind::kRejection);
    EXPECT_EQ(replica->apply_command(40, {2, 2}, "x", kListMethod), detail::ResultKind::kSuccess);
    replica->apply_record(RecordKind::kExpire, 1, {});
    EXPECT_EQ(replica->apply_command(40, {3, 3}, "x"), detail::ResultKind::kSuccess);
  }
}

TEST(ReplicatedStateTest, TheEntryVersionRisesOnlyWhileTheReserveIsFree) {
  StateHolder holder;
  holder.machine.command_hook = set_large_result;
  holder.open_connection();
  holder.apply_record(RecordKind::kCalls, 1, encode_run({}, 25, "x").get_view());
  EXPECT_EQ(holder.state.select_entry_version(detail::kMaxEntryVersion), detail::kFirstEntryVersion);
  holder.apply_record(RecordKind::kExpire, 1, {});
  EXPECT_EQ(holder.state.select_entry_version(detail::kMaxEntryVersion), detail::kMaxEntryVersion);
}

TEST(ReplicatedStateTest, TheResultsOfARunWithoutAConnectionAreBounded) {
  StateHolder holder(detail::kMaxEntryVersion);
  holder.machine.command_hook = set_large_result;
  const auto kinds = holder.apply_record(RecordKind::kCalls, detail::kNoConnection,
                                         encode_run(detail::kRegisteredRun, 30, "x").get_view());
  EXPECT_EQ(std::ranges::count(kinds, detail::ResultKind::kSuccess), 24);
  EXPECT_EQ(std::ranges::count(kinds, detail::ResultKind::kRejection), 6);
}

TEST(ReplicatedStateTest, TheWordingOfAnErrorDecidesNoRejection) {
  const auto list_result_kinds = [](const std::string& message, const std::string& snapshot_message) {
    StateHolder holder(detail::kMaxEntryVersion);
    std::string current_message = snapshot_message;
    holder.machine.command_hook = [&](Operation& command) {
      if (command.get_input().empty()) return set_large_result(command);
      command.decline(current_message);
      return true;
    };
    for (int count = 0; count < 2; ++count) holder.open_connection();
    holder.apply_record(RecordKind::kCalls, 2, encode_run({0, 0}, 50, "x").get_view());
    EXPECT_EQ(holder.read_snapshot(holder.write_snapshot()), "");
    current_message = message;
    for (std::uint64_t sequence = 0; sequence < 25; ++sequence) holder.apply_command(1, {sequence, 0}, "");
    auto kinds = holder.apply_record(RecordKind::kCalls, 2, encode_run({50, 0}, 5000, "x").get_view());
    for (const auto kind :
         holder.apply_record(RecordKind::kCalls, 2, encode_run({5050, 50}, 5000, "x").get_view()))
      kinds.push_back(kind);
    return std::pair(std::ranges::count(kinds, detail::ResultKind::kDecline), holder.state.get_checksum());
  };
  const auto expected = list_result_kinds("short", "short");
  EXPECT_GT(expected.first, 100);
  EXPECT_LT(expected.first, 5000);
  EXPECT_EQ(list_result_kinds(std::string(1000, 'x'), "a message of another release"), expected);
}

TEST(ReplicatedStateTest, ASnapshotKeepsTheEntryVersion) {
  StateHolder source(detail::kMaxEntryVersion);
  source.open_connection();
  StateHolder recipient;
  ASSERT_EQ(recipient.read_snapshot(source.write_snapshot()), "");
  EXPECT_EQ(recipient.state.get_entry_version(), detail::kMaxEntryVersion);
  ASSERT_EQ(recipient.read_snapshot(make_small_snapshot()), "");
  EXPECT_EQ(recipient.state.get_entry_version(), detail::kFirstEntryVersion);
}

TEST(ReplicatedStateTest, AnOversizedResultIsAnAbortInsteadOfAnAllocation) {
  StateHolder holder(detail::kMaxEntryVersion);
  holder.machine.command_hook = [](Operation& command) {
    return !command.allocate_result(1ULL << 60).empty();
  };
  EXPECT_EQ(holder.apply_command(detail::kNoConnection, {}, ""), detail::ResultKind::kAbort);
}

// A large allowance for the earlier findings stands for a result of almost 1 GiB.
TEST(ReplicatedStateTest, ARecordThatCouldOverflowTheResultOfAResolutionIsReportedAsTooLarge) {
  const ByteBuffer body = StateHolder::encode_command({}, "input");
  ByteBuffer results;
  detail::append_result(results, {detail::ResultKind::kSuccess, as_bytes("result")});
  detail::CompletionRecords records;
  records.store_run(0, 1, body.get_view().subspan(sizeof(detail::RunHeader)), results.get_view(), false);
  const detail::ResolutionRequest request{0, kAppendMethod};
  ByteBuffer findings;
  records.append_findings({&request, 1}, detail::ResultHeader::kMaxPayloadBytes / 2, findings);
  ASSERT_EQ(findings.size(), sizeof(detail::Finding));
  EXPECT_EQ(detail::FieldReader(findings.get_view()).read_value<detail::Finding>(),
            detail::Finding::kTooLarge);
}

TEST(ReplicatedStateTest, AnUnregisteredMethodIsAnErrorUnlessThePrimaryHadNotRegisteredItEither) {
  StateHolder holder;
  holder.methods.clear();
  holder.open_connection();
  EXPECT_EQ(holder.apply_command(detail::kNoConnection, detail::kUnregisteredRun, "a"),
            detail::ResultKind::kSuccess);
  EXPECT_THROW(holder.apply_command(detail::kNoConnection, detail::kRegisteredRun, "b"), Error);
  EXPECT_THROW(holder.apply_command(1, {}, "c"), Error);
  EXPECT_EQ(holder.machine.join_items(), "a");
}

TEST(QueryInputTest, FinishedQueryIsNotPublishedAsRunning) {
  StateHolder holder;
  const ByteBuffer body = StateHolder::encode_command({}, "input", kListMethod);
  ByteBuffer results;
  std::atomic<const std::byte*> latest_input{nullptr};
  const crpc::detail::SteadyClock clock;
  holder.state.run_queries(body.get_view().subspan(sizeof(detail::RunHeader)), {}, {clock}, results,
                           latest_input);
  ASSERT_GT(results.size(), 0U);
  EXPECT_EQ(latest_input.load(), nullptr);
}

}  // namespace
}  // namespace crpc::replication::test
