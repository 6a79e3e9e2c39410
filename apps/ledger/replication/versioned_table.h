#pragma once

#include "crpc/buffer.h"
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
  /// Stores each record of `message` (a RecordsHeader and records) that has a higher version than its
  /// account. Throws crpc::Error if the message is malformed.
  void merge_records(crpc::ByteView message);
  /// Returns up to 4 MiB: a RecordsHeader and the updated accounts from `header.next_account` on.
  crpc::Buffer read_chunk(RecordsHeader header);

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
