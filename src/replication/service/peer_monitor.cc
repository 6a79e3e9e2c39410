#include "replication/service/peer_monitor.h"

#include <fmt/format.h>

#include "replication/wire/message_codec.h"

namespace crpc::replication::detail {

static auto tie_fields(FieldOrder, ChecksumMark& value) { return std::tie(value.index, value.checksum); }
static auto tie_fields(FieldOrder, PeerReport& value) {
  return std::tie(value.epoch, value.cut_off_client_count, value.marks);
}

void PeerMonitor::answer_request(ServerCall& call, std::uint64_t cut_off_client_count) const {
  // After an operator's recovery, any other process may have other entries at the same indices.
  if (!consensus_.is_ready()) return call.refuse("the replica is not a current member");
  const PeerReport report{consensus_.get_epoch(), cut_off_client_count, history_.get_marks()};
  MessageWriter counter(nullptr);
  counter.write_field(report);
  call.respond_in_place(counter.get_size(), [&](std::span<std::byte> output) {
    MessageWriter(output.data()).write_field(report);
  });
}

void PeerMonitor::poll(TimePoint now) {
  if (reports_.size() == kReplicaCount - 1 && !std::exchange(are_checksums_compared_, true))
    compare_checksums();
  if (now < next_round_time_) return;
  next_round_time_ = now + std::chrono::seconds(1);
  compare_client_counts();
  reports_.clear();
  are_checksums_compared_ = false;
  if (consensus_.is_ready() && consensus_.get_record() != nullptr) request_reports();
}

void PeerMonitor::request_reports() {
  for (const Member& member : consensus_.get_record()->members) {
    if (member.id == 0 || member.address == address_) continue;
    peers_.send_request(member.address, Lane::kControl, kGetPeerReportMethod, {},
                        [this, address = member.address](const CallResult& result) {
                          MessageReader reader(result.response());
                          PeerReport report;
                          reader.read_field(report);
                          if (!reader.is_truncated()) reports_[address] = std::move(report);
                        });
  }
}

void PeerMonitor::compare_checksums() const {
  const auto& [first_address, first] = *reports_.begin();
  const auto& [second_address, second] = *reports_.rbegin();
  if (!consensus_.is_ready() || first.epoch != consensus_.get_epoch() || second.epoch != first.epoch) return;
  for (const ChecksumMark& mark : history_.get_marks()) {
    const std::uint64_t first_checksum = find_checksum(first.marks, mark.index).value_or(mark.checksum);
    const std::uint64_t second_checksum = find_checksum(second.marks, mark.index).value_or(mark.checksum);
    if (first_checksum == mark.checksum || second_checksum == mark.checksum) continue;
    if (first_checksum != second_checksum && consensus_.get_role() == ConsensusRole::kPrimary) continue;
    throw Error(
        fmt::format("the results of its commands up to entry {} have the checksum {:016x}, but {:016x} at {} "
                    "and {:016x} at {}: "
                    "apply_command is not deterministic, or a snapshot omits part of the state",
                    mark.index, mark.checksum, first_checksum, first_address.to_string(), second_checksum,
                    second_address.to_string()));
  }
}

void PeerMonitor::compare_client_counts() {
  const std::uint64_t active_count = serving_.take_active_connection_count();
  const std::optional<Address> previous = std::exchange(better_primary_, std::nullopt);
  if (!consensus_.is_serving()) return;
  std::uint64_t cut_off_count = active_count;
  for (const auto& [address, report] : reports_) {
    if (report.epoch != consensus_.get_epoch() || report.cut_off_client_count <= cut_off_count) continue;
    cut_off_count = report.cut_off_client_count;
    better_primary_ = address;
  }
  if (!previous || !better_primary_) return;
  const std::string obstacle = consensus_.request_handover(better_primary_);
  log_warning_(fmt::format("{} clients reach this primary, but {} others reach only {}: {}", active_count,
                           cut_off_count, better_primary_->to_string(),
                           obstacle.empty() ? "handing over" : obstacle));
}

}  // namespace crpc::replication::detail
