#pragma once

#include <crpc/crpc.h>

#include <fstream>
#include <map>
#include <mutex>

#include "payments.crpc.h"

namespace payments {

/// Holds balances, which start at zero. Only the identity "gateway" may change them.
class Shard {
 public:
  static constexpr std::int64_t kOverdraftLimit = 1000;

  /// Replays the journal and registers the methods.
  Shard(crpc::Server& server, const std::string& journal_path);

  void debit_account(const LegRequest& leg, crpc::TypedCall<Receipt> call);
  void credit_account(const LegRequest& leg, crpc::TypedCall<Receipt> call);
  Total get_total(const TotalRequest& request);

 private:
  struct Entry {
    std::uint64_t transfer_id = 0;
    std::uint32_t account = 0;
    std::int64_t delta = 0;
  };

  void commit_entry(const Entry& entry, crpc::TypedCall<Receipt>& call);
  /// Returns false if the funds are insufficient. A repeated entry only returns its first outcome.
  bool apply_entry(const Entry& entry);

  std::mutex mutex_;
  /// Stands in for a database. It survives a crash of the process, though not of the machine.
  std::ofstream journal_;
  std::map<std::uint32_t, std::int64_t> balances_;
  /// By transfer id and whether the leg is the debit.
  std::map<std::pair<std::uint64_t, bool>, bool> outcomes_;
};

}  // namespace payments
