#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "replication/consensus/log_entry.h"

namespace crpc::replication::detail {

/// Requests of one lane must not wait behind those of another, so each needs a session of its own.
enum class Lane : std::uint8_t {
  kControl,   ///< Small and urgent: heartbeats, votes and seals.
  kEntries,   ///< At most kMaxEntryMessagesInFlight and kMaxEntryBytesInFlight per peer, plus one entry.
  kSnapshot,  ///< At most kSnapshotWindowChunks chunks.
};

inline constexpr std::size_t kMaxEntryMessagesInFlight = 1024;
inline constexpr std::size_t kMaxEntryBytesInFlight = std::size_t{8} << 20;
inline constexpr std::size_t kMaxEntryBytes = std::size_t{8} << 20;
inline constexpr std::size_t kSnapshotWindowChunks = 4;
inline constexpr std::size_t kMaxSnapshotChunkBytes = std::size_t{1} << 20;
/// The bytes of a message that precede its chunk.
inline constexpr std::size_t kChunkHeaderBytes = 169;

/// The host's name for a received request. Any value but the maximum.
using RequestToken = std::uint64_t;
using StoreRequestId = std::uint64_t;

struct SnapshotChunk {
  /// At most kMaxSnapshotChunkBytes, and possibly empty. A sink may get other boundaries than the source's.
  SharedBytes data;
  bool is_last = false;
  /// Set by a source whose `data.storage` starts with kChunkHeaderBytes unused bytes, which `data.bytes`
  /// follow. The chunk is then sent without a copy.
  bool has_header_space = false;
};

/// Serializes the state, usually on another thread. No entry is applied while it exists. Destroying it
/// cancels that without waiting; see ConsensusHost::is_snapshot_ending.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;
  /// Returns nothing until the next chunk is ready; then poll. It should buffer only a few chunks.
  virtual std::optional<SnapshotChunk> take_chunk() = 0;
  /// Returns true once it is certain that the last chunk will not come; poll then. The state is intact.
  virtual bool has_failed() = 0;
};

/// Replaces the state, usually on another thread. Destroying it early cancels that without waiting, and may
/// leave any state: no entry is applied until a later sink has finished.
class SnapshotSink {
 public:
  virtual ~SnapshotSink() = default;
  /// Returns false while its buffer of a few chunks is full; poll when it has room.
  virtual bool offer_chunk(const SnapshotChunk& chunk) = 0;
  /// Returns true once the state is that of the whole snapshot; poll then.
  virtual bool is_finished() = 0;
};

/// The outputs of a Consensus. No function may block, throw, or call that Consensus.
class ConsensusHost {
 public:
  virtual ~ConsensusHost() = default;

  /// Passes `request` to Consensus::handle_request at `peer`, and the response to Consensus::handle_response
  /// here. Either may be lost, delayed, reordered or duplicated, so a failed call is just dropped. `request`
  /// is never modified, and may be the same Buffer for several peers.
  virtual void send_request(const Address& peer, Lane lane, const Buffer& request) = 0;
  /// True if a working connection to `peer` is still delivering a request of `lane` that is older than
  /// `min_age`, or its response. The answer may be one call out of date.
  virtual bool is_delivering_request(const Address& /*peer*/, Lane /*lane*/, Duration /*min_age*/) {
    return false;
  }
  /// Called once per request: mostly inside handle_request, and otherwise after the disk's sync. An empty
  /// `response` refuses a malformed request.
  virtual void send_response(RequestToken token, const Buffer& response) = 0;

  /// These two call the ConfigurationStore, and pass its reply to Consensus::handle_store_reply.
  virtual void read_record(StoreRequestId id) = 0;
  virtual void swap_record(StoreRequestId id, const ShardRecord& expected,
                           const ShardRecord& replacement) = 0;

  /// True if `peer` is known to run the code of this process, which can therefore read its snapshots.
  virtual bool has_own_release(const Member& /*peer*/) { return true; }
  /// Whether the port at which clients call a member has answered nothing for a second, although the member
  /// replicates.
  virtual bool has_silent_main_port(MemberId /*id*/) { return false; }
  /// At most one source or sink exists at a time. A source's snapshot includes exactly the entries that
  /// take_committed_entry has returned, so those must be applied before each call of Consensus::poll.
  virtual std::unique_ptr<SnapshotSource> create_snapshot_source() = 0;
  virtual std::unique_ptr<SnapshotSink> create_snapshot_sink() = 0;
  /// True while the thread of a destroyed source or sink still uses the state; poll when that ends. Until
  /// then no entry is applied, and no source or sink is created.
  virtual bool is_snapshot_ending() = 0;
};

}  // namespace crpc::replication::detail
