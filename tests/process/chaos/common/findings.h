#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace chaos {

/// The result of checks: violations by name, and counters that show what the checks covered.
struct Findings {
  static constexpr std::size_t kMaxExamples = 3;

  std::map<std::string, std::int64_t> violations;
  std::map<std::string, std::vector<std::string>> examples;
  std::map<std::string, std::int64_t> counts;
  std::map<std::string, std::int64_t> maxima;

  template <class... Arguments>
  void report_violation(const std::string& name, fmt::format_string<Arguments...> format,
                        Arguments&&... arguments) {
    ++violations[name];
    auto& texts = examples[name];
    if (texts.size() < kMaxExamples)
      texts.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void merge_from(const Findings& other) {
    for (const auto& [name, count] : other.violations) violations[name] += count;
    for (const auto& [name, count] : other.counts) counts[name] += count;
    for (const auto& [name, value] : other.maxima) maxima[name] = std::max(maxima[name], value);
    examples.insert(other.examples.begin(), other.examples.end());
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Findings, violations, examples, counts, maxima)

}  // namespace chaos
