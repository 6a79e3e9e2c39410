#include "simulation/queue_checker.h"

#include <algorithm>

#include "endpoint/event_loop.h"

namespace crpc::simulation {

QueueChecker::QueueChecker(Cluster& cluster, const CallRecord& call)
    : cluster_(cluster),
      call_(call),
      limits_(call.session->client.machine->options.limits),
      is_pending_(call.session->client.is_alive()) {
  if (is_pending_) previous_calls_ = list_queued_calls();
}

QueueChecker::QueuedCalls QueueChecker::list_queued_calls() const {
  const Process& client = call_.session->client;
  const detail::ConnectionPool& pool =
      detail::EventLoop::get_loop(*client.endpoint).get_client().get_connections();
  QueuedCalls calls;
  std::size_t byte_count = 0;
  for (const std::uint64_t peer_id : client.machine->peer_ids) {
    const detail::Peer* peer = pool.find_peer(peer_id);
    if (peer == nullptr) continue;
    for (const auto& session : peer->sessions) {
      if (!session) continue;
      for (detail::CallList* queue : {&session->queue, &session->large_queue}) {
        for (const detail::Call& call : *queue) {
          calls.push_back(
              {peer_id, session->index, call.id, call.request_bytes, call.deadline, call.is_returned});
          byte_count += call.request_bytes;
        }
      }
    }
  }
  cluster_.require(calls.size() <= limits_.max_queued_calls, "limit",
                   "{} queued calls exceed max_queued_calls", calls.size());
  const Statistics& statistics = client.endpoint->get_statistics();
  cluster_.require(statistics.queued_calls == calls.size() && statistics.queued_bytes == byte_count, "limit",
                   "queued_calls or queued_bytes differs from the {} queued calls with {} bytes",
                   calls.size(), byte_count);
  if (!std::ranges::is_sorted(calls)) std::ranges::sort(calls);
  return calls;
}

bool QueueChecker::has_capacity(const QueuedCalls& calls, bool needs_reserve) const {
  std::size_t call_count = 0;
  std::size_t byte_count = 0;
  std::size_t own_call_count = 0;
  std::size_t own_byte_count = 0;
  for (const QueuedCall& call : calls) {
    const bool is_own = call.peer_id == call_.session->peer_id;
    ++call_count;
    byte_count += call.request_bytes;
    if (!is_own || !needs_reserve) continue;
    ++own_call_count;
    own_byte_count += call.request_bytes;
  }
  // An empty queue accepts a request of any size. A queue that is thus beyond its limit must not grow.
  const std::size_t used_bytes = byte_count + own_byte_count / 8;
  return call_count + own_call_count / 8 < limits_.max_queued_calls &&
         (byte_count == 0 ||
          used_bytes + call_.plan.request_bytes <= std::max(used_bytes, limits_.max_queued_bytes));
}

void QueueChecker::check_eviction(const QueuedCalls& evicted_calls,
                                  const QueuedCalls& remaining_calls) const {
  const std::uint64_t peer_id = evicted_calls.front().peer_id;
  cluster_.require(!has_capacity(previous_calls_, /*needs_reserve=*/true), "limit",
                   "call {} evicted calls although the queue had capacity", call_.index);
  cluster_.require(peer_id != call_.session->peer_id && peer_id == evicted_calls.back().peer_id, "limit",
                   "call {} evicted calls of its own or of several servers", call_.index);
  const auto get_rank = [](const QueuedCall& call) { return std::pair(!call.is_returned, call.deadline); };
  const auto min_rank = get_rank(std::ranges::min(evicted_calls, {}, get_rank));
  std::size_t call_count = 0;
  std::size_t byte_count = 0;
  for (const QueuedCall& call : remaining_calls) {
    if (call.peer_id != peer_id) continue;
    ++call_count;
    byte_count += call.request_bytes;
    cluster_.require(get_rank(call) <= min_rank || call.request_bytes == 0, "limit",
                     "call {} did not evict by descending deadline, returned calls last", call_.index);
  }
  const auto exceeds_share = [&](const QueuedCall& call) {
    return get_rank(call) == min_rank &&
           (call_count * 9 / 8 >= limits_.max_queued_calls ||
            (byte_count > 0 && byte_count * 9 / 8 + call.request_bytes > limits_.max_queued_bytes));
  };
  cluster_.require(std::ranges::any_of(evicted_calls, exceeds_share), "limit",
                   "call {} evicted a call that was within its server's share", call_.index);
}

void QueueChecker::check_submission() {
  if (!std::exchange(is_pending_, false)) return;
  const QueuedCalls calls = list_queued_calls();
  QueuedCalls remaining_calls;
  QueuedCalls evicted_calls;
  std::ranges::set_intersection(previous_calls_, calls, std::back_inserter(remaining_calls));
  std::ranges::set_difference(previous_calls_, calls, std::back_inserter(evicted_calls));
  if (!evicted_calls.empty()) check_eviction(evicted_calls, remaining_calls);
  // A call that is refused or finds a free slot needs no capacity.
  if (calls.size() == remaining_calls.size()) return;
  cluster_.require(has_capacity(remaining_calls, /*needs_reserve=*/false), "limit",
                   "call {} was admitted to a full queue", call_.index);
}

}  // namespace crpc::simulation
