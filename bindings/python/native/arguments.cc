#include "arguments.h"

#include <fmt/format.h>

#include <cmath>

#include "common/deadline_check.h"

namespace crpc::python {
namespace {

[[noreturn]] void throw_type_error(py::handle value, std::string_view name, std::string_view expected_type) {
  throw py::type_error(
      fmt::format("{} must be {}, not {}", name, expected_type, Py_TYPE(value.ptr())->tp_name));
}

/// Takes the result of a function of the Python API that returns a new reference or sets an exception.
template <class Object>
Object take_reference(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<Object>(object);
}

}  // namespace

bool convert_boolean(py::handle value, std::string_view name) {
  if (!PyBool_Check(value.ptr())) throw_type_error(value, name, "a bool");
  return value.ptr() == Py_True;
}

std::uint64_t convert_integer(py::handle value, std::string_view name, std::uint64_t maximum) {
  if (!PyIndex_Check(value.ptr())) throw_type_error(value, name, "an integer");
  const auto integer = take_reference<py::int_>(PyNumber_Index(value.ptr()));
  if (integer < py::int_(0) || integer > py::int_(maximum)) {
    throw py::value_error(
        fmt::format("{} is {}, but must be from 0 to {}", name, std::string(py::repr(integer)), maximum));
  }
  return integer.cast<std::uint64_t>();
}

double convert_number(py::handle value, std::string_view name, std::string_view expected_type) {
  if (!PyNumber_Check(value.ptr())) throw_type_error(value, name, expected_type);
  const double number = take_reference<py::float_>(PyNumber_Float(value.ptr()));
  if (std::isnan(number))
    throw py::value_error(fmt::format("{} is NaN, but must be {}", name, expected_type));
  return number;
}

Duration convert_duration(py::handle value, std::string_view name) {
  return SaturatingDuration(
      std::chrono::duration<double>(convert_number(value, name, "a number of seconds")));
}

TimePoint convert_deadline(py::handle value) {
  const std::chrono::duration<double> time(convert_number(value, "deadline", "a number of seconds"));
  const TimePoint deadline{SaturatingDuration(time)};
  // The wall clock in milliseconds or nanoseconds saturates too, but stays below this until the year 2116.
  constexpr double kMinUnlimitedDeadline = 0x1p62;
  const bool has_wrong_unit = deadline == TimePoint::max() && time.count() < kMinUnlimitedDeadline;
  if (has_wrong_unit || bindings::is_wall_clock_time(deadline)) {
    throw py::value_error(
        fmt::format("deadline is {}, more than {} years from now; it must be based on time.monotonic()",
                    std::string(py::repr(value)), bindings::kMaxDeadlineDistance.count()));
  }
  return deadline;
}

std::string convert_text(py::handle value, std::string_view name) {
  if (!PyUnicode_Check(value.ptr())) throw_type_error(value, name, "a str");
  return py::reinterpret_borrow<py::str>(value);
}

std::string convert_path(py::handle value) {
  PyObject* path = nullptr;
  PyUnicode_FSConverter(value.ptr(), &path);
  return take_reference<py::bytes>(path);
}

MethodId convert_method(py::handle value) {
  if (PyUnicode_Check(value.ptr())) {
    const std::string full_name = convert_text(value, "method");
    if (full_name.find('/') != std::string::npos) return derive_method_id(full_name);
    throw_type_error(value, "method", "an integer or a name such as 'package.Service/Method'");
  }
  return static_cast<MethodId>(convert_integer(value, "method", std::numeric_limits<MethodId>::max()));
}

Metadata convert_metadata(py::handle mapping) {
  if (!py::hasattr(mapping, "keys")) throw_type_error(mapping, "metadata", "a mapping");
  Metadata metadata;
  for (const auto& [key, value] : py::dict(py::reinterpret_borrow<py::object>(mapping))) {
    const std::string key_text = convert_text(key, "a metadata key");
    if (PyUnicode_Check(value.ptr())) {
      metadata.set(key_text, convert_text(value, key_text));
    } else if (PyBytes_Check(value.ptr())) {
      metadata.set(key_text, std::string_view(py::reinterpret_borrow<py::bytes>(value)));
    } else {
      throw_type_error(value, fmt::format("metadata[{}]", std::string(py::repr(key))), "a str or bytes");
    }
  }
  return metadata;
}

py::str decode_text(std::string_view text) {
  return take_reference<py::str>(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "backslashreplace"));
}

BytesArgument::BytesArgument(py::handle value, std::string_view name) {
  if (!PyObject_CheckBuffer(value.ptr())) throw_type_error(value, name, "a bytes-like object");
  if (PyObject_GetBuffer(value.ptr(), &buffer_, PyBUF_SIMPLE) != 0) throw py::error_already_set();
}

}  // namespace crpc::python
