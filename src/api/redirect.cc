// A redirect is a refusal whose message starts with the address, so a client without Status::kRedirected
// still reports it in a useful form.

#include <fmt/format.h>

#include "crpc/server_call.h"
#include "util/ip_address.h"

namespace crpc {
namespace {

constexpr std::string_view kRedirectPrefix = "redirected to ";
constexpr std::string_view kRedirectSeparator = ": ";

bool is_dialable(const Address& address) {
  return address.port != 0 && !detail::is_wildcard_address(address);
}

}  // namespace

void ServerCall::redirect(const Address& address, std::string_view message) {
  if (!is_dialable(address)) {
    throw Error(fmt::format("ServerCall::redirect: address is {}, but needs a specific IP and a nonzero port",
                            address.to_string()));
  }
  const std::string text = fmt::format("{}{}{}{}", kRedirectPrefix, address.to_string(),
                                       message.empty() ? "" : kRedirectSeparator, message);
  send_reply({Status::kRedirected, Execution::kNotExecuted, as_bytes(text)});
}

std::optional<Address> detail::parse_redirect(Status status, std::string_view message) {
  if (status != Status::kRedirected || !message.starts_with(kRedirectPrefix)) return std::nullopt;
  message.remove_prefix(kRedirectPrefix.size());
  const std::string_view text = message.substr(0, message.find(kRedirectSeparator));
  if (!is_ip_literal(text)) return std::nullopt;  // A host name would block on the resolver.
  try {
    const Address address = Address::resolve(text);
    return is_dialable(address) ? std::optional(address) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace crpc
