#include "journal.h"

#include <crpc/types.h>
#include <fmt/format.h>
#include <google/protobuf/text_format.h>
#include <sys/file.h>

#include <boost/crc.hpp>
#include <fstream>

namespace payments {
namespace {

std::string format_entry(const JournalEntry& entry) {
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  std::string text;
  printer.PrintToString(entry, &text);
  return text;
}

std::uint32_t compute_checksum(const std::string& text) {
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
}

std::string remove_checksum(const std::string& line) { return line.substr(line.find(' ') + 1); }

bool is_intact(const std::string& line) {
  return line == fmt::format("{} {}", compute_checksum(remove_checksum(line)), remove_checksum(line));
}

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

std::string read_unused_file(const std::string& path) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "re"), fclose);
  if (!file) throw fmt::system_error(errno, "cannot open the journal {}", path);
  if (flock(fileno(file.get()), LOCK_SH | LOCK_NB) != 0)
    throw fmt::system_error(errno, "cannot lock the journal {}; stop its shard first", path);
  std::ifstream input(path);
  return {std::istreambuf_iterator<char>(input), {}};
}

}  // namespace

bool has_checksum(JournalEntry entry, std::uint32_t checksum) {
  std::vector steps{entry.step()};
  if (entry.step() == JournalEntry::PROMOTION || entry.step() == JournalEntry::NO_STEP)
    steps = {JournalEntry::PROMOTION, JournalEntry::NO_STEP};
  for (const JournalEntry::Step step : steps) {
    entry.set_step(step);
    for (const bool is_replica : {false, true}) {
      entry.set_is_replica(is_replica);
      if (compute_checksum(format_entry(entry)) == checksum) return true;
    }
  }
  return false;
}

std::vector<JournalEntry> read_journal(const std::string& path) {
  std::string text = read_unused_file(path);
  std::vector<JournalEntry> entries;
  std::size_t offset = 0;
  const auto make_error = [&](std::string_view cause) {
    return crpc::Error(fmt::format("the journal {} is corrupt at byte {}: {}", path, offset, cause));
  };
  for (std::size_t end = 0; (end = text.find('\n', offset)) != std::string::npos; offset = end + 1) {
    std::string line = text.substr(offset, end - offset);
    if (line.ends_with('\r')) line.pop_back();
    if (line.empty()) continue;
    if (!is_intact(line)) break;
    JournalEntry entry;
    if (!google::protobuf::TextFormat::ParseFromString(remove_checksum(line), &entry))
      throw make_error("the entry is of an unknown format");
    if (entries.empty() ? entry.previous_checksum() != 0
                        : !has_checksum(entries.back(), entry.previous_checksum()))
      throw make_error("the entry does not follow the previous line");
    entries.push_back(std::move(entry));
  }
  if (!is_torn_write(text.substr(offset))) throw make_error("the checksum does not match");
  return entries;
}

}  // namespace payments
