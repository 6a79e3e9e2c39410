#include "replication/peer_monitor.h"

namespace ledger {

using namespace std::chrono_literals;

constexpr crpc::Duration kPollInterval = 10ms;
constexpr crpc::Duration kChunkTimeout = 10s;
/// A normal start passes through several states within this time, and they are not logged.
constexpr crpc::Duration kLogDelay = 200ms;
constexpr crpc::Duration kLogInterval = 5s;

PeerMonitor::PeerMonitor(Replica& replica, crpc::Endpoint& endpoint, PeerMonitorOptions options)
    : replica_(replica), endpoint_(endpoint), options_(std::move(options)) {
  endpoint_.schedule_task({}, [this] { poll_peer(); });
}

void PeerMonitor::poll_peer() {
  replica_.query_peer(endpoint_, [this](const PeerReport& report) {
    const bool has_changed = report.pair_state != replica_.get_pair_state();
    replica_.apply_peer_report(report);
    if (has_changed) next_log_time_.reset();
    if (report.pair_state == PairState::kCatchingUp) return pull_chunk(0);
    if (report.pair_state != PairState::kSynchronized) {
      log_failure(report.description);
    } else if (has_changed) {
      options_.log("synchronized with " + replica_.format_peer_name());
    }
    schedule_poll();
  });
}

void PeerMonitor::schedule_poll() {
  endpoint_.schedule_task(kPollInterval, [this] { poll_peer(); });
}

// The accepted peer changes only in poll_peer, so all chunks of a snapshot come from one process.
void PeerMonitor::pull_chunk(std::uint32_t first_account) {
  const std::uint32_t account_count = replica_.get_table().get_account_count();
  const std::uint32_t end_account = std::min(first_account + options_.chunk_account_count, account_count);
  const bool is_last_chunk = end_account == account_count;
  // A session without a service name would keep that of any process that once had the peer's address.
  const crpc::Session session = endpoint_.open_session(replica_.get_options().peer_address,
                                                       {.service_name = replica_.get_options().service_name});
  session.call(
      kReadChunkMethod, view_value(ChunkRequest{replica_.make_records_header(), first_account, end_account}),
      {.timeout = kChunkTimeout}, [this, end_account, is_last_chunk](const crpc::CallResult& result) {
        if (result.status == crpc::Status::kClosed) return;
        if (merge_response(result, is_last_chunk) && !is_last_chunk) return pull_chunk(end_account);
        schedule_poll();
      });
}

bool PeerMonitor::merge_response(const crpc::CallResult& result, bool is_last_chunk) try {
  if (!result.is_ok()) throw crpc::Error(result.get_error_message());
  replica_.merge_chunk(result.response(), is_last_chunk);
  return true;
} catch (const crpc::Error& error) {
  log_failure(fmt::format("{}: cannot copy its snapshot: {}", replica_.format_peer_name(), error.what()));
  return false;
}

void PeerMonitor::log_failure(std::string_view description) {
  const crpc::TimePoint now = endpoint_.get_time();
  if (!next_log_time_) next_log_time_ = now + kLogDelay;
  if (now < *next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  options_.log(fmt::format("refusing updates: {}", description));
}

}  // namespace ledger
