#pragma once

#include <ctime>

#include "crpc/types.h"

namespace ledger {

inline crpc::TimePoint read_clock() { return std::chrono::steady_clock::now(); }

inline timespec to_timespec(crpc::Duration duration) {
  return {.tv_sec = duration.count() / std::nano::den, .tv_nsec = duration.count() % std::nano::den};
}

}  // namespace ledger
