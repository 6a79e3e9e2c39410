#pragma once

#include <cmath>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

namespace ledger {

/// Folds the 128-bit product of its arguments into 64 bits.
constexpr std::uint64_t mix_words(std::uint64_t left, std::uint64_t right) {
  const __uint128_t product = static_cast<__uint128_t>(left) * right;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

/// Maps uniformly distributed `bits` to an integer in [0, bound).
constexpr std::uint32_t scale_bits(std::uint32_t bits, std::uint64_t bound) {
  return static_cast<std::uint32_t>((bits * bound) >> 32);
}

/// A counter-based pseudorandom generator (the wyrand construction): one multiplication per value.
class Random {
 public:
  /// Different values of `stream` give independent sequences.
  constexpr explicit Random(std::uint64_t seed, std::uint64_t stream = 0)
      : state_(mix_words(seed ^ kIncrement, stream ^ kMask)) {}

  constexpr std::uint64_t draw_bits() {
    state_ += kIncrement;
    return mix_words(state_, state_ ^ kMask);
  }
  std::pair<std::uint32_t, std::uint32_t> draw_halves() {
    const std::uint64_t bits = draw_bits();
    return {static_cast<std::uint32_t>(bits >> 32), static_cast<std::uint32_t>(bits)};
  }
  /// Returns an integer in [0, bound).
  std::uint32_t draw_below(std::uint64_t bound) { return scale_bits(draw_halves().first, bound); }
  /// Returns a number in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  /// Returns an interarrival time of a Poisson process.
  double draw_exponential(double mean) { return -mean * std::log(static_cast<float>(1 - draw_fraction())); }

 private:
  static constexpr std::uint64_t kIncrement = 0xa0761d6478bd642f;
  static constexpr std::uint64_t kMask = 0xe7037ed1a0b428db;

  std::uint64_t state_;
};

/// A uniform distribution of message sizes. Both bounds are inclusive.
struct SizeRange {
  std::uint32_t minimum = 0;
  std::uint32_t maximum = 0;

  /// Parses "N" or "A-B". Throws crpc::Error unless kHeaderBytes <= A <= B <= kMaxMessageBytes.
  static SizeRange parse(std::string_view text);

  /// See scale_bits.
  std::uint32_t select_size(std::uint32_t bits) const {
    return minimum + scale_bits(bits, maximum - minimum + 1);
  }
};

/// Parses "N" or "A-B" into inclusive bounds. Throws crpc::Error unless lowest <= A <= B <= highest.
std::pair<std::uint32_t, std::uint32_t> parse_range(std::string_view text, std::uint32_t lowest,
                                                    std::uint32_t highest);

/// Draws rank r (from 0) with probability proportional to (r + 1)^-exponent, in constant time from an
/// 8 KB alias table. The first 31 ranks are exact; later ranks share buckets at most 1/16 of their rank wide.
class ZipfDistribution {
 public:
  ZipfDistribution(std::uint32_t rank_count, double exponent);

  std::uint32_t draw_rank(Random& random) const {
    const auto [index_bits, alias_bits] = random.draw_halves();
    const std::uint32_t index = scale_bits(index_bits, buckets_.size());
    // A mask instead of a branch, which would be unpredictable.
    const std::uint32_t alias_mask = alias_bits < buckets_[index].threshold ? 0 : ~0U;
    const Bucket& bucket = buckets_[index ^ ((index ^ buckets_[index].alias_index) & alias_mask)];
    return bucket.first_rank + random.draw_below(bucket.rank_count);
  }

 private:
  struct Bucket {
    std::uint32_t first_rank;
    std::uint32_t rank_count;
    std::uint32_t threshold;  ///< Probability, times 2^32, of this bucket instead of its alias.
    std::uint32_t alias_index;
  };

  void build_aliases(std::vector<double> weights);

  std::vector<Bucket> buckets_;
};

}  // namespace ledger
