#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <vector>

#include "core/admission/queue_monitor.h"
#include "core/client/call_resolver.h"
#include "core/client/connection_count_controller.h"
#include "core/client/response_estimates.h"
#include "core/connection/abandoned_connection.h"
#include "core/connection/resumption.h"
#include "core/connection/server_health.h"
#include "core/path/failure_detector.h"
#include "core/path/name_state.h"
#include "core/path/route_selector.h"
#include "core/path/server_verifier.h"
#include "crpc/detail/session_backend.h"
#include "crpc/peer_statistics.h"
#include "crypto/key_ring.h"

namespace crpc::detail {

class AddressBalancer;
class ClientConnection;
struct Peer;

inline constexpr std::uint32_t kDefaultSharedCreditCount = 1024;
/// While the large requests of a session and their expected responses have fewer bytes, deferred ones leave
/// their slots to further ones.
inline constexpr std::size_t kMaxLargeRequestBytes = std::size_t{16} << 20;
/// Equals the incarnation of no server, except with a probability of 2^-64.
inline constexpr std::uint64_t kLostIncarnation = ~std::uint64_t{0};

using ReadyHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// The large requests of one method in one session.
struct LargeRequestGroup {
  MethodId method = 0;
  std::uint32_t used_slot_count = 0;
  /// In the order of ClientSession::large_queue.
  IntrusiveList<DetachedCall, MethodTag> queue;
};

/// What the calls of one session hold on one server. Each server has the session's whole limits, so the calls
/// on a dead one block no other.
struct SlotUsage {
  std::uint32_t slot_count = 0;
  /// Calls for which DetachedCall::adds_slot holds.
  std::uint32_t deferred_count = 0;
  std::uint32_t large_request_count = 0;
  std::uint32_t deferred_large_count = 0;
  std::uint32_t shared_credit_count = 0;
  /// The sum of DetachedCall::counted_bytes.
  std::size_t large_request_bytes = 0;
};

/// A session, and the object behind its handles. The endpoint derives from it, so that a call that finds a
/// free slot touches one cache line of its session: the first.
struct alignas(64) ClientSession : SessionBackend {
  /// Makes the session number `session_index` of `owner`.
  void attach_session(Peer& owner, std::uint32_t session_index, const SessionOptions& session_options);

  /// Returns a new session of the same endpoint, which has no handle and no peer.
  virtual std::shared_ptr<ClientSession> create_sibling() const = 0;

  /// Returns the most slots that the session and the server allow. Those beyond `base_slot_count` take no
  /// shared credit from large messages.
  std::uint32_t get_max_slot_count() const;
  /// Sets `slot_limit` to `base_slot_count` plus the deferred calls and `extra_slot_count`, up to what the
  /// other members of `balancer` leave of get_max_slot_count.
  void update_slot_limit();
  /// A call has freed its slot. `excess_rtt` is the time of its small response in queues and handlers, or
  /// else the maximum. The slots double or fall to the base in one round trip (journal/idiomatic-calls.md).
  void adapt_extra_slots(Duration excess_rtt) {
    // The server's other clients wait behind a batch of this session for about this long.
    constexpr Duration kMaxExcessRtt = std::chrono::microseconds(400);
    std::uint32_t count = extra_slot_count;
    if (excess_rtt > kMaxExcessRtt || has_response_estimate) {
      count -= std::min(count, 1U);
    } else if (queued_count > 0) {
      if (2 * excess_rtt < kMaxExcessRtt) count = std::min(count + 1, max_slots - base_slot_count);
    } else {
      count = std::min(count, 2 * usage.slot_count);  // The next burst may be of slow calls.
    }
    if (std::exchange(extra_slot_count, count) != count) update_slot_limit();
  }
  SlotUsage& get_usage(std::uint64_t server_incarnation);
  std::uint32_t count_free_shared_credits(std::uint64_t server_incarnation);
  /// Returns the slots and shared credits that the other members of `balancer` hold on that server.
  [[gnu::cold]] SlotUsage sum_sibling_usage(std::uint64_t server_incarnation) const;

  /// See ResponseEstimates.
  std::size_t estimate_response_bytes(MethodId method) const {
    return has_response_estimate ? response_estimates.get_bytes(method) : 0;
  }
  void record_response(MethodId method, std::size_t response_bytes) {
    response_estimates.record_response(method, response_bytes);
    has_response_estimate = !response_estimates.empty();
  }

