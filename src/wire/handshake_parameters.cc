#include "wire/handshake_parameters.h"

#include <bitset>

namespace crpc::detail {
namespace {

struct ParameterHeader {
  ParameterType type;
  std::uint8_t value_bytes;
};

constexpr std::size_t kTimestampBytes = sizeof(ParameterHeader) + sizeof(std::uint32_t);
/// A WELCOME without the characters of its service name.
constexpr std::size_t kBaseWelcomeBytes =
    sizeof(Welcome) + 2 * sizeof(ParameterHeader) + sizeof(KeyExchangeMessage) + kControlTagBytes;
static_assert(sizeof(Notice) + sizeof(ParameterHeader) + kMaxServiceNameBytes + kControlTagBytes <=
                  kBaseWelcomeBytes,
              "no amplification");
static_assert(sizeof(Notice) <= sizeof(Hello), "no amplification for a HELLO of another version");
static_assert(sizeof(Hello) + 5 * sizeof(ParameterHeader) + sizeof(KeyExchangeMessage) +
                  kMaxServiceNameBytes + kMaxOfferedKeys * sizeof(std::uint32_t) + sizeof(std::uint64_t) +
                  kTimestampBytes <=
              ControlMessage::static_capacity);

/// Omits a parameter with an empty `value`.
void append_parameter(ControlMessage& message, ParameterType type, ByteView value) {
  if (value.empty()) return;
  message.push_back(static_cast<std::byte>(type));
  message.push_back(static_cast<std::byte>(value.size()));
  std::ranges::copy(value, std::back_inserter(message));
}

/// Returns false if `value` is invalid for `type`.
bool decode_parameter(ParameterType type, ByteView value, HandshakeParameters& parameters) {
  switch (type) {
    case ParameterType::kKeyExchange:
    case ParameterType::kResumption:
      if (value.size() != sizeof(KeyExchangeMessage) || parameters.key_exchange) return false;
      parameters.key_exchange = *read_layout<KeyExchangeMessage>(value);
      parameters.is_resumption = type == ParameterType::kResumption;
      return true;
    case ParameterType::kKeepsSecrets:
      parameters.keeps_secrets = true;
      return value.empty();
    case ParameterType::kKeyIds:
      for (; value.size() >= 4 && parameters.key_ids.size() < kMaxOfferedKeys; value = value.subspan(4))
        parameters.key_ids.push_back(*read_layout<WireInteger<4>>(value));
      return value.empty();
    case ParameterType::kServiceName:
      parameters.service_name = as_text(value);
      return value.size() <= kMaxServiceNameBytes &&
             parameters.service_name.find_first_not_of(kServiceNameCharacters) == std::string_view::npos;
    case ParameterType::kRetryToken:
      if (value.size() != sizeof(std::uint64_t)) return false;
      parameters.retry_token = *read_layout<WireInteger<8>>(value);
      return true;
    case ParameterType::kRetryDelay:
      if (value.size() != sizeof(std::uint32_t)) return false;
      parameters.retry_delay_us = *read_layout<WireInteger<4>>(value);
      return true;
    case ParameterType::kTimestamp:
      if (value.size() != sizeof(std::uint32_t)) return false;
      parameters.timestamp_us = *read_layout<WireInteger<4>>(value);
      return true;
    default:
      return true;
  }
}

}  // namespace

std::size_t compute_welcome_bytes(std::size_t name_bytes, bool keeps_secrets, bool has_timestamp) {
  return kBaseWelcomeBytes + name_bytes + (keeps_secrets ? sizeof(ParameterHeader) : 0) +
         (has_timestamp ? kTimestampBytes : 0);
}

ControlMessage encode_handshake_message(ByteView body, const HandshakeParameters& parameters) {
  ControlMessage message(body.begin(), body.end());
  append_parameter(message, ParameterType::kKeyIds,
                   std::as_bytes(std::span(parameters.key_ids.data(), parameters.key_ids.size())));
  if (parameters.key_exchange)
    append_parameter(message,
                     parameters.is_resumption ? ParameterType::kResumption : ParameterType::kKeyExchange,
                     *parameters.key_exchange);
  if (parameters.keeps_secrets)
    std::ranges::copy(get_layout_bytes(ParameterHeader{ParameterType::kKeepsSecrets, 0}),
                      std::back_inserter(message));
  append_parameter(message, ParameterType::kServiceName, as_bytes(parameters.service_name));
  if (parameters.retry_token)
    append_parameter(message, ParameterType::kRetryToken,
                     std::as_bytes(std::span(&*parameters.retry_token, 1)));
  if (parameters.retry_delay_us)
    append_parameter(message, ParameterType::kRetryDelay,
                     std::as_bytes(std::span(&*parameters.retry_delay_us, 1)));
  if (parameters.timestamp_us != 0)
    append_parameter(message, ParameterType::kTimestamp,
                     std::as_bytes(std::span(&parameters.timestamp_us, 1)));
  if (static_cast<DatagramType>(body.front()) == DatagramType::kHello) {
    const std::size_t name_bytes =
        parameters.retry_token ? kMaxServiceNameBytes : parameters.service_name.size();
    message.resize(std::max(message.size(), compute_welcome_bytes(name_bytes, parameters.keeps_secrets,
                                                                  parameters.timestamp_us != 0) -
                                                kControlTagBytes));
  }
  return message;
}

std::optional<HandshakeParameters> decode_handshake_parameters(ByteView bytes) {
  HandshakeParameters parameters;
  std::bitset<256> seen_types;
  while (!bytes.empty() && static_cast<ParameterType>(bytes.front()) != ParameterType::kPadding) {
    const auto* header = read_layout<ParameterHeader>(bytes);
    if (header == nullptr || bytes.size() < sizeof(*header) + header->value_bytes) return std::nullopt;
    const auto type_index = static_cast<std::size_t>(header->type);
    if (seen_types[type_index] ||
        !decode_parameter(header->type, bytes.subspan(sizeof(*header), header->value_bytes), parameters))
      return std::nullopt;
    seen_types[type_index] = header->type <= ParameterType::kTimestamp;
    bytes = bytes.subspan(sizeof(*header) + header->value_bytes);
  }
  return parameters;
}

}  // namespace crpc::detail
