// Checks the record in a directory, and prints counts and violations as JSON.
#include <crpc/status.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "record.h"

namespace audit {

using Interval = std::pair<std::int64_t, std::int64_t>;

// In the anonymous namespace, Clang would report the unused to_json that the macro defines.
struct Process {
  std::int64_t start_time = 0;
  std::int64_t stop_time = 0;
  bool is_killed = false;
  std::vector<Interval> pauses;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Process, start_time, stop_time, is_killed, pauses)

namespace {

using crpc::Execution;
using crpc::Status;

/// Scheduling delays are not measured, so this bound is coarser than that of tests/chaos.
constexpr std::int64_t kMaxLatenessMs = 250;
constexpr std::int64_t kNsPerMs = 1'000'000;
constexpr std::uint32_t kInitialBalance = 10'000;

Execution get_final_execution(const CallRecord& call) {
  if (call.finish_count == 0) return Execution::kUnknown;
  return Execution{call.resolution_count > 0 ? call.resolved_execution : call.execution};
}

/// The table "Troubleshooting by status" of docs/operations.md.
bool is_documented(Status status, Execution execution, bool is_pinned) {
  switch (status) {
    case Status::kTimeout:
    case Status::kCancelled:
    case Status::kClosed:
      return true;
    case Status::kOk:
    case Status::kResponseTooLarge:
    case Status::kHandlerError:
      return execution == Execution::kExecuted;
    case Status::kSessionReset:
      return execution != Execution::kNotExecuted;
    case Status::kServerRestarted:
      return execution != Execution::kNotExecuted || is_pinned;
    case Status::kOutcomeUnknown:
    case Status::kHandlerAborted:
      return execution == Execution::kUnknown;
    default:
      return execution == Execution::kNotExecuted;
  }
}

class Checker {
 public:
  explicit Checker(const std::string& directory) : records_(map_records(directory)) {
    const auto manifest = nlohmann::json::parse(std::ifstream(directory + "/manifest.json"));
    manifest.at("processes").get_to(processes_);
    manifest.at("fault_free_intervals").get_to(fault_free_intervals_);
  }

  nlohmann::json check_record() {
    for (std::uint64_t index = 0; index < processes_.size(); ++index) check_process(index);
    for (auto& credits : credits_) check_account(credits);
    return {{"counts", counts_}, {"results", results_}, {"violations", violations_}, {"examples", examples_}};
  }

 private:
  void report_if(bool is_violated, const char* name, const CallRecord& call) {
    if (!is_violated || violations_[name]++ >= 3) return;
    const auto call_id = &call - records_;
    examples_.push_back(
        fmt::format("{}: call {} of process {}, workload {}, server {}, method {}, {} {}, submitted {} ms, "
                    "finished {} ms",
                    name, call_id, call_id >> kCallIndexBits, call.workload_index, call.server_index,
                    call.method, to_string(Status{call.status}), to_string(Execution{call.execution}),
                    call.submit_time / kNsPerMs, call.finish_time / kNsPerMs));
  }

  void record_maximum(const char* name, std::int64_t value) {
    counts_[name] = std::max(counts_[name], value);
  }

  void check_process(std::uint64_t process_index) {
    const Process& process = processes_[process_index];
    std::map<std::uint8_t, std::vector<const CallRecord*>> workloads;
    std::map<std::uint16_t, std::uint16_t> pinned_processes;
    // Each thread of a killed client can leave one unwritten record.
    int unwritten_count = 0;
    for (const CallRecord* call = records_ + (process_index << kCallIndexBits); unwritten_count < 8; ++call) {
      if (call->submit_time == 0) {
        ++unwritten_count;
        continue;
      }
      ++counts_["calls"];
      check_execution(*call);
      check_completion(*call, process);
      workloads[call->workload_index].push_back(call);
      if (call->is_pinned != 0 && call->run_count > 0 && call->method != kForward)
        report_if(pinned_processes.try_emplace(call->session_id, call->run_process_index).first->second !=
                      call->run_process_index,
                  "pinned_session_moved", *call);
    }
    for (const auto& [index, calls] : workloads) check_recovery(calls, process);
  }

  void check_execution(const CallRecord& call) {
    const Execution execution = get_final_execution(call);
    report_if(call.has_wrong_bytes != 0, "wrong_bytes", call);
    if (call.method == kCredit) {
      if (execution != Execution::kNotExecuted)
        credits_[get_account(static_cast<std::uint64_t>(&call - records_))].push_back(&call);
      return;
    }
    report_if(execution == Execution::kExecuted && call.run_count == 0, "executed_but_never_ran", call);
    if (call.run_count == 0) return;
    report_if(call.run_count > 1, "ran_twice", call);
    report_if(execution == Execution::kNotExecuted, "not_executed_but_ran", call);
    report_if(call.exceeds_slots != 0, "slots_exceeded", call);
    report_if((call.run_server_index == call.server_index) == (call.method == kForward),
              "ran_on_other_server", call);
    if (call.method == kForward || call.finish_count == 0) return;
    const std::int64_t latest_transmit_time = call.transmit_delay > 0 && call.return_time > 0
                                                  ? call.return_time + call.transmit_delay
                                                  : call.finish_time;
    report_if(processes_.at(call.run_process_index).start_time > latest_transmit_time,
              "ran_in_later_incarnation", call);
  }

