#pragma once

#include <atomic>
#include <map>

#include "crpc/replication/replicated_method.h"
#include "replication/service/entry_format.h"

namespace crpc::replication::detail {

struct ReplicatedMethod {
  ReplicatedMethod(MethodId method, PrepareCallback prepare_callback, RespondCallback respond_callback)
      : id(method), prepare(std::move(prepare_callback)), respond(std::move(respond_callback)) {}

  /// Answers `call` with the outcome of the operation that had `input`.
  void answer_call(ServerCall& call, ByteView input, const Result& result) const {
    if (result.kind != ResultKind::kSuccess) [[unlikely]]
      return call.send_reply(make_reply(result));
    if (!respond) return call.respond(result.payload);
    Responder responder(call);
    respond(input, result.payload, responder);
  }

  MethodId id = 0;
  PrepareCallback prepare;
  RespondCallback respond;
  /// Each call that succeeds was committed as a command.
  bool is_always_command = false;
  /// No call is committed as a command.
  bool is_always_query = false;
  /// Another member has not registered the method, and would stop at its command. The log thread sets it.
  mutable std::atomic<bool> is_unknown_to_peer{false};
  /// This process has applied a command of the method. Only the log thread uses it.
  mutable bool was_applied = false;
};

inline constexpr std::string_view kUnknownToPeerMessage =
    "another replica of the shard has not registered the method of this command";

/// It is constant once the replica has started, and all threads read it.
using MethodRegistry = std::map<MethodId, std::unique_ptr<ReplicatedMethod>>;

}  // namespace crpc::replication::detail
