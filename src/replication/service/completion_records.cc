#include "replication/service/completion_records.h"

#include <optional>

namespace crpc::replication::detail {
namespace {

struct FailureTotals {
  std::size_t count = 0;
  std::size_t surcharge = 0;
};

FailureTotals sum_failures(ByteView results) {
  FailureTotals totals;
  for (FieldReader reader(results); !reader.is_finished();) {
    const Result result = read_result(reader);
    if (result.kind == ResultKind::kSuccess) continue;
    ++totals.count;
    totals.surcharge += kChargedMessageBytes - (result.payload.size() - sizeof(std::uint32_t));
  }
  return totals;
}

}  // namespace

void CompletionRecords::add_failures(ByteView results) {
  const FailureTotals totals = sum_failures(results);
  failure_count_ += totals.count;
  message_surcharge_ += totals.surcharge;
}

void CompletionRecords::remove_failures(ByteView results) {
  const FailureTotals totals = sum_failures(results);
  failure_count_ -= totals.count;
  message_surcharge_ -= totals.surcharge;
}

void CompletionRecords::store_run(std::uint64_t first_sequence, std::uint64_t sequence_count,
                                  ByteView operations, ByteView results, bool has_failure) {
  bytes_.append_value(
      StoredRun{first_sequence, first_sequence + sequence_count, operations.size(), results.size()});
  bytes_.append_bytes(operations);
  bytes_.append_bytes(results);
  if (has_failure) add_failures(results);
}

void CompletionRecords::acknowledge_calls(std::uint64_t sequence) {
  constexpr std::size_t kMaxIdleBytes = std::size_t{16} << 10;
  constexpr std::size_t kMaxCapacityFactor = 16;
  acknowledged_sequence_ = std::max(acknowledged_sequence_, sequence);
  while (get_size() > 0) {
    const auto run = FieldReader(get_runs()).read_value<StoredRun>();
    if (run.end_sequence > acknowledged_sequence_) break;
    if (failure_count_ > 0)
      remove_failures(get_runs().subspan(sizeof(run) + run.operation_bytes, run.result_bytes));
    begin_offset_ += sizeof(run) + run.operation_bytes + run.result_bytes;
  }
  const std::size_t size = get_size();
  if (begin_offset_ == 0 || begin_offset_ < 2 * size) return;
  if (bytes_.capacity() > std::max(kMaxIdleBytes, kMaxCapacityFactor * size)) {
    ByteBuffer smaller_bytes;
    smaller_bytes.append_bytes(get_runs());
    bytes_ = std::move(smaller_bytes);
  } else {
    std::memcpy(bytes_.data(), bytes_.data() + begin_offset_, size);
    bytes_.truncate(size);
  }
  begin_offset_ = 0;
}

std::uint64_t CompletionRecords::compute_end_sequence() const {
  std::uint64_t end_sequence = acknowledged_sequence_;
  for (FieldReader runs(get_runs()); !runs.is_finished();) {
    const auto run = runs.read_value<StoredRun>();
    runs.read_bytes(run.operation_bytes + run.result_bytes);
    end_sequence = std::max(end_sequence, run.end_sequence);
  }
  return end_sequence;
}

void CompletionRecords::append_findings(std::span<const ResolutionRequest> requests, std::size_t max_bytes,
                                        ByteBuffer& output) const {
  struct Record {
    ByteView input;
    Result result;
  };
  std::vector<std::optional<Record>> records(requests.size());
  for (FieldReader runs(get_runs()); !runs.is_finished();) {
    const auto run = runs.read_value<StoredRun>();
    OperationReader operations(runs.read_bytes(run.operation_bytes));
    FieldReader results(runs.read_bytes(run.result_bytes));
    while (operations.read_operation()) {
      const Record record{operations.input, read_result(results)};
      const std::uint64_t sequence = run.first_sequence + operations.sequence_offset;
      const auto request =
          std::partition_point(requests.begin(), requests.end(),
                               [&](const ResolutionRequest& other) { return other.sequence < sequence; });
      if (request != requests.end() && request->sequence == sequence)
        records[request - requests.begin()] = record;
    }
  }
  const std::size_t end_size = output.size() + max_bytes;
  for (std::size_t index = 0; index < requests.size() && output.size() < end_size; ++index) {
    const std::optional<Record>& record = records[index];
    // The slack covers the headers, and the findings before this one.
    if (record && record->input.size() + record->result.payload.size() + 2 * max_bytes >
                      ResultHeader::kMaxPayloadBytes) {
      output.append_value(Finding::kTooLarge);
    } else if (record) {
      output.append_value(Finding::kRecorded);
      output.append_value(static_cast<std::uint32_t>(record->input.size()));
      output.append_bytes(record->input);
      append_result(output, record->result);
    } else {
      output.append_value(requests[index].sequence < acknowledged_sequence_ ? Finding::kUnknown
                                                                            : Finding::kNotApplied);
    }
  }
}

void CompletionRecords::write_snapshot(SnapshotWriter& writer) const {
  writer.write_message(acknowledged_sequence_);
  writer.write_message(std::string(as_text(get_runs())));
}

void CompletionRecords::read_snapshot(SnapshotReader& reader) {
  acknowledged_sequence_ = reader.read_message<std::uint64_t>();
  bytes_.append_bytes(as_bytes(reader.read_message<std::string>()));
  for (FieldReader runs(get_runs()); !runs.is_finished();) {
    const auto run = runs.read_value<StoredRun>();
    runs.read_bytes(run.operation_bytes);
    add_failures(runs.read_bytes(run.result_bytes));
  }
}

}  // namespace crpc::replication::detail
