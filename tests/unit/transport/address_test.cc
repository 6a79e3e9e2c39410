#include "crpc/address.h"

#include <map>

#include "unit/transport/transport_fixture.h"

namespace crpc::detail {
namespace {

TEST(Address, RoundTripsThroughText) {
  for (const char* text : {"10.0.0.1:7400", "0.0.0.0:0", "[::]:1", "[2001:db8::7]:65535", "[fe80::1%3]:80"}) {
    EXPECT_EQ(Address::resolve(text).to_string(), text);
  }
}

TEST(Address, StoresIpv4InMappedForm) {
  EXPECT_EQ(Address::resolve("10.0.0.1:7"), Address::resolve("[::FFFF:10.0.0.1]:7"));
  EXPECT_TRUE(Address::resolve("0.0.0.0:7").is_ipv4());
  EXPECT_FALSE(Address::resolve("[::1]:7").is_ipv4());
}

TEST(Address, ResolvesHostNameToIpv4AndIgnoresSurroundingWhitespace) {
  EXPECT_EQ(Address::resolve(" LocalHost:7400\r\n").to_string(), "127.0.0.1:7400");
}

TEST(Address, NamesTheCauseOfAnError) {
  const std::map<std::string, std::string> expected_errors{
      {"", "the port is missing"},
      {"10.0.0.1", "\"10.0.0.1\": the port is missing"},
      {"[::1]", "the port is missing"},
      {"10.0.0.1:", "port \"\" is not a number"},
      {"10.0.0.1:65536", "port \"65536\" is not a number from 0 to 65535"},
      {"10.0.0.1:-1", "port \"-1\""},
      {"10.0.0.1:80x", "port \"80x\""},
      {":7400", "the host is missing"},
      {"::1:7400", "needs brackets"},
      {"[::1:7400", "needs brackets"},
      {"[::g]:7400", "valid IPv6 address"},
      {"[]:7400", "valid IPv6 address"},
      {"10.1:7400", "four numbers"},
      {"010.0.0.1:7400", "without leading zeros"},
      {"10.0.0.256:7400", "from 0 to 255"},
      {std::string("localhost\0x:1", 13), "NUL byte"},
      {std::string(300, 'a') + ":1", "302 bytes; the limit is 260"},
      // A label of over 63 bytes fails before any DNS query.
      {std::string(70, 'a') + ":1", "cannot resolve the host of \"aaaa"},
  };
  for (const auto& entry : expected_errors) {
    EXPECT_THAT([&] { Address::resolve(entry.first); }, ThrowsErrorWith(entry.second));
  }
}

}  // namespace
}  // namespace crpc::detail
