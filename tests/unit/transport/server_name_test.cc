// Lookups of a list of host names, with a replaced getaddrinfo.

#include "crpc/server_name.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "core/path/name_state.h"
#include "crpc/builtin_methods.h"
#include "crpc/endpoint.h"
#include "crpc/server.h"

namespace {

constinit std::atomic<const char*> moving_host_ip{"127.0.0.1"};
constinit std::atomic<bool> is_slow_host_blocked{false};
constinit std::atomic<int> slow_lookup_count{0};

constinit std::atomic<const char*> dual_host_ip{nullptr};
constinit std::atomic<int> ipv4_error_code{0};

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  const std::string_view name = host != nullptr ? host : "";
  if (name == "moving.invalid") host = moving_host_ip;
  if (name == "slow.invalid") {
    ++slow_lookup_count;
    is_slow_host_blocked.wait(true);
    host = "127.0.0.9";
  }
  if (name == "dual.invalid") {
    if (hints->ai_family == AF_INET && ipv4_error_code != 0) return ipv4_error_code;
    host = hints->ai_family == AF_INET ? "127.0.0.1" : dual_host_ip.load();
  }
  if (host == nullptr && !name.empty()) return EAI_AGAIN;
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints,
                                                                                   result);
}

namespace crpc {
namespace {

void expect_refresh(const ServerName& name, const std::string& expected_text) {
  using namespace std::chrono_literals;
  const std::vector<Address> expected = ServerName::resolve(expected_text).get_addresses();
  for (const auto deadline = std::chrono::steady_clock::now() + 30s;
       name.get_addresses() != expected && std::chrono::steady_clock::now() < deadline;) {
    name.start_refresh();
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(name.get_addresses(), expected);
}

TEST(ServerNameLookupTest, BlockedLookupDelaysNoOtherEntry) {
  moving_host_ip = "127.0.0.1";
  const ServerName name = ServerName::resolve("slow.invalid:7400,moving.invalid:7400,127.0.0.8:7400");
  is_slow_host_blocked = true;
  for (const char* ip : {"127.0.0.2", "127.0.0.3"}) {
    moving_host_ip = ip;
    expect_refresh(name, std::string("127.0.0.9:7400,") + ip + ":7400,127.0.0.8:7400");
  }
  is_slow_host_blocked = false;
  is_slow_host_blocked.notify_all();
}

// See journal/bugs/failed-lookups-change-sessions.md.
TEST(ServerNameLookupTest, FailedQueryForOneIpVersionKeepsItsAddresses) {
  dual_host_ip = "127.0.0.1";
  const ServerName name = ServerName::resolve("dual.invalid:7400");
  ipv4_error_code = EAI_AGAIN;
  dual_host_ip = "::1";
  expect_refresh(name, "127.0.0.1:7400,[::1]:7400");
  ipv4_error_code = EAI_NODATA;
  expect_refresh(name, "[::1]:7400");
}

// As when the hosts file overrides DNS, which a query for the other IP version still reaches.
TEST(ServerNameLookupTest, WorkingQueryForOneIpVersionKeepsNoAddress) {
  dual_host_ip = "127.0.0.1";
  const ServerName name = ServerName::resolve("dual.invalid:7400");
  ipv4_error_code = 0;
  dual_host_ip = "::1";
  expect_refresh(name, "[::1]:7400");
}

TEST(ServerNameLookupTest, SessionWithAFailedLookupSharesTheConnectionToItsName) {
  Server server({.listen = "127.0.0.1:0",
                 .thread_count = 1,
                 .credentials = Credentials::make_insecure(),
                 .service_name = "test"});
  server.start();
  const std::string text = "moving.invalid:" + std::to_string(server.get_local_address().port);
  Endpoint endpoint({.credentials = Credentials::make_insecure()});
  moving_host_ip = "127.0.0.1";
  const Session first_session = endpoint.open_session(text, {.service_name = "test"});
  ASSERT_EQ(first_session.call_blocking(kPingMethod, ByteView{}, {std::chrono::seconds(30)}).status,
            Status::kOk);
  moving_host_ip = nullptr;
  const Session session = endpoint.open_session(text, {.service_name = "test"});
  EXPECT_EQ(session.call_blocking(kPingMethod, ByteView{}, {std::chrono::seconds(30)}).status, Status::kOk);
}

TEST(ServerNameLookupTest, LongListUsesFewThreadsAndNotifiesOnce) {
  using namespace std::chrono_literals;
  constexpr int kEntryCount = 300;
  constexpr int kMaxThreadCount = 64;
  std::string text = "slow.invalid:1";
  for (int port = 2; port <= kEntryCount; ++port) text += ",slow.invalid:" + std::to_string(port);
  const ServerName name = ServerName::resolve(text);
  detail::NameState& state = *detail::NameState::find_state(name);
  const std::uint64_t version = state.get_version();
  const auto wait_until = [](const auto& condition) {
    for (const auto deadline = std::chrono::steady_clock::now() + 30s;
         !condition() && std::chrono::steady_clock::now() < deadline;)
      std::this_thread::sleep_for(1ms);
  };
  const int initial_count = slow_lookup_count;
  is_slow_host_blocked = true;
  state.start_refresh(Duration::zero());
  wait_until([&] { return slow_lookup_count - initial_count >= kMaxThreadCount; });
  std::this_thread::sleep_for(50ms);  // Excess threads would start meanwhile.
  EXPECT_EQ(slow_lookup_count - initial_count, kMaxThreadCount);
  is_slow_host_blocked = false;
  is_slow_host_blocked.notify_all();
  wait_until([&] { return state.get_version() != version; });
  EXPECT_EQ(slow_lookup_count - initial_count, kEntryCount);
  EXPECT_EQ(state.get_version(), version + 1);
}

}  // namespace
}  // namespace crpc
