#pragma once

// The reserved methods that clients call on replicas, and their messages. A decode function returns nothing
// for a malformed message. It ignores trailing bytes, which later releases may add.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "crpc/address.h"
#include "crpc/buffer.h"
#include "crpc/method_id.h"
#include "crpc/status.h"
#include "replication/wire/tail_field.h"

namespace crpc::replication::detail {

/// ShardMapRequest to ShardMap. Every replica answers it, whatever its role. One of another service refuses
/// it with Status::kWrongService.
inline constexpr MethodId kGetShardMapMethod = 0xFF10;
/// OpenRequest to OpenResponse. The first call of a connection: no other is transmitted until it has
/// succeeded. It is repeated on the same connection only after a refusal.
inline constexpr MethodId kOpenConnectionMethod = 0xFF11;
/// ResolveRequest to ResolveResponse, on another connection than the one that it fences.
inline constexpr MethodId kResolveCallsMethod = 0xFF12;
/// ReleaseRequest to ReleaseResponse: the client has every outcome that it needs.
inline constexpr MethodId kReleaseConnectionMethod = 0xFF13;
/// A ResolveRequest to the response of its first call, which is too large for a ResolveResponse. It is
/// refused if that call has another outcome.
inline constexpr MethodId kFetchResponseMethod = 0xFF14;

/// The error code of a refusal with Status::kUnavailable by a replica that is not the serving primary, or
/// whose epoch is not that of the connection. The message is the reason, which callers see. The client
/// retires the connection and repeats the call.
inline constexpr std::uint32_t kNotServingErrorCode = 0xFFFFFF01;

inline constexpr std::uint32_t kAllShards = UINT32_MAX;
inline constexpr std::size_t kMaxCallsPerResolution = 4096;
inline constexpr std::size_t kMaxClaimCount = 64;

/// Random bytes of the client. They prove that a resolution is its own.
using ConnectionSecret = std::array<std::byte, 16>;

struct ConnectionProof {
  std::uint64_t handle = 0;
  ConnectionSecret secret{};
};

/// A client has seen the shard commit the opening of `connection`, and its command `end_sequence` - 1.
struct CommitClaim {
  ConnectionProof connection;
  /// Of the opening.
  std::uint64_t epoch = 0;
  /// Zero without a command.
  std::uint64_t end_sequence = 0;
};

enum class ClaimVerdict : std::uint8_t {
  kUnknown,  ///< The connection has left the log, or precedes a recovery.
  kPresent,
  kLost,
};

/// A response has one for each claim of its request.
struct ClaimFinding {
  ClaimVerdict verdict = ClaimVerdict::kUnknown;
  /// The highest that a claim of the connection may have, or 0.
  std::uint64_t end_sequence = 0;
};

struct ShardMapRequest {
  /// The name of the whole service.
  std::string service;
  /// Or kAllShards.
  std::uint32_t shard_index = 0;
  /// A replica of shard `shard_index` answers once it knows a higher epoch, and at the latest after
  /// `max_wait_ms`. Any other answers at once, from the records that it last read.
  std::uint64_t known_epoch = 0;
  std::uint32_t max_wait_ms = 0;
  /// The client has calls for the primary of `known_epoch`, which has answered no datagram for 100 ms.
  bool is_primary_silent = false;
  /// Unless it is 0, a replica of another cluster answers at once, and does not count the client as cut off.
  TailField<std::uint64_t> cluster_id{};
  /// Only a request that does not wait gets findings, and only from a replica of shard `shard_index`.
  TailField<std::vector<CommitClaim>> claims{};
  /// For how many of the client's connections `is_primary_silent` is true. Without it, one.
  TailField<std::uint32_t> silent_connection_count{};
  /// The replica also answers once it accepts calls. One that states no ShardMap::is_serving ignores it.
  TailField<bool> awaits_service{};
};

struct ShardLocation {
  /// The epochs of two cluster ids have no order, but a shard that has started outranks one that has not.
  bool is_newer_than(const ShardLocation& other) const {
    if (cluster_id != other.cluster_id) return epoch > 0 || other.epoch == 0;
    return std::tie(epoch, revision) > std::tie(other.epoch, other.revision);
  }

