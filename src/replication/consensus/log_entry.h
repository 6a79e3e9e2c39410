#pragma once

#include <cstddef>
#include <cstdint>

#include "crpc/buffer.h"
#include "crpc/replication/configuration_store.h"
#include "crpc/types.h"

namespace crpc::replication::detail {

/// The first entry has index 1.
using LogIndex = std::uint64_t;

/// Names an entry. Two logs that have the same position are equal up to it. {0, 0} precedes every entry.
struct LogPosition {
  Epoch epoch = 0;
  LogIndex index = 0;

  /// The greater last position belongs to the more up-to-date log.
  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares an ordering with 0.
  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

/// A part of a Buffer, which it keeps alive.
struct SharedBytes {
  Buffer storage;
  ByteView bytes;

  static SharedBytes from_buffer(const Buffer& buffer) { return {buffer, buffer.get_view()}; }
};

struct LogEntry {
  Epoch epoch = 0;
  /// Empty in the entry with which a primary starts its epoch.
  SharedBytes payload;
};

/// The shard that a message or a data directory belongs to.
struct ShardIdentity {
  ClusterId cluster_id = 0;
  std::uint32_t shard_index = 0;

  friend bool operator==(const ShardIdentity&, const ShardIdentity&) = default;
};

}  // namespace crpc::replication::detail
