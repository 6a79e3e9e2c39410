#pragma once

#include <optional>
#include <span>
#include <string>

#include "util/file_descriptor.h"

namespace crpc::test {

/// Executes this program again as root of new user, network and mount namespaces. Returns in that new
/// program, or if the namespaces are unavailable.
void enter_user_namespace(std::span<char*> arguments);
/// Returns why this machine cannot run the tests, if it cannot.
std::optional<std::string> find_skip_reason();

/// Runs `script` with `sh -e` in the calling thread's namespace and returns its output. Throws Error if it
/// fails.
std::string run_script(const std::string& script);

/// A host with only a loopback interface. Sockets, threads and processes belong to the namespace in which
/// they were created.
class NetworkNamespace {
 public:
  /// The calling thread enters the new namespace.
  NetworkNamespace();

  /// Moves the calling thread here.
  void enter_namespace() const;
  /// Returns the argument for `ip link ... netns`.
  std::string get_path() const;

 private:
  detail::FileDescriptor descriptor_;
};

}  // namespace crpc::test
