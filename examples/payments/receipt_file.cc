#include "receipt_file.h"

#include <crpc/crpc.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <sstream>
#include <utility>

#include "log.h"

namespace payments {
namespace {

/// The record has a fixed size within one disk sector, so each write replaces it atomically.
constexpr std::size_t kRecordBytes = 64;

std::string format_record(std::uint64_t entry_count, std::uint32_t checksum) {
  std::string record = std::to_string(entry_count) + ' ' + std::to_string(checksum);
  boost::crc_32_type crc;
  crc.process_bytes(record.data(), record.size());
  record += ' ' + std::to_string(crc.checksum());
  record.resize(kRecordBytes - 1, ' ');
  return record + '\n';
}

bool write_record(int descriptor, const Receipt& receipt) {
  const std::string record = format_record(receipt.entry_count(), receipt.checksum());
  return pwrite(descriptor, record.data(), record.size(), 0) == std::ssize(record) &&
         fdatasync(descriptor) == 0;
}

bool is_newer(const Receipt& receipt, const Receipt& other) {
  return std::pair(receipt.entry_count(), receipt.checksum()) >
         std::pair(other.entry_count(), other.checksum());
}

bool synchronize_path(const std::filesystem::path& path) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "re"), fclose);
  return file && fsync(fileno(file.get())) == 0;
}

}  // namespace

ReceiptFile::ReceiptFile(const std::filesystem::path& path) : path_(std::filesystem::absolute(path)) {
  open_file();
  initial_receipt_ = latest_receipt_ = stored_receipt_;
}

void ReceiptFile::open_file() {
  const auto check_success = [&](bool is_ok, const std::string& operation) {
    if (!is_ok) throw crpc::Error(format_error(operation) + "; check --receipt-directory");
  };
  const std::filesystem::path directory = path_.parent_path();
  check_success(mkdir(directory.c_str(), 0777) == 0 || errno == EEXIST, "create");
  // A new file gets its name after its first record, so a file without a valid record is always corrupt.
  const std::string temporary_path = path_.string() + ".new";
  int descriptor = open(path_.c_str(), O_RDWR | O_CLOEXEC);
  const bool is_new = descriptor < 0 && errno == ENOENT;
  if (is_new) descriptor = open(temporary_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666);
  decltype(file_) file(descriptor >= 0 ? fdopen(descriptor, "r+") : nullptr, fclose);
  check_success(file != nullptr, "open");
  check_success(flock(descriptor, LOCK_EX | LOCK_NB) == 0, "lock");
  if (is_new) {
    // Another process may have created the file before this one got the lock.
    check_success(!std::filesystem::exists(std::filesystem::symlink_status(path_)) &&
                      write_record(descriptor, {}) && std::rename(temporary_path.c_str(), path_.c_str()) == 0,
                  "create");
  }
  // The previous process may have ended before its last fdatasync, and the names may not be on disk yet.
  for (const std::filesystem::path& entry : {path_, directory, directory.parent_path()})
    check_success(synchronize_path(entry), "synchronize");

  std::string record(kRecordBytes + 1, '\0');
  const ssize_t size_bytes = pread(descriptor, record.data(), record.size(), 0);
  check_success(size_bytes >= 0, "read");
  record.resize(size_bytes);
  std::uint64_t entry_count = 0;
  std::uint32_t checksum = 0;
  std::istringstream(record) >> entry_count >> checksum;
  if (record != format_record(entry_count, checksum))
    throw crpc::Error("the receipt file " + path_.string() + " is corrupt");
  stored_receipt_.set_entry_count(entry_count);
  stored_receipt_.set_checksum(checksum);
  file_ = std::move(file);
}

bool ReceiptFile::is_file_linked() const {
  struct stat path_status {};
  struct stat file_status {};
  return stat(path_.c_str(), &path_status) == 0 && fstat(fileno(file_.get()), &file_status) == 0 &&
         path_status.st_dev == file_status.st_dev && path_status.st_ino == file_status.st_ino;
}

bool ReceiptFile::store_receipt(const Receipt& receipt) {
  const std::lock_guard lock(mutex_);
  if (is_newer(receipt, latest_receipt_)) latest_receipt_ = receipt;
  try {
    if (!is_file_linked()) open_file();
    if (is_newer(latest_receipt_, stored_receipt_)) {
      if (!write_record(fileno(file_.get()), latest_receipt_)) throw crpc::Error(format_error("write"));
      stored_receipt_ = latest_receipt_;
    }
  } catch (const std::runtime_error& error) {
    if (!std::exchange(has_last_write_failed_, true)) log_message(error.what());
    return false;
  }
  has_last_write_failed_ = false;
  return true;
}

std::string ReceiptFile::format_error(const std::string& operation) const {
  const std::string cause = std::system_category().message(errno);
  return "cannot " + operation + " the receipt file " + path_.string() + ": " + cause;
}

}  // namespace payments
