#include <new>

#include "crypto/aes_gcm_key.h"
#include "crypto/constant_time.h"
#include "crypto/openssl.h"

namespace crpc::detail {
namespace {

/// The library's stateless AES-128-GCM entry points for this processor.
struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

GcmFunctions select_functions() {
  // The manager is needed only for its processor dispatch.
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) throw std::bad_alloc();
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture == IMB_ARCH_NONE) {
    throw Error("intel-ipsec-mb does not support this processor; build crpc with -DCRPC_USE_IPSEC_MB=OFF");
  }
  return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

const GcmFunctions& get_functions() {
  static const GcmFunctions functions = select_functions();
  return functions;
}

}  // namespace

void AesGcmKey::set_key(const TrafficKey& key) { get_functions().expand_key(key.data(), &schedule_); }

bool AesGcmKey::has_key(const TrafficKey& key) const {
  // The first AES-128 round key is the key itself.
  return are_blocks_equal(schedule_.expanded_keys, key.data());
}

void AesGcmKey::seal_message(const GcmNonce& nonce, ByteView header, ByteView plaintext, std::byte* output) {
  gcm_context_data context;
  get_functions().encrypt(&schedule_, &context, as_unsigned(output), as_unsigned(plaintext.data()),
                          plaintext.size(), as_unsigned(nonce.data()), as_unsigned(header.data()),
                          header.size(), as_unsigned(output + plaintext.size()), kGcmTagBytes);
}

bool AesGcmKey::open_message(const GcmNonce& nonce, ByteView header, ByteView sealed, std::byte* output) {
  const std::size_t plaintext_bytes = sealed.size() - kGcmTagBytes;
  gcm_context_data context;
  std::array<std::byte, kGcmTagBytes> tag;
  get_functions().decrypt(&schedule_, &context, as_unsigned(output), as_unsigned(sealed.data()),
                          plaintext_bytes, as_unsigned(nonce.data()), as_unsigned(header.data()),
                          header.size(), as_unsigned(tag.data()), tag.size());
  return are_blocks_equal(tag.data(), sealed.data() + plaintext_bytes);
}

}  // namespace crpc::detail
