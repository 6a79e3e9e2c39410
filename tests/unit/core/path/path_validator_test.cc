#include "core/path/path_validator.h"

#include <gtest/gtest.h>

namespace crpc::detail {
namespace {

TEST(PathValidator, ChallengesABatchOnceAndAcceptsOnlyTheLatestPathsToken) {
  PathValidator validator;
  const auto record_datagram = [&](std::uint16_t port) {
    return validator.record_datagram({.source = {.port = port}, .arrival_time = TimePoint(Duration(1))}, 1000,
                                     61, fill_from_system_entropy);
  };
  const std::uint64_t first_token = record_datagram(1).value_or(0);
  EXPECT_FALSE(record_datagram(1));
  const std::uint64_t second_token = record_datagram(2).value_or(0);

  Channel channel;
  EXPECT_FALSE(validator.handle_response(first_token, channel));
  EXPECT_TRUE(validator.handle_response(second_token, channel));
  EXPECT_EQ(channel.address.port, 2);
  EXPECT_FALSE(validator.handle_response(second_token, channel));
}

}  // namespace
}  // namespace crpc::detail
