#include "crypto/key_log.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <system_error>

#include "util/file_descriptor.h"
#include "util/hex_text.h"

namespace crpc::detail {
namespace {

/// A pointer has no destructor, so a handshake may follow the destruction of the thread's other variables.
thread_local KeyObserver* thread_key_observer = nullptr;

}  // namespace

void set_thread_key_observer(KeyObserver observer) {
  delete std::exchange(thread_key_observer, observer ? new KeyObserver(std::move(observer)) : nullptr);
}

std::optional<std::string> append_to_private_file(const std::string& path, std::string_view text) {
  // Without O_NONBLOCK, a FIFO that has no reader would block the endpoint thread.
  const FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, 0600));
  struct stat status {};
  if (!file.is_open() || fstat(file.get(), &status) != 0) return std::generic_category().message(errno);
  if (status.st_uid != geteuid() || (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return fmt::format("it has owner {} and mode {:04o}, but needs owner {} and mode 0600", status.st_uid,
                       status.st_mode & ALLPERMS, geteuid());
  }
  const ssize_t byte_count = write(file.get(), text.data(), text.size());
  if (byte_count == std::ssize(text)) return std::nullopt;
  return std::generic_category().message(byte_count < 0 ? errno : ENOSPC);
}

void log_connection_keys(std::uint64_t connection_id, const ConnectionKeys& server_keys,
                         const EndpointOptions& options) {
  if (thread_key_observer != nullptr) (*thread_key_observer)(connection_id, server_keys);
  // Never freed, because endpoint threads may run while the process exits.
  static const std::string& path = *[] {
    const char* const value = secure_getenv("CRPC_KEY_LOG_FILE");
    return new std::string(value != nullptr ? value : "");
  }();
  if (path.empty()) return;
  const std::string line = fmt::format("{:016x} {} {}\n", connection_id, format_hex(server_keys.receive_key),
                                       format_hex(server_keys.send_key));
  const std::optional<std::string> error = append_to_private_file(path, line);
  // One flag for each result.
  static std::array<std::atomic_flag, 2> has_warned;
  if (has_warned[error ? 1 : 0].test_and_set()) return;
  options.log(LogLevel::kWarning,
              error ? fmt::format("cannot write to CRPC_KEY_LOG_FILE '{}': {}", path, *error)
                    : fmt::format("CRPC_KEY_LOG_FILE is set, so the traffic keys of all incoming "
                                  "connections are written to '{}'",
                                  path));
}

}  // namespace crpc::detail
