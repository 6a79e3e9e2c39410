#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>

#include "replication/disk/file_system.h"
#include "replication/disk/task_thread.h"
#include "replication/store/record_format.h"
#include "replication/store/store_request.h"
#include "util/entropy.h"

namespace crpc::replication {
namespace detail {
namespace {

/// Keeps each record in the file DIRECTORY/SERVICE/shard-INDEX, which a write replaces by renaming. The
/// record's StoreId is the InstanceId of that file, which each write passes on.
class DirectoryStore final : public RequestStore {
 public:
  explicit DirectoryStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

 private:
  static constexpr std::chrono::milliseconds kLockTimeout{10};
  /// A record has no secret, and the replicas must be able to read one that root has written.
  static constexpr unsigned kFileMode = 0666;
  static constexpr int kMaxWriteAttempts = 50;
  static constexpr std::size_t kMaxRecordBytes = 4096;

  struct RecordFile {
    std::optional<ShardRecord> record;
    InstanceId instance_id = 0;
  };

  void submit_request(StoreRequest request, ReplyCallback callback) override {
    thread_.post_task([this, request = std::move(request), callback = std::move(callback)] {
      StoreReply reply;
      try {
        reply = execute_request(request);
      } catch (const std::exception& error) {
        reply.error = error.what();
      }
      callback(std::move(reply));
    });
  }

  StoreReply execute_request(const StoreRequest& request) {
    const std::string path = directory_ / escape_service_name(request.service);
    const bool is_creation = request.replacement && !request.expected;
    const std::shared_ptr<FileSystem> files =
        is_creation ? create_directory(path, kFileMode) : open_directory(path, kFileMode);
    if (!files) return {};
    if (request.replacement) write_record(*files, request);

    StoreReply reply;
    std::exception_ptr format_error;
    for (const std::string& name :
         request.shard_index ? std::vector{format_record_name(*request.shard_index)} : files->list_files()) {
      if (!name.starts_with("shard-") || name.find('.') != std::string::npos) continue;
      try {
        const RecordFile file = load_record(*files, name);
        if (file.record) reply.records.push_back(*file.record);
        if (request.shard_index) reply.store_id = file.instance_id;
      } catch (const RecordFormatError&) {
        format_error = std::current_exception();
      }
    }
    if (format_error && reply.records.empty()) std::rethrow_exception(format_error);
    // Whoever renamed a record may have crashed before its sync, and a power loss must not undo a reply.
    std::vector<ShardRecord>& synced_records = synced_records_[{request.service, request.shard_index}];
    if (reply.records != synced_records) {
      files->sync_directory();
      synced_records = reply.records;
    }
    return reply;
  }

  static RecordFile load_record(FileSystem& files, const std::string& name) {
    const std::unique_ptr<File> file = files.open_file(name, OpenMode::kRead);
    if (!file) return {};
    const std::string path = files.get_path(name);
    return {decode_record(read_small_file(*file, kMaxRecordBytes, path), path), file->get_instance_id()};
  }

  /// The name is not durable yet.
  static void save_record(FileSystem& files, const std::string& name, const RecordFile& contents) {
    const std::unique_ptr<File> file = files.open_file(name, OpenMode::kCreateEmpty);
    const std::string bytes = encode_record(contents.record.value());
    file->write_bytes(0, std::array{as_bytes(bytes)});
    file->set_instance_id(contents.instance_id, InodeHash::kBirthTime);
    file->sync_data();
  }

  static void write_record(FileSystem& files, const StoreRequest& request) {
    const std::string name = format_record_name(request.replacement->shard_index);
    for (int attempt = 0;; ++attempt) {
      const RecordFile previous = load_record(files, name);
      if (previous.record != request.expected) return;
      if (attempt == kMaxWriteAttempts) {
        throw Error(fmt::format("other processes aborted {} consecutive attempts to write {}",
                                kMaxWriteAttempts, files.get_path(name)));
      }
      const std::string temporary_name =
          fmt::format("{}.{:016x}", name,
                      crpc::detail::draw_random<std::uint64_t>(crpc::detail::fill_from_system_entropy));
      try {
        save_record(files, temporary_name, {request.replacement, previous.instance_id});
        if (try_replace_record(files, name, temporary_name, request.expected)) return;
      } catch (const std::exception&) {
        std::error_code ignored_error;
        std::filesystem::remove(files.get_path(temporary_name), ignored_error);
        throw;
      }
      std::filesystem::remove(files.get_path(temporary_name));
    }
  }

  /// Renames `temporary_name` to `name` if the record equals `expected`, unless another writer aborts this
  /// one.
  ///
  /// A writer removes all other temporary files of the record before it compares. Of two concurrent writers,
  /// the one that created its file later either removes the other's, whose rename then fails, or reads its
  /// result. The lock only keeps writers from aborting each other, so a paused holder is not awaited beyond
  /// kLockTimeout.
  static bool try_replace_record(FileSystem& files, const std::string& name,
                                 const std::string& temporary_name,
                                 const std::optional<ShardRecord>& expected) {
    const std::shared_ptr<void> lock = try_acquire_lock(files, name + ".lock");
    const std::vector<std::string> file_names = files.list_files();
    if (!std::ranges::binary_search(file_names, temporary_name)) return false;
    for (const std::string& file_name : file_names) {
      if (file_name.starts_with(name + '.') && file_name.size() == temporary_name.size() &&
          file_name != temporary_name)
        std::filesystem::remove(files.get_path(file_name));
    }
    if (load_record(files, name).record != expected) return false;
    try {
      files.rename_file(temporary_name, name);
    } catch (const Error&) {
      if (files.open_file(temporary_name, OpenMode::kRead)) throw;
      return false;
    }
    return true;
  }

  /// Returns null after kLockTimeout.
  static std::shared_ptr<void> try_acquire_lock(FileSystem& files, const std::string& name) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kLockTimeout;
    while (true) {
      std::shared_ptr<void> lock = files.try_lock_file(name);
      if (lock || std::chrono::steady_clock::now() > deadline) return lock;
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }

  std::filesystem::path directory_;
  /// The latest reply to each kind of request.
  std::map<std::pair<std::string, std::optional<std::uint32_t>>, std::vector<ShardRecord>> synced_records_;
  TaskThread thread_{"crpc-store"};
};

}  // namespace
}  // namespace detail

std::shared_ptr<ConfigurationStore> open_store(std::string_view location) {
  constexpr std::string_view kScheme = "file:";
  if (location.starts_with("etcd:")) {
    throw Error(
        fmt::format("the store '{}' needs open_store(location, EtcdOptions), from crpc::etcd", location));
  }
  if (!location.starts_with(kScheme) || location == kScheme) {
    throw Error(fmt::format("invalid store '{}'; expected file:DIRECTORY or etcd:HOST:PORT,...", location));
  }
  return detail::make_store<detail::DirectoryStore>(
      std::filesystem::absolute(location.substr(kScheme.size())));
}

}  // namespace crpc::replication
