#include "runtime/server_numbering.h"

#include <gtest/gtest.h>

namespace crpc::test {
namespace {

TEST(ServerNumberingTest, ForgetsOnlyDestroyedMutableNames) {
  const Address address = Address::resolve("127.0.0.1:7400");
  const std::vector<Address> addresses{address, Address::resolve("127.0.0.2:7400")};
  const MutableServerName live_name(addresses);
  detail::ServerNumbering numbering;
  const auto check_first_numbers = [&] {
    EXPECT_EQ(numbering.assign_number(address, 0), 0U);
    EXPECT_EQ(numbering.assign_number(address, 1), 1U);
    EXPECT_EQ(numbering.assign_number(ServerName(addresses), 0), 2U);
    EXPECT_EQ(numbering.assign_number(live_name, 0), 3U);
  };
  check_first_numbers();
  for (std::size_t number = 4; number < 10'000; ++number)
    ASSERT_EQ(numbering.assign_number(MutableServerName(addresses), 0), number);
  EXPECT_LT(numbering.get_entry_count(), 100U);
  check_first_numbers();
}

TEST(ServerNumberingTest, KeepsNoEntryForEachOfManyAddresses) {
  detail::ServerNumbering numbering;
  Address address = Address::resolve("127.0.0.1:1");
  std::array<int, 4> counts_by_thread{};
  for (; address.port <= 40'000; ++address.port) {
    const std::size_t number = numbering.assign_number(address, 0);
    ASSERT_EQ(numbering.assign_number(address, 0), number);
    ++counts_by_thread[number % counts_by_thread.size()];
  }
  EXPECT_EQ(numbering.get_entry_count(), 1024U);
  for (const int count : counts_by_thread) EXPECT_NEAR(count, 10'000, 500);
}

}  // namespace
}  // namespace crpc::test
