#pragma once

// A message of the entry lane travels as several small calls, not as one transfer. Clients' small calls wait
// for it, and congestion control makes transfers yield to any queue on their path.

#include <array>
#include <bitset>
#include <mutex>
#include <optional>
#include <vector>

#include "crpc/buffer.h"
#include "crpc/detail/copy_bytes.h"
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
    Stripe& stripe = stripes_.at(header.message_id % stripes_.size());
    const std::scoped_lock lock(stripe.mutex);
    std::vector<PartialMessage>& messages = stripe.messages;
    auto message = std::find_if(messages.rbegin(), messages.rend(), [&](const PartialMessage& other) {
      return other.id == header.message_id && other.bytes.size() == header.message_bytes;
    });
    if (message == messages.rend()) {
      // The oldest has lost a fragment with its connection. Consensus repeats it.
      if (messages.size() == kMaxPartialMessages) messages.erase(messages.begin());
      messages.push_back({header.message_id, Buffer(header.message_bytes), {}});
      message = messages.rbegin();
    }
    // GCC would turn a memcpy of a bounded size into `rep movsq`, which is slow for unaligned bytes.
    crpc::detail::copy_bytes(message->bytes.data() + header.offset, bytes);
    message->received.set(header.offset / kFragmentBytes);
    if (message->received.count() * kFragmentBytes < header.message_bytes) return std::nullopt;
    Buffer complete = std::move(message->bytes);
    messages.erase(std::next(message).base());
    return complete;
  }

 private:
  /// Of each stripe.
  static constexpr std::size_t kMaxPartialMessages = 256;

  struct PartialMessage {
    std::uint64_t id;
    Buffer bytes;
    std::bitset<kMaxFragmentedBytes / kFragmentBytes + 1> received;
  };

  struct alignas(64) Stripe {
    std::mutex mutex;
    std::vector<PartialMessage> messages;
  };

  /// Threads that copy different messages rarely wait for each other. The count is odd, because the ids for
  /// one peer may have a stride of 2.
  std::array<Stripe, 7> stripes_;
};

}  // namespace crpc::replication::detail
