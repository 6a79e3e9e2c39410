#include "replication/primary.h"

#include <random>

#include "common/clock.h"
#include "common/console.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;

constexpr crpc::Duration kCheckInterval = 20ms;
constexpr crpc::Duration kSnapshotCallTimeout = 10s;
constexpr crpc::Duration kErrorLogInterval = 5s;

std::uint64_t generate_primary_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

crpc::EndpointOptions disable_busy_poll(crpc::EndpointOptions options) {
  options.tuning.busy_poll = false;
  return options;
}

}  // namespace

Primary::Primary(AccountTable& accounts, const crpc::Address& backup_address, crpc::EndpointOptions options)
    : table_(accounts),
      backup_address_(backup_address),
      id_(generate_primary_id()),
      endpoint_(disable_busy_poll(std::move(options))),
      session_(endpoint_.open_session(backup_address, {.pin_incarnation = true})),
      thread_([this] { supervise_backup(); }) {}

Primary::~Primary() {
  is_stopping_ = true;
  thread_.join();
}

void Primary::set_credentials(const crpc::Credentials& credentials) {
  endpoint_.post_task([this, credentials] { endpoint_.set_credentials(credentials); });
}

void Primary::supervise_backup() {
  while (!is_stopping_ && !is_superseded_) {
    check_backup();
    const crpc::TimePoint next_check_time = read_clock() + kCheckInterval;
    for (auto now = read_clock(); now < next_check_time; now = read_clock())
      endpoint_.run_once(next_check_time - now);
  }
  if (state_ != ReplicaState::kComplete || is_superseded_) return;
  // The backup may have restarted since the last check, and the current session would not follow it.
  session_ = {};
  check_backup();
}

void Primary::check_backup() try {
  if (!session_) session_ = endpoint_.open_session(backup_address_, {.pin_incarnation = true});
  synchronize_replicas();
  if (!is_synchronized_.exchange(true))
    log_message(fmt::format("synchronized with backup {}", backup_address_.to_string()));
  next_log_time_ = {};
} catch (const crpc::Error& error) {
  is_synchronized_ = false;
  session_ = {};
  if (read_clock() < next_log_time_ && !is_superseded_) return;
  next_log_time_ = read_clock() + kErrorLogInterval;
  log_message(fmt::format("refusing calls: backup {}: {}", backup_address_.to_string(), error.what()));
}

void Primary::synchronize_replicas() {
  const crpc::Buffer status = call_backup(kStatusMethod, {});
  const auto backup = parse_value<BackupStatus>(status.get_view());
  if (backup.account_count != table_.get_account_count()) {
    throw crpc::Error(
        fmt::format("it has --accounts {}; expected {}", backup.account_count, table_.get_account_count()));
  }
  if (has_attached_ && backup.primary_id != 0 && backup.primary_id != id_) {
    is_superseded_ = true;
    throw crpc::Error(
        "another primary has attached to it, so this process has stale data and must be stopped");
  }
  const bool is_new_ledger = state_ == ReplicaState::kEmpty && backup.state == ReplicaState::kEmpty;
  if (!is_new_ledger && state_ != ReplicaState::kComplete && backup.state != ReplicaState::kComplete) {
    throw crpc::Error(
        "neither replica is complete, because one failed while the other was catching up; restart both for "
        "an empty ledger");
  }
  // From here on this process knows that data exists, and never starts a new ledger.
  if (state_ == ReplicaState::kEmpty && !is_new_ledger) state_ = ReplicaState::kPartial;

  if (backup.primary_id != id_) {
    const AttachRequest request{backup.primary_id, id_, is_new_ledger ? 1U : 0U};
    call_backup(kAttachMethod, crpc::Buffer::copy_from(view_value(request)));
  }
  has_attached_ = true;
  if (state_ == ReplicaState::kPartial) pull_snapshot();
  if (state_ == ReplicaState::kComplete && backup.state != ReplicaState::kComplete) push_snapshot();
  state_ = ReplicaState::kComplete;
}

void Primary::push_snapshot() {
  for (RecordsHeader header{id_, 0}; header.next_account < table_.get_account_count();) {
    const crpc::Buffer chunk = table_.read_chunk(header);
    call_backup(kWriteChunkMethod, chunk);
    header = parse_value<RecordsHeader>(chunk.get_view());
  }
}

void Primary::pull_snapshot() {
  for (RecordsHeader header{id_, 0}; header.next_account < table_.get_account_count();) {
    const crpc::Buffer chunk = call_backup(kReadChunkMethod, encode_records(header, {}));
    header = parse_value<RecordsHeader>(chunk.get_view());
    table_.merge_records(chunk.get_view());
  }
}

crpc::Buffer Primary::call_backup(crpc::MethodId method, const crpc::Buffer& request) {
  const crpc::Duration timeout = method == kStatusMethod ? kBackupTimeout : kSnapshotCallTimeout;
  const crpc::CallResult result = session_.call_blocking(method, request, {.timeout = timeout});
  if (!result.is_ok()) throw crpc::Error(result.get_error_message());
  return result.share_response();
}

}  // namespace ledger
