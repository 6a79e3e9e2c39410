#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>

#include "replication/consensus/process_state.h"

namespace crpc::replication::detail::agreement {

/// Streams the data directory's checkpoint into the state, after a restart.
class CheckpointLoader {
 public:
  CheckpointLoader(ProcessState& process, std::uint64_t checkpoint_bytes)
      : process_(process), remaining_bytes_(checkpoint_bytes) {}

  /// Returns true once the state is loaded.
  bool poll() {
    if (!sink_) sink_ = process_.host.create_snapshot_sink();
    while (!is_offered_) {
      if (part_.bytes.empty() && remaining_bytes_ > 0) {
        const std::optional<Buffer> part = process_.storage->read_checkpoint();
        if (!part) return false;
        part_ = SharedBytes::from_buffer(*part);
        remaining_bytes_ -= std::min<std::uint64_t>(remaining_bytes_, part->size());
      }
      const std::size_t size = std::min(part_.bytes.size(), kMaxSnapshotChunkBytes);
      const bool is_last = remaining_bytes_ == 0 && size == part_.bytes.size();
      if (!sink_->offer_chunk({{part_.storage, part_.bytes.first(size)}, is_last})) return false;
      part_.bytes = part_.bytes.subspan(size);
      is_offered_ = is_last;
    }
    return sink_->is_finished();
  }

 private:
  ProcessState& process_;
  std::uint64_t remaining_bytes_;
  std::unique_ptr<SnapshotSink> sink_;
  /// Read from the storage, and not yet taken by the sink.
  SharedBytes part_;
  bool is_offered_ = false;
};

}  // namespace crpc::replication::detail::agreement
