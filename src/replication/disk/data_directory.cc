#include "replication/disk/data_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <variant>

#include "replication/disk/checkpoint_file.h"
#include "replication/disk/commit_hint_file.h"
#include "replication/disk/instance_marker.h"
#include "replication/disk/segment_writer.h"
#include "replication/disk/shard_count_file.h"
#include "replication/disk/task_thread.h"
#include "util/entropy.h"
#include "util/tunable.h"

namespace crpc::replication::detail {
namespace {

/// Every ordered operation is one record of one append-only log, so a crash leaves a prefix of them.
class DataDirectory final : public LogStorage {
 public:
  DataDirectory(std::shared_ptr<FileSystem> files, std::unique_ptr<DiskExecutor> executor,
                std::function<void()> wake, DirectoryId new_directory_id, std::uint64_t segment_bytes)
      : files_(std::move(files)), wake_(std::move(wake)), executor_(std::move(executor)) {
    lock_ = files_->try_lock_file("lock");
    if (!lock_)
      throw Error(fmt::format("the data directory {} is in use by another replica", files_->get_path("")));
    ReplayedLog replayed = replay_segments(*files_);
    if (replayed.segments.max_indexes.empty()) {
      // The marker is created after the first segment is durable.
      if (InstanceMarker::has_group_file(*files_))
        throw_damage_error(files_->get_path(format_file_name(FileKind::kSegment, 1)), "it is missing");
      replayed.segments.directory_id = new_directory_id;
    }
    const StoredState state = replayed.segments.state;
    directory_id_ = replayed.segments.directory_id;
    segment_writer_.emplace(*files_, std::move(replayed.segments), segment_bytes);
    commit_hint_file_.emplace(*files_, directory_id_);
    // That release does not update the file, which is left from before a rollback.
    if (InstanceMarker::is_of_previous_release(*files_)) commit_hint_file_->remove_file();
    marker_.emplace(*files_);
    const LogPosition last_position{
        replayed.entries.empty() ? Epoch{state.checkpoint_epoch} : replayed.entries.back().epoch,
        state.checkpoint_index + replayed.entries.size()};
    recovered_log_ = {directory_id_,
                      marker_->get_id(),
                      {state.cluster_id, state.shard_index},
                      state.epoch,
                      {state.checkpoint_epoch, state.checkpoint_index},
                      state.checkpoint_bytes,
                      std::move(replayed.entries),
                      read_shard_count(*files_, state.cluster_id),
                      commit_hint_file_->recover_position(state.epoch, last_position)};
    checkpoint_number_ = state.checkpoint_number;
    if (checkpoint_number_ != 0) {
      checkpoint_reader_.emplace(*files_, FileIdentity{directory_id_, checkpoint_number_},
                                 state.checkpoint_bytes);
    }
    for (const std::string& name : files_->list_files()) {
      if (segment_writer_->is_obsolete(name)) files_->remove_file(name);
    }
  }

  ~DataDirectory() override { executor_->stop_tasks(); }

  RecoveredLog take_recovered_log() override { return std::move(recovered_log_); }

  std::optional<Buffer> read_checkpoint() override {
    for (; requested_chunk_count_ < kReadAheadChunks; ++requested_chunk_count_) {
      post_disk_task(DiskLane::kBackground, [this] { read_next_chunk(); });
    }
    const std::lock_guard lock(mutex_);
    if (read_chunks_.empty()) return std::nullopt;
    Buffer chunk = std::move(read_chunks_.front());
    read_chunks_.pop_front();
    --requested_chunk_count_;
    return chunk;
  }

  void save_commit_hint(const SavedCommit& hint) override {
    post_disk_task(DiskLane::kBackground, [this, hint] { commit_hint_file_->write_hint(hint); });
  }

  void save_final_commit_hint(const SavedCommit& hint) override {
    executor_->stop_tasks();
    run_disk_task([&] { commit_hint_file_->write_final_hint(hint); });
  }

  void save_shard_count(ClusterId cluster_id, std::uint32_t shard_count) override {
    post_disk_task(DiskLane::kLog, [=, this] { write_shard_count(*files_, cluster_id, shard_count); });
  }

  StorageOperationId save_epoch(const ShardIdentity& shard, Epoch epoch) override {
    return add_operation(EpochChange{shard, epoch});
  }

