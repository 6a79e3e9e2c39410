#include "replication/service/replicated_state.h"

#include <fmt/format.h>

#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {
namespace {

/// A resolution reports no further call once its findings have this size.
constexpr std::size_t kMaxFindingBytes = std::size_t{1} << 20;
/// StateMachine::prefetch_operation runs this far ahead. At the time of the append it was too early
/// (journal/replicated-data-path.md).
constexpr std::ptrdiff_t kPrefetchDistanceBytes = 512;
/// Each operation's header locates the next one. In a record of large commands, these reads would miss the
/// cache one after another, so its bytes are prefetched first.
constexpr std::size_t kMinPrefetchedRecordBytes = 1024;
constexpr std::size_t kMaxPrefetchedRecordBytes = std::size_t{32} << 10;

void reject_commands(ByteView operations, std::uint32_t error_code, std::string_view message,
                     ByteBuffer& results) {
  for (OperationReader reader(operations); reader.read_operation();)
    append_failure(results, ResultKind::kRejection, error_code, message);
}

}  // namespace

ByteView ReplicatedState::begin_entry(ByteView entry) {
  FieldReader fields(entry);
  const auto header = fields.read_value<EntryHeader>();
  if (header.version != kEntryVersion) {
    throw Error(fmt::format("a log entry has format version {}, but this release reads only version {}",
                            header.version, kEntryVersion));
  }
  time_ = std::max(time_, LogTime(Duration(header.time_ns)));
  upcoming_records_ = fields;
  return fields.get_remaining_bytes();
}

void ReplicatedState::apply_records(ByteView records, ByteBuffer& results) {
  checksum_.offset = results.size();
  for (FieldReader fields(records); !fields.is_finished();) {
    const auto header = fields.read_value<RecordHeader>();
    const ByteView body = fields.read_bytes(header.body_bytes);
    prefetch_records(body.data() + body.size());
    const std::size_t offset = results.size();
    if (!apply_record(header, FieldReader(body), results)) [[unlikely]]
      checksum_.consume_results(results, offset);
  }
  checksum_.consume_results(results, results.size());
}

inline bool ReplicatedState::apply_record(const RecordHeader& header, FieldReader body, ByteBuffer& results) {
  switch (header.kind) {
    case RecordKind::kCalls:
      return apply_calls(header.handle, body, results);
    case RecordKind::kOpen:
      open_connection(body, results);
      return false;
    case RecordKind::kResolve:
      resolve_calls(header.handle, body, results);
      return false;
    case RecordKind::kRelease:
    case RecordKind::kExpire:
      if (header.kind == RecordKind::kExpire || authenticate_connection(header.handle, body) != nullptr)
        remove_connection(header.handle);
      append_result(results, {ResultKind::kSuccess, {}});
      return false;
  }
  throw Error(fmt::format("a log entry has a record of the unknown kind {}",
                          static_cast<std::uint32_t>(header.kind)));
}

bool ReplicatedState::apply_calls(ConnectionHandle handle, FieldReader body, ByteBuffer& results) {
  const auto run = body.read_value<RunHeader>();
  const ByteView operations = body.get_remaining_bytes();
  if (handle == kNoConnection) {
    runner_.apply_commands(operations, time_, results, checksum_);
    return true;
  }
  Connection* connection = find_connection(handle);
  if (connection == nullptr || connection->is_fenced) [[unlikely]] {
    reject_commands(operations, kNotServingErrorCode, "the connection was resolved or has expired", results);
    return false;
  }
  CompletionRecords& records = connection->records;
  record_bytes_ -= records.get_size();
  records.acknowledge_calls(run.acknowledged_sequence);
  const bool has_room =
      records.get_size() <= kMinRecordBytes || record_bytes_ + records.get_size() <= kSharedRecordBytes;
  if (has_room) [[likely]] {
    const std::size_t offset = results.size();
    const std::uint64_t sequence_count = runner_.apply_commands(operations, time_, results, checksum_);
    records.store_run(run.first_sequence, sequence_count, operations, results.get_view().subspan(offset));
  } else {
    reject_commands(operations, 0,
                    fmt::format("the connection has {} bytes of unacknowledged commands and results, and all "
                                "connections together have over {}",
                                records.get_size(), kSharedRecordBytes),
                    results);
  }
  record_bytes_ += records.get_size();
  return has_room;
}

void ReplicatedState::open_connection(FieldReader body, ByteBuffer& results) {
  connections_[++last_handle_].digest = body.read_value<SecretDigest>();
  append_result(results, {ResultKind::kSuccess, std::as_bytes(std::span(&last_handle_, 1))});
}