  /// Large requests leave half of the slots to small calls; those of high priority leave one. Deferred ones
  /// do not count while each has added a slot, within kMaxLargeRequestBytes.
  bool has_slot_for_large_request(Priority priority) const {
    const std::uint32_t limit = std::min(slot_limit, base_slot_count);
    const bool has_added_slots = slot_limit >= base_slot_count + usage.deferred_count;
    const std::uint32_t exempt_count =
        has_added_slots && usage.large_request_bytes < kMaxLargeRequestBytes ? usage.deferred_large_count : 0;
    return usage.large_request_count - exempt_count <
           std::max(1U, priority == Priority::kHigh ? limit - 1 : limit / 2);
  }
  /// While deferred calls hold the slots of large requests, each method without one may take a further slot,
  /// unless the number of slots is fixed, or small calls would keep less than a quarter of `base_slot_count`.
  /// Returns the oldest such call, or null.
  DetachedCall* find_call_of_blocked_method() {
    if (slot_limit <= base_slot_count ||
        usage.large_request_count - usage.deferred_large_count >= base_slot_count / 2 ||
        usage.large_request_count + base_slot_count / 4 >= slot_limit)
      return nullptr;
    DetachedCall* call = nullptr;
    for (LargeRequestGroup& group : large_request_groups) {
      if (group.used_slot_count == 0 && !group.queue.empty() &&
          (call == nullptr || group.queue.front().submit_time < call->submit_time))
        call = &group.queue.front();
    }
    return call;
  }
  /// Ensures that `method` has a group. It may reuse one that has no call. Throws std::bad_alloc.
  void add_large_request_group(MethodId method) {
    if (std::ranges::count(large_request_groups, method, &LargeRequestGroup::method) > 0) return;
    const auto unused_group = std::ranges::find_if(large_request_groups, [](const LargeRequestGroup& group) {
      return group.used_slot_count == 0 && group.queue.empty();
    });
    (unused_group != large_request_groups.end() ? *unused_group : large_request_groups.emplace_back())
        .method = method;
  }
  LargeRequestGroup& get_large_request_group(MethodId method) {
    const auto group = std::ranges::find(large_request_groups, method, &LargeRequestGroup::method);
    CRPC_ASSERT(group != large_request_groups.end());
    return *group;
  }

  /// Returns the queued call that can take a slot now, or null.
  DetachedCall* get_ready_call() {
    if (queued_count == 0 || usage.slot_count >= slot_limit) return nullptr;
    if (!large_queue.empty()) {
      if (has_slot_for_large_request(large_queue.front().priority)) return &large_queue.front();
      if (DetachedCall* call = find_call_of_blocked_method()) return call;
    }
    return queue.empty() ? nullptr : &queue.front();
  }

  /// Returns the call that takes the free slot. get_ready_call() must not be null. Every eighth slot of a
  /// large request goes to the oldest queued call instead, so that neither a priority nor small calls starve.
  DetachedCall& select_next_call() {
    DetachedCall* call = get_ready_call();
    if (call->request_bytes <= kMaxSmallMessageBytes || ++large_selection_count % 8 != 0) return *call;
    if (call->priority != large_queue.back().priority && has_slot_for_large_request(call->priority)) {
      for (DetachedCall& other : large_queue) {
        if (other.submit_time < call->submit_time) call = &other;
      }
    }
    return !queue.empty() && queue.front().submit_time < call->submit_time ? queue.front() : *call;
  }

  /// For the derived class.
  void* endpoint = nullptr;
  Peer* peer = nullptr;
  std::uint32_t index = 0;
  /// See update_slot_limit.
  std::uint32_t slot_limit = 0;
  std::uint32_t queued_count = 0;
  /// The handles as one, calls, commands and capacity waiters. At zero the peer drops the session.
  std::uint32_t reference_count = 1;
  bool is_pinned = false;
  bool is_closed = false;
  /// Its calls may go to the members of `balancer`: always if `is_balanced`, and otherwise after failures.
  bool has_address_choice : 1 = false;
  bool is_balanced : 1 = false;
  /// See AddressBalancer::assign_servers.
  bool shares_server : 1 = false;
  bool is_redundant : 1 = false;
  std::uint8_t large_selection_count = 0;
  /// Spares small calls the cache line of `response_estimates`.
  bool has_response_estimate = false;
  std::uint16_t extra_slot_count = 0;
  /// On the server of Peer::server_incarnation.
  SlotUsage usage;

