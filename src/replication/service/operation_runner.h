#pragma once

#include "crpc/replication/replica_status.h"
#include "replication/service/checksum.h"
#include "replication/service/entry_format.h"

namespace crpc::replication::detail {

/// A checksum over the results in a buffer, except for omitted ranges. A run's results are too few to
/// amortize a call of the CRC, so it covers all that have accumulated.
struct ResultChecksum {
  /// Extends `value` by the results from `offset` to `end_offset`, and omits the rest of the buffer.
  void consume_results(const ByteBuffer& results, std::size_t end_offset) {
    value = extend_checksum(value, results.get_view().first(end_offset).subspan(offset));
    offset = results.size();
  }

  std::uint64_t value = 0;
  std::size_t offset = 0;
};

/// The only code that calls a StateMachine's operations. It appends one result per operation, and turns an
/// exception other than std::bad_alloc into a result.
class OperationRunner {
 public:
  OperationRunner(StateMachine& state_machine, ReplicaStatistics& statistics)
      : state_machine_(state_machine), statistics_(statistics) {}

  /// Omits error messages from `checksum`, because they may differ between two builds. Returns the number of
  /// sequences that `operations` span.
  std::uint64_t apply_commands(ByteView operations, LogTime time, ByteBuffer& results,
                               ResultChecksum& checksum);
  void run_queries(ByteView operations, LogTime time, ByteBuffer& results);
  void prefetch_operations(ByteView operations) const;

 private:
  /// Leaves the result's kind and offset in `operation_`.
  template <class Function>
  void run_operation(const OperationReader& reader, const char* function_name, Function function);
  void record_exception(const char* function_name);

  StateMachine& state_machine_;
  ReplicaStatistics& statistics_;
  Operation operation_;
};

}  // namespace crpc::replication::detail
