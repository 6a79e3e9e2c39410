#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <optional>

#include "cluster/child_process.h"
#include "crpc/replication/etcd_store.h"
#include "unit/replication/storage/storage_fixture.h"

namespace crpc::test {

inline void run_shell_command(const std::string& command) {
  if (std::system(command.c_str()) != 0) throw Error("this command failed: " + command);
}

/// Returns `count` new "IP:PORT" of a loopback IP address that no other process uses. The ports lie below the
/// ephemeral range, in which any client's socket could take one while its server is down.
inline std::vector<std::string> make_listen_addresses(std::size_t count) {
  std::vector<std::string> addresses(count);
  std::ranges::generate(addresses, ledger::make_listen_address);
  return addresses;
}

/// Returns the IP address of make_listen_addresses.
inline std::string get_private_host() {
  const std::string address = ledger::make_listen_address();
  return address.substr(0, address.find(':'));
}

/// Three etcd processes that end with this object. The constructor waits until they answer.
class EtcdCluster {
 public:
  static constexpr std::size_t kMemberCount = 3;
  static constexpr std::size_t kQuotaBytes = 16 << 20;

  /// With `requires_tls`, clients need the certificate of get_options.
  explicit EtcdCluster(bool requires_tls = false) {
    if (requires_tls) {
      options_.ca_file = options_.certificate_file = create_certificate("etcd");
      options_.key_file = options_.ca_file + ".key";
    }
    for (std::size_t index = 0; index < kMemberCount; ++index) start_member(index);
    wait_until_available();
  }

  std::string get_location() const {
    return fmt::format("etcd:{}", fmt::join(addresses_.begin(), addresses_.begin() + kMemberCount, ","));
  }
  const std::string& get_address(std::size_t index) const { return addresses_[index]; }
  const replication::EtcdOptions& get_options() const { return options_; }
  std::shared_ptr<replication::ConfigurationStore> open_store() const {
    return replication::open_store(get_location(), options_);
  }

  /// With `is_alone`, the member has lost its data, and starts a cluster of its own.
  void start_member(std::size_t index, bool is_alone = false) {
    const std::string name = fmt::format("member{}", index);
    const std::string client_url = (options_.ca_file.empty() ? "http://" : "https://") + addresses_[index];
    const std::string peer_url =
        "http://" + (is_alone ? make_listen_addresses(1)[0] : addresses_[kMemberCount + index]);
    ledger::Arguments arguments = {"-c",
                                   "exec \"$@\" 2>>\"$0\"",
                                   directory_.get_path(name + ".log"),
                                   "etcd",
                                   "--name=" + name,
                                   "--data-dir=" + directory_.get_path(is_alone ? "alone" : name),
                                   "--listen-client-urls=" + client_url,
                                   "--advertise-client-urls=" + client_url,
                                   "--listen-peer-urls=" + peer_url,
                                   "--initial-advertise-peer-urls=" + peer_url,
                                   "--initial-cluster=" + (is_alone ? name + "=" + peer_url : format_peers()),
                                   "--heartbeat-interval=30",
                                   "--election-timeout=300",
                                   fmt::format("--quota-backend-bytes={}", kQuotaBytes)};
    if (!options_.ca_file.empty()) {
      arguments.insert(arguments.end(),
                       {"--client-cert-auth", "--trusted-ca-file=" + options_.ca_file,
                        "--cert-file=" + options_.certificate_file, "--key-file=" + options_.key_file});
    }
    members_[index].emplace("/bin/sh", arguments);
  }
  void kill_member(std::size_t index) { members_[index].reset(); }
  void signal_member(std::size_t index, int signal_number) {
    members_[index].value().send_signal(signal_number);
  }

  /// Runs etcdctl against the first member.
  void run_etcdctl(const std::string& arguments) const {
    run_shell_command(
        fmt::format("ETCDCTL_API=3 etcdctl --endpoints={} --command-timeout=60s {} >/dev/null 2>&1",
                    addresses_[0], arguments));
  }
  /// Writes values until etcd raises its NOSPACE alarm, and so rejects every write.
  void exhaust_quota() const {
    const std::string path = directory_.get_path("value");
    std::ofstream(path) << std::string(1 << 20, 'x');
    run_shell_command(fmt::format(
        "export ETCDCTL_API=3 ETCDCTL_ENDPOINTS={}; until etcdctl alarm list | grep -q NOSPACE; do "
        "etcdctl put filler <{} >/dev/null 2>&1 || true; done",
        addresses_[0], path));
  }
  void save_snapshot() const { run_etcdctl("snapshot save " + directory_.get_path("snapshot")); }
  /// The members keep their names, addresses and cluster id.
  void restore_snapshot() {
    start_from_snapshot();
    wait_until_available();
  }
  /// The same, without a request of crpc.
  void start_from_snapshot() {
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      kill_member(index);
      const std::string name = fmt::format("member{}", index);
      std::filesystem::remove_all(directory_.get_path(name));
      run_etcdctl(
          fmt::format("snapshot restore {} --name={} --data-dir={} --initial-cluster={} "
                      "--initial-advertise-peer-urls=http://{}",
                      directory_.get_path("snapshot"), name, directory_.get_path(name), format_peers(),
                      addresses_[kMemberCount + index]));
    }
    for (std::size_t index = 0; index < kMemberCount; ++index) start_member(index);
  }

  void wait_until_available() const {
    const auto store = open_store();
    for (int attempt = 1;; ++attempt) {
      try {
        replication::list_shards(*store, "availability");
        return;
      } catch (const replication::StoreError& error) {
        if (attempt == 30)
          throw Error(error.what() + ("\n" + read_whole_file(directory_.get_path("member0.log"))));
      }
    }
  }

  /// Returns the path of a new self-signed certificate for the members' address. Its key is in PATH.key.
  std::string create_certificate(const std::string& name) const {
    std::string path = directory_.get_path(name + ".pem");
    run_shell_command(fmt::format(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /O={0} -days 2 "
        "-addext subjectAltName=IP:{1} -out {2} -keyout {2}.key 2>/dev/null",
        name, get_private_host(), path));
    return path;
  }

 private:
  std::string format_peers() const {
    std::vector<std::string> peers;
    for (std::size_t peer = 0; peer < kMemberCount; ++peer)
      peers.push_back(fmt::format("member{}=http://{}", peer, addresses_[kMemberCount + peer]));
    return fmt::format("{}", fmt::join(peers, ","));
  }

  TemporaryDirectory directory_;
  /// Those for clients, and then those for peers.
  std::vector<std::string> addresses_ = make_listen_addresses(2 * kMemberCount);
  replication::EtcdOptions options_;
  std::array<std::optional<ledger::ChildProcess>, kMemberCount> members_;
};

}  // namespace crpc::test
