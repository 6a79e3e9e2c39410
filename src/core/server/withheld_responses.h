#pragma once

#include <unordered_map>
#include <vector>

#include "core/server/reply_writer.h"

namespace crpc::detail {

/// The groups of responses that handlers have given but that may not leave yet. To its client, a call with
/// a withheld response is a running call.
class WithheldResponses {
 public:
  enum class Result : std::uint8_t { kRejected, kAppendedToRun, kStartedRun };

  WithheldResponses(Quota& deferred_calls, ServerMemory& memory, ConnectionTable& connections,
                    ReplyWriter& replies)
      : deferred_calls_(deferred_calls), memory_(memory), connections_(connections), replies_(replies) {}

  /// Stores the small `response` to a new call of the connection whose reply is open.
  Result store_response(ResponseGroupId group_id, std::uint64_t sequence, ByteView response);
  /// Queues the group for send_queued_runs. A handler may call it while a reply is open.
  void queue_group(ResponseGroupId group_id);
  bool has_queued_runs() const { return !queued_runs_.empty(); }
  void send_queued_runs();

 private:
  struct RunReference {
    std::uint64_t connection_id;
    SideEntry* entry;  ///< Valid while the connection exists.
  };
  struct Group {
    /// Unlike the application's id, it is never reused, so no response joins a run that is already queued.
    std::uint64_t serial_number = 0;
    std::size_t call_count = 0;
    std::vector<RunReference> runs;
  };

  Group& find_or_create_group(ResponseGroupId group_id);

  Quota& deferred_calls_;
  ServerMemory& memory_;
  ConnectionTable& connections_;
  ReplyWriter& replies_;
  std::unordered_map<ResponseGroupId, Group> groups_;
  /// The result of the last lookup in groups_, or null.
  std::pair<const ResponseGroupId, Group>* recent_group_ = nullptr;
  std::uint64_t group_count_ = 0;
  std::vector<RunReference> queued_runs_;
  std::size_t queued_call_count_ = 0;
};

}  // namespace crpc::detail
