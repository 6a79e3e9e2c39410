#include "checker/api_check.h"

#include <optional>

#include "checker/delay_record.h"
#include "common/api_record.h"

namespace chaos {
namespace {

/// The values of crpc::Execution, and sets of them.
enum ApiExecution : std::uint8_t { kExecuted, kNotExecuted, kUnknown };
enum ExecutionSet : std::uint8_t { kRan = 1, kRefused = 2, kUncertain = 4, kAny = 7 };

struct StatusRule {
  std::string_view name;
  int executions = kRefused;
};

/// The table "Error statuses" of docs/troubleshooting.md, by the value of crpc::Status.
constexpr auto kStatusRules = std::to_array<StatusRule>({{"ok", kRan},
                                                         {"timeout", kAny},
                                                         {"cancelled", kAny},
                                                         {"queue_full"},
                                                         {"server_overloaded"},
                                                         {"server_draining"},
                                                         {"unavailable"},
                                                         {"unknown_method"},
                                                         {"request_too_large"},
                                                         {"response_too_large", kRan},
                                                         {"handler_error", kRan},
                                                         {"session_reset", kRan | kUncertain},
                                                         {"server_restarted", kRan | kUncertain},
                                                         {"closed", kAny},
                                                         {"authentication_failed"},
                                                         {"incompatible_peer"},
                                                         {"would_deadlock"},
                                                         {"invalid_message"},
                                                         {"outcome_unknown", kUncertain},
                                                         {"resource_exhausted"},
                                                         {"permission_denied"},
                                                         {"handler_aborted", kUncertain},
                                                         {"wrong_service"},
                                                         {"redirected"}});
constexpr std::array<std::string_view, 3> kExecutionNames{"executed", "not_executed", "unknown"};

struct ApiProcess {
  std::int64_t start_time;
  std::int64_t stop_time;
  bool is_killed;
  std::int64_t tolerance_ns;
  std::optional<DelayRecord> delays;  ///< Clients only.
};

ApiExecution get_final_execution(const ApiCall& call) {
  if (call.finish_count == 0) return kUnknown;
  return ApiExecution{call.resolution_count > 0 ? call.resolved_execution : call.execution};
}

/// Returns true for an error that the workload asks its handler for.
bool is_requested_error(const ApiCall& call, std::string_view status) {
  return (status == "handler_error" && (call.method == kFail || call.method == kStream)) ||
         (status == "handler_aborted" && (call.method == kAbort || call.method == kStream)) ||
         (status == "unavailable" && call.method == kRefuse) ||
         (status == "redirected" && call.method == kRedirect);
}

class ApiChecker {
 public:
  explicit ApiChecker(const Path& directory) : file_(directory / "calls", MappedFile::Access::kSparse) {
    const auto manifest = nlohmann::json::parse(MappedFile(directory / "manifest.json").get_text());
    for (const auto& relay : manifest.at("relays")) findings_.merge_from(relay.at("findings"));
    for (const auto& entry : manifest.at("processes")) {
      processes_.push_back({entry.at("start_ns"), entry.at("stop_ns"), entry.at("is_killed"),
                            entry.value("tolerance_ns", std::int64_t{0})});
      if (entry.contains("delays")) processes_.back().delays.emplace(directory / entry.at("delays"));
    }
  }

  Findings check_record() {
    for (std::uint64_t offset = 0; offset < calls_.size(); offset += std::uint64_t{1} << kRegionBits) {
      const auto& progress = reinterpret_cast<const ClientProgress&>(calls_[offset]);
      for (const ApiCall& call : calls_.subspan(offset + 1, progress.call_count)) {
        if (call.submit_time == 0) continue;
        check_execution(call);
        check_deadline(call, processes_.at(call.process_index));
        if (call.finish_count > 0) check_result(call);
      }
    }
    return findings_;
  }

 private:
  void report_if(bool is_violated, const char* name, const ApiCall& call) {
    if (!is_violated) return;
    findings_.report_violation(name,
                               "call {} of process {}, workload {}, method {}: {}/{}, submitted {} ms, "
                               "deadline {} ms, finished {} ms",
                               &call - calls_.data(), call.process_index, call.workload_index, call.method,
                               kStatusRules.at(call.status).name, kExecutionNames.at(call.execution),
                               call.submit_time / 1'000'000, call.deadline / 1'000'000,
                               call.finish_time / 1'000'000);
  }

  void check_execution(const ApiCall& call) {
    ++call_count_;
    const ApiExecution execution = get_final_execution(call);
    report_if(call.has_wrong_bytes != 0, "wrong_bytes", call);
    report_if(call.is_out_of_order != 0, "stream_out_of_order", call);
    report_if(execution == kExecuted && call.run_count == 0, "executed_but_never_ran", call);
    if (call.run_count == 0) return;
    ++run_count_;
    report_if(call.run_count > 1, "ran_twice", call);
    report_if(execution == kNotExecuted, "not_executed_but_ran", call);
    report_if(call.exceeds_slots != 0, "slots_exceeded", call);
    report_if((call.run_server_index / 2 == call.shard_index) == (call.method == kForward),
              "ran_on_other_service", call);
    if (call.method == kForward) return;
    if (call.is_pinned != 0) {
      const auto first_run =
          pinned_processes_.try_emplace({call.process_index, call.session_id}, call.run_process_index).first;
      report_if(first_run->second != call.run_process_index, "pinned_session_moved", call);
    }
    if (call.finish_count == 0) return;
    const std::int64_t latest_transmit_time = call.transmit_delay > 0 && call.return_time > 0
                                                  ? call.return_time + call.transmit_delay
                                                  : call.finish_time;
    report_if(processes_.at(call.run_process_index).start_time > latest_transmit_time,
              "ran_in_later_incarnation", call);
  }

