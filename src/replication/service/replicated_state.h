#pragma once

#include <unordered_map>
#include <vector>

#include "replication/service/completion_records.h"
#include "replication/service/operation_runner.h"

namespace crpc::replication::detail {

/// All that the log determines: the application's state, the open connections with their fences and
/// completion records, the time and the checksum of the results. It is equal on all replicas after the same
/// entries.
class ReplicatedState {
 public:
  /// Beyond this many bytes of completion records, a connection that has over kMinRecordBytes gets its
  /// commands rejected until its client acknowledges. Apply depends on both values, so they are part of
  /// kEntryVersion.
  static constexpr std::size_t kSharedRecordBytes = std::size_t{256} << 20;
  static constexpr std::size_t kMinRecordBytes = std::size_t{64} << 10;

  ReplicatedState(StateMachine& state_machine, ReplicaStatistics& statistics)
      : state_machine_(state_machine), runner_(state_machine, statistics) {}

  /// Takes the time of `entry`, and returns its records. Throws Error if it has an unknown version.
  ByteView begin_entry(ByteView entry);
  /// Applies the next `records` of that entry, and prefetches for the following ones. Appends the results.
  /// Throws std::bad_alloc, and Error for a malformed record; the state is then invalid.
  void apply_records(ByteView records, ByteBuffer& results);
  void run_queries(ByteView operations, LogTime time, ByteBuffer& results) {
    runner_.run_queries(operations, std::max(time, time_), results);
  }
  void prefetch_queries(ByteView operations) const { runner_.prefetch_operations(operations); }

  void write_snapshot(SnapshotWriter& writer) const;
  void read_snapshot(SnapshotReader& reader);

  LogTime get_time() const { return time_; }
  std::uint64_t get_checksum() const { return checksum_.value; }
  std::size_t get_record_bytes() const { return record_bytes_; }
  std::size_t count_connections() const { return connections_.size(); }
  /// No connection has a higher one.
  ConnectionHandle get_last_handle() const { return last_handle_; }
  bool has_connection(ConnectionHandle handle) const { return connections_.contains(handle); }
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
  /// Returns whether the results are those of the state machine, which the checksum covers.
  bool apply_record(const RecordHeader& header, FieldReader body, ByteBuffer& results);
  /// Returns false if it has rejected the commands.
  bool apply_calls(ConnectionHandle handle, FieldReader body, ByteBuffer& results);
  void open_connection(FieldReader body, ByteBuffer& results);
  void resolve_calls(ConnectionHandle handle, FieldReader body, ByteBuffer& results);
  void remove_connection(ConnectionHandle handle);
  Connection* find_connection(ConnectionHandle handle);
  /// Reads a digest from `body`, and returns null unless it is that of the connection.
  Connection* authenticate_connection(ConnectionHandle handle, FieldReader& body);

  StateMachine& state_machine_;
  OperationRunner runner_;
  /// The records of the current entry that prefetch_records has not seen.
  FieldReader upcoming_records_{{}};
  LogTime time_{};
  ResultChecksum checksum_;
  ConnectionHandle last_handle_ = kNoConnection;
  std::unordered_map<ConnectionHandle, Connection> connections_;
  /// A direct-mapped cache of `connections_`, whose lookup costs a division and two cache misses.
  std::array<CacheEntry, 2048> connection_cache_{};
  std::size_t record_bytes_ = 0;
};

}  // namespace crpc::replication::detail
