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
constexpr std::size_t kMaxScratchBytes = std::size_t{64} << 10;

void reject_operations(ByteView operations, std::uint32_t error_code, std::string_view message,
                       ByteBuffer& results) {
  for (OperationReader reader(operations); reader.read_operation();)
    append_failure(results, ResultKind::kRejection, error_code, message);
}

}  // namespace

ByteView ReplicatedState::begin_entry(ByteView entry) {
  FieldReader fields(entry);
  const auto header = fields.read_value<EntryHeader>();
  if (header.version < kFirstEntryVersion || header.version > kMaxEntryVersion) {
    throw Error(
        fmt::format("a log entry has format version {}, but this release reads only versions {} to {}",
                    header.version, kFirstEntryVersion, kMaxEntryVersion));
  }
  entry_version_ = std::max(entry_version_, header.version);
  time_ = std::max(time_, LogTime(Duration(header.time_ns)));
  upcoming_records_ = fields;
  return fields.get_remaining_bytes();
}

[[gnu::always_inline]] inline void ReplicatedState::apply_record(FieldReader& records, ByteBuffer& results) {
  const auto header = records.read_value<RecordHeader>();
  FieldReader body(records.read_bytes(header.body_bytes));
  prefetch_records(records.get_remaining_bytes().data());
  const std::size_t offset = results.size();
  switch (header.kind) {
    case RecordKind::kCalls:
      return apply_calls(header.handle, body, results);
    case RecordKind::kOpen:
      open_connection(body, results);
      return checksum_.consume_results(results, offset);
    case RecordKind::kResolve:
      resolve_calls(header.handle, body, results);
      return checksum_.consume_results(results, offset);
    case RecordKind::kRelease:
      release_connection(header.handle, body, results);
      return checksum_.consume_results(results, offset);
    case RecordKind::kExpire:
      remove_connection(header.handle);
      append_result(results, {ResultKind::kSuccess, {}});
      return checksum_.consume_results(results, offset);
  }
  throw Error(fmt::format("a log entry has a record of the unknown kind {}",
                          static_cast<std::uint32_t>(header.kind)));
}

void ReplicatedState::apply_records(ByteView records, ByteBuffer& results) {
  checksum_.offset = results.size();
  for (FieldReader fields(records); !fields.is_finished();) apply_record(fields, results);
  checksum_.consume_results(results, results.size());
}

void ReplicatedState::apply_records_without_results(ByteView records, ByteBuffer& scratch) {
  for (FieldReader fields(records); !fields.is_finished();) {
    scratch.truncate(0);
    checksum_.offset = 0;
    while (!fields.is_finished() && scratch.size() < kMaxScratchBytes) apply_record(fields, scratch);
    checksum_.consume_results(scratch, scratch.size());
  }
}

bool ReplicatedState::run_queries(ByteView operations, LogTime time, const QueryLimits& limits,
                                  ByteBuffer& results, std::atomic<const std::byte*>& latest_input) {
  const std::size_t offset = results.size();
  try {
    return runner_.run_queries(operations, std::max(time, time_), limits, results, latest_input);
  } catch (const std::bad_alloc&) {  // Earlier results have left no memory for a header or an error message.
    latest_input.store(nullptr, std::memory_order_relaxed);
    results.truncate(offset);
    reject_operations(operations, 0, "the primary has no memory for the results of the queries", results);
    return false;
  }
}

inline void ReplicatedState::subtract_sizes(const CompletionRecords& records) {
  record_bytes_ -= records.get_size();
  charged_bytes_ -= records.get_charged_size();
}

inline void ReplicatedState::add_sizes(const CompletionRecords& records) {
  record_bytes_ += records.get_size();
  charged_bytes_ += records.get_charged_size();
}

// `records` are not included in the totals.
inline std::int64_t ReplicatedState::compute_room(const CompletionRecords& records) const {
  // Version 1 admits or rejects a whole run, by its connection's real size.
  if (entry_version_ == kFirstEntryVersion) [[unlikely]] {
    const bool has_room =
        records.get_size() <= kMinRecordBytes || record_bytes_ + records.get_size() <= kMaxRecordBytes;
    return has_room ? INT64_MAX : -1;
  }
  const auto subtract = [](std::size_t limit, std::size_t size) {
    return static_cast<std::int64_t>(limit - size);
  };
  const std::size_t total_bytes = charged_bytes_ + records.get_charged_size();
  return std::max(subtract(kSharedRecordBytes, total_bytes),
                  std::min(subtract(kMinRecordBytes, records.get_charged_size()),
                           subtract(kMaxRecordBytes, total_bytes)));
}

ByteView ReplicatedState::select_small_commands(ByteView operations, std::size_t record_bytes) const {
  std::size_t selected_bytes = 0;
  for (OperationReader reader(operations); reader.read_operation();) {
    const auto end_offset =
        static_cast<std::size_t>(reader.input.data() + reader.input.size() - operations.data());
    if (record_bytes + end_offset > kMinRecordBytes || large_result_methods_.contains(reader.method)) break;
    selected_bytes = end_offset;
  }
  return operations.first(selected_bytes);
}

void ReplicatedState::record_large_results(ByteView operations, ByteView results) {
  FieldReader fields(results);
  for (OperationReader reader(operations); reader.read_operation();) {
    if (read_result(fields).payload.size() > kMinRecordBytes) large_result_methods_.insert(reader.method);
  }
}

void ReplicatedState::reject_commands(ByteView operations, std::uint32_t error_code, std::string_view message,
                                      ByteBuffer& results) {
  const std::size_t offset = results.size();
  reject_operations(operations, error_code, message, results);
  checksum_.consume_results(results, offset);
}