  // A queued call also touches the next two cache lines, up to `options.max_queued_calls`.
  ReadyHook ready_hook;
  CallList queue;
  /// When the session last had a turn, or the submission of the first queued call if that is later.
  TimePoint progress_time;
  /// ExpiryLimiter::get_tolerance of that call, which is cold.
  Duration stall_tolerance{};
  ReadyHook large_ready_hook;
  /// Requests of more than kMaxSmallMessageBytes, by descending priority.
  CallList large_queue;
  /// A zero `slot_count` or `credit_count` stays zero, because a redirect opens a session with these options.
  SessionOptions options;
  /// The upper limit that `options` imply.
  std::uint32_t max_slots = 0;
  std::uint32_t base_slot_count = 0;
  std::vector<LargeRequestGroup> large_request_groups;
  ResponseEstimates response_estimates;
  /// Zero until a pinned session transmits a call, and kLostIncarnation once its peer has met another server.
  std::uint64_t pinned_incarnation = 0;
  /// Set before the session is opened. Such sessions have peers of their own, so a redirect moves no other.
  bool follows_redirects = false;
  /// Set before the session is opened. Each scope has peers of its own.
  KeyScope key_scope = KeyScope::kAllKeys;
  /// Of the wait from submission to the first transmission. See LoadShedder.
  QueueMonitor<2> queue_monitor;
  /// The one that this session owns or is a member of, if any.
  std::shared_ptr<AddressBalancer> balancer;
};

template <ReadyHook ClientSession::*kHook>
using SessionList =
    boost::intrusive::list<ClientSession, boost::intrusive::member_hook<ClientSession, ReadyHook, kHook>,
                           boost::intrusive::constant_time_size<false>>;

/// A server name, an expected service and their sessions, which outlive any one connection.
struct Peer {
  Peer(std::uint64_t peer_id, RouteSelector selector, std::string service_name)
      : routes(std::move(selector)), verifier(std::move(service_name)), id(peer_id) {}

  std::size_t get_session_count() const { return sessions.size() - free_session_indices.size(); }
  [[gnu::cold, gnu::noinline]] SlotUsage& find_former_usage(std::uint64_t incarnation,
                                                            std::uint32_t session_index) {
    return former_usage[incarnation][session_index];
  }

  /// The connection for new calls, or null. Retiring connections finish their calls beside it.
  ClientConnection* connection = nullptr;
  /// Of the server that takes new calls, or did so last.
  std::uint64_t server_incarnation = 0;
  /// They share the small calls with `connection`, to use further threads of its server.
  std::vector<ClientConnection*> parallel_connections;
  ServerHealth health;
  FailureDetector failures;
  /// Sessions for which get_ready_call() is not null, served round-robin.
  SessionList<&ClientSession::ready_hook> ready_sessions;
  std::size_t queued_count = 0;
  /// The sum of Call::get_queued_bytes.
  std::size_t queued_bytes = 0;
  /// The sum of the sessions' `slot_limit`.
  std::size_t total_slot_count = 0;
  std::uint32_t max_slots = kMaxSlotCount;
  std::uint32_t max_credits = kMaxCreditCount;
  /// The oldest chunks of streams, which `queued_bytes` omits.
  std::size_t stream_chunk_bytes = 0;
  /// The server has reported saturation, and ConnectionPool has not opened that connection yet.
  bool needs_parallel_connection = false;
  /// See CallQueues::set_exemption_share.
  bool has_exemption_share = false;
  /// Set if the name has a NameState::resolver_factory.
  std::shared_ptr<CallResolver> resolver;
  /// Without sessions, the connection closes at this time.
  TimePoint close_time = TimePoint::max();

