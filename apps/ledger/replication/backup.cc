#include "replication/backup.h"

#include <mutex>

namespace ledger {

Backup::Backup(AccountTable& accounts, bool is_designated)
    : accounts_(accounts),
      role_(is_designated ? Role::kIncompleteBackup : Role::kUnassigned),
      status_{.account_count = accounts.get_account_count()} {}

void Backup::register_methods(crpc::Server& server) {
  const auto register_member = [&](crpc::MethodId method, void (Backup::*handler)(crpc::ServerCall&),
                                   crpc::Dispatch dispatch) {
    server.register_method(
        method, [this, handler](crpc::ServerCall call) { (this->*handler)(call); }, dispatch);
  };
  register_member(kStatusMethod, &Backup::report_status, crpc::Dispatch::kInline);
  register_member(kCommitMethod, &Backup::commit_records, crpc::Dispatch::kInline);
  register_member(kAttachMethod, &Backup::attach_primary, crpc::Dispatch::kWorkerPool);
  register_member(kWriteChunkMethod, &Backup::write_chunk, crpc::Dispatch::kWorkerPool);
  register_member(kReadChunkMethod, &Backup::read_chunk, crpc::Dispatch::kWorkerPool);
}

const char* Backup::admit_by_role(Operation operation) {
  if (operation == Operation::kLookup) {
    return role_ == Role::kIncompleteBackup ? "the backup has not caught up with its primary" : nullptr;
  }
  Role role = Role::kUnassigned;
  if (role_.compare_exchange_strong(role, Role::kStandalone) || role == Role::kStandalone) return nullptr;
  return "a backup accepts lookups only; send updates to its primary";
}

void Backup::report_status(crpc::ServerCall& call) {
  const std::shared_lock lock(mutex_);
  call.respond(view_value(status_));
}

void Backup::attach_primary(crpc::ServerCall& call) {
  const auto request = parse_value<AttachRequest>(call.request());
  const std::unique_lock lock(mutex_);
  if (request.expected_primary_id != status_.primary_id) return call.refuse("another primary attached first");
  Role role = Role::kUnassigned;
  if (!role_.compare_exchange_strong(role, Role::kIncompleteBackup) && role == Role::kStandalone) {
    return call.refuse("it has applied client updates of its own, which becoming a backup would overwrite");
  }
  if (!table_) table_.emplace(accounts_);
  status_.primary_id = request.primary_id;
  if (status_.state == ReplicaState::kEmpty) {
    status_.state = ReplicaState::kPartial;
    if (request.is_new_ledger != 0) mark_complete();
  }
  call.respond(crpc::ByteView());
}

void Backup::commit_records(crpc::ServerCall& call) {
  const std::shared_lock lock(mutex_);
  if (!admit_records(call, ReplicaState::kComplete)) return;
  table_->merge_records(call.request());
  call.respond(crpc::ByteView());
}

void Backup::write_chunk(crpc::ServerCall& call) {
  const std::unique_lock lock(mutex_);
  if (!admit_records(call, ReplicaState::kPartial)) return;
  table_->merge_records(call.request());
  // The primary sends a chunk only after this process has confirmed the previous one.
  if (parse_value<RecordsHeader>(call.request()).next_account == status_.account_count) mark_complete();
  call.respond(crpc::ByteView());
}

void Backup::read_chunk(crpc::ServerCall& call) {
  const std::shared_lock lock(mutex_);
  if (!admit_records(call, ReplicaState::kComplete)) return;
  call.respond(table_->read_chunk(parse_value<RecordsHeader>(call.request())));
}

bool Backup::admit_records(crpc::ServerCall& call, ReplicaState expected_state) const {
  if (parse_value<RecordsHeader>(call.request()).primary_id != status_.primary_id) {
    call.refuse("the sender is not the attached primary");
  } else if (status_.state != expected_state) {
    call.refuse(status_.state == ReplicaState::kComplete ? "the backup is already complete"
                                                         : "the backup is incomplete");
  }
  return static_cast<bool>(call);
}

void Backup::mark_complete() {
  status_.state = ReplicaState::kComplete;
  role_ = Role::kCompleteBackup;
}

}  // namespace ledger
