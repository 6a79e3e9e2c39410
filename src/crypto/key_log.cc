#include "crypto/key_log.h"

#include <fcntl.h>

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
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  const bool is_written = file.is_open() && write(file.get(), line.data(), line.size()) == std::ssize(line);
  const int error_number = errno;
  static std::atomic_flag has_warned;
  if (has_warned.test_and_set()) return;
  options.log(LogLevel::kWarning,
              is_written ? fmt::format("CRPC_KEY_LOG_FILE is set, so the traffic keys of all incoming "
                                       "connections are written to '{}'",
                                       path)
                         : fmt::format("cannot write to CRPC_KEY_LOG_FILE '{}': {}", path,
                                       std::generic_category().message(error_number)));
}

}  // namespace crpc::detail
