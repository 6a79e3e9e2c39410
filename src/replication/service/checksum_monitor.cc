#include "replication/service/checksum_monitor.h"

#include <fmt/format.h>

namespace crpc::replication::detail {

// The response is the epoch and the marks. After an operator's recovery, a process that is not a current
// member may have other entries at the same indices.
void ChecksumMonitor::answer_request(ServerCall& call) const {
  ByteBuffer response;
  response.append_value(consensus_.get_epoch());
  if (consensus_.is_ready()) response.append_bytes(std::as_bytes(history_.get_marks()));
  call.respond(response.get_view());
}

std::string ChecksumMonitor::poll(TimePoint now) {
  if (now < next_round_time_ && reports_.size() < kReplicaCount - 1) return {};
  std::string divergence = compare_reports();
  reports_.clear();
  if (now < next_round_time_) return divergence;
  next_round_time_ = now + std::chrono::seconds(1);
  if (consensus_.is_ready() && consensus_.get_record() != nullptr) request_reports();
  return divergence;
}

void ChecksumMonitor::request_reports() {
  for (const Member& member : consensus_.get_record()->members) {
    if (member.id == 0 || member.address == address_) continue;
    peers_.send_request(member.address, Lane::kControl, kGetChecksumsMethod, {},
                        [this, address = member.address](const CallResult& result) {
                          if (result.response().size() % sizeof(ChecksumMark) != sizeof(Epoch)) return;
                          FieldReader fields(result.response());
                          Report& report = reports_[address] = {fields.read_value<Epoch>(), {}};
                          while (!fields.is_finished())
                            report.marks.push_back(fields.read_value<ChecksumMark>());
                        });
  }
}

std::string ChecksumMonitor::compare_reports() const {
  if (reports_.size() != kReplicaCount - 1 || !consensus_.is_ready()) return {};
  const auto& [first_address, first] = *reports_.begin();
  const auto& [second_address, second] = *reports_.rbegin();
  if (first.epoch != consensus_.get_epoch() || second.epoch != consensus_.get_epoch()) return {};
  for (const ChecksumMark& mark : history_.get_marks()) {
    const std::uint64_t first_checksum = find_checksum(first.marks, mark.index).value_or(mark.checksum);
    const std::uint64_t second_checksum = find_checksum(second.marks, mark.index).value_or(mark.checksum);
    if (first_checksum == mark.checksum || second_checksum == mark.checksum) continue;
    if (first_checksum != second_checksum && consensus_.get_role() == ConsensusRole::kPrimary) continue;
    return fmt::format(
        "the results of its commands up to entry {} have the checksum {:016x}, but {:016x} at {} and {:016x} "
        "at {}: "
        "apply_command is not deterministic, or a snapshot omits part of the state",
        mark.index, mark.checksum, first_checksum, first_address.to_string(), second_checksum,
        second_address.to_string());
  }
  return {};
}

}  // namespace crpc::replication::detail
