#include "crpc/metadata.h"

#include <fmt/format.h>

namespace crpc {
namespace {

constexpr std::size_t kEntryHeaderBytes = 3;
constexpr std::size_t kMaxKeyBytes = 255;

void check_metadata_size(std::size_t size) {
  if (size > kMaxMetadataBytes)
    throw Error(fmt::format("the metadata has {} bytes, but the limit is {}", size, kMaxMetadataBytes));
}

void append_entry(std::string& text, const MetadataEntry& entry) {
  text += {static_cast<char>(entry.key.size()), static_cast<char>(entry.value.size()),
           static_cast<char>(entry.value.size() >> 8)};
  text.append(entry.key).append(entry.value);
}

}  // namespace

MetadataView::Iterator& MetadataView::Iterator::operator++() {
  entry_ = {};
  if (remaining_text_.size() < kEntryHeaderBytes) return *this;
  const ByteView header = as_bytes(remaining_text_);
  const auto key_size = static_cast<std::size_t>(header[0]);
  const auto value_size = static_cast<std::size_t>(header[1]) | static_cast<std::size_t>(header[2]) << 8;
  const std::string_view text = remaining_text_.substr(kEntryHeaderBytes);
  if (key_size + value_size > text.size()) return *this;
  entry_ = {text.substr(0, key_size), text.substr(key_size, value_size)};
  remaining_text_ = text.substr(key_size + value_size);
  return *this;
}

MetadataView::MetadataView(ByteView bytes) : bytes_(bytes) { check_metadata_size(bytes.size()); }

std::optional<std::string_view> MetadataView::find(std::string_view key) const {
  for (const MetadataEntry entry : *this) {
    if (entry.key == key) return entry.value;
  }
  return std::nullopt;
}

Metadata::Metadata(MetadataView view) {
  for (const MetadataEntry entry : view) append_entry(text_, entry);
}

void Metadata::set(std::string_view key, std::string_view value) {
  if (key.empty() || key.size() > kMaxKeyBytes)
    throw Error(fmt::format("the metadata key has {} bytes; expected 1 to {}", key.size(), kMaxKeyBytes));
  std::string text;  // `key` and `value` may refer to text_.
  for (const MetadataEntry entry : MetadataView(get_bytes())) {
    if (entry.key != key) append_entry(text, entry);
  }
  const std::size_t size = text.size() + kEntryHeaderBytes + key.size() + value.size();
  check_metadata_size(size);
  text.reserve(size);
  append_entry(text, {key, value});
  text_ = std::move(text);
}

}  // namespace crpc
