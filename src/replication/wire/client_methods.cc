#include "replication/wire/client_methods.h"

#include <algorithm>

#include "replication/wire/message_codec.h"

namespace crpc::replication::detail {

static auto tie_fields(FieldOrder, ConnectionProof& value) { return std::tie(value.handle, value.secret); }
static auto tie_fields(FieldOrder, CommitClaim& value) {
  return std::tie(value.connection, value.epoch, value.end_sequence);
}
static auto tie_fields(FieldOrder, ClaimFinding& value) {
  return std::tie(value.verdict, value.end_sequence);
}
static auto tie_fields(FieldOrder, ShardMapRequest& value) {
  return std::tie(value.service, value.shard_index, value.known_epoch, value.max_wait_ms,
                  value.is_primary_silent, value.cluster_id, value.claims, value.silent_connection_count,
                  value.awaits_service);
}
static auto tie_fields(FieldOrder, ShardLocation& value) {
  return std::tie(value.shard_index, value.epoch, value.revision, value.primary, value.replicas);
}
static auto tie_fields(FieldOrder, ShardMapIdentity& value) {
  return std::tie(value.epoch, value.cluster_ids);
}
static auto tie_fields(FieldOrder, ShardMap& value) {
  return std::tie(value.cluster_id, value.shard_count, value.shards, value.refusal_reason, value.identity,
                  value.findings, value.is_serving);
}
static auto tie_fields(FieldOrder, OpenRequest& value) {
  return std::tie(value.secret, value.max_response_bytes, value.cluster_id, value.claims);
}
static auto tie_fields(FieldOrder, OpenResponse& value) {
  return std::tie(value.handle, value.epoch, value.replicated_methods, value.cluster_id, value.findings,
                  value.command_methods, value.locations, value.query_methods);
}
static auto tie_fields(FieldOrder, ReleaseRequest& value) {
  return std::tie(value.connection, value.claims, value.cluster_id);
}
static auto tie_fields(FieldOrder, ReleaseResponse& value) { return std::tie(value.findings); }
static auto tie_fields(FieldOrder, UnresolvedCall& value) { return std::tie(value.sequence, value.method); }
static auto tie_fields(FieldOrder, ResolveRequest& value) {
  return std::tie(value.connection, value.calls, value.max_response_bytes, value.cluster_id);
}
static auto tie_fields(FieldOrder, ResolvedOutcome& value) {
  return std::tie(value.status, value.execution, value.error_code, value.payload);
}
static auto tie_fields(FieldOrder, ResolveResponse& value) {
  return std::tie(value.outcomes, value.has_withheld_response, value.first_intact_generation);
}

namespace {

template <class Message>
bool is_valid_message([[maybe_unused]] const Message& message) {
  if constexpr (requires { message.claims; }) {
    if (message.claims && message.claims->size() > kMaxClaimCount) return false;
  }
  return true;
}
bool is_valid_message(const ResolveRequest& request) {
  return !request.calls.empty() && request.calls.size() <= kMaxCallsPerResolution;
}
bool is_valid_message(const ResolveResponse& response) {
  return !response.outcomes.empty() && std::ranges::all_of(response.outcomes, [](const auto& outcome) {
    return outcome.execution <= Execution::kUnknown &&
           (outcome.status != Status::kOk || outcome.execution == Execution::kExecuted);
  });
}
bool is_valid_message(const OpenResponse& response) {
  return !response.locations ||
         std::ranges::all_of(*response.locations, [](const auto& shard) { return shard.primary.port != 0; });
}
bool is_valid_message(const ShardMap& map) {
  if (map.identity && map.identity->cluster_ids.size() != map.shards.size()) return false;
  return map.shard_count > 0 && std::ranges::all_of(map.shards, [&](const ShardLocation& shard) {
           return shard.shard_index < map.shard_count && shard.primary.port != 0;
         });
}

}  // namespace

template <class Message>
Buffer encode_client_message(const Message& message) {
  MessageWriter counter(nullptr);
  counter.write_field(message);
  Buffer bytes(counter.get_size());
  MessageWriter(bytes.data()).write_field(message);
  return bytes;
}

template <class Message>
std::optional<Message> decode_client_message(ByteView bytes) {
  MessageReader reader(bytes);
  Message message;
  reader.read_field(message);
  if (reader.is_truncated() || !is_valid_message(message)) return std::nullopt;
  if constexpr (std::is_same_v<Message, ShardMap>) {
    for (std::size_t index = 0; index < message.shards.size(); ++index)
      message.shards[index].cluster_id =
          message.identity ? message.identity->cluster_ids[index] : message.cluster_id;
  }
  return message;
}

std::size_t compute_max_resolved_calls(std::size_t max_message_bytes) {
  const std::size_t empty_bytes = encode_client_message(ResolveRequest{}).size();
  const std::size_t call_bytes =
      encode_client_message(ResolveRequest{{}, {UnresolvedCall{}}}).size() - empty_bytes;
  return std::clamp<std::size_t>((max_message_bytes - std::min(max_message_bytes, empty_bytes)) / call_bytes,
                                 1, kMaxCallsPerResolution);
}

// NOLINTBEGIN(bugprone-macro-parentheses): the parameter is a type.
#define CRPC_INSTANTIATE_CLIENT_MESSAGE(Message)         \
  template Buffer encode_client_message(const Message&); \
  template std::optional<Message> decode_client_message(ByteView)
// NOLINTEND(bugprone-macro-parentheses)

CRPC_INSTANTIATE_CLIENT_MESSAGE(ShardMapRequest);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ShardMap);
CRPC_INSTANTIATE_CLIENT_MESSAGE(OpenRequest);
CRPC_INSTANTIATE_CLIENT_MESSAGE(OpenResponse);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ConnectionProof);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ReleaseRequest);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ReleaseResponse);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ResolveRequest);
CRPC_INSTANTIATE_CLIENT_MESSAGE(ResolveResponse);

#undef CRPC_INSTANTIATE_CLIENT_MESSAGE

}  // namespace crpc::replication::detail
