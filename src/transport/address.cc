#include "crpc/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <memory>
#include <system_error>

#include "crpc/types.h"
#include "transport/lookup_error.h"
#include "transport/route_lookup.h"
#include "transport/socket_address.h"
#include "transport/text_parsing.h"

namespace crpc {
namespace {

/// A fully qualified DNS name of 254 bytes, a colon and five digits.
constexpr std::size_t kMaxAddressBytes = 260;

[[noreturn]] void throw_invalid_address(std::string_view text, std::string_view cause) {
  throw Error(fmt::format("invalid address \"{}\": {}", text, cause));
}

/// Rejects hosts without brackets that the resolver would misread, such as 10.1 or 010.0.0.1 (octal).
void validate_plain_host(std::string_view text, const std::string& host) {
  if (host.empty()) throw_invalid_address(text, "the host is missing; 0.0.0.0 or [::] means every interface");
  if (host.find_first_of(":[]") != std::string::npos) {
    throw_invalid_address(text, "an IPv6 address needs brackets, such as [::1]:7400");
  }
  const auto is_illegal = [](unsigned char character) {
    return character < 0x80 && std::isalnum(character) == 0 && character != '.' && character != '-' &&
           character != '_';
  };
  if (std::ranges::any_of(host, is_illegal) || host.starts_with('.') || host.find("..") != std::string::npos)
    throw_invalid_address(text, "a host name has labels of letters, digits, '-' and '_', separated by dots");
  in_addr parsed{};
  const bool is_numeric = host.find_first_not_of("0123456789.") == std::string::npos;
  if (is_numeric && inet_pton(AF_INET, host.c_str(), &parsed) != 1) {
    throw_invalid_address(text, "an IPv4 address has four numbers from 0 to 255 without leading zeros");
  }
}

std::vector<Address> resolve_host(std::string_view text, std::string host) {
  addrinfo hints{.ai_socktype = SOCK_DGRAM};
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) {
    host = host.substr(1, host.size() - 2);
    hints.ai_flags = AI_NUMERICHOST;
    hints.ai_family = AF_INET6;
  } else {
    validate_plain_host(text, host);
  }

  addrinfo* results = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &hints, &results); code != 0) {
    if (is_bracketed) throw_invalid_address(text, "the brackets do not contain a valid IPv6 address");
    const std::string cause =
        code == EAI_SYSTEM ? std::generic_category().message(errno) : gai_strerror(code);
    throw detail::LookupError(fmt::format("cannot resolve the host of \"{}\": {}", text, cause));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(results, freeaddrinfo);

  std::vector<Address> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    detail::SocketAddress socket_address{};
    std::memcpy(&socket_address, result->ai_addr,
                std::min<std::size_t>(result->ai_addrlen, sizeof(socket_address)));
    const Address address = detail::decode_socket_address(socket_address);
    if (std::find(addresses.begin(), addresses.end(), address) == addresses.end())
      addresses.push_back(address);
  }
  return addresses;
}

}  // namespace

Address Address::resolve(std::string_view text) { return resolve_all(text).front(); }

std::vector<Address> Address::resolve_all(std::string_view text) {
  text = detail::strip_whitespace(text);
  if (text.size() > kMaxAddressBytes) {
    throw Error(
        fmt::format("invalid address: it has {} bytes; the limit is {}", text.size(), kMaxAddressBytes));
  }
  if (const std::size_t index = text.find('\0'); index != std::string_view::npos) {
    throw_invalid_address(text.substr(0, index), "a NUL byte follows");
  }
  const std::size_t separator = text.rfind(':');
  if (separator == std::string_view::npos || text.ends_with(']')) {
    throw_invalid_address(text, "the port is missing; expected HOST:PORT, such as 10.0.0.1:7400");
  }
  const std::string_view port_text = text.substr(separator + 1);
  const auto port = detail::parse_number<std::uint16_t>(port_text);
  if (!port)
    throw_invalid_address(text, fmt::format("port \"{}\" is not a number from 0 to 65535", port_text));

  std::vector<Address> addresses = resolve_host(text, std::string(text.substr(0, separator)));
  for (Address& address : addresses) address.port = *port;
  if (addresses.size() > 1) {
    std::stable_partition(addresses.begin(), addresses.end(),
                          [](const Address& address) { return address.is_ipv4(); });
    std::stable_partition(addresses.begin(), addresses.end(),
                          [](const Address& address) { return detail::look_up_route_mtu(address) != 0; });
  }
  return addresses;
}

bool Address::is_ipv4() const {
  return std::memcmp(ip.data(), detail::kIpv4MappedPrefix.data(), detail::kIpv4MappedPrefix.size()) == 0;
}

std::string Address::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (is_ipv4()) {
    inet_ntop(AF_INET, &ip[detail::kIpv4MappedPrefix.size()], host.data(), host.size());
    return fmt::format("{}:{}", host.data(), port);
  }
  inet_ntop(AF_INET6, ip.data(), host.data(), host.size());
  if (scope_id != 0) return fmt::format("[{}%{}]:{}", host.data(), scope_id, port);
  return fmt::format("[{}]:{}", host.data(), port);
}

}  // namespace crpc
