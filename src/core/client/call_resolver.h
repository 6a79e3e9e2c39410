#pragma once

#include <functional>
#include <optional>

#include "core/client/call.h"

namespace crpc::detail {

class ClientConnection;

/// Returns the error with which a call is to be abandoned, or nothing to keep it.
using CallSelector = std::function<std::optional<CallError>(const Call&)>;

/// Continues the calls of one peer that their connection cannot finish, for a service whose servers share a
/// record of their calls. The calls of such a peer keep their requests, so that they can be repeated. Those
/// of a pinned session bypass the resolver.
///
/// The members run inside the core, so they must not end a connection or submit a call. Only the last two may
/// run callbacks.
class CallResolver {
 public:
  virtual ~CallResolver() = default;

  /// The peer's queues have changed. Returns whether it may open a connection now.
  virtual bool handle_queue_change(TimePoint now) = 0;
  /// Runs after every change to a connection, the last time when it is closed.
  virtual void handle_connection_change(ClientConnection& connection, TimePoint now) = 0;
  /// A server has refused a handshake. Returns true if the queued calls are to wait for another attempt.
  virtual bool handle_connect_error(const CallError& error) = 0;
  /// Returns the error of a call that has expired in its queue, if the resolver knows the cause.
  virtual std::optional<CallError> explain_queue_timeout() const = 0;

  /// A server has not executed `call`. Returns true if the call is to go to take_refused_call, instead of
  /// completing with `refusal`. `is_from_handler` is false for a refusal by the server's core.
  virtual bool handle_refusal(std::uint64_t connection_id, const Call& call, const Completion& refusal,
                              bool is_from_handler, TimePoint now) = 0;
  /// These two take over a call that holds no slot, with its deadline and its callbacks.
  virtual void take_refused_call(DetachedCall& call, const Completion& refusal, TimePoint now) = 0;
  virtual void take_unresolved_call(std::uint64_t connection_id, DetachedCall& call) = 0;

  /// As CallExchange::abandon_calls.
  virtual void abandon_calls(const CallSelector& select_call, TimePoint now) = 0;
  /// The endpoint is being destroyed. Ends every call.
  virtual void fail_calls(const CallError& error, TimePoint now) = 0;
};

}  // namespace crpc::detail
