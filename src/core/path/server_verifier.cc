#include "core/path/server_verifier.h"

#include <fmt/format.h>

#include <utility>

#include "core/path/name_state.h"

namespace crpc::detail {

ServerVerifier::Verdict ServerVerifier::verify_server(const ServerName& name, const Address& address,
                                                      std::uint64_t incarnation,
                                                      std::string_view service_name, bool is_redirect_target,
                                                      TimePoint now) {
  NameState* const state = NameState::find_state(name);
  const bool is_accepted = accepts_service(service_name);
  if (std::exchange(incarnation_, incarnation) != incarnation) {
    first_answer_time_ = now;
    // The server may have moved. If another one has its address, even the latest lookup is outdated.
    if (state != nullptr)
      state->start_refresh(is_accepted ? NameState::kMinRefreshInterval : Duration::zero());
  }
  if (is_accepted) return Verdict::kAccepted;

  // While no call was waiting, nothing has looked for the right server.
  if (std::exchange(mismatch_time_, now) + kGracePeriod < now) first_answer_time_ = now;
  mismatch_message_ =
      fmt::format("the session expects the service \"{}\", but the server at {} states {}", service_name_,
                  address.to_string(),
                  service_name.empty() ? "no service name" : fmt::format("the service \"{}\"", service_name));
  const bool has_alternative =
      (state != nullptr && state->has_resolver()) || is_redirect_target || name.get_addresses().size() > 1;
  return has_alternative && now < first_answer_time_ + kGracePeriod ? Verdict::kIgnored : Verdict::kRefused;
}

}  // namespace crpc::detail
