#include "core/path/server_verifier.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/path/name_state.h"

namespace crpc::detail {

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
    if (has_host_name && !state->has_lookup_ended(lookup_number_) && now < get_lookup_deadline())
      return Verdict::kAwaitingLookup;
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
