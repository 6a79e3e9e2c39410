#include "simulation/replication/history_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <unordered_map>

namespace crpc::replication::test {
namespace {

constexpr std::size_t kMaxViolationCount = 20;

std::string describe_outcome(const ObservedOutcome& outcome) {
  return fmt::format("{}/{} at {} ns \"{}\"", to_string(outcome.status), to_string(outcome.execution),
                     outcome.time.time_since_epoch().count(), outcome.error_message);
}

class HistoryChecker {
 public:
  explicit HistoryChecker(const HistoryRules& rules) : rules_(rules) {}

  std::vector<std::string> take_violations() { return std::move(violations_); }

  /// Returns false if the call has no outcome.
  bool check_completion(const CallRecord& call) {
    if (call.completions.size() != 1)
      report(call, fmt::format("completed {} times", call.completions.size()));
    if (call.completions.empty()) return false;
    const ObservedOutcome& completion = call.completions.front();
    if (completion.time - call.deadline > rules_.max_lateness) report(call, "completed after its deadline");
    const bool is_unknown = completion.execution == Execution::kUnknown;
    if (call.resolutions.size() != (is_unknown && call.awaits_resolution ? 1U : 0U))
      report(call, fmt::format("was resolved {} times", call.resolutions.size()));
    const bool is_abandoned = completion.status == Status::kTimeout ||
                              completion.status == Status::kCancelled || completion.status == Status::kClosed;
    const ObservedOutcome& outcome = call.get_final_outcome();
    const bool is_resolved_as_unknown = !call.resolutions.empty() &&
                                        outcome.execution == Execution::kUnknown &&
                                        outcome.status != Status::kClosed;
    if (((is_unknown && !is_abandoned) || is_resolved_as_unknown) && !rules_.allows_unknown_resolutions)
      report(call, "has no true outcome");
    if (outcome.status == Status::kOk && !outcome.result) report(call, "has a damaged response");
    if (outcome.status == Status::kHandlerError || outcome.status == Status::kUnknownMethod)
      report(call, "has a damaged request");
    return true;
  }

  void check_shard(const std::vector<const CallRecord*>& calls, const std::vector<BankOperation>& commands) {
    std::unordered_map<std::uint64_t, const CallRecord*> calls_by_id;
    std::multimap<std::uint64_t, const CallRecord*> queries_by_version;
    for (const CallRecord* call : calls) {
      calls_by_id[call->operation.call_id] = call;
      if (const auto& result = call->get_final_outcome().result; result && call->operation.amount == 0)
        queries_by_version.emplace(result->version, call);
    }
    // The calls in the order of their linearization points. Queries of one version commute.
    BankModel model;
    std::unordered_map<std::uint64_t, std::size_t> effect_counts;
    latest_call_ = nullptr;
    const auto check_queries = [&] {
      const auto [begin, end] = queries_by_version.equal_range(model.get_commands().size());
      for (auto entry = begin; entry != end; ++entry)
        check_result(*entry->second, model.run_query(entry->second->operation));
      for (auto entry = begin; entry != end; ++entry) record_predecessor(*entry->second);
      queries_by_version.erase(begin, end);
    };
    check_queries();
    for (const BankOperation& command : commands) {
      const BankResult result = model.apply_command(command);
      const auto entry = calls_by_id.find(command.call_id);
      if (entry == calls_by_id.end() || entry->second->operation != command) {
        add_violation(
            fmt::format("command {} was applied, but not submitted to that shard", command.call_id));
      } else if (++effect_counts[command.call_id] > 1) {
        report(*entry->second, "was applied again");
      } else {
        check_result(*entry->second, result);
        record_predecessor(*entry->second);
      }
      check_queries();
    }
    for (const auto& [version, call] : queries_by_version) report(*call, "has read commands that are lost");
    for (const CallRecord* call : calls) {
      if (call->operation.amount != 0 && call->get_final_outcome().execution == Execution::kExecuted &&
          !effect_counts.contains(call->operation.call_id))
        report(*call, "was confirmed, but is lost");
    }
  }

