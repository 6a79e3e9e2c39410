#pragma once

#include "crpc/server_call.h"
#include "crpc/statistics.h"

namespace crpc::detail {

/// The handler of a method, and its metrics.
struct RegisteredMethod {
  /// Two clock readings take longer than a small call, so handler time is sampled.
  static constexpr Duration kMinSampleInterval = std::chrono::milliseconds(1);

  explicit operator bool() const { return statistics != nullptr; }

  Handler handler;
  ServerMethodStatistics* statistics = nullptr;
  TimePoint next_sample_time;
};

}  // namespace crpc::detail
