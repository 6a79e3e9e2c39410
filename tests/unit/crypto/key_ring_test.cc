#include "crypto/key_ring.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "crypto/openssl.h"
#include "unit/crypto/test_vectors.h"

namespace crpc::detail {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const ClusterKey kFirstClusterKey{make_sequence<32>(0)};
const ClusterKey kSecondClusterKey{make_sequence<32>(1)};
const ConnectionKeys kClientKeys{make_sequence<16>(0x40), make_sequence<16>(0x80)};
const ConnectionKeys kServerKeys{kClientKeys.receive_key, kClientKeys.send_key};

std::vector<KeyId> list_key_ids(const Credentials& credentials) {
  const KeyRing ring(credentials);
  return {ring.get_key_ids().begin(), ring.get_key_ids().end()};
}

KeyId get_key_id(const ClusterKey& key) { return list_key_ids(key).front(); }

TEST(Hkdf, MatchesRfc5869TestCase3) {
  std::array<std::byte, 42> output{};
  derive_hkdf(std::vector(22, std::byte{0x0b}), as_bytes(""), output);
  EXPECT_EQ(format_hex(output),
            "8da4e775a563c18f715f802a063c5a31b8a11f5c5ee1879ec3454e5f3c738d2d9d201395faa4b61a96c8");
}

TEST(Hmac, MatchesRfc4231TestCase2WhenTheContextIsReused) {
  Hmac hmac(as_bytes("Jefe"));
  hmac.compute_digest({as_bytes("an earlier message")});
  EXPECT_EQ(format_hex(hmac.compute_digest({as_bytes("what do ya want "), as_bytes("for nothing?")})),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

// The expected values were computed with the crypto module of Node.js and the hmac module of Python.
TEST(KeyRing, MatchesKnownAnswers) {
  const KeyRing ring(kFirstClusterKey);
  const KeyId id = ring.get_key_ids().front();
  EXPECT_EQ(id, 0xe6bd74c1U);
  EXPECT_EQ(format_hex(ring.compute_tag(id, as_bytes("hello"))), "ae2f67bc768a9fde43ea18c22f5bf9c9");
  EXPECT_EQ(format_hex(ring.get_preshared_key(id)),
            "456ed49a344f4631f4582c40ca650a9a7b160759e458e49c643d3abe08b79cef");
  EXPECT_EQ(format_hex(ring.compute_key_proof(id, kClientKeys, Role::kClient)),
            "a1c7a0047c5adf9360e3f231d7b51617");
}

TEST(KeyRing, ListsEachKeyOnceInTheOrderOfTheCredentials) {
  EXPECT_THAT(list_key_ids(Credentials({kSecondClusterKey, kSecondClusterKey, kFirstClusterKey})),
              ElementsAre(get_key_id(kSecondClusterKey), get_key_id(kFirstClusterKey)));
  EXPECT_THAT(list_key_ids(Credentials::make_insecure()), ElementsAre(kInsecureKeyId));
  EXPECT_FALSE(KeyRing(kFirstClusterKey).has_key(kInsecureKeyId));
}

TEST(KeyRing, SelectsTheKeyByItsId) {
  const KeyRing ring(Credentials({kFirstClusterKey, kFirstClusterKey, kSecondClusterKey}));
  const KeyRing peer(kSecondClusterKey);
  const KeyId id = get_key_id(kSecondClusterKey);
  const ControlTag tag = peer.compute_tag(id, as_bytes("hello"));
  EXPECT_TRUE(ring.verify_tag(id, as_bytes("hello"), tag));
  EXPECT_FALSE(ring.verify_tag(get_key_id(kFirstClusterKey), as_bytes("hello"), tag));
  EXPECT_FALSE(KeyRing(kFirstClusterKey).verify_tag(id, as_bytes("hello"), tag));
  EXPECT_EQ(ring.get_preshared_key(id), peer.get_preshared_key(id));
}

TEST(KeyRing, RejectsEmptyCredentials) {
  EXPECT_THAT([] { list_key_ids({}); }, ThrowsMessage<Error>(HasSubstr("credentials are empty")));
}

TEST(KeyRing, RejectsDifferentKeysWithTheSameId) {
  // The first collision among the keys 1, 2, 3, and so on.
  const Credentials credentials({ClusterKey::parse_hex(fmt::format("{:064x}", 1606)),
                                 ClusterKey::parse_hex(fmt::format("{:064x}", 59558))});
  EXPECT_THAT([&] { list_key_ids(credentials); },
              ThrowsMessage<Error>(HasSubstr("cluster key 2 has the same key id")));
}

class KeyRingModeTest : public ::testing::TestWithParam<bool> {
 protected:
  KeyRing ring_{GetParam() ? Credentials::make_insecure() : Credentials(kFirstClusterKey)};
  KeyId id_ = ring_.get_key_ids().front();
};

TEST_P(KeyRingModeTest, InsecureTagIsAZeroPaddedCrc32c) {
  EXPECT_EQ(format_hex(ring_.compute_tag(kInsecureKeyId, as_bytes("123456789"))),
            "839206e3000000000000000000000000");
}

TEST_P(KeyRingModeTest, RejectsEveryFlippedBitAndATruncatedTag) {
  auto datagram = make_sequence<64>(0);
  const auto message = std::span(datagram).first(datagram.size() - kControlTagBytes);
  const auto tag = std::span(datagram).last(kControlTagBytes);
  std::ranges::copy(ring_.compute_tag(id_, message), tag.begin());
  for_each_flipped_bit(datagram, [&] { EXPECT_FALSE(ring_.verify_tag(id_, message, tag)); });
  EXPECT_FALSE(ring_.verify_tag(id_, message, tag.first(kControlTagBytes - 1)));
  EXPECT_TRUE(ring_.verify_tag(id_, message, tag));
}

TEST_P(KeyRingModeTest, KeyProofIsValidOnlyForItsKeyConnectionAndDirection) {
  const ControlTag proof = ring_.compute_key_proof(id_, kClientKeys, Role::kClient);
  EXPECT_TRUE(ring_.verify_key_proof(id_, kServerKeys, Role::kServer, proof));
  EXPECT_FALSE(ring_.verify_key_proof(id_, kClientKeys, Role::kClient, proof));
  EXPECT_FALSE(ring_.verify_key_proof(id_, kServerKeys, Role::kClient, proof));
  EXPECT_FALSE(
      ring_.verify_key_proof(id_, {make_traffic_key(1), kServerKeys.receive_key}, Role::kServer, proof));
  EXPECT_FALSE(
      ring_.verify_key_proof(id_, {kServerKeys.send_key, make_traffic_key(1)}, Role::kServer, proof));
  const KeyRing other_ring(kSecondClusterKey);
  for (const KeyId id : {id_, get_key_id(kSecondClusterKey)})
    EXPECT_FALSE(other_ring.verify_key_proof(id, kServerKeys, Role::kServer, proof));
}

INSTANTIATE_TEST_SUITE_P(IsInsecure, KeyRingModeTest, ::testing::Bool());

}  // namespace
}  // namespace crpc::detail
