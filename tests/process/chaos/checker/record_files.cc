#include "checker/record_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

namespace chaos {

MappedFile::MappedFile(const Path& path, Access access) {
  const std::size_t size = std::filesystem::file_size(path);
  if (size == 0) return;
  const int descriptor = open(path.c_str(), O_RDONLY);
  if (descriptor < 0) throw fmt::system_error(errno, "cannot open '{}'", path.string());
  const int flags = MAP_PRIVATE | (access == Access::kWhole ? MAP_POPULATE : 0);
  const void* data = mmap(nullptr, size, PROT_READ, flags, descriptor, 0);
  close(descriptor);
  if (data == MAP_FAILED) throw fmt::system_error(errno, "cannot map '{}'", path.string());
  text_ = {static_cast<const char*>(data), size};
}

MappedFile::~MappedFile() {
  if (!text_.empty()) munmap(const_cast<char*>(text_.data()), text_.size());
}

CsvReader::CsvReader(const Path& path, std::string_view expected_header)
    : path_(path), file_(path), remaining_text_(file_.get_text()) {
  if (read_row() && remaining_row_ != expected_header) reject_field(remaining_row_, expected_header);
}

bool CsvReader::read_row() {
  const std::size_t size = remaining_text_.find('\n');
  if (size == std::string_view::npos) return false;
  remaining_row_ = remaining_text_.substr(0, size);
  remaining_text_.remove_prefix(size + 1);
  ++line_number_;
  return true;
}

std::string_view CsvReader::read_field() {
  const std::string_view field = remaining_row_.substr(0, remaining_row_.find(','));
  remaining_row_.remove_prefix(std::min(field.size() + 1, remaining_row_.size()));
  return field;
}

void CsvReader::reject_field(std::string_view field, std::string_view expected) const {
  throw std::runtime_error(
      fmt::format("{}:{}: found '{}'; expected {}", path_.string(), line_number_, field, expected));
}

}  // namespace chaos
