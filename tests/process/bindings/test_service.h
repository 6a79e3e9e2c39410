#pragma once

#include "crpc/method_id.h"
#include "crpc/server.h"

// The service that the tests of both bindings call. python/server.py has the same ids.
namespace test_service {

inline constexpr crpc::MethodId kEcho = 1;
/// Writes the request as a line to standard output, and then responds with it.
inline constexpr crpc::MethodId kLogRequest = 2;
/// Stays unanswered until kRelease.
inline constexpr crpc::MethodId kHold = 3;
/// Responds to each held call with its request.
inline constexpr crpc::MethodId kRelease = 4;
/// Responds with the number of held calls and the number of those that are cancelled, such as "2 1".
inline constexpr crpc::MethodId kCountHeld = 5;
/// These three use the request as the error message. The first two use its size as the error code.
inline constexpr crpc::MethodId kFail = 6;
inline constexpr crpc::MethodId kRefuse = 7;
inline constexpr crpc::MethodId kReportUnknown = 8;
/// Responds with the milliseconds until the call's deadline.
inline constexpr crpc::MethodId kGetRemainingTime = 9;
/// Refuses two calls, and responds to every third with the number of calls so far.
inline constexpr crpc::MethodId kRefuseTwice = 10;
/// Responds with "KEY=VALUE;" for each metadata entry.
inline constexpr crpc::MethodId kListMetadata = 11;
/// Throws an exception with the request as its message.
inline constexpr crpc::MethodId kThrow = 20;
/// Redirects to the address in the request, or responds with that address if it is the server's own.
inline constexpr crpc::MethodId kRedirect = 30;
/// kEcho under the id of a generated stub.
inline constexpr crpc::MethodId kDerivedEcho = crpc::derive_method_id("bank.v1.Shard/Echo");

/// `server` must have one thread.
void register_methods(crpc::Server& server);

}  // namespace test_service
