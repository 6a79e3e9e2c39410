#include "crypto/packet_protector.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>
#include <vector>

#include "crypto/key_cache.h"
#include "crypto/openssl.h"
#include "crypto/test_vectors.h"

namespace crpc::detail {
namespace {

using Bytes = std::vector<std::byte>;

constexpr std::uint64_t kPacketNumber = 0x0102030405060708;
const ByteView kHeader = as_bytes("header");
const ByteView kPlaintext = as_bytes("debit 100");

Bytes seal_bytes(PacketProtector& protector, ConnectionKeys& keys, ByteView header = kHeader,
                 ByteView plaintext = kPlaintext, std::uint64_t packet_number = kPacketNumber) {
  Bytes sealed(plaintext.size() + protector.get_tag_bytes());
  protector.seal_packet(keys, packet_number, header, plaintext, sealed.data());
  return sealed;
}

std::optional<std::string> open_bytes(PacketProtector& protector, ConnectionKeys& keys, ByteView header,
                                      ByteView sealed, std::uint64_t packet_number = kPacketNumber) {
  Bytes plaintext(sealed.size() - std::min(sealed.size(), protector.get_tag_bytes()));
  if (!protector.open_packet(keys, packet_number, header, sealed, plaintext.data())) return std::nullopt;
  return std::string(as_text(plaintext));
}

/// The reference implementation: a new OpenSSL context for each packet.
Bytes seal_with_openssl(const TrafficKey& key, ByteView header, ByteView plaintext,
                        std::uint64_t packet_number) {
  std::array<unsigned char, 12> nonce{};
  for (std::size_t index = 0; index < 8; ++index)
    nonce[index] = static_cast<unsigned char>(packet_number >> (8 * index));
  Bytes sealed(plaintext.size() + 16);
  unsigned char* tag = as_unsigned(&sealed[plaintext.size()]);
  const OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  int length = 0;
  EVP_EncryptInit(context.get(), EVP_aes_128_gcm(), as_unsigned(key.data()), nonce.data());
  EVP_EncryptUpdate(context.get(), nullptr, &length, as_unsigned(header.data()),
                    static_cast<int>(header.size()));
  EVP_EncryptUpdate(context.get(), as_unsigned(sealed.data()), &length, as_unsigned(plaintext.data()),
                    static_cast<int>(plaintext.size()));
  EVP_EncryptFinal(context.get(), tag, &length);
  EXPECT_EQ(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, 16, tag), 1);
  return sealed;
}

// The expected values were computed with the crypto module of Node.js and a bitwise CRC32C.
TEST(PacketProtector, MatchesKnownAnswers) {
  ConnectionKeys keys{.send_key = make_sequence<16>(0)};
  PacketProtector secure(/*is_insecure=*/false);
  EXPECT_EQ(format_hex(seal_bytes(secure, keys)), "c25edd39196476e28df5cd4786fb98edace41d17f3ba3ecedb");
  PacketProtector insecure(/*is_insecure=*/true);
  EXPECT_EQ(format_hex(seal_bytes(insecure, keys)), "646562697420313030e8003202");
}

TEST(PacketProtector, MatchesTestCases1And2OfTheGcmSpecification) {
  PacketProtector protector(/*is_insecure=*/false);
  ConnectionKeys keys;
  EXPECT_EQ(format_hex(seal_bytes(protector, keys, {}, {}, 0)), "58e2fccefa7e3061367f1d57a4e7455a");
  EXPECT_EQ(format_hex(seal_bytes(protector, keys, {}, Bytes(16), 0)),
            "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
}

TEST(PacketProtector, InteroperatesWithOpensslAtEveryLength) {
  PacketProtector protector(/*is_insecure=*/false);
  ConnectionKeys keys{make_traffic_key(1), make_traffic_key(2)};
  std::mt19937_64 generator(1);
  for (Bytes plaintext; plaintext.size() <= 9000; plaintext.push_back(static_cast<std::byte>(generator()))) {
    SCOPED_TRACE(plaintext.size());
    const std::uint64_t packet_number = generator();
    const Bytes header(generator() % 40, std::byte{0xa5});
    ASSERT_EQ(as_text(seal_bytes(protector, keys, header, plaintext, packet_number)),
              as_text(seal_with_openssl(keys.send_key, header, plaintext, packet_number)));
    const Bytes received = seal_with_openssl(keys.receive_key, header, plaintext, packet_number);
    ASSERT_EQ(open_bytes(protector, keys, header, received, packet_number), as_text(plaintext));
  }
}

TEST(PacketProtector, UsesTheRightKeyAfterEvictionErasureAndTransferBetweenProtectors) {
  std::array<PacketProtector, 2> protectors = {PacketProtector(false), PacketProtector(false)};
  std::vector<ConnectionKeys> connections(2 * KeyCache::kMaxEntries);
  std::uint32_t key_count = 0;
  for (ConnectionKeys& keys : connections) keys.send_key = make_traffic_key(++key_count);
  std::mt19937 generator(1);
  for (int iteration = 0; iteration < 30000; ++iteration) {
    PacketProtector& protector = protectors[generator() % protectors.size()];
    ConnectionKeys& keys = connections[generator() % connections.size()];
    if (generator() % 10 == 0) {
      protector.erase_keys(keys);
      keys.send_key = make_traffic_key(++key_count);
    }
    ASSERT_EQ(seal_bytes(protector, keys),
              seal_with_openssl(keys.send_key, kHeader, kPlaintext, kPacketNumber));
  }
}

class PacketProtectorModeTest : public ::testing::TestWithParam<bool> {
 protected:
  PacketProtector protector_{GetParam()};
  ConnectionKeys client_{make_traffic_key(1), make_traffic_key(2)};
  ConnectionKeys server_{client_.receive_key, client_.send_key};
  Bytes sealed_ = seal_bytes(protector_, client_);
};

TEST_P(PacketProtectorModeTest, OpensAnEmptyPayload) {
  EXPECT_EQ(open_bytes(protector_, server_, kHeader, seal_bytes(protector_, client_, kHeader, {})), "");
}

TEST_P(PacketProtectorModeTest, RejectsEveryFlippedBitAndThenOpensTheOriginal) {
  Bytes header(kHeader.begin(), kHeader.end());
  std::uint64_t packet_number = kPacketNumber;
  const auto expect_rejection = [&] {
    EXPECT_FALSE(open_bytes(protector_, server_, header, sealed_, packet_number));
  };
  for_each_flipped_bit(header, expect_rejection);
  for_each_flipped_bit(sealed_, expect_rejection);
  for_each_flipped_bit(std::as_writable_bytes(std::span(&packet_number, 1)), expect_rejection);
  EXPECT_EQ(open_bytes(protector_, server_, header, sealed_, packet_number), as_text(kPlaintext));
}

TEST_P(PacketProtectorModeTest, RejectsEveryTruncation) {
  for (std::size_t length = 0; length < sealed_.size(); ++length) {
    EXPECT_FALSE(open_bytes(protector_, server_, kHeader, ByteView(sealed_).first(length))) << length;
  }
}

TEST_P(PacketProtectorModeTest, RejectsAReflectedPacket) {
  EXPECT_FALSE(open_bytes(protector_, client_, kHeader, sealed_));
}

TEST_P(PacketProtectorModeTest, ErasedKeysAreZeroAndOpenNoEarlierPacket) {
  ASSERT_TRUE(open_bytes(protector_, server_, kHeader, sealed_));
  protector_.erase_keys(server_);
  EXPECT_EQ(server_.send_key, TrafficKey{});
  EXPECT_EQ(server_.receive_key, TrafficKey{});
  EXPECT_FALSE(open_bytes(protector_, server_, kHeader, sealed_));
}

INSTANTIATE_TEST_SUITE_P(IsInsecure, PacketProtectorModeTest, ::testing::Bool());

}  // namespace
}  // namespace crpc::detail
