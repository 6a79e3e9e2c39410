#pragma once

#include <string>
#include <string_view>

#include "crpc/replication/state_machine.h"

namespace crpc::replication {
namespace detail {
class CallQueue;
}  // namespace detail

/// What Prepare makes of a call: the input of one command or one query. The last one set counts.
class Proposal {
 public:
  Proposal(const Proposal&) = delete;
  Proposal& operator=(const Proposal&) = delete;
  ~Proposal() = default;

  /// Each of these two makes the input `size` bytes long. The caller fills them completely.
  std::span<std::byte> allocate_command(std::size_t size) { return allocate_input(commands_, size); }
  std::span<std::byte> allocate_query(std::size_t size) { return allocate_input(queries_, size); }

  void set_command(ByteView input) { std::ranges::copy(input, allocate_command(input.size()).begin()); }
  void set_query(ByteView input) { std::ranges::copy(input, allocate_query(input.size()).begin()); }
  template <class Message>
  void encode_command(const Message& input) {
    Codec<Message>::encode_message(input, allocate_command(Codec<Message>::get_encoded_size(input)));
  }
  template <class Message>
  void encode_query(const Message& input) {
    Codec<Message>::encode_message(input, allocate_query(Codec<Message>::get_encoded_size(input)));
  }

 private:
  friend class detail::CallQueue;

  /// The input goes to `input_offset` of `bytes`, after the space for its headers.
  struct Destination {
    crpc::detail::ByteBuffer* bytes;
    std::size_t input_offset;
  };

  Proposal(Destination commands, Destination queries) : commands_(commands), queries_(queries) {}

  std::span<std::byte> allocate_input(Destination& destination, std::size_t size) {
    selected_ = nullptr;
    crpc::detail::ByteBuffer& bytes = *destination.bytes;
    bytes.truncate(std::min(bytes.size(), destination.input_offset));
    bytes.append_space(destination.input_offset + size - bytes.size());
    selected_ = &destination;
    return {bytes.data() + destination.input_offset, size};
  }

  Destination commands_;
  Destination queries_;
  Destination* selected_ = nullptr;
};

/// Takes the one answer of Respond. The members are those of ServerCall.
class Responder {
 public:
  explicit Responder(ServerCall& call) : call_(call) {}

  void respond(ByteView response) { call_.respond(response); }
  template <class WriteResponse>
  void respond_in_place(std::size_t size, WriteResponse write_response) {
    call_.respond_in_place(size, std::move(write_response));
  }
  template <class Message>
  void encode_response(const Message& response) {
    TypedCall<Message>(call_).respond(response);
  }
  void fail(std::string_view message, std::uint32_t error_code = 0) { call_.fail(message, error_code); }

 private:
  ServerCall& call_;
};

/// Prepare: parses and authorizes a call on the primary's endpoint threads, in parallel. It sets the
/// proposal, or else answers the call. It has no effects, does not read the state, and does not move the
/// call. If it throws, the call is refused with Status::kHandlerError.
using PrepareCallback = ConcurrentCallback<ServerCall&, Proposal&>;

/// Respond: builds the response from the input and the result of an operation, and from nothing else. After a
/// takeover it runs again, on another replica. The bytes are not aligned.
using RespondCallback = ConcurrentCallback<ByteView /*input*/, ByteView /*result*/, Responder&>;

struct ReplicatedMethodOptions {
  /// These two are as in MethodOptions.
  std::string name{};
  IdentitySet allowed_identities = IdentitySet::make_unrestricted();
  /// If empty, the result is the response.
  RespondCallback respond{};
};

}  // namespace crpc::replication
