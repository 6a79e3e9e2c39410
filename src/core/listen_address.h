#pragma once

#include <functional>
#include <map>

#include "crpc/address.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Decides whether an IP address that a client dialled is one on which this endpoint listens.
class ListenAddress {
 public:
  ListenAddress() = default;
  /// `is_host_address` is consulted only if `address` is a wildcard.
  ListenAddress(const Address& address, std::function<bool(const Address&)> is_host_address)
      : address_(address), is_host_address_(std::move(is_host_address)) {}

  std::uint16_t get_port() const { return address_.port; }
  bool matches_ip(const Address& dialled, TimePoint now);

 private:
  Address address_;
  std::function<bool(const Address&)> is_host_address_;
  std::map<Address, bool> cached_results_;
  TimePoint cache_expiry_time_;
};

}  // namespace crpc::detail
