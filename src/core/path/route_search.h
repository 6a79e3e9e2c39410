#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/path/source_port_pool.h"
#include "util/entropy.h"

namespace crpc::detail {

using ProbeNonce = std::array<std::byte, 16>;

/// A HELLO that asks whether a server answers on `route`.
struct RouteProbe {
  Route route;
  ProbeNonce nonce;
  /// Of the server that answered, or zero.
  std::uint64_t incarnation = 0;
  /// That server is at max_connections.
  bool is_server_full = false;
};

/// Returns the probe with `nonce`, or null.
RouteProbe* find_probe(std::span<RouteProbe> probes, const ProbeNonce& nonce);

/// Rounds of probes that try addresses from the default source port and from a new one. A new port escapes a
/// stale conntrack entry or a broken ECMP member.
class RouteSearch {
 public:
  /// The interval between early rounds (the Connection Attempt Delay of RFC 8305).
  static constexpr Duration kMinRoundInterval = std::chrono::milliseconds(250);
  static constexpr Duration kMaxRoundInterval = std::chrono::milliseconds(500);
  static constexpr std::size_t kMaxAddressesPerRound = 8;
  /// How often a better route is tried before an answer on a worse one is taken. A server that returns
  /// answers on every route, and one lost datagram must not move its clients.
  static constexpr std::uint32_t kAttemptCount = 3;

  /// `ports` and `entropy` outlive the search.
  RouteSearch(SourcePortPool& ports, const EntropySource& entropy, TimePoint now,
              Duration first_round_delay = kMinRoundInterval);
  RouteSearch(const RouteSearch&) = delete;
  RouteSearch& operator=(const RouteSearch&) = delete;
  ~RouteSearch() { --ports_.search_count; }

  Duration get_duration(TimePoint now) const { return now - start_time_; }
  bool has_started_round() const { return round_count_ > 0; }
  std::size_t get_round_count() const { return round_count_; }
  bool is_round_due(TimePoint now) const { return now >= round_time_; }

  /// Returns the probes to send, valid until the next round. They rank in this order: `first_route`, its
  /// address from other ports, and `addresses`.
  std::span<const RouteProbe> start_round(const Route& first_route, std::vector<Address> addresses,
                                          TimePoint now);
  /// Returns the probe of the current round with `nonce`, or null.
  RouteProbe* find_probe(const ProbeNonce& nonce) { return detail::find_probe(probes_, nonce); }
  /// Forgets the probes, and their answers, whose address is neither `current_address` nor in `addresses`.
  void discard_unlisted_probes(const Address& current_address, const std::vector<Address>& addresses);
  /// Returns the answered probe of the highest rank, or null. Only the server with `preferred_incarnation`
  /// can resolve the calls that it holds, so its answers outrank all others.
  const RouteProbe* find_best_answer(std::uint64_t preferred_incarnation) const;
  /// Returns the probes ahead of `answer`, to send again. Returns none once they have had their attempts.
  std::span<const RouteProbe> repeat_better_probes(const RouteProbe& answer);

 private:
  void renew_port(TimePoint now);

  SourcePortPool& ports_;
  const EntropySource& entropy_;
  TimePoint start_time_;
  TimePoint round_time_;
  std::size_t round_count_ = 0;
  std::uint32_t attempt_count_ = 0;
  std::vector<RouteProbe> probes_;
  std::shared_ptr<const SourcePort> new_port_;
  TimePoint port_renewal_time_;
  std::uint64_t port_serial_ = 0;
};

}  // namespace crpc::detail
