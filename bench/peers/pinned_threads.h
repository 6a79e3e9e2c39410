#pragma once

#include <functional>
#include <future>
#include <vector>

#include "workload/load_options.h"
#include "workload/process.h"

namespace bench {

/// Runs `body(thread_index)` on each of the threads in `options` and waits for all of them. Rethrows the
/// exception of the first thread that has one.
inline void run_pinned_threads(const ledger::ProcessOptions& options,
                               const std::function<void(std::uint32_t)>& body) {
  std::vector<std::future<void>> results;
  for (std::uint32_t index = 0; index < options.thread_count; ++index) {
    results.push_back(std::async(std::launch::async, [&, index] {
      ledger::pin_thread(options.cpus, index);
      body(index);
    }));
  }
  for (std::future<void>& result : results) result.get();
}

}  // namespace bench
