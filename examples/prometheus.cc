// Serves a Server's statistics at /metrics with Boost.Beast.
//
//   crpc-example-prometheus 9400   serves http://127.0.0.1:9400/metrics until it is interrupted
//   crpc-example-prometheus        scrapes itself once on a free port and prints the result
#include <crpc/crpc.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <iostream>
#include <thread>

namespace beast = boost::beast;
namespace http = beast::http;
using boost::asio::ip::tcp;

struct Scrape {
  explicit Scrape(tcp::socket socket) : stream(std::move(socket)) {}

  beast::tcp_stream stream;
  beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response{http::status::not_found, 11};
};

void answer_scrape(const std::shared_ptr<Scrape>& scrape, const crpc::Server& server) {
  scrape->stream.expires_after(std::chrono::seconds(10));
  http::async_read(
      scrape->stream, scrape->buffer, scrape->request,
      [scrape, &server](beast::error_code error, std::size_t) {
        if (error) return;
        if (scrape->request.method() == http::verb::get && scrape->request.target() == "/metrics") {
          scrape->response.result(http::status::ok);
          scrape->response.set(http::field::content_type, "text/plain; version=0.0.4");
          // Reading the statistics does not interrupt the endpoint threads.
          scrape->response.body() = crpc::format_prometheus(server.get_statistics());
        }
        scrape->response.keep_alive(false);
        scrape->response.prepare_payload();
        http::async_write(scrape->stream, scrape->response, [scrape](beast::error_code, std::size_t) {});
      });
}

void accept_scrapes(tcp::acceptor& acceptor, const crpc::Server& server) {
  acceptor.async_accept([&](beast::error_code error, tcp::socket socket) {
    if (!error) answer_scrape(std::make_shared<Scrape>(std::move(socket)), server);
    // An error such as EMFILE persists, so accepting again at once would occupy a core.
    const auto timer = std::make_shared<boost::asio::steady_timer>(
        acceptor.get_executor(), std::chrono::milliseconds(error ? 100 : 0));
    timer->async_wait([timer, &acceptor, &server](beast::error_code) { accept_scrapes(acceptor, server); });
  });
}

std::string fetch_metrics(const tcp::endpoint& address) {
  boost::asio::io_context context;
  tcp::socket socket(context);
  socket.connect(address);
  http::write(socket, http::request<http::empty_body>(http::verb::get, "/metrics", 10));
  beast::flat_buffer buffer;
  http::response<http::string_body> response;
  http::read(socket, buffer, response);
  return response.body();
}

int main(int argc, char** argv) try {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  crpc::Server server({.listen = "127.0.0.1:0", .credentials = key, .service_name = "echo"});
  server.start();
  const crpc::CallResult ping = crpc::Client({.credentials = key})
                                    .open_session(server.get_local_address(), {.service_name = "echo"})
                                    .call_blocking(crpc::kPingMethod, crpc::ByteView{});
  if (!ping.is_ok()) return 1;

  const std::uint16_t port = argc > 1 ? crpc::Address::resolve(std::string("127.0.0.1:") + argv[1]).port : 0;
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), port});
  accept_scrapes(acceptor, server);
  std::cout << "# serving http://" << acceptor.local_endpoint() << "/metrics" << std::endl;
  const tcp::endpoint address = acceptor.local_endpoint();
  std::jthread http_thread([&context](const std::stop_token& stop_token) {
    const std::stop_callback stop_context(stop_token, [&context] { context.stop(); });
    context.run();
  });
  if (argc > 1) http_thread.join();  // Until the process is interrupted.

  const std::string metrics = fetch_metrics(address);
  std::cout << metrics;
  return metrics.find("crpc_handlers_run_total 1\n") != std::string::npos ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
