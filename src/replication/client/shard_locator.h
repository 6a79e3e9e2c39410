#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "endpoint/task_queue.h"
#include "replication/client/control_budget.h"
#include "replication/client/shard_directory.h"
#include "util/intrusive_list.h"

namespace crpc::detail {
class ClientConnection;
class EventLoop;
}  // namespace crpc::detail

namespace crpc::replication::detail {

struct LocatorRegistry;
struct ListenerTag;
struct StallTag;

/// Learns one shard's primary and replicas by asking them, and other replicas of the service if they are
/// unknown or do not answer. All connections of an endpoint to the shard share it.
class ShardLocator : public std::enable_shared_from_this<ShardLocator> {
 public:
  /// Its members run inside a callback of the endpoint. All but the first two run only during its stall.
  class Listener : public crpc::detail::ListHook<ListenerTag>, public crpc::detail::ListHook<StallTag> {
   public:
    /// The shard has a higher epoch, or another cluster id that ClusterView accepts.
    virtual void handle_new_primary() = 0;
    /// is_awaiting_service has become false.
    virtual void handle_end_of_wait() = 0;
    /// Why the shard takes no calls. An empty `reason` means that its primary knows none.
    virtual void set_refusal_reason(Status status, std::string reason) = 0;
    /// The reason of another replica counts only while this returns true: that replica may be cut off or
    /// behind.
    virtual bool is_primary_silent() const = 0;
    /// True if it has sent to the primary for at least 100 ms without any answer.
    virtual bool is_cut_off() const = 0;
    /// True if the primary answers, however late, and has refused nothing.
    virtual bool is_primary_slow() const = 0;
    /// True if the primary's latest answer was that it does not serve.
    virtual bool is_refused() const = 0;
    /// A replica has stated that the shard serves at `location`, which may be of an earlier epoch.
    virtual void handle_serving_location(const ShardLocation& location) = 0;

   protected:
    ~Listener() = default;

   private:
    friend class ShardLocator;
    TimePoint stall_start_time_;
  };

  /// Returns the locator of `loop` for that shard of the directory's ClusterView.
  static std::shared_ptr<ShardLocator> find_or_create(crpc::detail::EventLoop& loop,
                                                      const std::shared_ptr<const ShardDirectory>& directory,
                                                      std::uint32_t shard_index);

  /// For find_or_create.
  ShardLocator(crpc::detail::EventLoop& loop, std::shared_ptr<LocatorRegistry> registry,
               std::shared_ptr<const ShardDirectory> directory, std::uint32_t shard_index);
  ShardLocator(const ShardLocator&) = delete;
  ShardLocator& operator=(const ShardLocator&) = delete;
  ~ShardLocator();

  /// `listener` leaves at its destruction.
  void add_listener(Listener& listener) { listeners_.push_back(listener); }
  ControlBudget& get_budget() const;
  const std::optional<ShardLocation>& get_location() const { return location_; }
  /// For these three, see ClusterView.
  std::uint64_t get_expected_cluster_id() const {
    return get_cluster().get_expected_cluster_id(shard_index_);
  }
  bool pin_cluster(std::uint64_t cluster_id) { return get_cluster().pin_shard(shard_index_, cluster_id); }
  void record_contact(TimePoint time) { get_cluster().record_contact(time); }
  /// The primary has opened a connection with `response`, and pin_cluster has accepted it.
  void record_opening(const OpenResponse& response);

  /// Returns a new session to a replica, whose connection carries no call of the application. Throws Error if
  /// the endpoint cannot send to the IP version of `address`.
  Session open_replica_session(const Address& address);
  /// Returns the connection of such sessions to the primary, or null.
  crpc::detail::ClientConnection* find_primary_connection() const;

  /// Counts the listeners whose calls wait for a new connection that has met no error.
  void add_connecting_listeners(int count);
  /// Returns how long such a listener postpones its stall: the longer the more shards have one, and are not
  /// watched yet.
  Duration get_connecting_delay() const;

  /// While any listener is stalled, each backup has one request, which it answers once it knows a higher
  /// epoch. Does nothing if `listener` is stalled already.
  void start_stall(Listener& listener, TimePoint stall_time);
  void end_stall(Listener& listener);
  /// The primary has just refused a request, because it does not serve.
  void record_refusal();
  /// A listener has an open connection, and no stall.
  void end_outage();
  /// True while the primary has a request that it answers once it serves, so that other requests are futile.
  bool is_awaiting_service() const { return location_ && awaited_epoch_ == location_->epoch; }
  /// The shard serves calls. Opens or renews the connections to the backups if that is due.
  void record_use(TimePoint now);

