#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "replication/consensus/log_storage.h"

namespace crpc::replication::detail::simulation {

/// Forwards to a LogStorage, and knows the last durable entry independently of the protocol.
class ObservedStorage final : public LogStorage {
 public:
  explicit ObservedStorage(std::unique_ptr<LogStorage> storage) : storage_(std::move(storage)) {}

  LogPosition get_durable_position() {
    const StorageOperationId durable_operation = storage_->get_progress().durable_operation;
    for (; !writes_.empty() && writes_.front().first <= durable_operation; writes_.pop_front())
      durable_position_ = writes_.front().second;
    return durable_position_;
  }

  RecoveredLog take_recovered_log() override {
    RecoveredLog log = storage_->take_recovered_log();
    durable_position_ = log.checkpoint;
    if (!log.entries.empty())
      durable_position_ = {log.entries.back().epoch, log.checkpoint.index + log.entries.size()};
    return log;
  }
  StorageOperationId append_entry(LogIndex index, const LogEntry& entry) override {
    return writes_.emplace_back(storage_->append_entry(index, entry), LogPosition{entry.epoch, index}).first;
  }
  StorageOperationId commit_checkpoint(const LogPosition& position, bool keeps_log) override {
    const StorageOperationId operation = storage_->commit_checkpoint(position, keeps_log);
    if (!keeps_log) writes_.emplace_back(operation, position);
    return operation;
  }

  std::optional<Buffer> read_checkpoint() override { return storage_->read_checkpoint(); }
  void save_final_commit_hint(const SavedCommit& hint) override { storage_->save_final_commit_hint(hint); }
  void save_commit_hint(const SavedCommit& hint) override { storage_->save_commit_hint(hint); }
  void save_shard_count(ClusterId cluster_id, std::uint32_t shard_count) override {
    storage_->save_shard_count(cluster_id, shard_count);
  }
  StorageOperationId save_epoch(const ShardIdentity& shard, Epoch epoch) override {
    return storage_->save_epoch(shard, epoch);
  }
  void start_checkpoint() override { storage_->start_checkpoint(); }
  void write_checkpoint(const SharedBytes& bytes) override { storage_->write_checkpoint(bytes); }
  void discard_checkpoint() override { storage_->discard_checkpoint(); }
  void flush() override { storage_->flush(); }
  StorageProgress get_progress() override { return storage_->get_progress(); }

 private:
  std::unique_ptr<LogStorage> storage_;
  /// The last position of the log after each operation that is not known to be durable.
  std::deque<std::pair<StorageOperationId, LogPosition>> writes_;
  LogPosition durable_position_;
};

}  // namespace crpc::replication::detail::simulation
