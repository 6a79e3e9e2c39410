#pragma once

#include <cstddef>
#include <iterator>
#include <optional>
#include <string>
#include <string_view>

#include "crpc/types.h"

namespace crpc {

/// The limit for the metadata of one call. Each entry takes 3 bytes plus its key and value.
inline constexpr std::size_t kMaxMetadataBytes = 1024;

struct MetadataEntry {
  std::string_view key;
  std::string_view value;
};

/// A view of encoded metadata. An entry is the key's size (1 byte), the value's size (2 bytes,
/// little-endian), the key and the value. Iteration ends at a truncated entry, so any bytes are safe to read.
class MetadataView {
 public:
  class Iterator {
   public:
    using value_type = MetadataEntry;
    using difference_type = std::ptrdiff_t;

    explicit Iterator(ByteView bytes = {}) : remaining_text_(as_text(bytes)) { ++*this; }
    MetadataEntry operator*() const { return entry_; }
    Iterator& operator++();
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t /*end*/) const { return entry_.key.empty(); }

   private:
    std::string_view remaining_text_;
    MetadataEntry entry_;
  };

  MetadataView() = default;
  /// Throws Error if `bytes` exceeds kMaxMetadataBytes.
  explicit MetadataView(ByteView bytes);

  /// Returns the value of `key`, which is case-sensitive.
  std::optional<std::string_view> find(std::string_view key) const;
  Iterator begin() const { return Iterator(bytes_); }
  std::default_sentinel_t end() const { return {}; }
  bool empty() const { return bytes_.empty(); }
  ByteView get_bytes() const { return bytes_; }

 private:
  ByteView bytes_;
};

/// Key-value pairs that accompany a request, such as a trace context. See CallOptions::metadata.
class Metadata {
 public:
  Metadata() = default;
  explicit Metadata(MetadataView view);

  /// Adds or replaces an entry. `key` has 1 to 255 bytes, and `value` any bytes. Throws Error, and changes
  /// nothing, for another key size or if the result would exceed kMaxMetadataBytes.
  void set(std::string_view key, std::string_view value);
  std::optional<std::string_view> find(std::string_view key) const { return MetadataView(*this).find(key); }
  ByteView get_bytes() const { return as_bytes(text_); }

  /// The view is valid until this object is modified, moved or destroyed.
  operator MetadataView() const& { return MetadataView(get_bytes()); }  // NOLINT(google-explicit-constructor)
  operator MetadataView() const&& = delete;  // The view would dangle: store the Metadata in a variable.

 private:
  std::string text_;
};

}  // namespace crpc
