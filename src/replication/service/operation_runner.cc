#include "replication/service/operation_runner.h"

#include <fmt/format.h>

#include <new>

#include "util/exception_text.h"
#include "wire/error_message.h"

namespace crpc::replication {

void Operation::decline(std::string_view message, std::uint32_t error_code) {
  const std::span<std::byte> payload = allocate_result(sizeof(error_code) + message.size());
  detail::store_value(payload.data(), error_code);
  std::ranges::copy(as_bytes(message), payload.begin() + sizeof(error_code));
  kind_ = detail::ResultKind::kDecline;
}

namespace detail {

static_assert(kChargedMessageBytes == crpc::detail::kMaxErrorMessageBytes);

void throw_decoding_error(std::size_t input_bytes) {
  throw Error(
      fmt::format("a message of {} bytes does not parse as the type that it is decoded to", input_bytes));
}

void throw_result_size_error(std::size_t result_bytes) {
  throw Error(fmt::format("the result has {} bytes, but must be below 1 GiB", result_bytes));
}

OperationRunner::OperationRunner(StateMachine& state_machine, const MethodRegistry& methods,
                                 ReplicaStatistics& statistics)
    : state_machine_(state_machine), methods_(methods), statistics_(statistics) {}

void OperationRunner::record_exception(const char* function_name) {
  const std::string message =
      fmt::format("{} threw: {}", function_name, crpc::detail::describe_current_exception());
  operation_.decline(
      std::string_view(message).substr(0, ResultHeader::kMaxPayloadBytes - sizeof(std::uint32_t)));
  operation_.kind_ = ResultKind::kAbort;
  ++statistics_.operations_aborted;
}

template <bool kIsCommand>
inline void OperationRunner::run_operation(const OperationReader& reader) {
  constexpr const char* kFunctionName = kIsCommand ? "apply_command" : "run_query";
  ByteBuffer& results = *operation_.output_;
  results.append_space(sizeof(ResultHeader));
  const std::size_t offset = results.size();
  operation_.result_offset_ = offset;
  operation_.kind_ = ResultKind::kSuccess;
  operation_.method_ = reader.method;
  operation_.input_ = reader.input;
  try {
    if constexpr (kIsCommand) {
      state_machine_.apply_command(operation_);
    } else {
      state_machine_.run_query(operation_);
    }
    if (results.size() - offset > ResultHeader::kMaxPayloadBytes) [[unlikely]]
      throw_result_size_error(results.size() - offset);
  } catch (const std::bad_alloc&) {
    if constexpr (kIsCommand) throw;  // Another replica may have the memory, so this is no result.
    record_exception(kFunctionName);
  } catch (...) {
    record_exception(kFunctionName);
  }
  store_value(results.data() + offset - sizeof(ResultHeader),
              ResultHeader::make(operation_.kind_, results.size() - offset));
}

void OperationRunner::check_registration(MethodId method) {
  const auto entry = methods_.find(method);
  if (entry == methods_.end()) {
    throw Error(fmt::format(
        "the log has a command of method {0} ({0:#x}), which this replica has not registered: run a release "
        "of the application that has it",
        method));
  }
  entry->second->was_applied = true;
  registered_methods_[method % registered_methods_.size()] = method;
}

std::int64_t OperationRunner::finish_failure(const RunRules& rules, ResultChecksum& checksum) {
  ByteBuffer& results = *operation_.output_;
  const std::size_t offset = operation_.result_offset_;
  const std::size_t message_offset = offset + sizeof(std::uint32_t);
  if (rules.limits_messages) {
    const ByteView message = results.get_view().subspan(message_offset);
    results.truncate(message_offset + crpc::detail::cut_error_message(message).size());
    store_value(results.data() + offset - sizeof(ResultHeader),
                ResultHeader::make(operation_.kind_, results.size() - offset));
  }
  checksum.consume_results(results, offset - sizeof(ResultHeader));
  checksum.value = extend_checksum(checksum.value, std::as_bytes(std::span(&operation_.kind_, 1)));
  checksum.value = extend_checksum(checksum.value, results.get_view().subspan(offset, sizeof(std::uint32_t)));
  return static_cast<std::int64_t>(message_offset + kChargedMessageBytes - results.size());
}

AppliedRun OperationRunner::apply_commands(ByteView operations, const RunRules& rules, ByteBuffer& results,
                                           ResultChecksum& checksum) {
  operation_.output_ = &results;
  operation_.time_ = rules.time;
  operation_.max_result_bytes_ = rules.max_result_bytes;
  AppliedRun run;
  std::uint64_t command_count = 0;
  std::int64_t surcharge = -static_cast<std::int64_t>(results.size());
  OperationReader reader(operations);
  for (; static_cast<std::int64_t>(run.operation_bytes + results.size()) + surcharge <= rules.room_bytes &&
         reader.read_operation();
       ++command_count) {
    if (registered_methods_[reader.method % registered_methods_.size()] != reader.method &&
        rules.requires_registration) [[unlikely]]
      check_registration(reader.method);
    run_operation<true>(reader);
    run.operation_bytes =
        static_cast<std::size_t>(reader.input.data() + reader.input.size() - operations.data());
    if (operation_.kind_ == ResultKind::kSuccess) [[likely]]
      continue;
    run.has_failure = true;
    surcharge += finish_failure(rules, checksum);
  }
  statistics_.commands_applied += command_count;
  run.sequence_count += reader.sequence_offset;
  return run;
}

bool OperationRunner::run_queries(ByteView operations, LogTime time, const QueryLimits& limits,
                                  ByteBuffer& results, std::atomic<const std::byte*>& latest_input) {
  operation_.output_ = &results;
  operation_.time_ = time;
  operation_.max_result_bytes_ = ResultHeader::kMaxPayloadBytes;
  operation_.was_time_read_ = false;
  std::uint64_t query_count = 0;
  const std::size_t max_size = results.size() + QueryLimits::kMaxResultBytes;
  TimePoint deadline = limits.deadline;
  for (OperationReader reader(operations); reader.read_operation(); ++query_count) {
    if (results.size() > max_size || limits.clock.get_coarse_time() >= deadline) [[unlikely]]
      break;
    deadline = std::min(deadline, limits.yield_time);
    latest_input.store(reader.input.data(), std::memory_order_relaxed);
    run_operation<false>(reader);
  }
  latest_input.store(nullptr, std::memory_order_relaxed);
  statistics_.queries_run += query_count;
  return operation_.was_time_read_;
}

void OperationRunner::prefetch_operations(ByteView operations) const {
  try {
    for (OperationReader reader(operations); reader.read_operation();)
      state_machine_.prefetch_operation(reader.method, reader.input);
  } catch (...) {  // NOLINT(bugprone-empty-catch): an input that it cannot parse would stop every replica.
  }
}

}  // namespace detail
}  // namespace crpc::replication
