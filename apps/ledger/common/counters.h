#pragma once

#include <array>
#include <nlohmann/json.hpp>
#include <string_view>

#include "crpc/statistics.h"

namespace ledger {

/// The numbers of crpc::Statistics without its histograms, which are too large to sum over thousands of
/// endpoints during a run.
class CounterTotals {
 public:
  void add_statistics(const crpc::Statistics& statistics) {
    for (std::size_t index = 0; index < values_.size(); ++index)
      values_[index] += statistics.*kMetrics[index].member;
  }
  /// Makes the totals count from `statistics` on. Gauges are not affected.
  void subtract_baseline(const crpc::Statistics& statistics) {
    for (std::size_t index = 0; index < values_.size(); ++index) {
      if (!kMetrics[index].is_gauge) values_[index] -= statistics.*kMetrics[index].member;
    }
  }
  CounterTotals& operator+=(const CounterTotals& other) {
    for (std::size_t index = 0; index < values_.size(); ++index) values_[index] += other.values_[index];
    return *this;
  }

  nlohmann::json to_json() const {
    nlohmann::json result;
    for (std::size_t index = 0; index < values_.size(); ++index)
      result[kMetrics[index].name] = values_[index];
    return result;
  }

 private:
  struct Metric {
    const char* name;
    crpc::Counter crpc::Statistics::*member;
    bool is_gauge;
  };

#define LEDGER_DESCRIBE_METRIC(name, type, description) \
  Metric{#name, &crpc::Statistics::name, std::string_view(#type) == "gauge"},
  static constexpr std::array kMetrics{CRPC_FOR_EACH_METRIC(LEDGER_DESCRIBE_METRIC)};
#undef LEDGER_DESCRIBE_METRIC

  std::array<std::uint64_t, kMetrics.size()> values_{};
};

}  // namespace ledger
