#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "crpc/server_name.h"
#include "crpc/types.h"
#include "util/fork_detector.h"
#include "util/fork_mutex.h"

namespace crpc::detail {

class CallResolver;
class EventLoop;
struct ClientSession;

/// The source of a host name's addresses: the system's resolver, or a simulated one.
class Resolver {
 public:
  /// Receives no address if the lookup failed.
  using Callback = std::function<void(std::vector<Address> addresses)>;

  virtual ~Resolver() = default;
  virtual TimePoint get_time() const = 0;
  /// Does not block. `callback` runs once, on any thread.
  virtual void start_lookup(const std::string& name, const Callback& callback) = 0;
};

/// What the copies of a ServerName share. Thread-safe.
class NameState : public std::enable_shared_from_this<NameState> {
 public:
  /// Runs on any thread after each refresh and each change or replacement of the addresses, once there are
  /// any. It must not block or use the name.
  using Listener = std::function<void()>;

  /// Bounds the load on the resolver, however many endpoints share the name.
  static constexpr Duration kMinRefreshInterval = std::chrono::milliseconds(200);
  /// A lookup that has run for this long no longer delays the next one.
  static constexpr Duration kSlowLookupDuration = std::chrono::seconds(1);
  /// Each holds a thread of the system's resolver.
  static constexpr std::uint32_t kMaxRunningLookups = 4;
  /// While a list has this many unfinished lookups, no entry gets a second one. That leaves the threads of
  /// its resolver to the other entries.
  static constexpr std::uint32_t kMaxOverlappingListLookups = 16;

  /// `resolver` is null unless `text` has a host name, whose lookup has just returned `addresses`.
  NameState(std::string text, std::vector<Address> addresses, std::shared_ptr<Resolver> resolver,
            bool is_mutable = false)
      : text_(std::move(text)),
        resolver_(std::move(resolver)),
        is_mutable_(is_mutable),
        addresses_(std::move(addresses)),
        lookup_time_(resolver_ ? resolver_->get_time() : TimePoint{}) {}

  /// Returns the state of a list with a host name. It has the addresses of `entries`, in order and without
  /// duplicates. Each entry has its own lookups, so that a slow one delays no other.
  static std::shared_ptr<NameState> make_list(std::string text,
                                              std::vector<std::shared_ptr<NameState>> entries);
  static ServerName make_name(std::shared_ptr<NameState> state) { return ServerName(std::move(state)); }
  /// Returns null for a single, fixed address.
  static NameState* find_state(const ServerName& name) { return name.state_.get(); }

  /// Counts the calls of set_addresses on all names of the process. A lookup is no change, because a DNS
  /// server may answer each with another subset of one record set.
  static std::uint64_t get_change_count() { return change_count; }
  /// True if this name has changed since get_change_count returned `earlier_count`.
  bool has_changed_since(std::uint64_t earlier_count) const;

  /// Guards every name of the process. `fork` must hold it, so that a child can use its parent's names.
  static ForkMutex& get_mutex() { return mutex; }

  const std::string& get_text() const { return text_; }
  bool has_resolver() const { return resolver_ != nullptr || !entries_.empty(); }
  /// True for the state of a MutableServerName, whose text is unique.
  bool is_mutable() const { return is_mutable_; }
  std::vector<Address> get_addresses() const;
  /// Returns a number that changes with the addresses. It takes no lock.
  std::uint64_t get_version() const { return version_.load(std::memory_order_acquire); }
  void set_addresses(std::vector<Address> addresses);
  /// The subscription ends with the lifetime of `listener`.
  void add_listener(const std::shared_ptr<const Listener>& listener);

  /// Starts a lookup, unless the latest started or ended less than `min_interval` ago, or is running and not
  /// slow. A lookup that fails, or that a later one has overtaken, leaves the addresses unchanged.
  void start_refresh(Duration min_interval);

  // These two are set before the name is used, or never.
  /// Why the first lookup has failed. It applies until the name has an address.
  std::string lookup_error;
  /// Creates the resolver of the peer of a first session.
  std::function<std::shared_ptr<CallResolver>(EventLoop&, ClientSession&)> resolver_factory;

 private:
  using Lock = std::unique_lock<std::mutex>;

  /// These four need `mutex`.
  void join_entries();
  std::uint32_t count_entry_lookups() const;
  bool can_start_lookup(bool allows_overlap);
  void notify_listeners();
  void finish_lookup(std::uint64_t lookup_number, std::vector<Address> addresses);

  static inline std::atomic<std::uint64_t> change_count = 0;

  const std::string text_;
  const std::shared_ptr<Resolver> resolver_;
  const bool is_mutable_;
  /// make_list sets these two: of a list, and of each of its entries.
  std::vector<std::shared_ptr<NameState>> entries_;
  std::weak_ptr<NameState> list_;

  static inline constinit ForkMutex mutex;
  std::vector<Address> addresses_;
  std::atomic<std::uint64_t> version_ = 0;
  std::vector<std::weak_ptr<const Listener>> listeners_;
  /// The value of `change_count` after the latest set_addresses.
  std::uint64_t change_number_ = 0;
  /// The process of the lookups in `running_count_`. They never end in a child.
  ForkDetector lookup_process_;
  std::uint32_t running_count_ = 0;
  /// Lookups are numbered from 1 in the order of their starts. These are the highest numbers of each kind.
  std::uint64_t started_number_ = 0;
  std::uint64_t ended_number_ = 0;
  std::uint64_t succeeded_number_ = 0;
  /// The end of lookup `started_number_`, or its start while it runs.
  TimePoint lookup_time_;
};

}  // namespace crpc::detail
