// Two endpoints inside a single-threaded Boost.Asio event loop.
#include <crpc/crpc.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <iostream>

namespace asio = boost::asio;

/// Polls an endpoint when its descriptor is readable or its deadline expires. Destroy it only while the
/// io_context is stopped.
class AsioDriver {
 public:
  AsioDriver(asio::io_context& context, crpc::Endpoint& endpoint)
      : endpoint_(endpoint), descriptor_(context, endpoint.get_file_descriptor()), timer_(context) {
    wait_until_readable();
    update_timer();
  }
  ~AsioDriver() { descriptor_.release(); }  // The endpoint owns the descriptor.

  /// Call this after submitting a call from outside a crpc handler or callback.
  void update_timer() {
    timer_.expires_at(endpoint_.get_next_deadline());
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (!error) poll_endpoint();
    });
  }

 private:
  void wait_until_readable() {
    descriptor_.async_wait(asio::posix::descriptor::wait_read,
                           [this](const boost::system::error_code& error) {
                             if (error) return;
                             poll_endpoint();
                             wait_until_readable();
                           });
  }

  void poll_endpoint() {
    endpoint_.poll();
    update_timer();
  }

  crpc::Endpoint& endpoint_;
  asio::posix::stream_descriptor descriptor_;
  asio::steady_timer timer_;
};

constexpr crpc::MethodId kEcho = 1;

int main() {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  asio::io_context context;

  crpc::Endpoint server({.listen = "127.0.0.1:0", .credentials = key, .service_name = "echo"});
  server.register_method(kEcho, [&context](crpc::ServerCall call) {
    // A deferred reply from an Asio completion handler.
    auto timer = std::make_shared<asio::steady_timer>(context, std::chrono::milliseconds(1));
    timer->async_wait([timer, call = std::move(call)](const boost::system::error_code& /*error*/) mutable {
      call.respond(call.request());
    });
  });
  AsioDriver server_driver(context, server);

  crpc::Endpoint client({.credentials = key});
  AsioDriver client_driver(context, client);

  std::string response;
  client.open_session(server.get_local_address(), {.service_name = "echo"})
      .call(kEcho, crpc::as_bytes("hello, Asio"), {}, [&](crpc::CallResult result) {
        response = result.is_ok() ? crpc::as_text(result.response()) : to_string(result.status);
        context.stop();
      });
  client_driver.update_timer();
  context.run();

  std::cout << response << '\n';
  return response == "hello, Asio" ? 0 : 1;
}
