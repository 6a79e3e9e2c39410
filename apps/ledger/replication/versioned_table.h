#pragma once

#include <vector>

#include "replication/protocol.h"
#include "workload/account_table.h"

namespace ledger {

/// Adds to each account of a table a version that counts its updates. Thread-safe.
class VersionedTable {
 public:
  explicit VersionedTable(AccountTable& accounts)
      : accounts_(accounts), versions_(accounts.get_account_count(), 0) {}

  void prefetch_version(std::uint32_t account) const { versions_.prefetch_element(account); }
  std::uint32_t get_account_count() const { return accounts_.get_account_count(); }

  /// Applies `request`, whose account exists. Returns the response and the account state that it reveals.
  std::pair<Response, AccountRecord> apply_request(const Request& request);
  /// Stores each AccountRecord of `records` that has a higher version than its account. Throws crpc::Error
  /// if a record is truncated or its account does not exist.
  void merge_records(crpc::ByteView records);
  /// Returns the updated accounts in [first_account, end_account).
  std::vector<AccountRecord> read_records(std::uint32_t first_account, std::uint32_t end_account);

 private:
  /// Returns the account's version.
  std::int64_t lock_account(std::uint32_t account);
  void unlock_account(std::uint32_t account, std::int64_t version) {
    versions_[account].store(version, std::memory_order_release);
  }

  AccountTable& accounts_;
  /// A negative value means that the account is locked.
  HugePageArray versions_;
};

}  // namespace ledger
