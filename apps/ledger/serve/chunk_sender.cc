#include "serve/chunk_sender.h"

#include "common/bulk_calls.h"

namespace ledger {

using namespace std::chrono_literals;

constexpr std::size_t kMaxOutstandingChunksPerPeer = 8;
constexpr int kMaxChunksPerTask = 64;
constexpr crpc::Duration kChunkTimeout = 5s;
constexpr crpc::Duration kPingRetryDelay = 20ms;

ChunkSender::ChunkSender(crpc::Endpoint& endpoint, std::span<const crpc::Address> peers,
                         std::span<const BulkRequest> chunks, double bytes_per_second, std::uint64_t seed,
                         Counters& counters)
    : endpoint_(endpoint),
      chunks_(chunks),
      bytes_per_second_(bytes_per_second),
      random_(seed),
      counters_(counters),
      outstanding_counts_(peers.size()) {
  for (const crpc::Address& peer : peers)
    sessions_.push_back(endpoint.open_session(peer, crpc::kUnnamedSession));
  ping_peer(0);
}

void ChunkSender::ping_peer(std::size_t peer_index) {
  if (peer_index == sessions_.size()) {
    schedule_ = {endpoint_.get_time(), bytes_per_second_, 0};
    return send_due_chunks();
  }
  sessions_[peer_index].call(
      kPingMethod, crpc::ByteView(), {}, [this, peer_index](const crpc::CallResult& result) {
        if (result.is_ok()) return ping_peer(peer_index + 1);
        if (result.status == crpc::Status::kClosed) return;
        endpoint_.schedule_task(kPingRetryDelay, [this, peer_index] { ping_peer(peer_index); });
      });
}

void ChunkSender::send_due_chunks() {
  if (is_stopped_) return;
  const crpc::TimePoint now = endpoint_.get_time();
  for (int count = 0; count < kMaxChunksPerTask && schedule_.get_next_time() <= now; ++count) {
    const BulkRequest& chunk = chunks_[random_.draw_below(chunks_.size())];
    const std::size_t peer_index = random_.draw_below(sessions_.size());
    const std::size_t size = chunk.message.size();
    schedule_.advance_by(static_cast<double>(size));
    counters_.due_bytes += size;
    if (outstanding_counts_[peer_index] == kMaxOutstandingChunksPerPeer) continue;
    ++outstanding_counts_[peer_index];
    issue_bulk_call(endpoint_, sessions_[peer_index], chunk,
                    {.timeout = kChunkTimeout, .priority = crpc::Priority::kLow, .wait_for_ready = true},
                    [this, peer_index, size](std::string_view status, std::string_view) {
                      --outstanding_counts_[peer_index];
                      if (status == "ok") {
                        counters_.sent_bytes += size;
                      } else {
                        ++counters_.error_count;
                      }
                    });
  }
  endpoint_.schedule_task(std::max(schedule_.get_next_time() - now, crpc::Duration()),
                          [this] { send_due_chunks(); });
}

}  // namespace ledger
