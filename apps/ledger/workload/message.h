#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <vector>

#include "crpc/types.h"
#include "workload/distributions.h"

// Every message is 24 bytes of fields, a checksum of the fields and the message size, and padding that
// depends on the first field. The receiver can therefore verify every byte.
namespace ledger {

static_assert(std::endian::native == std::endian::little, "messages are little-endian structs");

inline constexpr std::uint32_t kHeaderBytes = 32;
inline constexpr std::uint32_t kMaxMessageBytes = 64U << 20;

inline constexpr crpc::MethodId kAccountMethod = 1;      ///< Request to Response.
inline constexpr crpc::MethodId kSlowAccountMethod = 2;  ///< The same, after sleeping on the worker pool.
inline constexpr crpc::MethodId kBulkMethod = 3;         ///< See bulk.h.
inline constexpr crpc::MethodId kPingMethod = 4;         ///< Empty request and response.

enum class Operation : std::uint8_t { kDebit, kLookup, kCredit };
enum class Outcome : std::uint32_t { kApplied, kInsufficientFunds, kUnknownAccount };

/// The fields of a message as they appear on the wire. Each type packs its own in registers: std::bit_cast
/// goes through the stack, where wide loads after narrow stores stall (journal/load-generator.md).
struct FieldWords {
  std::uint64_t first;
  std::uint64_t second;
  std::uint64_t third;
};

struct Request {
  std::uint64_t call_id = 0;
  std::uint32_t account = 0;
  std::uint16_t amount = 0;
  Operation operation = Operation::kLookup;
  std::uint8_t is_slow = 0;  ///< Nonzero selects kSlowAccountMethod.
  std::uint32_t response_bytes = kHeaderBytes;
  std::uint32_t handler_ns = 0;  ///< Simulated handler time.

  /// Returns the change of the balance if the request is applied.
  std::int64_t get_delta() const { return (static_cast<std::int64_t>(operation) - 1) * amount; }
  crpc::MethodId get_method() const { return is_slow != 0 ? kSlowAccountMethod : kAccountMethod; }
  FieldWords pack_words() const {
    return {call_id,
            account | std::uint64_t{amount} << 32 | static_cast<std::uint64_t>(operation) << 48 |
                std::uint64_t{is_slow} << 56,
            response_bytes | std::uint64_t{handler_ns} << 32};
  }
};

struct Response {
  std::uint64_t call_id = 0;
  std::uint32_t account = 0;
  Outcome outcome = Outcome::kApplied;
  std::int64_t balance = 0;  ///< After the operation.

