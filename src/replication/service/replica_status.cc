#include "api/prometheus.h"
#include "crpc/replication/administration.h"
#include "replication/store/record_format.h"
#include "replication/wire/message_codec.h"

namespace crpc::replication {
namespace detail {

static auto tie_fields(FieldOrder, BackupStatus& value) {
  return std::tie(value.address, value.is_member, value.is_responding, value.lag_entries, value.copied_bytes);
}

static auto tie_fields(FieldOrder, ReplicaStatus& value) {
  return std::tie(value.address, value.shard_index, value.role, value.epoch, value.primary, value.is_ready,
                  value.is_serving, value.is_healthy, value.reason, value.store_error, value.last_epoch,
                  value.last_index, value.commit_index, value.applied_index, value.has_state,
                  value.result_checksum, value.backups);
}

/// The fields after those of tie_fields are a tail, which earlier releases neither send nor read.
static void write_status(MessageWriter& writer, const ReplicaStatus& status) {
  writer.write_field(status);
  writer.write_field(status.cluster_id);
  writer.write_field(status.record ? encode_record(*status.record) : std::string());
  writer.write_field(status.recent_peers);
  writer.write_field(status.reported_loss);
  writer.write_field(status.known_commit_index);
  writer.write_field(status.member_id);
  writer.write_field(status.directory_id);
  writer.write_field(status.election_timeout_ms);
}

static bool read_status(MessageReader& reader, ReplicaStatus& status) {
  TailField<ClusterId> cluster_id;
  reader.read_field(status);
  reader.read_field(cluster_id);
  if (!cluster_id) return !reader.is_truncated();
  status.cluster_id = *cluster_id;
  std::string record;
  reader.read_field(record);
  reader.read_field(status.recent_peers);
  reader.read_field(status.reported_loss);
  reader.read_field(status.known_commit_index);
  reader.read_field(status.member_id);
  reader.read_field(status.directory_id);
  TailField<std::uint32_t> election_timeout_ms;
  reader.read_field(election_timeout_ms);
  status.election_timeout_ms = election_timeout_ms.value_or(0);
  try {
    if (!record.empty()) status.record = decode_record(record, "in a replica's status");
  } catch (const Error&) {
    return false;
  }
  return !reader.is_truncated();
}

}  // namespace detail

std::string_view to_string(ReplicaRole role) {
  constexpr std::array<std::string_view, 5> kNames{"joiner", "backup", "candidate", "primary", "failed"};
  const auto index = static_cast<std::size_t>(role);
  return index < kNames.size() ? kNames[index] : "unrecognized";
}

std::string format_prometheus(const ReplicaStatistics& statistics) {
  std::string text;
#define CRPC_WRITE_METRIC(name, type, description) \
  text += crpc::detail::format_prometheus_number("replica_" #name, #type, description, statistics.name);
  CRPC_FOR_EACH_REPLICA_METRIC(CRPC_WRITE_METRIC)
#undef CRPC_WRITE_METRIC
  return text + crpc::detail::format_prometheus_histogram("replica_commit_latency",
                                                          "Creation of an entry to its commit",
                                                          statistics.commit_latency);
}

}  // namespace crpc::replication

namespace crpc {

std::size_t Codec<replication::ReplicaStatus>::get_encoded_size(const replication::ReplicaStatus& status) {
  replication::detail::MessageWriter counter(nullptr);
  replication::detail::write_status(counter, status);
  return counter.get_size();
}

void Codec<replication::ReplicaStatus>::encode_message(const replication::ReplicaStatus& status,
                                                       std::span<std::byte> output) {
  replication::detail::MessageWriter writer(output.data());
  replication::detail::write_status(writer, status);
}

bool Codec<replication::ReplicaStatus>::decode_message(ByteView input, replication::ReplicaStatus& status) {
  replication::detail::MessageReader reader(input);
  status = {};
  return replication::detail::read_status(reader, status);
}

}  // namespace crpc
