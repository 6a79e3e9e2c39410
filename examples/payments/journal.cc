#include "journal.h"

#include <crpc/crpc.h>
#include <fcntl.h>
#include <google/protobuf/text_format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <filesystem>
#include <fstream>
#include <utility>

#include "log.h"

namespace payments {
namespace {

std::string format_entry(const JournalEntry& entry) {
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetHideUnknownFields(true);  // A newer caller may send them, and they would not parse.
  std::string text;
  printer.PrintToString(entry, &text);
  return text;
}

std::uint32_t compute_checksum(const std::string& text) {
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
}

std::string prepend_checksum(const std::string& text) {
  return std::to_string(compute_checksum(text)) + ' ' + text;
}

std::string remove_checksum(const std::string& line) { return line.substr(line.find(' ') + 1); }

bool is_intact(const std::string& line) { return line == prepend_checksum(remove_checksum(line)); }

/// Returns whether one interrupted write can have left `tail`: it is cut short, or has sectors of zeros.
/// Other damage is to an entry that was complete, and so may have been confirmed.
bool is_torn_write(const std::string& tail) {
  constexpr std::size_t kMaxLineBytes = 256;
  if (tail.size() > kMaxLineBytes) return false;
  for (std::size_t size = 1; size < tail.size(); ++size) {
    if (is_intact(tail.substr(0, size))) return tail.substr(size) == std::string(1, '\0');
  }
  const std::size_t newline_index = tail.find('\n');
  return newline_index == std::string::npos ||
         (newline_index == tail.size() - 1 && tail.find('\0') != std::string::npos);
}

/// Returns whether `entry` was written after `previous_entry`, in any of the forms that a copy can have.
bool is_successor(const JournalEntry& entry, JournalEntry previous_entry) {
  previous_entry = normalize_entry(previous_entry);
  std::vector steps{previous_entry.step()};
  if (previous_entry.step() == JournalEntry::PROMOTION) steps.push_back(JournalEntry::NO_STEP);
  for (const JournalEntry::Step step : steps) {
    previous_entry.set_step(step);
    for (const bool is_replica : {false, true}) {
      previous_entry.set_is_replica(is_replica);
      if (entry.previous_checksum() == compute_checksum(format_entry(previous_entry))) return true;
    }
  }
  return false;
}

}  // namespace

JournalEntry normalize_entry(JournalEntry entry) {
  entry.clear_is_replica();
  if (entry.step() == JournalEntry::NO_STEP) entry.set_step(JournalEntry::PROMOTION);
  return entry;
}

Journal::Journal(std::string path) : path_(std::move(path)), file_(std::fopen(path_.c_str(), "ae"), fclose) {
  check_success(file_ != nullptr, "open");
  const int descriptor = fileno(file_.get());
  check_success(flock(descriptor, LOCK_EX | LOCK_NB) == 0, "lock");
  std::setbuf(file_.get(), nullptr);  // Otherwise fclose would repeat a failed write.
  read_entries();
  check_success(ftruncate(descriptor, static_cast<off_t>(size_bytes_)) == 0, "truncate");
  // The previous process may have ended before its last fsync, and the file's name may not be on disk yet.
  const int directory = open(std::filesystem::absolute(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  const bool is_durable = fsync(descriptor) == 0 && fsync(directory) == 0;
  close(directory);
  check_success(is_durable, "synchronize");
}

void Journal::read_entries() {
  std::ifstream input(path_);
  check_success(input.is_open(), "read");
  // A line without its newline sets eof.
  for (std::string line; std::getline(input, line) && !input.eof() && is_intact(line);) {
    JournalEntry entry;
    if (!google::protobuf::TextFormat::ParseFromString(remove_checksum(line), &entry))
      throw crpc::Error("the journal " + path_ + " has an unknown entry at byte " +
                        std::to_string(size_bytes_));
    if (entries_.empty() ? entry.previous_checksum() != 0 : !is_successor(entry, entries_.back()))
      throw crpc::Error("the journal " + path_ + " is corrupt at byte " + std::to_string(size_bytes_) +
                        ": the entry does not follow the previous line");
    entries_.push_back(std::move(entry));
    size_bytes_ += line.size() + 1;
  }
  check_success(!input.bad(), "read");
  std::string tail(std::filesystem::file_size(path_) - size_bytes_, '\0');
  if (tail.empty()) return;
  input.clear();
  check_success(input.seekg(static_cast<off_t>(size_bytes_)).read(tail.data(), std::ssize(tail)).good(),
                "read");
  if (!is_torn_write(tail))
    throw crpc::Error("the journal " + path_ + " is corrupt at byte " + std::to_string(size_bytes_));
  log_message("removing a torn write of " + std::to_string(tail.size()) + " bytes from the journal " + path_);
}

std::uint32_t Journal::get_last_checksum() const {
  return entries_.empty() ? 0 : compute_checksum(format_entry(entries_.back()));
}

Receipt Journal::make_receipt(std::size_t entry_count) const {
  Receipt receipt;
  receipt.set_entry_count(entry_count);
  // The entry's `previous_checksum` covers the earlier ones.
  if (entry_count > 0)
    receipt.set_checksum(compute_checksum(format_entry(normalize_entry(entries_.at(entry_count - 1)))));
  return receipt;
}

bool Journal::contains_receipt(const Receipt& receipt) const {
  return receipt.entry_count() <= entries_.size() &&
         receipt.checksum() == make_receipt(receipt.entry_count()).checksum();
}

void Journal::append_entry(JournalEntry entry) {
  check_file();
  if (!entry.is_replica()) entry.set_previous_checksum(get_last_checksum());
  const std::string line = prepend_checksum(format_entry(entry)) + '\n';
  const int descriptor = fileno(file_.get());
  has_failed_ = std::fputs(line.c_str(), file_.get()) < 0 || fdatasync(descriptor) != 0;
  if (has_failed_) {
    const int write_errno = errno;
    // After a failed fdatasync the line can stay in the page cache, and look durable to the next process.
    std::ignore = ftruncate(descriptor, static_cast<off_t>(size_bytes_));
    errno = write_errno;
  }
  check_success(!has_failed_, "write");
  size_bytes_ += line.size();
  entries_.push_back(std::move(entry));
}

void Journal::check_file() const {
  if (has_failed_) throw crpc::Error("an earlier write to the journal " + path_ + " failed");
  struct stat open_file {};
  struct stat named_file {};
  check_success(fstat(fileno(file_.get()), &open_file) == 0 && stat(path_.c_str(), &named_file) == 0, "find");
  if (open_file.st_ino != named_file.st_ino || std::cmp_not_equal(open_file.st_size, size_bytes_))
    throw crpc::Error("the journal " + path_ + " was replaced or resized while it was open");
}

void Journal::check_success(bool is_ok, const std::string& operation) const {
  if (is_ok) return;
  const std::string cause = std::system_category().message(errno);
  throw crpc::Error("cannot " + operation + " the journal " + path_ + ": " + cause);
}

}  // namespace payments
