#include "crpc/stream_handler.h"

#include "endpoint/event_loop.h"
#include "runtime/thread_group.h"
#include "stream/stream_receiver.h"

namespace crpc {
namespace {

using detail::StreamReceiver;

/// Returns an inline handler. `apply_dispatch` wraps the part that runs application code.
Handler make_stream_method(StreamAcceptor acceptor, const StreamLimits& limits,
                           StreamReceiver::TaskPoster post_task,
                           const std::function<Handler(const Handler&)>& apply_dispatch) {
  using detail::check_option_range;
  if (!acceptor) throw Error("register_stream: the acceptor is empty");
  check_option_range("max_streams", static_cast<std::int64_t>(limits.max_streams), 1, 1 << 24);
  check_option_range("max_reorder_bytes", static_cast<std::int64_t>(limits.max_reorder_bytes), 0, 1LL << 40);
  check_option_range("idle_timeout in ns", limits.idle_timeout.count(), 1'000'000,
                     Duration(std::chrono::hours(24)).count());
  const auto receiver = std::make_shared<StreamReceiver>(std::move(acceptor), limits, std::move(post_task));
  const Handler handler = apply_dispatch([receiver](ServerCall call) { receiver->handle_call(call); });
  return [receiver, handler](ServerCall call) {
    receiver->authorize_call(call, detail::EventLoop::get_current().get_context().key_ring);
    if (call) handler.forward_call(call);
  };
}

}  // namespace

void register_stream(Server& server, MethodId method, StreamAcceptor acceptor, const MethodOptions& options,
                     const StreamLimits& limits) {
  const auto post_task = [&server](const std::function<void(Endpoint&)>& task) {
    for (std::size_t index = 0; index < server.get_thread_count(); ++index) server.post_task(index, task);
  };
  const auto apply_dispatch = [&](const Handler& handler) {
    return detail::apply_dispatch(server, method, handler, options.dispatch);
  };
  MethodOptions inline_options = options;
  inline_options.dispatch = Dispatch::kInline;
  server.register_method(method, make_stream_method(std::move(acceptor), limits, post_task, apply_dispatch),
                         inline_options);
}

void register_stream(Endpoint& endpoint, MethodId method, StreamAcceptor acceptor,
                     const MethodOptions& options, const StreamLimits& limits) {
  if (detail::EventLoop::get_loop(endpoint).get_pool_thread() != nullptr) {
    throw Error(
        "register_stream: the endpoint is one thread of a multi-threaded server, but the calls of a stream "
        "can "
        "arrive on any thread; pass the Server instead");
  }
  const auto run_task = [&endpoint](const std::function<void(Endpoint&)>& task) { task(endpoint); };
  endpoint.register_method(method, make_stream_method(std::move(acceptor), limits, run_task, std::identity()),
                           options);
}

}  // namespace crpc
