#include "endpoint/default_log.h"

#include <fmt/format.h>

#include <atomic>
#include <memory>

#include "endpoint/log_queue.h"
#include "util/fork_detector.h"
#include "util/standard_error.h"

namespace crpc::detail {
namespace {

/// How long a blocked standard error can delay the exit of the process.
constexpr Duration kExitFlushTimeout = std::chrono::seconds(1);

/// Marks a queued message that is written as it is, because it is a formatted line or the remainder of one.
constexpr LogLevel kPreformattedLevel = LogLevel::kInfo;

std::string_view get_prefix(LogLevel level) {
  return level == LogLevel::kError ? "crpc: error: " : "crpc: warning: ";
}

void write_queued_message(LogLevel level, std::string_view message) {
  if (level != kPreformattedLevel) write_standard_error(get_prefix(level));
  write_standard_error(message);
  if (level != kPreformattedLevel) write_standard_error("\n");
}

struct ProcessLog {
  const ForkDetector fork_detector;
  /// Keeps the parent's log, which cannot be destroyed, reachable for a leak checker.
  const ProcessLog* inherited_log;
  LogQueue queue{write_queued_message};
};

/// Never freed, because an endpoint thread may outlive the static destructors.
constinit std::atomic<ProcessLog*> process_log{nullptr};

bool is_own_log(const ProcessLog* log) { return log != nullptr && !log->fork_detector.is_inherited(); }

LogQueue& get_process_queue() {
  ProcessLog* log = process_log.load();
  if (is_own_log(log)) return log->queue;
  std::unique_ptr<ProcessLog> new_log(new ProcessLog{{}, log});
  return process_log.compare_exchange_strong(log, new_log.get()) ? new_log.release()->queue : log->queue;
}

[[gnu::destructor]] void flush_process_log() {
  if (ProcessLog* log = process_log.load(); is_own_log(log)) log->queue.flush_messages(kExitFlushTimeout);
}

}  // namespace

void log_to_standard_error(LogLevel level, std::string_view message) noexcept {
  if (level == LogLevel::kInfo) return;
  // A message that is written before the return survives a crash. It must not overtake queued ones.
  ProcessLog* const log = process_log.load();
  const std::size_t written_bytes = is_own_log(log) && log->queue.has_backlog()
                                        ? 0
                                        : try_write_standard_error({get_prefix(level), message, "\n"});
  if (written_bytes == get_prefix(level).size() + message.size() + 1) return;
  try {
    const std::string line = fmt::format("{}{}\n", get_prefix(level), message);
    get_process_queue().post_message(kPreformattedLevel, std::string_view(line).substr(written_bytes));
  } catch (const std::exception&) {
    return;  // Without memory for the queue, the message is lost.
  }
}

}  // namespace crpc::detail
