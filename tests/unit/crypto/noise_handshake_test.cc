#include "crypto/noise_handshake.h"

#include <gtest/gtest.h>
#include <openssl/err.h>

#include <boost/algorithm/hex.hpp>
#include <set>

#include "unit/crypto/test_vectors.h"

namespace crpc::detail {
namespace {

NoiseHandshake::Key parse_noise_key(const std::string& hex) {
  NoiseHandshake::Key key;
  std::ranges::copy(as_bytes(boost::algorithm::unhex(hex)), key.begin());
  return key;
}

/// Returns the ciphertext and the tag of the first transport message under `key`.
std::string encrypt_transport_message(const NoiseHandshake::Key& key, std::string_view plaintext) {
  const OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  const std::array<unsigned char, 12> nonce{};
  std::vector<std::byte> output(plaintext.size() + 16);
  int byte_count = 0;
  check_openssl(
      EVP_EncryptInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, as_unsigned(key.data()), nonce.data()) ==
              1 &&
          EVP_EncryptUpdate(context.get(), as_unsigned(output.data()), &byte_count,
                            as_unsigned(as_bytes(plaintext).data()),
                            static_cast<int>(plaintext.size())) == 1 &&
          EVP_EncryptFinal_ex(context.get(), nullptr, &byte_count) == 1 &&
          EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, 16, &output[plaintext.size()]) == 1,
      "AES-256-GCM");
  return format_hex(output);
}

class NoiseHandshakeTest : public ::testing::Test {
 protected:
  const PresharedKey preshared_key_ = make_sequence<32>(0);
  NoiseHandshake initiator_{preshared_key_, as_bytes("prologue")};
  NoiseHandshake responder_{preshared_key_, as_bytes("prologue")};
};

// The vector for Noise_NNpsk0_25519_AESGCM_SHA256 of the Cacophony library, which is in the public domain.
TEST(NoiseVectorTest, MatchesThePublishedVector) {
  const PresharedKey key =
      parse_noise_key("54686973206973206d7920417573747269616e20706572737065637469766521");
  NoiseHandshake initiator(key, as_bytes("John Galt"));
  NoiseHandshake responder(key, as_bytes("John Galt"));
  const std::vector<std::byte> first_message =
      initiator
          .write_message(parse_noise_key("893e28b9dc6ca8d611ab664754b8ceb7bac5117349a4439a6b0569da977c464a"),
                         as_bytes("Ludwig von Mises"))
          .value();
  EXPECT_EQ(format_hex(first_message),
            "ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944"
            "7c37a89fc17813788d30df2d59501d6066f5f8aecc3406bbd9829f2d24a531b1");
  EXPECT_EQ(as_text(responder.read_message(first_message).value()), "Ludwig von Mises");
  const std::vector<std::byte> second_message =
      responder
          .write_message(parse_noise_key("bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b"),
                         as_bytes("Murray Rothbard"))
          .value();
  EXPECT_EQ(format_hex(second_message),
            "95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f144808843"
            "2f29d79368ef9de4e1ae7a362fb05bf0ad668e026bf5714554497b3a720461");
  EXPECT_EQ(as_text(initiator.read_message(second_message).value()), "Murray Rothbard");
  for (const NoiseHandshake* side : {&initiator, &responder}) {
    EXPECT_EQ(format_hex(side->get_handshake_hash()),
              "9f3b1f9afd7767767b5b9d1069844a6154fdbdcc36dfb3e31c0fffc5c973d530");
    EXPECT_EQ(encrypt_transport_message(side->split_keys().initiator_key, "F. A. Hayek"),
              "7c01e898a6201f36aecee532e29cd0b7f8ffa29d3366ad0dce39a6");
    EXPECT_EQ(encrypt_transport_message(side->split_keys().responder_key, "Carl Menger"),
              "a9ff535aace3db6a1da1a7fb00fe2de2622bb373abad9fb42c00e0");
  }
}

TEST_F(NoiseHandshakeTest, RejectsEveryFlippedBitAndThenAcceptsTheOriginal) {
  std::uint8_t first_key_byte = 1;
  for (const auto& [writer, reader] :
       {std::pair(&initiator_, &responder_), std::pair(&responder_, &initiator_)}) {
    std::vector<std::byte> message = writer->write_message(make_sequence<32>(first_key_byte++)).value();
    for_each_flipped_bit(message, [&, side = reader] { EXPECT_FALSE(side->read_message(message)); });
    EXPECT_FALSE(reader->read_message(ByteView(message).first(message.size() - 1)));
    EXPECT_TRUE(reader->read_message(message));
  }
}

TEST_F(NoiseHandshakeTest, RejectsAnotherPresharedKeyOrPrologue) {
  const std::vector<std::byte> message = initiator_.write_message(make_sequence<32>(1)).value();
  EXPECT_FALSE(NoiseHandshake(make_sequence<32>(1), as_bytes("prologue")).read_message(message));
  EXPECT_FALSE(NoiseHandshake(preshared_key_, as_bytes("other")).read_message(message));
}

TEST_F(NoiseHandshakeTest, PeersDeriveMirroredKeysThatDependOnBothEphemeralKeysAndTheDirection) {
  std::set<TrafficKey> distinct_keys;
  for (const X25519Value& client_key : {make_sequence<32>(1), make_sequence<32>(2)}) {
    for (const X25519Value& server_key : {make_sequence<32>(1), make_sequence<32>(2)}) {
      NoiseHandshake client(preshared_key_, {});
      NoiseHandshake server(preshared_key_, {});
      ASSERT_TRUE(server.read_message(client.write_message(client_key).value()));
      ASSERT_TRUE(client.read_message(server.write_message(server_key).value()));
      const ConnectionKeys keys = client.derive_connection_keys(Role::kClient);
      EXPECT_EQ(keys.send_key, server.derive_connection_keys(Role::kServer).receive_key);
      EXPECT_EQ(keys.receive_key, server.derive_connection_keys(Role::kServer).send_key);
      distinct_keys.insert({keys.send_key, keys.receive_key});
    }
  }
  EXPECT_EQ(distinct_keys.size(), 8U);
}

TEST(X25519Test, RejectsAKeyOfSmallOrderAndLeavesNoOpensslError) {
  const X25519KeyPair key_pair(make_sequence<32>(1));
  EXPECT_FALSE(key_pair.compute_shared_secret({}));
  EXPECT_FALSE(key_pair.compute_shared_secret({std::byte{1}}));
  EXPECT_EQ(ERR_peek_error(), 0U);
}

}  // namespace
}  // namespace crpc::detail
