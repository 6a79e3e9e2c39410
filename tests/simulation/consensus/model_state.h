#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "replication/consensus/consensus.h"
#include "simulation/consensus/event_queue.h"

namespace crpc::replication::detail::simulation {

struct SnapshotShape {
  /// At least 1. A chunk has at least 16 bytes, and a multiple of 8.
  std::size_t chunk_count = 3;
  std::size_t chunk_bytes = 16;
  /// The time to write or to read one chunk.
  Duration chunk_time{};
  /// A source or sink that is destroyed early still uses the state until the end of its current chunk.
  bool is_cancellation_slow = false;
  /// A source fails instead of returning the chunk with this index.
  std::optional<std::size_t> failing_chunk_index{};
};

/// A state machine whose state is a hash of all applied entries. It throws Violation if the protocol breaks
/// the contract of ConsensusHost.
class ModelState {
 public:
  ModelState(const EventQueue& events, const SnapshotShape& shape) : events_(events), shape_(shape) {}

  LogIndex get_index() const { return index_; }
  std::uint64_t get_hash() const { return hash_; }
  bool is_valid() const { return is_valid_; }
  bool is_snapshot_ending() const { return release_time_.has_value(); }
  /// Notices the end of a cancelled snapshot. As on the log thread, that precedes a poll.
  void collect_snapshot() {
    if (release_time_ <= events_.get_time()) release_time_.reset();
  }
  /// Only the times and the failure may differ between the processes of a shard.
  void set_shape(const SnapshotShape& shape) { shape_ = shape; }

  void apply_entry(const CommittedEntry& committed);
  std::unique_ptr<SnapshotSource> create_source();
  std::unique_ptr<SnapshotSink> create_sink();

 private:
  class Source;
  class Sink;
  enum class Use { kNone, kSource, kSink };

  void require_idle(const char* action, bool needs_state) const;

  const EventQueue& events_;
  SnapshotShape shape_;
  LogIndex index_ = 0;
  std::uint64_t hash_ = 0;
  bool is_valid_ = true;
  Use use_ = Use::kNone;
  /// When the last destroyed source or sink stops using the state.
  std::optional<Duration> release_time_;
};

}  // namespace crpc::replication::detail::simulation
