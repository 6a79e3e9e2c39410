// What a process sends to members of etcd that are too slow to answer.

#include "replication/etcd/hedged_http_client.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "process/operations/etcd_cluster.h"
#include "replication/etcd/cluster_vote.h"
#include "unit/replication/storage/store_contract.h"
#include "util/file_descriptor.h"

namespace {

constexpr std::string_view kUnansweredHost = "unanswered.invalid";
constexpr std::string_view kLoopbackHost = "loopback.invalid";
/// A lookup of kUnansweredHost blocks for as long as this is set, and one of kLoopbackHost fails.
std::atomic<bool> is_name_server_down = false;

}  // namespace

// Replaces the function of the C library, also for libcurl.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  if (host != nullptr && host == kUnansweredHost) {
    is_name_server_down.wait(true);
    return EAI_AGAIN;
  }
  if (host != nullptr && host == kLoopbackHost) {
    if (is_name_server_down) return EAI_AGAIN;
    host = "127.0.0.1";
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints,
                                                                                   result);
}

namespace crpc::test {
namespace {

using namespace std::chrono_literals;
using replication::detail::HttpResult;

std::optional<std::uint64_t> get_constant_cluster_id(const std::string& /*body*/) { return 1; }

/// Accepts connections, and answers only on demand.
class SilentServer {
 public:
  SilentServer() {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    if (bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), size) != 0 ||
        listen(listener_.get(), SOMAXCONN) != 0 ||
        getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0)
      throw Error("cannot listen on the loopback address");
    address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  const std::string& get_address() const { return address_; }

