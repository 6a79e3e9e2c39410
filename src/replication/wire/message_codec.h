#pragma once

// Encodes a message as its fields in the order of tie_fields. Integers are little-endian. A list, a text and
// a payload follow their size, which has 4 bytes.

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "crpc/address.h"
#include "crpc/types.h"
#include "replication/wire/tail_field.h"

namespace crpc::replication::detail {

/// The first parameter of tie_fields. It makes the overloads of this namespace visible for any message type.
struct FieldOrder {};

inline auto tie_fields(FieldOrder, Address& value) { return std::tie(value.ip, value.port); }

template <class Value>
concept PlainField = std::is_integral_v<Value> || std::is_enum_v<Value>;

/// Without an output it only counts the bytes.
class MessageWriter {
 public:
  explicit MessageWriter(std::byte* output) : output_(output) {}
  std::size_t get_size() const { return size_; }

  template <PlainField Value>
  void write_field(const Value& value) {
    write_bytes(std::as_bytes(std::span(&value, 1)));
  }
  template <PlainField Value, std::size_t kSize>
  void write_field(const std::array<Value, kSize>& values) {
    write_bytes(std::as_bytes(std::span(values)));
  }
  void write_field(const ByteView& bytes) {
    write_field(static_cast<std::uint32_t>(bytes.size()));
    write_bytes(bytes);
  }
  void write_field(const std::string& text) { write_field(crpc::as_bytes(text)); }
  template <class Element>
  void write_field(const std::vector<Element>& elements) {
    write_field(static_cast<std::uint32_t>(elements.size()));
    for (const Element& element : elements) write_field(element);
  }
  template <class Value>
  void write_field(const std::optional<Value>& value) {
    write_field(value.has_value());
    if (value) write_field(*value);
  }
  template <class Value>
  void write_field(const TailField<Value>& value) {
    value ? write_field(*value) : write_field(Value{});
  }
  template <class Record>
  requires std::is_class_v<Record>
  void write_field(const Record& record) {
    std::apply([this](const auto&... fields) { (this->write_field(fields), ...); },
               tie_fields(FieldOrder(), const_cast<Record&>(record)));
  }

 private:
  void write_bytes(ByteView bytes) {
    if (output_ != nullptr) std::ranges::copy(bytes, output_ + size_);
    size_ += bytes.size();
  }

  std::byte* output_;
  std::size_t size_ = 0;
};

class MessageReader {
 public:
  explicit MessageReader(ByteView input) : input_(input) {}
  bool is_truncated() const { return is_truncated_; }

  template <PlainField Value>
  void read_field(Value& value) {
    read_bytes(std::as_writable_bytes(std::span(&value, 1)));
  }
  void read_field(bool& value) { value = read_value<std::uint8_t>() != 0; }
  template <PlainField Value, std::size_t kSize>
  void read_field(std::array<Value, kSize>& values) {
    read_bytes(std::as_writable_bytes(std::span(values)));
  }
  void read_field(ByteView& bytes) { bytes = take_bytes(read_value<std::uint32_t>()); }
  void read_field(std::string& text) { text = as_text(read_value<ByteView>()); }
  template <class Element>
  void read_field(std::vector<Element>& elements) {
    for (auto count = read_value<std::uint32_t>(); count > 0 && !is_truncated_; --count)
      read_field(elements.emplace_back());
  }
  template <class Value>
  void read_field(std::optional<Value>& value) {
    value = read_value<bool>() ? std::optional(read_value<Value>()) : std::nullopt;
  }
  template <class Value>
  void read_field(TailField<Value>& value) {
    value = input_.empty() ? TailField<Value>() : TailField<Value>(read_value<Value>());
  }
  template <class Record>
  requires std::is_class_v<Record>
  void read_field(Record& record) {
    std::apply([this](auto&... fields) { (this->read_field(fields), ...); },
               tie_fields(FieldOrder(), record));
  }

 private:
  template <class Value>
  Value read_value() {
    Value value{};
    read_field(value);
    return value;
  }
  ByteView take_bytes(std::size_t size) {
    is_truncated_ |= size > input_.size();
    return is_truncated_ ? ByteView{} : std::exchange(input_, input_.subspan(size)).first(size);
  }
  void read_bytes(std::span<std::byte> output) {
    std::ranges::copy(take_bytes(output.size()), output.begin());
  }

  ByteView input_;
  bool is_truncated_ = false;
};

}  // namespace crpc::replication::detail
