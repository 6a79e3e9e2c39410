#include "checker/cluster_check.h"

#include <unordered_map>
#include <utility>

#include "checker/balance_model.h"
#include "checker/client_history.h"
#include "checker/linearizability_check.h"

namespace chaos {
namespace {

/// What the relay and the execution logs show about one call.
struct Evidence {
  std::uint32_t response_crc = 0;
  std::uint16_t server_index = 0;
  std::uint16_t incarnation_index = 0;
  bool has_request = false;
  bool has_response = false;
  bool has_run = false;
};

class ClusterChecker {
 public:
  explicit ClusterChecker(Path directory) : directory_(std::move(directory)) {}

  Findings check_record() {
    const auto manifest = nlohmann::json::parse(MappedFile(directory_ / "manifest.json").get_text());
    std::uint16_t server_index = 0;
    for (const auto& server : manifest.at("servers")) {
      findings_.merge_from(server.at("findings"));
      const MappedFile events(directory_ / server.at("events").get<std::string>());
      read_events(events.get_records<WireEvent>(), server_index);
      check_execution_logs(server, server_index++);
      check_balances(events.get_records<WireEvent>());
    }
    for (const std::string name : manifest.at("clients"))
      check_client(check_client_history(directory_ / name, findings_));
    for (const auto& entry : evidence_) {
      findings_.report_violation("never_issued", "a call id names client {}, which has no record",
                                 entry.first);
    }
    return findings_;
  }

 private:
  Evidence& get_evidence(std::uint64_t call_id) {
    std::vector<Evidence>& calls = evidence_[get_client_id(call_id)];
    const std::uint64_t index = get_call_index(call_id);
    if (index >= calls.size()) calls.resize(index + 1);
    return calls[index];
  }

  void read_events(std::span<const WireEvent> events, std::uint16_t server_index) {
    for (const WireEvent& event : events) {
      Evidence& evidence = get_evidence(event.call_id);
      if (event.is_response) {
        evidence.has_response = true;
        evidence.response_crc = event.response_crc;
      } else if (evidence.has_request) {
        findings_.report_violation(
            "sent_as_two_calls", "call {} was sent with two connections, slots or sequences", event.call_id);
      } else {
        evidence.has_request = true;
        evidence.server_index = server_index;
        evidence.incarnation_index = event.incarnation_index;
      }
    }
  }

  // A process owns the incarnation of the first call in its log, unless the relay saw that incarnation before
  // the process started or an earlier process owns it.
  void check_execution_logs(const nlohmann::json& server, std::uint16_t server_index) {
    const std::vector<std::int64_t> first_seen_ns = server.at("incarnation_first_seen_ns");
    std::vector<bool> is_owned(first_seen_ns.size());
    std::int64_t& run_count = findings_.counts["handler_runs"];
    for (const auto& process : server.at("incarnations")) {
      const std::string name = process.at("execution_log");
      const std::int64_t start_ns = process.at("start_ns");
      const MappedFile log(directory_ / name);
      int own_incarnation = -1;
      for (const std::uint64_t call_id : log.get_records<std::uint64_t>()) {
        if (call_id == 0) continue;
        ++run_count;
        Evidence& evidence = get_evidence(call_id);
        if (std::exchange(evidence.has_run, true))
          findings_.report_violation("ran_twice", "call {} ran again in {}", call_id, name);
        if (!evidence.has_request || evidence.server_index != server_index) {
          findings_.report_violation("ran_without_request", "call {} in {} was not sent to that server",
                                     call_id, name);
          continue;
        }
        const std::uint16_t incarnation = evidence.incarnation_index;
        if (own_incarnation < 0 && first_seen_ns.at(incarnation) >= start_ns && !is_owned[incarnation]) {
          own_incarnation = incarnation;
          is_owned[incarnation] = true;
          ++findings_.counts["incarnations_with_calls"];
        }
        if (incarnation != own_incarnation) {
          findings_.report_violation("ran_in_later_incarnation",
                                     "call {} in {} was sent to incarnation index {}", call_id, name,
                                     incarnation);
        }
      }
    }
  }

  // An unreplicated server starts each incarnation with a new ledger.
  void check_balances(std::span<const WireEvent> events) {
    std::unordered_map<int, BalanceModel> ledgers;
    std::unordered_map<int, LinearizabilityCheck> histories;
    for (const WireEvent& event : events) {
      const int index = event.incarnation_index;
      add_event(ledgers.try_emplace(index, findings_).first->second, event);
      add_event(histories[index], event);
    }
    for (const auto& [index, history] : histories) history.check_accounts(findings_);
  }

  template <class Model>
  void add_event(Model& model, const WireEvent& event) {
    const Evidence& evidence = get_evidence(event.call_id);
    if (event.is_response) {
      model.confirm_call(event);
    } else if (evidence.has_response) {
      model.begin_call(event);
    } else if (evidence.has_run) {
      model.add_unconfirmed_call(event);
    }
  }

  void check_client(ClientHistory history) {
    std::vector<Evidence> evidence = std::move(evidence_[history.client_id]);
    evidence_.erase(history.client_id);
    evidence.resize(std::max(evidence.size(), history.calls.size()));
    history.calls.resize(evidence.size());
    for (std::size_t index = 0; index < evidence.size(); ++index) {
      const std::uint64_t call_id = make_call_id(history.client_id, index);
      if (history.calls[index].completion != Execution::kNoRow) {
        check_outcome(call_id, history.calls[index], evidence[index]);
      } else if (evidence[index].has_request && history.issued_count) {
        findings_.report_violation("sent_without_completion", "call {} was sent but has no row", call_id);
      } else if (evidence[index].has_request) {
        ++findings_.counts["rows_lost_with_killed_clients"];
      }
    }
  }

  void check_outcome(std::uint64_t call_id, const CallRecord& call, const Evidence& evidence) {
    if (call.has_response && (!evidence.has_response || evidence.response_crc != call.response_crc)) {
      findings_.report_violation("wrong_bytes", "call {} received CRC {}; the server sent CRC {}", call_id,
                                 call.response_crc, evidence.response_crc);
    }
    const Execution execution = call.get_final_execution();
    if (execution == Execution::kUnknown || evidence.has_run == (execution == Execution::kExecuted)) return;
    const char* name = evidence.has_run ? "not_executed_but_ran" : "executed_but_never_ran";
    findings_.report_violation(call.resolution == Execution::kNoRow ? name : "false_resolution",
                               "call {}: {}", call_id, name);
  }

  Path directory_;
  Findings findings_;
  std::unordered_map<std::uint32_t, std::vector<Evidence>> evidence_;  ///< By client id and call index.
};

}  // namespace

Findings check_cluster_record(const Path& directory) { return ClusterChecker(directory).check_record(); }

}  // namespace chaos
