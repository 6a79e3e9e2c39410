#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace crpc {

/// Throws Error unless `name` has 1 to 63 ASCII letters, digits and characters of "._-:/@". The message does
/// not contain `name`, which could be a misplaced key.
void validate_key_name(std::string_view name);

/// A 256-bit secret shared by a server and some of its clients.
struct ClusterKey {
  std::array<std::byte, 32> bytes{};
  /// On a server, the identity of the callers that use this key; see ServerCall::get_identity. It is
  /// optional and case-sensitive, several keys may share it, and it is never transmitted.
  std::string name{};
  /// Set by parse_hex. Without it, a key of all zeros counts as uninitialized and is rejected.
  bool is_parsed = false;

  static ClusterKey generate();
  /// Parses 64 hexadecimal digits. Throws Error, whose message never contains key material.
  static ClusterKey parse_hex(std::string_view text);
  /// Creates a key file with mode 0600. Throws Error if `path` exists or the key is uninitialized.
  void save_file(const std::string& path) const;
};

/// The keys of an endpoint, or the explicit choice to have none. An endpoint refuses to start with a
/// default-constructed value.
class Credentials {
 public:
  Credentials() = default;
  Credentials(const ClusterKey& key) { add_key(key); }  // NOLINT(google-explicit-constructor)
  /// A server accepts every key. A client uses the first of its first eight that the server has. Throws Error
  /// if a name is invalid, or a key is uninitialized or listed under two names.
  explicit Credentials(const std::vector<ClusterKey>& keys) {
    for (const ClusterKey& key : keys) add_key(key);
  }

  /// Reads a key file. A line has a key of 64 hexadecimal digits and an optional name. `#` at the start of a
  /// line or after whitespace starts a comment. Throws Error, also if any user can write the file.
  static Credentials load_file(const std::string& path);
  /// As load_file, with the content of a key file, such as from a secret store.
  static Credentials parse_text(std::string_view text);

  /// No authentication and no encryption; datagrams carry a CRC32C.
  static Credentials make_insecure() {
    Credentials credentials;
    credentials.is_insecure_ = true;
    return credentials;
  }

  bool is_insecure() const { return is_insecure_; }
  const std::vector<ClusterKey>& get_keys() const { return keys_; }

 private:
  /// Errors name `source`.
  static Credentials parse_keys(std::string text, std::string_view source);
  void add_key(const ClusterKey& key);

  std::vector<ClusterKey> keys_;
  bool is_insecure_ = false;
};

}  // namespace crpc
