#include "crpc/fault_options.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <string>

#include "transport/text_parsing.h"

namespace crpc {
namespace {

using Microseconds = std::chrono::duration<double, std::micro>;

constexpr double kMaxDelayMicroseconds = 86400e6;
constexpr double kMaxBurstLength = 1e9;

/// One member of FaultOptions: `number`, or `duration` in microseconds.
struct FaultField {
  std::string_view name;
  double minimum;
  double maximum;
  double FaultOptions::*number = nullptr;
  Duration FaultOptions::*duration = nullptr;

  void validate_value(double value) const {
    if (value >= minimum && value <= maximum) return;
    throw Error(
        fmt::format("fault option {} is {}; it must be from {} to {}", name, value, minimum, maximum));
  }

  double get_value(const FaultOptions& options) const {
    return number != nullptr ? options.*number : Microseconds(options.*duration).count();
  }

  void set_value(FaultOptions& options, double value) const {
    validate_value(value);
    if (number != nullptr) {
      options.*number = value;
    } else {
      options.*duration = std::chrono::round<Duration>(Microseconds(value));
    }
  }
};

constexpr std::array<FaultField, 9> kFields{{
    {"loss", 0, 1, &FaultOptions::loss},
    {"burst", 1, kMaxBurstLength, &FaultOptions::burst_length},
    {"duplicate", 0, 1, &FaultOptions::duplicate},
    {"corrupt", 0, 1, &FaultOptions::corrupt},
    {"reorder", 0, 1, &FaultOptions::reorder},
    {"reorder-us", 0, kMaxDelayMicroseconds, nullptr, &FaultOptions::reorder_delay},
    {"delay-us", 0, kMaxDelayMicroseconds, nullptr, &FaultOptions::delay},
    {"jitter-us", 0, kMaxDelayMicroseconds, nullptr, &FaultOptions::jitter},
    {"loss-period-us", 0, kMaxDelayMicroseconds, nullptr, &FaultOptions::loss_period},
}};

std::size_t find_field_index(std::string_view name) {
  const auto matches_letter = [](unsigned char given, char known) { return std::tolower(given) == known; };
  std::array<std::string_view, kFields.size()> known_names;
  for (std::size_t index = 0; index < kFields.size(); ++index) {
    const std::string_view known = known_names[index] = kFields[index].name;
    if (std::equal(name.begin(), name.end(), known.begin(), known.end(), matches_letter)) return index;
  }
  throw Error(
      fmt::format("unknown fault option \"{}\"; the options are {}", name, fmt::join(known_names, ", ")));
}

}  // namespace

FaultOptions FaultOptions::parse(std::string_view text) {
  FaultOptions options;
  std::array<bool, kFields.size()> is_set{};
  while (!text.empty()) {
    const std::size_t item_size = std::min(text.find(','), text.size());
    const std::string_view item = detail::strip_whitespace(text.substr(0, item_size));
    text.remove_prefix(std::min(item_size + 1, text.size()));
    if (item.empty()) continue;

    const std::size_t separator = item.find('=');
    if (separator == std::string_view::npos) {
      throw Error(
          fmt::format("fault option \"{}\" has no value; expected NAME=VALUE, such as loss=0.01", item));
    }
    const std::size_t index = find_field_index(detail::strip_whitespace(item.substr(0, separator)));
    const FaultField& field = kFields[index];
    if (is_set[index]) throw Error(fmt::format("fault option {} is given twice", field.name));
    is_set[index] = true;

    const std::string_view value_text = detail::strip_whitespace(item.substr(separator + 1));
    const auto value = detail::parse_number<double>(value_text);
    if (!value)
      throw Error(fmt::format("fault option {} is \"{}\", which is not a number", field.name, value_text));
    field.set_value(options, *value);
  }
  return options;
}

bool FaultOptions::is_enabled() const {
  return loss > 0 || duplicate > 0 || corrupt > 0 || reorder > 0 || delay > Duration{} || jitter > Duration{};
}

void validate_options(const FaultOptions& options) {
  for (const FaultField& field : kFields) field.validate_value(field.get_value(options));
}

}  // namespace crpc
