#pragma once

// Lets Method use Protocol Buffers messages. A program that includes this header links libprotobuf.

#include <google/protobuf/message_lite.h>

#include <concepts>
#include <cstdint>
#include <tuple>

#include "crpc/typed.h"

namespace crpc {

template <std::derived_from<google::protobuf::MessageLite> Message>
struct Codec<Message> {
  static constexpr bool kCopiesInput = true;

  static std::size_t get_encoded_size(const Message& message) { return message.ByteSizeLong(); }
  static void encode_message(const Message& message, std::span<std::byte> output) {
    std::ignore = message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(output.data()));
  }
  /// Limits::max_message_bytes is at most 1 GiB, so the size fits an int.
  static bool decode_message(ByteView input, Message& message) {
    return message.ParseFromArray(input.data(), static_cast<int>(input.size()));
  }
};

}  // namespace crpc
