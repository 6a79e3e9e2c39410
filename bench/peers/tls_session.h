#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "byte_queue.h"
#include "crpc/credentials.h"

namespace bench {

/// TLS 1.3 with AES-128-GCM, authenticated by the cluster key as a pre-shared key. Threads may share it.
class TlsContext {
 public:
  explicit TlsContext(const crpc::ClusterKey& key);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  SSL_CTX* get_handle() const { return context_.get(); }

 private:
  static unsigned copy_key(SSL* ssl, unsigned char* output);

  crpc::ClusterKey key_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
};

/// The TLS layer of one non-blocking socket. OpenSSL reads and writes memory, so that one system call
/// carries any number of records, and polling an idle socket never enters OpenSSL. The functions throw
/// std::system_error if the connection is closed, and crpc::Error after a TLS error.
class TlsSession {
 public:
  /// Starts as a server, whose handshake proceeds within decrypt_bytes.
  TlsSession(const TlsContext& context, int descriptor);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// Returns once the server has answered.
  void run_client_handshake();

  void encrypt_bytes(crpc::ByteView plaintext);
  bool has_unsent_records() const { return output_.size() > 0; }
  /// Makes at most one system call. Returns whether any byte was sent.
  bool send_records();

  /// Reads up to `max_bytes` once. Returns the number of bytes. They are in a buffer of the thread, so the
  /// caller decrypts all of them before it uses another session.
  std::size_t receive_records(std::size_t max_bytes);
  bool has_undecrypted_bytes() const { return !input_.empty() || SSL_pending(ssl_.get()) > 0; }
  /// Returns the number of bytes written, which is less than `output.size()` only if no more are available.
  std::size_t decrypt_bytes(std::span<std::byte> output);

 private:
  static const BIO_METHOD* create_bio_method();
  /// Throws unless the call that returned `result` only lacked input.
  void check_retry(int result) const;

  int descriptor_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  ByteQueue output_;
  crpc::ByteView input_;
};

}  // namespace bench
