#include "process/network/network_namespace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include <cstdio>
#include <cstdlib>
#include <vector>

#include "crpc/types.h"

namespace crpc::test {
namespace {

constexpr const char* kMarkerVariable = "CRPC_TEST_IN_USER_NAMESPACE";

/// Uses every kernel feature and program that the tests need.
constexpr const char* kFeatureCheck = R"(unshare -Urnm sh -ec '
  ip link add name left type veth peer name right
  ip link add name tunnel type vxlan id 1 dstport 4789
  ip address add fd00::1/64 dev left
  nft "table inet check { chain nat { type nat hook postrouting priority 100; masquerade; }; }"
  conntrack -F
  echo 1 >/proc/sys/net/ipv4/ip_forward
  mount --bind /dev/null /etc/hosts')";

bool is_in_user_namespace() { return secure_getenv(kMarkerVariable) != nullptr; }

}  // namespace

std::string run_script(const std::string& script) {
  // NOLINTNEXTLINE(cert-env33-c): the scripts are the tests' own text.
  std::FILE* pipe = popen(("exec 2>&1; set -e; PATH=$PATH:/usr/sbin:/sbin\n" + script).c_str(), "r");
  if (pipe == nullptr) throw fmt::system_error(errno, "popen");
  std::string output;
  for (int character = 0; (character = std::fgetc(pipe)) != EOF;) output += static_cast<char>(character);
  if (pclose(pipe) != 0) throw Error(fmt::format("{}\nin the script:\n{}", output, script));
  return output;
}

std::optional<std::string> find_skip_reason() {
  if (is_in_user_namespace()) return std::nullopt;
  try {
    run_script(kFeatureCheck);
    return std::nullopt;
  } catch (const Error& error) {
    return fmt::format("user namespaces with veth, VXLAN, IPv6 and nftables are unavailable: {}",
                       error.what());
  }
}

void enter_user_namespace(std::span<char*> arguments) {
  if (is_in_user_namespace() || find_skip_reason()) return;
  const std::string marker = fmt::format("{}=1", kMarkerVariable);
  std::vector<const char*> command{"env", marker.c_str(), "unshare", "-Urnm"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  command.push_back(nullptr);
  execvp(command.front(), const_cast<char**>(command.data()));
  throw fmt::system_error(errno, "cannot execute unshare");
}

NetworkNamespace::NetworkNamespace() {
  if (!is_in_user_namespace()) throw Error("the test is not in its own user namespace");
  if (unshare(CLONE_NEWNET) != 0) throw fmt::system_error(errno, "unshare");
  descriptor_ = detail::FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  // Duplicate address detection would delay IPv6 by a second.
  run_script(R"(ip link set lo up
    echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
    echo 1 >/proc/sys/net/ipv4/ip_forward
    echo 1 >/proc/sys/net/ipv6/conf/all/forwarding)");
}

void NetworkNamespace::enter_namespace() const {
  if (setns(descriptor_.get(), CLONE_NEWNET) != 0) throw fmt::system_error(errno, "setns");
}

std::string NetworkNamespace::get_path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.get());
}

}  // namespace crpc::test
