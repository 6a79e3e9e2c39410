#include "core/path/route_selector.h"

#include <algorithm>
#include <utility>

#include "core/path/name_state.h"

namespace crpc::detail {
namespace {

/// The time for a better route to answer after a worse one has.
constexpr Duration kRepeatInterval = std::chrono::milliseconds(10);
/// A preferred address with heavy loss answers some probes, but must not take the calls from a healthy one.
constexpr std::uint32_t kAnsweredRoundsBeforeReturn = 8;

Address get_first_address(const std::vector<Address>& addresses) {
  return addresses.empty() ? Address{} : addresses.front();
}

}  // namespace

RouteSelector::RouteSelector(ServerName name, SourcePortPool& ports, const EntropySource& entropy,
                             Duration failure_timeout)
    : name_(std::move(name)),
      ports_(ports),
      entropy_(entropy),
      failure_timeout_(failure_timeout),
      first_address_(get_first_address(name_.get_addresses())),
      route_{first_address_, ports.acquire_default_port()} {}

bool RouteSelector::has_host_name() const {
  const NameState* state = NameState::find_state(name_);
  return state != nullptr && state->has_resolver();
}

const std::string* RouteSelector::find_lookup_error() const {
  return route_.address.port == 0 && has_host_name() ? &NameState::find_state(name_)->lookup_error : nullptr;
}

void RouteSelector::change_route(Route route, std::uint64_t incarnation) {
  if (route.address != route_.address) redirect_incarnation_.reset();
  route_ = std::move(route);
  incarnation_ = incarnation;
  failure_search_.reset();
  return_search_.reset();
}

bool RouteSelector::has_other_address() const {
  const std::vector<Address> addresses = name_.get_addresses();
  return std::any_of(addresses.begin(), addresses.end(),
                     [this](const Address& address) { return address != route_.address; });
}

bool RouteSelector::is_search_unanswered(Duration min_duration, TimePoint now) const {
  if (!failure_search_ || failure_search_->get_duration(now) < min_duration ||
      failure_search_->find_best_answer(0) != nullptr)
    return false;
  const std::size_t other_round_count =
      has_other_address() ? (name_.get_addresses().size() - 1) / RouteSearch::kMaxAddressesPerRound + 1 : 0;
  return failure_search_->get_round_count() > other_round_count;
}

bool RouteSelector::has_name_changed_since(const AttemptStart& attempt_start) const {
  const NameState* state = NameState::find_state(name_);
  return state != nullptr && state->has_changed_since(attempt_start.name_change_count);
}

void RouteSelector::apply_redirect(const Address& address, const AttemptStart& attempt_start) {
  if (has_name_changed_since(attempt_start) || attempt_start.time < redirect_attempt_time_) return;
  if (address != route_.address) change_route({address, ports_.acquire_default_port()}, 0);
  if (!redirect_incarnation_) redirect_incarnation_ = 0;
  redirect_attempt_time_ = attempt_start.time;
}

bool RouteSelector::record_server(std::uint64_t incarnation) {
  if (!redirect_incarnation_) return false;
  if (redirect_incarnation_ == 0U) redirect_incarnation_ = incarnation;
  if (redirect_incarnation_ == incarnation) return true;
  redirect_incarnation_.reset();
  leave_unlisted_address(name_.get_addresses());
  return false;
}

bool RouteSelector::would_server_accept_connection(std::uint64_t incarnation) const {
  const RouteProbe* answer = failure_search_ ? failure_search_->find_best_answer(incarnation) : nullptr;
  return answer != nullptr && answer->route == route_ && answer->incarnation == incarnation &&
         !answer->is_server_full;
}

std::span<const RouteProbe> RouteSelector::record_failure(bool is_definite, std::uint64_t incarnation,
                                                          TimePoint now) {
  // A search whose calls ended long ago describes an earlier outage (journal/bugs/stale-probe-answer.md).
  const TimePoint expiry_time = now - kRefreshInterval - RouteSearch::kAttemptCount * failure_timeout_;
  if (!failure_search_ || (failure_search_->is_round_due(expiry_time) && has_other_address()))
    failure_search_ = std::make_unique<RouteSearch>(ports_, entropy_, now, failure_timeout_);
  RouteSearch& search = *failure_search_;
  if (const RouteProbe* answer = search.find_best_answer(incarnation); answer && answer->route != route_) {
    const std::span<const RouteProbe> probes = search.repeat_better_probes(*answer);
    if (probes.empty()) change_route(answer->route, answer->incarnation);
    return probes;
  }
  if (!search.is_round_due(now) && (!is_definite || search.has_started_round())) return {};
  refresh_name(now);
  return search.start_round(route_, name_.get_addresses(), now);
}

void RouteSelector::refresh_name(TimePoint now) const {
  if (!has_host_name()) return;
  const Duration outage_duration =
      failure_search_ && route_.address.port != 0 ? failure_search_->get_duration(now) : Duration::zero();
  NameState::find_state(name_)->start_refresh(
      std::clamp(outage_duration / 4, NameState::kMinRefreshInterval, kRefreshInterval));
}

void RouteSelector::leave_unlisted_address(const std::vector<Address>& addresses) {
  if (!redirect_incarnation_ &&
      std::find(addresses.begin(), addresses.end(), route_.address) == addresses.end())
    change_route({addresses.front(), ports_.acquire_default_port()}, 0);
}

void RouteSelector::apply_addresses() {
  const std::vector<Address> addresses = name_.get_addresses();
  const bool has_new_first_address = std::exchange(first_address_, addresses.front()) != addresses.front();
  if (!has_host_name()) {
    return_search_.reset();
    const bool was_redirected = std::exchange(redirect_incarnation_, std::nullopt).has_value();
    if ((has_new_first_address || was_redirected) && route_.address != first_address_)
      change_route({first_address_, ports_.acquire_default_port()}, 0);
  }
  leave_unlisted_address(addresses);
  if (failure_search_) failure_search_->discard_unlisted_probes(route_.address, addresses);
}

TimePoint RouteSelector::compute_timer_time(TimePoint now) const {
  if (has_host_name()) {
    // The jitter spreads the lookups of names that were connected together.
    return now + kRefreshInterval / 2 + kRefreshInterval * draw_random<std::uint8_t>(entropy_) / 256;
  }
  if (has_preferred_address()) return TimePoint::max();
  const bool has_answer = return_search_ && return_search_->find_best_answer(0) != nullptr;
  return now + (has_answer ? kRepeatInterval : RouteSearch::kMinRoundInterval);
}

std::span<const RouteProbe> RouteSelector::run_timer(TimePoint now) {
  if (has_host_name()) NameState::find_state(name_)->start_refresh(kRefreshInterval / 4);
  if (has_preferred_address()) return {};
  if (!return_search_) return_search_ = std::make_unique<RouteSearch>(ports_, entropy_, now);
  const RouteProbe* const answer = return_search_->find_best_answer(0);
  answered_round_count_ = answer != nullptr ? answered_round_count_ + 1 : 0;
  if (answered_round_count_ >= kAnsweredRoundsBeforeReturn) {
    const std::span<const RouteProbe> probes = return_search_->repeat_better_probes(*answer);
    if (probes.empty()) change_route(answer->route, answer->incarnation);
    return probes;
  }
  std::vector<Address> addresses = name_.get_addresses();
  addresses.erase(std::find(addresses.begin(), addresses.end(), route_.address), addresses.end());
  return return_search_->start_round({first_address_, ports_.acquire_default_port()}, std::move(addresses),
                                     now);
}

RouteProbe* RouteSelector::find_probe(const ProbeNonce& nonce) {
  RouteProbe* probe = failure_search_ ? failure_search_->find_probe(nonce) : nullptr;
  return probe == nullptr && return_search_ ? return_search_->find_probe(nonce) : probe;
}

}  // namespace crpc::detail
