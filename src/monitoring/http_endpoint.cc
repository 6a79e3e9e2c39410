#include "crpc/http_endpoint.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <list>

#include "crpc/server.h"
#include "util/start_thread.h"

namespace crpc {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;
using HttpResponse = http::response<http::string_body>;

/// Beyond this, a new connection closes the oldest, so idle ones can neither block a probe nor use up the
/// process's descriptors.
constexpr std::size_t kMaxHttpConnections = 64;
/// An error of accept, such as EMFILE, persists, so repeating it at once would occupy a core.
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);

std::string call_if_set(const std::function<std::string()>& function) { return function ? function() : ""; }

HttpResponse make_text_response(http::status status, std::string text) {
  HttpResponse response(status, 11, std::move(text));
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.set("X-Content-Type-Options", "nosniff");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

HttpResponse answer_request(const HttpEndpointOptions& options,
                            const http::request<http::empty_body>& request) try {
  if (request.method() != http::verb::get && request.method() != http::verb::head)
    return make_text_response(http::status::method_not_allowed, "expected GET or HEAD\n");
  const auto path = request.target().substr(0, request.target().find('?'));
  if (path == "/metrics") return make_text_response(http::status::ok, call_if_set(options.format_metrics));
  if (path != "/healthz" && path != "/readyz")
    return make_text_response(http::status::not_found, "expected /metrics, /healthz or /readyz\n");
  std::string reason = call_if_set(options.check_liveness);
  if (reason.empty() && path == "/readyz") reason = call_if_set(options.check_readiness);
  return reason.empty() ? make_text_response(http::status::ok, "ok\n")
                        : make_text_response(http::status::service_unavailable, reason + "\n");
} catch (const std::exception& error) {
  return make_text_response(http::status::internal_server_error, fmt::format("{}\n", error.what()));
}

tcp::endpoint convert_to_tcp(const Address& address) {
  const boost::asio::ip::address_v6 ip(address.ip, address.scope_id);
  if (address.is_ipv4()) return {make_address_v4(boost::asio::ip::v4_mapped, ip), address.port};
  return {ip, address.port};
}

}  // namespace

class HttpEndpoint::Listener {
 public:
  explicit Listener(const HttpEndpointOptions& options)
      : options_(options),
        address_(Address::resolve(options.listen)),
        acceptor_(context_, convert_to_tcp(address_)) {
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    address_.port = acceptor_.local_endpoint().port();
    accept_connection();
    thread_ = detail::start_thread("crpc-http", [this] { context_.run(); });
  }
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener() { context_.stop(); }

  const Address& get_address() const { return address_; }

 private:
  /// One request and its response. Its pending operation owns it.
  struct Connection {
    explicit Connection(tcp::socket accepted_socket) : socket(std::move(accepted_socket)) {}

    tcp::socket socket;
    boost::beast::flat_buffer buffer;
    http::request<http::empty_body> request;
    HttpResponse response;
  };

  void accept_connection() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) serve_connection(std::make_shared<Connection>(std::move(socket)));
      retry_timer_.expires_after(error ? kAcceptRetryDelay : kAcceptRetryDelay.zero());
      retry_timer_.async_wait([this](error_code) { accept_connection(); });
    });
  }

  void serve_connection(const std::shared_ptr<Connection>& connection) {
    fcntl(connection->socket.native_handle(), F_SETFD, FD_CLOEXEC);
    connections_.remove_if([](const std::weak_ptr<Connection>& other) { return other.expired(); });
    if (connections_.size() == kMaxHttpConnections) {
      error_code ignored_error;
      connections_.front().lock()->socket.close(ignored_error);
      connections_.pop_front();
    }
    connections_.push_back(connection);
    http::async_read(connection->socket, connection->buffer, connection->request,
                     [this, connection](error_code error, std::size_t) {
                       connection->response =
                           error ? make_text_response(http::status::bad_request, error.message() + "\n")
                                 : answer_request(options_, connection->request);
                       if (connection->request.method() == http::verb::head)
                         connection->response.body().clear();
                       http::async_write(connection->socket, connection->response,
                                         [connection](error_code, std::size_t) {});
                     });
  }

  HttpEndpointOptions options_;
  Address address_;
  boost::asio::io_context context_;
  tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_{context_};
  /// In order of arrival.
  std::list<std::weak_ptr<Connection>> connections_;
  /// Last, so that it ends before the other members are destroyed.
  std::jthread thread_;
};

HttpEndpoint::HttpEndpoint(const HttpEndpointOptions& options) try
    : listener_(std::make_unique<Listener>(options)) {
} catch (const boost::system::system_error& error) {
  throw Error(fmt::format("cannot serve HTTP at {}: {}", options.listen, error.code().message()));
}

HttpEndpoint::~HttpEndpoint() = default;

Address HttpEndpoint::get_local_address() const { return listener_->get_address(); }

HttpEndpointOptions make_http_options(std::string listen, const Server& server) {
  return {.listen = std::move(listen),
          .format_metrics = [&server] { return format_prometheus(server.get_statistics()); },
          .check_liveness =
              [&server] {
                const std::uint64_t count = server.get_statistics().stuck_threads;
                return count == 0 ? "" : fmt::format("{} server threads are stuck", count);
              }};
}

}  // namespace crpc
