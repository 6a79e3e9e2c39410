#pragma once

#include <map>

#include "core/connection/liveness.h"
#include "crpc/address.h"
#include "crypto/secret_tree.h"

namespace crpc::detail {

/// The resumption secrets of one open outgoing connection.
class ResumptionSource {
 public:
  /// All of an endpoint, by server address.
  using Index = std::multimap<Address, ResumptionSource*>;

  /// The references outlive it.
  ResumptionSource(Index& index, const Address& address, const Welcome& welcome, const ResumptionSecret& root,
                   const LossRecovery& recovery, const Liveness& connection_liveness)
      : connection_id(welcome.connection_id),
        secrets(root),
        liveness(connection_liveness),
        recovery_(recovery),
        idle_timeout_(std::chrono::milliseconds(std::uint32_t{welcome.idle_timeout_ms})),
        index_(index),
        entry_(index.emplace(address, this)) {}
  ResumptionSource(const ResumptionSource&) = delete;
  ResumptionSource& operator=(const ResumptionSource&) = delete;
  ~ResumptionSource() { index_.erase(entry_); }

  /// Returns the newest source whose server at `address` cannot have expired it, or null.
  static ResumptionSource* find_source(const Index& index, const Address& address, TimePoint now) {
    for (auto [begin, entry] = index.equal_range(address); entry != begin;) {
      ResumptionSource* const source = (--entry)->second;
      const TimePoint ack_time = source->recovery_.get_acked_send_time();
      if (ack_time != TimePoint{} && now < ack_time + source->idle_timeout_ && !source->secrets.empty())
        return source;
    }
    return nullptr;
  }

  /// The one that the server issued.
  const std::uint64_t connection_id;
  SecretTree secrets;
  const Liveness& liveness;

 private:
  const LossRecovery& recovery_;
  const Duration idle_timeout_;
  Index& index_;
  const Index::iterator entry_;
};

}  // namespace crpc::detail
