#include "replication/service/peer_sessions.h"

#include <fmt/format.h>

#include "endpoint/event_loop.h"

namespace crpc::replication::detail {

const CallOptions& PeerSessions::get_call_options(Lane lane) {
  static const CallOptions urgent_options{.priority = Priority::kHigh, .wait_for_ready = true};
  static const CallOptions snapshot_options{
      .timeout = std::chrono::seconds(5), .priority = Priority::kHigh, .wait_for_ready = true};
  // A slow path needs seconds for a window of entries, and one that times out makes the later ones wait.
  static const CallOptions entry_options{
      .timeout = std::chrono::seconds(20), .priority = Priority::kHigh, .wait_for_ready = true};
  if (lane == Lane::kEntries) return entry_options;
  return lane == Lane::kSnapshot ? snapshot_options : urgent_options;
}

bool PeerSessions::is_delivering_request(const Address& peer, Lane lane, Duration min_age) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return false;
  for (const auto* sessions : {&entry->second.sessions, &entry->second.log_sessions}) {
    const crpc::detail::ClientSession* core = sessions->at(static_cast<std::size_t>(lane)).core;
    if (core == nullptr) continue;
    for (crpc::detail::ClientConnection* connection : core->peer->connections) {
      if (connection->is_server_answering() &&
          connection->find_exchange()->get_oldest_submit_time() <= endpoint_.get_time() - min_age)
        return true;
    }
  }
  return false;
}

std::int64_t PeerSessions::count_lost_packets(const Address& peer) const {
  const crpc::detail::ClientSession* core =
      peers_.at(peer).log_sessions.at(static_cast<std::size_t>(Lane::kControl)).core;
  crpc::detail::ClientConnection* connection = core != nullptr ? core->peer->connection : nullptr;
  return connection != nullptr && connection->find_link() != nullptr
             ? connection->find_link()->recovery.get_missing_count()
             : 0;
}

void PeerSessions::cancel_delayed_entries(Duration min_age) {
  for (auto& [address, peer] : peers_) {
    if (!is_delivering_request(address, Lane::kEntries, min_age)) continue;
    for (auto* sessions : {&peer.sessions, &peer.log_sessions}) {
      const LaneSession lane = std::exchange(sessions->at(static_cast<std::size_t>(Lane::kEntries)), {});
      if (lane.session) lane.session.close();
    }
  }
}

const Session* PeerSessions::find_session(Address address, std::uint16_t log_port, Peer& peer, Lane lane) {
  constexpr std::uint32_t kControlSlotCount = 256;
  constexpr std::uint32_t kEntrySlotCount = 4096;
  static_assert(2 * kEntrySlotCount > kMaxEntryBytesInFlight / kFragmentBytes + kMaxEntryMessagesInFlight);
  if (log_port != 0 && std::exchange(peer.log_port, log_port) != log_port) peer.log_sessions = {};
  auto& [session, core] =
      (log_port != 0 ? peer.log_sessions : peer.sessions).at(static_cast<std::size_t>(lane));
  if (session) {
    // The limits that the peer states in each handshake are meant for its clients, and would throttle the
    // log.
    crpc::detail::CallQueues::set_server_limits(*core->peer, crpc::detail::kMaxSlotCount,
                                                crpc::detail::kMaxCreditCount);
    return &session;
  }
  peer.address = address;
  if (log_port != 0) address.port = log_port;
  // A copy has a connection of its own, so that entries do not wait for its congestion window.
  const SessionOptions options{
      .slot_count = lane == Lane::kEntries ? kEntrySlotCount : kControlSlotCount,
      .credit_count = 8192,
      .max_queued_calls = lane == Lane::kEntries ? kEntrySlotCount : kControlSlotCount,
      .service_name = log_port != 0 ? kLogServiceName : service_name_,
      .connection_index = lane == Lane::kSnapshot ? 1U : 0U};
  try {
    // The endpoint also has the keys of the replica's callers, whose holders must not get the log.
    auto backend = crpc::detail::EventLoop::get_loop(endpoint_).open_session(
        address, options,
        /*follows_redirects=*/false, crpc::detail::KeyScope::kOwnIdentity);
    core = &static_cast<crpc::detail::ClientSession&>(*backend);
    session = Session(std::move(backend));
  } catch (const Error& error) {
    report_problem(peer, error.what());
    return nullptr;
  }
  return &session;
}

ByteView PeerSessions::make_fragment(const Buffer& message, std::size_t offset, std::uint64_t token) {
  fragment_.truncate(0);
  fragment_.append_value(FragmentHeader{message_id_, static_cast<std::uint32_t>(message.size()),
                                        static_cast<std::uint32_t>(offset), token});
  const ByteView bytes =
      message.get_view().subspan(offset, std::min(kFragmentBytes, message.size() - offset));
  crpc::detail::copy_bytes(fragment_.append_space(bytes.size()), bytes);
  return fragment_.get_view();
}

void PeerSessions::record_failure(Peer& peer, const CallResult& result) {
  switch (result.status) {
    case Status::kAuthenticationFailed:
    case Status::kIncompatiblePeer:
    case Status::kPermissionDenied:
    case Status::kRequestTooLarge:
    case Status::kResponseTooLarge:
    case Status::kUnknownMethod:
    case Status::kWrongService:
      if (!peer.warning.starts_with(to_string(result.status)))
        report_problem(peer, fmt::format("{}: {}", to_string(result.status), result.get_error_message()));
      return;
    default:
      return;
  }
}

void PeerSessions::report_problem(Peer& peer, const std::string& problem) {
  if (std::exchange(peer.warning, problem) != problem)
    log_warning_(fmt::format("cannot call the replica at {}: {}", peer.address.to_string(), problem));
}

}  // namespace crpc::replication::detail
