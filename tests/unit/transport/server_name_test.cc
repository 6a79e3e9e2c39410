// Lookups of a list of host names, with a replaced getaddrinfo.

#include "crpc/server_name.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "core/path/name_state.h"

namespace {

constinit std::atomic<const char*> moving_host_ip{"127.0.0.1"};
constinit std::atomic<bool> is_slow_host_blocked{false};
constinit std::atomic<int> slow_lookup_count{0};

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
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints,
                                                                                   result);
}

namespace crpc {
namespace {

TEST(ServerNameLookupTest, BlockedLookupDelaysNoOtherEntry) {
  using namespace std::chrono_literals;
  moving_host_ip = "127.0.0.1";
  const ServerName name = ServerName::resolve("slow.invalid:7400,moving.invalid:7400,127.0.0.8:7400");
  is_slow_host_blocked = true;
  for (const char* ip : {"127.0.0.2", "127.0.0.3"}) {
    moving_host_ip = ip;
    const std::vector<Address> expected =
        ServerName::resolve(std::string("127.0.0.9:7400,") + ip + ":7400,127.0.0.8:7400").get_addresses();
    for (const auto deadline = std::chrono::steady_clock::now() + 30s;
         name.get_addresses() != expected && std::chrono::steady_clock::now() < deadline;) {
      name.start_refresh();
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_EQ(name.get_addresses(), expected);
  }
  is_slow_host_blocked = false;
  is_slow_host_blocked.notify_all();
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
