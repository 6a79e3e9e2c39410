#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "calls/payments_deployment.h"

namespace payments {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class PaymentsJournalTest : public ::testing::Test {
 protected:
  static JournalEntry make_debit(std::int32_t amount) {
    JournalEntry entry;
    entry.set_step(JournalEntry::DEBIT);
    *entry.mutable_transfer() = make_transfer(1, 10, 11, amount);
    return entry;
  }

  /// Returns the content of the file afterwards.
  std::string append_debit(std::int32_t amount) const {
    Journal(path).append_entry(make_debit(amount));
    return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
  }

  std::vector<std::int32_t> read_amounts() const {
    const Journal journal(path);
    std::vector<std::int32_t> amounts;
    for (const JournalEntry& entry : journal.get_entries()) amounts.push_back(entry.transfer().amount());
    return amounts;
  }

  TemporaryDirectory directory;
  const std::string path = directory.get_file_path("journal");
};

TEST_F(PaymentsJournalTest, EntryThatIsTornAtAnyByteIsDiscarded) {
  const std::size_t first_entry_bytes = append_debit(100).size();
  const std::string content = append_debit(250);
  for (std::size_t offset = first_entry_bytes; offset < content.size(); ++offset) {
    std::string with_hole = content;
    with_hole[offset] = '\0';
    for (const std::string& torn_content : {content.substr(0, offset), with_hole}) {
      std::ofstream(path) << torn_content;
      append_debit(7);
      ASSERT_THAT(read_amounts(), ElementsAre(100, 7)) << "offset " << offset;
    }
  }
}

TEST_F(PaymentsJournalTest, CorruptEarlierEntryIsAnErrorAndKeepsTheFile) {
  append_debit(100);
  std::string content = append_debit(250);
  content.replace(content.find("amount: 100"), 11, "amount: 900");
  std::ofstream(path) << content;
  EXPECT_THAT([&] { read_amounts(); }, ThrowsMessage<crpc::Error>(HasSubstr("corrupt at byte 0")));
  EXPECT_EQ(std::filesystem::file_size(path), content.size());
}

TEST_F(PaymentsJournalTest, DamageThatNoTornWriteExplainsIsAnErrorAndKeepsTheFile) {
  for (std::int32_t amount = 1; amount < 5; ++amount) append_debit(amount);
  const std::size_t last_entry_offset = append_debit(100).size();
  const std::string content = append_debit(250);
  std::vector<std::string> damaged_contents{std::string(content.size(), '\0'), content, "not a journal\n"};
  damaged_contents[1][last_entry_offset - 1] = '\0';  // Joins the last two lines.
  for (std::size_t offset = last_entry_offset; offset < content.size(); ++offset)
    damaged_contents.emplace_back(content)[offset] ^= 1;
  for (const std::string& damaged_content : damaged_contents) {
    std::ofstream(path) << damaged_content;
    EXPECT_THAT([&] { read_amounts(); }, ThrowsMessage<crpc::Error>(HasSubstr("corrupt"))) << damaged_content;
    EXPECT_EQ(std::filesystem::file_size(path), damaged_content.size());
  }
}

TEST_F(PaymentsJournalTest, MissingRepeatedOrReorderedLineIsAnErrorAndKeepsTheFile) {
  std::vector<std::string> lines;
  for (std::size_t size = 0; lines.size() < 3; size += lines.back().size())
    lines.push_back(append_debit(static_cast<std::int32_t>(lines.size()) + 1).substr(size));
  for (const std::string& content : {lines[1] + lines[2], lines[0] + lines[2], lines[0] + lines[1] + lines[1],
                                     lines[0] + lines[2] + lines[1]}) {
    std::ofstream(path) << content;
    EXPECT_THAT([&] { read_amounts(); }, ThrowsMessage<crpc::Error>(HasSubstr("does not follow"))) << content;
    EXPECT_EQ(std::filesystem::file_size(path), content.size());
  }
}

TEST_F(PaymentsJournalTest, FileThatIsDeletedReplacedOrTruncatedTakesNoEntry) {
  const auto expect_failed_append = [&](const std::function<void()>& change_file, const char* message) {
    append_debit(100);
    Journal journal(path);
    change_file();
    EXPECT_THAT([&] { journal.append_entry(make_debit(7)); }, ThrowsMessage<crpc::Error>(HasSubstr(message)));
  };
  expect_failed_append([&] { std::filesystem::remove(path); }, "cannot find");
  expect_failed_append([&] { std::filesystem::resize_file(path, 0); }, "resized");
  expect_failed_append(
      [&] {
        std::filesystem::copy_file(path, path + ".copy");
        std::filesystem::rename(path + ".copy", path);
      },
      "replaced");
}

TEST_F(PaymentsJournalTest, LastChecksumDependsOnEveryEntry) {
  const auto write_journal = [this](std::int32_t first_amount) {
    Journal journal(directory.get_file_path(std::to_string(first_amount)));
    journal.append_entry(make_debit(first_amount));
    JournalEntry entry = make_debit(7);
    entry.set_previous_checksum(journal.get_last_checksum());
    journal.append_entry(entry);
    return journal.get_last_checksum();
  };
  EXPECT_NE(write_journal(1), write_journal(2));
}

TEST_F(PaymentsJournalTest, SecondUserOfTheFileIsRejected) {
  const Journal journal(path);
  EXPECT_THAT([&] { read_amounts(); }, ThrowsMessage<crpc::Error>(HasSubstr("cannot lock")));
}

TEST_F(PaymentsJournalTest, NoEntryFollowsAPartialWrite) {
  const std::size_t first_entry_bytes = append_debit(100).size();
  {
    Journal journal(path);
    rlimit original_limit{};
    ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
    const rlimit limit{first_entry_bytes + 20, original_limit.rlim_max};
    const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
    EXPECT_THROW(journal.append_entry(make_debit(250)), crpc::Error);
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
    EXPECT_EQ(std::signal(SIGXFSZ, original_handler), SIG_IGN);
    EXPECT_THROW(journal.append_entry(make_debit(7)), crpc::Error);
  }
  EXPECT_EQ(std::filesystem::file_size(path), first_entry_bytes);
  EXPECT_THAT(read_amounts(), ElementsAre(100));
}

TEST(PaymentsReceiptFileTest, KeepsTheReceiptWithTheHighestEntryCount) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_file_path("receipts/shard-0");
  Receipt receipt;
  for (const std::uint64_t entry_count : {std::uint64_t{1}, UINT64_MAX, std::uint64_t{2}}) {
    receipt.set_entry_count(entry_count);
    receipt.set_checksum(static_cast<std::uint32_t>(entry_count));
    EXPECT_TRUE(ReceiptFile(path).store_receipt(receipt));
  }
  const ReceiptFile file(path);
  EXPECT_EQ(file.get_initial_receipt().entry_count(), UINT64_MAX);
  EXPECT_EQ(file.get_initial_receipt().checksum(), UINT32_MAX);
  EXPECT_THROW(ReceiptFile{path}, crpc::Error);  // `file` holds the lock.
}

