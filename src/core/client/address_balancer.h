#pragma once

#include <map>
#include <vector>

#include "core/client/connection_pool.h"

namespace crpc::detail {

/// Chooses the address of each call of one session, its *owner*. It opens a *member* session for each address
/// of the owner's name, each with its own queue. Members that reach the same server share one set of slots
/// and credits.
///
/// Under BalancingPolicy::kOrdered the owner is the first member, and the others serve only retries and the
/// calls that avoid a failing server. Otherwise the owner becomes a member once a stream has connected it.
class AddressBalancer : public std::enable_shared_from_this<AddressBalancer> {
 public:
  /// The longest that a call stays queued for one address while another has a better rank or a free slot.
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(10);

  /// The arguments outlive every call of a member function. `owner` has a name with a NameState.
  AddressBalancer(CoreContext& context, CallQueues& queues, ConnectionPool& connections,
                  ClientSession& owner);

  ClientSession& get_owner() const { return owner_; }
  /// Returns the member sessions other than the owner.
  std::vector<ClientSession*> list_sessions() const;
  /// Returns the session that would get a new call, whose queue thus decides whether the owner can take it.
  const ClientSession& find_limiting_session();

  /// Returns the session for a new call.
  ClientSession& select_session(bool is_retry, TimePoint now);
  /// True if a member whose server answers can take the calls of `session`, whose server is down. False for
  /// an ordered owner, whose RouteSelector finds the next server.
  bool has_alternative(const ClientSession& session, TimePoint now) const;
  /// Moves queued calls to better addresses, and connects to every address. Returns true while a member
  /// has calls that may move, and thus needs another check after kCheckInterval.
  bool check_members(TimePoint now);
  /// The server of `session` is down or has refused a handshake.
  void mark_unavailable(const ClientSession& session);
  /// Moves the queued calls of `session` to better addresses, as far as CallQueues::try_count_visit allows.
  void move_queued_calls(const ClientSession& session);
  /// Lets only one member take slots on each server, and only those that the others do not hold there. The
  /// others are *redundant*. Call it whenever the server of a member has changed.
  void assign_servers(TimePoint now);
  /// See ClientSession::sum_sibling_usage.
  SlotUsage sum_sibling_usage(const ClientSession& session, std::uint64_t server_incarnation) const;
  /// Call it before the owner is destroyed.
  void release_members();

  /// ClientEngine has the balancer on its list of those to check.
  bool is_scheduled = false;

 private:
  /// Lower is better.
  enum class Rank : std::uint8_t { kHealthy, kFailing, kSilent, kUnavailable, kUnlisted };
  enum class Purpose : std::uint8_t { kNewCall, kRetry, kMove };

  struct Member {
    ClientSession* session;
    Address address{};
    bool is_listed = true;
    /// After a refused handshake, the member is unavailable until then, unless it has a connection.
    TimePoint unavailable_until{};
    TimePoint next_connect_time{};
  };

  struct Choice {
    Member* member = nullptr;
    Rank rank = Rank::kUnlisted;
    bool is_trial = false;
  };

  bool is_ordered() const { return owner_.options.balancing_policy == BalancingPolicy::kOrdered; }
  bool is_ordered_owner(const Member& member) const { return member.session == &owner_ && is_ordered(); }
  void update_addresses();
  Rank get_address_rank(const Member& member, TimePoint now) const;
  /// As get_address_rank, except that a redundant member gets no call while its server answers.
  Rank get_rank(const Member& member, TimePoint now) const;
  /// The result has no member if the name has no address.
  Choice choose_member(Purpose purpose, TimePoint now);
  void move_queued_calls(const Member& source, TimePoint now);

  CoreContext& context_;
  CallQueues& queues_;
  ConnectionPool& connections_;
  ClientSession& owner_;
  const NameState& name_;
  /// NameState::get_version at the latest update of `members_`.
  std::optional<std::uint64_t> name_version_;
  /// In the order of the name. An unlisted member stays, at the end, until its calls have finished.
  std::vector<Member> members_;
  /// By incarnation, the servers that several members reach or have calls on.
  std::map<std::uint64_t, std::vector<ClientSession*>> shared_servers_;
  /// The next search starts behind the latest choice, so that equal members take turns.
  std::size_t start_index_ = 0;
};

}  // namespace crpc::detail