void ReplicatedState::resolve_calls(ConnectionHandle handle, FieldReader body, ByteBuffer& results) {
  Connection* connection = authenticate_connection(handle, body);
  std::vector<ResolutionRequest> requests;
  while (!body.is_finished()) requests.push_back(body.read_value<ResolutionRequest>());
  ByteBuffer findings;
  if (connection == nullptr) {
    for (std::size_t index = 0; index < requests.size(); ++index) findings.append_value(Finding::kUnknown);
  } else {
    connection->is_fenced = true;
    connection->records.append_findings(requests, kMaxFindingBytes, findings);
  }
  append_result(results, {ResultKind::kSuccess, findings.get_view()});
}

void ReplicatedState::remove_connection(ConnectionHandle handle) {
  connection_cache_[handle % connection_cache_.size()] = {};
  if (const auto node = connections_.extract(handle)) record_bytes_ -= node.mapped().records.get_size();
}

ReplicatedState::Connection* ReplicatedState::find_connection(ConnectionHandle handle) {
  CacheEntry& entry = connection_cache_[handle % connection_cache_.size()];
  if (entry.handle == handle) [[likely]]
    return entry.connection;
  const auto position = connections_.find(handle);
  if (position == connections_.end()) return nullptr;
  entry = {handle, &position->second};
  return entry.connection;
}

ReplicatedState::Connection* ReplicatedState::authenticate_connection(ConnectionHandle handle,
                                                                      FieldReader& body) {
  const auto digest = body.read_value<SecretDigest>();
  Connection* connection = find_connection(handle);
  return connection != nullptr && connection->digest == digest ? connection : nullptr;
}

void ReplicatedState::prefetch_records(const std::byte* position) {
  while (!upcoming_records_.is_finished() &&
         upcoming_records_.get_remaining_bytes().data() - position < kPrefetchDistanceBytes) {
    const auto header = upcoming_records_.read_value<RecordHeader>();
    FieldReader body(upcoming_records_.read_bytes(header.body_bytes));
    if (header.kind != RecordKind::kCalls) continue;
    if (header.body_bytes >= kMinPrefetchedRecordBytes) {
      crpc::detail::prefetch_for_read(body.get_remaining_bytes().data(),
                                      std::min<std::size_t>(header.body_bytes, kMaxPrefetchedRecordBytes));
    }
    body.read_value<RunHeader>();
    const Connection* connection = find_connection(header.handle);
    crpc::detail::prefetch_for_write(connection, connection != nullptr ? sizeof(CompletionRecords) : 0);
    runner_.prefetch_operations(body.get_remaining_bytes());
    if (connection != nullptr) connection->records.prefetch_ends(std::size_t{2} * header.body_bytes);
  }
}

std::vector<ConnectionHandle> ReplicatedState::list_connections() const {
  std::vector<ConnectionHandle> handles;
  handles.reserve(connections_.size());
  for (const auto& entry : connections_) handles.push_back(entry.first);
  std::sort(handles.begin(), handles.end());
  return handles;
}

void ReplicatedState::write_snapshot(SnapshotWriter& writer) const {
  writer.write_message(std::int64_t{time_.time_since_epoch().count()});
  writer.write_message(checksum_.value);
  writer.write_message(last_handle_);
  writer.write_message(std::uint64_t{connections_.size()});
  for (const ConnectionHandle handle : list_connections()) {
    const Connection& connection = connections_.at(handle);
    writer.write_message(handle);
    writer.write_bytes(connection.digest);
    writer.write_message(static_cast<std::uint8_t>(connection.is_fenced));
    connection.records.write_snapshot(writer);
  }
  state_machine_.write_snapshot(writer);
}

void ReplicatedState::read_snapshot(SnapshotReader& reader) {
  time_ = LogTime(Duration(reader.read_message<std::int64_t>()));
  checksum_.value = reader.read_message<std::uint64_t>();
  last_handle_ = reader.read_message<ConnectionHandle>();
  connection_cache_ = {};
  connections_.clear();
  record_bytes_ = 0;
  for (auto count = reader.read_message<std::uint64_t>(); count > 0; --count) {
    Connection& connection = connections_[reader.read_message<ConnectionHandle>()];
    reader.read_bytes(connection.digest);
    connection.is_fenced = reader.read_message<std::uint8_t>() != 0;
    connection.records.read_snapshot(reader);
    record_bytes_ += connection.records.get_size();
  }
  state_machine_.read_snapshot(reader);
}

}  // namespace crpc::replication::detail
