#include "test_service.h"

#include <algorithm>
#include <iostream>

namespace test_service {

using crpc::as_bytes;
using crpc::as_text;
using crpc::ServerCall;

void register_methods(crpc::Server& server) {
  const auto echo_request = [](ServerCall call) { call.respond(call.request()); };
  server.register_method(kEcho, echo_request);
  server.register_method(kDerivedEcho, echo_request, {.name = "bank.v1.Shard/Echo"});
  server.register_method(kLogRequest, [](ServerCall call) {
    std::cout << as_text(call.request()) << std::endl;
    call.respond(call.request());
  });

  const auto held_calls = std::make_shared<std::vector<ServerCall>>();
  server.register_method(kHold, [held_calls](ServerCall call) { held_calls->push_back(std::move(call)); });
  server.register_method(kRelease, [held_calls](ServerCall call) {
    for (ServerCall& held_call : std::exchange(*held_calls, {})) held_call.respond(held_call.share_request());
    call.respond(crpc::ByteView());
  });
  server.register_method(kCountHeld, [held_calls](ServerCall call) {
    const auto cancelled_count = std::ranges::count_if(*held_calls, &ServerCall::is_cancelled);
    call.respond(as_bytes(std::to_string(held_calls->size()) + " " + std::to_string(cancelled_count)));
  });

  server.register_method(kFail,
                         [](ServerCall call) { call.fail(as_text(call.request()), call.request().size()); });
  server.register_method(kRefuse, [](ServerCall call) {
    call.refuse(as_text(call.request()), crpc::Status::kUnavailable, call.request().size());
  });
  server.register_method(kReportUnknown,
                         [](ServerCall call) { call.report_unknown_outcome(as_text(call.request())); });
  server.register_method(kThrow,
                         [](ServerCall call) { throw crpc::Error(std::string(as_text(call.request()))); });
  server.register_method(kRedirect, [own_address = server.get_local_address()](ServerCall call) {
    const auto address = crpc::Address::resolve(as_text(call.request()));
    address == own_address ? call.respond(call.request()) : call.redirect(address);
  });
  server.register_method(kGetRemainingTime, [](ServerCall call) {
    call.respond(as_bytes(std::to_string(call.get_remaining_time() / std::chrono::milliseconds(1))));
  });
  server.register_method(kRefuseTwice, [call_count = std::make_shared<int>()](ServerCall call) {
    if (++*call_count % 3 != 0) return call.refuse("transient refusal");
    call.respond(as_bytes(std::to_string(*call_count)));
  });
  server.register_method(kListMetadata, [](ServerCall call) {
    std::string text;
    for (const auto [key, value] : call.get_metadata())
      text.append(key).append("=").append(value).append(";");
    call.respond(as_bytes(text));
  });
}

}  // namespace test_service
