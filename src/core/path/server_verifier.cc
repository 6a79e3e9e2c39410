#include "core/path/server_verifier.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/path/name_state.h"

namespace crpc::detail {
namespace {

/// While calls wait for a lookup that keeps failing, it is repeated at least this often.
constexpr Duration kMaxRefreshInterval = std::chrono::milliseconds(800);
/// The end of a lookup does not wake a foreign event loop that waits on the socket alone, so it is also
/// polled.
constexpr Duration kMinRecheckInterval = std::chrono::microseconds(250);

}  // namespace

bool ServerVerifier::check_lookup(NameState& state, const Address& address, TimePoint now) {
  const NameState::LookupStatus lookup = state.get_lookup_status(lookup_number_);
  if (lookup.has_succeeded) return true;
  const Duration interval = (now - first_answer_time_) / 4;
  recheck_time_ = now + std::clamp(interval, kMinRecheckInterval, NameState::kMinRefreshInterval);
  if (!service_name_.empty()) {
    recheck_time_ = std::min(recheck_time_, first_answer_time_ + kGracePeriod);
    lookup_failure_message_.clear();
    return lookup.has_ended || now >= recheck_time_;
  }
  // Only the lookup tells the servers apart, so the wait for it has no limit.
  state.start_refresh(std::clamp(interval, NameState::kMinRefreshInterval, kMaxRefreshInterval));
  lookup_failure_message_ =
      lookup.has_ended
          ? fmt::format("a new server answered at {}, but the lookup that verifies its address failed: {}",
                        address.to_string(), lookup.error_message)
          : "";
  return false;
}

ServerVerifier::Verdict ServerVerifier::verify_server(const ServerName& name, const Address& address,
                                                      std::uint64_t incarnation,
                                                      std::string_view service_name, bool is_redirect_target,
                                                      TimePoint now) {
  NameState* const state = NameState::find_state(name);
  const bool has_host_name = state != nullptr && state->has_resolver();
  const bool is_accepted_service = accepts_service(service_name);
  // While no call was waiting, nothing has looked for the right server.
  const bool was_idle = !is_accepted_service && std::exchange(mismatch_time_, now) + kGracePeriod < now;
  if (std::exchange(incarnation_, incarnation) != incarnation || was_idle) {
    first_answer_time_ = now;
    if (has_host_name) lookup_number_ = state->request_lookup();
  }

  if (!is_accepted_service) {
    mismatch_message_ = fmt::format(
        "the session {} the service \"{}\", but the server at {} states {}",
        is_learned_ ? "first connected to" : "expects", service_name_, address.to_string(),
        service_name.empty() ? "no service name" : fmt::format("the service \"{}\"", service_name));
    const bool has_alternative = has_host_name || is_redirect_target || name.get_addresses().size() > 1;
    return has_alternative && now < first_answer_time_ + kGracePeriod ? Verdict::kIgnored : Verdict::kRefused;
  }

  if (!is_redirect_target) {
    if (has_host_name && !check_lookup(*state, address, now)) return Verdict::kAwaitingLookup;
    const std::vector<Address> addresses = name.get_addresses();
    if (std::find(addresses.begin(), addresses.end(), address) == addresses.end()) return Verdict::kIgnored;
  }
  if (service_name != service_name_) {
    service_name_ = service_name;
    is_learned_ = true;
  }
  return Verdict::kAccepted;
}

}  // namespace crpc::detail
