#include "workload/account_table.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

namespace ledger {

constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

HugePageArray::HugePageArray(std::size_t size, std::int64_t initial_value)
    : mapped_bytes_((size * sizeof(std::int64_t) + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes),
      values_(static_cast<std::int64_t*>(
          mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
  if (values_ == MAP_FAILED)
    throw fmt::system_error(errno, "cannot map {} bytes for {} accounts", mapped_bytes_, size);
  madvise(values_, mapped_bytes_, MADV_HUGEPAGE);
  std::fill_n(values_, size, initial_value);
}

HugePageArray::~HugePageArray() { munmap(values_, mapped_bytes_); }

std::uint64_t AccountTable::compute_digest(std::uint32_t first_account, std::uint32_t account_count) const {
  std::uint64_t digest = 0;
  for (std::uint32_t account = first_account; account < first_account + account_count; ++account) {
    digest += compute_update_digest(account, get_balance(account) - kInitialBalance);
  }
  return digest;
}

}  // namespace ledger
