#pragma once

#include <span>
#include <vector>

#include "crpc/endpoint.h"
#include "workload/arrival_schedule.h"
#include "workload/bulk.h"

namespace ledger {

/// Sends chunks to other servers at a fixed byte rate from one endpoint thread, as background traffic. The
/// schedule starts once every peer has answered a ping. Must outlive the endpoint.
class ChunkSender {
 public:
  struct Counters {
    crpc::Counter due_bytes;   ///< Scheduled so far, chunks that were skipped because of a backlog included.
    crpc::Counter sent_bytes;  ///< Verified and confirmed by the peer.
    crpc::Counter error_count;
  };

  /// `chunks` and `counters` outlive the sender.
  ChunkSender(crpc::Endpoint& endpoint, std::span<const crpc::Address> peers,
              std::span<const BulkRequest> chunks, double bytes_per_second, std::uint64_t seed,
              Counters& counters);

  void stop_sending() { is_stopped_ = true; }

 private:
  void ping_peer(std::size_t peer_index);
  void send_due_chunks();

  crpc::Endpoint& endpoint_;
  std::span<const BulkRequest> chunks_;
  double bytes_per_second_;
  Random random_;
  Counters& counters_;
  std::vector<crpc::Session> sessions_;
  /// Per peer, so that a dead peer does not block chunks to the others.
  std::vector<std::size_t> outstanding_counts_;
  ArrivalSchedule schedule_;
  bool is_stopped_ = false;
};

}  // namespace ledger
