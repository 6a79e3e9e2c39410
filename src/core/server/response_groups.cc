#include "core/server/response_groups.h"

#include <algorithm>

#include "core/server/withheld_responses.h"

namespace crpc::detail {

WithheldRuns& ResponseGroups::select_runs(ResponseGroupId group_id, WithheldResponses& owner) {
  std::vector<WithheldRuns>& group = groups_[group_id];
  const auto position = std::find_if(group.begin(), group.end(),
                                     [&](const WithheldRuns& runs) { return runs.owner == &owner; });
  recent_group_id_ = group_id;
  recent_runs_ = position != group.end() ? &*position : &group.emplace_back(WithheldRuns{.owner = &owner});
  return *recent_runs_;
}

void ResponseGroups::queue_group(ResponseGroupId group_id) {
  const auto node = groups_.extract(group_id);
  if (!node) return;
  recent_runs_ = nullptr;
  for (WithheldRuns& runs : node.mapped()) {
    auto* const owner = runs.owner;
    owner->queue_runs(std::move(runs));
  }
}

}  // namespace crpc::detail
