#pragma once

#include <cstdio>
#include <memory>
#include <string>
#include <vector>

#include "payments.pb.h"

namespace payments {

/// Returns `entry` without what a standby's copy changes in it.
JournalEntry normalize_entry(JournalEntry entry);

/// A write-ahead log, which stands in for a database. Each line holds a CRC-32 and one entry. Not
/// thread-safe.
class Journal {
 public:
  /// Opens or creates the file, and removes a torn last line. Throws crpc::Error if any other damage is found
  /// or another process uses the file.
  explicit Journal(std::string path);

  const std::vector<JournalEntry>& get_entries() const { return entries_; }
  std::uint32_t get_last_checksum() const;
  /// Identifies the first `entry_count` entries. A standby's copy of them gives the same receipt.
  Receipt make_receipt(std::size_t entry_count) const;
  bool contains_receipt(const Receipt& receipt) const;
  /// Sets `previous_checksum` unless `entry` is a replica, and returns once it is on disk. After a failed
  /// write, this and every later call throw crpc::Error.
  void append_entry(JournalEntry entry);
  /// Throws crpc::Error if a write has failed, or the file was deleted, replaced or resized while open.
  void check_file() const;

 private:
  /// Sets `entries_` and `size_bytes_`.
  void read_entries();
  /// Throws crpc::Error with errno unless `is_ok`.
  void check_success(bool is_ok, const std::string& operation) const;

  std::string path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  std::vector<JournalEntry> entries_;
  std::size_t size_bytes_ = 0;
  bool has_failed_ = false;
};

}  // namespace payments
