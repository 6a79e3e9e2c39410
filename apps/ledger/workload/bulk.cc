#include "workload/bulk.h"

#include <algorithm>

namespace ledger {
namespace {

constexpr std::size_t kSliceBytes = std::size_t{128} << 10;
constexpr std::size_t kMaxCachedBytes = std::size_t{256} << 20;

crpc::Buffer build_message(const BulkFields& fields, std::size_t size) {
  crpc::Buffer message(size);
  encode_message(fields, {message.data(), size});
  return message;
}

}  // namespace

std::vector<BulkRequest> build_bulk_requests(SizeRange request_bytes, SizeRange response_bytes) {
  const bool has_fixed_sizes =
      request_bytes.minimum == request_bytes.maximum && response_bytes.minimum == response_bytes.maximum;
  const std::uint64_t count = has_fixed_sizes ? 4 : 16;
  std::vector<BulkRequest> requests;
  for (std::uint64_t variant = 0; variant < count; ++variant) {
    // An odd stride visits every size once and interleaves large and small ones.
    const auto select_size = [&](SizeRange range, std::uint64_t stride) {
      return range.minimum + (range.maximum - range.minimum) * (variant * stride % count) / (count - 1);
    };
    const BulkFields fields{variant, select_size(request_bytes, 7), select_size(response_bytes, 11)};
    requests.push_back({fields, build_message(fields, fields.request_bytes)});
  }
  return requests;
}

std::optional<BulkFields> decode_bulk_header(crpc::ByteView message) {
  if (!verify_header(message)) return std::nullopt;
  const auto fields = load_value<BulkFields>(message);
  if (fields.response_bytes < kHeaderBytes || fields.response_bytes > kMaxMessageBytes) return std::nullopt;
  return fields;
}

bool SlicedVerifier::verify_slice() {
  const crpc::ByteView slice = remaining_.first(std::min(kSliceBytes, remaining_.size()));
  remaining_ = remaining_.subspan(slice.size());
  return verify_padding(slice, std::exchange(position_, position_ + slice.size()));
}

crpc::Buffer BulkResponseCache::find_response(const BulkFields& fields) {
  const std::lock_guard lock(mutex_);
  const auto entry = responses_.find(fields);
  return entry != responses_.end() ? entry->second : crpc::Buffer();
}

crpc::Buffer BulkResponseCache::find_or_build_response(const BulkFields& fields) {
  if (crpc::Buffer cached = find_response(fields); !cached.empty()) return cached;
  crpc::Buffer response = build_message(fields, fields.response_bytes);
  std::map<BulkFields, crpc::Buffer> evicted;  // Freed after the mutex is released.
  const std::lock_guard lock(mutex_);
  if (cached_bytes_ + response.size() > kMaxCachedBytes) {
    evicted.swap(responses_);
    cached_bytes_ = 0;
  }
  if (responses_.emplace(fields, response).second) cached_bytes_ += response.size();
  return response;
}

}  // namespace ledger
