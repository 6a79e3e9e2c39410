#include "core/congestion/flow_pair.h"

#include "core/congestion/bulk_delay_controller.h"

namespace crpc::detail {
namespace {

/// Bulk data in flight beyond the bandwidth-delay product waits in the receiver's socket, ahead of small
/// calls. Three full batches keep both processors busy.
constexpr double kBulkQueueBytes = 3 * 62000;
constexpr double kBulkQueueBytesBesideSmallCalls = 62000;
/// With no other client to delay, one send can pull three batches while three more arrive.
constexpr double kBulkQueueBytesOfOnlyClient = 2 * kBulkQueueBytes;

}  // namespace

void FlowPair::record_ack(TrafficClass traffic_class, AckSample sample) {
  CongestionController& flow = (*this)[traffic_class];
  client_link_.record_arrival(sample.now, flow.get_rate_code());
  client_link_.record_packet(LoadReport::kSent, sample.acked_bytes, flow.get_rate_code());

  // The bottleneck is taken to be at the end with more cwnd-limited flows.
  const LinkLoad load = client_link_.update_load(sample.now);
  const int difference = std::max(0, load.total_rate - load.mean_rate) -
                         std::max(0, sample.load.total_rate - sample.load.mean_rate);
  if (difference != 0) uses_client_load_ = difference > 0;
  if (uses_client_load_) sample.load = load;

  if (bulk_) {
    socket_delay_ += (std::min<Duration>(sample.client_delay, std::chrono::seconds(1)) - socket_delay_) / 4;
    if (traffic_class == TrafficClass::kBulk)
      shared_bulk_bytes_ -= std::min(shared_bulk_bytes_, sample.acked_bytes);
    const double queue_bytes = sample.client_count == 1 ? kBulkQueueBytesOfOnlyClient : kBulkQueueBytes;
    const double shared_queue_bytes =
        std::clamp(static_cast<double>(sample.smoothed_rtt / kMaxBulkTimePerByte),
                   kBulkQueueBytesBesideSmallCalls, kBulkQueueBytes);
    bulk_->set_socket_queue_limit(shared_bulk_bytes_ > 0 ? shared_queue_bytes : queue_bytes);
  }
  flow.record_ack(sample);
}

}  // namespace crpc::detail