  /// Sessions whose ready call is a large request. It takes no room from small calls, so it need not await a
  /// turn.
  SessionList<&ClientSession::large_ready_hook> large_ready_sessions;
  RouteSelector routes;
  ServerVerifier verifier;
  /// ConnectionPool maintains these three.
  std::string key;
  std::shared_ptr<const NameState::Listener> name_listener;
  TimePoint timer_time = TimePoint::max();
  ConnectionCountController connection_count;
  /// Takes the position of a connection id in route probes.
  std::uint64_t id;
  /// Indexed by session index.
  std::vector<std::shared_ptr<ClientSession>> sessions;
  std::vector<std::uint32_t> free_session_indices;
  /// Every connection to the server, `connection` included.
  std::vector<ClientConnection*> connections;
  /// What the calls on other servers than that of `server_incarnation` hold, by incarnation and session
  /// index.
  std::map<std::uint64_t, std::map<std::uint32_t, SlotUsage>> former_usage;
  /// Null again from the first packet of the next connection on.
  std::unique_ptr<AbandonedConnection> abandoned_connection;
  /// Consecutive connections that the server dropped before their first ack. The next handshake takes it.
  std::uint32_t eviction_count = 0;
  /// The key that the next handshake tries first, or one that is not in the ring for the first of the ring.
  /// It saves the round trip in which the server names its choice.
  KeyId key_id = kInsecureKeyId;
  KeyScope key_scope = KeyScope::kAllKeys;
  /// Of its next connection.
  ResumptionRole resumption_role = ResumptionRole::kNone;
  /// It has queued a request for a shard's map, and no call of the application. Its connections then back
  /// off further from a silent server.
  bool is_standby = false;
  bool has_had_application_call = false;
  /// Of the server of the latest connection. It is set before any call is queued.
  std::shared_ptr<PeerStatistics> statistics;
};

/// Names the failed lookup in `error`, if that is why the server of `peer` seems silent.
inline void explain_missing_address(const Peer& peer, CallError& error) {
  if (error.status != Status::kUnavailable && error.status != Status::kTimeout) return;
  if (const std::string* message = peer.routes.find_lookup_error()) error = {error.status, {}, message};
}

inline void ClientSession::attach_session(Peer& owner, std::uint32_t session_index,
                                          const SessionOptions& session_options) {
  peer = &owner;
  index = session_index;
  is_pinned = session_options.pin_incarnation;
  is_balanced = session_options.balancing_policy != BalancingPolicy::kOrdered;
  options = session_options;
  base_slot_count = options.slot_count != 0 ? options.slot_count : kDefaultSlotCount;
  max_slots = options.slot_count == 0 && options.credit_count == 0 ? kMaxDefaultSlotCount : base_slot_count;
  update_slot_limit();
}

inline std::uint32_t ClientSession::get_max_slot_count() const {
  const std::uint32_t spare_credit_count =
      peer->max_credits - std::min(peer->max_credits, kDefaultSharedCreditCount);
  return std::min({max_slots, peer->max_slots, std::max(base_slot_count, spare_credit_count)});
}

inline void ClientSession::update_slot_limit() {
  peer->total_slot_count -= slot_limit;
  std::uint32_t slot_count = is_redundant ? 0 : get_max_slot_count();
  if (shares_server)
    slot_count -= std::min(slot_count, sum_sibling_usage(peer->server_incarnation).slot_count);
  slot_limit = std::min(base_slot_count + usage.deferred_count + extra_slot_count, slot_count);
  peer->total_slot_count += slot_limit;
}

inline SlotUsage& ClientSession::get_usage(std::uint64_t server_incarnation) {
  if (server_incarnation == peer->server_incarnation) [[likely]]
    return usage;
  return peer->find_former_usage(server_incarnation, index);
}

inline std::uint32_t ClientSession::count_free_shared_credits(std::uint64_t server_incarnation) {
  const std::uint32_t slot_count = get_max_slot_count();
  const std::uint32_t credit_count =
      options.credit_count != 0 ? options.credit_count : slot_count + kDefaultSharedCreditCount;
  const std::uint32_t shared_limit = std::min(credit_count, peer->max_credits) - slot_count;
  std::uint32_t used_count = get_usage(server_incarnation).shared_credit_count;
  if (shares_server) used_count += sum_sibling_usage(server_incarnation).shared_credit_count;
  return shared_limit - std::min(shared_limit, used_count);
}

}  // namespace crpc::detail
