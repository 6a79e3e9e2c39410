#pragma once

#include "core/server/packet_stage.h"
#include "core/server/response_groups.h"
#include "core/server/slow_handler_detector.h"
#include "crpc/method_options.h"
#include "util/method_table.h"

namespace crpc::detail {

/// What a ServerEngine borrows from the thread that runs it. In a multi-threaded server, that thread varies.
class ThreadContext {
 public:
  struct Method {
    Handler handler;
    StatisticsTable<ServerMethodStatistics>::Row* statistics = nullptr;
    /// See RegisteredMethod.
    std::size_t reserved_response_bytes = 0;
  };

  /// No handler can have this id.
  static constexpr MethodId kInvalidMethod = ~MethodId{0};

  /// `thread_statistics` outlives the context.
  explicit ThreadContext(Statistics& thread_statistics) : statistics(thread_statistics) {}

  /// Throws Error if `handler` is empty, `method` is already registered, or it is not the id of `full_name`.
  void register_method(MethodId method, Handler handler, const MethodOptions& options);
  const Method* find_method(MethodId method) const { return methods_.find_entry(method); }

  Statistics& statistics;
  ResponseGroups response_groups;
  PacketStage stage;
  /// When the thread finished its latest batch of a transfer.
  TimePoint transfer_end_time;
  SlowHandlerDetector slow_handlers{statistics};

 private:
  MethodTable<Method> methods_;
};

}  // namespace crpc::detail
