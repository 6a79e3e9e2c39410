#include <fcntl.h>
#include <sys/file.h>

#include "payments/journal.h"
#include "process/payments/payments_deployment.h"
#include "unit/replication/storage/storage_fixture.h"
#include "util/file_descriptor.h"

namespace payments {
namespace {

using crpc::test::read_whole_file;
using crpc::test::throws_error;
using crpc::test::write_whole_file;

/// journals/README.md has the history of each set.
ImportOptions list_journals(const std::string& set,
                            std::vector<std::string> names = {"shard0", "shard1", "shard2"}) {
  const std::string directory = PAYMENTS_JOURNALS + set + "/";
  for (std::string& name : names) name.insert(0, directory);
  return {names, std::filesystem::exists(directory + "receipts") ? directory + "receipts" : "",
          /*assumes_current=*/true};
}

/// Returns each shard's total once the pending transfers have had time to finish.
Deployment::Balances read_final_balances(Deployment& deployment) {
  deployment.simulation.run_for(std::chrono::seconds(3));
  return deployment.read_balances();
}

class PaymentsImportTest : public ::testing::TestWithParam<std::string> {};

TEST_P(PaymentsImportTest, KeepsBalancesResultsAndPendingTransfers) {
  // With six shards, each account has its own.
  Deployment deployment(1, 6, merge_journals(list_journals(GetParam())));
  const std::int64_t later_amount = GetParam() == "upgraded" ? 11 : 0;
  const Deployment::Balances expected_balances{-210 + later_amount, 261, -95, -30, -6, 80 - later_amount};
  EXPECT_EQ(read_final_balances(deployment), expected_balances);
  EXPECT_TRUE(deployment.run_transfer(make_transfer(1, 0, 1, 250)).is_ok());
  EXPECT_TRUE(deployment.run_transfer(make_transfer(7, 2, 3, 70)).is_ok());
  EXPECT_EQ(deployment.run_transfer(make_transfer(2, 0, 1, 5000)).error_code, INSUFFICIENT_FUNDS);
  EXPECT_EQ(deployment.run_transfer(make_transfer(2, 0, 1, 5)).error_code, TRANSFER_ID_REUSED);
  EXPECT_EQ(deployment.read_balances(), expected_balances);
}

TEST_P(PaymentsImportTest, IncompleteRepeatedOrReorderedListIsRefused) {
  for (const std::vector<std::string>& names :
       std::vector<std::vector<std::string>>{{"shard0"},
                                             {"shard0", "shard1"},
                                             {"shard0", "shard1", "shard1"},
                                             {"shard0", "shard2", "shard1"}}) {
    EXPECT_THROW(merge_journals(list_journals(GetParam(), names)), crpc::Error) << names.back();
  }
  EXPECT_THAT(
      [] {
        merge_journals(list_journals(GetParam(), {"shard0", "shard1", "missing"}));
      },
      ::testing::ThrowsMessage<std::exception>(::testing::HasSubstr("missing: No such file")));
}

INSTANTIATE_TEST_SUITE_P(Releases, PaymentsImportTest,
                         ::testing::Values("first_release", "second_release", "upgraded"),
                         [](const auto& info) { return info.param; });

TEST(PaymentsImport, FormerPrimaryIsRefusedUnlessItsLossIsAccepted) {
  for (const char* set : {"first_release", "second_release"}) {
    ImportOptions options = list_journals(set, {"former_primary0", "shard1", "shard2"});
    options.assumes_complete = true;
    EXPECT_THAT([&] { merge_journals(options); }, throws_error("no journal has the debit of transfer 5"));
    options.accepts_loss = true;
    EXPECT_EQ(merge_journals(options).size(), merge_journals(list_journals(set)).size() - 3);
  }
}

TEST(PaymentsImport, ReceiptsExposeALossWithinOneShard) {
  ImportOptions options = list_journals("second_release", {"shard0", "backup1", "shard2"});
  EXPECT_THAT([&] { merge_journals(options); }, throws_error("backup1 lacks the confirmed entry 9"));
  options.receipt_directory.clear();
  EXPECT_THAT([&] { merge_journals(options); }, throws_error("without --receipt-directory"));
}

TEST(PaymentsImport, OldCopyThatNothingExposesNeedsTheOperatorsFlag) {
  ImportOptions options = list_journals("first_release", {"shard0", "backup1", "shard2"});
  EXPECT_EQ(merge_journals(options).size(), merge_journals(list_journals("first_release")).size() - 3);
  options.assumes_current = false;
  EXPECT_THAT([&] { merge_journals(options); }, throws_error("--assume-current"));

  // The receipts of another gateway, or from the same backup, have not seen the lost transfer.
  const crpc::test::TemporaryDirectory directory;
  for (const char* name : {"shard-0", "shard-1", "shard-2"})
    write_whole_file(directory.get_path(name), "0 0\n");
  options = list_journals("second_release", {"shard0", "backup1", "shard2"});
  options.receipt_directory = directory.get_path("");
  options.assumes_current = false;
  EXPECT_THAT([&] { merge_journals(options); }, throws_error("--assume-current"));
}

TEST(PaymentsImport, OmittedShardWithoutSharedTransfersIsNotAssumedAbsent) {
  EXPECT_THAT(
      [] {
        merge_journals(list_journals("isolated", {"shard0", "shard1"}));
      },
      throws_error("also fit a deployment of more than 2 shards"));
  EXPECT_EQ(merge_journals(list_journals("isolated")).size(), 6U);
}

TEST(PaymentsImport, EmptyJournalIsDoubted) {
  const crpc::test::TemporaryDirectory directory;
  ImportOptions options = list_journals("isolated");
  write_whole_file(options.journal_paths[2] = directory.get_path("empty"), "");
  EXPECT_THAT([&] { merge_journals(options); }, throws_error("is empty"));
  options.assumes_complete = true;
  EXPECT_EQ(merge_journals(options).size(), 3U);
}

TEST(PaymentsImport, MisroutedTransfersCountOnceAndTwoDebitsWithOneKeyBothComplete) {
  ImportOptions options = list_journals("misrouted");
  EXPECT_THAT([&] { merge_journals(options); }, throws_error("do not belong to shard 0 of 3"));
  options.assumes_complete = true;
  Deployment deployment(1, 5, merge_journals(options));
  const Deployment::Balances expected_balances{-270, 100, 0, 200, -30};  // Accounts 5, 6, none, 8 and 4.
  EXPECT_EQ(read_final_balances(deployment), expected_balances);
  EXPECT_TRUE(deployment.run_transfer(make_transfer(1, 5, 6, 100)).is_ok());
  EXPECT_TRUE(deployment.run_transfer(make_transfer(1, 5, 8, 200)).is_ok());
  EXPECT_EQ(deployment.run_transfer(make_transfer(1, 5, 8, 1)).error_code, TRANSFER_ID_REUSED);
  EXPECT_EQ(deployment.read_balances(), expected_balances);
}

TEST(PaymentsImport, ShardsMoveNoMoneyUntilAnInterruptedImportIsRepeated) {
  std::vector<Step> steps;
  for (std::uint64_t id = 0; id < 1500; ++id) {
    for (const Step::Kind kind : {Step::DEBIT, Step::SETTLEMENT, Step::CREDIT})
      steps.push_back(Transfer{1, id, 0, 1}.make_step(kind));
  }
  Deployment deployment(1, 2, std::nullopt);
  const TransferRequest last_transfer = make_transfer(1499, 1, 0, 1);
  EXPECT_FALSE(deployment.is_transfer_decided(last_transfer));

  // Shard 1 is cut off from the operator after its first page.
  Machine& primary = *deployment.cluster.find_primary(1);
  const std::uint64_t command_count = primary.find_replica()->get_statistics().commands_applied;
  deployment.gateways[0]->crash();
  deployment.simulation.set_send_filter([&](const crpc::testing::Datagram& datagram) {
    const bool is_cut_off = primary.find_replica()->get_statistics().commands_applied > command_count &&
                            datagram.source.ip == deployment.operator_node->get_address().ip;
    return is_cut_off ? crpc::testing::Verdict::kDrop : crpc::testing::Verdict::kForward;
  });
  EXPECT_THAT([&] { initialize_shards(deployment.open_operator_session(), steps); },
              throws_error("shard 1 failed"));
  deployment.simulation.set_send_filter({});
  deployment.operator_node->restart();
  deployment.gateways[0]->start();
  EXPECT_FALSE(deployment.is_transfer_decided(last_transfer));
  EXPECT_THAT([&] { initialize_shards(deployment.open_operator_session(), {}); },
              throws_error("another initial state"));

  for (int repetition = 0; repetition < 2; ++repetition)
    initialize_shards(deployment.open_operator_session(), steps);
  EXPECT_TRUE(deployment.run_transfer(last_transfer).is_ok());
  EXPECT_EQ(deployment.read_balances(), (Deployment::Balances{1500, -1500}));
}

class PaymentsJournalTest : public ::testing::Test {
 protected:
  std::size_t count_entries(const std::string& text) const {
    write_whole_file(path, text);
    return read_journal(path).size();
  }

