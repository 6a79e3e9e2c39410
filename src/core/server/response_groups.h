#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "core/server/call_holder.h"

namespace crpc::detail {

class HeldCallQueue;

/// The responses of one group to the held calls of one socket.
struct WithheldResponses {
  struct Call {
    HeldCallId id;
    std::size_t response_bytes;
  };

  HeldCallQueue* socket = nullptr;
  std::vector<Call> calls;
  /// The responses of `calls`, one after another.
  std::vector<std::byte> bytes;
};

/// The responses that the handlers of one thread have withheld, by group.
class ResponseGroups {
 public:
  /// The result is valid until the next call of a member.
  WithheldResponses& find_or_add_responses(ResponseGroupId group_id, HeldCallQueue& socket) {
    if (recent_responses_ == nullptr || recent_group_id_ != group_id || recent_responses_->socket != &socket)
        [[unlikely]]
      select_responses(group_id, socket);
    return *recent_responses_;
  }
  /// Passes the responses of the group to their sockets, and forgets it.
  void queue_group(ResponseGroupId group_id);

 private:
  void select_responses(ResponseGroupId group_id, HeldCallQueue& socket);

  std::unordered_map<ResponseGroupId, std::vector<WithheldResponses>> groups_;
  /// Set by select_responses, or null.
  WithheldResponses* recent_responses_ = nullptr;
  ResponseGroupId recent_group_id_ = 0;
};

}  // namespace crpc::detail
