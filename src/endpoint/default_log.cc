#include "endpoint/default_log.h"

#include <atomic>
#include <memory>

#include "endpoint/log_queue.h"
#include "util/fork_detector.h"
#include "util/standard_error.h"

namespace crpc::detail {
namespace {

/// How long a blocked standard error can delay the exit of the process.
constexpr Duration kExitFlushTimeout = std::chrono::seconds(1);

struct ProcessLog {
  const ForkDetector fork_detector;
  /// Keeps the parent's log, which cannot be destroyed, reachable for a leak checker.
  const ProcessLog* inherited_log;
  LogQueue queue{[](LogLevel level, std::string_view message) {
    write_standard_error({level == LogLevel::kError ? "crpc: error: " : "crpc: warning: ", message, "\n"});
  }};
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
  try {
    get_process_queue().post_message(level, message);
  } catch (const std::exception&) {
    return;  // Without memory for the queue, the message is lost.
  }
}

}  // namespace crpc::detail
