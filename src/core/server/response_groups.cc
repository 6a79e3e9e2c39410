#include "core/server/response_groups.h"

#include <algorithm>

#include "core/server/held_call_queue.h"

namespace crpc::detail {

void ResponseGroups::select_responses(ResponseGroupId group_id, HeldCallQueue& socket) {
  std::vector<WithheldResponses>& group = groups_[group_id];
  const auto position = std::ranges::find(group, &socket, &WithheldResponses::socket);
  recent_group_id_ = group_id;
  recent_responses_ =
      position != group.end() ? &*position : &group.emplace_back(WithheldResponses{&socket, {}, {}});
}

void ResponseGroups::queue_group(ResponseGroupId group_id) {
  const auto node = groups_.extract(group_id);
  if (!node) return;
  recent_responses_ = nullptr;
  for (WithheldResponses& responses : node.mapped()) {
    HeldCallQueue* const socket = responses.socket;
    socket->queue_responses(std::move(responses));
  }
}

}  // namespace crpc::detail
