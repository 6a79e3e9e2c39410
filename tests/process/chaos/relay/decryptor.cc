#include "relay/decryptor.h"

#include <array>
#include <boost/algorithm/hex.hpp>
#include <fstream>
#include <sstream>

#include "relay/byte_reader.h"

namespace chaos {
namespace {

constexpr std::size_t kHeaderBytes = 16;
constexpr std::size_t kTagBytes = 16;
constexpr std::size_t kPacketNumberOffset = 11;
constexpr unsigned kKeyPhaseShift = 22;

const unsigned char* to_input(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* to_output(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

std::array<unsigned char, 12> make_nonce(std::uint64_t number, unsigned char suffix_byte) {
  std::array<unsigned char, 12> nonce{};
  nonce.fill(suffix_byte);
  std::memcpy(nonce.data(), &number, sizeof number);
  return nonce;
}

}  // namespace

std::pair<std::string, std::string> KeyLogReader::read_keys(std::uint64_t connection_id) {
  std::ifstream file(path_);
  file.seekg(offset_);
  // A last line without its newline is still being written.
  for (std::string line; std::getline(file, line) && !file.eof(); offset_ += std::ssize(line) + 1) {
    std::uint64_t id = 0;
    std::string client_key;
    std::string server_key;
    std::istringstream(line) >> std::hex >> id >> client_key >> server_key;
    keys_[id] = {boost::algorithm::unhex(client_key), boost::algorithm::unhex(server_key)};
  }
  if (!keys_.contains(connection_id))
    throw ProtocolError(fmt::format("the key log '{}' lacks connection id {:016x}", path_, connection_id));
  return keys_[connection_id];
}

Decryptor::Decryptor(std::string_view key)
    : connection_key_(key), context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  set_key_phase(0);
}

void Decryptor::set_key_phase(std::uint64_t phase) {
  key_phase_ = phase;
  std::string key = connection_key_;
  EVP_CIPHER_CTX* context = context_.get();
  if (phase > 0) {
    const std::string zeros(key.size(), 0);
    int size = 0;
    if (EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, to_input(key),
                           make_nonce(phase, 0xff).data()) != 1 ||
        EVP_EncryptUpdate(context, to_output(key), &size, to_input(zeros), zeros.size()) != 1) {
      throw std::runtime_error(fmt::format("OpenSSL cannot derive the key of phase {}", phase));
    }
  }
  if (EVP_DecryptInit_ex(context, EVP_aes_128_gcm(), nullptr, to_input(key), nullptr) != 1) {
    throw std::runtime_error("OpenSSL cannot initialize AES-128-GCM");
  }
}

std::string_view Decryptor::decrypt_datagram(std::string_view datagram) {
  ByteReader reader(datagram);
  const std::string_view header = reader.read_bytes(kHeaderBytes);
  const std::string_view ciphertext = reader.read_bytes(datagram.size() - kHeaderBytes - kTagBytes);
  std::array<char, kTagBytes> tag{};
  reader.read_bytes(kTagBytes).copy(tag.data(), kTagBytes);
  const std::uint64_t packet_number = ByteReader(header.substr(kPacketNumberOffset)).read_integer(5);
  if (packet_number >> kKeyPhaseShift != key_phase_) set_key_phase(packet_number >> kKeyPhaseShift);
  const auto nonce = make_nonce(packet_number, 0);

  plaintext_.resize(ciphertext.size());
  EVP_CIPHER_CTX* context = context_.get();
  int size = 0;
  if (EVP_DecryptInit_ex(context, nullptr, nullptr, nullptr, nonce.data()) != 1 ||
      EVP_DecryptUpdate(context, nullptr, &size, to_input(header), kHeaderBytes) != 1 ||
      EVP_DecryptUpdate(context, to_output(plaintext_), &size, to_input(ciphertext), ciphertext.size()) !=
          1 ||
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) != 1 ||
      EVP_DecryptFinal_ex(context, to_output(plaintext_), &size) != 1) {
    throw ProtocolError("the AES-GCM tag is wrong");
  }
  return plaintext_;
}

}  // namespace chaos
