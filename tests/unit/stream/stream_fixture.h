#pragma once

#include <crpc/crpc.h>
#include <crpc/testing.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "stream/stream_protocol.h"

namespace crpc::stream_test {

using namespace std::chrono_literals;
using detail::StreamCallKind;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr MethodId kStream = 1;

inline void discard_log(LogLevel /*level*/, std::string_view /*message*/) {}

/// Returns bytes that depend on `tag` and on their offset.
inline Buffer make_message(std::uint64_t tag, std::size_t size) {
  Buffer message(size);
  for (std::size_t offset = 0; offset < size; ++offset)
    message.data()[offset] = static_cast<std::byte>((tag >> (offset % 8 * 8)) + offset / 8);
  return message;
}

inline bool is_same_message(ByteView bytes, const Buffer& expected) {
  return as_text(bytes) == as_text(expected.get_view());
}

/// Makes one call of a stream with a fixed id, so that a test decides the order of arrival.
inline CallResult send_stream_call(const Session& session, StreamCallKind kind, StreamPosition position = 0,
                                   const Buffer& request = {}, Duration timeout = 60s) {
  const detail::StreamHeader header{kind, 77, position};
  Metadata metadata;
  metadata.set(detail::kStreamMetadataKey, as_text(detail::get_layout_bytes(header)));
  return session.call_blocking(kStream, request, {.timeout = timeout, .metadata = metadata});
}

}  // namespace crpc::stream_test
