#include "replication/service/server_thread_sender.h"

#include "endpoint/event_loop.h"

namespace crpc::replication::detail {
namespace {

/// A thread that has not started a task after this long gets no further entries until it has.
constexpr Duration kMaxTaskStartDelay = std::chrono::milliseconds(2);
/// Separates the message ids of the threads.
constexpr int kThreadMessageIdBits = 48;
/// A thread encrypts and sends this much in about the time of a small call.
constexpr std::size_t kTransferBytesPerCall = 1024;

}  // namespace

bool ServerThreadSender::try_send_entries(const Address& peer, std::size_t backup_index,
                                          const Buffer& request, TimePoint now) {
  const std::size_t thread_count = (threads_.size() + 1 - backup_index) / 2;
  for (std::size_t attempt_count = 0; attempt_count < thread_count; ++attempt_count) {
    const std::size_t thread_index = backup_index + 2 * (selection_counts_.at(backup_index)++ % thread_count);
    if (is_blocked(threads_[thread_index], now)) continue;
    post_request(thread_index, peer, Lane::kEntries, request);
    return true;
  }
  return false;
}

// While a replica is rebuilt, every commit waits for the log thread of the source. Its server is idle.
void ServerThreadSender::send_snapshot_chunk(const Address& peer, const Buffer& request) {
  post_request(0, peer, Lane::kSnapshot, request);
}

bool ServerThreadSender::is_delivering_request(const Address& peer, Lane lane, Duration min_age) {
  bool is_any_delivering = false;
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    Thread& thread = threads_[index];
    if (thread.posted_task_count == 0) continue;
    std::atomic<bool>& is_delivering = thread.deliveries[{peer, lane}];
    is_any_delivering |= is_delivering.exchange(false);
    context_.server.post_task(index, [&thread, &is_delivering, peer, lane, min_age](Endpoint&) {
      is_delivering = thread.peers && thread.peers->is_delivering_request(peer, lane, min_age);
    });
  }
  return is_any_delivering;
}

void ServerThreadSender::cancel_delayed_entries(Duration min_age) {
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    Thread& thread = threads_[index];
    if (thread.posted_task_count == 0) continue;
    context_.server.post_task(index, [&thread, min_age](Endpoint&) {
      if (thread.peers) thread.peers->cancel_delayed_entries(min_age);
    });
  }
}

bool ServerThreadSender::is_blocked(Thread& thread, TimePoint now) {
  if (thread.started_task_count.load(std::memory_order_relaxed) < thread.watched_task_number)
    return now - thread.watch_time > kMaxTaskStartDelay;
  thread.watched_task_number = thread.posted_task_count + 1;
  thread.watch_time = now;
  return false;
}

void ServerThreadSender::post_request(std::size_t thread_index, const Address& peer, Lane lane,
                                      const Buffer& request, LogPort port) {
  ++threads_[thread_index].posted_task_count;
  context_.server.post_task(thread_index, [this, thread_index, peer, lane, request, port](Endpoint& endpoint) {
    Thread& thread = threads_[thread_index];
    thread.started_task_count.fetch_add(1, std::memory_order_relaxed);
    if (!thread.peers) {
      const std::uint64_t id_offset = std::uint64_t{thread_index + 1} << kThreadMessageIdBits;
      thread.peers.emplace(endpoint, context_.service_name, context_.first_message_id + id_offset,
                           context_.log_warning);
    }
    earn_transfer_spin_time(endpoint, request.size());
    thread.peers->send_request(peer, lane, kConsensusMethod, request, [this](const CallResult& result) {
      context_.mailbox->post_task(
          [this, response = result.share_response()] { context_.handle_response(response); });
    }, port);
  });
}

void earn_transfer_spin_time(Endpoint& endpoint, std::size_t byte_count) {
  crpc::detail::EventLoop::get_loop(endpoint).record_task_calls(byte_count / kTransferBytesPerCall);
}

}  // namespace crpc::replication::detail
