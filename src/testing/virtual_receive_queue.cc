#include "testing/virtual_receive_queue.h"

#include <utility>

#include "testing/virtual_thread.h"

namespace crpc::detail {
namespace {

constexpr std::size_t kMaxBatchesPerRead = 32;

}  // namespace

bool VirtualReceiveQueue::enqueue_batch(VirtualBatch& batch) {
  // Like the kernel, the socket accepts a batch of any size while it is below its limit.
  if (queued_bytes_ >= node_.hardware.receive_queue_bytes) return false;
  queued_bytes_ += batch.bytes.size();
  batch.arrival_time += node_.clock_offset;
  queue_.push_back(&batch);
  return true;
}

std::span<ReceivedBatch> VirtualReceiveQueue::receive_batches(VirtualThread& reader) {
  for (VirtualBatch* batch : batch_storage_) network_.release_batch(*batch);
  batch_storage_.clear();
  batches_.clear();
  while (!queue_.empty() && batches_.size() < kMaxBatchesPerRead) {
    VirtualBatch& batch = *batch_storage_.emplace_back(queue_.front());
    queue_.pop_front();
    queued_bytes_ -= batch.bytes.size();
    batches_.push_back({batch.source,
                        batch.bytes,
                        batch.segment_size,
                        batch.arrival_time,
                        {.port = batch.destination.port}});
    const auto datagram_count = static_cast<Duration::rep>(network_.record_reception(batch));
    reader.consume_cpu_time(node_.hardware.cpu_per_batch + node_.hardware.cpu_per_datagram * datagram_count);
  }
  // The observer may have crashed the node.
  if (reader.is_terminated()) batches_.clear();
  return batches_;
}

void VirtualReceiveQueue::discard_batches() {
  for (VirtualBatch* batch : std::exchange(queue_, {})) network_.release_batch(*batch);
}

}  // namespace crpc::detail
