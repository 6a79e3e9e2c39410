#include "core/server/response_groups.h"

#include <algorithm>

#include "core/server/held_call_queue.h"

namespace crpc::detail {

WithheldResponses& ResponseGroups::find_or_add_responses(ResponseGroupId group_id, HeldCallQueue& socket) {
  std::vector<WithheldResponses>& group = groups_[group_id];
  const auto position = std::ranges::find(group, &socket, &WithheldResponses::socket);
  return position != group.end() ? *position : group.emplace_back(WithheldResponses{&socket, {}, {}});
}

void ResponseGroups::queue_group(ResponseGroupId group_id) {
  const auto node = groups_.extract(group_id);
  if (!node) return;
  for (WithheldResponses& responses : node.mapped()) {
    HeldCallQueue* const socket = responses.socket;
    socket->queue_responses(std::move(responses));
  }
}

}  // namespace crpc::detail
