#include "cluster/cluster_report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "load/load_results.h"

namespace ledger {

std::vector<std::string> audit_cluster(const Reports& clients, const Reports& servers,
                                       std::size_t replica_count) {
  std::vector<std::string> failures;
  const auto expect_equal = [&](std::string_view subject, std::uint64_t actual, std::uint64_t expected) {
    if (actual != expected) failures.push_back(fmt::format("{}: {}, expected {}", subject, actual, expected));
  };
  const auto sum_clients = [&](const char* pointer) { return sum_reports(clients, pointer); };
  if (sum_clients("/ok") == 0) failures.emplace_back("no call succeeded");
  expect_equal("wrong responses", sum_clients("/wrong_responses"), 0);
  expect_equal("corrupt requests", sum_reports(servers, "/invalid_requests"), 0);
  expect_equal("completions",
               sum_clients("/executions/executed") + sum_clients("/executions/not_executed") +
                   sum_clients("/executions/unknown"),
               sum_clients("/issued"));
  expect_equal("resolved outcomes",
               sum_clients("/resolutions/executed") + sum_clients("/resolutions/not_executed"),
               sum_clients("/executions/unknown"));
  Reports shards;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (index % replica_count == 0) shards.push_back(servers[index]);
    expect_equal(
        fmt::format("balance digest of replica {} of shard {}", index % replica_count, index / replica_count),
        servers[index]["balance_digest"], shards.back()["balance_digest"]);
  }
  if (replica_count == 1) {
    expect_equal("handler runs", sum_reports(shards, "/handler_runs"),
                 sum_clients("/executions/executed") + sum_clients("/resolutions/executed"));
  } else {
    expect_equal("applied commands", sum_reports(shards, "/applied_commands"),
                 sum_clients("/answered_updates"));
  }
  expect_equal("balance digest of the shards", sum_reports(shards, "/balance_digest"),
               sum_clients("/balance_digest"));
  return failures;
}

nlohmann::json summarize_cluster(const Reports& clients, const Reports& servers, std::size_t replica_count) {
  const std::vector<std::string> failures = audit_cluster(clients, servers, replica_count);
  const std::uint64_t transmitted_count = sum_reports(clients, "/counters/calls_transmitted");
  nlohmann::json summary = {
      {"audit_clean", failures.empty()},
      {"audit_failures", failures},
      {"calls_per_second", sum_reports<double>(clients, "/calls_per_second")},
      {"calls_per_datagram",
       compute_ratio(transmitted_count, sum_reports(clients, "/counters/call_datagrams_sent"))},
      {"retransmit_fraction",
       compute_ratio(sum_reports(clients, "/counters/retransmissions"), transmitted_count)},
      {"error_examples", nlohmann::json::object()},
      {"clients", clients},
      {"servers", servers}};
  for (const std::string key : {"issued", "ok", "wrong_responses"})
    summary[key] = sum_reports(clients, "/" + key);
  for (const std::string key : {"handler_runs", "chunk_bytes_due", "chunk_bytes_received"})
    summary[key] = sum_reports(servers, "/" + key);
  CountsByName errors;
  for (const nlohmann::json& client : clients) {
    add_counts(errors, client["errors"]);
    summary["error_examples"].update(client["error_examples"]);
    for (const char* key : {"p50_us", "p99_us", "p999_us", "max_us"})
      summary[key] = std::max(summary.value(key, 0.0), client[key].get<double>());
    for (const nlohmann::json& shard : client["servers"])
      summary["longest_gap_ms"] =
          std::max(summary.value("longest_gap_ms", 0.0), shard["longest_gap_ms"].get<double>());
  }
  summary["errors"] = errors;
  return summary;
}

std::string format_cluster_summary(const nlohmann::json& summary) {
  const auto get_number = [&](const char* key) { return summary[key].get<double>(); };
  const std::vector<std::string> failures = summary["audit_failures"];
  return fmt::format(
      "calls       {:.0f} issued, {:.0f} ok, {:.0f} calls/s\n"
      "latency     {} (worst client)\n"
      "gap         {:.1f} ms at most between a client's successes on one shard\n"
      "datagrams   {:.2f} calls each, {:.2f}% of calls retransmitted\n"
      "chunks      {:.0f} MB verified of {:.0f} MB due\n"
      "{}audit       {}",
      get_number("issued"), get_number("ok"), get_number("calls_per_second"), format_percentiles(summary),
      get_number("longest_gap_ms"), get_number("calls_per_datagram"), 100 * get_number("retransmit_fraction"),
      get_number("chunk_bytes_received") / 1e6, get_number("chunk_bytes_due") / 1e6,
      format_errors(summary, "errors"),
      failures.empty() ? "clean: executions and balances equal the confirmed operations"
                       : fmt::format("FAILED: {}", fmt::join(failures, "; ")));
}

}  // namespace ledger
