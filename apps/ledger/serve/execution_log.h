#pragma once

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <mutex>
#include <string>
#include <utility>

#include "common/descriptor.h"

namespace ledger {

/// A file of 64-bit call ids in which zero entries are padding. Writers store into shared mappings, so an
/// entry survives SIGKILL without a system call per entry. The file may be truncated to zero bytes meanwhile.
class ExecutionLog {
 public:
  /// One thread's position in the log.
  class Writer {
   public:
    explicit Writer(ExecutionLog& log) : log_(log) {}
    Writer(const Writer&) = delete;
    Writer& operator=(const Writer&) = delete;
    ~Writer() { unmap_block(); }

    /// Returns false, with errno set, if the file cannot grow.
    bool append_call_id(std::uint64_t call_id) {
      for (int attempt = 0; attempt < 2; ++attempt) {
        if (entry_index_ == kBlockEntries && !map_next_block()) return false;
        current_writer = this;
        std::atomic_signal_fence(std::memory_order_seq_cst);
        block_[entry_index_++] = call_id;
        std::atomic_signal_fence(std::memory_order_seq_cst);  // Orders the entry before the handler's effect.
        if (std::exchange(current_writer, nullptr) != nullptr) return true;
        entry_index_ = kBlockEntries;
      }
      errno = EIO;
      return false;
    }

    /// Handles the SIGBUS of a store to a block that is no longer in the file. append_call_id then takes the
    /// next.
    static void detach_block(int signal_number);

   private:
    /// Set during a store, and cleared by detach_block if that fails.
    static inline constinit thread_local Writer* current_writer = nullptr;

    bool map_next_block();
    void unmap_block();

    ExecutionLog& log_;
    std::uint64_t* block_ = nullptr;
    std::size_t entry_index_ = kBlockEntries;
  };

  /// Creates the file, or appends to an existing one. Throws std::system_error.
  explicit ExecutionLog(const std::string& path);

 private:
  static constexpr std::size_t kBlockBytes = std::size_t{64} << 10;
  static constexpr std::size_t kBlockEntries = kBlockBytes / sizeof(std::uint64_t);

  Descriptor file_;
  std::mutex mutex_;
  std::size_t block_count_;
};

}  // namespace ledger
