#include "checker/fleet_check.h"

#include <fstream>
#include <numeric>
#include <set>
#include <unordered_map>

#include "checker/client_history.h"

namespace chaos {
namespace {

/// A count and an order-independent hash of a multiset of call ids.
struct Digest {
  std::uint64_t count = 0;
  std::uint64_t hash = 0;

  void add_id(std::uint64_t id) {
    // The SplitMix64 finalizer.
    id = (id ^ (id >> 30)) * 0xbf58476d1ce4e5b9;
    id = (id ^ (id >> 27)) * 0x94d049bb133111eb;
    hash += id ^ (id >> 31);
    ++count;
  }

  bool operator==(const Digest&) const = default;
};

void to_json(nlohmann::json& json, const Digest& digest) { json = {digest.count, digest.hash}; }
void from_json(const nlohmann::json& json, Digest& digest) { digest = {json.at(0), json.at(1)}; }

/// Ascending call indexes. Files hold their differences, which take 1 to 5 bytes each.
struct IndexList {
  std::vector<std::uint64_t> indexes;

  bool contains(std::uint64_t index) const {
    return std::binary_search(indexes.begin(), indexes.end(), index);
  }
};

void to_json(nlohmann::json& json, const IndexList& list) {
  std::vector<std::uint64_t> differences;
  std::adjacent_difference(list.indexes.begin(), list.indexes.end(), std::back_inserter(differences));
  json = differences;
}

void from_json(const nlohmann::json& json, IndexList& list) {
  json.get_to(list.indexes);
  std::partial_sum(list.indexes.begin(), list.indexes.end(), list.indexes.begin());
}

/// The calls of one client that may or may not have run.
struct Exclusions {
  std::map<std::string, IndexList> unknown_by_server;
  /// For a killed client: each thread's first index past its rows, and lower indexes without a row.
  std::vector<std::uint64_t> thread_ends;
  IndexList missing_rows;

