#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace ledger {

/// The JSON objects that a group of processes printed.
using Reports = std::vector<nlohmann::json>;

/// Returns the sum of the member at `pointer`, such as "/ok", over `reports`.
template <class Number = std::uint64_t>
Number sum_reports(const Reports& reports, const std::string& pointer) {
  Number sum = 0;
  for (const nlohmann::json& report : reports)
    sum += report.at(nlohmann::json::json_pointer(pointer)).get<Number>();
  return sum;
}

/// Compares what the clients saw with what the servers did. `servers` has `replica_count` reports for each
/// shard in turn. Returns one message per discrepancy.
std::vector<std::string> audit_cluster(const Reports& clients, const Reports& servers,
                                       std::size_t replica_count);

/// Combines the final reports and audits them. Percentiles are those of the worst client process.
nlohmann::json summarize_cluster(const Reports& clients, const Reports& servers, std::size_t replica_count);
std::string format_cluster_summary(const nlohmann::json& summary);

}  // namespace ledger
