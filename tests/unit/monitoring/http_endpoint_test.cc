#include "crpc/http_endpoint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <future>
#include <thread>

#include "crpc/client.h"
#include "crpc/server.h"

namespace crpc {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;
using TcpStream = boost::asio::ip::tcp::iostream;

/// Returns the whole response.
std::string send_request(const HttpEndpoint& endpoint, const std::string& request_line) {
  TcpStream stream("127.0.0.1", std::to_string(endpoint.get_local_address().port));
  stream << request_line << " HTTP/1.1\r\nHost: test\r\n\r\n" << std::flush;
  return {std::istreambuf_iterator<char>(stream), {}};
}

auto is_response(const std::string& status, const std::string& body) {
  return AllOf(StartsWith("HTTP/1.1 " + status), EndsWith("\r\n\r\n" + body));
}

TEST(HttpEndpoint, ProbesStateWhyTheyFail) {
  std::atomic<bool> is_live{true};
  std::atomic<bool> is_ready{false};
  const HttpEndpoint endpoint({.listen = "127.0.0.1:0",
                               .check_liveness = [&] { return is_live ? "" : "broken"; },
                               .check_readiness = [&] { return is_ready ? "" : "<loading>"; }});
  EXPECT_THAT(send_request(endpoint, "GET /healthz"), is_response("200", "ok\n"));
  EXPECT_THAT(send_request(endpoint, "GET /readyz"),
              AllOf(is_response("503", "<loading>\n"), HasSubstr("text/plain")));
  is_ready = true;
  EXPECT_THAT(send_request(endpoint, "GET /readyz?verbose"), is_response("200", "ok\n"));
  EXPECT_THAT(send_request(endpoint, "HEAD /readyz"), is_response("200", ""));
  is_live = false;
  EXPECT_THAT(send_request(endpoint, "GET /healthz"), is_response("503", "broken\n"));
  EXPECT_THAT(send_request(endpoint, "GET /readyz"), is_response("503", "broken\n"));
}

TEST(HttpEndpoint, ErrorsHaveTheirStatus) {
  const HttpEndpoint endpoint(
      {.listen = "127.0.0.1:0", .format_metrics = []() -> std::string { throw Error("no metrics"); }});
  EXPECT_THAT(send_request(endpoint, "GET /metrics"), is_response("500", "no metrics\n"));
  EXPECT_THAT(send_request(endpoint, "GET /"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request(endpoint, "POST /healthz"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(send_request(endpoint, "not a request"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT([&] { const HttpEndpoint second({.listen = endpoint.get_local_address().to_string()}); },
              ThrowsMessage<Error>(HasSubstr("cannot serve HTTP at 127.0.0.1:")));
}

TEST(HttpEndpoint, IdleConnectionsBlockNoProbe) {
  const HttpEndpoint endpoint({.listen = "127.0.0.1:0"});
  std::deque<TcpStream> idle_streams;
  for (int count = 0; count < 100; ++count)
    idle_streams.emplace_back("127.0.0.1", std::to_string(endpoint.get_local_address().port));
  EXPECT_THAT(send_request(endpoint, "GET /healthz"), is_response("200", "ok\n"));
  EXPECT_EQ(idle_streams.front().get(), EOF);
}

TEST(HttpEndpoint, ServerIsLiveUnlessAThreadIsStuck) {
  const ClusterKey key = ClusterKey::generate();
  Server server({.listen = "127.0.0.1:0",
                 .thread_count = 2,
                 .credentials = key,
                 .log = [](auto, auto) {},
                 .service_name = "test"});
  server.start();
  const HttpEndpoint endpoint(make_http_options("127.0.0.1:0", server));
  Client client({.credentials = key});
  const Session session = client.open_session(server.get_local_address(), {.service_name = "test"});
  ASSERT_TRUE(session.call_blocking(kPingMethod, ByteView(), {.timeout = 60s}).is_ok());
  // The bucket from 0.92 to 1.05 ms resolves a p99 of 1 ms.
  EXPECT_THAT(send_request(endpoint, "GET /metrics"),
              AllOf(HasSubstr("\ncrpc_server_connections 1\n"), HasSubstr("le=\"0.000917504\""),
                    HasSubstr("le=\"0.001048576\"")));

  const auto wait_for_response = [&](const auto& matcher) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!testing::Value(send_request(endpoint, "GET /healthz"), matcher)) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(10ms);
    }
    return true;
  };
  std::promise<void> release;
  server.post_task(1, [future = release.get_future().share()](Endpoint&) { future.wait(); });
  EXPECT_TRUE(wait_for_response(is_response("503", "1 server threads are stuck\n")));
  release.set_value();
  EXPECT_TRUE(wait_for_response(is_response("200", "ok\n")));
}

}  // namespace
}  // namespace crpc
