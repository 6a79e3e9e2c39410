#include "checker/linearizability_check.h"

#include <algorithm>
#include <map>
#include <set>

namespace chaos {

void LinearizabilityCheck::add_unconfirmed_call(const WireEvent& request) {
  if (request.delta != 0) accounts_[request.account].unconfirmed_times.push_back(++time_);
}

void LinearizabilityCheck::confirm_call(const WireEvent& response) {
  const auto entry = begin_times_.extract(response.call_id);
  accounts_[response.account].calls.push_back(
      {response.call_id, entry ? entry.mapped() : 0, ++time_, response.balance, response.delta});
}

void LinearizabilityCheck::check_accounts(Findings& findings) const {
  for (const auto& [index, account] : accounts_) check_account(index, account, findings);
}

std::vector<LinearizabilityCheck::Version> LinearizabilityCheck::list_versions(const Account& account) {
  std::vector<Version> versions{{0, UINT32_MAX, kInitialBalance}};
  // These are the end times of `versions`. The first update that begins after one overwrites it.
  std::vector<Time> end_times{0};
  std::size_t overwritten_count = 0;
  for (const Call& call : account.calls) {
    if (call.delta == 0) continue;
    for (; overwritten_count < versions.size() && end_times[overwritten_count] < call.begin_time;
         ++overwritten_count)
      versions[overwritten_count].overwrite_time = call.end_time;
    versions.push_back({call.begin_time, UINT32_MAX, call.balance});
    end_times.push_back(call.end_time);
  }
  std::ranges::sort(versions, {}, &Version::begin_time);
  return versions;
}

// Each update takes the matching version that is overwritten first, which matches as many as possible.
void LinearizabilityCheck::check_account(std::uint32_t index, const Account& account, Findings& findings) {
  const std::vector<Version> versions = list_versions(account);
  auto next_version = versions.begin();
  auto next_unconfirmed = account.unconfirmed_times.begin();
  std::size_t unconfirmed_count = 0;
  std::multiset<std::pair<std::int32_t, Time>> unmatched_versions;
  // By balance: the latest time at which it can have been current.
  std::map<std::int32_t, Time> latest_times;
  for (const Call& call : account.calls) {
    for (; next_version != versions.end() && next_version->begin_time < call.end_time; ++next_version) {
      unmatched_versions.emplace(next_version->balance, next_version->overwrite_time);
      Time& latest_time = latest_times[next_version->balance];
      latest_time = std::max(latest_time, next_version->overwrite_time);
    }
    for (; next_unconfirmed != account.unconfirmed_times.end() && *next_unconfirmed < call.end_time;
         ++next_unconfirmed)
      ++unconfirmed_count;

    const std::int32_t previous_balance = call.balance - call.delta;
    Time& latest_time = latest_times[previous_balance];
    bool is_explained = true;
    if (call.delta == 0) {
      is_explained = latest_time > call.begin_time || unconfirmed_count > 0;
    } else {
      const auto version = unmatched_versions.lower_bound({previous_balance, call.begin_time});
      if (version != unmatched_versions.end() && version->first == previous_balance) {
        unmatched_versions.erase(version);
      } else if (unconfirmed_count > 0) {
        --unconfirmed_count;
      } else {
        is_explained = false;
      }
      latest_time = std::max(latest_time, call.end_time);
    }
    if (is_explained) continue;
    findings.report_violation(
        "wrong_balance", "call {} starts from balance {} of account {}, which no order of the calls gives",
        call.call_id, previous_balance, index);
  }
}

}  // namespace chaos
