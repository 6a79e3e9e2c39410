#pragma once

#include "crpc/replication/replica_status.h"
#include "replication/service/entry_format.h"

namespace crpc::replication::detail {

/// The only code that calls a StateMachine's operations. It appends one result per operation, and turns an
/// exception other than std::bad_alloc into a result.
class OperationRunner {
 public:
  OperationRunner(StateMachine& state_machine, ReplicaStatistics& statistics)
      : state_machine_(state_machine), statistics_(statistics) {}

  /// Extends `checksum` by the results. It omits error messages, which may differ between two builds. Returns
  /// the number of sequences that `operations` span.
  std::uint64_t apply_commands(ByteView operations, LogTime time, ByteBuffer& results,
                               std::uint64_t& checksum);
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
