#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <mutex>

#include "payments.pb.h"

namespace payments {

/// Keeps one shard's latest Receipt for the gateway's next start. Thread-safe.
class ReceiptFile {
 public:
  /// Opens or creates the file and its directory. Throws crpc::Error if that fails, the file is corrupt, or
  /// another process uses it.
  explicit ReceiptFile(const std::filesystem::path& path);

  /// Returns what the file held when it was opened. The receipt of a new file is empty.
  const Receipt& get_initial_receipt() const { return initial_receipt_; }
  /// Returns true once `receipt`, or one with a higher `entry_count`, is on disk. Restores a file that was
  /// deleted or replaced, also for an empty `receipt`. Logs a failure.
  bool store_receipt(const Receipt& receipt);

 private:
  /// Sets `file_` and `stored_receipt_`, or throws as the constructor does and changes neither.
  void open_file();
  /// Returns whether `path_` still names `file_`.
  bool is_file_linked() const;
  /// Includes errno.
  std::string format_error(const std::string& operation) const;

  const std::filesystem::path path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, fclose};
  Receipt initial_receipt_;
  std::mutex mutex_;
  /// What `file_` holds.
  Receipt stored_receipt_;
  /// The highest of `initial_receipt_` and the arguments of store_receipt.
  Receipt latest_receipt_;
  bool has_last_write_failed_ = false;
};

}  // namespace payments
