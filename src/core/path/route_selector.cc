#include "core/path/route_selector.h"

#include <algorithm>

namespace crpc::detail {

RouteSelector::RouteSelector(ServerName name, SourcePortPool& ports, const EntropySource& entropy)
    : name_(std::move(name)),
      ports_(ports),
      entropy_(entropy),
      route_{name_.get_addresses().front(), ports.acquire_default_port()} {}

std::span<const RouteProbe> RouteSelector::record_failure(bool is_definite, TimePoint now) {
  if (!search_)
    search_ = std::make_unique<Search>(Search{.start_time = now, .round_time = now + kMinRoundInterval});
  if (std::optional<Answer>& answer = search_->best_answer; answer && answer->route != route_) {
    if (++answer->failure_count < kSwitchFailureCount) return std::span(search_->probes).first(1);
    route_ = answer->route;
    incarnation_ = answer->incarnation;
    search_.reset();
    return {};
  }
  if (now < search_->round_time && !(is_definite && search_->round_count == 0)) return {};
  start_round(now);
  return search_->probes;
}

void RouteSelector::leave_removed_address() {
  const std::vector<Address> addresses = name_.get_addresses();
  if (std::find(addresses.begin(), addresses.end(), route_.address) != addresses.end()) return;
  route_ = {addresses.front(), ports_.acquire_default_port()};
  incarnation_ = 0;
  search_.reset();
}

void RouteSelector::start_round(TimePoint now) {
  std::vector<Address> addresses = name_.get_addresses();
  name_.start_refresh();
  if (addresses.size() > kMaxAddressesPerRound) {
    const auto offset =
        static_cast<std::ptrdiff_t>(search_->round_count * kMaxAddressesPerRound % addresses.size());
    std::rotate(addresses.begin(), addresses.begin() + offset, addresses.end());
    addresses.resize(kMaxAddressesPerRound);
  }

  std::vector<RouteProbe> probes;
  const auto add_probe = [&](const Route& route) {
    if (std::none_of(probes.begin(), probes.end(),
                     [&](const RouteProbe& probe) { return probe.route == route; }))
      probes.push_back({route, draw_random<decltype(RouteProbe::nonce)>(entropy_)});
  };
  add_probe(route_);
  for (const auto& port : {ports_.acquire_default_port(), ports_.acquire_newer_port(port_serial_)}) {
    for (const Address& address : addresses) add_probe({address, port});
  }
  search_->probes = std::move(probes);
  search_->best_answer.reset();
  search_->round_time =
      now + std::clamp((now - search_->start_time) / 8, kMinRoundInterval, kMaxRoundInterval);
  ++search_->round_count;
}

const RouteProbe* RouteSelector::find_probe(const std::array<std::byte, 16>& nonce) const {
  if (!search_) return nullptr;
  const auto probe = std::find_if(search_->probes.begin(), search_->probes.end(),
                                  [&](const RouteProbe& entry) { return entry.nonce == nonce; });
  return probe != search_->probes.end() ? &*probe : nullptr;
}

void RouteSelector::record_answer(const RouteProbe& probe, std::uint64_t incarnation) {
  const auto index = static_cast<std::size_t>(&probe - search_->probes.data());
  std::optional<Answer>& answer = search_->best_answer;
  if (!answer || index < answer->probe_index) answer = Answer{probe.route, index, incarnation};
}

}  // namespace crpc::detail
