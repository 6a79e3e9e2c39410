#include "core/path/route_search.h"

#include <algorithm>

namespace crpc::detail {
namespace {

/// Each new source port leaves a conntrack entry per address, for about 30 s. In a long outage the searches
/// of an endpoint together therefore take one new port in this time.
constexpr Duration kPortIntervalPerSearch = std::chrono::milliseconds(200);
constexpr Duration kMaxPortInterval = std::chrono::seconds(30);

}  // namespace

RouteProbe* find_probe(std::span<RouteProbe> probes, const ProbeNonce& nonce) {
  const auto probe = std::find_if(probes.begin(), probes.end(),
                                  [&](const RouteProbe& entry) { return entry.nonce == nonce; });
  return probe != probes.end() ? &*probe : nullptr;
}

RouteSearch::RouteSearch(SourcePortPool& ports, const EntropySource& entropy, TimePoint now,
                         Duration first_round_delay)
    : ports_(ports), entropy_(entropy), start_time_(now), round_time_(now + first_round_delay) {
  ++ports_.search_count;
}

void RouteSearch::renew_port(TimePoint now) {
  if (new_port_ && now < port_renewal_time_) return;
  new_port_ = ports_.acquire_newer_port(port_serial_);
  port_renewal_time_ =
      now + std::min({get_duration(now), ports_.search_count * kPortIntervalPerSearch, kMaxPortInterval});
}

std::span<const RouteProbe> RouteSearch::start_round(const Route& first_route, std::vector<Address> addresses,
                                                     TimePoint now) {
  if (addresses.size() > kMaxAddressesPerRound) {
    const auto offset = static_cast<std::ptrdiff_t>(round_count_ * kMaxAddressesPerRound % addresses.size());
    std::rotate(addresses.begin(), addresses.begin() + offset, addresses.end());
    addresses.resize(kMaxAddressesPerRound);
  }
  addresses.insert(addresses.begin(), first_route.address);
  renew_port(now);

  std::vector<RouteProbe> probes;
  const auto add_probe = [&](const Route& route) {
    if (std::none_of(probes.begin(), probes.end(),
                     [&](const RouteProbe& probe) { return probe.route == route; }))
      probes.push_back({route, draw_random<ProbeNonce>(entropy_)});
  };
  add_probe(first_route);
  for (const Address& address : addresses) {
    add_probe({address, ports_.acquire_default_port()});
    if (new_port_) add_probe({address, new_port_});
  }
  probes_ = std::move(probes);
  attempt_count_ = 0;
  round_time_ = now + std::clamp(get_duration(now) / 8, kMinRoundInterval, kMaxRoundInterval);
  ++round_count_;
  return probes_;
}

void RouteSearch::discard_unlisted_probes(const Address& current_address,
                                          const std::vector<Address>& addresses) {
  std::erase_if(probes_, [&](const RouteProbe& probe) {
    return probe.route.address != current_address &&
           std::find(addresses.begin(), addresses.end(), probe.route.address) == addresses.end();
  });
}

const RouteProbe* RouteSearch::find_best_answer(std::uint64_t preferred_incarnation) const {
  const RouteProbe* first_answer = nullptr;
  for (const RouteProbe& probe : probes_) {
    if (probe.incarnation == 0) continue;
    if (probe.incarnation == preferred_incarnation) return &probe;
    if (first_answer == nullptr) first_answer = &probe;
  }
  return first_answer;
}

std::span<const RouteProbe> RouteSearch::repeat_better_probes(const RouteProbe& answer) {
  if (++attempt_count_ >= kAttemptCount) return {};
  return std::span(probes_).first(static_cast<std::size_t>(&answer - probes_.data()));
}

}  // namespace crpc::detail
