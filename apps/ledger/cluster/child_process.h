#pragma once

#include <sys/types.h>

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/descriptor.h"

namespace ledger {

using Arguments = std::vector<std::string>;

/// A crpc-ledger process whose standard output is captured. It is killed when this object is destroyed or
/// the thread that created it ends, by SIGKILL too.
class ChildProcess {
 public:
  /// Throws std::system_error.
  ChildProcess(const std::string& executable, Arguments arguments);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;

  /// Skips to the next output line that starts with `prefix` and returns it. Throws crpc::Error if the
  /// output ends first or stays silent for two minutes.
  std::string read_line(std::string_view prefix);
  /// Returns the address from the next "listening on" line.
  std::string read_listen_address();
  nlohmann::json read_json();
  /// Returns whether output, or its end, can be read without blocking.
  bool has_output() const { return !buffer_.empty() || wait_until_readable(0); }

  /// Returns the exit code, or 128 plus the number of the signal that ended the process.
  int wait_for_exit();

 private:
  bool wait_until_readable(int timeout_ms) const;

  std::string description_;
  pid_t pid_ = 0;
  std::optional<int> exit_code_;
  std::optional<Descriptor> output_;
  std::string buffer_;
};

/// Returns an address that stays free while its server restarts: the IP address is of this process alone, and
/// the port is below those that the kernel selects. Not thread-safe.
std::string make_listen_address();

/// Returns `first` followed by `second`.
Arguments join_arguments(Arguments first, const Arguments& second);

}  // namespace ledger
