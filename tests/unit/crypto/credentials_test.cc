#include "crpc/credentials.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <boost/algorithm/string/case_conv.hpp>

#include <filesystem>
#include <fstream>

#include "crypto/key_log.h"
#include "unit/crypto/test_vectors.h"

namespace crpc::detail {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StrEq;
using ::testing::ThrowsMessage;

const std::string kFirstKey = format_hex(make_sequence<32>(0));
const std::string kSecondKey = format_hex(make_sequence<32>(0xe0));

class KeyFileTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    path_ = directory_ + "/cluster.key";
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void write_file(const std::string& text) const { std::ofstream(path_, std::ios::binary) << text; }

  std::vector<std::string> load_keys() const {
    const Credentials credentials = Credentials::load_file(path_);
    std::vector<std::string> keys;
    for (const ClusterKey& key : credentials.get_keys()) keys.push_back(format_hex(key.bytes));
    return keys;
  }

  std::vector<std::string> load_names() const {
    const Credentials credentials = Credentials::load_file(path_);
    std::vector<std::string> names;
    for (const ClusterKey& key : credentials.get_keys()) names.push_back(key.name);
    return names;
  }

  /// Compares the whole message, which also shows that it contains no key material. "{}" is the path.
  void expect_load_error(std::string_view expected) const {
    EXPECT_THAT([&] { load_keys(); },
                ThrowsMessage<Error>(StrEq(fmt::format(fmt::runtime(expected), path_))));
  }

  std::string directory_ = ::testing::TempDir() + "crpc-key-XXXXXX";
  std::string path_;
};

TEST(ClusterKey, GeneratesDistinctKeys) {
  EXPECT_NE(ClusterKey::generate().bytes, ClusterKey::generate().bytes);
}

TEST_F(KeyFileTest, SavesWithMode0600UnderAnyUmask) {
  for (const mode_t mask : {0000, 0277}) {
    std::filesystem::remove(path_);
    const mode_t previous_mask = umask(mask);
    ClusterKey::parse_hex(kFirstKey).save_file(path_);
    umask(previous_mask);
    EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0600});
    EXPECT_THAT(load_keys(), ElementsAre(kFirstKey));
  }
}

TEST_F(KeyFileTest, RefusesAFileThatAnyUserCanWrite) {
  write_file(kFirstKey);
  for (const unsigned mode : {0400, 0644, 0664}) {
    std::filesystem::permissions(path_, static_cast<std::filesystem::perms>(mode));
    EXPECT_THAT(load_keys(), ElementsAre(kFirstKey)) << mode;
  }
  std::filesystem::create_symlink(path_, path_ + ".link");
  EXPECT_EQ(Credentials::load_file(path_ + ".link").get_keys().size(), 1U);
  std::filesystem::permissions(path_, std::filesystem::perms{0602});
  expect_load_error(
      "key file '{}' has mode 0602, so any user can add a key to it; check its content, and remove that "
      "permission with chmod o-w");
  EXPECT_THROW(Credentials::load_file(path_ + ".link"), Error);
}

TEST_F(KeyFileTest, ZeroKeyIsValidOnlyIfTextStatesIt) {
  EXPECT_THAT([&] { ClusterKey().save_file(path_); }, ThrowsMessage<Error>(HasSubstr("all zeros")));
  EXPECT_FALSE(std::filesystem::exists(path_));

  const std::string zero_key(64, '0');
  const Credentials parsed_credentials = ClusterKey::parse_hex(zero_key);
  parsed_credentials.get_keys().at(0).save_file(path_);
  EXPECT_THAT(load_keys(), ElementsAre(zero_key));
  EXPECT_EQ(Credentials(Credentials::load_file(path_).get_keys()).get_keys().size(), 1U);
}

TEST_F(KeyFileTest, SaveKeepsAnExistingFile) {
  write_file(kFirstKey);
  EXPECT_THAT([&] { ClusterKey::generate().save_file(path_); },
              ThrowsMessage<Error>(HasSubstr(path_ + "': File exists")));
  EXPECT_THAT(load_keys(), ElementsAre(kFirstKey));
}

TEST_F(KeyFileTest, SaveDoesNotFollowASymbolicLink) {
  std::filesystem::create_symlink("target", path_);
  EXPECT_THROW(ClusterKey::generate().save_file(path_), Error);
  EXPECT_FALSE(std::filesystem::exists(directory_ + "/target"));
}

TEST_F(KeyFileTest, IgnoresLineEndingsWhitespaceAndAByteOrderMark) {
  for (const char* layout :
       {"{}\n{}", "{}\n{}\n", "{}\r\n{}\r\n", "\xEF\xBB\xBF{}\r\n{}", "\n \r\n\t{}  \n\n {}\t\r\n\n"}) {
    write_file(fmt::format(fmt::runtime(layout), kFirstKey, kSecondKey));
    EXPECT_THAT(load_keys(), ElementsAre(kFirstKey, kSecondKey)) << layout;
  }
}

