#pragma once

#include "core/transfer/message.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Predicts what the requests of one connection draw from the server, which counts against the congestion
/// window.
class ResponseSizePredictor {
 public:
  /// Returns the mean size of the recent answers that fit a datagram.
  std::size_t get_answer_bytes() const { return scaled_answer_bytes_ / kScale; }
  void record_answers(std::size_t answer_count, std::size_t total_bytes) {
    if (answer_count > 0) scaled_answer_bytes_ += total_bytes / answer_count - get_answer_bytes();
  }

  /// Returns the size of the latest response of `method` if that was a short transfer, and otherwise zero. A
  /// request asks for this much at once, which saves a round trip.
  std::size_t predict_transfer_bytes(MethodId method) const {
    return method == method_ ? transfer_bytes_ : 0;
  }
  /// `transfer_bytes` is zero if the response fit a datagram.
  void record_response(MethodId method, std::size_t transfer_bytes) {
    if (transfer_bytes > 0 && transfer_bytes <= kMaxShortTransferBytes) {
      method_ = method;
      transfer_bytes_ = static_cast<std::uint32_t>(transfer_bytes);
    } else if (method == method_) {
      transfer_bytes_ = 0;
    }
  }

  /// True if `method` has had both a short transfer and a small response, so that any of its calls may be a
  /// small one. It may also be true for another method with the same low bits.
  bool has_mixed_responses(MethodId method) const { return (mixed_method_mask_ & get_bit(method)) != 0; }
  void record_small_response(MethodId method) {
    if (method == method_) mixed_method_mask_ |= get_bit(method);
  }

 private:
  static constexpr std::size_t kScale = 4;

  static std::uint64_t get_bit(MethodId method) { return std::uint64_t{1} << (method % 64); }

  std::uint64_t mixed_method_mask_ = 0;
  std::size_t scaled_answer_bytes_ = 0;
  std::uint32_t transfer_bytes_ = 0;
  MethodId method_ = 0;
};

}  // namespace crpc::detail
