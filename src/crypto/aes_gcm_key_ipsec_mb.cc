#include <new>
#include <string>

#include "crypto/aes_gcm_key.h"
#include "crypto/constant_time.h"
#include "crypto/openssl.h"

namespace crpc::detail {
namespace {

IMB_MGR* create_manager() {
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) throw std::bad_alloc();
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture == IMB_ARCH_NONE) {
    throw Error(
        "intel-ipsec-mb requires a processor with AES-NI, PCLMULQDQ and SSE4.2; for this processor, build "
        "crpc with -DCRPC_USE_IPSEC_MB=OFF");
  }
  // Initialization runs the library's known-answer tests, and reports their failure only here.
  if (const int error = imb_get_errno(manager.get()); error != 0) {
    throw Error(std::string("intel-ipsec-mb failed to initialize: ") + imb_get_strerror(error));
  }
  return manager.release();
}

/// The GCM functions read only the manager's processor dispatch table, so all threads share one manager.
/// It is never freed, because an endpoint thread may outlive the static destructors.
IMB_MGR* get_manager() {
  static IMB_MGR* const manager = create_manager();
  return manager;
}

}  // namespace

void AesGcmKey::set_key(const TrafficKey& key) { IMB_AES128_GCM_PRE(get_manager(), key.data(), &schedule_); }

bool AesGcmKey::has_key(const TrafficKey& key) const {
  // The first AES-128 round key is the key itself.
  return are_blocks_equal(schedule_.expanded_keys, key.data());
}

void AesGcmKey::seal_message(const GcmNonce& nonce, ByteView header, ByteView plaintext, std::byte* output) {
  gcm_context_data context;
  IMB_AES128_GCM_ENC(get_manager(), &schedule_, &context, as_unsigned(output), as_unsigned(plaintext.data()),
                     plaintext.size(), as_unsigned(nonce.data()), as_unsigned(header.data()), header.size(),
                     as_unsigned(output + plaintext.size()), kGcmTagBytes);
}

bool AesGcmKey::open_message(const GcmNonce& nonce, ByteView header, ByteView sealed, std::byte* output) {
  const std::size_t plaintext_bytes = sealed.size() - kGcmTagBytes;
  gcm_context_data context;
  std::array<std::byte, kGcmTagBytes> tag;
  IMB_AES128_GCM_DEC(get_manager(), &schedule_, &context, as_unsigned(output), as_unsigned(sealed.data()),
                     plaintext_bytes, as_unsigned(nonce.data()), as_unsigned(header.data()), header.size(),
                     as_unsigned(tag.data()), tag.size());
  return are_blocks_equal(tag.data(), sealed.data() + plaintext_bytes);
}

}  // namespace crpc::detail
