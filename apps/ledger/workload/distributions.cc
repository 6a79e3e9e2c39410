#include "workload/distributions.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <numeric>

#include "workload/message.h"

namespace ledger {
namespace {

/// Returns the total Zipf weight of a bucket: exact up to 64 ranks, by the midpoint rule beyond.
double sum_weights(std::uint32_t first_rank, std::uint32_t rank_count, double exponent) {
  const std::uint32_t sample_count = std::min(rank_count, 64U);
  const double step = static_cast<double>(rank_count) / sample_count;
  double sum = 0;
  for (std::uint32_t index = 0; index < sample_count; ++index) {
    sum += step * std::pow(first_rank + 0.5 + (index + 0.5) * step, -exponent);
  }
  return sum;
}

}  // namespace

std::pair<std::uint32_t, std::uint32_t> parse_range(std::string_view text, std::uint32_t lowest,
                                                    std::uint32_t highest) {
  const auto parse_bound = [&](std::string_view digits, std::uint32_t minimum) {
    std::uint32_t value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
    if (error != std::errc() || end != digits.end() || value < minimum || value > highest) {
      throw crpc::Error(fmt::format("'{}' is not a number N or an ascending range A-B from {} to {}", text,
                                    lowest, highest));
    }
    return value;
  };
  const std::size_t separator = text.find('-');
  const std::uint32_t first = parse_bound(text.substr(0, separator), lowest);
  return {first,
          separator == std::string_view::npos ? first : parse_bound(text.substr(separator + 1), first)};
}

SizeRange SizeRange::parse(std::string_view text) {
  const auto [minimum, maximum] = parse_range(text, kHeaderBytes, kMaxMessageBytes);
  return {minimum, maximum};
}

ZipfDistribution::ZipfDistribution(std::uint32_t rank_count, double exponent) {
  std::vector<double> weights;
  for (std::uint32_t rank = 0; rank < rank_count;) {
    const std::uint32_t width = std::clamp((rank + 1) / 16, 1U, rank_count - rank);
    buckets_.push_back({rank, width, 0, static_cast<std::uint32_t>(buckets_.size())});
    weights.push_back(sum_weights(rank, width, exponent));
    rank += width;
  }
  build_aliases(std::move(weights));
}

// Vose's method. A bucket that is never paired remains its own alias.
void ZipfDistribution::build_aliases(std::vector<double> weights) {
  const double mean = std::reduce(weights.begin(), weights.end()) / static_cast<double>(weights.size());
  std::vector<std::uint32_t> below_mean;
  std::vector<std::uint32_t> above_mean;
  const auto classify_bucket = [&](std::uint32_t index) {
    (weights[index] < mean ? below_mean : above_mean).push_back(index);
  };
  for (std::uint32_t index = 0; index < weights.size(); ++index) classify_bucket(index);
  while (!below_mean.empty() && !above_mean.empty()) {
    const std::uint32_t index = below_mean.back();
    const std::uint32_t alias_index = above_mean.back();
    below_mean.pop_back();
    above_mean.pop_back();
    buckets_[index].threshold = static_cast<std::uint32_t>(weights[index] / mean * UINT32_MAX);
    buckets_[index].alias_index = alias_index;
    weights[alias_index] -= mean - weights[index];
    classify_bucket(alias_index);
  }
}

}  // namespace ledger
