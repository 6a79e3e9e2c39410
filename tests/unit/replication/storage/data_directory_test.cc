#include "replication/disk/data_directory.h"

#include <fmt/format.h>

#include <thread>

#include "replication/disk/commit_hint_file.h"
#include "replication/disk/disk_format.h"
#include "replication/testing/simulated_disk.h"
#include "unit/replication/storage/storage_fixture.h"

namespace crpc::replication::detail {
namespace {

using test::throws_error;
using ::testing::HasSubstr;

/// What a data directory should hold.
struct LogModel {
  ShardIdentity shard;
  Epoch epoch = 0;
  LogPosition checkpoint;
  std::string snapshot;
  std::vector<std::pair<Epoch, std::string>> entries;

  friend bool operator==(const LogModel&, const LogModel&) = default;
};

SharedBytes copy_text(std::string_view text) {
  return SharedBytes::from_buffer(Buffer::copy_from(as_bytes(text)));
}

/// `wait_for_disk` lets the background work advance. Throws Error if the storage fails.
LogModel read_model(LogStorage& storage, const std::function<void()>& wait_for_disk,
                    DirectoryId* directory_id = nullptr) {
  const RecoveredLog log = storage.take_recovered_log();
  if (directory_id != nullptr) *directory_id = log.directory_id;
  LogModel model{log.shard, log.epoch, log.checkpoint};
  for (const LogEntry& entry : log.entries)
    model.entries.emplace_back(entry.epoch, as_text(entry.payload.bytes));
  while (model.snapshot.size() < log.checkpoint_bytes) {
    if (const std::optional<Buffer> chunk = storage.read_checkpoint()) {
      model.snapshot += as_text(chunk->get_view());
    } else if (const std::string error = storage.get_progress().error; !error.empty()) {
      throw Error(error);
    } else {
      wait_for_disk();
    }
  }
  return model;
}

/// Applies operations to a storage, and remembers the expected contents after each.
class ModelledLog {
 public:
  ModelledLog(std::unique_ptr<LogStorage> storage, LogModel model)
      : storage_(std::move(storage)), history_{std::move(model)} {}

  LogStorage& get_storage() { return *storage_; }
  const LogModel& get_model() const { return history_.back(); }
  LogIndex get_last_index() const { return get_model().checkpoint.index + get_model().entries.size(); }
  bool is_durable() { return storage_->get_progress().durable_operation == history_.size() - 1; }

  void save_epoch(Epoch epoch) {
    LogModel& model = add_model(storage_->save_epoch({77, 3}, epoch));
    model.shard = {77, 3};
    model.epoch = epoch;
  }

  void append_entry(LogIndex index, const std::string& payload) {
    LogModel& model = add_model(storage_->append_entry(index, {get_model().epoch, copy_text(payload)}));
    model.entries.resize(index - model.checkpoint.index - 1);
    model.entries.emplace_back(model.epoch, payload);
  }

  void start_checkpoint() {
    storage_->start_checkpoint();
    snapshot_ = "";
  }

  void write_checkpoint(const std::string& bytes) {
    if (!snapshot_) start_checkpoint();
    storage_->write_checkpoint(copy_text(bytes));
    snapshot_->append(bytes);
  }

  void discard_checkpoint() {
    storage_->discard_checkpoint();
    snapshot_.reset();
  }

  void commit_checkpoint(LogIndex index, bool keeps_log) {
    if (!snapshot_) start_checkpoint();
    const LogPosition position{get_model().epoch, index};
    LogModel& model = add_model(storage_->commit_checkpoint(position, keeps_log));
    model.entries.erase(model.entries.begin(), keeps_log
                                                   ? model.entries.begin() + (index - model.checkpoint.index)
                                                   : model.entries.end());
    model.checkpoint = position;
    model.snapshot = std::exchange(snapshot_, std::nullopt).value_or("");
  }

  /// Destroys the storage. Returns the contents that the directory may then have.
  std::vector<LogModel> close_storage() {
    const StorageOperationId durable_operation = storage_->get_progress().durable_operation;
    storage_.reset();
    return {history_.begin() + durable_operation, history_.end()};
  }

 private:
  LogModel& add_model(StorageOperationId id) {
    EXPECT_EQ(id, history_.size());
    return history_.emplace_back(LogModel(history_.back()));
  }