  void check_completion(const CallRecord& call, const Process& process) {
    report_if(call.finish_count == 0 && !process.is_killed, "never_finished", call);
    const std::int64_t end_time = call.finish_count == 0 ? process.stop_time : call.finish_time;
    std::int64_t lateness = end_time - call.deadline;
    for (const auto& [start, end] : process.pauses)
      lateness -= std::max<std::int64_t>(0, std::min(end, end_time) - std::max(start, call.deadline));
    report_if(lateness > kMaxLatenessMs * kNsPerMs, "missed_deadline", call);
    if (lateness > 0) record_maximum("max_lateness_ms", lateness / kNsPerMs);
    if (call.finish_count == 0) return;

    const Status status{call.status};
    const Execution execution{call.execution};
    const bool is_unknown = execution == Execution::kUnknown;
    report_if(call.finish_count > 1, "finished_twice", call);
    report_if(call.resolution_count > (is_unknown ? 1 : 0) || call.is_resolved_early != 0,
              "unexpected_resolution", call);
    report_if(is_unknown && call.resolution_count == 0 && !process.is_killed, "missing_resolution", call);
    report_if(!is_documented(status, execution, call.is_pinned != 0), "undocumented_result", call);
    if (call.resolution_count > 0)
      ++counts_[fmt::format("resolved_{}", to_string(get_final_execution(call)))];
    // A gateway reports the timeout of its nested call as a final unknown outcome.
    if (get_final_execution(call) == Execution::kUnknown && call.method != kForward) ++results_["unresolved"];
    const bool is_requested_error = (call.method == kFail && status == Status::kHandlerError) ||
                                    (call.method == kRefuse && status == Status::kUnavailable);
    if (!is_requested_error) ++results_[fmt::format("{}/{}", to_string(status), to_string(execution))];
  }

  /// Requires a call that was submitted and succeeded within each fault-free interval.
  void check_recovery(const std::vector<const CallRecord*>& calls, const Process& process) {
    for (const Interval& interval : fault_free_intervals_) {
      if (process.start_time > interval.first || process.stop_time < interval.second) continue;
      const auto success = std::find_if(calls.begin(), calls.end(), [&](const CallRecord* call) {
        return call->submit_time > interval.first && call->finish_count > 0 &&
               Status{call->status} == Status::kOk && call->finish_time < interval.second;
      });
      report_if(success == calls.end(), "no_recovery", *calls.back());
      ++counts_["recoveries"];
      if (success != calls.end())
        record_maximum("max_recovery_ms", ((*success)->finish_time - interval.first) / kNsPerMs);
    }
  }

  /// Each credit adds 1, so the confirmed balances must be distinct, ordered as the calls are in time, and
  /// no higher than the number of credits that can have run.
  void check_account(std::vector<const CallRecord*>& credits) {
    std::vector<std::int64_t> submit_times;
    submit_times.reserve(credits.size());
    for (const CallRecord* call : credits) submit_times.push_back(call->submit_time);
    std::ranges::sort(submit_times);
    std::erase_if(credits, [](const CallRecord* call) { return call->balance == 0; });
    std::ranges::sort(credits, {}, &CallRecord::balance);
    std::uint32_t previous_balance = kInitialBalance;
    std::int64_t latest_submit_time = 0;
    for (const CallRecord* call : credits) {
      ++counts_["confirmed_credits"];
      const std::int64_t confirm_time = call->resolution_count > 0 ? INT64_MAX : call->finish_time;
      report_if(call->balance <= previous_balance || confirm_time < latest_submit_time, "lost_update", *call);
      report_if(call->balance > kInitialBalance + (std::ranges::upper_bound(submit_times, confirm_time) -
                                                   submit_times.begin()),
                "repeated_update", *call);
      previous_balance = call->balance;
      latest_submit_time = std::max(latest_submit_time, call->submit_time);
    }
  }

  const CallRecord* records_;
  std::vector<Process> processes_;
  std::vector<Interval> fault_free_intervals_;
  std::vector<std::vector<const CallRecord*>> credits_{kAccountCount};
  std::map<std::string, std::int64_t> counts_;
  std::map<std::string, std::int64_t> results_;
  std::map<std::string, std::int64_t> violations_;
  std::vector<std::string> examples_;
};

}  // namespace
}  // namespace audit

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: audit-checker DIRECTORY");
  fmt::print("{}\n", audit::Checker(argv[1]).check_record().dump());
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
