#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "crpc/detail/byte_buffer.h"
#include "crpc/typed.h"

namespace crpc::replication {
namespace detail {
[[noreturn]] void throw_decoding_error(std::size_t input_bytes);
}  // namespace detail

/// Decodes a command, a query or a result. Throws Error if `input` does not parse.
template <class Message>
Message decode_message(ByteView input) {
  Message message{};
  if (!Codec<Message>::decode_message(input, message)) [[unlikely]]
    detail::throw_decoding_error(input.size());
  return message;
}

/// The output stream of StateMachine::write_snapshot. A write may block until the receiver has caught up. It
/// throws Error if the snapshot is no longer needed; let that exception pass.
class SnapshotWriter {
 public:
  virtual void write_bytes(ByteView bytes) = 0;

  /// Writes the size of `message` and its encoding, for SnapshotReader::read_message.
  template <class Message>
  void write_message(const Message& message) {
    const std::size_t size = Codec<Message>::get_encoded_size(message);
    scratch_.truncate(0);
    scratch_.append_value(std::uint64_t{size});
    Codec<Message>::encode_message(message, {scratch_.append_space(size), size});
    write_bytes(scratch_.get_view());
  }

 protected:
  ~SnapshotWriter() = default;

 private:
  crpc::detail::ByteBuffer scratch_;
};

/// The input stream of StateMachine::read_snapshot. A read may block until the bytes have arrived. It throws
/// Error at the end of the snapshot, and if that is damaged or was interrupted; let that exception pass.
class SnapshotReader {
 public:
  /// Fills `output` completely.
  virtual void read_bytes(std::span<std::byte> output) = 0;

  /// A message that refers to its encoding is valid until the next read.
  template <class Message>
  Message read_message() {
    return decode_message<Message>(read_sized_bytes());
  }

 protected:
  ~SnapshotReader() = default;

 private:
  ByteView read_sized_bytes();

  crpc::detail::ByteBuffer scratch_;
};

}  // namespace crpc::replication
