#pragma once

#include <algorithm>
#include <cstdint>

#include "workload/account_table.h"
#include "workload/distributions.h"
#include "workload/message.h"

namespace ledger {

inline constexpr unsigned kCallSequenceBits = 40;
inline constexpr std::uint32_t kMaxClientId = (1U << (64 - kCallSequenceBits)) - 1;

/// `sequence` starts at 1.
inline std::uint64_t make_call_id(std::uint32_t client_id, std::uint64_t sequence) {
  return (std::uint64_t{client_id} << kCallSequenceBits) + sequence;
}

enum class HandlerDistribution : std::uint8_t { kFixed, kExponential };

struct WorkloadOptions {
  std::uint32_t account_count = kDefaultAccountCount;
  double zipf_exponent = 0.99;
  SizeRange request_bytes{kHeaderBytes, 512};
  SizeRange response_bytes{kHeaderBytes, 512};
  double handler_us = 0;
  HandlerDistribution handler_distribution = HandlerDistribution::kFixed;
  double slow_fraction = 0;
  double slow_handler_us = 50'000;
  double blocking_fraction = 0;
  std::uint64_t seed = 1;
};

struct GeneratedCall {
  Request request;
  std::uint32_t request_bytes = 0;
};

/// Generates debits, lookups and credits in equal shares. A call is a pure function of the seed and its
/// id, so it can be generated again instead of being stored.
class RequestGenerator {
 public:
  explicit RequestGenerator(const WorkloadOptions& options)
      : options_(options),
        ranks_(options.account_count, options.zipf_exponent),
        has_handler_time_(options.handler_us > 0 || options.slow_fraction > 0 ||
                          options.blocking_fraction > 0) {}

  GeneratedCall generate_call(std::uint64_t call_id) const {
    Random random(options_.seed, call_id);
    const auto [amount_bits, operation_bits] = random.draw_halves();
    const auto [request_bits, response_bits] = random.draw_halves();
    Request request{.call_id = call_id,
                    .account = static_cast<std::uint32_t>(ranks_.draw_rank(random) * kRankStride %
                                                          options_.account_count),
                    .amount = static_cast<std::uint16_t>(1 + scale_bits(amount_bits, kMaxAmount)),
                    .operation = static_cast<Operation>(scale_bits(operation_bits, 3)),
                    .response_bytes = options_.response_bytes.select_size(response_bits)};
    if (has_handler_time_) [[unlikely]]
      draw_handler_time(random, request);
    return {request, options_.request_bytes.select_size(request_bits)};
  }

 private:
  /// A prime above kMaxAccountCount. It permutes the ranks, so that busy accounts share no cache line.
  static constexpr std::uint64_t kRankStride = 2'654'435'761;
  static constexpr std::uint32_t kMaxAmount = 100;

  void draw_handler_time(Random& random, Request& request) const {
    double handler_us = options_.handler_us;
    if (random.draw_fraction() < options_.slow_fraction) {
      request.is_slow = 1;
      handler_us = options_.slow_handler_us;
    } else if (options_.blocking_fraction > 0 && random.draw_fraction() < options_.blocking_fraction) {
      handler_us = 5000 + 15000 * random.draw_fraction();
    } else if (options_.handler_distribution == HandlerDistribution::kExponential) {
      handler_us = random.draw_exponential(handler_us);
    }
    request.handler_ns = static_cast<std::uint32_t>(std::min<double>(handler_us * 1000, UINT32_MAX));
  }

  WorkloadOptions options_;
  ZipfDistribution ranks_;
  bool has_handler_time_;
};

}  // namespace ledger
