#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/path/source_port_pool.h"
#include "crpc/server_name.h"
#include "util/entropy.h"

namespace crpc::detail {

/// A HELLO that asks whether a server answers on `route`.
struct RouteProbe {
  Route route;
  std::array<std::byte, 16> nonce;
};

/// Chooses the route of a peer's new connections.
///
/// While the current route fails, rounds of probes try each address of the server's name from the default
/// source port and from a new one. A new port escapes a stale conntrack entry or a broken ECMP member. The
/// selector has no timer: the timeouts of the connection on the current route drive it.
class RouteSelector {
 public:
  /// The delay before the first round, and between early rounds (the Connection Attempt Delay of RFC 8305).
  static constexpr Duration kMinRoundInterval = std::chrono::milliseconds(250);
  static constexpr Duration kMaxRoundInterval = std::chrono::milliseconds(500);
  static constexpr std::size_t kMaxAddressesPerRound = 8;
  /// The current route is left after this many failures that follow an answer on another route. A server that
  /// returns answers on every route, and one lost datagram must not move its clients.
  static constexpr std::uint32_t kSwitchFailureCount = 3;

  /// `ports` and `entropy` outlive the selector.
  RouteSelector(ServerName name, SourcePortPool& ports, const EntropySource& entropy);

  const ServerName& get_name() const { return name_; }
  const Route& get_route() const { return route_; }
  /// Returns the incarnation that answered when the route was chosen, or zero if none did.
  std::uint64_t get_incarnation() const { return incarnation_; }
  bool is_searching() const { return search_ != nullptr; }

  /// Records that the current route served a connection, which ends the search.
  void record_progress() { search_.reset(); }
  /// Records a timeout or a refusal on the current route, and may change the route. `is_definite` skips the
  /// delay before the first round. Returns the probes to send, valid until the next call.
  std::span<const RouteProbe> record_failure(bool is_definite, TimePoint now);

  /// Changes to the first address of the name if a lookup has removed the current one.
  void leave_removed_address();

  /// Returns the probe of the current round with `nonce`, or null.
  const RouteProbe* find_probe(const std::array<std::byte, 16>& nonce) const;
  /// Records that a server that accepts connections answered `probe`, a result of find_probe.
  void record_answer(const RouteProbe& probe, std::uint64_t incarnation);

 private:
  struct Answer {
    Route route;
    std::size_t probe_index;
    std::uint64_t incarnation;
    std::uint32_t failure_count = 0;
  };

  struct Search {
    TimePoint start_time;
    TimePoint round_time;
    std::size_t round_count = 0;
    /// In order of preference, starting with the current route.
    std::vector<RouteProbe> probes;
    std::optional<Answer> best_answer;
  };

  void start_round(TimePoint now);

  std::unique_ptr<Search> search_;
  ServerName name_;
  SourcePortPool& ports_;
  const EntropySource& entropy_;
  Route route_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t port_serial_ = 0;
};

}  // namespace crpc::detail
