#include "crypto/connection_keys.h"

#include <algorithm>

#include "crypto/openssl.h"

namespace crpc::detail {
namespace {

std::array<std::byte, 16> compute_short_digest(std::initializer_list<ByteView> parts) {
  std::array<std::byte, 16> prefix;
  std::copy_n(compute_sha256(parts).begin(), prefix.size(), prefix.begin());
  return prefix;
}

}  // namespace

ResolutionSecret export_resolution_secret(const ConnectionKeys& keys, Role role) {
  const bool is_client = role == Role::kClient;
  return compute_short_digest({as_bytes("crpc resolution secret"),
                               is_client ? keys.send_key : keys.receive_key,
                               is_client ? keys.receive_key : keys.send_key});
}

ResolutionDigest hash_resolution_secret(const ResolutionSecret& secret) {
  return compute_short_digest({as_bytes("crpc resolution digest"), secret});
}

}  // namespace crpc::detail
