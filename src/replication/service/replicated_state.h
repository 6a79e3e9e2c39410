#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "replication/service/claim_check.h"
#include "replication/service/completion_records.h"
#include "replication/service/operation_runner.h"

namespace crpc::replication::detail {

/// All that the log determines: the application's state, the open connections with their fences and
/// completion records, the time and the checksum of the results. It is equal on all replicas after the same
/// entries.
class ReplicatedState {
 public:
  /// Every command is rejected while the completion records have over kMaxRecordBytes. The space above
  /// kSharedRecordBytes is reserved for commands that fit into kMinRecordBytes together with their
  /// connection's records. Above kLargeResultRecordBytes, each method gets one larger result. Apply depends
  /// on these values, so they are part of kMaxEntryVersion.
  static constexpr std::size_t kMaxRecordBytes = std::size_t{256} << 20;
  static constexpr std::size_t kLargeResultRecordBytes = std::size_t{224} << 20;
  static constexpr std::size_t kSharedRecordBytes = std::size_t{192} << 20;
  static constexpr std::size_t kMinRecordBytes = std::size_t{64} << 10;

  ReplicatedState(StateMachine& state_machine, const MethodRegistry& methods, ReplicaStatistics& statistics)
      : state_machine_(state_machine), runner_(state_machine, methods, statistics) {}

  /// Takes the time of `entry`, and returns its records. Throws Error if it has an unknown version.
  ByteView begin_entry(ByteView entry);
  /// Applies the next `records` of that entry, and prefetches for the following ones. Appends the results.
  /// Throws std::bad_alloc, and Error for a malformed record or an unregistered method; the state is then
  /// invalid.
  void apply_records(ByteView records, ByteBuffer& results);
  /// The same for results that nobody reads. `scratch` holds only some of them at a time.
  void apply_records_without_results(ByteView records, ByteBuffer& scratch);
  /// Returns true if one of them has read its time, which is the later of `time` and get_time().
  bool run_queries(ByteView operations, LogTime time, const QueryLimits& limits, ByteBuffer& results,
                   std::atomic<const std::byte*>& latest_input);
  void prefetch_queries(ByteView operations) const { runner_.prefetch_operations(operations); }

  void write_snapshot(SnapshotWriter& writer) const;
  void read_snapshot(SnapshotReader& reader, std::uint64_t entry_version);

  /// The highest version of an entry so far, whose rules apply.
  std::uint64_t get_entry_version() const { return entry_version_; }
  /// Returns the version for new entries, if all members apply `max_version`. The records of version 1 are
  /// unbounded, so it stays until they leave the reserve of version 2 free.
  std::uint64_t select_entry_version(std::uint64_t max_version) const {
    return record_bytes_ <= kSharedRecordBytes ? max_version : entry_version_;
  }
  LogTime get_time() const { return time_; }
  std::uint64_t get_checksum() const { return checksum_.value; }
  std::size_t get_record_bytes() const { return record_bytes_; }
  std::size_t count_connections() const { return connections_.size(); }
  /// No connection has a higher one.
  ConnectionHandle get_last_handle() const { return last_handle_; }
  bool has_connection(ConnectionHandle handle) const { return connections_.contains(handle); }
  /// Returns null unless the connection exists and has `digest`.
  const CompletionRecords* find_records(ConnectionHandle handle, const SecretDigest& digest) const;
  /// It is not part of a snapshot, and no result depends on it.
  const ReportedLoss& get_reported_loss() const { return reported_loss_; }
  /// In ascending order.
  std::vector<ConnectionHandle> list_connections() const;

 private:
  struct Connection {
    CompletionRecords records;
    bool is_fenced = false;
    SecretDigest digest{};
  };
  struct CacheEntry {
    ConnectionHandle handle = kNoConnection;
    Connection* connection = nullptr;
  };

  /// Prefetches for the entry's records that start before a fixed distance after `position`.
  void prefetch_records(const std::byte* position);
  /// Applies the first of `records`. The checksum covers only the results of the state machine.
  void apply_record(FieldReader& records, ByteBuffer& results);
  void apply_calls(ConnectionHandle handle, FieldReader body, ByteBuffer& results);
  /// Returns RunRules::room_bytes.
  std::int64_t compute_room(const CompletionRecords& records) const;
  /// Returns the first of `operations` that may use the reserved space, with `record_bytes` of their
  /// connection.
  ByteView select_small_commands(ByteView operations, std::size_t record_bytes) const;
  void record_large_results(ByteView operations, ByteView results);
  void reject_commands(ByteView operations, std::uint32_t error_code, std::string_view message,
                       ByteBuffer& results);
  /// These two enclose each change of `records`.
  void subtract_sizes(const CompletionRecords& records);
  void add_sizes(const CompletionRecords& records);
  void open_connection(FieldReader body, ByteBuffer& results);
  void release_connection(ConnectionHandle handle, FieldReader body, ByteBuffer& results);
  void resolve_calls(ConnectionHandle handle, FieldReader body, ByteBuffer& results);
  void remove_connection(ConnectionHandle handle);
  Connection* find_connection(ConnectionHandle handle);
  /// Reads a digest from `body`, and returns null unless it is that of the connection.
  Connection* authenticate_connection(ConnectionHandle handle, FieldReader& body);

  StateMachine& state_machine_;
  OperationRunner runner_;
  /// The records of the current entry that prefetch_records has not seen.
  FieldReader upcoming_records_{{}};
  std::uint64_t entry_version_ = kFirstEntryVersion;
  LogTime time_{};
  ResultChecksum checksum_;
  ConnectionHandle last_handle_ = kNoConnection;
  std::unordered_map<ConnectionHandle, Connection> connections_;
  /// A direct-mapped cache of `connections_`, whose lookup costs a division and two cache misses.
  std::array<CacheEntry, 2048> connection_cache_{};
  std::size_t record_bytes_ = 0;
  /// The sum of CompletionRecords::get_charged_size.
  std::size_t charged_bytes_ = 0;
  /// These have had a result of over kMinRecordBytes since a run last found at most kLargeResultRecordBytes.
  std::set<MethodId> large_result_methods_;
  ReportedLoss reported_loss_;
};

}  // namespace crpc::replication::detail
