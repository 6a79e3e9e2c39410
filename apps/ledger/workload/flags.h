#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <string>

#include "workload/load_options.h"

namespace ledger {

/// Like CLI::Range, but it also rejects NaN and stays out of the help text.
CLI::Validator make_range_validator(double minimum, double maximum);

template <class Number>
CLI::Option* add_number_flag(CLI::App& app, const std::string& name, Number& value, double minimum,
                             double maximum, const std::string& description) {
  return app.add_option(name, value, description)
      ->check(make_range_validator(minimum, maximum))
      ->capture_default_str();
}

/// Adds a flag whose value, like `minimum` and `maximum`, counts units of `Period` seconds.
template <class Period>
CLI::Option* add_duration_flag(CLI::App& app, const std::string& name, crpc::Duration& value, double minimum,
                               double maximum, const std::string& description) {
  using Units = std::chrono::duration<double, Period>;
  const auto store_value = [&value](double count) {
    value = std::chrono::round<crpc::Duration>(Units(count));
  };
  return app.add_option_function<double>(name, store_value, description)
      ->check(make_range_validator(minimum, maximum))
      ->default_str(fmt::to_string(Units(value).count()));
}

/// Adds a flag whose text `parse` converts, or rejects by throwing crpc::Error.
template <class Value>
CLI::Option* add_parsed_flag(CLI::App& app, const std::string& name, Value& value,
                             Value (*parse)(std::string_view), const std::string& description) {
  const auto store_value = [name, &value, parse](const std::string& text) {
    try {
      value = parse(text);
    } catch (const crpc::Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return app.add_option_function<std::string>(name, store_value, description);
}

template <class Enum>
CLI::Option* add_enum_flag(CLI::App& app, const std::string& name, Enum& value,
                           const std::map<std::string, Enum>& choices, const std::string& description) {
  const auto store_value = [&value, choices](const std::string& text) { value = choices.at(text); };
  return app.add_option_function<std::string>(name, store_value, description)
      ->transform(CLI::IsMember(choices, CLI::ignore_case));
}

CLI::Option* add_size_flag(CLI::App& app, const std::string& name, SizeRange& value,
                           const std::string& description);
void add_account_count_flag(CLI::App& app, std::uint32_t& account_count);

void add_process_flags(CLI::App& app, ProcessOptions& options);
/// Adds a flag for every member of `options`, those of ProcessOptions included.
void add_load_flags(CLI::App& app, LoadOptions& options);

}  // namespace ledger
