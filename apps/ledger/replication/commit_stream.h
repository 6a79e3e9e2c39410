#pragma once

#include <deque>
#include <vector>

#include "crpc/endpoint.h"
#include "replication/replica.h"

namespace ledger {

/// Group commit for one endpoint thread of a primary. It applies each call at once and holds the reply
/// until the backup has the account state that the reply reveals. That includes lookups and refused
/// debits, which would otherwise show an unconfirmed update. Must outlive the endpoint.
class CommitStream {
 public:
  CommitStream(Replica& replica, crpc::Endpoint& endpoint);

  /// Returns why a new call must be refused, or null if it may run.
  const char* admit_call() const;
  /// Takes ownership of `call`. The account of `request` exists.
  void execute_call(crpc::ServerCall& call, const Request& request);

 private:
  struct PendingReply {
    crpc::ServerCall call;
    Response response;
    std::uint32_t response_bytes;
  };
  struct Batch {
    crpc::ResponseGroupId group_id = 0;
    std::vector<AccountRecord> records;
    /// Only the calls whose responses the endpoint could not withhold under `group_id`.
    std::vector<PendingReply> replies;
    bool has_failed = false;
  };

  crpc::Session open_session() const;
  Batch* allocate_batch();
  void schedule_flush();
  void flush_open_batch();
  void send_batch(Batch& batch);
  void complete_batch(Batch& batch, crpc::Status status);

  Replica& replica_;
  crpc::Endpoint& endpoint_;
  crpc::Session session_;
  MessageEncoder encoder_;
  std::deque<Batch> batches_;
  std::vector<Batch*> free_batches_;
  Batch* open_batch_;
  std::size_t outstanding_batch_count_ = 0;
  std::size_t failed_batch_count_ = 0;
  bool is_flush_scheduled_ = false;
};

}  // namespace ledger
