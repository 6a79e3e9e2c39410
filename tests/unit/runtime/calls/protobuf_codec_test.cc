#include <gtest/gtest.h>

#include "crpc/protobuf.h"
#include "store/messages.pb.h"

namespace crpc::test {
namespace {

using store::common::Index;

// Replicas compare the bytes of their results.
TEST(ProtobufCodecTest, EqualMapsHaveEqualEncodings) {
  const auto encode_index = [](int step) {
    Index index;
    auto& versions = *index.add_children()->mutable_page()->mutable_versions();
    for (int count = 0; count < 101; ++count)
      versions[std::to_string(count * step % 101)] = count * step % 101;
    std::string bytes(Codec<Index>::get_encoded_size(index), '\0');
    Codec<Index>::encode_message(index, std::as_writable_bytes(std::span(bytes)));
    return bytes;
  };
  const std::string expected_bytes = encode_index(1);
  for (int step = 2; step < 10; ++step) EXPECT_TRUE(encode_index(step) == expected_bytes) << step;
  Index decoded;
  ASSERT_TRUE(Codec<Index>::decode_message(as_bytes(expected_bytes), decoded));
  EXPECT_EQ(decoded.children(0).page().versions().at("100"), 100);
}

}  // namespace
}  // namespace crpc::test
