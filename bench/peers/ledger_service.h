#pragma once

#include "workload/account_table.h"
#include "workload/bulk.h"

namespace bench {

/// The ledger's handlers, shared by the threads of a server. An invalid request throws crpc::Error.
class LedgerService {
 public:
  LedgerService(std::uint32_t account_count, bool is_shared) : accounts_(account_count, is_shared) {}

  /// Writes the response into the span that `allocate_response(size)` returns.
  template <class Allocator>
  void handle_call(crpc::ByteView message, Allocator allocate_response) {
    const std::optional<ledger::Request> request = ledger::decode_request(message);
    if (!request) [[unlikely]] {
      throw_invalid_request(message);
    }
    ledger::spin_for(crpc::Duration(request->handler_ns));
    ledger::encode_message(accounts_.apply_request(*request), allocate_response(request->response_bytes));
  }

  /// `is_intact` tells whether the caller found every byte of `message` correct.
  crpc::Buffer handle_bulk(crpc::ByteView message, bool is_intact);

  /// Prints the JSON line with `balance_digest`, which equals the sum of the clients' digests.
  void print_digest() const;

 private:
  [[noreturn]] static void throw_invalid_request(crpc::ByteView message);

  ledger::AccountTable accounts_;
  ledger::BulkResponseCache bulk_responses_;
};

}  // namespace bench
