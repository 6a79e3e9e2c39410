#include "journal.h"

#include <crpc/crpc.h>
#include <fcntl.h>
#include <google/protobuf/text_format.h>
#include <sys/file.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <filesystem>
#include <fstream>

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

}  // namespace

Journal::Journal(std::string path) : path_(std::move(path)), file_(std::fopen(path_.c_str(), "ae"), fclose) {
  check_success(file_ != nullptr, "open");
  const int descriptor = fileno(file_.get());
  check_success(flock(descriptor, LOCK_EX | LOCK_NB) == 0, "lock");
  check_success(ftruncate(descriptor, static_cast<off_t>(read_entries())) == 0, "truncate");
  // The previous process may have ended before its last fsync, and the file's name may not be on disk yet.
  const int directory = open(std::filesystem::absolute(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  const bool is_durable = fsync(descriptor) == 0 && fsync(directory) == 0;
  close(directory);
  check_success(is_durable, "synchronize");
}

std::size_t Journal::read_entries() {
  std::ifstream input(path_);
  check_success(input.is_open(), "read");
  std::size_t valid_bytes = 0;
  // A line without its newline sets eof.
  for (std::string line; std::getline(input, line) && !input.eof(); valid_bytes += line.size() + 1) {
    const std::string text = line.substr(line.find(' ') + 1);
    const bool is_intact = line == prepend_checksum(text);
    if (!is_intact && input.peek() == EOF) break;
    if (!is_intact || !google::protobuf::TextFormat::ParseFromString(text, &entries_.emplace_back()))
      throw crpc::Error("the journal " + path_ + " is corrupt at byte " + std::to_string(valid_bytes));
  }
  check_success(!input.bad(), "read");
  return valid_bytes;
}

std::uint32_t Journal::get_last_checksum() const {
  return entries_.empty() ? 0 : compute_checksum(format_entry(entries_.back()));
}

void Journal::append_entry(const JournalEntry& entry) {
  if (has_failed_) throw crpc::Error("an earlier write to the journal " + path_ + " failed");
  has_failed_ = std::fprintf(file_.get(), "%s\n", prepend_checksum(format_entry(entry)).c_str()) < 0 ||
                std::fflush(file_.get()) != 0 || fdatasync(fileno(file_.get())) != 0;
  check_success(!has_failed_, "write");
  entries_.push_back(entry);
}

void Journal::check_success(bool is_ok, const std::string& operation) const {
  if (is_ok) return;
  const std::string cause = std::system_category().message(errno);
  throw crpc::Error("cannot " + operation + " the journal " + path_ + ": " + cause);
}

}  // namespace payments
