#pragma once

#include <map>
#include <optional>

#include "wire/gso_batch.h"

namespace crpc::detail {

/// The latest path error of each destination. Connections consult it only after a loss or a timeout.
class PathErrorLog {
 public:
  void record_error(const PathError& error, TimePoint now) {
    if (entries_.size() == kMaxEntries) entries_.clear();
    entries_[error.destination] = {error.cause, now + kLifetime};
  }
  /// Forgets an error that a delivered datagram of any size disproves.
  void record_delivery(const Address& destination) {
    const auto entry = entries_.find(destination);
    if (entry != entries_.end() && entry->second.cause != PathError::Cause::kPacketTooBig)
      entries_.erase(entry);
  }

  std::optional<PathError::Cause> find_cause(const Address& destination, TimePoint now) const {
    const auto entry = entries_.find(destination);
    if (entry == entries_.end() || now >= entry->second.expiry_time) return std::nullopt;
    return entry->second.cause;
  }

 private:
  static constexpr std::size_t kMaxEntries = 4096;
  /// Routers send about one ICMP message a second, and an ARP request fails after 3 s.
  static constexpr Duration kLifetime = std::chrono::seconds(4);

  struct Entry {
    PathError::Cause cause{};
    TimePoint expiry_time;
  };

  std::map<Address, Entry> entries_;
};

enum class SilenceEffect : std::uint8_t { kHandshakeTimeout, kCallTimeout, kServerDown };

/// Returns the ErrorText format of a timeout during which the server sent nothing. {value} is the timeout in
/// us.
const char* describe_silence(std::optional<PathError::Cause> cause, SilenceEffect effect);

}  // namespace crpc::detail
