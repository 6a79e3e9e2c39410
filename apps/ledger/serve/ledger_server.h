#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "crpc/replication/http_options.h"
#include "crpc/server.h"
#include "serve/account_handler.h"
#include "serve/chunk_sender.h"
#include "serve/ledger_replica.h"

namespace ledger {

/// One process of a balance shard: an unreplicated server, or a replica.
class LedgerServer {
 public:
  /// Starts serving. Throws on a set-up failure.
  explicit LedgerServer(const ServeCommand& command);

  crpc::Address get_address() const { return server_->get_local_address(); }
  void set_credentials(const crpc::Credentials& credentials);

  /// Null without --store.
  crpc::replication::Replica* get_replica() { return replica_ ? &replica_->get_replica() : nullptr; }
  /// Returns false if the drain reached `timeout`.
  bool drain_calls(crpc::Duration timeout);
  void stop_server();

  nlohmann::json collect_statistics() const;
  std::uint64_t compute_balance_digest() const { return accounts_.compute_digest(); }

 private:
  /// Written by one endpoint thread. The counters may be read by any thread.
  struct alignas(64) ThreadState {
    std::optional<AccountHandler> account_handler;
    std::unique_ptr<ChunkSender> chunk_sender;
    ChunkSender::Counters chunk_counters;
    crpc::Counter received_chunk_bytes;
  };

  void register_methods();
  void set_up_thread(crpc::Endpoint& endpoint, std::size_t thread_index);
  void start_chunk_senders();
  void handle_slow_call(crpc::ServerCall& call);
  void handle_bulk_call(ThreadState& thread, crpc::Endpoint& endpoint, crpc::ServerCall& call);
  void send_bulk_response(crpc::Endpoint& endpoint, const std::shared_ptr<crpc::ServerCall>& call,
                          const BulkFields& fields);

  ServeCommand command_;
  AccountTable accounts_;
  std::optional<ExecutionLog> execution_log_;
  BulkResponseCache bulk_responses_;
  std::vector<BulkRequest> chunks_;
  std::deque<ThreadState> threads_;
  crpc::TimePoint start_time_;
  /// One of these two exists. They are last, so that their threads end before the other members are
  /// destroyed.
  std::optional<crpc::Server> unreplicated_server_;
  std::optional<LedgerReplica> replica_;
  crpc::Server* server_ = nullptr;
  std::optional<crpc::HttpEndpoint> http_endpoint_;
};

}  // namespace ledger
