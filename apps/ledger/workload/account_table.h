#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "workload/message.h"

namespace ledger {

inline constexpr std::uint32_t kDefaultAccountCount = 1'000'000;
inline constexpr std::uint32_t kMaxAccountCount = 1U << 31;
inline constexpr std::int64_t kInitialBalance = 10'000;

/// An array of atomic integers on transparent huge pages. The constructor faults every page in.
class HugePageArray {
 public:
  /// Throws std::system_error if the memory cannot be mapped.
  HugePageArray(std::size_t size, std::int64_t initial_value);
  HugePageArray(const HugePageArray&) = delete;
  HugePageArray& operator=(const HugePageArray&) = delete;
  ~HugePageArray();

  std::atomic_ref<std::int64_t> operator[](std::size_t index) const {
    return std::atomic_ref<std::int64_t>(values_[index]);
  }

  std::int64_t* data() const { return values_; }
  void prefetch_element(std::size_t index) const { __builtin_prefetch(&values_[index]); }

 private:
  std::size_t mapped_bytes_;
  std::int64_t* values_;
};

/// Returns the contribution of one applied update to AccountTable::compute_digest.
inline std::uint64_t compute_update_digest(std::uint32_t account, std::int64_t delta) {
  return (mix_words(account + 1ULL, 0x9e3779b97f4a7c15) | 1) * static_cast<std::uint64_t>(delta);
}

/// The balances of one shard.
class AccountTable {
 public:
  /// With `is_shared`, several threads may update one account at once, at the cost of a locked instruction.
  AccountTable(std::uint32_t account_count, bool is_shared)
      : balances_(account_count, kInitialBalance), account_count_(account_count), is_shared_(is_shared) {}

  /// Applies `request` each time it is called: there is no deduplication.
  Response apply_request(const Request& request) {
    if (request.account >= account_count_) [[unlikely]] {
      return {request.call_id, request.account, Outcome::kUnknownAccount, 0};
    }
    const auto balance = balances_[request.account];
    const std::int64_t delta = request.get_delta();
    std::int64_t previous = balance.load(std::memory_order_relaxed);
    if (is_shared_) {
      while (delta != 0 && previous + delta >= 0 &&
             !balance.compare_exchange_weak(previous, previous + delta)) {
      }
    } else if (previous + delta >= 0) {
      balance.store(previous + delta, std::memory_order_relaxed);
    }
    if (previous + delta < 0) [[unlikely]] {
      return {request.call_id, request.account, Outcome::kInsufficientFunds, previous};
    }
    return {request.call_id, request.account, Outcome::kApplied, previous + delta};
  }

  void prefetch_account(std::uint32_t account) const { balances_.prefetch_element(account); }
  std::uint32_t get_account_count() const { return account_count_; }
  std::int64_t get_balance(std::uint32_t account) const {
    return balances_[account].load(std::memory_order_relaxed);
  }
  /// For snapshots. No other thread may use the table meanwhile.
  std::span<std::int64_t> get_balances() { return {balances_.data(), account_count_}; }

  /// Returns the sum, modulo 2^64, of compute_update_digest over every update applied so far. Clients
  /// compute the same sum from their responses, so a lost, repeated or misdirected update shows.
  std::uint64_t compute_digest() const { return compute_digest(0, account_count_); }
  std::uint64_t compute_digest(std::uint32_t first_account, std::uint32_t account_count) const;

 private:
  HugePageArray balances_;
  std::uint32_t account_count_;
  bool is_shared_;
};

/// Occupies the CPU for `duration`, to simulate handler time.
inline void spin_for(crpc::Duration duration) {
  if (duration.count() == 0) return;
  const crpc::TimePoint end = std::chrono::steady_clock::now() + duration;
  while (std::chrono::steady_clock::now() < end) {
  }
}

}  // namespace ledger
