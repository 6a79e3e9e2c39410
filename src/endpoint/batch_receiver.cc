#include "endpoint/batch_receiver.h"

namespace crpc::detail {

bool BatchReceiver::receive_batches(TimePoint now, TimePoint busy_start_time) {
  context_.fork_detector.exit_if_inherited();  // The datagrams belong to the parent.
  const std::span<const ReceivedBatch> batches = transport_.receive_batches(now);
  bool has_work = !batches.empty();
  if (!has_work) horizon_ = now;
  if (server_ != nullptr && batches.size() > 1) server_->prefetch_connections(batches);
  for (const ReceivedBatch& batch : batches) {
    handle_batch(batch, busy_start_time);
    horizon_ = std::max(horizon_, batch.arrival_time);
  }
  transport_.release_batches();
  if (server_ != nullptr && server_->has_forwarded_datagrams()) [[unlikely]] {
    for (auto& [batch, bytes] : server_->take_forwarded_datagrams(context_.clock->get_time())) {
      batch.bytes = bytes;
      handle_batch(batch, busy_start_time);
    }
    has_work = true;
  }
  if (server_ != nullptr && server_->has_postponed_batches()) [[unlikely]] {
    server_->serve_postponed_batches(now, [this](const ReceivedBatch& batch, TimePoint time) {
      dispatch_batch(batch, time - batch.arrival_time, time, true);
    });
    has_work = true;
  }
  for (const PathError& error : transport_.take_path_errors()) {
    context_.path_errors.record_error(error, now);
    if (error.cause == PathError::Cause::kPortClosed) context_.answer_delays.forget_server(error.destination);
  }
  return has_work;
}

void BatchReceiver::handle_batch(const ReceivedBatch& batch, TimePoint busy_start_time) {
  const TimePoint now = context_.clock->get_time();
  // The time to wake up from blocking is not queueing, so it must not cause batching.
  if (server_ == nullptr || !server_->postpone_batch(batch, now))
    dispatch_batch(batch, now - std::max(batch.arrival_time, busy_start_time), now, false);
}

void BatchReceiver::dispatch_batch(const ReceivedBatch& batch, Duration queue_delay, TimePoint now,
                                   bool is_postponed) {
  for (std::size_t offset = 0; offset < batch.bytes.size();) {
    std::size_t byte_count = server_ != nullptr ? server_->forward_datagrams(batch, offset, now) : 0;
    if (byte_count == 0) [[likely]] {
      byte_count = std::min(batch.bytes.size() - offset, batch.segment_size);
      ++context_.statistics.datagrams_received;
      context_.statistics.bytes_received += byte_count;
      // A postponed batch has left the cache.
      const ByteView following = batch.bytes.subspan(offset + byte_count);
      if (is_postponed) prefetch_for_read(following.data(), std::min(following.size(), batch.segment_size));
      dispatch_datagram(batch.bytes.subspan(offset, byte_count), batch, queue_delay, now);
    }
    offset += byte_count;
  }
  if (server_ == nullptr) return;
  server_->finish_batch(batch, queue_delay, now);
  context_.thread->slow_handlers.end_interval(*context_.clock);
}

void BatchReceiver::dispatch_datagram(ByteView datagram, const ReceivedBatch& batch, Duration queue_delay,
                                      TimePoint now) {
  const auto type = static_cast<DatagramType>(datagram.front());
  // The source ports of outgoing connections must not be a way around a firewall rule for the listen port.
  const bool is_for_server = server_ != nullptr && batch.destination.port == 0;
  const bool is_for_client = client_ != nullptr;
  if (type == DatagramType::kClientData && is_for_server) {
    server_->handle_data(datagram, batch, queue_delay, now);
  } else if (type == DatagramType::kServerData && is_for_client) {
    client_->handle_data(datagram, batch.source, batch.arrival_time, queue_delay, now);
  } else if (type == DatagramType::kHello && is_for_server) {
    server_->handle_hello(datagram, batch, now);
  } else if (type == DatagramType::kWelcome && is_for_client) {
    client_->handle_welcome(datagram, batch.source, batch.arrival_time, now);
  } else if (type == DatagramType::kNotice && is_for_client) {
    client_->handle_notice(datagram, batch.source, batch.arrival_time, now);
  } else if (type == DatagramType::kReset && is_for_client) {
    client_->handle_reset(datagram, batch.source, batch.arrival_time, now);
  } else {
    ++context_.statistics.datagrams_malformed;
  }
}

}  // namespace crpc::detail
