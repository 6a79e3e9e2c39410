#include "serve/execution_log.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <csignal>
#include <filesystem>

namespace ledger {

ExecutionLog::ExecutionLog(const std::string& path)
    : file_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666),
            fmt::format("--execution-log: cannot open '{}'", path)) {
  if (flock(file_.get_number(), LOCK_EX | LOCK_NB) != 0) {
    throw fmt::system_error(errno, "--execution-log: another process is writing '{}'", path);
  }
  block_count_ = (std::filesystem::file_size(path) + kBlockBytes - 1) / kBlockBytes;
  std::signal(SIGBUS, Writer::detach_block);
}

// The store is repeated when this returns, and then goes to anonymous memory.
void ExecutionLog::Writer::detach_block(int signal_number) {
  Writer* const writer = std::exchange(current_writer, nullptr);
  if (writer != nullptr && mmap(writer->block_, kBlockBytes, PROT_READ | PROT_WRITE,
                                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED)
    return;
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

bool ExecutionLog::Writer::map_next_block() {
  const std::lock_guard lock(log_.mutex_);
  const auto offset = static_cast<off_t>(log_.block_count_ * kBlockBytes);
  // Allocating first turns a full disk into an error instead of SIGBUS.
  errno = posix_fallocate(log_.file_.get_number(), offset, kBlockBytes);
  if (errno != 0) return false;
  void* block = mmap(nullptr, kBlockBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                     log_.file_.get_number(), offset);
  if (block == MAP_FAILED) return false;
  ++log_.block_count_;
  unmap_block();
  block_ = static_cast<std::uint64_t*>(block);
  entry_index_ = 0;
  return true;
}

void ExecutionLog::Writer::unmap_block() {
  if (block_ != nullptr) munmap(block_, kBlockBytes);
}

}  // namespace ledger