  std::unique_ptr<LogStorage> storage_;
  std::vector<LogModel> history_;
  std::optional<std::string> snapshot_;
};

class SimulatedDirectory {
 public:
  explicit SimulatedDirectory(std::uint64_t seed = 1)
      : disk(timeline.get_scheduler(), seed, {.segment_bytes = 600}) {}

  ModelledLog open_log() {
    std::unique_ptr<LogStorage> storage = disk.open_log_storage({});
    LogModel model = read_model(
        *storage, [&] { ASSERT_TRUE(timeline.run_next_task()); }, &directory_id);
    return {std::move(storage), std::move(model)};
  }

  void sync_log(ModelledLog& log) {
    log.get_storage().flush();
    timeline.run_all_tasks();
  }

  /// Leaves a checkpoint and several segments.
  LogModel write_sample() {
    ModelledLog log = open_log();
    log.save_epoch(4);
    for (LogIndex index = 1; index <= 20; ++index) {
      log.append_entry(index, std::string(100, static_cast<char>('a' + index)));
      if (index == 10) {
        log.write_checkpoint("first chunk");
        log.write_checkpoint("second chunk");
        log.commit_checkpoint(8, true);
      }
      sync_log(log);
      // This removes the spare segments, so every byte of the sample is in use.
      log.close_storage();
      log = open_log();
    }
    log.save_epoch(5);
    log.append_entry(20, "");
    sync_log(log);
    return log.get_model();
  }