TEST_F(KeyFileTest, ReadsNamesAndSkipsComments) {
  for (const char* layout :
       {"{} Gateway-1\n{}", "# keys\r\n{}\tGateway-1\t# new\r\n  # old\r\n{} # no name\r\n",
        "\xEF\xBB\xBF# keys\r{}   Gateway-1 #1\r{} \r"}) {
    write_file(fmt::format(fmt::runtime(layout), kFirstKey, kSecondKey));
    EXPECT_THAT(load_keys(), ElementsAre(kFirstKey, kSecondKey)) << layout;
    EXPECT_THAT(load_names(), ElementsAre("Gateway-1", "")) << layout;
  }
  write_file("#" + kFirstKey + " revoked\n" + kSecondKey);
  EXPECT_THAT(load_keys(), ElementsAre(kSecondKey));
}

TEST_F(KeyFileTest, SavesOnlyAValidName) {
  ClusterKey key = ClusterKey::generate();
  key.name = "two words";
  EXPECT_THROW(key.save_file(path_), Error);
  EXPECT_THROW(Credentials{key}, Error);
  key.name = "spiffe://example.org/gateway";
  key.save_file(path_);
  EXPECT_THAT(load_names(), ElementsAre(key.name));
}

TEST_F(KeyFileTest, RejectsAnAmbiguousNameWithoutPrintingIt) {
  write_file(kFirstKey + " " + kSecondKey);
  expect_load_error("key file '{}', line 1: the key name has 64 bytes; expected 1 to 63");
  for (const char* name : {"team#1", "team 1", "team,1", "team\xC3\xA9"}) {
    write_file(kFirstKey + " " + name);
    expect_load_error(
        "key file '{}', line 1: character 5 of the key name is not an ASCII letter, a digit or one of "
        "._-:/@");
  }
}

TEST_F(KeyFileTest, AllowsTwoKeysPerNameButOneNamePerKey) {
  write_file(kFirstKey + " gateway\n" + kSecondKey + " gateway");
  EXPECT_THAT(load_names(), ElementsAre("gateway", "gateway"));
  write_file(kFirstKey + " gateway\n" + kFirstKey + " analytics");
  expect_load_error("key file '{}', line 2: one key is listed under two names, 'gateway' and 'analytics'");
}

TEST_F(KeyFileTest, IgnoresLetterCase) {
  write_file(boost::to_upper_copy(format_hex(make_sequence<32>(0xe0))));
  EXPECT_THAT(load_keys(), ElementsAre(kSecondKey));
}

TEST_F(KeyFileTest, NamesTheLineOfAKeyWithTheWrongLength) {
  write_file(kFirstKey + "\n\n" + kSecondKey.substr(1));
  expect_load_error("key file '{}', line 3: the cluster key has 63 hexadecimal digits; expected 64");
  write_file(kFirstKey.substr(0, 10) + " " + kFirstKey.substr(10));
  expect_load_error("key file '{}', line 1: the cluster key has 10 hexadecimal digits; expected 64");
  write_file(kFirstKey + kSecondKey);
  expect_load_error("key file '{}', line 1: the cluster key has 128 hexadecimal digits; expected 64");
}

TEST_F(KeyFileTest, NamesTheColumnOfAnInvalidCharacter) {
  for (const char character : {'g', '#', '-', '\0', '\xff'}) {
    write_file("  " + kFirstKey.substr(0, 10) + character + kFirstKey.substr(11));
    expect_load_error(
        "key file '{}', line 1: the cluster key has a character that is not a hexadecimal digit at column "
        "13");
  }
}

TEST_F(KeyFileTest, RejectsAFileWithoutKeys) {
  write_file("\r\n");
  expect_load_error("key file '{}' contains no key; expected 64 hexadecimal digits per line");
}

TEST_F(KeyFileTest, NamesUtf16) {
  write_file({'\xFF', '\xFE', 'a', '\0'});
  expect_load_error("key file '{}' is encoded as UTF-16; save it as ASCII or UTF-8");
}

TEST_F(KeyFileTest, NamesAMissingFileAndADirectory) {
  expect_load_error("cannot open key file '{}': No such file or directory");
  path_ = directory_;
  expect_load_error("cannot read key file '{}': Is a directory");
}

TEST_F(KeyFileTest, StopsReadingAtTheSizeLimit) {
  write_file(kFirstKey + std::string(65536 - kFirstKey.size(), '\n'));
  EXPECT_THAT(load_keys(), ElementsAre(kFirstKey));
  path_ = "/dev/zero";
  expect_load_error("key file '{}' is larger than the limit of 65536 bytes");
}

using KeyLogTest = KeyFileTest;

TEST_F(KeyLogTest, WritesOnlyToAFileThatNoOtherUserCanRead) {
  EXPECT_EQ(append_to_private_file(path_, "a"), std::nullopt);
  EXPECT_EQ(append_to_private_file(path_, "b"), std::nullopt);
  const std::string link_path = directory_ + "/link";
  std::filesystem::create_symlink(path_, link_path);
  EXPECT_THAT(append_to_private_file(link_path, "c"), ::testing::Optional(HasSubstr("symbolic link")));
  ASSERT_EQ(chmod(path_.c_str(), 0644), 0);
  EXPECT_THAT(append_to_private_file(path_, "d"), ::testing::Optional(HasSubstr("mode 0644")));
  EXPECT_EQ(std::filesystem::file_size(path_), 2U);
}

TEST_F(KeyLogTest, FifoWithoutAReaderDoesNotBlock) {
  ASSERT_EQ(mkfifo(path_.c_str(), 0600), 0);
  EXPECT_NE(append_to_private_file(path_, "a"), std::nullopt);
}

}  // namespace
}  // namespace crpc::detail
