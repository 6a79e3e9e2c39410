// Real calls between two endpoints whose system calls fail.
#include <map>
#include <memory>
#include <random>

#include "crpc/endpoint.h"
#include "endpoint/environment.h"
#include "unit/transport/transport_fixture.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::HasSubstr;

constexpr MethodId kEcho = 1;

class KernelFaultCall : public ::testing::Test {
 protected:
  std::unique_ptr<Endpoint> open_endpoint(const std::string& listen, SocketApi& api) {
    const EndpointOptions options{
        .listen = listen,
        .credentials = key_,
        .log = [this](LogLevel, std::string_view message) { log_.emplace_back(message); },
        .service_name = ServiceName::make_unnamed()};
    return std::make_unique<Endpoint>(
        options, Environment{.transport = std::make_unique<UdpTransport>(options, statistics_, api)});
  }

  void start_endpoints(const std::string& listen = "127.0.0.1:0") {
    server_ = open_endpoint(listen, server_api_);
    server_->register_method(kEcho, [this](ServerCall call) {
      ++run_counts_[std::string(as_text(call.request()))];
      call.respond(call.request());
    });
    client_ = open_endpoint("", client_api_);
    session_ = client_->open_session(server_->get_local_address(), kUnnamedSession);
  }

  void poll_until(const std::function<bool()>& condition) {
    const TimePoint deadline = get_steady_time() + 90s;
    while (!condition() && get_steady_time() < deadline) {
      client_->poll();
      server_->poll();
    }
    if (condition()) return;
    ADD_FAILURE() << "a call outlived its timeout";
    client_.reset();
  }

  /// Issues small and large calls together. Each must run once and return its own bytes.
  void expect_calls_to_succeed() {
    constexpr std::size_t kCallCount = 200;
    run_counts_.clear();
    std::size_t completed_count = 0;
    for (std::size_t index = 0; index < kCallCount; ++index) {
      std::string request(index % 50 == 0 ? 700000 : 16 + 7 * index, '\0');
      for (char& byte : request) byte = static_cast<char>(random_());
      session_.call(kEcho, as_bytes(request), {.timeout = 60s}, [&, request](const CallResult& result) {
        EXPECT_TRUE(as_text(result.response()) == request) << result.get_error_message();
        ++completed_count;
      });
    }
    poll_until([&] { return completed_count == kCallCount; });
    EXPECT_EQ(run_counts_.size(), kCallCount);
    for (const auto& entry : run_counts_) EXPECT_EQ(entry.second, 1);
  }

  void expect_success_on_small_mtu_path(ScriptedSocketApi& api, int error) {
    // A network drops single datagrams, not whole batches.
    api.has_offload = error != ScriptedSocketApi::kSilentDrop;
    api.select_send_error = [error](const msghdr& message) {
      return message.msg_iov->iov_len > 1372 ? error : 0;
    };
    start_endpoints();
    expect_calls_to_succeed();
    const ConnectionInfo info = client_->list_connections().at(0);
    EXPECT_LE(&api == &client_api_ ? info.send_mtu : info.receive_mtu, 1400U);
  }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the faults are reproducible.
  ScriptedSocketApi server_api_;
  ScriptedSocketApi client_api_;
  ClusterKey key_ = ClusterKey::generate();
  Statistics statistics_;
  std::vector<std::string> log_;
  std::map<std::string, int> run_counts_;
  std::unique_ptr<Endpoint> server_;
  std::unique_ptr<Endpoint> client_;
  Session session_;
};

TEST_F(KernelFaultCall, SegmentationFailuresLoseNoDatagram) {
  client_api_.select_send_error = [](const msghdr& message) { return is_segmented(message) ? EIO : 0; };
  server_api_.select_send_error = [](const msghdr& message) { return is_segmented(message) ? EINVAL : 0; };
  start_endpoints();
  expect_calls_to_succeed();
  EXPECT_EQ(statistics_.send_errors, 0U);
  EXPECT_THAT(log_, Contains(HasSubstr("without UDP segmentation offload")).Times(2));
}

TEST_F(KernelFaultCall, TransientErrorsAndPartialSendsLoseNoCall) {
  start_endpoints();
  for (const int error : {EAGAIN, ENOBUFS, EPERM}) {
    statistics_.send_errors.set_value(0);
    // The transport retries EPERM once, so only consecutive failures are certain to drop a datagram.
    client_api_.select_send_error = [this, error, attempt_count = 0](const msghdr&) mutable {
      const bool is_in_first_burst = ++attempt_count <= 2;
      return random_() % 8 == 0 || is_in_first_burst ? error : 0;
    };
    server_api_.select_send_error = client_api_.select_send_error;
    expect_calls_to_succeed();
    EXPECT_GT(statistics_.send_errors, 0U);
  }
}

TEST_F(KernelFaultCall, CappedBuffersLoseNoCall) {
  client_api_.max_buffer_bytes = server_api_.max_buffer_bytes = 212992;
  start_endpoints();
  expect_calls_to_succeed();
  EXPECT_THAT(log_, Contains(HasSubstr("net.core.rmem_max")));
}

TEST_F(KernelFaultCall, DeadPeerFailsOnlyItsOwnCalls) {
  start_endpoints();
  TestSocket dead_peer;
  dead_peer.refuse_datagrams();
  std::vector<Execution> executions;
  client_->open_session(dead_peer.get_address(), kUnnamedSession)
      .call(kEcho, as_bytes("a"), {.timeout = 300ms},
            [&](const CallResult& result) { executions.push_back(result.execution); });
  expect_calls_to_succeed();
  poll_until([&] { return !executions.empty(); });
  EXPECT_EQ(executions, std::vector{Execution::kNotExecuted});
  EXPECT_EQ(statistics_.send_errors, 0U);
}

TEST_F(KernelFaultCall, WildcardServerServesASecondaryAddress) {
  start_endpoints("0.0.0.0:0");
  session_ = client_->open_session("127.0.0.2:" + std::to_string(server_->get_local_address().port),
                                   kUnnamedSession);
  expect_calls_to_succeed();
}

TEST_F(KernelFaultCall, PathThatDropsFullSizeRequestsLosesNoCall) {
  expect_success_on_small_mtu_path(client_api_, ScriptedSocketApi::kSilentDrop);
}

TEST_F(KernelFaultCall, PathThatDropsFullSizeResponsesLosesNoCall) {
  expect_success_on_small_mtu_path(server_api_, ScriptedSocketApi::kSilentDrop);
}

TEST_F(KernelFaultCall, EmsgsizeOnTheClientLosesNoCall) {
  expect_success_on_small_mtu_path(client_api_, EMSGSIZE);
}

TEST_F(KernelFaultCall, EmsgsizeOnTheServerLosesNoCall) {
  expect_success_on_small_mtu_path(server_api_, EMSGSIZE);
}

}  // namespace
}  // namespace crpc::detail