  StorageOperationId append_entry(LogIndex index, const LogEntry& entry) override {
    return add_operation(IndexedEntry{index, entry});
  }

  void start_checkpoint() override {
    discard_checkpoint();
    checkpoint_bytes_ = 0;
    post_disk_task(DiskLane::kBackground, [this, number = ++checkpoint_number_] {
      checkpoint_reader_.reset();
      checkpoint_writer_.emplace(*files_, FileIdentity{directory_id_, number});
    });
  }

  void write_checkpoint(const SharedBytes& bytes) override {
    checkpoint_bytes_ += bytes.bytes.size();
    queued_checkpoint_bytes_ += bytes.bytes.size();
    post_disk_task(DiskLane::kBackground, [this, bytes] {
      checkpoint_writer_.value().write_bytes(bytes.bytes);
      queued_checkpoint_bytes_ -= bytes.bytes.size();
      wake_();
    });
  }

  void discard_checkpoint() override {
    post_disk_task(DiskLane::kBackground, [this] {
      if (checkpoint_writer_) checkpoint_writer_->remove_file();
      checkpoint_writer_.reset();
    });
  }

  StorageOperationId commit_checkpoint(const LogPosition& position, bool keeps_log) override {
    post_disk_task(DiskLane::kBackground, [this, number = checkpoint_number_] {
      checkpoint_writer_.value().finish_file();
      checkpoint_writer_.reset();
      const std::lock_guard lock(mutex_);
      finished_checkpoint_number_ = number;
      schedule_group();
    });
    return add_operation(CheckpointCommit{checkpoint_number_, checkpoint_bytes_, position, keeps_log});
  }

  void flush() override {
    if (unflushed_operations_.empty()) return;
    if (!has_failed_) {
      const std::lock_guard lock(mutex_);
      std::ranges::move(unflushed_operations_, std::back_inserter(flushed_operations_));
      schedule_group();
    }
    unflushed_operations_.clear();
  }

  StorageProgress get_progress() override {
    return {durable_operation_, queued_checkpoint_bytes_, has_failed_ ? error_ : std::string()};
  }

 private:
  static constexpr int kReadAheadChunks = 4;

  struct EpochChange {
    ShardIdentity shard;
    Epoch epoch;
  };
  struct IndexedEntry {
    LogIndex index;
    LogEntry entry;
  };
  using Operation = std::variant<EpochChange, IndexedEntry, CheckpointCommit>;

  StorageOperationId add_operation(Operation operation) {
    unflushed_operations_.push_back(std::move(operation));
    return ++operation_count_;
  }

  /// An error is final, because a failed write or sync leaves the file in an unknown state.
  template <class Task>
  void run_disk_task(const Task& task) {
    try {
      if (!has_failed_) task();
    } catch (const std::exception& error) {
      {
        const std::lock_guard lock(mutex_);
        if (!has_failed_) error_ = error.what();
        has_failed_ = true;
      }
      wake_();
    }
  }

  template <class Task>
  void post_disk_task(DiskLane lane, Task task) {
    executor_->post_task(lane, [this, task = std::move(task)] { run_disk_task(task); });
  }

  /// Requires `mutex_`.
  void schedule_group() {
    if (!std::exchange(is_group_scheduled_, true))
      post_disk_task(DiskLane::kLog, [this] { write_next_group(); });
  }

  /// Moves the flushed operations to `group_`, up to the commit of an unfinished checkpoint.
  void take_group() {
    const std::lock_guard lock(mutex_);
    const auto end = std::ranges::find_if(flushed_operations_, [this](const Operation& operation) {
      const auto* commit = std::get_if<CheckpointCommit>(&operation);
      return commit != nullptr && commit->file_number > finished_checkpoint_number_;
    });
    group_.assign(std::move_iterator(flushed_operations_.begin()), std::move_iterator(end));
    flushed_operations_.erase(flushed_operations_.begin(), end);
    is_group_scheduled_ = false;
  }

