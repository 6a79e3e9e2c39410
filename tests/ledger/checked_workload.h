#pragma once

#include <gtest/gtest.h>

#include <map>

#include "ledger/simulated_replica.h"

namespace ledger {

/// Concurrent calls on shared accounts, with a check of every response. Even accounts receive only credits
/// and odd accounts only debits, so an account's turnover (the distance of its balance from the initial
/// balance) never decreases, and every confirmed update owns a distinct interval of it.
class CheckedWorkload {
 public:
  explicit CheckedWorkload(Random& random) : random_(random) {}

  /// Keeps issuing calls on `session`, one at a time, until `endpoint` is destroyed.
  void start_caller(crpc::Endpoint& endpoint, const crpc::Session& session) {
    endpoint.schedule_task(std::chrono::microseconds(random_.draw_below(8000)), [this, &endpoint, session] {
      const Request request = draw_request();
      AccountModel& model = accounts_[request.account];
      model.max_turnover += std::abs(request.get_delta());
      session.call(
          kAccountMethod, encoder_.encode_fields(request, kHeaderBytes),
          {.timeout = std::chrono::milliseconds(100)},
          [=, this, &endpoint, min_turnover = model.confirmed_turnover](const crpc::CallResult& result) {
            if (result.status == crpc::Status::kClosed) return;
            check_result(request, result, min_turnover);
            start_caller(endpoint, session);
          });
    });
  }

  /// Checks that a replica that claims to be complete has every update that a client has seen.
  void check_replica(const SimulatedReplica& replica) const {
    if (!replica.is_complete()) return;
    for (std::uint32_t account = 0; account < kSimulatedAccountCount; ++account) {
      ASSERT_GE(compute_turnover(replica.get_balance(account)), accounts_[account].confirmed_turnover)
          << "account " << account << " lacks a confirmed update";
    }
  }

  std::uint64_t get_success_count() const { return success_count_; }
  std::uint64_t get_confirmed_update_count() const { return confirmed_update_count_; }

 private:
  struct AccountModel {
    std::int64_t confirmed_turnover = 0;  ///< The highest in any response.
    std::int64_t max_turnover = 0;        ///< The sum of all amounts that may have been applied.
    std::map<std::int64_t, std::int64_t> interval_starts_by_end;
  };

  static std::int64_t compute_turnover(std::int64_t balance) { return std::abs(balance - kInitialBalance); }

  Request draw_request() {
    const std::uint32_t account = random_.draw_below(1 + random_.draw_below(kSimulatedAccountCount));
    const Operation update = account % 2 == 0 ? Operation::kCredit : Operation::kDebit;
    return {random_.draw_bits(), account, static_cast<std::uint16_t>(1 + random_.draw_below(400)),
            random_.draw_below(3) == 0 ? Operation::kLookup : update};
  }

  void check_result(const Request& request, const crpc::CallResult& result, std::int64_t min_turnover) {
    AccountModel& model = accounts_[request.account];
    if (result.execution == crpc::Execution::kNotExecuted)
      model.max_turnover -= std::abs(request.get_delta());
    if (!result.is_ok()) return;
    const std::optional<Response> response = decode_response(request, result.response());
    ASSERT_TRUE(response);
    const std::int64_t amount = response->outcome == Outcome::kApplied ? std::abs(request.get_delta()) : 0;
    model.max_turnover -= std::abs(request.get_delta()) - amount;
    const std::int64_t end = compute_turnover(response->balance);
    ASSERT_GE(end - amount, min_turnover) << "account " << request.account << " lost a confirmed update";
    ASSERT_LE(end, model.max_turnover)
        << "account " << request.account << " has a repeated or refused update";
    model.confirmed_turnover = std::max(model.confirmed_turnover, end);
    ++success_count_;
    if (amount == 0) return;
    const auto next = model.interval_starts_by_end.upper_bound(end - amount);
    ASSERT_TRUE(next == model.interval_starts_by_end.end() || next->second >= end)
        << "two confirmed updates of account " << request.account << " overlap";
    model.interval_starts_by_end[end] = end - amount;
    ++confirmed_update_count_;
  }

  Random& random_;
  MessageEncoder encoder_;
  std::array<AccountModel, kSimulatedAccountCount> accounts_;
  std::uint64_t success_count_ = 0;
  std::uint64_t confirmed_update_count_ = 0;
};

}  // namespace ledger