  crpc::test::TemporaryDirectory directory;
  const std::string path = directory.get_path("journal");
  const std::string content = read_whole_file(PAYMENTS_JOURNALS "second_release/shard1");
  const std::size_t last_entry_offset = content.rfind('\n', content.size() - 2) + 1;
};

TEST_F(PaymentsJournalTest, EntryThatIsTornAtAnyByteIsDiscarded) {
  for (std::size_t offset = last_entry_offset; offset < content.size(); ++offset) {
    std::string with_hole = content;
    with_hole[offset] = '\0';
    ASSERT_EQ(count_entries(content.substr(0, offset)), 8U) << offset;
    ASSERT_EQ(count_entries(with_hole), 8U) << offset;
  }
}

TEST_F(PaymentsJournalTest, DamageThatNoTornWriteExplainsIsAnError) {
  std::vector<std::string> damaged_contents{std::string(content.size(), '\0'), content, "not a journal\n"};
  damaged_contents[1][last_entry_offset - 1] = '\0';  // Joins the last two lines.
  for (std::size_t offset = 0; offset < content.size(); ++offset)
    damaged_contents.emplace_back(content)[offset] ^= 1;
  for (const std::string& damaged_content : damaged_contents)
    EXPECT_THAT([&] { count_entries(damaged_content); }, throws_error("corrupt at byte")) << damaged_content;
}

TEST_F(PaymentsJournalTest, MissingRepeatedOrReorderedLineIsAnError) {
  std::array<std::string, 3> lines;
  std::istringstream input(content);
  for (std::string& line : lines) {
    std::getline(input, line);
    line += '\n';
  }
  for (const std::string& text : {lines[1] + lines[2], lines[0] + lines[2], lines[0] + lines[1] + lines[1],
                                  lines[0] + lines[2] + lines[1]}) {
    EXPECT_THAT([&] { count_entries(text); }, throws_error("does not follow")) << text;
  }
}

TEST_F(PaymentsJournalTest, CarriageReturnsAndBlankLinesAreIgnored) {
  std::string converted;
  for (const char character : content)
    converted += character == '\n' ? "\r\n\r\n" : std::string(1, character);
  EXPECT_EQ(count_entries(converted), 9U);
}

TEST_F(PaymentsJournalTest, JournalOfARunningShardIsRefused) {
  ASSERT_EQ(count_entries(content), 9U);
  const crpc::detail::FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
  EXPECT_THAT([&] { read_journal(path); },
              ::testing::ThrowsMessage<std::exception>(::testing::HasSubstr("stop its shard")));
}

}  // namespace
}  // namespace payments
