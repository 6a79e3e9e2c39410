#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "crpc/types.h"

namespace ledger {

/// Writes lines to standard output, in order, on a thread of its own, so that a stalled reader blocks no
/// caller. Thread-safe.
class LineWriter {
 public:
  /// Beyond this, the oldest waiting line is discarded.
  static constexpr std::size_t kMaxQueuedLines = 1024;

  /// The first call starts the thread, which inherits the caller's signal mask.
  static LineWriter& get_instance();

  void post_line(std::string_view line);
  /// Waits up to `timeout`. Returns true if every line was written, or its write has failed.
  bool wait_until_written(crpc::Duration timeout);

 private:
  LineWriter();
  [[noreturn]] void write_lines();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::string> lines_;
  bool is_writing_ = false;
};

}  // namespace ledger
