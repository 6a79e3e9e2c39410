#include "simulation/credit_checker.h"

#include <algorithm>

namespace crpc::simulation {

void RangesInFlight::add_range(std::uint64_t packet_number, std::size_t offset, std::size_t byte_count,
                               std::size_t fragment_bytes) {
  if (byte_count == 0) return;
  fragment_bytes_ =
      empty() && offset >= end_offset_ ? fragment_bytes : std::max(fragment_bytes_, fragment_bytes);
  end_offset_ = std::max(end_offset_, offset + byte_count);
  ranges_[packet_number] += byte_count;
  byte_count_ += byte_count;
}

void RangesInFlight::settle_ranges(std::uint64_t largest_acked) {
  for (; !empty() && ranges_.begin()->first <= largest_acked; ranges_.erase(ranges_.begin()))
    byte_count_ -= ranges_.begin()->second;
}

bool expect_completions(Cluster& cluster, std::string_view check, std::span<const CreditHolder* const> calls,
                        std::size_t count) {
  std::vector<const CallRecord*> records;
  for (const CreditHolder* call : calls) {
    if (call->has_small_response && !call->has_outcome()) records.push_back(call->record);
  }
  if (records.size() < count) return false;
  cluster.simulation.schedule_task(Duration::zero(), [&cluster, check, records, count] {
    const auto finished_count =
        static_cast<std::size_t>(std::ranges::count_if(records, &CallRecord::is_finished));
    cluster.require(finished_count >= count, check,
                    "the client treated {} calls from call {} on as answered, but only {} have finished",
                    count, records.front()->index, finished_count);
  });
  return true;
}

void CreditChecker::check_session(CreditHolder& latest) {
  const SessionRecord& session = *latest.record->session;
  std::vector<CreditHolder*>& calls =
      active_calls_[{session.index, incarnations_.at(latest.connection_index)}];
  if (std::find(calls.begin(), calls.end(), &latest) == calls.end()) calls.push_back(&latest);
  std::size_t credit_count = 0;
  std::erase_if(calls, [&](CreditHolder* call) {
    // No datagram shows that a client has given up a connection.
    if (call->connection_index != latest.connection_index && call->record->is_finished()) return true;
    call->pushed_ranges.settle_ranges(largest_acked_[call->connection_index]);
    call->pulled_ranges.settle_ranges(largest_acked_[call->connection_index]);
    if (call->has_outcome() && call->pushed_ranges.empty() && call->pulled_ranges.empty()) {
      response_counts_[session.index] += call->has_small_response ? 1 : 0;
      return true;
    }
    credit_count +=
        1 + call->pushed_ranges.count_shared_credits() + call->pulled_ranges.count_shared_credits();
    return false;
  });
  const SessionOptions& options = session.options;
  const Limits& limits = session.server->options.limits;
  const auto deferred_count =
      static_cast<std::uint32_t>(std::ranges::count_if(calls, &CreditHolder::was_deferred));
  // Each small response may have added a slot.
  const auto response_count = static_cast<std::uint32_t>(
      response_counts_[session.index] + std::ranges::count_if(calls, &CreditHolder::has_small_response));
  const std::uint32_t default_slot_count =
      options.credit_count != 0 ? 32 : std::min(32 + deferred_count + response_count, 1024U);
  const std::uint32_t slot_count = options.slot_count != 0 ? options.slot_count : default_slot_count;
  const std::size_t slot_limit = std::min(slot_count, limits.max_slots_per_session);
  const std::size_t credit_limit = std::min(
      options.credit_count != 0 ? options.credit_count : slot_count + 1024, limits.max_credits_per_session);
  cluster_.require(
      calls.size() <= slot_limit || expect_completions(cluster_, "slots", calls, calls.size() - slot_limit),
      "slots", "session {} has {} calls in flight but {} slots", session.index, calls.size(), slot_limit);
  cluster_.require(credit_count <= credit_limit ||
                       expect_completions(cluster_, "credits", calls, credit_count - credit_limit),
                   "credits", "session {} has {} fragments in flight but {} credits", session.index,
                   credit_count, credit_limit);
}

}  // namespace crpc::simulation
