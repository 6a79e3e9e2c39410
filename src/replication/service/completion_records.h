#pragma once

#include <span>

#include "replication/service/entry_format.h"
#include "util/prefetch.h"

namespace crpc::replication::detail {

/// The commands and results of one connection that its client has not acknowledged. They are stored as the
/// runs in which they were applied, so a call costs no more than its share of two copies.
class CompletionRecords {
 public:
  std::size_t get_size() const { return bytes_.size() - begin_offset_; }
  /// As get_size, with kChargedMessageBytes for each error message, so it is equal on all replicas.
  std::size_t get_charged_size() const { return get_size() + message_surcharge_; }
  /// Prepares acknowledge_calls, and store_run for about `run_bytes`.
  [[gnu::always_inline]] void prefetch_ends(std::size_t run_bytes) const {
    crpc::detail::prefetch_for_read(bytes_.data() + begin_offset_, std::min<std::size_t>(get_size(), 256));
    crpc::detail::prefetch_for_write(
        bytes_.data() + bytes_.size(),
        std::min({run_bytes, bytes_.capacity() - bytes_.size(), std::size_t{1024}}));
  }

  /// `sequence_count` is the number of sequences that `operations` span.
  void store_run(std::uint64_t first_sequence, std::uint64_t sequence_count, ByteView operations,
                 ByteView results, bool has_failure);
  /// Frees the runs below `sequence`. One that was applied after a run of higher sequences waits for that.
  void acknowledge_calls(std::uint64_t sequence);
  /// Returns a sequence above that of every command that was ever stored. It never falls.
  std::uint64_t compute_end_sequence() const;
  /// Appends a Finding for each of `requests`, which ascend, until `output` has grown by `max_bytes`.
  void append_findings(std::span<const ResolutionRequest> requests, std::size_t max_bytes,
                       ByteBuffer& output) const;

  void write_snapshot(SnapshotWriter& writer) const;
  void read_snapshot(SnapshotReader& reader);

 private:
  /// It is followed by the operations and the results.
  struct StoredRun {
    std::uint64_t first_sequence;
    std::uint64_t end_sequence;
    std::uint64_t operation_bytes;
    std::uint64_t result_bytes;
  };

  ByteView get_runs() const { return bytes_.get_view().subspan(begin_offset_); }

  void add_failures(ByteView results);
  void remove_failures(ByteView results);

  ByteBuffer bytes_;
  std::size_t begin_offset_ = 0;
  std::uint64_t acknowledged_sequence_ = 0;
  std::size_t failure_count_ = 0;
  /// The charged bytes of the failures' messages minus their real bytes, modulo 2^64.
  std::size_t message_surcharge_ = 0;
};

}  // namespace crpc::replication::detail
