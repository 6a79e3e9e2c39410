#pragma once

#include <vector>

#include "common/findings.h"
#include "common/wire_event.h"

namespace chaos {

/// Checks the balances in the responses of one ledger. Whenever a call overlaps no other answered call of
/// its account, its balance must equal the previous such balance, plus every confirmed update since, plus
/// some subset of the updates that ran without a response. Pass the events in the order of their file.
class BalanceModel {
 public:
  explicit BalanceModel(Findings& findings) : findings_(findings) {}

  /// For the request of a call that has a response later.
  void begin_call(const WireEvent& request);
  /// For the request of a call whose handler ran, but that has no response.
  void add_unconfirmed_call(const WireEvent& request);
  void confirm_call(const WireEvent& response);

 private:
  struct Account {
    std::int64_t expected_balance = kInitialBalance;
    std::uint32_t open_call_count = 0;
    std::uint32_t unverified_update_count = 0;
    bool has_overlap = false;
    std::vector<WireEvent> unconfirmed_updates;
  };

  Account& get_account(std::uint32_t index);

  Findings& findings_;
  std::vector<Account> accounts_;
  std::int64_t& confirmed_count_ = findings_.counts["updates_confirmed"];
  std::int64_t& verified_count_ = findings_.counts["updates_verified"];
};

}  // namespace chaos
