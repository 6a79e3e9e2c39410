#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "crpc/types.h"

namespace bench {

/// Polls every replica's machine for the primary, each on its own thread, so that a dead one delays no other.
class PrimaryWatcher {
 public:
  struct Primary {
    std::uint64_t epoch = 0;  ///< The answer with the highest one wins.
    std::size_t replica_index = 0;
  };
  /// Blocks for a limited time. One thread makes all calls for one `replica_index`.
  using Query = std::function<std::optional<Primary>(std::size_t replica_index)>;

  /// Returns once a primary is known. Throws crpc::Error if there is none after kStartTimeout.
  PrimaryWatcher(std::size_t replica_count, const Query& query) {
    for (std::size_t index = 0; index < replica_count; ++index) {
      threads_.emplace_back([this, query, index](const std::stop_token& stop_token) {
        for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
          if (const std::optional<Primary> primary = query(index)) record_primary(*primary);
        }
      });
    }
    for (auto waited = kPollInterval; get_primary_index() == kUnknownIndex; waited += kPollInterval) {
      if (waited > kStartTimeout) throw crpc::Error("no replica in --servers has named a primary in 30 s");
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  std::size_t get_primary_index() const { return primary_index_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::chrono::milliseconds kPollInterval{10};
  static constexpr std::chrono::seconds kStartTimeout{30};
  static constexpr std::size_t kUnknownIndex = SIZE_MAX;

  void record_primary(const Primary& primary) {
    const std::lock_guard lock(mutex_);
    if (epoch_ && primary.epoch <= *epoch_) return;
    epoch_ = primary.epoch;
    primary_index_ = primary.replica_index;
  }

  std::mutex mutex_;
  std::optional<std::uint64_t> epoch_;
  std::atomic<std::size_t> primary_index_ = kUnknownIndex;
  std::vector<std::jthread> threads_;
};

}  // namespace bench
