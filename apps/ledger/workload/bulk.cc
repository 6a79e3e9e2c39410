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

crpc::Buffer BulkResponseCache::build_response_slice(const BulkFields& fields) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[fields];
  if (entry.message.empty()) {
    if (cached_bytes_ + fields.response_bytes > kMaxCachedBytes) evict_complete_entries();
    entry = {crpc::Buffer(fields.response_bytes), kHeaderBytes};
    encode_header(fields, {entry.message.data(), fields.response_bytes});
    cached_bytes_ += fields.response_bytes;
  }
  const std::size_t slice_bytes = std::min(kSliceBytes, fields.response_bytes - entry.built_bytes);
  fill_padding({entry.message.data() + entry.built_bytes, slice_bytes},
               get_padding_position(fields.variant) + entry.built_bytes - kHeaderBytes);
  entry.built_bytes += slice_bytes;
  return entry.built_bytes == fields.response_bytes ? entry.message : crpc::Buffer();
}

crpc::Buffer BulkResponseCache::find_or_build_response(const BulkFields& fields) {
  crpc::Buffer response;
  while (response.empty()) response = build_response_slice(fields);
  return response;
}

void BulkResponseCache::evict_complete_entries() {
  std::erase_if(entries_, [this](const auto& item) {
    const bool is_complete = item.second.built_bytes == item.first.response_bytes;
    if (is_complete) cached_bytes_ -= item.first.response_bytes;
    return is_complete;
  });
}

}  // namespace ledger
