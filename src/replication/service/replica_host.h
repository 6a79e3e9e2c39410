#pragma once

#include <memory>

#include "crpc/client.h"
#include "crpc/replication/replica.h"
#include "replication/consensus/log_storage.h"
#include "replication/service/log_mailbox.h"

namespace crpc::replication::detail {

/// A thread that sends the log's entries to the backups, so that the log thread only orders and applies them.
struct SenderThread {
  /// Only for the tasks of `mailbox`.
  Endpoint& endpoint;
  std::shared_ptr<LogMailbox> mailbox;
};

/// What a Replica takes from its process: threads, sockets, the disk, entropy and the wall clock.
/// crpc::replication::testing has the simulated one.
class ReplicaHost {
 public:
  virtual ~ReplicaHost() = default;

  /// Returns the records of the service. Throws Error.
  virtual std::vector<ShardRecord> list_shards(const ReplicaOptions& options) = 0;
  /// True if a datagram to `address` reaches a server that listens on `listen`.
  virtual bool is_own_address(const std::string& listen, const Address& address) = 0;
  /// Creates the server and the endpoint of the log thread. Throws Error.
  virtual void open_endpoints(const ReplicaOptions& options, const ShardRecord& record) = 0;
  virtual Server& get_server() = 0;
  virtual Endpoint& get_log_endpoint() = 0;
  virtual std::shared_ptr<LogMailbox> get_mailbox() = 0;
  /// Returns null if the log thread sends the entries itself. It starts and stops with that thread.
  virtual const SenderThread* find_sender_thread() const { return nullptr; }
  /// `wake` is as LogStorage describes. Throws Error.
  virtual std::unique_ptr<LogStorage> open_storage(const std::string& directory,
                                                   std::function<void()> wake) = 0;

  virtual void start_log_thread() = 0;
  /// Runs the tasks that were posted, and destroys the endpoint.
  virtual void stop_log_thread() = 0;
  /// On the log thread: makes all threads poll busily or not, if the options allow that.
  virtual void set_busy_poll(bool /*is_enabled*/) {}
  /// True on the sender thread too.
  virtual bool is_log_thread_current() const = 0;
  /// False if all threads are simulated.
  virtual bool has_threads() const = 0;

  virtual std::uint64_t draw_integer() = 0;
  virtual LogTime get_wall_time() = 0;
  /// These two are for a thread that may block.
  virtual TimePoint get_time() = 0;
  virtual void sleep_for(Duration duration) = 0;

  /// Called with the replica after its construction, and with null at its destruction.
  virtual void register_replica(Replica* /*replica*/) {}
};

std::unique_ptr<ReplicaHost> create_process_host();

/// These two return the options of a replica's two parts.
ServerOptions make_server_options(const ReplicaOptions& options, const ShardRecord& record);
ClientOptions make_log_thread_options(const ReplicaOptions& options);

}  // namespace crpc::replication::detail
