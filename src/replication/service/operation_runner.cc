#include "replication/service/operation_runner.h"

#include <fmt/format.h>

#include <new>

#include "util/exception_text.h"

namespace crpc::replication {

void Operation::decline(std::string_view message, std::uint32_t error_code) {
  const std::span<std::byte> payload = allocate_result(sizeof(error_code) + message.size());
  detail::store_value(payload.data(), error_code);
  std::ranges::copy(as_bytes(message), payload.begin() + sizeof(error_code));
  kind_ = detail::ResultKind::kDecline;
}

namespace detail {

void throw_decoding_error(std::size_t input_bytes) {
  throw Error(
      fmt::format("a message of {} bytes does not parse as the type that it is decoded to", input_bytes));
}

void OperationRunner::record_exception(const char* function_name) {
  operation_.decline(fmt::format("{} threw: {}", function_name, crpc::detail::describe_current_exception()));
  operation_.kind_ = ResultKind::kAbort;
  ++statistics_.operations_aborted;
}

template <class Function>
inline void OperationRunner::run_operation(const OperationReader& reader, const char* function_name,
                                           Function function) {
  ByteBuffer& results = *operation_.output_;
  results.append_space(sizeof(ResultHeader));
  const std::size_t offset = results.size();
  operation_.result_offset_ = offset;
  operation_.kind_ = ResultKind::kSuccess;
  operation_.method_ = reader.method;
  operation_.input_ = reader.input;
  try {
    function(operation_);
    if (results.size() - offset > ResultHeader::kMaxPayloadBytes) [[unlikely]]
      throw Error(fmt::format("the result has {} bytes, but must be below 1 GiB", results.size() - offset));
  } catch (const std::bad_alloc&) {
    throw;  // Another replica may have the memory, so this is no result.
  } catch (...) {
    record_exception(function_name);
  }
  store_value(results.data() + offset - sizeof(ResultHeader),
              ResultHeader::make(operation_.kind_, results.size() - offset));
}

std::uint64_t OperationRunner::apply_commands(ByteView operations, LogTime time, ByteBuffer& results,
                                              ResultChecksum& checksum) {
  operation_.output_ = &results;
  operation_.time_ = time;
  std::uint64_t command_count = 0;
  OperationReader reader(operations);
  for (; reader.read_operation(); ++command_count) {
    run_operation(reader, "apply_command",
                  [this](Operation& command) { state_machine_.apply_command(command); });
    if (operation_.kind_ == ResultKind::kSuccess) [[likely]]
      continue;
    checksum.consume_results(results, operation_.result_offset_ - sizeof(ResultHeader));
    checksum.value = extend_checksum(checksum.value, std::as_bytes(std::span(&operation_.kind_, 1)));
    checksum.value = extend_checksum(
        checksum.value, results.get_view().subspan(operation_.result_offset_, sizeof(std::uint32_t)));
  }
  statistics_.commands_applied += command_count;
  return std::uint64_t{reader.sequence_offset} + 1;
}

void OperationRunner::run_queries(ByteView operations, LogTime time, ByteBuffer& results) {
  operation_.output_ = &results;
  operation_.time_ = time;
  std::uint64_t query_count = 0;
  for (OperationReader reader(operations); reader.read_operation(); ++query_count)
    run_operation(reader, "run_query", [this](Operation& query) { state_machine_.run_query(query); });
  statistics_.queries_run += query_count;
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