  bool is_row_lost(std::uint64_t index) const {
    return !thread_ends.empty() &&
           (index >= thread_ends[index % thread_ends.size()] || missing_rows.contains(index));
  }
};

using ExclusionsByClient = std::map<std::uint32_t, Exclusions>;

struct ClientSummary {
  std::uint32_t client_id = 0;
  Findings findings;
  std::map<std::string, Digest> executed_by_server;
  std::set<std::string> omitted_servers;
  Exclusions exclusions;
};

struct ServerSummary {
  std::string address;
  Findings findings;
  std::map<std::uint32_t, Digest> executed_by_client;
  Digest client_ids;  ///< Of the exclusions file.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Exclusions, unknown_by_server, thread_ends, missing_rows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientSummary, client_id, findings, executed_by_server, omitted_servers,
                                   exclusions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ServerSummary, address, findings, executed_by_client, client_ids)

nlohmann::json read_cbor(const Path& path) try {
  return nlohmann::json::from_cbor(MappedFile(path).get_text());
} catch (const nlohmann::json::exception& error) {
  throw std::runtime_error(fmt::format("'{}' is not a complete summary: {}", path.string(), error.what()));
}

void write_cbor(const Path& path, const nlohmann::json& value) {
  std::ofstream file(path, std::ios::binary);
  nlohmann::json::to_cbor(value, file);
  if (!file.flush()) throw fmt::system_error(errno, "cannot write '{}'", path.string());
}

/// Reads summaries into a map by the member `key`, which must be unique.
template <class Summary, class Key>
std::map<Key, Summary> read_summaries(const std::vector<Path>& paths, Key Summary::*key) {
  std::map<Key, Summary> summaries;
  for (const Path& path : paths) {
    const Summary summary = read_cbor(path);
    if (!summaries.emplace(summary.*key, summary).second) {
      throw std::runtime_error(fmt::format("'{}' is the second summary of {}", path.string(), summary.*key));
    }
  }
  return summaries;
}

void exclude_lost_rows(const ClientHistory& history, Exclusions& exclusions) {
  exclusions.thread_ends.resize(history.thread_count);
  std::vector<std::uint64_t>& missing = exclusions.missing_rows.indexes;
  for (std::size_t index = history.calls.size(); index-- > 0;) {
    std::uint64_t& thread_end = exclusions.thread_ends[index % history.thread_count];
    if (history.calls[index].completion != Execution::kNoRow) {
      thread_end = std::max(thread_end, index + 1);
    } else if (index < thread_end) {
      missing.push_back(index);
    }
  }
  std::reverse(missing.begin(), missing.end());
}

void shrink_summary(ClientSummary& summary, std::size_t max_bytes) {
  auto& lists = summary.exclusions.unknown_by_server;
  for (std::size_t size = 0; (size = nlohmann::json::to_cbor(summary).size()) > max_bytes;) {
    if (lists.empty())
      throw std::runtime_error(fmt::format("the summary needs {} bytes; --max-bytes is {}", size, max_bytes));
    const auto longest =
        std::max_element(lists.begin(), lists.end(), [](const auto& left, const auto& right) {
          return left.second.indexes.size() < right.second.indexes.size();
        });
    summary.omitted_servers.insert(longest->first);
    lists.erase(longest);
  }
}

void compare_pair(const ClientSummary& client, const std::string& address, const Digest& reported,
                  const Digest& logged, Findings& findings) {
  if (client.omitted_servers.contains(address)) {
    ++findings.counts["pairs_unverified"];
  } else if (reported == logged) {
    ++findings.counts["pairs_verified"];
    findings.counts["executions_verified"] += logged.count;
  } else {
    findings.report_violation("execution_mismatch",
                              "client {} was told that {} calls ran on {}, which ran a different set of {}",
                              client.client_id, reported.count, address, logged.count);
  }
}

}  // namespace

Findings summarize_client(const Path& directory, std::size_t max_bytes, const Path& output_path) {
  ClientSummary summary;
  const ClientHistory history = check_client_history(directory, summary.findings);
  summary.client_id = history.client_id;
  std::vector<Digest*> digests;
  digests.reserve(history.servers.size());
  for (const std::string& address : history.servers) digests.push_back(&summary.executed_by_server[address]);
  for (std::size_t index = 0; index < history.calls.size(); ++index) {
    const CallRecord& call = history.calls[index];
    if (call.get_final_execution() == Execution::kExecuted) {
      digests.at(call.server_index)->add_id(make_call_id(history.client_id, index));
    } else if (call.get_final_execution() == Execution::kUnknown) {
      summary.exclusions.unknown_by_server[history.servers.at(call.server_index)].indexes.push_back(index);
    }
  }
  if (!history.issued_count) exclude_lost_rows(history, summary.exclusions);
  shrink_summary(summary, max_bytes);
  write_cbor(output_path, summary);
  return summary.findings;
}

Findings collect_exclusions(const std::vector<Path>& client_paths, const Path& output_path) {
  Findings findings;
  ExclusionsByClient exclusions;
  for (const auto& [client_id, client] : read_summaries(client_paths, &ClientSummary::client_id)) {
    exclusions[client_id] = client.exclusions;
    findings.merge_from(client.findings);
  }
  write_cbor(output_path, exclusions);
  return findings;
}

Findings summarize_server(const std::string& address, const std::vector<Path>& log_paths,
                          const Path& exclusions_path, const Path& output_path) {
  ServerSummary summary{.address = address};
  auto exclusions = read_cbor(exclusions_path).get<ExclusionsByClient>();
  for (const auto& entry : exclusions) summary.client_ids.add_id(entry.first);
  std::unordered_map<std::uint32_t, std::vector<std::uint64_t>> ids_by_client;
  for (const Path& path : log_paths) {
    const MappedFile log(path);
    for (const std::uint64_t call_id : log.get_records<std::uint64_t>()) {
      if (call_id != 0) ids_by_client[get_client_id(call_id)].push_back(call_id);
    }
  }
  for (auto& [client_id, call_ids] : ids_by_client) {
    Exclusions& excluded = exclusions[client_id];
    const IndexList& unknown = excluded.unknown_by_server[address];
    Digest& digest = summary.executed_by_client[client_id];
    std::sort(call_ids.begin(), call_ids.end());
    std::uint64_t previous_id = 0;
    for (const std::uint64_t call_id : call_ids) {
      if (call_id == previous_id)
        summary.findings.report_violation("ran_twice", "call {} ran again on {}", call_id, address);
      previous_id = call_id;
      const std::uint64_t index = get_call_index(call_id);
      if (!unknown.contains(index) && !excluded.is_row_lost(index)) digest.add_id(call_id);
    }
    summary.findings.counts["handler_runs"] += call_ids.size();
    summary.findings.counts["handler_runs_excluded"] += call_ids.size() - digest.count;
  }
  write_cbor(output_path, summary);
  return summary.findings;
}

Findings merge_summaries(const std::vector<Path>& client_paths, const std::vector<Path>& server_paths) {
  Findings findings{.counts = {{"pairs_unverified", 0}, {"pairs_verified", 0}}};
  const auto clients = read_summaries(client_paths, &ClientSummary::client_id);
  auto servers = read_summaries(server_paths, &ServerSummary::address);
  Digest client_ids;
  for (const auto& [client_id, client] : clients) {
    client_ids.add_id(client_id);
    findings.merge_from(client.findings);
    for (const auto& [address, reported] : client.executed_by_server) {
      if (servers.contains(address)) {
        compare_pair(client, address, reported, servers[address].executed_by_client[client_id], findings);
        servers[address].executed_by_client.erase(client_id);
      } else {
        ++findings.counts["pairs_unverified"];
        findings.report_violation("missing_summary", "server {} of client {} has no summary", address,
                                  client_id);
      }
    }
  }
  for (const auto& [address, server] : servers) {
    if (server.client_ids != client_ids) {
      throw std::runtime_error(
          fmt::format("server {} used the exclusions of {} clients that are not these {}", address,
                      server.client_ids.count, client_ids.count));
    }
    findings.merge_from(server.findings);
    for (const auto& [client_id, logged] : server.executed_by_client) {
      if (clients.contains(client_id)) {
        compare_pair(clients.at(client_id), address, {}, logged, findings);
      } else {
        ++findings.counts["pairs_unverified"];
        findings.report_violation("missing_summary", "client {} of server {} has no summary", client_id,
                                  address);
      }
    }
  }
  return findings;
}

}  // namespace chaos
