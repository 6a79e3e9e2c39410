#pragma once

// The optional field of HELLO, WELCOME and NOTICE with kServiceNameFeature: a length byte, and a service name
// that zero bytes may follow. It comes after the body, where earlier peers ignore it.

#include <array>
#include <optional>
#include <string_view>

#include "core/core_context.h"

namespace crpc::detail {

struct ServiceField {
  std::string_view name;
  /// The value of the length byte: at least the size of `name`. Zero omits the field.
  std::size_t length = name.size();
};

/// `datagram` has passed CoreContext::open_control. Returns nothing if the field is malformed.
template <class Body>
std::optional<ServiceField> read_service_field(ByteView datagram) {
  const std::string_view bytes =
      as_text(datagram.first(datagram.size() - kControlTagBytes).subspan(sizeof(Body)));
  if (bytes.empty()) return ServiceField{};
  const std::size_t length = static_cast<unsigned char>(bytes.front());
  if (length > kMaxServiceNameBytes || length >= bytes.size()) return std::nullopt;
  const std::string_view padded_name = bytes.substr(1, length);
  const std::string_view name = padded_name.substr(0, padded_name.find('\0'));
  if (name.find_first_not_of(kServiceNameCharacters) != std::string_view::npos) return std::nullopt;
  return ServiceField{name, length};
}

/// As CoreContext::send_control, with `field`.
template <class Body>
void send_with_service(CoreContext& context, const LocalAddress& source, const Address& destination,
                       const Body& body, const ServiceField& field) {
  struct Layout {
    Body body;
    std::uint8_t length;
    std::array<char, kMaxServiceNameBytes> name;
  };
  Layout layout{body, static_cast<std::uint8_t>(field.length), {}};
  field.name.copy(layout.name.data(), layout.name.size());
  const ByteView bytes =
      get_layout_bytes(layout).first(sizeof(Body) + (field.length > 0 ? 1 + field.length : 0));
  context.writer.write_control(source, destination, bytes,
                               context.key_ring.compute_tag(body.header.key_id, bytes));
}

}  // namespace crpc::detail
