#include "core/listen_address.h"

#include <gtest/gtest.h>

#include "transport/local_route.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

bool matches_on_this_host(std::string_view listen, std::string_view dialled) {
  return ListenAddress(Address::resolve(listen), has_local_route).matches_ip(Address::resolve(dialled), {});
}

TEST(ListenAddressTest, SpecificAddressMatchesNoOtherAddressOfItsHost) {
  EXPECT_TRUE(matches_on_this_host("127.0.0.1:1", "127.0.0.1:1"));
  EXPECT_TRUE(matches_on_this_host("127.0.0.1:1", "0.0.0.0:1"));
  EXPECT_FALSE(matches_on_this_host("127.0.0.1:1", "127.0.0.2:1"));
}

TEST(ListenAddressTest, WildcardMatchesOnlyAddressesOfItsHost) {
  for (const std::string_view listen : {"0.0.0.0:1", "[::]:1"}) {
    EXPECT_TRUE(matches_on_this_host(listen, "127.0.0.2:1"));
    EXPECT_FALSE(matches_on_this_host(listen, "203.0.113.77:1"));
    EXPECT_FALSE(matches_on_this_host(listen, "[2001:db8::77]:1"));
  }
  EXPECT_FALSE(matches_on_this_host("0.0.0.0:1", "[::1]:1"));
}

TEST(ListenAddressTest, RemovedAddressStopsMatchingAfterTenMilliseconds) {
  bool is_assigned = true;
  ListenAddress listen_address({}, [&](const Address& /*address*/) { return is_assigned; });
  const Address dialled = Address::resolve("10.0.0.1:1");
  EXPECT_TRUE(listen_address.matches_ip(dialled, TimePoint(0ms)));
  is_assigned = false;
  EXPECT_TRUE(listen_address.matches_ip(dialled, TimePoint(9ms)));
  EXPECT_FALSE(listen_address.matches_ip(dialled, TimePoint(10ms)));
}

}  // namespace
}  // namespace crpc::detail
