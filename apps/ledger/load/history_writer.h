#pragma once

#include <mutex>
#include <string>

#include "common/descriptor.h"
#include "crpc/status.h"
#include "crpc/types.h"
#include "workload/message.h"

namespace ledger {

struct HistoryRow {
  Request request;
  std::string_view status;
  crpc::Execution execution;
  crpc::TimePoint issue_time;
  crpc::TimePoint finish_time;
  std::uint32_t server_index;
  crpc::ByteView response;
};

/// A CSV file of call outcomes that several threads append to.
class HistoryFile {
 public:
  /// Creates or truncates the file and writes the header. Throws std::system_error.
  HistoryFile(const std::string& path, bool has_details);

  /// Returns whether rows have the columns of --history-details.
  bool has_details() const { return has_details_; }

  /// Does not throw, because it runs inside completion callbacks.
  void append_rows(std::string_view rows);
  /// Throws std::system_error if a write has failed.
  void check_writes() const;

 private:
  bool has_details_;
  std::string error_message_;
  Descriptor file_;
  std::mutex mutex_;
  int error_number_ = 0;
};

/// One thread's buffer for a HistoryFile. It writes whole rows only.
class HistoryWriter {
 public:
  /// A null `file` disables the writer.
  explicit HistoryWriter(HistoryFile* file) : file_(file) {}

  bool is_enabled() const { return file_ != nullptr; }
  void write_row(const HistoryRow& row);
  void flush_rows();

 private:
  void write_details(const HistoryRow& row);

  HistoryFile* file_;
  fmt::memory_buffer buffer_;
};

}  // namespace ledger
