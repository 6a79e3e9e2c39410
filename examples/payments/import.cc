#include "import.h"

#include <fmt/format.h>

#include <boost/crc.hpp>
#include <fstream>
#include <numeric>
#include <set>

#include "journal.h"
#include "payments.crpc.h"
#include "transfer.h"

namespace payments {
namespace {

/// Returns the account whose shard stores a step.
std::uint32_t get_owner_account(Step::Kind kind, const Transfer& transfer) {
  return kind == Step::CREDIT ? transfer.destination_account : transfer.source_account;
}

class JournalMerger {
 public:
  explicit JournalMerger(const ImportOptions& options)
      : options_(options), shard_count_(options.journal_paths.size()) {}

  std::vector<Step> merge_steps() {
    for (std::uint32_t index = 0; index < shard_count_; ++index) add_journal(index);
    // The first release stored no shard count, but its accounts rule out the wrong ones.
    if (!has_recorded_count_ && (account_stride_ == 0 || account_stride_ > shard_count_))
      add_doubt(fmt::format("the accounts also fit a deployment of more than {} shards", shard_count_));
    check_transfers();
    if (finding_count_ > 0) {
      throw crpc::Error(
          fmt::format("nothing was imported; findings: {}{}\nCorrect the list of journals, or pass {}",
                      finding_count_, findings_, has_loss_ ? "--accept-loss" : "--assume-complete"));
    }
    // Any prefix of the journals that omits only transfers within a shard is a consistent set. Receipts
    // expose it only if they are newer, and from the gateway that made those transfers.
    if (!options_.assumes_current && !options_.assumes_complete && !options_.accepts_loss) {
      throw crpc::Error(
          "nothing was imported: the journals are consistent, but an old copy would be too, and would lose "
          "its later transfers. If each is the file that its shard's last primary wrote, pass "
          "--assume-current");
    }
    std::vector<Step> steps;
    for (const auto& [kind, transfers] : transfers_) {
      for (const Transfer& transfer : transfers) steps.push_back(transfer.make_step(kind));
    }
    return steps;
  }

 private:
  void add_finding(const std::string& text) {
    if (++finding_count_ <= 20) findings_ += "\n- " + text;
  }
  void add_doubt(const std::string& text) {
    if (!options_.assumes_complete && !options_.accepts_loss) add_finding(text);
  }
  void add_loss(const std::string& text) {
    has_loss_ = true;
    if (!options_.accepts_loss) add_finding(text);
  }

  void add_journal(std::uint32_t index) {
    const std::string& path = options_.journal_paths[index];
    const std::vector<JournalEntry> entries = read_journal(path);
    bool is_initialized = false;
    bool is_deposed = false;
    std::uint64_t stride = 0;
    for (const JournalEntry& entry : entries) {
      if (entry.step() == JournalEntry::INITIALIZATION) {
        if (entry.shard_index() != index || entry.shard_count() != shard_count_) {
          throw crpc::Error(
              fmt::format("{} is the journal of shard {} of {}, but is listed as that of shard {} of {}",
                          path, entry.shard_index(), entry.shard_count(), index, shard_count_));
        }
        has_recorded_count_ = is_initialized = true;
      } else if (entry.step() == JournalEntry::DEPOSITION || entry.step() == JournalEntry::PROMOTION) {
        is_deposed = entry.step() == JournalEntry::DEPOSITION;
      } else if (entry.step() >= JournalEntry::DECLINE && entry.step() <= JournalEntry::SETTLEMENT) {
        const auto kind = static_cast<Step::Kind>(entry.step());
        const Transfer transfer = Transfer::from_request(entry.transfer());
        transfers_[kind].insert(transfer);
        stride = std::gcd(stride, std::int64_t{get_owner_account(kind, transfer)} - index);
      }
    }
    account_stride_ = std::gcd(account_stride_, stride);
    if (is_deposed) add_loss(path + " is the journal of a deposed primary");
    if (entries.empty()) add_doubt(path + " is empty, as after a wrong path");
    if (!is_initialized && stride % shard_count_ != 0)
      add_doubt(
          fmt::format("{} has accounts that do not belong to shard {} of {}", path, index, shard_count_));
    if (!options_.receipt_directory.empty()) {
      check_receipt(index, entries);
    } else if (is_initialized) {
      add_doubt("without --receipt-directory, " + path + " may be an old copy");
    }
  }

