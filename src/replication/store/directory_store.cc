#include <fmt/format.h>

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

/// Keeps each record in the file DIRECTORY/SERVICE/shard-INDEX, which a write replaces by renaming.
class DirectoryStore final : public RequestStore {
 public:
  explicit DirectoryStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

 private:
  static constexpr std::chrono::milliseconds kLockTimeout{1000};
  static constexpr std::size_t kMaxRecordBytes = 4096;

  void submit_request(StoreRequest request, ReplyCallback callback) override {
    // All requests of a backlog give up together, instead of one lock timeout after another.
    const TimePoint deadline = std::chrono::steady_clock::now() + kLockTimeout;
    thread_.post_task([this, deadline, request = std::move(request), callback = std::move(callback)] {
      StoreReply reply;
      try {
        reply.records = execute_request(request, deadline);
      } catch (const std::exception& error) {
        reply.error = error.what();
      }
      callback(std::move(reply));
    });
  }

  std::vector<ShardRecord> execute_request(const StoreRequest& request, TimePoint deadline) {
    const std::string path = directory_ / escape_service_name(request.service);
    const bool is_creation = request.replacement && !request.expected;
    const std::shared_ptr<FileSystem> files = is_creation ? create_directory(path) : open_directory(path);
    if (!files) return {};
    if (request.replacement) write_record(*files, request, deadline);

    std::vector<ShardRecord> records;
    for (const std::string& name :
         request.shard_index ? std::vector{format_record_name(*request.shard_index)} : files->list_files()) {
      if (!name.starts_with("shard-") || name.find('.') != std::string::npos) continue;
      if (const std::optional<ShardRecord> record = load_record(*files, name)) records.push_back(*record);
    }
    // Whoever renamed a record may have crashed before its sync, and a power loss must not undo a reply.
    std::vector<ShardRecord>& synced_records = synced_records_[{request.service, request.shard_index}];
    if (records != synced_records) {
      files->sync_directory();
      synced_records = records;
    }
    return records;
  }

  static std::optional<ShardRecord> load_record(FileSystem& files, const std::string& name) {
    const std::unique_ptr<File> file = files.open_file(name, OpenMode::kRead);
    if (!file) return std::nullopt;
    const std::string path = files.get_path(name);
    return decode_record(read_small_file(*file, kMaxRecordBytes, path), path);
  }

  /// A process that is paused while it holds the lock stops takeovers. So the lock covers no sync, and
  /// readers do not take it.
  static void write_record(FileSystem& files, const StoreRequest& request, TimePoint deadline) {
    const std::string name = format_record_name(request.replacement->shard_index);
    if (load_record(files, name) != request.expected) return;
    const std::string temporary_name = fmt::format(
        "{}.{:016x}", name, crpc::detail::draw_random<std::uint64_t>(crpc::detail::fill_from_system_entropy));
    try {
      write_small_file(files, temporary_name, as_bytes(encode_record(*request.replacement)));
      const std::shared_ptr<void> lock = acquire_lock(files, name + ".lock", deadline);
      if (load_record(files, name) == request.expected) {
        files.rename_file(temporary_name, name);
        return;
      }
    } catch (const Error&) {
      std::error_code ignored_error;
      std::filesystem::remove(files.get_path(temporary_name), ignored_error);
      throw;
    }
    files.remove_file(temporary_name);
  }

  static std::shared_ptr<void> acquire_lock(FileSystem& files, const std::string& name, TimePoint deadline) {
    while (true) {
      if (std::shared_ptr<void> lock = files.try_lock_file(name)) return lock;
      if (std::chrono::steady_clock::now() > deadline) {
        throw Error(fmt::format("another process has held the lock {} for {} ms", files.get_path(name),
                                kLockTimeout.count()));
      }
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
  return std::make_shared<detail::DirectoryStore>(std::filesystem::absolute(location.substr(kScheme.size())));
}

}  // namespace crpc::replication
