#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <filesystem>
#include <system_error>

#include "replication/disk/file_system.h"
#include "util/file_descriptor.h"

namespace crpc::replication::detail {
namespace {

using crpc::detail::FileDescriptor;

[[noreturn]] void throw_file_error(std::string_view action, const std::string& path, int error_number) {
  throw Error(fmt::format("cannot {} {}: {}", action, path, std::generic_category().message(error_number)));
}

/// Repeats `system_call` after EINTR. Returns its result, or throws Error if that is negative.
template <class SystemCall>
auto run_system_call(std::string_view action, const std::string& path, SystemCall system_call) {
  while (true) {
    const auto result = system_call();
    if (result >= 0) return result;
    if (errno != EINTR) throw_file_error(action, path, errno);
  }
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  std::uint64_t get_size() override {
    struct stat attributes {};
    run_system_call("get the size of", path_, [&] { return fstat(descriptor_.get(), &attributes); });
    return attributes.st_size;
  }

  void read_bytes(std::uint64_t offset, std::span<std::byte> output) override {
    while (!output.empty()) {
      const std::size_t byte_count = run_system_call(
          "read", path_, [&] { return pread(descriptor_.get(), output.data(), output.size(), offset); });
      if (byte_count == 0) throw Error(fmt::format("cannot read {}: it ends at offset {}", path_, offset));
      output = output.subspan(byte_count);
      offset += byte_count;
    }
  }

  void write_bytes(std::uint64_t offset, std::span<const ByteView> parts) override {
    std::vector<iovec> vectors;
    vectors.reserve(parts.size());
    for (const ByteView part : parts) {
      if (!part.empty()) vectors.push_back({const_cast<std::byte*>(part.data()), part.size()});
    }
    std::span<iovec> remaining(vectors);
    while (!remaining.empty()) {
      std::size_t byte_count = run_system_call("write", path_, [&] {
        return pwritev(descriptor_.get(), remaining.data(), std::min<std::size_t>(remaining.size(), IOV_MAX),
                       offset);
      });
      offset += byte_count;
      while (byte_count > 0) {
        iovec& vector = remaining.front();
        const std::size_t consumed_bytes = std::min(byte_count, vector.iov_len);
        vector = {static_cast<std::byte*>(vector.iov_base) + consumed_bytes, vector.iov_len - consumed_bytes};
        byte_count -= consumed_bytes;
        if (vector.iov_len == 0) remaining = remaining.subspan(1);
      }
    }
  }

  void truncate(std::uint64_t size) override {
    run_system_call("truncate", path_, [&] { return ftruncate(descriptor_.get(), size); });
  }

  void start_sync() override { sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE); }
  void sync_data() override {
    run_system_call("sync", path_, [&] { return fdatasync(descriptor_.get()); });
  }

  // The modification time is metadata, which a journaling file system orders before a later rename without a
  // sync.
  InstanceId get_instance_id() override {
    const struct statx attributes = read_attributes();
    return decode_instance_id(attributes.stx_mtime.tv_sec, identify_inode(attributes));
  }

  void set_instance_id(InstanceId id, InodeHash hash) override {
    const std::array<timespec, 2> times{
        {{0, UTIME_OMIT}, {encode_instance_id(id, identify_inode(read_attributes()), hash), 0}}};
    run_system_call("set the modification time of", path_,
                    [&] { return futimens(descriptor_.get(), times.data()); });
  }

 private:
  struct statx read_attributes() const {
    struct statx attributes {};
    run_system_call("get the attributes of", path_, [&] {
      return statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_MTIME | STATX_BTIME, &attributes);
    });
    return attributes;
  }

