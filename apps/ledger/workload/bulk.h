#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "crpc/buffer.h"
#include "workload/message.h"

// Bulk messages are built once and then shared, so that sending one costs no work proportional to its size.
namespace ledger {

/// The fields of a bulk request and of its response.
struct BulkFields {
  std::uint64_t variant = 0;  ///< Selects the padding.
  std::uint64_t request_bytes = 0;
  std::uint64_t response_bytes = 0;

  FieldWords pack_words() const { return {variant, request_bytes, response_bytes}; }
  // NOLINTNEXTLINE(modernize-use-nullptr): reported for the generated comparison with 0.
  friend auto operator<=>(const BulkFields&, const BulkFields&) = default;
};

struct BulkRequest {
  BulkFields fields;
  crpc::Buffer message;
};

/// Builds the requests that a sender uses in rotation: 4 for fixed sizes, or 16 whose sizes span the
/// ranges evenly. Each has different contents and asks for a different response.
std::vector<BulkRequest> build_bulk_requests(SizeRange request_bytes, SizeRange response_bytes);

/// Returns the fields, or nothing if the header of `message` is invalid. Does not read the padding.
std::optional<BulkFields> decode_bulk_header(crpc::ByteView message);

/// Verifies the padding of a message in slices that take a few microseconds each.
class SlicedVerifier {
 public:
  /// `message` has a valid header and outlives the verifier.
  explicit SlicedVerifier(crpc::ByteView message)
      : remaining_(message.subspan(kHeaderBytes)),
        position_(get_padding_position(load_value<std::uint64_t>(message))) {}

  /// Returns false if the next slice has a wrong byte.
  bool verify_slice();
  bool is_finished() const { return remaining_.empty(); }

 private:
  crpc::ByteView remaining_;
  std::uint64_t position_;
};

/// The responses that a server has built, up to 256 MiB. Thread-safe.
class BulkResponseCache {
 public:
  /// Builds one more slice of the response if it is incomplete. Returns an empty Buffer until it is complete.
  crpc::Buffer build_response_slice(const BulkFields& fields);
  /// Returns the response. Building a missing one takes time proportional to its size.
  crpc::Buffer find_or_build_response(const BulkFields& fields);

 private:
  struct Entry {
    crpc::Buffer message;
    std::size_t built_bytes = 0;
  };

  void evict_complete_entries();

  std::mutex mutex_;
  std::map<BulkFields, Entry> entries_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace ledger
