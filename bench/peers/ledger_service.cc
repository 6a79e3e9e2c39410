#include "ledger_service.h"

#include <fmt/format.h>

namespace bench {

crpc::Buffer LedgerService::handle_bulk(crpc::ByteView message, bool is_intact) {
  const std::optional<ledger::BulkFields> fields = ledger::decode_bulk_header(message);
  if (!fields || !is_intact) throw_invalid_request(message);
  return bulk_responses_.find_or_build_response(*fields);
}

void LedgerService::print_digest() const {
  fmt::print("{{\"balance_digest\":{}}}\n", accounts_.compute_digest());
}

void LedgerService::throw_invalid_request(crpc::ByteView message) {
  throw crpc::Error(fmt::format("a request of {} bytes failed verification", message.size()));
}

}  // namespace bench
