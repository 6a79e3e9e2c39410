#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "crpc/address.h"

namespace crpc {
namespace detail {
class NameState;
}  // namespace detail

/// What a session dials: an address, a list of addresses, or a host name with its current addresses.
/// SessionOptions::balancing_policy chooses among them.
///
/// Thread-safe. Copies share the results of the resolver, so many sessions need only one lookup.
class ServerName {
 public:
  ServerName(const Address& address = {}) : address_(address) {}  // NOLINT(google-explicit-constructor)
  /// `addresses` is in order of preference: sessions return to an earlier address when it answers again.
  /// Throws Error if it is empty.
  explicit ServerName(std::vector<Address> addresses);
  /// Accepts what Address::resolve_all does, or a comma-separated list of those, and blocks likewise. Throws
  /// Error if `text` is malformed. A host name that does not resolve counts as a server that is down, until a
  /// later lookup succeeds. Only a list without host names has an order of preference.
  static ServerName resolve(std::string_view text);

  /// Returns the latest addresses, or none if the host name has never resolved.
  std::vector<Address> get_addresses() const;
  /// Returns why the name has no address, or an empty string if it has one.
  std::string get_lookup_error() const;
  /// Resolves a host name again on a background thread, unless a lookup is running or has just ended. If the
  /// lookup fails, the addresses stay.
  void start_refresh() const;
  /// Equal strings mean the same server.
  std::string to_string() const;

 protected:
  explicit ServerName(std::shared_ptr<detail::NameState> state) : state_(std::move(state)) {}

 private:
  friend class detail::NameState;

  /// Used if `state_` is null.
  Address address_;
  std::shared_ptr<detail::NameState> state_;
};

/// A list of addresses that the application can replace while sessions use it, as when it promotes a standby.
/// Copies, also those of type ServerName, refer to the same list.
class MutableServerName : public ServerName {
 public:
  /// `addresses` is in order of preference. Throws Error if it is empty or has a port of 0.
  explicit MutableServerName(std::vector<Address> addresses);

  /// Untransmitted calls go to the first of `addresses` if that one has changed, or if their address is no
  /// longer listed. Transmitted calls stay with their server. Thread-safe. Throws Error as the constructor.
  void set_addresses(std::vector<Address> addresses) const;
};

}  // namespace crpc
