#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "crpc/types.h"
#include "replication/disk/instance_id.h"

namespace crpc::replication::detail {

/// An open file. It stays usable after it is renamed or removed. Every function blocks, and throws Error with
/// the path and the cause.
class File {
 public:
  virtual ~File() = default;

  virtual std::uint64_t get_size() = 0;
  /// Fills `output`. The end of the file is an error.
  virtual void read_bytes(std::uint64_t offset, std::span<std::byte> output) = 0;
  /// Writes the concatenation of `parts`. After an error, any prefix may have been written.
  virtual void write_bytes(std::uint64_t offset, std::span<const ByteView> parts) = 0;
  virtual void truncate(std::uint64_t size) = 0;
  /// Makes the contents and the size durable, but not the name.
  virtual void sync_data() = 0;
  virtual void start_sync() {}

  /// A rename, a remount, chown and chmod keep the value. A copy gets an unrelated one, even if it overwrites
  /// another file in place, and so does a file that is written. A snapshot of the disk keeps it.
  virtual InstanceId get_instance_id() = 0;
  virtual void set_instance_id(InstanceId id, InodeHash hash) = 0;
};

enum class OpenMode : std::uint8_t { kRead, kUpdate, kCreateEmpty };

/// The files of one directory. Errors are as for File.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  /// For messages.
  virtual std::string get_path(const std::string& name) const = 0;
  /// Returns the names in ascending order.
  virtual std::vector<std::string> list_files() = 0;
  /// Returns null if the file does not exist and `mode` does not create it.
  virtual std::unique_ptr<File> open_file(const std::string& name, OpenMode mode) = 0;
  /// Atomically replaces any file `new_name`.
  virtual void rename_file(const std::string& name, const std::string& new_name) = 0;
  virtual void remove_file(const std::string& name) = 0;
  /// Makes creations, renames and removals durable.
  virtual void sync_directory() = 0;
  /// Returns an exclusive lock that lasts as long as the result, or null if another owner holds it.
  virtual std::shared_ptr<void> try_lock_file(const std::string& name) = 0;
};

/// Returns the directory `path` of this machine, or null if it does not exist. New files get `file_mode`,
/// less the umask.
std::shared_ptr<FileSystem> open_directory(const std::string& path, unsigned file_mode = 0600);
/// As open_directory, but durably creates `path` and its parents if needed.
std::shared_ptr<FileSystem> create_directory(const std::string& path, unsigned file_mode = 0600);

/// Returns the contents of `file`. Throws Error if it has more than `max_bytes`.
inline std::string read_small_file(File& file, std::size_t max_bytes, const std::string& path) {
  const std::uint64_t size = file.get_size();
  if (size > max_bytes) {
    throw Error(path + " has " + std::to_string(size) + " bytes; the limit is " + std::to_string(max_bytes));
  }
  std::string contents(size, '\0');
  file.read_bytes(0, std::as_writable_bytes(std::span(contents)));
  return contents;
}

}  // namespace crpc::replication::detail