  test::TaskTimeline timeline;
  SimulatedDisk disk;
  DirectoryId directory_id = 0;
};

void run_random_operation(ModelledLog& log, test::TaskTimeline& timeline, FaultGenerator& generator) {
  // With few sizes, a new record often ends where one of a torn group began.
  const auto draw_text = [&] {
    return std::string(100 * generator.draw_integer(0, 2), static_cast<char>(generator.draw_integer()));
  };
  const LogIndex checkpoint_index = log.get_model().checkpoint.index;
  const std::uint64_t choice = generator.draw_integer(0, 99);
  if (choice < 30) {
    log.append_entry(log.get_last_index() + 1, draw_text());
  } else if (choice < 33) {
    log.append_entry(generator.draw_integer(checkpoint_index, log.get_last_index()) + 1, draw_text());
  } else if (choice < 36) {
    log.save_epoch(log.get_model().epoch + 1);
  } else if (choice < 40) {
    log.write_checkpoint(draw_text());
  } else if (choice < 41) {
    log.start_checkpoint();
  } else if (choice < 42) {
    log.discard_checkpoint();
  } else if (choice < 44) {
    log.commit_checkpoint(generator.draw_integer(checkpoint_index, log.get_last_index()), true);
  } else if (choice < 45) {
    log.commit_checkpoint(generator.draw_integer(1, log.get_last_index() + 5), false);
  } else if (choice < 60) {
    log.get_storage().flush();
  } else {
    timeline.run_next_task();
  }
}

TEST(DataDirectory, EveryCrashLeavesAPrefixWithAllDurableOperations) {
  int partial_count = 0;
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedDirectory directory(seed);
    SimulatedFileSystem& files = directory.disk.get_file_system();
    FaultGenerator generator(~seed);
    std::vector<LogModel> allowed_models{{}};
    DirectoryId directory_id = 0;
    for (int life = 0; life < 12; ++life) {
      if (generator.draw_event(0.3)) {  // A crash during the recovery.
        files.fail_after_operations(generator.draw_integer(0, 6));
        try {
          directory.disk.open_log_storage({});
        } catch (const Error& error) {
          ASSERT_THAT(error.what(), HasSubstr("Input/output error"));
        }
        files.fail_after_operations(SimulatedFileSystem::kUnlimited);
        directory.disk.crash();
      }
      ModelledLog log = directory.open_log();
      ASSERT_THAT(allowed_models, ::testing::Contains(log.get_model()));
      if (log.get_model() != allowed_models.front() && log.get_model() != allowed_models.back())
        ++partial_count;
      if (life > 0) {
        ASSERT_EQ(directory.directory_id, directory_id);
      }
      directory_id = directory.directory_id;

      if (generator.draw_event(0.2))
        files.set_capacity(files.get_used_bytes() + generator.draw_integer(0, 2000));
      for (auto count = generator.draw_integer(0, generator.draw_event(0.6) ? 25 : 150); count > 0; --count) {
        run_random_operation(log, directory.timeline, generator);
      }
      ASSERT_THAT(log.get_storage().get_progress().error, ::testing::AnyOf("", HasSubstr("No space left")));
      allowed_models = log.close_storage();
      files.set_capacity(SimulatedFileSystem::kUnlimited);
      if (generator.draw_event(0.7)) directory.disk.crash();
    }
  }
  EXPECT_GT(partial_count, 100) << "too few crashes interrupted a group";
}

TEST(DataDirectory, CheckpointsBoundTheDirectory) {
  SimulatedDirectory directory;
  ModelledLog log = directory.open_log();
  for (LogIndex index = 1; index <= 1000; ++index) {
    log.append_entry(index, std::string(100, 'x'));
    if (index % 10 == 0) {
      log.write_checkpoint(std::string(200, 's'));
      log.commit_checkpoint(index - 3, true);
    }
    directory.sync_log(log);
    ASSERT_TRUE(log.is_durable());
    ASSERT_LT(directory.disk.get_file_system().get_used_bytes(), 4000U) << index;
  }
  EXPECT_EQ(log.get_storage().get_progress().queued_checkpoint_bytes, 0U);
}

TEST(DataDirectory, SegmentThatWasJustCreatedSurvivesAPowerLossAfterARestart) {
  for (std::uint64_t seed = 0; seed < 64; ++seed) {
    SimulatedDirectory directory(seed);
    ModelledLog log = directory.open_log();
    log.append_entry(1, std::string(600, 'x'));
    directory.disk.get_file_system().fail_after_operations(seed % 8);
    directory.sync_log(log);
    log.close_storage();
    directory.disk.get_file_system().fail_after_operations(SimulatedFileSystem::kUnlimited);
    log = directory.open_log();
    log.save_epoch(3);
    directory.sync_log(log);
    const LogModel expected_model = log.close_storage().front();
    directory.disk.crash();
    ASSERT_EQ(directory.open_log().get_model(), expected_model) << seed;
  }
}

TEST(DataDirectory, RecordsAfterATornOneNeverReappear) {
  SimulatedDirectory directory;
  ModelledLog log = directory.open_log();
  log.append_entry(1, "torn");
  log.append_entry(2, "intact");
  directory.disk.get_file_system().fail_after_operations(2);  // The sync fails.
  directory.sync_log(log);
  log.close_storage();
  directory.disk.get_file_system().fail_after_operations(SimulatedFileSystem::kUnlimited);
  DiskImage image = directory.disk.save_image();
  std::string& segment = image.begin()->second;
  segment.at(segment.find("torn")) = 0;
  directory.disk.restore_image(image);

  log = directory.open_log();
  log.append_entry(1, "same");
  directory.sync_log(log);
  log.close_storage();
  EXPECT_THAT(directory.open_log().get_model().entries, ::testing::ElementsAre(::testing::Pair(0, "same")));
}

TEST(DataDirectory, EntriesDoNotWaitForCheckpointWrites) {
  SimulatedDirectory directory;
  ModelledLog log = directory.open_log();
  for (int chunk = 0; chunk < 100; ++chunk) log.write_checkpoint("chunk");
  log.append_entry(1, "entry");
  log.get_storage().flush();
  while (!log.is_durable()) ASSERT_TRUE(directory.timeline.run_next_task());
  EXPECT_GT(log.get_storage().get_progress().queued_checkpoint_bytes, 400U);
}

TEST(DataDirectory, NextMarkerPrecedesTheSyncOnlyOnABusyLane) {
  for (const LogIndex entry_count : {1, 2}) {
    SimulatedDirectory directory;
    ModelledLog log = directory.open_log();
    for (LogIndex index = 1; index <= entry_count; ++index) log.append_entry(index, "entry");
    // The rename of the marker, and the write of the group.
    directory.disk.get_file_system().fail_after_operations(2);
    directory.sync_log(log);
    EXPECT_THAT(log.get_storage().get_progress().error,
                HasSubstr(entry_count == 1 ? "cannot sync" : "cannot create"));
    EXPECT_FALSE(log.is_durable());
  }
}

TEST(DataDirectory, FullDiskIsAFinalErrorThatNamesTheFile) {
  SimulatedDirectory directory;
  const LogModel sample = directory.write_sample();
  directory.disk.set_capacity(directory.disk.get_file_system().get_used_bytes() + 10);
  ModelledLog log = directory.open_log();
  log.append_entry(21, std::string(50, 'x'));
  directory.sync_log(log);
  EXPECT_THAT(log.get_storage().get_progress().error, ::testing::ContainsRegex("log-0+[0-9]: No space left"));
  log.save_epoch(9);
  directory.sync_log(log);
  EXPECT_EQ(log.get_storage().get_progress().durable_operation, 0U);
  log.close_storage();
  EXPECT_EQ(directory.open_log().get_model(), sample);
}

TEST(DataDirectory, FinalCommitHintUsesTheDiskOnlyForANewPosition) {
  for (const LogIndex final_index : {7U, 8U}) {
    SimulatedFileSystem files(1);
    CommitHintFile hint_file(files, 1);
    for (const LogIndex index : {6U, 7U}) hint_file.write_hint({{1, index}});
    files.fail_after_operations(0);
    const auto write_final_position = [&] { hint_file.write_final_hint({{1, final_index}}); };
    if (final_index == 7) {
      EXPECT_NO_THROW(write_final_position());
    } else {
      EXPECT_THAT(write_final_position, throws_error("commit"));
    }
  }
}

TEST(DataDirectory, CommitHintOfABackupCoversOnlyWhatItsProcessHasStoredInItsEpoch) {
  const auto recover_position = [](Epoch epoch, const LogPosition& last) {
    SimulatedFileSystem files(1);
    CommitHintFile(files, 1).write_hint({{2, 5}, 2});
    const std::optional<LogPosition> position = CommitHintFile(files, 1).recover_position(epoch, last);
    EXPECT_EQ(CommitHintFile(files, 1).recover_position(2, {2, 20}), position);
    return position;
  };
  EXPECT_EQ(recover_position(2, {2, 9}), (LogPosition{2, 9}));
  EXPECT_EQ(recover_position(3, {2, 9}), (LogPosition{2, 5}));
  EXPECT_EQ(recover_position(2, {1, 9}), (LogPosition{2, 5}));
}

TEST(DataDirectory, AnyChangedByteIsReportedAndChangesNoFile) {
  SimulatedDirectory directory;
  const LogModel sample = directory.write_sample();
  const auto save_data_files = [&] {
    DiskImage files = directory.disk.save_image();
    // They hold no data, and each start replaces them.
    for (const char* name : {"marker", "marker.group", "marker.new"}) files.erase(name);
    return files;
  };
  const DiskImage image = save_data_files();
  ASSERT_GE(image.size(), 4U);
  for (const auto& [name, bytes] : image) {
    for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
      SCOPED_TRACE(fmt::format("{} at {}", name, offset));
      DiskImage damaged_image = image;
      damaged_image[name][offset] ^= 0x10;
      directory.disk.restore_image(damaged_image);
      if (name.starts_with("log") && offset >= sizeof(FileHeader) && offset < kFirstSegmentRecordOffset) {
        ASSERT_EQ(directory.open_log().get_model(), sample) << "the sync mark holds no data";
        continue;
      }
      ASSERT_THAT([&] { directory.open_log(); }, throws_error("damaged: simulated-disk/" + name));
      ASSERT_EQ(save_data_files(), damaged_image);
    }
  }
}

