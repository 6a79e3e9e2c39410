#include "replication/commit_stream.h"

namespace ledger {

/// A full batch fits one datagram at an MTU of 1,500.
constexpr std::size_t kMaxBatchRecords = 64;
constexpr std::uint32_t kMaxOutstandingBatches = 512;
/// A larger response exceeds a datagram, and would be encoded twice.
constexpr std::uint32_t kMaxWithheldBytes = 2000;
constexpr crpc::Duration kRetryDelay = std::chrono::milliseconds(5);

CommitStream::CommitStream(Replica& replica, crpc::Endpoint& endpoint)
    : replica_(replica), endpoint_(endpoint), session_(open_session()), open_batch_(allocate_batch()) {}

crpc::Session CommitStream::open_session() const {
  const ReplicaOptions& options = replica_.get_options();
  return endpoint_.open_session(options.peer_address,
                                {.slot_count = kMaxOutstandingBatches, .service_name = options.service_name});
}

const char* CommitStream::admit_call() const {
  if (failed_batch_count_ > 0) return "the backup has not confirmed earlier calls";
  if (outstanding_batch_count_ >= kMaxOutstandingBatches)
    return "the primary's queue of unconfirmed batches is full";
  return nullptr;
}

void CommitStream::execute_call(crpc::ServerCall& call, const Request& request) {
  const auto [response, record] = replica_.get_table().apply_request(request);
  open_batch_->records.push_back(record);
  if (request.response_bytes > kMaxWithheldBytes ||
      !call.try_withhold_response(open_batch_->group_id,
                                  encoder_.encode_fields(response, request.response_bytes)))
    open_batch_->replies.push_back({std::move(call), response, request.response_bytes});
  if (open_batch_->records.size() == kMaxBatchRecords) return flush_open_batch();
  schedule_flush();
}

CommitStream::Batch* CommitStream::allocate_batch() {
  if (free_batches_.empty()) return &batches_.emplace_back(Batch{.group_id = batches_.size()});
  Batch* batch = free_batches_.back();
  free_batches_.pop_back();
  return batch;
}

// A task instead of an immediate flush, so that the calls of one receive batch share a commit. A busy
// primary waits longer, because a commit costs it as much as a client's datagram.
void CommitStream::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  endpoint_.schedule_task(endpoint_.get_batch_delay() / 3, [this] {
    is_flush_scheduled_ = false;
    if (!open_batch_->records.empty()) flush_open_batch();
  });
}

void CommitStream::flush_open_batch() {
  ++outstanding_batch_count_;
  send_batch(*std::exchange(open_batch_, allocate_batch()));
}

// The session is not pinned: a restarted backup refuses commits until it has this primary's snapshot.
void CommitStream::send_batch(Batch& batch) {
  session_.call(kCommitMethod, encode_records(replica_.make_records_header(), batch.records),
                {.timeout = kPeerTimeout, .priority = crpc::Priority::kHigh},
                [this, &batch](const crpc::CallResult& result) { complete_batch(batch, result.status); });
}

void CommitStream::complete_batch(Batch& batch, crpc::Status status) {
  if (status == crpc::Status::kClosed) return;
  // Without --service, a session keeps the name of any process that once had the backup's address.
  if (status == crpc::Status::kWrongService) session_ = open_session();
  if (status != crpc::Status::kOk) {
    // The calls are applied here and cannot be undone. Merging is idempotent, so any failure is retried.
    if (!std::exchange(batch.has_failed, true)) ++failed_batch_count_;
    return endpoint_.schedule_task(kRetryDelay, [this, &batch] { send_batch(batch); });
  }
  endpoint_.send_withheld_responses(batch.group_id);
  for (PendingReply& reply : batch.replies)
    reply.call.respond(encoder_.encode_fields(reply.response, reply.response_bytes));
  if (std::exchange(batch.has_failed, false)) --failed_batch_count_;
  batch.records.clear();
  batch.replies.clear();
  free_batches_.push_back(&batch);
  --outstanding_batch_count_;
}

}  // namespace ledger
