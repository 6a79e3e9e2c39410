#pragma once

// Lets Method use Protocol Buffers messages. A program that includes this header links libprotobuf.

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/message_lite.h>

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <tuple>
#include <vector>

#include "crpc/attachment.h"

namespace crpc {
namespace detail {

/// False if neither `Message` nor a message within it can have a map field.
template <class Message>
bool can_contain_map() {
  if constexpr (requires { Message::descriptor()->field_count(); }) {
    std::vector<decltype(Message::descriptor())> types{Message::descriptor()};
    for (std::size_t type_index = 0; type_index < types.size(); ++type_index) {
      const auto* type = types[type_index];
      if (type->extension_range_count() > 0) return true;
      for (int index = 0; index < type->field_count(); ++index) {
        if (type->field(index)->is_map()) return true;
        const auto* field_type = type->field(index)->message_type();
        if (field_type != nullptr && std::ranges::count(types, field_type) == 0) types.push_back(field_type);
      }
    }
    return false;
  } else {
    return true;
  }
}

}  // namespace detail

/// Equal messages have equal encodings, which replicas compare: the entries of a map are sorted.
template <std::derived_from<google::protobuf::MessageLite> Message>
struct Codec<Message> {
  static constexpr bool kCopiesInput = true;

  static std::size_t get_encoded_size(const Message& message) { return message.ByteSizeLong(); }
  static void encode_message(const Message& message, std::span<std::byte> output) {
    static const bool needs_sorting = detail::can_contain_map<Message>();
    if (!needs_sorting) {  // The streams would double the time for a small message.
      std::ignore = message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(output.data()));
      return;
    }
    google::protobuf::io::ArrayOutputStream array(output.data(), static_cast<int>(output.size()));
    google::protobuf::io::CodedOutputStream stream(&array);
    stream.SetSerializationDeterministic(true);
    message.SerializeWithCachedSizes(&stream);
  }
  /// Limits::max_message_bytes is at most 1 GiB, so the size fits an int.
  static bool decode_message(ByteView input, Message& message) {
    return message.ParseFromArray(input.data(), static_cast<int>(input.size()));
  }
};

namespace detail {

template <class Message>
concept HasAttachmentField = std::derived_from<Message, google::protobuf::MessageLite> && requires {
  Message::kCrpcAttachmentFieldNumber;
};

/// The attachment is the field `bytes crpc_attachment` on the wire, so other languages need no support.
template <HasAttachmentField Message>
struct AttachmentFraming<Message> {
  static std::size_t get_head_size(const Message& message, std::size_t attachment_bytes) {
    return Codec<Message>::get_encoded_size(message) + count_prefix_bytes(attachment_bytes);
  }
  static void encode_head(const Message& message, std::size_t attachment_bytes, std::span<std::byte> output) {
    const std::size_t message_bytes = output.size() - count_prefix_bytes(attachment_bytes);
    Codec<Message>::encode_message(message, output.first(message_bytes));
    if (attachment_bytes == 0) return;
    auto* const prefix = reinterpret_cast<std::uint8_t*>(&output[message_bytes]);
    std::ignore = Output::WriteVarint64ToArray(attachment_bytes, Output::WriteTagToArray(kTag, prefix));
  }
  static std::optional<ByteView> decode_head(ByteView input, Message& message) {
    const Field field = find_field(input);
    const auto merge_fields = [&](ByteView fields) {
      Input stream = open_stream(fields);
      return message.MergePartialFromCodedStream(&stream) && stream.ConsumedEntireMessage();
    };
    message.Clear();
    if (!merge_fields(field.before) || !merge_fields(field.after)) return std::nullopt;
    message.clear_crpc_attachment();  // The last of several occurrences applies.
    return message.IsInitialized() ? std::optional(field.value) : std::nullopt;
  }

 private:
  using Input = google::protobuf::io::CodedInputStream;
  using Output = google::protobuf::io::CodedOutputStream;

  enum WireType : std::uint32_t { kVarint, kFixed64, kLengthDelimited, kStartGroup, kEndGroup, kFixed32 };
  struct Field {
    ByteView before;
    ByteView value{};
    ByteView after{};
  };

  static constexpr std::uint32_t kTag =
      std::uint32_t{Message::kCrpcAttachmentFieldNumber} << 3 | kLengthDelimited;

  static std::size_t count_prefix_bytes(std::size_t attachment_bytes) {
    return attachment_bytes == 0 ? 0 : Output::VarintSize32(kTag) + Output::VarintSize64(attachment_bytes);
  }
  static Input open_stream(ByteView bytes) {
    return Input(reinterpret_cast<const std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
  }
  /// Divides `input` at the last occurrence of the field. The parser rejects what this function cannot skip.
  static Field find_field(ByteView input) {
    Field field{input};
    Input stream = open_stream(input);
    const auto get_position = [&] { return static_cast<std::size_t>(stream.CurrentPosition()); };
    for (int group_depth = 0;;) {
      const std::size_t start = get_position();
      const std::uint32_t tag = stream.ReadTag();
      const std::uint32_t type = tag & 7;
      std::uint64_t size = type == kFixed64 ? 8 : type == kFixed32 ? 4 : 0;
      if (tag == 0 || ((type == kVarint || type == kLengthDelimited) && !stream.ReadVarint64(&size)))
        return field;
      if (type == kVarint) continue;
      const std::size_t offset = get_position();
      if (size > input.size() - offset || !stream.Skip(static_cast<int>(size))) return field;
      group_depth += type == kStartGroup ? 1 : type == kEndGroup ? -1 : 0;
      if (tag == kTag && group_depth == 0)
        field = {input.first(start), input.subspan(offset, size), input.subspan(offset + size)};
    }
  }
};

}  // namespace detail
}  // namespace crpc
