#pragma once

#include <cstddef>
#include <cstdint>

namespace crpc::test {

/// Counts this thread's calls of operator new.
inline thread_local std::size_t allocation_count = 0;
inline thread_local std::size_t last_allocation_bytes = 0;
/// A larger allocation fails.
inline thread_local std::size_t max_allocation_bytes = SIZE_MAX;
/// The allocation that raises `allocation_count` to this value fails.
inline thread_local std::size_t failing_allocation_number = 0;

}  // namespace crpc::test
