#include "crpc/endpoint.h"

#include <fmt/format.h>

#include "api/guarded_handler.h"
#include "api/intercepting_session.h"
#include "endpoint/complete_options.h"
#include "endpoint/event_loop.h"
#include "util/exit_detection.h"

namespace crpc {

Endpoint::Endpoint(const EndpointOptions& options) : Endpoint(options, detail::Environment{}) {}

Endpoint::Endpoint(const EndpointOptions& options, detail::Environment&& environment)
    : loop_(std::make_unique<detail::EventLoop>(*this, options, std::move(environment))) {}

// Destruction from the endpoint's own callback terminates the program, with a message, unless that callback
// has called exit. The interrupted poll cannot be completed then.
Endpoint::~Endpoint() {
  if (loop_->is_polling_ && detail::is_current_thread_exiting()) {
    detail::retain_inherited_object(loop_.release());
    return;
  }
  if (!loop_->is_inherited()) {
    loop_->shut_down();
    return;
  }
  loop_->close_inherited_descriptors();
  detail::retain_inherited_object(loop_.release());
}

detail::EventLoop& Endpoint::get_loop() const {
  loop_->fork_detector_.check_not_inherited("Endpoint");
  loop_->ownership_.check_access();
  return *loop_;
}

Endpoint* Endpoint::get_current() { return detail::EventLoop::get_current_endpoint(); }

void Endpoint::set_prefetch_callback(PrefetchCallback callback) {
  get_loop().get_thread_context().stage.set_prefetch_callback(std::move(callback));
}

void Endpoint::register_method(MethodId method, Handler handler, const MethodOptions& options) {
  if (options.dispatch != Dispatch::kInline)
    throw Error("Dispatch::kWorkerPool needs a Server: an Endpoint has no worker threads");
  const std::size_t max_message_bytes = get_loop().options_.limits.max_message_bytes;
  if (options.max_response_bytes > max_message_bytes) {
    throw Error(fmt::format("max_response_bytes of method {} is {}, but max_message_bytes is {}", method,
                            options.max_response_bytes, max_message_bytes));
  }
  handler = detail::make_guarded_handler(std::move(handler), options, get_loop().options_.interceptor);
  get_loop().get_thread_context().register_method(method, std::move(handler), options);
}

Session Endpoint::open_session(const ServerName& server, const SessionOptions& options) {
  return detail::InterceptingSession::wrap_session(Session(get_loop().open_session(server, options, false)),
                                                   loop_->options_.client_interceptor, options.service_name);
}

bool Endpoint::poll() { return get_loop().poll_once(); }

void Endpoint::run_once(SaturatingDuration max_wait) { get_loop().run_once(max_wait); }

void Endpoint::run() {
  const detail::ThreadOwnership::Scope ownership_scope(get_loop().ownership_);
  while (!loop_->is_stop_requested_.load()) run_once();
  loop_->is_stop_requested_.store(false);
}

void Endpoint::stop() {
  loop_->waker_->publish_and_wake([this] { loop_->is_stop_requested_.store(true); });
}

void Endpoint::wake() {
  loop_->waker_->publish_and_wake([] {});
}

void Endpoint::post_task(OnceCallback<> task) {
  loop_->fork_detector_.check_not_inherited("Endpoint");
  loop_->post_task(std::move(task));
}

void Endpoint::schedule_task(SaturatingDuration delay, OnceCallback<> task) {
  get_loop().tasks_.schedule_task(detail::add_saturating(get_time(), delay), std::move(task));
  loop_->wake_foreign_loop();
}

int Endpoint::get_file_descriptor() {
  return get_loop().waker_->get_combined_descriptor(loop_->transport_->get_file_descriptor());
}

int Endpoint::get_socket_descriptor() const {
  loop_->is_socket_exposed_ = true;
  return loop_->transport_->get_file_descriptor();
}

TimePoint Endpoint::get_next_deadline() const {
  return loop_->reported_deadline_ = get_loop().get_next_deadline();
}

Duration Endpoint::get_batch_delay() const { return get_loop().get_batch_delay(); }

void Endpoint::send_withheld_responses(ResponseGroupId group_id) {
  get_loop().get_thread_context().response_groups.queue_group(group_id);
  loop_->wake_foreign_loop();
}

void Endpoint::start_drain() {
  get_loop().start_drain();
  loop_->wake_foreign_loop();
}

bool Endpoint::is_drained() const { return get_loop().get_drain_state() != detail::DrainState::kWaiting; }

bool Endpoint::is_drained_without_loss() const {
  return get_loop().get_drain_state() == detail::DrainState::kComplete;
}

void Endpoint::set_credentials(const Credentials& credentials) {
  detail::validate_new_credentials(credentials, get_loop().options_.credentials.is_insecure());
  loop_->set_credentials(credentials);
  loop_->wake_foreign_loop();
}

Address Endpoint::get_local_address() const { return loop_->transport_->get_local_address(); }

TimePoint Endpoint::get_time() const { return loop_->context_.clock->get_time(); }

const Statistics& Endpoint::get_statistics() const { return *loop_->statistics_; }

std::vector<ConnectionInfo> Endpoint::list_connections() const { return get_loop().list_connections(); }

}  // namespace crpc
