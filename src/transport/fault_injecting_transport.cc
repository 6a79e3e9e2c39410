#include "transport/fault_injecting_transport.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {
namespace {

constexpr std::size_t kMaxReleasedPerRead = 256;
/// Approximates the map node and the allocator's headers.
constexpr std::size_t kDelayedOverheadBytes = 128;

}  // namespace

FaultInjectingTransport::FaultInjectingTransport(std::unique_ptr<Transport> inner,
                                                 const FaultOptions& options, Statistics& statistics)
    : inner_(std::move(inner)), model_(options), statistics_(statistics) {}

std::span<const ReceivedBatch> FaultInjectingTransport::receive_batches(TimePoint now) {
  batches_.clear();
  released_.clear();
  const std::span<const ReceivedBatch> batches = inner_->receive_batches(now);
  for (const ReceivedBatch& batch : batches) {
    apply_faults(batch);
    now = std::max(now, batch.arrival_time);
  }
  release_datagrams(now);
  // An empty result would claim that `inner_` is drained, and reading until it is would be unbounded.
  if (batches_.empty() && !batches.empty())
    batches_.emplace_back(batches.back()).bytes = batches.back().bytes.first(0);
  return batches_;
}

TimePoint FaultInjectingTransport::get_next_deadline() const {
  return std::min(inner_->get_next_deadline(), delayed_.empty() ? TimePoint::max() : delayed_.begin()->first);
}

void FaultInjectingTransport::apply_faults(const ReceivedBatch& batch) {
  std::size_t intact_offset = 0;
  for (std::size_t offset = 0; offset < batch.bytes.size(); offset += batch.segment_size) {
    const FaultDecision decision = model_.decide_faults(batch.arrival_time);
    const ByteView datagram =
        batch.bytes.subspan(offset, std::min(batch.segment_size, batch.bytes.size() - offset));
    if (decision.drop || decision.corrupt || decision.delay > Duration{}) {
      forward_range(batch, intact_offset, offset);
      intact_offset = offset + datagram.size();
      if (decision.drop) {
        ++statistics_.injected_drops;
      } else {
        delay_datagram(batch, datagram, batch.arrival_time + decision.delay, decision.corrupt);
      }
    }
    if (decision.duplicate) {
      delay_datagram(batch, datagram, batch.arrival_time + decision.duplicate_delay,
                     /*corrupt=*/false);
    }
  }
  forward_range(batch, intact_offset, batch.bytes.size());
}

void FaultInjectingTransport::forward_range(const ReceivedBatch& batch, std::size_t begin_offset,
                                            std::size_t end_offset) {
  if (begin_offset == end_offset) return;
  batches_.emplace_back(batch).bytes = batch.bytes.subspan(begin_offset, end_offset - begin_offset);
}

void FaultInjectingTransport::delay_datagram(const ReceivedBatch& batch, ByteView datagram,
                                             TimePoint release_time, bool corrupt) {
  const std::size_t charged_bytes = datagram.size() + kDelayedOverheadBytes;
  if (delayed_bytes_ + charged_bytes > kMaxDelayedBytes) {
    ++statistics_.injected_drops;
    return;
  }
  DelayedDatagram copy{batch.source, batch.destination, {datagram.begin(), datagram.end()}};
  if (corrupt) model_.corrupt_datagram(copy.bytes);
  delayed_.emplace_hint(delayed_.end(), release_time, std::move(copy));
  delayed_bytes_ += charged_bytes;
}

void FaultInjectingTransport::release_datagrams(TimePoint now) {
  while (!delayed_.empty() && delayed_.begin()->first <= now && released_.size() < kMaxReleasedPerRead) {
    auto& [release_time, datagram] = *delayed_.begin();
    const ByteView bytes = released_.emplace_back(std::move(datagram.bytes));
    batches_.push_back({datagram.source, bytes, bytes.size(), release_time, datagram.destination});
    delayed_bytes_ -= bytes.size() + kDelayedOverheadBytes;
    delayed_.erase(delayed_.begin());
  }
}

}  // namespace crpc::detail
