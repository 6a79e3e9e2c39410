#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "crpc/types.h"

namespace crpc::detail {

struct SideEntry;
class WithheldResponses;

/// The responses of one group that the connections of one socket hold.
struct WithheldRuns {
  struct Run {
    std::uint64_t connection_id;
    SideEntry* entry;  ///< Valid while the connection exists.
  };

  WithheldResponses* owner = nullptr;
  /// Unlike the application's id, it is unique in `owner`, so no response joins a run of another thread or
  /// one that is already queued.
  std::uint64_t serial_number = 0;
  std::size_t call_count = 0;
  std::vector<Run> runs;
};

/// The responses that the handlers of one thread have withheld, by group.
class ResponseGroups {
 public:
  /// The result is valid until the next call of a member. A new one has no serial number.
  WithheldRuns& find_or_create_runs(ResponseGroupId group_id, WithheldResponses& owner) {
    if (recent_runs_ != nullptr && recent_group_id_ == group_id && recent_runs_->owner == &owner) [[likely]]
      return *recent_runs_;
    return select_runs(group_id, owner);
  }
  /// Passes the responses of the group to their owners, and forgets it.
  void queue_group(ResponseGroupId group_id);

 private:
  WithheldRuns& select_runs(ResponseGroupId group_id, WithheldResponses& owner);

  std::unordered_map<ResponseGroupId, std::vector<WithheldRuns>> groups_;
  /// The latest result of select_runs, or null.
  WithheldRuns* recent_runs_ = nullptr;
  ResponseGroupId recent_group_id_ = 0;
};

}  // namespace crpc::detail
