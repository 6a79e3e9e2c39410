#include "checker/client_history.h"

#include "checker/delay_record.h"

namespace chaos {
namespace {

constexpr std::string_view kHeader =
    "call_id,status,execution,issued_ns,finished_ns,server_index,response_crc,account,operation,amount,"
    "outcome,"
    "balance";
/// Covers the client's own work before a completion, and the 10 ms resolution of the kernel's steal time.
constexpr std::int64_t kDeadlineToleranceNs = 20'000'000;
/// Bounds the memory that one corrupt call id can allocate.
constexpr std::uint64_t kMaxIndexGap = 1 << 28;

struct Row {
  std::uint64_t call_id = 0;
  std::string_view status;
  CallRecord call;
};

Execution read_execution(CsvReader& reader) {
  const std::string_view name = reader.read_field();
  if (name == "executed") return Execution::kExecuted;
  if (name == "not_executed") return Execution::kNotExecuted;
  if (name != "unknown") reader.reject_field(name, "executed, not_executed or unknown");
  return Execution::kUnknown;
}

void read_operation(CsvReader& reader, CallRecord& call) {
  call.account = reader.read_integer<std::uint32_t>();
  const std::string_view operation = reader.read_field();
  const auto amount = reader.read_integer<std::int8_t>();
  const std::string_view outcome = reader.read_field();
  const bool is_declined = call.has_response && outcome != "applied";
  if (operation != "lookup" && !is_declined)
    call.delta = static_cast<std::int8_t>(operation == "debit" ? -amount : amount);
  if (call.has_response) call.balance = reader.read_integer<std::int32_t>();
}

Row read_checked_row(CsvReader& reader, ClientHistory& history, Findings& findings) {
  Row row{reader.read_integer<std::uint64_t>(), reader.read_field()};
  row.call.completion = read_execution(reader);
  row.call.issued_ns = reader.read_integer<std::int64_t>();
  row.call.finished_ns = reader.read_integer<std::int64_t>();
  row.call.server_index = reader.read_integer<std::uint16_t>();
  row.call.response_crc = reader.read_integer<std::uint32_t>();
  row.call.has_response = row.status == "ok";
  row.call.response_ns = row.call.finished_ns;
  read_operation(reader, row.call);

  const std::uint64_t index = get_call_index(row.call_id);
  if (get_client_id(row.call_id) != history.client_id || index > history.calls.size() + kMaxIndexGap) {
    reader.reject_field(std::to_string(row.call_id),
                        fmt::format("a call id of client {}", history.client_id));
  }
  if (index >= history.calls.size()) history.calls.resize(index + 1);
  if (row.status == "wrong_response") {
    findings.report_violation("wrong_response", "the client rejected the response of call {}", row.call_id);
  }
  if (row.call.has_response && row.call.completion != Execution::kExecuted) {
    findings.report_violation("inconsistent_result", "call {} is ok but not 'executed'", row.call_id);
  }
  return row;
}

void read_completions(const Path& path, ClientHistory& history, Findings& findings) {
  std::uint64_t row_count = 0;
  std::int64_t& ok_count = findings.counts["status_ok"];
  for (CsvReader reader(path, kHeader); reader.read_row();) {
    const Row row = read_checked_row(reader, history, findings);
    CallRecord& call = history.calls[get_call_index(row.call_id)];
    if (call.completion != Execution::kNoRow) {
      findings.report_violation("finished_twice", "call {} has two completions", row.call_id);
      continue;
    }
    call = row.call;
    ++row_count;
    ++(call.has_response ? ok_count : findings.counts[fmt::format("status_{}", row.status)]);
    if (call.completion == Execution::kUnknown) ++findings.counts["outcomes_unknown"];
    if (call.completion == Execution::kNotExecuted) ++findings.counts["outcomes_not_executed"];
  }
  findings.counts["calls"] += row_count;
  if (history.issued_count.value_or(row_count) != row_count) {
    findings.report_violation("completion_count", "client {} issued {} calls and finished {}",
                              history.client_id, *history.issued_count, row_count);
  }
}

void read_resolutions(const Path& path, ClientHistory& history, Findings& findings) {
  constexpr std::array kCountNames{"", "resolved_executed", "resolved_not_executed", "resolved_unknown"};
  for (CsvReader reader(path, kHeader); reader.read_row();) {
    const Row row = read_checked_row(reader, history, findings);
    CallRecord& call = history.calls[get_call_index(row.call_id)];
    if (call.completion == Execution::kNoRow && !history.issued_count) continue;
    if (call.completion != Execution::kUnknown || call.resolution != Execution::kNoRow) {
      findings.report_violation("unexpected_resolution", "call {} was already known or resolved",
                                row.call_id);
      continue;
    }
    call.resolution = row.call.completion;
    call.has_response = row.call.has_response;
    call.response_ns = row.call.response_ns;
    call.response_crc = row.call.response_crc;
    call.balance = row.call.balance;
    call.delta = row.call.delta;
    ++findings.counts[kCountNames[static_cast<std::size_t>(call.resolution)]];
  }
  for (std::size_t index = 0; history.issued_count && index < history.calls.size(); ++index) {
    const CallRecord& call = history.calls[index];
    if (call.completion == Execution::kUnknown && call.resolution == Execution::kNoRow) {
      findings.report_violation("missing_resolution", "call {} has an unknown outcome and no resolution",
                                make_call_id(history.client_id, index));
    }
  }
}

/// Returns for how long past a call's deadline, up to `end_ns`, the client was able to run. The library read
/// its clock for the deadline between `issued_ns` and `next_issued_ns`, when the thread issued its next call.
std::int64_t compute_lateness_ns(const ClientHistory& history, const DelayRecord& delays,
                                 std::int64_t issued_ns, std::int64_t next_issued_ns, std::int64_t end_ns) {
  const std::int64_t deadline_ns =
      issued_ns + delays.compute_delay_ns(issued_ns, next_issued_ns) + history.timeout_ns;
  return end_ns - deadline_ns - delays.compute_delay_ns(deadline_ns, end_ns);
}

void check_deadlines(const ClientHistory& history, const DelayRecord& delays, Findings& findings) {
  struct LaterCalls {
    std::int64_t first_issued_ns = INT64_MAX;
    std::int64_t last_finished_ns = 0;
  };
  std::vector<LaterCalls> threads(history.thread_count);
  std::int64_t& max_lateness_us = findings.maxima["lateness_us"];
  std::int64_t& max_raw_lateness_us = findings.maxima["lateness_with_delays_us"];
  for (std::size_t index = history.calls.size(); index-- > 0;) {
    const CallRecord& call = history.calls[index];
    const std::uint64_t call_id = make_call_id(history.client_id, index);
    LaterCalls& later = threads[index % history.thread_count];
    if (call.completion == Execution::kNoRow) {
      // A thread writes rows in order of completion, so this call was unfinished at `last_finished_ns`.
      const std::int64_t end_ns = std::min(later.last_finished_ns, delays.get_end_ns());
      if (end_ns > later.first_issued_ns &&
          compute_lateness_ns(history, delays, later.first_issued_ns, later.first_issued_ns, end_ns) >
              kDeadlineToleranceNs) {
        findings.report_violation("never_finished", "call {} has no completion after its deadline", call_id);
      }
      continue;
    }
    const bool is_past_deadline = call.finished_ns > call.issued_ns + history.timeout_ns;
    if (is_past_deadline && call.finished_ns > delays.get_end_ns()) {
      ++findings.counts["deadlines_unmeasured"];
    } else if (is_past_deadline) {
      ++findings.counts["deadlines_reached"];
      const std::int64_t end_ns = call.finished_ns;
      const std::int64_t lateness_ns = compute_lateness_ns(history, delays, call.issued_ns,
                                                           std::min(later.first_issued_ns, end_ns), end_ns);
      max_lateness_us = std::max(max_lateness_us, lateness_ns / 1000);
      max_raw_lateness_us =
          std::max(max_raw_lateness_us, (call.finished_ns - call.issued_ns - history.timeout_ns) / 1000);
      if (lateness_ns > kDeadlineToleranceNs) {
        findings.report_violation("missed_deadline",
                                  "call {} of client {} finished {} us late, not counting measured delays",
                                  call_id, history.client_id, lateness_ns / 1000);
      }
    }
    later = {call.issued_ns, std::max(later.last_finished_ns, call.finished_ns)};
  }
}

/// Bulk calls have no rows, so only the client's own totals cover them.
void check_totals(const nlohmann::json& totals, std::uint32_t client_id, Findings& findings) {
  std::uint64_t bulk_count = totals.at("bulk_ok");
  findings.counts["bulk_calls_ok"] += bulk_count;
  for (const std::uint64_t error_count : totals.at("bulk_errors")) bulk_count += error_count;
  if (const std::uint64_t issued_count = totals.at("bulk_issued"); issued_count != bulk_count) {
    findings.report_violation("completion_count", "client {} issued {} bulk calls and finished {}", client_id,
                              issued_count, bulk_count);
  }
  if (const std::uint64_t count = totals.at("wrong_responses"); count != 0) {
    findings.report_violation("wrong_response", "client {} rejected {} responses", client_id, count);
  }
}

}  // namespace

ClientHistory check_client_history(const Path& directory, Findings& findings) {
  const auto settings = nlohmann::json::parse(MappedFile(directory / "client.json").get_text());
  ClientHistory history{settings.at("client_id"), settings.at("thread_count"), settings.at("timeout_ns"),
                        settings.at("servers")};
  const auto totals = nlohmann::json::parse(MappedFile(directory / "totals.json").get_text(), nullptr, false);
  if (totals.is_object()) {
    history.issued_count = totals.at("issued").get<std::uint64_t>();
    history.balance_digest = totals.at("balance_digest");
    check_totals(totals, history.client_id, findings);
  }
  ++findings.counts[history.issued_count ? "clients_exited" : "clients_killed"];
  read_completions(directory / "history.csv", history, findings);
  read_resolutions(directory / "resolutions.csv", history, findings);
  check_deadlines(history, DelayRecord(directory / "delays.csv"), findings);
  return history;
}

}  // namespace chaos
