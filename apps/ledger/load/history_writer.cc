#include "load/history_writer.h"

#include <fcntl.h>
#include <fmt/compile.h>
#include <zlib.h>

namespace ledger {

/// Small enough that a write delays the thread's calls by some tens of microseconds only.
constexpr std::size_t kFlushBytes = std::size_t{32} << 10;

HistoryFile::HistoryFile(const std::string& path, bool has_details)
    : has_details_(has_details),
      error_message_(fmt::format("cannot write '{}'", path)),
      file_(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), error_message_) {
  append_rows("call_id,status,execution,issued_ns,finished_ns");
  append_rows(has_details ? ",server_index,response_crc,account,operation,amount,outcome,balance\n" : "\n");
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

void HistoryWriter::write_row(const HistoryRow& row) {
  fmt::format_to(fmt::appender(buffer_), FMT_COMPILE("{},{},{},{},{}"), row.request.call_id, row.status,
                 to_string(row.execution), row.issue_time.time_since_epoch().count(),
                 row.finish_time.time_since_epoch().count());
  if (file_->has_details()) write_details(row);
  buffer_.push_back('\n');
  if (buffer_.size() >= kFlushBytes) flush_rows();
}

void HistoryWriter::write_details(const HistoryRow& row) {
  constexpr std::array<std::string_view, 3> kOperationNames{"debit", "lookup", "credit"};
  constexpr std::array<std::string_view, 3> kOutcomeNames{"applied", "insufficient_funds", "unknown_account"};
  fmt::format_to(fmt::appender(buffer_), FMT_COMPILE(",{},{},{},{},{},"), row.server_index,
                 crc32_z(0, reinterpret_cast<const Bytef*>(row.response.data()), row.response.size()),
                 row.request.account, kOperationNames[static_cast<std::size_t>(row.request.operation)],
                 row.request.amount);
  if (row.status != "ok") return buffer_.push_back(',');
  const auto response = load_value<Response>(row.response);
  fmt::format_to(fmt::appender(buffer_), FMT_COMPILE("{},{}"),
                 kOutcomeNames[static_cast<std::size_t>(response.outcome)], response.balance);
}

void HistoryWriter::flush_rows() {
  if (is_enabled()) file_->append_rows({buffer_.data(), buffer_.size()});
  buffer_.clear();
}

}  // namespace ledger