  /// An unanswered request occupies its connection, so this is also the number of requests.
  std::size_t count_connections() {
    for (int descriptor = 0; (descriptor = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;)
      connections_.emplace_back(descriptor);
    return connections_.size();
  }

  /// Waits for the next request that contains `text`, and returns its connection.
  int receive_request(std::string_view text) {
    for (int count = 0; count < 60'000; ++count, std::this_thread::sleep_for(1ms)) {
      count_connections();
      for (const detail::FileDescriptor& connection : connections_) {
        std::array<char, 4096> bytes{};
        if (recv(connection.get(), bytes.data(), bytes.size() - 1, MSG_DONTWAIT) > 0 &&
            std::string_view(bytes.data()).find(text) != std::string_view::npos)
          return connection.get();
      }
    }
    throw Error(fmt::format("no request with '{}' has arrived", text));
  }

  static void send_response(int connection, std::string_view body) {
    const std::string bytes =
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
    ASSERT_EQ(send(connection, bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
  }

 private:
  detail::FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  std::string address_;
  std::vector<detail::FileDescriptor> connections_;
};

/// Submits a request 20 times, as a replica repeats it. Returns the copies that three members get in 1 s.
std::size_t count_copies(const std::function<void(ConfigurationStore&)>& submit_request) {
  std::array<SilentServer, 3> servers;
  const auto store = replication::open_store(fmt::format("etcd:{},{},{}", servers[0].get_address(),
                                                         servers[1].get_address(), servers[2].get_address()),
                                             {.timeout = 60s});
  std::this_thread::sleep_for(500ms);  // The first requests would wait this long for the keepalives.
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 1; index <= 20; ++index) {
    submit_request(*store);
    std::this_thread::sleep_until(start_time + index * 50ms);
  }
  std::size_t count = 0;
  for (SilentServer& server : servers) count += server.count_connections();
  return count - std::min(count, servers.size());  // Each also has a keepalive.
}

TEST(HedgedHttpClient, RepeatedReadsReachEachSlowMemberOnce) {
  EXPECT_LE(count_copies([](ConfigurationStore& store) { store.read_record("bank", 0, [](const auto&) {}); }),
            3U);
}

TEST(HedgedHttpClient, RepeatedSwapsShareOneScheduleOfCopies) {
  ShardRecord record;
  record.shard_count = 1;
  record.addresses = make_shard_addresses(1).front();
  const auto submit_swap = [&](ConfigurationStore& store) {
    store.compare_and_swap("bank", record, record, [](const auto&) {});
  };
  EXPECT_LE(count_copies(submit_swap), 30U);
}

// A completed request gets no further copy, so the second one cannot have waited for the hedge delay.
TEST(HedgedHttpClient, SwapToTheNextEpochReachesTwoMembersAtOnce) {
  std::array<SilentServer, 2> servers;
  const auto store = replication::open_store(
      fmt::format("etcd:{},{}", servers[0].get_address(), servers[1].get_address()), {.timeout = 60s});
  ShardRecord record;
  record.shard_count = 1;
  record.addresses = make_shard_addresses(1).front();
  record.epoch = 1;
  ShardRecord replacement = record;
  ++replacement.epoch;
  store->compare_and_swap("bank", record, replacement, [](const auto&) {});
  SilentServer::send_response(servers[0].receive_request("compare"), R"({"header":{"cluster_id":"1"}})");
  EXPECT_NO_THROW(servers[1].receive_request("compare"));
}

// The earlier response may predate a write that the second caller knows.
TEST(HedgedHttpClient, ResponseAnswersNoRequestThatWasPostedAfterItsCopyWasSent) {
  SilentServer server;
  std::array<std::promise<std::string>, 2> bodies;
  replication::detail::HedgedHttpClient client({"http://" + server.get_address() + "/"}, {.timeout = 60s},
                                               {"keepalive", "{}"}, get_constant_cluster_id);
  const auto post_read = [&](std::promise<std::string>& body) {
    client.post_request({"read", "{}"}, [&body](const HttpResult& result) { body.set_value(result.body); });
  };
  post_read(bodies[0]);
  const int connection = server.receive_request("/read");
  post_read(bodies[1]);
  // Requests are handled in order, so the second read has joined the first when this one arrives.
  client.post_request({"marker", "{}"}, [](const HttpResult&) {});
  server.receive_request("/marker");
  SilentServer::send_response(connection, "old");
  EXPECT_EQ(bodies[0].get_future().get(), "old");
  SilentServer::send_response(server.receive_request("/read"), "new");
  EXPECT_EQ(bodies[1].get_future().get(), "new");
}

TEST(HedgedHttpClient, UnansweredLookupOfOneMemberDelaysNoRequestToAnother) {
  SilentServer server;
  is_name_server_down = true;
  {
    replication::detail::HedgedHttpClient client(
        {fmt::format("http://{}:1/", kUnansweredHost), "http://" + server.get_address() + "/"},
        {.timeout = 200ms}, {"keepalive", "{}"}, get_constant_cluster_id);
    std::this_thread::sleep_for(500ms);  // The keepalive has timed out, and its lookup is still running.
    std::promise<void> timeout;
    client.post_request({"read", "{}"}, [&](const HttpResult&) { timeout.set_value(); });
    EXPECT_EQ(timeout.get_future().wait_for(30s), std::future_status::ready);
    is_name_server_down = false;
    is_name_server_down.notify_all();
  }
}

TEST(HedgedHttpClient, MemberKeepsItsAddressWhileLookupsFail) {
  SilentServer server;
  const std::string port = server.get_address().substr(server.get_address().find(':'));
  std::promise<std::string> body;
  replication::detail::HedgedHttpClient client({fmt::format("http://{}{}/", kLoopbackHost, port)},
                                               {.timeout = 60s}, {"keepalive", "{}"},
                                               get_constant_cluster_id);
  // A failed attempt makes the client look the name up again.
  shutdown(server.receive_request("/keepalive"), SHUT_RDWR);
  is_name_server_down = true;
  std::this_thread::sleep_for(1200ms);
  client.post_request({"read", "{}"}, [&](const HttpResult& result) { body.set_value(result.body); });
  SilentServer::send_response(server.receive_request("/read"), "value");
  EXPECT_EQ(body.get_future().get(), "value");
  is_name_server_down = false;
}

TEST(HedgedHttpClient, ConnectionsAreClosedByExec) {
  SilentServer server;
  const replication::detail::HedgedHttpClient client({"http://" + server.get_address() + "/"},
                                                     {.timeout = 60s}, {"keepalive", "{}"},
                                                     get_constant_cluster_id);
  sockaddr_in client_address{};
  socklen_t size = sizeof(client_address);
  ASSERT_EQ(
      getpeername(server.receive_request("/keepalive"), reinterpret_cast<sockaddr*>(&client_address), &size),
      0);
  std::vector<int> flags;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    sockaddr_in address{};
    size = sizeof(address);
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
        address.sin_family == AF_INET && address.sin_port == client_address.sin_port)
      flags.push_back(fcntl(descriptor, F_GETFD));
  }
  EXPECT_THAT(flags, ::testing::ElementsAre(FD_CLOEXEC));
}

TEST(ClusterVote, MinorityIsRejectedUntilTheAnswersOfTheOthersExpire) {
  replication::detail::ClusterVote vote(3);
  TimePoint now{};
  vote.record_answer(0, 7, now);
  EXPECT_FALSE(vote.is_outvoted(0, now));
  EXPECT_FALSE(vote.has_majority(now));
  vote.record_answer(1, 8, now);
  EXPECT_TRUE(vote.is_outvoted(0, now));
  EXPECT_TRUE(vote.is_outvoted(1, now));
  vote.record_answer(2, 8, now);
  EXPECT_TRUE(vote.is_outvoted(0, now));
  EXPECT_FALSE(vote.is_outvoted(1, now));
  EXPECT_TRUE(vote.has_majority(now));
  now += replication::detail::ClusterVote::kAnswerLifetime;
  vote.record_answer(0, 7, now);
  EXPECT_FALSE(vote.is_outvoted(0, now));
}

}  // namespace
}  // namespace crpc::test
