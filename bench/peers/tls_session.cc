#include "tls_session.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <poll.h>

#include <array>

#include "socket.h"

namespace bench {
namespace {

constexpr std::size_t kReceiveBufferBytes = 256 << 10;
constexpr int kHandshakeTimeoutMs = 60'000;

void check_openssl(bool succeeded, std::string_view operation) {
  if (succeeded) return;
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();  // SSL_get_error would attribute the remaining entries to another session.
  throw crpc::Error(fmt::format("TLS {} failed: {}", operation, reason.data()));
}

}  // namespace

TlsContext::TlsContext(const crpc::ClusterKey& key)
    : key_(key), context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  check_openssl(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                    SSL_CTX_set_num_tickets(context, 0) == 1 && SSL_CTX_set_app_data(context, this) == 1,
                "context setup");
  SSL_CTX_set_psk_client_callback(context, [](SSL* ssl, const char*, char* identity,
                                              unsigned max_identity_bytes, unsigned char* output, unsigned) {
    OPENSSL_strlcpy(identity, "ledger", max_identity_bytes);
    return copy_key(ssl, output);
  });
  SSL_CTX_set_psk_server_callback(
      context, [](SSL* ssl, const char*, unsigned char* output, unsigned) { return copy_key(ssl, output); });
}

unsigned TlsContext::copy_key(SSL* ssl, unsigned char* output) {
  const auto& bytes = static_cast<const TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))->key_.bytes;
  static_assert(sizeof bytes <= PSK_MAX_PSK_LEN);
  std::memcpy(output, bytes.data(), bytes.size());
  return bytes.size();
}

const BIO_METHOD* TlsSession::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
  check_openssl(method != nullptr, "BIO setup");
  BIO_meth_set_write_ex(method,
                        [](BIO* bio, const char* bytes, std::size_t size, std::size_t* written_bytes) {
                          ByteQueue& output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
                          std::memcpy(output.reserve_bytes(size).data(), bytes, size);
                          output.commit_bytes(size);
                          *written_bytes = size;
                          return 1;
                        });
  BIO_meth_set_read_ex(method, [](BIO* bio, char* bytes, std::size_t size, std::size_t* read_bytes) {
    crpc::ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
    *read_bytes = std::min(size, input.size());
    if (*read_bytes == 0) return 0;
    std::memcpy(bytes, input.data(), *read_bytes);
    input = input.subspan(*read_bytes);
    return 1;
  });
  BIO_meth_set_ctrl(method,
                    [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
  return method;
}

TlsSession::TlsSession(const TlsContext& context, int descriptor)
    : descriptor_(descriptor), ssl_(SSL_new(context.get_handle()), SSL_free) {
  static const BIO_METHOD* const method = create_bio_method();
  BIO* bio = ssl_ ? BIO_new(method) : nullptr;
  check_openssl(bio != nullptr, "session setup");
  BIO_set_data(bio, this);
  BIO_set_retry_read(bio);  // A read fails only for lack of input.
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_accept_state(ssl_.get());
}

void TlsSession::check_retry(int result) const {
  check_openssl(SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ, "record processing");
}

void TlsSession::run_client_handshake() {
  SSL_set_connect_state(ssl_.get());
  while (true) {
    const int result = SSL_do_handshake(ssl_.get());
    while (has_unsent_records()) send_records();
    if (result == 1) return;
    check_retry(result);
    pollfd readiness{.fd = descriptor_, .events = POLLIN};
    if (check_result(poll(&readiness, 1, kHandshakeTimeoutMs), "poll") == 0) {
      throw crpc::Error(fmt::format("the TLS handshake timed out after {} ms", kHandshakeTimeoutMs));
    }
    receive_records(kReceiveBufferBytes);
  }
}

void TlsSession::encrypt_bytes(crpc::ByteView plaintext) {
  std::size_t written_bytes = 0;
  check_openssl(
      plaintext.empty() || SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_bytes) == 1,
      "encryption");
}

bool TlsSession::send_records() {
  if (!has_unsent_records()) return false;
  const std::size_t sent_bytes =
      check_transfer(send(descriptor_, output_.get_bytes().data(), output_.size(), MSG_NOSIGNAL), "send");
  output_.consume_bytes(sent_bytes);
  return sent_bytes > 0;
}

std::size_t TlsSession::receive_records(std::size_t max_bytes) {
  thread_local std::array<std::byte, kReceiveBufferBytes> buffer;
  const ssize_t result = recv(descriptor_, buffer.data(), std::min(max_bytes, buffer.size()), 0);
  if (result == 0) throw fmt::system_error(ECONNRESET, "end of stream");
  input_ = {buffer.data(), check_transfer(result, "recv")};
  return input_.size();
}

std::size_t TlsSession::decrypt_bytes(std::span<std::byte> output) {
  std::size_t total_bytes = 0;
  while (total_bytes < output.size() && has_undecrypted_bytes()) {
    std::size_t read_bytes = 0;
    const int result =
        SSL_read_ex(ssl_.get(), &output[total_bytes], output.size() - total_bytes, &read_bytes);
    if (result != 1) check_retry(result);
    total_bytes += read_bytes;
  }
  return total_bytes;
}

}  // namespace bench
