#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "crpc/server.h"
#include "replication/backup.h"
#include "replication/commit_stream.h"
#include "serve/chunk_sender.h"
#include "serve/execution_log.h"
#include "serve/serve_command.h"

namespace ledger {

/// One balance shard on a crpc::Server.
class LedgerServer {
 public:
  /// Starts serving. Throws on a set-up failure.
  explicit LedgerServer(const ServeCommand& command);

  crpc::Address get_address() const { return server_.get_local_address(); }
  /// False while a primary is not synchronized with its backup.
  bool is_ready() const { return !primary_ || primary_->is_synchronized(); }
  void set_credentials(const crpc::Credentials& credentials);
  /// Drains and stops the server. Returns false if the drain reached `timeout`.
  bool shut_down(crpc::Duration timeout);

  nlohmann::json collect_statistics() const;
  std::uint64_t compute_balance_digest() const { return accounts_.compute_digest(); }

 private:
  /// Written by one endpoint thread. The counters may be read by any thread.
  struct alignas(64) ThreadState {
    MessageEncoder encoder;
    crpc::Counter handler_run_count;
    std::optional<ExecutionLog::Writer> log_writer;
    std::unique_ptr<CommitStream> commit_stream;
    std::unique_ptr<ChunkSender> chunk_sender;
    ChunkSender::Counters chunk_counters;
    crpc::Counter received_chunk_bytes;
    crpc::Counter invalid_request_count;
  };

  void set_up_thread(crpc::Endpoint& endpoint, ThreadState& thread);
  void start_chunk_senders();
  void prefetch_account(crpc::MethodId method, crpc::ByteView message);
  void handle_account_call(ThreadState& thread, crpc::ServerCall& call);
  void handle_slow_call(crpc::ServerCall& call);
  void handle_bulk_call(ThreadState& thread, crpc::Endpoint& endpoint, crpc::ServerCall& call);
  void send_bulk_response(crpc::Endpoint& endpoint, const std::shared_ptr<crpc::ServerCall>& call,
                          const BulkFields& fields);
  static void reject_request(ThreadState& thread, crpc::ServerCall& call);

  ServeCommand command_;
  crpc::EndpointOptions endpoint_options_;
  AccountTable accounts_;
  std::optional<ExecutionLog> execution_log_;
  /// Exactly one of these two is set.
  std::optional<Primary> primary_;
  std::optional<Backup> backup_;
  BulkResponseCache bulk_responses_;
  std::vector<BulkRequest> chunks_;
  std::deque<ThreadState> threads_;
  crpc::TimePoint start_time_;
  /// Last, so that its threads end before the other members are destroyed.
  crpc::Server server_;
};

}  // namespace ledger
