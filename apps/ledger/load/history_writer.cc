#include "load/history_writer.h"

#include <fcntl.h>
#include <fmt/compile.h>

namespace ledger {

/// Small enough that a write delays the thread's calls by some tens of microseconds only.
constexpr std::size_t kFlushBytes = std::size_t{32} << 10;

HistoryFile::HistoryFile(const std::string& path)
    : error_message_(fmt::format("cannot write '{}'", path)),
      file_(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), error_message_) {
  append_rows("call_id,status,execution,issued_ns,finished_ns\n");
  check_writes();
}

void HistoryFile::append_rows(std::string_view rows) {
  const std::lock_guard lock(mutex_);
  while (!rows.empty() && error_number_ == 0) {
    const ssize_t size = write(file_.get_number(), rows.data(), rows.size());
    if (size >= 0) {
      rows.remove_prefix(size);
    } else if (errno != EINTR) {
      error_number_ = errno;
    }
  }
}

void HistoryFile::check_writes() const {
  if (error_number_ != 0) throw fmt::system_error(error_number_, "{}", error_message_);
}

void HistoryWriter::write_row(std::uint64_t call_id, std::string_view status, crpc::Execution execution,
                              crpc::TimePoint issue_time, crpc::TimePoint finish_time) {
  fmt::format_to(fmt::appender(buffer_), FMT_COMPILE("{},{},{},{},{}\n"), call_id, status,
                 to_string(execution), issue_time.time_since_epoch().count(),
                 finish_time.time_since_epoch().count());
  if (buffer_.size() >= kFlushBytes) flush_rows();
}

void HistoryWriter::flush_rows() {
  if (is_enabled()) file_->append_rows({buffer_.data(), buffer_.size()});
  buffer_.clear();
}

}  // namespace ledger
