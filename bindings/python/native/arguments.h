#pragma once

// Converts Python arguments, with errors that name the parameter. The automatic conversions of pybind11 would
// instead print every argument, including the request or a key.

#include <pybind11/pybind11.h>

#include <concepts>
#include <limits>
#include <string>
#include <string_view>

#include "crpc/metadata.h"
#include "crpc/method_id.h"
#include "crpc/types.h"

namespace crpc::python {

namespace py = pybind11;

bool convert_boolean(py::handle value, std::string_view name);
std::uint64_t convert_integer(py::handle value, std::string_view name, std::uint64_t maximum);

/// Leaves `option` at its default if `value` is None. Throws Error for a value out of range, as the library's
/// own check of the option does.
template <std::unsigned_integral Integer>
void set_integer_option(Integer& option, py::handle value, std::string_view name) {
  try {
    if (!value.is_none()) option = convert_integer(value, name, std::numeric_limits<Integer>::max());
  } catch (const py::value_error& error) {
    throw Error(error.what());
  }
}

/// `expected_type` describes the parameter in an error message.
double convert_number(py::handle value, std::string_view name, std::string_view expected_type = "a number");
/// Converts a number of seconds. Infinity becomes Duration::max().
Duration convert_duration(py::handle value, std::string_view name);

/// Leaves `option` at its default if `value` is None.
void set_duration_option(auto& option, py::handle value, std::string_view name) {
  if (!value.is_none()) option = convert_duration(value, name);
}

/// Converts a value of time.monotonic().
TimePoint convert_deadline(py::handle value);
/// Converts a str to UTF-8.
std::string convert_text(py::handle value, std::string_view name);
/// Converts a str, bytes or os.PathLike.
std::string convert_path(py::handle value);
/// Converts a method id, or a full name such as "bank.Shard/Debit".
MethodId convert_method(py::handle value);
/// Converts a mapping from str to str or bytes.
Metadata convert_metadata(py::handle mapping);

/// Decodes UTF-8, with an escape sequence for each invalid byte.
py::str decode_text(std::string_view text);

/// The contents of a bytes-like object, which cannot be resized while this object lives.
class BytesArgument {
 public:
  BytesArgument(py::handle value, std::string_view name);
  BytesArgument(const BytesArgument&) = delete;
  BytesArgument& operator=(const BytesArgument&) = delete;
  ~BytesArgument() { PyBuffer_Release(&buffer_); }

  ByteView get_view() const {
    return {static_cast<const std::byte*>(buffer_.buf), static_cast<std::size_t>(buffer_.len)};
  }

 private:
  Py_buffer buffer_{};
};

}  // namespace crpc::python