 private:
  /// An outstanding watch that the budget has prolonged, so that its report can become outdated.
  struct LongWatch {
    CallId id = 0;
    TimePoint send_time;
    bool reports_cut_off = false;
  };
  struct Replica {
    Session session;
    /// Of the next request, or TimePoint::max() while one is outstanding.
    TimePoint request_time;
    /// A request has failed since the latest step.
    bool has_failed = false;
    /// False from a request that the replica has not answered or acked until the next response.
    bool is_reachable = true;
    /// Its latest answer had ShardMap::is_serving.
    bool reports_serving_state = false;
    /// The consecutive watches of this stall that have ended early.
    int early_end_count = 0;
    std::optional<LongWatch> long_watch;
  };

  ClusterView& get_cluster() const { return *directory_->cluster; }
  Session open_session(const Address& address, const ServiceName& service_name) const;
  /// If the endpoint cannot send to the IP version of `address`, the first throws Error and the second
  /// returns null.
  Replica& get_replica(const Address& address);
  Replica* find_replica(const Address& address);
  void schedule_step(TimePoint time);
  void cancel_step();
  void run_step();
  Duration compute_watch_duration(const Address& address) const;
  /// Requires a stalled listener. Returns when it is next due.
  TimePoint watch_shard(TimePoint now);
  /// These two are parts of watch_shard.
  TimePoint search_shard(TimePoint now);
  TimePoint send_primary_request(bool is_slow, TimePoint now);
  /// Updates and returns `is_primary_busy_`. Requires a location.
  bool check_primary_load();
  void update_watch_share();
  void update_connecting_count();
  /// Cancels each `long_watch` whose report of cut-off listeners is outdated.
  void cancel_stale_watches();
  /// Makes the next refresh due after a random time of up to `max_delay`, or earlier.
  void hasten_refresh(Duration max_delay);
  /// If `needs_location`, a failure makes it ask the primary.
  void refresh_backups(bool needs_location);
  /// Ends the connections to backups that have failed, which would otherwise probe for give_up_timeout.
  void close_silent_connections(TimePoint now);
  void ask_other_replicas();
  void ask_replica(const Address& address, Duration max_wait);
  /// The request of is_awaiting_service for `epoch` has ended.
  void finish_service_wait(std::uint64_t epoch);
  /// The request that ask_replica sent at `send_time` has ended. Returns the time until the next, from then.
  Duration compute_request_interval(Replica& replica, TimePoint send_time, Duration max_wait, bool is_ok);
  CallId send_request(const Session& session, const ShardMapRequest& request, bool wait_for_ready,
                      std::function<void(ShardLocator&, const CallResult&)> handler);
  void handle_response(const Address& address, const CallResult& result, bool is_watch);
  /// Tells the stalled listeners, and with `requires_silence` only those whose primary is silent.
  void report_refusal(Status status, const std::string& reason, bool requires_silence = false);
  void apply_location(const ShardLocation& location);

  crpc::detail::EventLoop& loop_;
  const std::shared_ptr<LocatorRegistry> registry_;
  const std::shared_ptr<const ShardDirectory> directory_;
  const std::uint32_t shard_index_;
  crpc::detail::IntrusiveList<Listener, ListenerTag> listeners_;
  /// In the order of start_stall.
  crpc::detail::IntrusiveList<Listener, StallTag> stalled_listeners_;
  std::optional<ShardLocation> location_;
  std::map<Address, Replica> replicas_;
  std::optional<crpc::detail::TimerId> timer_;
  ControlBudget::Share watch_share_;
  /// When one of `replicas_` last answered that the shard serves.
  TimePoint answer_time_;
  /// The start of the first stall since the shard last served this endpoint, or TimePoint::max().
  TimePoint outage_time_ = TimePoint::max();
  /// An answer of the primary has waited in a long queue since then.
  bool is_primary_busy_ = false;
  /// See is_awaiting_service.
  std::optional<std::uint64_t> awaited_epoch_;
  TimePoint search_time_;
  TimePoint refresh_time_ = TimePoint::max();
  std::size_t search_count_ = 0;
  int connecting_listener_count_ = 0;
  /// The directory's `connecting_count` includes this shard.
  bool is_connecting_ = false;
  bool has_had_opening_ = false;
  /// The latest opening has not stated the location, so the next refresh does not wait for the budget.
  bool is_location_unconfirmed_ = false;
};

}  // namespace crpc::replication::detail