  FieldWords pack_words() const {
    return {call_id, account | static_cast<std::uint64_t>(outcome) << 32,
            static_cast<std::uint64_t>(balance)};
  }
};

/// Small enough for the L1 cache, and prime, so that a fragment at a wrong offset does not match.
inline constexpr std::size_t kPaddingPeriod = 4093;
/// Two periods, so that one whole period is contiguous from any position.
extern const std::array<std::byte, 2 * kPaddingPeriod> kPaddingPattern;

/// Padding is a section of one periodic pseudorandom byte sequence, starting at `position`.
void fill_padding(std::span<std::byte> padding, std::uint64_t position);
/// Is not inlined, because its loop would take the registers of the handlers.
bool verify_long_padding(crpc::ByteView padding, std::uint64_t position);
inline bool verify_padding(crpc::ByteView padding, std::uint64_t position) {
  if (padding.empty()) return true;
  if (padding.size() > kPaddingPeriod) [[unlikely]]
    return verify_long_padding(padding, position);
  return std::memcmp(padding.data(), &kPaddingPattern[position % kPaddingPeriod], padding.size()) == 0;
}

inline std::uint64_t compute_checksum(const FieldWords& words, std::size_t message_bytes) {
  // Odd multipliers: a change of any one term always changes the sum.
  return words.first * 0x9e3779b97f4a7c15 + words.second * 0xbf58476d1ce4e5b9 +
         words.third * 0x94d049bb133111eb + message_bytes;
}

/// Depends on the first field alone, so that writing a response's padding does not wait for the balance.
inline std::uint64_t get_padding_position(std::uint64_t first_word) {
  return (first_word * 0x9e3779b97f4a7c15) >> 32;
}

/// Writes the fields and the checksum of `message`, which has at least kHeaderBytes.
template <class Fields>
inline void encode_header(const Fields& fields, std::span<std::byte> message) {
  const FieldWords words = fields.pack_words();
  const std::uint64_t checksum = compute_checksum(words, message.size());
  std::memcpy(message.data(), &words.first, 8);
  std::memcpy(message.data() + 8, &words.second, 8);
  std::memcpy(message.data() + 16, &words.third, 8);
  std::memcpy(message.data() + 24, &checksum, 8);
}

/// Writes the header and the padding of `message`.
template <class Fields>
inline void encode_message(const Fields& fields, std::span<std::byte> message) {
  encode_header(fields, message);
  if (message.size() == kHeaderBytes) return;
  fill_padding(message.subspan(kHeaderBytes), get_padding_position(fields.pack_words().first));
}

/// Copies a value from the start of `bytes`, which has at least its size.
template <class Value>
inline Value load_value(crpc::ByteView bytes) {
  Value value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

/// Verifies the size and the checksum of `message`, but not its padding.
inline bool verify_header(crpc::ByteView message) {
  const auto load_word = [&](std::size_t index) {
    return load_value<std::uint64_t>(message.subspan(8 * index));
  };
  return message.size() >= kHeaderBytes &&
         load_word(3) == compute_checksum({load_word(0), load_word(1), load_word(2)}, message.size());
}

/// Verifies every byte of `message`.
[[gnu::always_inline]] inline bool verify_message(crpc::ByteView message) {
  return verify_header(message) && verify_padding(message.subspan(kHeaderBytes),
                                                  get_padding_position(load_value<std::uint64_t>(message)));
}

/// Returns the request, or nothing if any byte of `message` is wrong.
[[gnu::always_inline]] inline std::optional<Request> decode_request(crpc::ByteView message) {
  if (!verify_message(message)) return std::nullopt;
  const auto request = load_value<Request>(message);
  if (request.operation > Operation::kCredit || request.response_bytes < kHeaderBytes ||
      request.response_bytes > kMaxMessageBytes) {
    return std::nullopt;
  }
  return request;
}

/// Returns the response, or nothing unless `message` is an intact response to `request`.
[[gnu::always_inline]] inline std::optional<Response> decode_response(const Request& request,
                                                                      crpc::ByteView message) {
  if (message.size() != request.response_bytes || !verify_message(message)) return std::nullopt;
  const auto response = load_value<Response>(message);
  if (response.call_id != request.call_id || response.account != request.account || response.balance < 0 ||
      response.outcome > Outcome::kUnknownAccount) {
    return std::nullopt;
  }
  return response;
}

/// Makes one outgoing message at a time without copying its padding: it writes the header into its own copy
/// of the padding sequence, in front of the message's section.
class MessageEncoder {
 public:
  /// The result is valid until the next call.
  template <class Fields>
  crpc::ByteView encode_fields(const Fields& fields, std::size_t message_bytes) {
    if (storage_.size() < kPaddingPeriod + message_bytes) [[unlikely]] {
      storage_.resize(kPaddingPeriod + message_bytes);
      fill_padding(storage_, kFirstPosition);
    }
    std::memcpy(&storage_[header_offset_], &kPaddingPattern[kFirstPosition + header_offset_], kHeaderBytes);
    header_offset_ = get_padding_position(fields.pack_words().first) % kPaddingPeriod;
    const std::span message(&storage_[header_offset_], message_bytes);
    encode_header(fields, message);
    return message;
  }

 private:
  /// Of the first byte of `storage_` in the padding sequence.
  static constexpr std::size_t kFirstPosition = kPaddingPeriod - kHeaderBytes;

  std::vector<std::byte> storage_;
  /// Of the latest message.
  std::size_t header_offset_ = 0;
};

}  // namespace ledger
