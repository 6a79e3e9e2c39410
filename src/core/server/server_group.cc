#include "core/server/server_group.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {
namespace {

/// Also bounds the handshakes of one poll.
constexpr std::size_t kMaxQueuedHellos = 128;
/// A thread that leaves a HELLO unanswered for this long is blocked, as by an inline handler.
constexpr Duration kStallDuration = std::chrono::milliseconds(50);

}  // namespace

std::uint64_t draw_incarnation(const EntropySource& entropy) {
  return std::max<std::uint64_t>(1, draw_random<std::uint64_t>(entropy));
}

std::size_t ServerGroup::assign_thread(const Hello& hello, std::size_t max_connections, TimePoint now) {
  if (hello.predecessor_id != 0) return hello.predecessor_thread_index % get_thread_count();
  const auto is_unavailable = [&](std::size_t index) {
    return inboxes_[index].oldest_time.load() < now - kStallDuration ||
           get_load(index).connection_count >= max_connections;
  };
  return balancer_.assign_thread(hello.handshake.client_connection_id, is_unavailable, now);
}

void ServerGroup::forward_hello(std::size_t thread_index, const ReceivedHello& hello, TimePoint now) {
  Inbox& inbox = inboxes_[thread_index];
  {
    const std::scoped_lock lock(inbox.mutex);
    if (inbox.hellos.size() == kMaxQueuedHellos) return;
    if (inbox.hellos.empty()) inbox.oldest_time.store(now);
    inbox.hellos.push_back(hello);
  }
  inbox.wake_endpoint();
}

std::vector<ReceivedHello> ServerGroup::take_hellos(std::size_t thread_index) {
  Inbox& inbox = inboxes_[thread_index];
  const std::scoped_lock lock(inbox.mutex);
  inbox.oldest_time.store(TimePoint::max());
  return std::exchange(inbox.hellos, {});
}

}  // namespace crpc::detail
