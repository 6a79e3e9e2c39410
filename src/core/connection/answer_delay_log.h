#pragma once

#include <algorithm>
#include <map>

#include "crpc/address.h"
#include "crpc/types.h"

namespace crpc::detail {

/// The servers whose latest answer to an endpoint was late. A probe or HELLO that follows its predecessor
/// sooner than such an answer takes only lengthens the queue that delays it. All connections to an address
/// share the entry, because a new or rarely used one has no recent round-trip time (journal/late-answers.md).
class AnswerDelayLog {
 public:
  /// A shorter delay is not late. The PTO covers it.
  static constexpr Duration kMinDelay = std::chrono::milliseconds(4);
  /// A deferred probe or HELLO checks this often whether it must still wait.
  static constexpr Duration kRecheckInterval = std::chrono::milliseconds(32);

  /// The probes of fewer clients are no load for a server, whose delay is then that of its handlers.
  static constexpr int kMinClientCount = 16;

  struct Delay {
    /// Returns how long the latest of `unanswered_count` datagrams waits for its answer. The queue may have
    /// grown since the measurement. One that overflows cannot grow, so each further datagram doubles the
    /// wait.
    Duration compute_deferral(std::uint32_t unanswered_count) const {
      return is_lasting ? std::min(duration * (1 << std::min(unanswered_count, 16U)), 2 * kMaxDelay)
                        : std::min(2 * duration, kMaxStallDeferral);
    }

    Duration duration{};
    /// The part of `duration` that the datagram spent in the server.
    Duration server_duration{};
    /// A datagram that left after one late answer has drawn another, so the cause is no single stall.
    bool is_lasting = false;
    /// The delay is lasting, and a call had expired shortly before the latest answer. Probes and HELLOs that
    /// fit in the calls' timeouts would then keep the server overloaded.
    bool is_overloaded = false;
  };

  /// `server` has answered a datagram at `now`, `delay` later than it could have without queues.
  /// `server_delay` of that was in the server.
  void record_answer(const Address& server, Duration delay, Duration server_delay, TimePoint now) {
    if (delay >= kMinDelay) [[unlikely]] {
      record_late_answer(server, std::min(delay, kMaxDelay), server_delay, now);
    } else {
      forget_server(server);
    }
  }

  /// No probe or HELLO to `server` needs to wait.
  void forget_server(const Address& server) {
    if (!entries_.empty()) [[unlikely]]
      entries_.erase(server);
  }

  /// As record_answer, for a HELLO. Until the first ack, nothing tells its round-trip time from a queue.
  void record_handshake_answer(const Address& server, Duration delay, TimePoint now) {
    handshake_delay_ = delay;
    record_answer(server, delay, delay, now);
  }

  /// A call to `server` has expired at `deadline`.
  void record_call_timeout(const Address& server, TimePoint deadline) {
    if (const auto entry = entries_.find(server); entry != entries_.end())
      entry->second.overload_end_time = deadline + kOverloadDuration;
  }

  /// Returns the `delay` of the latest record_handshake_answer, for any server.
  Duration get_handshake_delay() const { return handshake_delay_; }
  /// Returns zero unless the latest answer of `server` was late, is recent, and can explain a connection's
  /// `silence_duration`.
  Delay find_delay(const Address& server, Duration silence_duration, TimePoint now) const {
    const auto entry = entries_.find(server);
    if (entry == entries_.end() || now >= entry->second.expiry_time) return {};
    const Delay& delay = entry->second.delay;
    return silence_duration < kMaxSilenceFactor * delay.duration ? delay : Delay{};
  }

 private:
  /// A delay explains a silence of this many times its duration: the waits for a datagram and its first
  /// probe.
  static constexpr int kMaxSilenceFactor = 6;
  static constexpr Duration kMaxDelay = std::chrono::seconds(1);
  static constexpr Duration kMaxStallDeferral = std::chrono::milliseconds(200);
  /// A delay applies for this many times as long as the answers have been late, up to kMaxLifetime.
  static constexpr int kLifetimeFactor = 4;
  static constexpr Duration kMaxLifetime = std::chrono::seconds(10);
  /// A late answer within this time after a call's timeout shows an overload.
  static constexpr Duration kOverloadDuration = 2 * kMaxDelay;

  struct Entry {
    Delay delay;
    /// Of the first and of the latest of the consecutive late answers.
    TimePoint first_answer_time;
    TimePoint last_answer_time;
    TimePoint expiry_time;
    TimePoint overload_end_time{};
  };

  void record_late_answer(const Address& server, Duration delay, Duration server_delay, TimePoint now) {
    if (now >= purge_time_) {
      std::erase_if(entries_,
                    [&](const auto& pair) { return pair.second.last_answer_time + kMaxLifetime <= now; });
      purge_time_ = now + kMaxLifetime;
    }
    Entry& entry = entries_.try_emplace(server, Entry{{}, now, now, now}).first->second;
    const bool is_lasting = now - delay >= entry.first_answer_time;
    entry.delay = {delay, std::min(server_delay, delay), is_lasting,
                   is_lasting && now < entry.overload_end_time};
    entry.last_answer_time = now;
    entry.expiry_time =
        now + std::min(kLifetimeFactor * (now - entry.first_answer_time + delay), kMaxLifetime);
  }

  std::map<Address, Entry> entries_;
  TimePoint purge_time_;
  Duration handshake_delay_{};
};

}  // namespace crpc::detail
