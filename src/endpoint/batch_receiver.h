#pragma once

#include "core/client/connection_pool.h"
#include "core/server/server_engine.h"
#include "transport/transport.h"

namespace crpc::detail {

/// Reads a transport, and passes each datagram to the client or the server that it is for.
class BatchReceiver {
 public:
  /// `client` or `server` may be null. The arguments outlive the receiver.
  BatchReceiver(Transport& transport, CoreContext& context, ConnectionPool* client, ServerEngine* server)
      : transport_(transport), context_(context), client_(client), server_(server) {}

  /// Handles a bounded number of batches, and returns whether there were any. The thread has had work without
  /// a pause since `busy_start_time`.
  bool receive_batches(TimePoint now, TimePoint busy_start_time);
  /// Every datagram that arrived before this time has been handled.
  TimePoint get_horizon() const { return horizon_; }

 private:
  void handle_batch(const ReceivedBatch& batch, TimePoint busy_start_time);
  /// `queue_delay` is the time that `batch` waited behind other work.
  void dispatch_batch(const ReceivedBatch& batch, Duration queue_delay, TimePoint now, bool is_postponed);
  void dispatch_datagram(ByteView datagram, const ReceivedBatch& batch, Duration queue_delay, TimePoint now);

  Transport& transport_;
  CoreContext& context_;
  ConnectionPool* client_;
  ServerEngine* server_;
  TimePoint horizon_;
};

}  // namespace crpc::detail