 private:
  void check_result(const CallRecord& call, const BankResult& expected) {
    const ObservedOutcome& outcome = call.get_final_outcome();
    if (outcome.execution == Execution::kNotExecuted) report(call, "was applied");
    if (outcome.result && *outcome.result != expected) {
      report(call, fmt::format("has version {} and balance {}, but the history gives {} and {}",
                               outcome.result->version, outcome.result->balance, expected.version,
                               expected.balance));
    }
    if (outcome.execution == Execution::kExecuted && latest_call_ != nullptr &&
        outcome.time < latest_call_->submit_time) {
      report(call, fmt::format("is ordered after call {}, which was submitted after it had completed",
                               latest_call_->operation.call_id));
    }
  }
  void record_predecessor(const CallRecord& call) {
    if (latest_call_ == nullptr || call.submit_time > latest_call_->submit_time) latest_call_ = &call;
  }
  void report(const CallRecord& call, std::string_view violation) {
    std::string text =
        fmt::format("{}: {} {} of client {} to shard {}, submitted at {} ns", violation,
                    call.operation.amount == 0 ? "query" : "command", call.operation.call_id,
                    call.client_index, call.shard_index, call.submit_time.time_since_epoch().count());
    for (const ObservedOutcome& outcome : call.completions)
      text += "; completion " + describe_outcome(outcome);
    for (const ObservedOutcome& outcome : call.resolutions)
      text += "; resolution " + describe_outcome(outcome);
    add_violation(std::move(text));
  }
  void add_violation(std::string text) {
    if (violations_.size() < kMaxViolationCount) violations_.push_back(std::move(text));
  }

  const HistoryRules rules_;
  std::vector<std::string> violations_;
  /// Of the calls that are ordered before the current one, that with the latest submission.
  const CallRecord* latest_call_ = nullptr;
};

}  // namespace

BankResult BankModel::apply_command(const BankOperation& command) {
  commands_.push_back(command);
  history_hash_ = (history_hash_ ^ command.call_id) * 1099511628211 + 1;
  std::int64_t& balance = balances_.at(command.account);
  if (balance + command.amount >= 0) balance += command.amount;
  return run_query(command);
}

BankResult BankModel::run_query(const BankOperation& query) const {
  return {query.call_id, commands_.size(), history_hash_, balances_.at(query.account)};
}

std::vector<std::string> check_history(const std::vector<CallRecord>& calls,
                                       const std::vector<std::vector<BankOperation>>& final_commands,
                                       const HistoryRules& rules) {
  HistoryChecker checker(rules);
  std::vector<std::vector<const CallRecord*>> calls_by_shard(final_commands.size());
  for (const CallRecord& call : calls) {
    if (checker.check_completion(call)) calls_by_shard.at(call.shard_index).push_back(&call);
  }
  for (std::size_t index = 0; index < final_commands.size(); ++index)
    checker.check_shard(calls_by_shard[index], final_commands[index]);
  return checker.take_violations();
}

Duration find_longest_gap(const std::vector<CallRecord>& calls, std::uint32_t shard_index) {
  enum class Event : std::uint8_t { kSubmission, kSuccess, kFailure };
  std::map<std::size_t, std::vector<std::pair<TimePoint, Event>>> events_by_client;
  for (const CallRecord& call : calls) {
    if (call.shard_index != shard_index || call.completions.empty()) continue;
    const ObservedOutcome& completion = call.completions.front();
    auto& events = events_by_client[call.client_index];
    events.emplace_back(call.submit_time, Event::kSubmission);
    events.emplace_back(completion.time,
                        completion.status == Status::kOk ? Event::kSuccess : Event::kFailure);
  }
  Duration longest_gap{};
  for (auto& [client_index, events] : events_by_client) {
    std::ranges::sort(events);
    std::size_t waiting_count = 0;
    TimePoint start_time;
    for (const auto& [time, event] : events) {
      if (event == Event::kSubmission) {
        if (waiting_count++ == 0) start_time = time;
        continue;
      }
      --waiting_count;
      longest_gap = std::max(longest_gap, time - start_time);
      if (event == Event::kSuccess) start_time = time;
    }
  }
  return longest_gap;
}

}  // namespace crpc::replication::test