TEST(DataDirectory, AnyMissingOrShortenedFileIsReported) {
  SimulatedDirectory directory;
  directory.write_sample();
  const DiskImage image = directory.disk.save_image();
  for (const auto& [name, bytes] : image) {
    if (name.starts_with("marker")) continue;  // Without them, the directory counts as a copy.
    DiskImage damaged_image = image;
    for (std::size_t size = bytes.size(); size-- > 0;) {
      damaged_image[name].resize(size);
      directory.disk.restore_image(damaged_image);
      ASSERT_THAT([&] { directory.open_log(); }, throws_error(name)) << size;
    }
    damaged_image.erase(name);
    directory.disk.restore_image(damaged_image);
    EXPECT_THAT([&] { directory.open_log(); }, throws_error(name + ": it is missing"));
  }
  directory.disk.restore_image({*image.begin()});
  EXPECT_THAT([&] { directory.open_log(); }, throws_error("a checkpoint but no log"));
}

TEST(DataDirectory, MissingOnlySegmentIsReported) {
  SimulatedDirectory directory;
  directory.open_log();
  directory.disk.get_file_system().remove_file("log-000000000001");
  EXPECT_THAT([&] { directory.open_log(); }, throws_error("log-000000000001: it is missing"));
}

TEST(DataDirectory, FileOfAnotherDirectoryIsRefused) {
  SimulatedDirectory directory(1);
  SimulatedDirectory other_directory(2);
  directory.write_sample();
  other_directory.write_sample();
  const DiskImage image = directory.disk.save_image();
  for (const auto& [name, bytes] : other_directory.disk.save_image()) {
    if (name.starts_with("marker")) continue;  // They have no header.
    DiskImage mixed_image = image;
    mixed_image.at(name) = bytes;
    directory.disk.restore_image(mixed_image);
    EXPECT_THAT([&] { directory.open_log(); }, throws_error("another directory")) << name;
  }
}

