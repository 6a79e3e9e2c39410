#pragma once

#include <unordered_map>
#include <vector>

#include "common/findings.h"
#include "common/wire_event.h"

namespace chaos {

/// Checks necessary conditions for the linearizability of one ledger, also on calls that overlap. Each call
/// must start from a balance that can have been current during it, and no two updates may start from the
/// result of the same one. An update that ran without a response explains one update that has no such
/// predecessor. Pass the events in the order of their file.
class LinearizabilityCheck {
 public:
  /// For the request of a call that has a response later.
  void begin_call(const WireEvent& request) { begin_times_.try_emplace(request.call_id, ++time_); }
  /// For the request of a call whose handler ran, but that has no response.
  void add_unconfirmed_call(const WireEvent& request);
  void confirm_call(const WireEvent& response);
  void check_accounts(Findings& findings) const;

 private:
  /// The position of an event, from 1.
  using Time = std::uint32_t;

  struct Call {
    std::uint64_t call_id;
    Time begin_time;
    Time end_time;
    std::int32_t balance;
    std::int32_t delta;
  };
  struct Account {
    /// In order of `end_time`.
    std::vector<Call> calls;
    /// When each unconfirmed update began, in ascending order.
    std::vector<Time> unconfirmed_times;
  };
  /// A balance can have been current only between these times.
  struct Version {
    Time begin_time;
    Time overwrite_time;
    std::int32_t balance;
  };

  /// Returns the initial version and that of each confirmed update, in order of `begin_time`.
  static std::vector<Version> list_versions(const Account& account);
  static void check_account(std::uint32_t index, const Account& account, Findings& findings);

  Time time_ = 0;
  std::unordered_map<std::uint64_t, Time> begin_times_;
  std::unordered_map<std::uint32_t, Account> accounts_;
};

}  // namespace chaos