  void write_next_group() {
    take_group();
    if (group_.empty()) return;
    const int mode = TUNE(no_marker, 0);
    is_preparing_.wait(true);
    if (mode != 1) marker_->renew_file();
    if (mode == 3) {
      is_preparing_ = true;
      marker_thread_.post_task([this] { marker_->prepare_renewal(); is_preparing_ = false; is_preparing_.notify_one(); });
    }
    for (const Operation& operation : group_) {
      if (const auto* indexed = std::get_if<IndexedEntry>(&operation)) {
        segment_writer_->add_entry(indexed->index, indexed->entry);
      } else if (const auto* change = std::get_if<EpochChange>(&operation)) {
        segment_writer_->add_epoch(change->shard, change->epoch);
      } else {
        segment_writer_->add_checkpoint(std::get<CheckpointCommit>(operation));
      }
    }
    segment_writer_->write_group(mode == 2 ? [this] { marker_->prepare_renewal(); } : std::function<void()>());
    durable_operation_ += group_.size();
    wake_();
    group_.clear();
    if (mode == 0) marker_->prepare_renewal();
    for (const std::string& name : segment_writer_->prepare_next_group()) {
      post_disk_task(DiskLane::kBackground, [this, name] { files_->remove_file(name); });
    }
  }

  void read_next_chunk() {
    if (!checkpoint_reader_) return;
    if (checkpoint_reader_->is_finished()) {
      checkpoint_reader_.reset();
      return;
    }
    Buffer chunk = checkpoint_reader_->read_chunk();
    {
      const std::lock_guard lock(mutex_);
      read_chunks_.push_back(std::move(chunk));
    }
    wake_();
  }

  std::shared_ptr<FileSystem> files_;
  std::shared_ptr<void> lock_;
  std::function<void()> wake_;
  DirectoryId directory_id_ = 0;

  // The caller's thread.
  RecoveredLog recovered_log_;
  std::vector<Operation> unflushed_operations_;
  StorageOperationId operation_count_ = 0;
  std::uint64_t checkpoint_number_ = 0;
  std::uint64_t checkpoint_bytes_ = 0;
  int requested_chunk_count_ = 0;

  // DiskLane::kLog.
  std::optional<InstanceMarker> marker_;
  std::optional<SegmentWriter> segment_writer_;
  std::vector<Operation> group_;

  // DiskLane::kBackground.
  std::optional<CommitHintFile> commit_hint_file_;
  std::optional<CheckpointReader> checkpoint_reader_;
  std::optional<CheckpointWriter> checkpoint_writer_;

  // Guarded by `mutex_`. `error_` is constant once `has_failed_` is set.
  std::mutex mutex_;
  std::vector<Operation> flushed_operations_;
  bool is_group_scheduled_ = false;
  std::uint64_t finished_checkpoint_number_ = 0;
  std::deque<Buffer> read_chunks_;
  std::string error_;

  std::atomic<bool> has_failed_ = false;
  std::atomic<StorageOperationId> durable_operation_ = 0;
  std::atomic<std::uint64_t> queued_checkpoint_bytes_ = 0;
  std::unique_ptr<DiskExecutor> executor_;
  std::atomic<bool> is_preparing_ = false;
  TaskThread marker_thread_{"crpc-marker"};
};

class ThreadExecutor final : public DiskExecutor {
 public:
  void post_task(DiskLane lane, std::function<void()> task) override {
    (lane == DiskLane::kLog ? log_thread_ : background_thread_).post_task(std::move(task));
  }
  void stop_tasks() override {
    log_thread_.stop_tasks();
    background_thread_.stop_tasks();
  }

 private:
  TaskThread log_thread_{"crpc-disk-log"};
  TaskThread background_thread_{"crpc-checkpoint"};
};

}  // namespace

std::unique_ptr<LogStorage> open_log_storage(const std::string& path, std::function<void()> wake) {
  return open_log_storage(create_directory(path), std::make_unique<ThreadExecutor>(), std::move(wake),
                          crpc::detail::draw_random<DirectoryId>(crpc::detail::fill_from_system_entropy) | 1,
                          kDefaultSegmentBytes);
}

std::unique_ptr<LogStorage> open_log_storage(std::shared_ptr<FileSystem> files,
                                             std::unique_ptr<DiskExecutor> executor,
                                             std::function<void()> wake, DirectoryId new_directory_id,
                                             std::uint64_t segment_bytes) {
  return std::make_unique<DataDirectory>(std::move(files), std::move(executor), std::move(wake),
                                         new_directory_id, segment_bytes);
}

}  // namespace crpc::replication::detail
