#pragma once

#include "crpc/replication/replica_status.h"
#include "replication/service/checksum.h"
#include "replication/service/method_registry.h"
#include "util/clock.h"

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

/// What the log says about a run of commands.
struct RunRules {
  LogTime time;
  /// A command is applied only if the earlier ones of the run and their results have at most this many bytes.
  /// Each error message counts as kChargedMessageBytes.
  std::int64_t room_bytes = INT64_MAX;
  std::size_t max_result_bytes = SIZE_MAX;
  /// Cuts error messages to kChargedMessageBytes.
  bool limits_messages = false;
  bool requires_registration = true;
};

/// The commands of a run that were applied, which are its first ones.
struct AppliedRun {
  std::size_t operation_bytes = 0;
  /// The number of sequences that they span.
  std::uint64_t sequence_count = 1;
  bool has_failure = false;
};

/// When a run of queries ends early. The remaining ones get no result.
struct QueryLimits {
  /// The results of the earlier queries have at most this many bytes.
  static constexpr std::size_t kMaxResultBytes = std::size_t{256} << 10;

  const crpc::detail::Clock& clock;
  /// No query starts from then on, and only the first does from `yield_time` on.
  TimePoint deadline = TimePoint::max();
  TimePoint yield_time = TimePoint::max();
};

/// The only code that calls a StateMachine's operations. It appends one result per operation, and turns an
/// exception into a result, except for std::bad_alloc of a command.
class OperationRunner {
 public:
  OperationRunner(StateMachine& state_machine, const MethodRegistry& methods, ReplicaStatistics& statistics);

  /// Omits error messages from `checksum`, because they may differ between two builds. Throws Error at a
  /// command whose method has to be registered and is not.
  AppliedRun apply_commands(ByteView operations, const RunRules& rules, ByteBuffer& results,
                            ResultChecksum& checksum);
  /// Returns true if one of them has read `time`.
  bool run_queries(ByteView operations, LogTime time, const QueryLimits& limits, ByteBuffer& results,
                   std::atomic<const std::byte*>& latest_input);
  void prefetch_operations(ByteView operations) const;

 private:
  /// Leaves the result's kind and offset in `operation_`.
  template <bool kIsCommand>
  void run_operation(const OperationReader& reader);
  void check_registration(MethodId method);
  /// Follows run_operation. Returns what the result counts beyond its size.
  std::int64_t finish_failure(const RunRules& rules, ResultChecksum& checksum);
  void record_exception(const char* function_name);

  StateMachine& state_machine_;
  const MethodRegistry& methods_;
  ReplicaStatistics& statistics_;
  Operation operation_;
  /// A direct-mapped cache of the keys of `methods_`. An unused element has the id of another element.
  std::array<MethodId, 64> registered_methods_{1};
};

}  // namespace crpc::replication::detail
