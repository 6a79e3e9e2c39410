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

std::size_t ServerGroup::assign_socket(const Hello& hello, TimePoint now) {
  const auto is_stalled = [&](std::size_t index) {
    return inboxes_[index].get_oldest_time() < now - kStallDuration;
  };
  const std::size_t predecessor_index = hello.predecessor_thread_index % get_socket_count();
  if (hello.predecessor_id != 0 && !is_stalled(predecessor_index)) return predecessor_index;
  const std::size_t socket_index = balancer_.assign_socket(
      hello.handshake.client_connection_id,
      [&](std::size_t index) { return is_stalled(index) || get_load(index).is_full; }, now);
  // A full socket would refuse the successor, which has an entry beside its predecessor.
  return hello.predecessor_id != 0 && get_load(socket_index).is_full ? predecessor_index : socket_index;
}

}  // namespace crpc::detail
