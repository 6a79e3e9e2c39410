#include "replication/service/entry_format.h"

#include <openssl/sha.h>

#include "crypto/openssl.h"
#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

crpc::detail::Reply make_reply(const Result& result) {
  if (result.kind == ResultKind::kSuccess) return {.payload = result.payload};
  FieldReader fields(result.payload);
  const auto error_code = fields.read_value<std::uint32_t>();
  const ByteView message = fields.get_remaining_bytes();
  if (result.kind == ResultKind::kAbort) return crpc::detail::make_abort_reply(as_text(message));
  if (result.kind == ResultKind::kDecline)
    return {Status::kHandlerError, Execution::kExecuted, message, nullptr, error_code};
  return {error_code == kNotServingErrorCode ? Status::kUnavailable : Status::kServerOverloaded,
          Execution::kNotExecuted, message, nullptr, error_code};
}

SecretDigest compute_secret_digest(ByteView secret) {
  using crpc::detail::as_unsigned;
  SecretDigest digest{};
  crpc::detail::check_openssl(
      SHA256(as_unsigned(secret.data()), secret.size(), as_unsigned(digest.data())) != nullptr, "SHA-256");
  return digest;
}

}  // namespace crpc::replication::detail
