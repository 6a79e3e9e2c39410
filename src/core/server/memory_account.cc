#include "core/server/memory_account.h"

namespace crpc::detail {
namespace {

/// Slow connections leave this part of the limit to the others.
constexpr std::size_t kFastClientDivisor = 8;
/// With fewer clients that hold large messages, that part would be only one or two of those.
constexpr std::size_t kMinContendingClients = 16;

}  // namespace

bool MemoryAccount::apply_rule(const Demand& demand, std::size_t used_small_bytes) const {
  const std::size_t max_bytes =
      limit_bytes_ - (is_privileged_method(demand.method) ? 0 : get_reserve_bytes()) + demand.replaced_bytes;
  // This suffices even if the client holds all large messages, so it needs no lock.
  if (used_small_bytes + 2 * get_large_bytes() + demand.byte_count <= max_bytes) return true;
  const std::scoped_lock lock(mutex_);
  if (demand.byte_count == 0 && !response_bytes_by_method_.contains(demand.method)) return true;
  // Responses that nobody reads would otherwise keep a former primary from receiving its log.
  if (is_control_method(demand.method) && demand.byte_count > 0 &&
      control_request_bytes_ + demand.byte_count <= max_control_request_bytes_)
    return true;
  const auto client = bytes_by_client_.find(demand.client_id);
  const std::size_t held_bytes = client != bytes_by_client_.end() ? client->second : 0;
  // An excess counts only against its own client. Two clients that have one fill the limit without it.
  const std::size_t used_bytes =
      used_small_bytes + get_large_bytes() - (excess_bytes_ - count_excess_bytes(held_bytes));
  // A client must leave as much free as it holds, so it gets about half of the limit.
  std::size_t free_bytes = demand.is_new_call ? held_bytes : 0;
  // Together, slow clients would keep all of it, and take back each part that one of them frees.
  if (demand.is_slow && bytes_by_client_.size() >= kMinContendingClients &&
      !is_privileged_method(demand.method))
    free_bytes = std::max(free_bytes, std::min(limit_bytes_ / kFastClientDivisor, get_large_bytes()));
  return used_bytes + demand.byte_count + free_bytes <= max_bytes;
}

std::size_t MemoryAccount::update_count(ByteCounts& counts, std::uint64_t key, std::size_t change) {
  const auto entry = counts.try_emplace(key).first;
  const std::size_t byte_count = entry->second += change;
  if (byte_count == 0) counts.erase(entry);
  return byte_count;
}

std::size_t MemoryAccount::add_client_small_bytes(std::uint32_t client_id, std::size_t change) {
  const std::scoped_lock lock(mutex_);
  return update_count(small_bytes_by_client_, client_id, change);
}

void MemoryAccount::apply_change(const MemoryCharge& charge, std::size_t change) {
  if (change == 0) return;
  const std::scoped_lock lock(mutex_);
  large_bytes_.store(get_large_bytes() + change, std::memory_order_relaxed);
  const std::size_t held_bytes = update_count(bytes_by_client_, charge.client_id, change);
  excess_bytes_ += count_excess_bytes(held_bytes) - count_excess_bytes(held_bytes - change);
  if (charge.is_response) {
    update_count(response_bytes_by_method_, charge.method, change);
  } else if (is_control_method(charge.method)) {
    control_request_bytes_ += change;
  }
}

}  // namespace crpc::detail