  /// A receipt has the length and the last checksum of the journal that the gateway has seen.
  void check_receipt(std::uint32_t index, const std::vector<JournalEntry>& entries) {
    const std::string path = fmt::format("{}/shard-{}", options_.receipt_directory, index);
    std::uint64_t entry_count = 0;
    std::uint32_t checksum = 0;
    if (!(std::ifstream(path) >> entry_count >> checksum))
      throw crpc::Error("cannot read the receipt " + path);
    if (entry_count > entries.size() ||
        (entry_count > 0 && !has_checksum(entries[entry_count - 1], checksum)))
      add_loss(fmt::format("{} lacks the confirmed entry {}", options_.journal_paths[index], entry_count));
  }

  void check_transfers() {
    const auto report_missing_step = [this](const Transfer& transfer, std::string_view step) {
      add_loss(fmt::format("no journal has the {} of transfer {}, of {} from account {} to {}", step,
                           transfer.transfer_id, transfer.amount, transfer.source_account,
                           transfer.destination_account));
    };
    const std::set<Transfer>& credits = transfers_[Step::CREDIT];
    for (const Transfer& transfer : credits) {
      if (!transfers_[Step::DEBIT].contains(transfer)) report_missing_step(transfer, "debit");
    }
    // A gateway with a wrong list of shards could debit two transfers with one key. If the second credit was
    // then taken for a repetition, that transfer becomes pending again.
    std::erase_if(transfers_[Step::SETTLEMENT], [&](const Transfer& transfer) {
      if (!transfer.has_key_in(credits)) report_missing_step(transfer, "credit");
      return transfer.has_key_in(credits) && !credits.contains(transfer);
    });
  }

  const ImportOptions& options_;
  std::uint32_t shard_count_;
  /// Ordered by kind, so a debit precedes its settlement.
  std::map<Step::Kind, std::set<Transfer>> transfers_;
  bool has_recorded_count_ = false;
  /// The greatest shard count that puts every step on its journal's shard. Zero if any count does.
  std::uint64_t account_stride_ = 0;
  std::size_t finding_count_ = 0;
  std::string findings_;
  bool has_loss_ = false;
};

}  // namespace

std::vector<Step> merge_journals(const ImportOptions& options) {
  return JournalMerger(options).merge_steps();
}

void initialize_shards(const crpc::replication::ShardedSession& shards, const std::vector<Step>& steps) {
  constexpr int kStepsPerPage = 1000;
  boost::crc_optimal<64, 0x42f0e1eba9ea3693> import_id;
  std::vector pages(shards.get_shard_count(), std::vector<StatePage>(1));
  for (const Step& step : steps) {
    const std::string bytes = step.SerializeAsString();
    import_id.process_bytes(bytes.data(), bytes.size());
    auto& shard_pages =
        pages[get_owner_account(step.kind(), Transfer::from_request(step.transfer())) % pages.size()];
    if (shard_pages.back().steps_size() == kStepsPerPage) shard_pages.emplace_back();
    *shard_pages.back().add_steps() = step;
  }
  // Every import starts with shard 0, so two different ones cannot mix.
  for (std::uint32_t index = 0; index < pages.size(); ++index) {
    std::uint64_t page_index = 0;
    for (StatePage& page : pages[index]) {
      page.set_import_id(import_id.checksum());
      page.set_page_index(page_index++);
      page.set_is_last(page_index == pages[index].size());
      const auto result = ShardClient(shards.get_shard(index))
                              .import_page_blocking(page, {.timeout = std::chrono::seconds(30)});
      if (!result.is_ok()) throw crpc::Error(fmt::format("shard {} failed: {}", index, result.error_message));
    }
  }
}

}  // namespace payments
