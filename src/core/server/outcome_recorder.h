#pragma once

#include "core/server/admission_controller.h"
#include "core/server/reply_writer.h"
#include "crpc/server_call.h"

namespace crpc::detail {

/// Returns the reply for a handler that gave none. `exception_message` is empty unless the handler threw.
Reply make_missing_reply(std::string_view exception_message);

/// Turns a handler's reply into an outcome, stores it and sends it.
class OutcomeRecorder {
 public:
  OutcomeRecorder(CoreContext& context, ServerMemory& memory, ReplyWriter& replies,
                  AdmissionController& admission)
      : context_(context), memory_(memory), replies_(replies), admission_(admission) {}

  /// The call belongs to the connection whose reply is open. `entry` is null unless the side table has the
  /// call. `start_time` is TimePoint{} unless the call is timed. Returns the status that the client gets.
  Status record_reply(MethodId method, std::uint64_t sequence, SideEntry* entry, const Reply& reply,
                      TimePoint start_time, const CallLifetime& lifetime);
  /// Replaces the large response of `entry`, whose deadline has passed, by a timeout that says that it ran.
  void discard_expired_response(SideEntry& entry);

 private:
  void record_answer(std::uint64_t sequence, SideEntry* entry, AnswerKind kind, ByteView payload);
  void record_failure(std::uint64_t sequence, SideEntry* entry, const Reply& reply);
  Status record_large_response(MethodId method, std::uint64_t sequence, SideEntry* entry, const Reply& reply,
                               const CallLifetime& lifetime);

  CoreContext& context_;
  ServerMemory& memory_;
  ReplyWriter& replies_;
  AdmissionController& admission_;
};

}  // namespace crpc::detail
