#include "crypto/packet_protector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <random>
#include <vector>

#include "crypto/key_cache.h"
#include "crypto/openssl.h"
#include "unit/crypto/test_vectors.h"

namespace crpc::detail {
namespace {

using Bytes = std::vector<std::byte>;

constexpr std::uint64_t kPacketNumber = 0x030405060708;
constexpr std::uint64_t kPacketsPerPhase = 1 << 22;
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

/// The nonce is the little-endian `number` and then four bytes of value `padding`.
Bytes encrypt_with_openssl(ByteView key, ByteView header, ByteView plaintext, std::uint64_t number,
                           unsigned char padding) {
  std::array<unsigned char, 12> nonce{};
  nonce.fill(padding);
  for (std::size_t index = 0; index < 8; ++index)
    nonce[index] = static_cast<unsigned char>(number >> (8 * index));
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

/// The reference implementation: a new key derivation and OpenSSL context for each packet.
Bytes seal_with_openssl(const TrafficKey& key, ByteView header, ByteView plaintext,
                        std::uint64_t packet_number) {
  const std::uint64_t phase = packet_number / kPacketsPerPhase;
  const Bytes derived_key = encrypt_with_openssl(key, {}, Bytes(16), phase, 0xff);
  return encrypt_with_openssl(phase == 0 ? ByteView(key) : ByteView(derived_key).first(16), header, plaintext,
                              packet_number, 0);
}

// The expected values were computed with the crypto module of Node.js and a bitwise CRC32C.
TEST(PacketProtector, MatchesKnownAnswers) {
  ConnectionKeys keys{.send_key = make_sequence<16>(0)};
  PacketProtector secure(/*is_insecure=*/false);
  EXPECT_EQ(format_hex(seal_bytes(secure, keys)), "c5cc56edaa85834002b8e45c108753462ef26a0d7ac1d49d62");
  PacketProtector insecure(/*is_insecure=*/true);
  EXPECT_EQ(format_hex(seal_bytes(insecure, keys)), "6465626974203130308f0c652f");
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
    const std::uint64_t packet_number = generator() >> (10 + plaintext.size() % 53);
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
    const std::uint64_t packet_number = generator() % (3 * kPacketsPerPhase);
    ASSERT_EQ(seal_bytes(protector, keys, kHeader, kPlaintext, packet_number),
              seal_with_openssl(keys.send_key, kHeader, kPlaintext, packet_number));
  }
}

class KeyUpdateTest : public ::testing::Test {
 protected:
  Bytes seal_packet(std::uint64_t packet_number) {
    return seal_bytes(protector_, client_, kHeader, kPlaintext, packet_number);
  }
  bool open_packet(ByteView sealed, std::uint64_t packet_number) {
    return open_bytes(protector_, server_, kHeader, sealed, packet_number) == as_text(kPlaintext);
  }
  std::string format_server_keys() const { return format_hex(std::as_bytes(std::span(&server_, 1))); }

  PacketProtector protector_{/*is_insecure=*/false};
  ConnectionKeys client_{make_traffic_key(1), make_traffic_key(2)};
  ConnectionKeys server_{client_.receive_key, client_.send_key};
};

TEST_F(KeyUpdateTest, TrafficKeyProtectsOnlyTheFirstPhase) {
  for (const std::uint64_t number : {kPacketsPerPhase - 1, kPacketsPerPhase, 2 * kPacketsPerPhase}) {
    const Bytes sealed = encrypt_with_openssl(client_.send_key, kHeader, kPlaintext, number, 0);
    EXPECT_EQ(seal_packet(number) == sealed, number < kPacketsPerPhase) << number;
    EXPECT_EQ(open_packet(sealed, number), number < kPacketsPerPhase) << number;
  }
}

TEST_F(KeyUpdateTest, OpensPacketsReorderedAcrossPhaseBoundaries) {
  std::vector<std::pair<std::uint64_t, Bytes>> packets;
  for (const std::uint64_t phase : {1, 2, 3, 1000}) {
    for (std::uint64_t number = phase * kPacketsPerPhase - 8; number < phase * kPacketsPerPhase + 8; ++number)
      packets.emplace_back(number, seal_packet(number));
    std::shuffle(packets.end() - 16, packets.end(), std::mt19937(phase));
  }
  for (int pass = 0; pass < 2; ++pass) {
    for (const auto& [number, sealed] : packets) EXPECT_TRUE(open_packet(sealed, number)) << number;
  }
}

TEST_F(KeyUpdateTest, OnlyAnAuthenticPacketOfALaterPhaseChangesTheReceiver) {
  const Bytes old_packet = seal_packet(1);
  ASSERT_TRUE(open_packet(seal_packet(2 * kPacketsPerPhase), 2 * kPacketsPerPhase));
  const std::string initial_keys = format_server_keys();
  for (std::uint64_t phase = 0; phase <= KeyCache::kMaxEntries; ++phase)
    ASSERT_FALSE(open_packet(old_packet, phase * kPacketsPerPhase));
  ASSERT_TRUE(open_packet(old_packet, 1));
  // Each change of the receive phase changes the hint.
  EXPECT_EQ(format_server_keys(), initial_keys);
  ASSERT_TRUE(open_packet(seal_packet(2 * kPacketsPerPhase + 1), 2 * kPacketsPerPhase + 1));
  EXPECT_EQ(format_server_keys(), initial_keys);
  ASSERT_TRUE(open_packet(seal_packet(3 * kPacketsPerPhase), 3 * kPacketsPerPhase));
  EXPECT_NE(format_server_keys(), initial_keys);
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