TEST(PaymentsReceiptFileTest, OpensAfterAnInterruptedCreation) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_file_path("shard-0");
  std::ofstream(path + ".new") << std::string(32, '\0');
  for (int start_count = 0; start_count < 2; ++start_count)
    EXPECT_EQ(ReceiptFile(path).get_initial_receipt().entry_count(), 0);
}

TEST(PaymentsReceiptFileTest, LogsEachFailureAfterARecovery) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_file_path("shard-0");
  ReceiptFile file(path);
  for (int failure_count = 0; failure_count < 2; ++failure_count) {
    std::filesystem::rename(path, path + ".moved");
    std::filesystem::create_directory(path);
    ::testing::internal::CaptureStderr();
    EXPECT_FALSE(file.store_receipt({}));
    EXPECT_THAT(::testing::internal::GetCapturedStderr(), HasSubstr("cannot open"));
    std::filesystem::remove(path);
    std::filesystem::rename(path + ".moved", path);
    EXPECT_TRUE(file.store_receipt({}));
  }
}

TEST(PaymentsReceiptFileTest, DoesNotOpenAfterDamage) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_file_path("shard-0");
  Receipt receipt;
  receipt.set_entry_count(12);
  receipt.set_checksum(34);
  ASSERT_TRUE(ReceiptFile(path).store_receipt(receipt));
  std::string record;
  std::getline(std::ifstream(path), record, '\0');
  std::vector<std::string> damaged_records{"", "12 34", std::string(record.size(), '\0'), record + '\n'};
  for (std::size_t bit_index = 0; bit_index < 8 * record.size(); ++bit_index) {
    char& byte = damaged_records.emplace_back(record)[bit_index / 8];
    byte = static_cast<char>(byte ^ (1 << (bit_index % 8)));
  }
  for (const std::string& damaged_record : damaged_records) {
    std::ofstream(path) << damaged_record;
    EXPECT_THROW(ReceiptFile{path}, crpc::Error) << damaged_record;
  }
}

}  // namespace
}  // namespace payments
