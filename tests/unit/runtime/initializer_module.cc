// A shared object whose static initializer makes calls, while dlopen holds the dynamic loader's lock.

#include <future>

#include "crpc/crpc.h"

namespace {

int count_successful_calls() noexcept {
  constexpr crpc::MethodId kInline = 1;
  constexpr crpc::MethodId kOnWorker = 2;
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  crpc::Server server({.listen = "127.0.0.1:0", .credentials = key, .service_name = "plugin"});
  const auto echo = [](crpc::ServerCall call) { call.respond(call.request()); };
  server.register_method(kInline, echo);
  server.register_method(kOnWorker, echo, {.dispatch = crpc::Dispatch::kWorkerPool});
  server.start();
  crpc::Client client({.credentials = key});
  crpc::Session session = client.open_session(server.get_local_address(), {.service_name = "plugin"});
  const crpc::CallOptions options{.timeout = std::chrono::seconds(60), .wait_for_ready = true};
  std::promise<bool> is_ok;
  session.call(kOnWorker, crpc::as_bytes("a"), options,
               [&](const crpc::CallResult& result) { is_ok.set_value(result.is_ok()); });
  const int success_count = is_ok.get_future().get() ? 1 : 0;
  return success_count + (session.call_blocking(kInline, crpc::as_bytes("b"), options).is_ok() ? 1 : 0);
}

}  // namespace

extern "C" const int kSuccessCount = count_successful_calls();
