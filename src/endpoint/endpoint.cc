#include "crpc/endpoint.h"

#include "endpoint/event_loop.h"

namespace crpc {

Endpoint::Endpoint(const EndpointOptions& options) : Endpoint(options, detail::Environment{}) {}

Endpoint::Endpoint(const EndpointOptions& options, detail::Environment&& environment)
    : loop_(std::make_unique<detail::EventLoop>(*this, options, std::move(environment))) {}

// Destruction from the endpoint's own callback terminates the program, with a message.
Endpoint::~Endpoint() { loop_->shut_down(); }

Endpoint* Endpoint::get_current() { return detail::EventLoop::get_current_endpoint(); }

void Endpoint::set_prefetch_callback(PrefetchCallback callback) {
  loop_->get_server().set_prefetch_callback(std::move(callback));
}

void Endpoint::register_method(MethodId method, Handler handler) {
  loop_->get_server().register_method(method, std::move(handler));
}

Session Endpoint::open_session(const Address& server, const SessionOptions& options) {
  loop_->transport_->validate_destination(server);
  auto backend =
      std::make_shared<detail::EndpointSession>(*loop_, loop_->client_.open_session(server, options));
  loop_->sessions_.push_back(*backend);
  return Session(std::move(backend));
}

bool Endpoint::poll() { return loop_->poll_once(); }

void Endpoint::run_once(Duration max_wait) { loop_->run_once(max_wait); }

void Endpoint::run() {
  while (!loop_->is_stop_requested_.load()) run_once();
  loop_->is_stop_requested_.store(false);
}

void Endpoint::stop() {
  loop_->is_stop_requested_.store(true);
  wake();
}

void Endpoint::wake() { loop_->waker_->wake_endpoint(); }

void Endpoint::post_task(std::function<void()> task) {
  loop_->tasks_.post_task(std::move(task));
  wake();
}

void Endpoint::schedule_task(Duration delay, std::function<void()> task) {
  loop_->tasks_.schedule_task(detail::add_saturating(get_time(), delay), std::move(task));
}

int Endpoint::get_file_descriptor() {
  return loop_->waker_->get_combined_descriptor(loop_->transport_->get_file_descriptor());
}

int Endpoint::get_socket_descriptor() const { return loop_->transport_->get_file_descriptor(); }

TimePoint Endpoint::get_next_deadline() const { return loop_->get_next_deadline(); }

Duration Endpoint::get_batch_delay() const { return loop_->get_server().get_batch_delay(); }

void Endpoint::start_drain() { loop_->get_server().start_drain(); }

bool Endpoint::is_drained() const { return loop_->get_server().is_drained(); }

void Endpoint::set_credentials(const Credentials& credentials) {
  validate_options(EndpointOptions{.credentials = credentials});
  if (credentials.is_insecure() != loop_->options_.credentials.is_insecure()) {
    throw Error("set_credentials cannot change a running endpoint between cluster keys and insecure");
  }
  loop_->context_.key_ring = detail::KeyRing(credentials);
  loop_->options_.credentials = credentials;
  loop_->client_.handle_key_change();
  if (loop_->server_) loop_->server_->handle_key_change();
}

Address Endpoint::get_local_address() const { return loop_->transport_->get_local_address(); }

TimePoint Endpoint::get_time() const { return loop_->context_.clock->get_time(); }

const Statistics& Endpoint::get_statistics() const { return *loop_->statistics_; }

std::vector<ConnectionInfo> Endpoint::list_connections() const {
  std::vector<ConnectionInfo> connections;
  loop_->client_.get_connections().list_connections(connections, get_time());
  if (loop_->server_) loop_->server_->list_connections(connections);
  return connections;
}

}  // namespace crpc