TEST(DataDirectory, LaterFormatVersionIsRefused) {
  SimulatedDirectory directory;
  FileHeader header = make_file_header(FileKind::kSegment, {5, 1});
  header.version = 2;
  header.checksum =
      crpc::detail::compute_crc32c({get_layout_bytes(header).first(offsetof(FileHeader, checksum))});
  directory.disk.restore_image({{"log-000000000001", std::string(as_text(get_layout_bytes(header)))}});
  EXPECT_THAT([&] { directory.open_log(); },
              throws_error("format version 2, but this program reads version 1"));
}

TEST(DataDirectory, OutdatedCopyKeepsItsIdAndErasedDirectoryGetsANewOne) {
  SimulatedDirectory directory;
  const LogModel sample = directory.write_sample();
  const DirectoryId directory_id = directory.directory_id;
  const DiskImage image = directory.disk.save_image();
  directory.disk.erase();
  EXPECT_EQ(directory.open_log().get_model(), LogModel());
  EXPECT_NE(directory.directory_id, directory_id);
  directory.disk.restore_image(image);
  EXPECT_EQ(directory.open_log().get_model(), sample);
  EXPECT_EQ(directory.directory_id, directory_id);
}

ModelledLog open_real_log(const std::string& path) {
  std::unique_ptr<LogStorage> storage = open_log_storage(path, [] {});
  LogModel model = read_model(*storage, [] { std::this_thread::yield(); });
  return {std::move(storage), std::move(model)};
}

TEST(DataDirectory, OpensFormatVersion1) {
  SimulatedDirectory simulated_directory;
  const LogModel sample = simulated_directory.write_sample();
  const test::TemporaryDirectory directory;
  std::filesystem::copy(CRPC_FIXTURE_DIRECTORY "/data_directory_v1", directory.get_path("data"));
  const LogModel model = open_real_log(directory.get_path("data")).get_model();
  EXPECT_EQ(model.snapshot, "first chunksecond chunk");
  EXPECT_EQ(model.entries.size(), 12U);
  EXPECT_EQ(model, sample);
}

TEST(DataDirectory, FilesInAnExistingDirectoryArePrivate) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path("data");
  std::filesystem::create_directory(path);
  const mode_t previous_mask = umask(0);
  ModelledLog log = open_real_log(path);
  log.save_epoch(2);
  log.get_storage().flush();
  while (!log.is_durable()) std::this_thread::yield();
  umask(previous_mask);
  ASSERT_TRUE(std::filesystem::exists(path + "/log-000000000001"));
  for (const auto& file : std::filesystem::directory_iterator(path)) {
    std::error_code error;  // The storage may have removed the file.
    const std::filesystem::perms permissions = file.status(error).permissions();
    if (error) continue;
    EXPECT_EQ(static_cast<int>(permissions), 0600) << file.path();
  }
}

TEST(DataDirectory, RealDirectoryIsCreatedLockedAndRecovered) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path("new/data/");
  ModelledLog log = open_real_log(path);
  EXPECT_THAT([&] { open_real_log(path); }, throws_error("is in use"));
  log.save_epoch(2);
  for (LogIndex index = 1; index <= 700; ++index)
    log.append_entry(index, std::to_string(index));  // Over IOV_MAX.
  log.get_storage().flush();
  log.write_checkpoint(std::string((7 << 20) + 1, 's'));
  log.commit_checkpoint(600, true);
  log.get_storage().flush();
  while (!log.is_durable()) {
    ASSERT_EQ(log.get_storage().get_progress().error, "");
    std::this_thread::yield();
  }
  const LogModel expected_model = log.close_storage().back();
  std::ofstream(path + "log-000000000001", std::ios::app) << "the start of a torn record";
  EXPECT_TRUE(open_real_log(path).get_model() == expected_model);
  EXPECT_THAT([&] { open_real_log(path + "lock"); }, throws_error("lock: Not a directory"));
}

}  // namespace
}  // namespace crpc::replication::detail
