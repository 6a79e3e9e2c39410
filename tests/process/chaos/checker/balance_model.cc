#include "checker/balance_model.h"

#include <boost/dynamic_bitset.hpp>

namespace chaos {
namespace {

bool is_subset_sum(const std::vector<WireEvent>& updates, std::int64_t sum) {
  // Leaving a debit out adds its amount to the sum of all debits, so every term becomes positive.
  boost::dynamic_bitset<> reachable(1, 1);
  for (const WireEvent& update : updates) {
    const int amount = std::abs(update.delta);
    if (update.delta < 0) sum += amount;
    reachable.resize(reachable.size() + amount);
    reachable |= reachable << amount;
  }
  return sum >= 0 && static_cast<std::size_t>(sum) < reachable.size() && reachable[sum];
}

}  // namespace

BalanceModel::Account& BalanceModel::get_account(std::uint32_t index) {
  if (index >= accounts_.size()) accounts_.resize(std::size_t{index} + 1);
  return accounts_[index];
}

void BalanceModel::begin_call(const WireEvent& request) {
  Account& account = get_account(request.account);
  account.has_overlap = ++account.open_call_count > 1;
}

void BalanceModel::add_unconfirmed_call(const WireEvent& request) {
  if (request.delta != 0) get_account(request.account).unconfirmed_updates.push_back(request);
}

void BalanceModel::confirm_call(const WireEvent& response) {
  Account& account = get_account(response.account);
  --account.open_call_count;
  account.expected_balance += response.delta;
  if (!account.has_overlap) {
    const std::int64_t difference = response.balance - account.expected_balance;
    if (difference != 0 && !is_subset_sum(account.unconfirmed_updates, difference)) {
      findings_.report_violation(
          "wrong_balance", "call {} shows balance {} for account {}; expected {} with {} unconfirmed updates",
          response.call_id, response.balance, response.account, account.expected_balance,
          account.unconfirmed_updates.size());
    }
    verified_count_ += account.unverified_update_count;
    account.expected_balance = response.balance;
    account.unverified_update_count = 0;
  }
  if (response.delta == 0) return;
  ++account.unverified_update_count;
  ++confirmed_count_;
}

}  // namespace chaos
