#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "crpc/server.h"
#include "replication/service/log_mailbox.h"
#include "replication/service/peer_sessions.h"

namespace crpc::replication::detail {

/// Sends requests of Consensus from the threads of the replica's Server to the main port of a peer. Several
/// threads on each side then share the cost of encrypting and copying them (journal/large-commands.md). The
/// log thread calls its members.
class ServerThreadSender {
 public:
  struct Context {
    Server& server;
    /// That of the shard.
    std::string service_name;
    /// That of the log thread's PeerSessions.
    std::uint64_t first_message_id;
    std::shared_ptr<LogMailbox> mailbox;
    /// Runs on the log thread.
    std::function<void(const Buffer&)> handle_response;
    /// Thread-safe.
    std::function<void(const std::string&)> log_warning;
  };

  /// The server stops before the destruction of this object.
  explicit ServerThreadSender(Context context)
      : context_(std::move(context)), threads_(context_.server.get_thread_count()) {}

  /// Each value of `backup_index`, 0 or 1, has half of the threads, so that a handler which blocks one delays
  /// only one backup. Returns false if that half is empty or blocked.
  bool try_send_entries(const Address& peer, std::size_t backup_index, const Buffer& request, TimePoint now);
  void send_snapshot_chunk(const Address& peer, const Buffer& request);
  /// These two apply the members of PeerSessions on every thread. The first returns the answers to its
  /// previous call, so a blocked thread counts as not delivering.
  bool is_delivering_request(const Address& peer, Lane lane, Duration min_age);
  void cancel_delayed_entries(Duration min_age);

 private:
  struct alignas(64) Thread {
    /// Belongs to the server thread.
    std::optional<PeerSessions> peers;
    std::atomic<std::uint64_t> started_task_count{0};

    alignas(64) std::uint64_t posted_task_count = 0;
    /// The task that is_blocked waits for, and when it was posted.
    std::uint64_t watched_task_number = 0;
    TimePoint watch_time;
    /// By peer and lane. The server thread writes only the values.
    std::map<std::pair<Address, Lane>, std::atomic<bool>> deliveries;
  };

  /// Unless it returns true, the caller posts a task to `thread`.
  static bool is_blocked(Thread& thread, TimePoint now);
 public:
  void post_request(std::size_t thread_index, const Address& peer, Lane lane, const Buffer& request, LogPort port = {});
 private:

  const Context context_;
  std::deque<Thread> threads_;
  /// By `backup_index`.
  std::array<std::size_t, 2> selection_counts_{};
};

/// Lets the calling thread, which is that of `endpoint`, spin for as long as its peer needs for a message of
/// `byte_count` bytes. Otherwise both would block between the batches of a transfer, and spend a fifth of
/// their time waking each other.
void earn_transfer_spin_time(Endpoint& endpoint, std::size_t byte_count);

}  // namespace crpc::replication::detail
