#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace crpc {

/// A 256-bit secret shared by the endpoints of a cluster.
struct ClusterKey {
  std::array<std::byte, 32> bytes{};

  static ClusterKey generate();
  /// Parses 64 hexadecimal digits. Throws Error, whose message never contains key material.
  static ClusterKey parse_hex(std::string_view text);
  /// Creates a key file with mode 0600. Throws Error if `path` exists.
  void save_file(const std::string& path) const;
};

/// The keys of an endpoint, or the explicit choice to have none. An endpoint refuses to start with a
/// default-constructed value.
class Credentials {
 public:
  Credentials() = default;
  Credentials(const ClusterKey& key) : keys_{key} {}  // NOLINT(google-explicit-constructor)
  /// New outgoing connections use the first key. Every key is accepted.
  explicit Credentials(std::vector<ClusterKey> keys) : keys_(std::move(keys)) {}

  /// Reads a key file: one key of 64 hexadecimal digits per line. Throws Error.
  static Credentials load_file(const std::string& path);

  /// No authentication and no encryption; datagrams carry a CRC32C.
  static Credentials make_insecure() {
    Credentials credentials;
    credentials.is_insecure_ = true;
    return credentials;
  }

  bool is_insecure() const { return is_insecure_; }
  const std::vector<ClusterKey>& get_keys() const { return keys_; }

 private:
  std::vector<ClusterKey> keys_;
  bool is_insecure_ = false;
};

}  // namespace crpc
