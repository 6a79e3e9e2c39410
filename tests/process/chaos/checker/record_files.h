#pragma once

#include <charconv>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

namespace chaos {

using Path = std::filesystem::path;

/// A read-only mapping of a whole file.
class MappedFile {
 public:
  enum class Access : std::uint8_t { kWhole, kSparse };

  /// Throws std::system_error.
  explicit MappedFile(const Path& path, Access access = Access::kWhole);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  std::string_view get_text() const { return text_; }

  template <class Record>
  std::span<const Record> get_records() const {
    return {reinterpret_cast<const Record*>(text_.data()), text_.size() / sizeof(Record)};
  }

 private:
  std::string_view text_;
};

/// Reads a CSV file without quoting. A killed writer may leave an empty file or a last row without a line
/// feed; both are ignored. Members throw std::runtime_error.
class CsvReader {
 public:
  CsvReader(const Path& path, std::string_view expected_header);

  /// Returns false at the end of the file.
  bool read_row();
  std::string_view read_field();

  template <class Integer>
  Integer read_integer() {
    const std::string_view field = read_field();
    Integer value{};
    const auto result = std::from_chars(field.begin(), field.end(), value);
    if (result.ec != std::errc() || result.ptr != field.end()) reject_field(field, "an integer");
    return value;
  }

  [[noreturn]] void reject_field(std::string_view field, std::string_view expected) const;

 private:
  Path path_;
  MappedFile file_;
  std::string_view remaining_text_;
  std::string_view remaining_row_;
  std::size_t line_number_ = 0;
};

}  // namespace chaos
