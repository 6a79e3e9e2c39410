#include "replication/versioned_table.h"

#include <thread>

namespace ledger {

std::int64_t VersionedTable::lock_account(std::uint32_t account) {
  for (unsigned attempt = 1;; ++attempt) {
    const std::int64_t version = versions_[account].exchange(-1, std::memory_order_acquire);
    if (version >= 0) return version;
    if (attempt % 64 == 0) std::this_thread::yield();
  }
}

std::pair<Response, AccountRecord> VersionedTable::apply_request(const Request& request) {
  std::int64_t version = lock_account(request.account);
  const Response response = accounts_.apply_request(request);
  if (response.outcome == Outcome::kApplied && request.get_delta() != 0) ++version;
  unlock_account(request.account, version);
  return {response, {request.account, version, response.balance}};
}

void VersionedTable::merge_records(crpc::ByteView records) {
  // A first pass, so that the cache misses of all records overlap.
  for (std::size_t offset = 0; offset < records.size(); offset += sizeof(AccountRecord)) {
    const std::uint32_t account = parse_value<AccountRecord>(records.subspan(offset)).account;
    if (account >= get_account_count()) {
      throw crpc::Error(
          fmt::format("replicated account {} is beyond the account count {}", account, get_account_count()));
    }
    prefetch_version(account);
    accounts_.prefetch_account(account);
  }
  for (std::size_t offset = 0; offset < records.size(); offset += sizeof(AccountRecord)) {
    const auto record = load_value<AccountRecord>(records.subspan(offset));
    const std::uint32_t account = record.account;
    std::int64_t version = lock_account(account);
    if (record.version > version) {
      version = record.version;
      accounts_.set_balance(account, record.balance);
    }
    unlock_account(account, version);
  }
}

std::vector<AccountRecord> VersionedTable::read_records(std::uint32_t first_account,
                                                        std::uint32_t end_account) {
  std::vector<AccountRecord> records;
  for (std::uint32_t account = first_account; account < std::min(end_account, get_account_count());
       ++account) {
    if (versions_[account].load() == 0) continue;
    const std::int64_t version = lock_account(account);
    const std::int64_t balance = accounts_.get_balance(account);
    unlock_account(account, version);
    records.push_back({account, version, balance});
  }
  return records;
}

}  // namespace ledger
