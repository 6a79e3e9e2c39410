#include "crpc/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "api/intercepting_session.h"
#include "runtime/host.h"
#include "runtime/proxy_session.h"
#include "runtime/server_numbering.h"
#include "runtime/thread_group.h"

namespace crpc {

struct Client::State {
  explicit State(const ClientOptions& options)
      : threads("Client", options.thread_count, options.cpus), interceptor(options.client_interceptor) {}

  /// Returns the thread that owns the connection to `server`. Unlike a hash, round-robin assignment
  /// balances the threads with few servers too.
  std::shared_ptr<detail::ClientThread> assign_thread(const ServerName& server,
                                                      std::uint32_t connection_index) {
    const std::lock_guard lock(mutex);
    const std::size_t next_number = numbering.get_next_number();
    const std::size_t number = numbering.assign_number(server, connection_index);
    const std::size_t thread_count = threads.get_threads().size();
    auto thread =
        std::static_pointer_cast<detail::ClientThread>(threads.get_threads()[number % thread_count]);
    if (number == next_number && number >= thread_count) thread->expect_several_peers();
    return thread;
  }

  detail::ThreadGroup threads;
  ClientInterceptor interceptor;
  detail::Host* host = nullptr;
  bool is_ipv4_only = false;
  std::mutex mutex;
  detail::ServerNumbering numbering;
};

Client::Client(const ClientOptions& options) : state_(std::make_unique<State>(options)) {
  detail::check_option_range("ring_bytes", options.ring_bytes, 1 << 14, 1 << 30);
  if (!std::has_single_bit(options.ring_bytes)) {
    throw Error(fmt::format("ring_bytes is {}, but must be a power of two", options.ring_bytes));
  }
  const auto client_group = std::make_shared<detail::ClientGroup>();
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    state_->threads.add_thread(std::make_shared<detail::ClientThread>(
        detail::make_endpoint_options(options, index), options.ring_bytes, client_group));
  }
  state_->is_ipv4_only = state_->threads.get_threads()[0]->get_endpoint().get_local_address().is_ipv4();
  state_->threads.start();
}

Client::Client(const ClientOptions& options, detail::Host& host) : state_(std::make_unique<State>(options)) {
  state_->host = &host;
  host.attach_client(state_->threads);
}

// Callbacks that run during stop may still use this object.
Client::~Client() {
  if (state_->threads.is_inherited()) {
    state_->threads.close_inherited_descriptors();
    detail::retain_inherited_object(state_.release());
  } else {
    state_->threads.stop();
  }
}

Session Client::open_session(const ServerName& server, const SessionOptions& options) {
  state_->threads.check_not_inherited();
  if (state_->host != nullptr) return state_->host->get_client_endpoint().open_session(server, options);
  validate_options(options);
  // The endpoint thread opens the session later, where an exception could not reach the caller.
  const std::vector<Address> addresses = server.get_addresses();
  if (!addresses.empty() && std::all_of(addresses.begin(), addresses.end(), [this](const Address& address) {
        return address.port == 0 || (state_->is_ipv4_only && !address.is_ipv4());
      })) {
    throw Error(fmt::format(
        "cannot open a session to {}: {}", server.to_string(),
        addresses.back().port == 0 ? "the port must be from 1 to 65535" : "this host has no IPv6"));
  }
  return detail::InterceptingSession::wrap_session(
      detail::make_proxy_session(state_->assign_thread(server, options.connection_index), server, options),
      state_->interceptor, options.service_name);
}

bool Client::is_inherited() const { return state_->threads.is_inherited(); }

void Client::set_credentials(const Credentials& credentials) { state_->threads.set_credentials(credentials); }

void Client::run_on_endpoints(const Callback<Endpoint&, std::size_t>& task) {
  state_->threads.run_on_endpoints("run_on_endpoints", task);
}

Statistics Client::get_statistics() const { return state_->threads.get_statistics(); }

std::vector<ConnectionInfo> Client::list_connections() const { return state_->threads.list_connections(); }

}  // namespace crpc
