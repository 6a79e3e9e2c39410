#pragma once

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "util/block_pool.h"

namespace crpc::test {

inline std::size_t read_mapped_bytes() {
  std::size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  return page_count * getpagesize();
}

/// Lets the process map only `free_bytes` more while it exists.
class AddressSpaceLimit {
 public:
#if defined(__SANITIZE_THREAD__) || CRPC_HAS_FEATURE(thread_sanitizer)
  static constexpr bool kIsSupported = false;
#else
  static constexpr bool kIsSupported = detail::BlockPool::kIsCaching;
#endif

  explicit AddressSpaceLimit(std::size_t free_bytes) {
    EXPECT_EQ(getrlimit(RLIMIT_AS, &original_limit_), 0);
    const rlimit limit{read_mapped_bytes() + free_bytes, original_limit_.rlim_max};
    EXPECT_EQ(setrlimit(RLIMIT_AS, &limit), 0);
  }
  AddressSpaceLimit(const AddressSpaceLimit&) = delete;
  AddressSpaceLimit& operator=(const AddressSpaceLimit&) = delete;
  ~AddressSpaceLimit() { EXPECT_EQ(setrlimit(RLIMIT_AS, &original_limit_), 0); }

 private:
  rlimit original_limit_{};
};

}  // namespace crpc::test
