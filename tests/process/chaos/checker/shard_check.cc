#include "checker/shard_check.h"

#include <algorithm>

#include "checker/balance_model.h"
#include "checker/client_history.h"
#include "checker/clock_record.h"
#include "checker/linearizability_check.h"

namespace chaos {
namespace {

/// The submission of a call that may have had an effect, or the arrival of its response.
struct ClientEvent {
  std::int64_t time_ns;
  WireEvent event;
  bool has_response;
};

using ShardEvents = std::vector<ClientEvent>;

void add_client_events(const ClientHistory& history, const ClockRecord& clock,
                       std::vector<ShardEvents>& shards) {
  for (std::size_t index = 0; index < history.calls.size(); ++index) {
    const CallRecord& call = history.calls[index];
    if (call.completion == Execution::kNoRow || call.get_final_execution() == Execution::kNotExecuted)
      continue;
    WireEvent event{.call_id = make_call_id(history.client_id, index), .account = call.account};
    event.delta = call.delta;
    ShardEvents& events = shards.at(call.server_index);
    events.push_back({clock.compute_earliest_ns(call.issued_ns), event, call.has_response});
    if (!call.has_response) continue;
    event.balance = call.balance;
    event.is_response = true;
    events.push_back({clock.compute_latest_ns(call.response_ns), event, true});
  }
}

template <class Model>
void replay_events(const ShardEvents& events, Model& model) {
  for (const ClientEvent& entry : events) {
    if (entry.event.is_response) {
      model.confirm_call(entry.event);
    } else if (entry.has_response) {
      model.begin_call(entry.event);
    } else {
      model.add_unconfirmed_call(entry.event);
    }
  }
}

void check_shard_balances(ShardEvents& events, Findings& findings) {
  std::ranges::sort(
      events, {}, [](const ClientEvent& entry) { return std::pair(entry.time_ns, entry.event.is_response); });
  BalanceModel balances(findings);
  replay_events(events, balances);
  LinearizabilityCheck linearizability;
  replay_events(events, linearizability);
  linearizability.check_accounts(findings);
}

}  // namespace

Findings check_shard_record(const Path& directory) {
  Findings findings;
  const auto manifest = nlohmann::json::parse(MappedFile(directory / "manifest.json").get_text());
  std::vector<ShardEvents> shards(manifest.at("shards").size());
  findings.merge_from(manifest.at("wire_findings"));
  std::uint64_t client_digest = 0;
  for (const std::string name : manifest.at("clients")) {
    const ClientHistory history = check_client_history(directory / name, findings);
    add_client_events(history, ClockRecord(directory / name / "clock.csv"), shards);
    client_digest += history.balance_digest;
  }

  std::uint64_t shard_digest = 0;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    check_shard_balances(shards[index], findings);
    const std::vector<std::uint64_t> digests = manifest.at("shards")[index].at("balance_digests");
    if (std::ranges::count(digests, digests.at(0)) != std::ssize(digests))
      findings.report_violation("replicas_differ", "the replicas of shard {} have different balances", index);
    shard_digest += digests.at(0);
  }
  if (shard_digest != client_digest) {
    findings.report_violation("wrong_digest",
                              "the shards' digest is {}, and that of the confirmed updates {}", shard_digest,
                              client_digest);
  }
  return findings;
}

}  // namespace chaos
