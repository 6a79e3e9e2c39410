#include "crypto/resumption_secret.h"

#include <openssl/crypto.h>

#include <deque>
#include <vector>

#include "util/fork_mutex.h"

namespace crpc::detail {
namespace {

/// The secrets are adjacent, so a child that erases them copies few pages.
struct SecretPool {
  ForkMutex mutex;
  std::deque<ResumptionSecret> secrets;
  /// It has capacity for all of `secrets`, so that a deleter does not allocate.
  std::vector<ResumptionSecret*> free_secrets;
};

SecretPool& get_secret_pool() {
  // Never destroyed, because endpoint threads may run while the process exits.
  static auto* const pool = new SecretPool;
  return *pool;
}

ForkMutex& get_secret_pool_mutex() { return get_secret_pool().mutex; }

void erase_bytes(ResumptionSecret& secret) { OPENSSL_cleanse(secret.bytes.data(), secret.bytes.size()); }

[[gnu::constructor]] void register_secret_fork_handlers() {
  ForkMutex::register_fork_handlers<get_secret_pool_mutex>();
  pthread_atfork(nullptr, nullptr, [] {
    for (ResumptionSecret& secret : get_secret_pool().secrets) erase_bytes(secret);
  });
}

}  // namespace

ResumptionSecret::~ResumptionSecret() { erase_bytes(*this); }

void StoredSecretDeleter::operator()(ResumptionSecret* secret) const {
  erase_bytes(*secret);
  SecretPool& pool = get_secret_pool();
  const std::scoped_lock lock(pool.mutex);
  pool.free_secrets.push_back(secret);
}

StoredSecret store_secret(const ResumptionSecret& secret) {
  SecretPool& pool = get_secret_pool();
  const std::scoped_lock lock(pool.mutex);
  if (pool.free_secrets.empty()) {
    if (pool.free_secrets.capacity() == pool.secrets.size())
      pool.free_secrets.reserve(2 * pool.secrets.size() + 1);
    pool.free_secrets.push_back(&pool.secrets.emplace_back());
  }
  StoredSecret stored_secret(pool.free_secrets.back());
  pool.free_secrets.pop_back();
  *stored_secret = secret;
  return stored_secret;
}

}  // namespace crpc::detail
