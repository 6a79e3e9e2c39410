// Lookups of a list of host names, with a replaced getaddrinfo.

#include "crpc/server_name.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>
#include <thread>

namespace {

constinit std::atomic<const char*> moving_host_ip{"127.0.0.1"};
constinit std::atomic<bool> is_slow_host_blocked{false};

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  const std::string_view name = host != nullptr ? host : "";
  if (name == "moving.invalid") host = moving_host_ip;
  if (name == "slow.invalid") {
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

}  // namespace
}  // namespace crpc
