#include "core/server/server_group.h"

#include <algorithm>

namespace crpc::detail {
namespace {

/// A socket that leaves a HELLO unanswered for this long is blocked, as by an inline handler.
constexpr Duration kStallDuration = std::chrono::milliseconds(50);

}  // namespace

std::uint64_t draw_incarnation(const EntropySource& entropy) {
  return std::max<std::uint64_t>(1, draw_random<std::uint64_t>(entropy));
}

bool ServerGroup::is_full() {
  for (std::size_t index = 0; index < get_socket_count(); ++index) {
    if (!get_load(index).is_full) return false;
  }
  return true;
}

std::size_t ServerGroup::assign_socket(const Hello& hello, TimePoint now) {
  const auto is_unavailable = [&](std::size_t index) {
    return inboxes_[index].get_oldest_time() < now - kStallDuration || get_load(index).is_full;
  };
  return balancer_.assign_socket(hello.handshake.client_connection_id, is_unavailable, now);
}

}  // namespace crpc::detail
