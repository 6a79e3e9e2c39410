#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "crpc/typed.h"

namespace crpc {

/// A request or response type of a Method: a typed message, and bytes that travel beside it without a copy.
/// Do not modify those after passing them to the library. A received attachment has no particular alignment,
/// and stays valid for as long as a copy of its Buffer exists.
template <class Message>
struct WithAttachment {
  WithAttachment() = default;
  WithAttachment(Message typed_message, Buffer bytes)
      : message(std::move(typed_message)), attachment(std::move(bytes)) {}

  Message message{};
  Buffer attachment;
};

namespace detail {

/// Encodes the *head*, which precedes an attachment: the message's size as four little-endian bytes, and the
/// message.
template <class Message>
struct AttachmentFraming {
  static constexpr std::size_t kPrefixBytes = 4;

  static std::size_t get_head_size(const Message& message, std::size_t /*attachment_bytes*/) {
    return kPrefixBytes + Codec<Message>::get_encoded_size(message);
  }
  static void encode_head(const Message& message, std::size_t /*attachment_bytes*/,
                          std::span<std::byte> output) {
    for (std::size_t index = 0; index < kPrefixBytes; ++index)
      output[index] = static_cast<std::byte>((output.size() - kPrefixBytes) >> (8 * index));
    Codec<Message>::encode_message(message, output.subspan(kPrefixBytes));
  }
  /// Returns the part of `input` that is the attachment, or nothing if `input` does not parse.
  static std::optional<ByteView> decode_head(ByteView input, Message& message) {
    if (input.size() < kPrefixBytes) return std::nullopt;
    std::size_t size = 0;
    for (std::size_t index = 0; index < kPrefixBytes; ++index)
      size |= std::to_integer<std::size_t>(input[index]) << (8 * index);
    input = input.subspan(kPrefixBytes);
    if (size > input.size() || !Codec<Message>::decode_message(input.first(size), message))
      return std::nullopt;
    return input.subspan(size);
  }
};

}  // namespace detail

template <class Message>
struct Codec<WithAttachment<Message>> {
  static constexpr bool kCopiesInput = detail::CopiedMessage<Message>;

  static std::size_t get_encoded_size(const WithAttachment<Message>& value) {
    return Framing::get_head_size(value.message, value.attachment.size()) + value.attachment.size();
  }
  static void encode_message(const WithAttachment<Message>& value, std::span<std::byte> output) {
    const std::size_t head_bytes = output.size() - value.attachment.size();
    Framing::encode_head(value.message, value.attachment.size(), output.first(head_bytes));
    std::ranges::copy(value.attachment.get_view(), output.data() + head_bytes);
  }
  /// Returns the result of encode_message from gather_buffers, or an empty Buffer if a copy is cheaper.
  static Buffer gather_message(const WithAttachment<Message>& value) {
    if (value.attachment.size() < kMinGatheredBytes) return {};
    Buffer head(Framing::get_head_size(value.message, value.attachment.size()));
    Framing::encode_head(value.message, value.attachment.size(), {head.data(), head.size()});
    return detail::gather_buffers(std::move(head), value.attachment);
  }
  /// `storage` is null or holds exactly `input`.
  static bool decode_message(ByteView input, WithAttachment<Message>& value,
                             const Buffer* storage = nullptr) {
    const std::optional<ByteView> bytes = Framing::decode_head(input, value.message);
    if (!bytes) return false;
    value.attachment =
        storage == nullptr || bytes->empty()
            ? Buffer::copy_from(*bytes)
            : storage->share_range(static_cast<std::size_t>(bytes->data() - input.data()), bytes->size());
    return true;
  }

 private:
  using Framing = detail::AttachmentFraming<Message>;

  /// Exceeds every datagram.
  static constexpr std::size_t kMinGatheredBytes = std::size_t{16} << 10;
};

}  // namespace crpc
