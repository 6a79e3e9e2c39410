#pragma once

// A message of the entry lane travels as several small calls, not as one transfer. Clients' small calls wait
// for it, and congestion control makes transfers yield to any queue on their path.

#include <bitset>
#include <mutex>
#include <optional>
#include <vector>

#include "crpc/buffer.h"
#include "replication/service/entry_format.h"

namespace crpc::replication::detail {

/// With its headers, a fragment fits a datagram at an MTU of 1,400.
inline constexpr std::size_t kFragmentBytes = 1232;
/// A larger message has a large command, and is a transfer.
inline constexpr std::size_t kMaxFragmentedBytes = std::size_t{128} << 10;

inline bool can_fragment(const Buffer& message) { return message.size() <= kMaxFragmentedBytes; }

struct FragmentHeader {
  /// Unique among the messages of all senders: each counts from a random number.
  std::uint64_t message_id;
  std::uint32_t message_bytes;
  std::uint32_t offset;
  /// That of the LogPort that the fragment is sent to.
  std::uint64_t token = 0;
};

/// Joins the fragments of messages, which arrive in any order and at most once. Thread-safe.
class FragmentAssembler {
 public:
  /// Returns the message that `fragment` completes. Throws Error if `fragment` is malformed.
  std::optional<Buffer> add_fragment(ByteView fragment) {
    FieldReader fields(fragment);
    const auto header = fields.read_value<FragmentHeader>();
    const ByteView bytes = fields.get_remaining_bytes();
    if (header.message_bytes > kMaxFragmentedBytes || header.offset >= header.message_bytes ||
        header.offset % kFragmentBytes != 0 ||
        bytes.size() != std::min<std::size_t>(kFragmentBytes, header.message_bytes - header.offset))
      throw Error("a fragment of a message between replicas has an invalid range");
    if (bytes.size() == header.message_bytes) return Buffer::copy_from(bytes);
    const std::scoped_lock lock(mutex_);
    auto message = std::find_if(messages_.rbegin(), messages_.rend(), [&](const PartialMessage& other) {
      return other.id == header.message_id && other.bytes.size() == header.message_bytes;
    });
    if (message == messages_.rend()) {
      // The oldest has lost a fragment with its connection. Consensus repeats it.
      if (messages_.size() == kMaxPartialMessages) messages_.erase(messages_.begin());
      messages_.push_back({header.message_id, Buffer(header.message_bytes), {}});
      message = messages_.rbegin();
    }
    std::memcpy(message->bytes.data() + header.offset, bytes.data(), bytes.size());
    message->received.set(header.offset / kFragmentBytes);
    if (message->received.count() * kFragmentBytes < header.message_bytes) return std::nullopt;
    Buffer complete = std::move(message->bytes);
    messages_.erase(std::next(message).base());
    return complete;
  }

 private:
  static constexpr std::size_t kMaxPartialMessages = 1024;

  struct PartialMessage {
    std::uint64_t id;
    Buffer bytes;
    std::bitset<kMaxFragmentedBytes / kFragmentBytes + 1> received;
  };

  std::mutex mutex_;
  std::vector<PartialMessage> messages_;
};

}  // namespace crpc::replication::detail