  void check_deadline(const ApiCall& call, const ApiProcess& process) {
    report_if(call.finish_count == 0 && !process.is_killed, "never_finished", call);
    const std::int64_t end_time = call.finish_count == 0 ? process.stop_time : call.finish_time;
    if (end_time <= call.deadline || !process.delays) return;
    ++findings_
          .counts[end_time > process.delays->get_end_ns() ? "deadlines_unmeasured" : "deadlines_reached"];
    const std::int64_t measured_time = std::clamp(process.delays->get_end_ns(), call.deadline, end_time);
    const std::int64_t lateness_ns =
        measured_time - call.deadline - process.delays->compute_delay_ns(call.deadline, measured_time);
    report_if(lateness_ns > process.tolerance_ns, "missed_deadline", call);
    max_lateness_us_ = std::max(max_lateness_us_, lateness_ns / 1000);
  }

  /// Only a call that did not run may time out early, and a server keeps a response for its resolution.
  void check_timeout(const ApiCall& call) {
    // Covers the rounding of Python's deadlines.
    constexpr std::int64_t kToleranceNs = 1000;
    const std::int64_t deadline = call.deadline - call.resolution_timeout_ms * std::int64_t{1'000'000};
    report_if(kStatusRules.at(call.status).name == "timeout" && call.execution != kNotExecuted &&
                  call.finish_time < deadline - kToleranceNs,
              "timed_out_early", call);
    report_if(call.resolution_count > 0 && kStatusRules.at(call.resolved_status).name == "timeout" &&
                  call.resolved_execution == kExecuted,
              "response_discarded", call);
  }

  void check_result(const ApiCall& call) {
    const StatusRule& rule = kStatusRules.at(call.status);
    const bool is_unknown = call.execution == kUnknown;
    const bool is_call = call.method != kStream;
    const int executions =
        rule.executions | (call.is_pinned != 0 && rule.name == "server_restarted" ? kRefused : 0);
    const bool is_false_success = call.status == 0 && call.method >= kFail;
    report_if(call.finish_count > 1, "finished_twice", call);
    const bool expects_resolution = is_call && is_unknown && call.is_untracked == 0;
    report_if(call.resolution_count > (expects_resolution ? 1 : 0) || call.is_resolved_early != 0,
              "unexpected_resolution", call);
    report_if(expects_resolution && call.resolution_count == 0 && !processes_[call.process_index].is_killed,
              "missing_resolution", call);
    report_if(is_call && ((executions >> call.execution & 1) == 0 || is_false_success ||
                          (call.method == kAbort && get_final_execution(call) == kExecuted)),
              "undocumented_result", call);
    // A gateway passes on the timeout of its nested call, whose deadline is earlier.
    if (is_call && call.method != kForward) check_timeout(call);

    if (call.status == 0) {
      ++ok_count_;
      if (!is_call) ++findings_.counts["stream_messages_confirmed"];
      if (call.method == kRedirect) ++findings_.counts["primary_calls_ok"];
      return;
    }
    const bool is_requested = is_requested_error(call, rule.name);
    const std::string_view name = is_call || is_requested ? rule.name : "stream_broken";
    ++findings_.counts[fmt::format("{}_{}", is_requested ? "requested" : "status", name)];
    if (!is_call && !is_requested) ++findings_.counts[fmt::format("stream_status_{}", rule.name)];
    if (!is_unknown || is_requested) return;
    ++findings_.counts[is_call ? "outcomes_unknown" : "stream_messages_unknown"];
    if (call.is_untracked != 0) ++findings_.counts["untracked_unknown"];
    // A gateway's timeout and an aborted handler leave the outcome unknown for good.
    if (call.resolution_count > 0 && call.method != kForward && call.method != kAbort)
      ++findings_.counts[fmt::format("resolved_{}", kExecutionNames.at(call.resolved_execution))];
  }

  MappedFile file_;
  std::span<const ApiCall> calls_ = file_.get_records<ApiCall>();
  std::vector<ApiProcess> processes_;
  std::map<std::pair<std::uint16_t, std::uint16_t>, std::uint16_t> pinned_processes_;
  Findings findings_;
  std::int64_t& call_count_ = findings_.counts["calls"];
  std::int64_t& run_count_ = findings_.counts["handler_runs"];
  std::int64_t& ok_count_ = findings_.counts["status_ok"];
  std::int64_t& max_lateness_us_ = findings_.maxima["lateness_us"];
};

}  // namespace

Findings check_api_record(const Path& directory) { return ApiChecker(directory).check_record(); }

}  // namespace chaos