  InodeIdentity identify_inode(const struct statx& attributes) const {
    InodeIdentity inode{.number = attributes.stx_ino};
    if ((attributes.stx_mask & STATX_BTIME) != 0 && attributes.stx_btime.tv_sec != 0) {
      inode.birth_time_ns = static_cast<std::uint64_t>(attributes.stx_btime.tv_sec) * 1'000'000'000 +
                            attributes.stx_btime.tv_nsec;
    }
    // The request declares 8 bytes, and file systems write the first 4.
    std::array<std::uint32_t, 2> generation{};
    if (ioctl(descriptor_.get(), FS_IOC_GETVERSION, generation.data()) == 0) inode.generation = generation[0];
    return inode;
  }

  FileDescriptor descriptor_;
  std::string path_;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(FileDescriptor directory, std::string path, unsigned file_mode)
      : directory_(std::move(directory)), path_(std::move(path)), file_mode_(file_mode) {}

  std::string get_path(const std::string& name) const override {
    return name.empty() ? path_.string() : (path_ / name).string();
  }

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) throw_file_error("list", path_, error.value());
    std::ranges::sort(names);
    return names;
  }

  std::unique_ptr<File> open_file(const std::string& name, OpenMode mode) override {
    int flags = mode == OpenMode::kRead ? O_RDONLY : O_RDWR;
    if (mode == OpenMode::kCreateEmpty) flags |= O_CREAT | O_TRUNC;
    FileDescriptor descriptor = open_descriptor(name, flags);
    return descriptor.is_open() ? std::make_unique<PosixFile>(std::move(descriptor), get_path(name))
                                : nullptr;
  }

  void rename_file(const std::string& name, const std::string& new_name) override {
    run_system_call("rename", get_path(name), [&] {
      return renameat(directory_.get(), name.c_str(), directory_.get(), new_name.c_str());
    });
  }

  void remove_file(const std::string& name) override {
    run_system_call("remove", get_path(name), [&] { return unlinkat(directory_.get(), name.c_str(), 0); });
  }

  void sync_directory() override {
    run_system_call("sync", path_, [&] { return fsync(directory_.get()); });
  }

  std::shared_ptr<void> try_lock_file(const std::string& name) override {
    FileDescriptor descriptor = open_descriptor(name, O_RDWR | O_CREAT);
    if (flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) {
      return std::make_shared<FileDescriptor>(std::move(descriptor));
    }
    if (errno != EWOULDBLOCK) throw_file_error("lock", get_path(name), errno);
    return nullptr;
  }

 private:
  /// The result is not open if the file does not exist and `flags` does not create it.
  FileDescriptor open_descriptor(const std::string& name, int flags) const {
    FileDescriptor descriptor(openat(directory_.get(), name.c_str(), flags | O_CLOEXEC, file_mode_));
    const int error_number = errno;
    if (!descriptor.is_open() && (error_number != ENOENT || (flags & O_CREAT) != 0)) {
      throw_file_error("open", get_path(name), error_number);
    }
    return descriptor;
  }

  FileDescriptor directory_;
  std::filesystem::path path_;
  const unsigned file_mode_;
};

}  // namespace

std::shared_ptr<FileSystem> open_directory(const std::string& path, unsigned file_mode) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_open()) return std::make_shared<PosixFileSystem>(std::move(directory), path, file_mode);
  if (errno != ENOENT) throw_file_error("open the directory", path, errno);
  return nullptr;
}

std::shared_ptr<FileSystem> create_directory(const std::string& path, unsigned file_mode) {
  if (std::shared_ptr<FileSystem> existing = open_directory(path, file_mode)) return existing;
  const std::string parent_path = std::filesystem::path(path).parent_path();
  if (path.empty() || path == ".") throw_file_error("create the directory", path, ENOENT);
  const std::shared_ptr<FileSystem> parent = create_directory(parent_path.empty() ? "." : parent_path);
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST)
    throw_file_error("create the directory", path, errno);
  parent->sync_directory();
  std::shared_ptr<FileSystem> created = open_directory(path, file_mode);
  if (!created) throw_file_error("create the directory", path, ENOENT);
  return created;
}

}  // namespace crpc::replication::detail