void ReplicatedState::apply_calls(ConnectionHandle handle, FieldReader body, ByteBuffer& results) {
  const auto run = body.read_value<RunHeader>();
  const ByteView operations = body.get_remaining_bytes();
  const bool has_limits = entry_version_ > kFirstEntryVersion;
  RunRules rules{.time = time_, .max_result_bytes = has_limits ? ResultHeader::kMaxPayloadBytes : SIZE_MAX};
  if (handle == kNoConnection) {
    if (has_limits) rules.room_bytes = kSharedRecordBytes;
    rules.requires_registration = run.first_sequence != kUnregisteredRun.first_sequence;
    const AppliedRun applied = runner_.apply_commands(operations, rules, results, checksum_);
    if (applied.operation_bytes < operations.size()) [[unlikely]] {
      reject_commands(
          operations.subspan(applied.operation_bytes), 0,
          fmt::format("the results of the preceding commands have over {} bytes", kSharedRecordBytes),
          results);
    }
    return;
  }
  Connection* connection = find_connection(handle);
  if (connection == nullptr || connection->is_fenced) [[unlikely]]
    return reject_commands(operations, kNotServingErrorCode, "the connection was resolved or has expired",
                           results);
  CompletionRecords& records = connection->records;
  subtract_sizes(records);
  records.acknowledge_calls(run.acknowledged_sequence);
  rules.room_bytes = compute_room(records);
  rules.limits_messages = has_limits;
  const std::size_t total_bytes = charged_bytes_ + records.get_charged_size();
  if (!large_result_methods_.empty() && total_bytes <= kLargeResultRecordBytes) [[unlikely]]
    large_result_methods_.clear();
  const bool uses_reserve = total_bytes > kSharedRecordBytes && has_limits;
  const std::size_t offset = results.size();
  const AppliedRun applied = runner_.apply_commands(
      uses_reserve ? select_small_commands(operations, records.get_charged_size()) : operations, rules,
      results, checksum_);
  if (applied.operation_bytes > 0) [[likely]] {
    records.store_run(run.first_sequence, applied.sequence_count, operations.first(applied.operation_bytes),
                      results.get_view().subspan(offset), applied.has_failure);
  }
  add_sizes(records);
  if (charged_bytes_ > kLargeResultRecordBytes && has_limits) [[unlikely]]
    record_large_results(operations.first(applied.operation_bytes), results.get_view().subspan(offset));
  if (applied.operation_bytes < operations.size()) [[unlikely]] {
    reject_commands(
        operations.subspan(applied.operation_bytes), 0,
        fmt::format("the connection has {} bytes of unacknowledged commands and results, and all "
                    "connections together have {}, of at most {}; the bytes above {} are reserved for small "
                    "commands with small results",
                    records.get_charged_size(), charged_bytes_, kMaxRecordBytes, kSharedRecordBytes),
        results);
  }
}

void ReplicatedState::open_connection(FieldReader body, ByteBuffer& results) {
  ByteBuffer result;
  result.append_value(last_handle_ + 1);
  check_logged_claims(*this, body.get_remaining_bytes(), result, reported_loss_);
  connections_[++last_handle_].digest = body.read_value<SecretDigest>();
  append_result(results, {ResultKind::kSuccess, result.get_view()});
}

void ReplicatedState::release_connection(ConnectionHandle handle, FieldReader body, ByteBuffer& results) {
  ByteBuffer findings;
  check_logged_claims(*this, body.get_remaining_bytes(), findings, reported_loss_);
  if (authenticate_connection(handle, body) != nullptr) remove_connection(handle);
  append_result(results, {ResultKind::kSuccess, findings.get_view()});
}

const CompletionRecords* ReplicatedState::find_records(ConnectionHandle handle,
                                                       const SecretDigest& digest) const {
  const auto position = connections_.find(handle);
  return position != connections_.end() && position->second.digest == digest ? &position->second.records
                                                                             : nullptr;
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
  if (const auto node = connections_.extract(handle)) subtract_sizes(node.mapped().records);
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
  if (entry_version_ > kFirstEntryVersion) {
    writer.write_message(std::uint64_t{large_result_methods_.size()});
    for (const std::uint64_t method : large_result_methods_) writer.write_message(method);
  }
  state_machine_.write_snapshot(writer);
}

void ReplicatedState::read_snapshot(SnapshotReader& reader, std::uint64_t entry_version) {
  entry_version_ = entry_version;
  time_ = LogTime(Duration(reader.read_message<std::int64_t>()));
  checksum_.value = reader.read_message<std::uint64_t>();
  last_handle_ = reader.read_message<ConnectionHandle>();
  connection_cache_ = {};
  connections_.clear();
  record_bytes_ = charged_bytes_ = 0;
  for (auto count = reader.read_message<std::uint64_t>(); count > 0; --count) {
    Connection& connection = connections_[reader.read_message<ConnectionHandle>()];
    reader.read_bytes(connection.digest);
    connection.is_fenced = reader.read_message<std::uint8_t>() != 0;
    connection.records.read_snapshot(reader);
    add_sizes(connection.records);
  }
  large_result_methods_.clear();
  if (entry_version_ > kFirstEntryVersion) {
    for (auto count = reader.read_message<std::uint64_t>(); count > 0; --count)
      large_result_methods_.insert(reader.read_message<std::uint64_t>());
  }
  state_machine_.read_snapshot(reader);
}

}  // namespace crpc::replication::detail