  std::uint32_t shard_index = 0;
  std::uint64_t epoch = 0;
  /// Of the record that `replicas` are from.
  std::uint64_t revision = 0;
  /// The primary of `epoch`, which may not serve yet. In epoch 0, the first replica.
  Address primary;
  std::vector<Address> replicas;
  /// It travels in ShardMapIdentity. Without that, the decoder takes ShardMap::cluster_id.
  std::uint64_t cluster_id = 0;
};

struct ShardMapIdentity {
  /// The replica's own. In epoch 0 it has no data, and its cluster id can change.
  std::uint64_t epoch = 0;
  /// Of ShardMap::shards. They differ if a shard was created anew, and others were recovered.
  std::vector<std::uint64_t> cluster_ids{};
};

struct ShardMap {
  /// Of the replica that answers.
  std::uint64_t cluster_id = 0;
  std::uint32_t shard_count = 0;
  /// The requested shards, as far as they exist and the replica knows them.
  std::vector<ShardLocation> shards;
  /// Why the requested shard refuses calls, if the replica belongs to it and knows a reason.
  std::string refusal_reason;
  TailField<ShardMapIdentity> identity{};
  TailField<std::vector<ClaimFinding>> findings{};
  /// The replica that answers is a primary that accepts calls.
  TailField<bool> is_serving{};
};

struct OpenRequest {
  ConnectionSecret secret{};
  /// The client's max_message_bytes.
  TailField<std::uint32_t> max_response_bytes{};
  /// Unless it is 0, the primary of another cluster refuses the request with Status::kWrongService.
  TailField<std::uint64_t> cluster_id{};
  TailField<std::vector<CommitClaim>> claims{};
};

struct OpenResponse {
  std::uint64_t handle = 0;
  std::uint64_t epoch = 0;
  /// The methods whose calls on this connection have no effect without a completion record, in ascending
  /// order, as many as fit OpenRequest::max_response_bytes. Another primary may run another release.
  TailField<std::vector<MethodId>> replicated_methods{};
  TailField<std::uint64_t> cluster_id{};
  TailField<std::vector<ClaimFinding>> findings{};
  /// Those of `replicated_methods` whose every success is that of a committed command, as many as fit.
  TailField<std::vector<MethodId>> command_methods{};
  /// That of the primary's record, unless it does not fit. Its cluster id is `cluster_id`.
  TailField<std::vector<ShardLocation>> locations{};
  /// Those of `replicated_methods` that never make a command, unless they do not fit.
  TailField<std::vector<MethodId>> query_methods{};
};

struct ReleaseRequest {
  /// A handle of 0 only has the claims checked.
  ConnectionProof connection;
  TailField<std::vector<CommitClaim>> claims{};
  /// As in OpenRequest.
  TailField<std::uint64_t> cluster_id{};
};

/// A request without claims gets an empty response instead.
struct ReleaseResponse {
  std::vector<ClaimFinding> findings;
};

struct UnresolvedCall {
  std::uint64_t sequence = 0;
  MethodId method = 0;
};

struct ResolveRequest {
  ConnectionProof connection;
  /// 1 to kMaxCallsPerResolution, by ascending sequence.
  std::vector<UnresolvedCall> calls;
  /// The client's max_message_bytes.
  std::uint32_t max_response_bytes = UINT32_MAX;
  /// As in OpenRequest.
  TailField<std::uint64_t> cluster_id{};
};

/// Returns how many calls a ResolveRequest of at most `max_message_bytes` has room for, and at least 1.
std::size_t compute_max_resolved_calls(std::size_t max_message_bytes);

/// A final outcome. A command or query without a completion record has Status::kUnavailable,
/// Execution::kNotExecuted and kNotServingErrorCode, which makes the client repeat it. The calls of an absent
/// connection have Status::kOutcomeUnknown and Execution::kUnknown.
struct ResolvedOutcome {
  Status status = Status::kOk;
  Execution execution = Execution::kExecuted;
  std::uint32_t error_code = 0;
  /// The response or the error message. It refers to the encoder's or the decoder's input.
  ByteView payload{};
};

struct ResolveResponse {
  /// For a prefix of the request's calls that is not empty. The client asks again for the others.
  std::vector<ResolvedOutcome> outcomes;
  /// The only outcome is Status::kResponseTooLarge, in place of a response that kFetchResponseMethod returns.
  TailField<bool> has_withheld_response{};
  /// If the connection was opened in an earlier recovery generation, a call without a completion record may
  /// have run in a copy that the recovery has left out, and a later recovery can bring that copy back.
  TailField<std::uint64_t> first_intact_generation{};
};

/// `Message` is one of the requests and responses above.
template <class Message>
Buffer encode_client_message(const Message& message);
template <class Message>
std::optional<Message> decode_client_message(ByteView bytes);

}  // namespace crpc::replication::detail
