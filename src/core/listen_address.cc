#include "core/listen_address.h"

#include <algorithm>

namespace crpc::detail {
namespace {

/// A burst of handshakes shares one lookup, and an address that moves between hosts is soon noticed.
constexpr Duration kCacheDuration = std::chrono::milliseconds(10);

bool is_wildcard(const Address& address) {
  return std::all_of(address.ip.end() - (address.is_ipv4() ? 4 : 16), address.ip.end(),
                     [](std::uint8_t byte) { return byte == 0; });
}

}  // namespace

bool ListenAddress::matches_ip(const Address& dialled, TimePoint now) {
  // A datagram to a wildcard address never leaves the client's host.
  if (dialled.ip == address_.ip || is_wildcard(dialled)) return true;
  if (!is_wildcard(address_) || (address_.is_ipv4() && !dialled.is_ipv4())) return false;
  if (now >= cache_expiry_time_) {
    cached_results_.clear();
    cache_expiry_time_ = now + kCacheDuration;
  }
  const auto [entry, is_new] = cached_results_.try_emplace(dialled);
  if (is_new) entry->second = is_host_address_(dialled);
  return entry->second;
}

}  // namespace crpc::detail
