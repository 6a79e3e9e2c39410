#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "crpc/server_name.h"
#include "crpc/types.h"
#include "util/fork_detector.h"

namespace crpc::detail {

/// The source of a host name's addresses: the system's resolver, or a simulated one.
class Resolver {
 public:
  /// Receives no address if the lookup failed.
  using Callback = std::function<void(std::vector<Address>)>;

  virtual ~Resolver() = default;
  virtual TimePoint get_time() const = 0;
  /// Does not block. `callback` runs once, on any thread.
  virtual void start_lookup(const std::string& name, Callback callback) = 0;
};

/// What the copies of a ServerName share. Thread-safe.
class NameState : public std::enable_shared_from_this<NameState> {
 public:
  /// Runs on any thread after each lookup and each replacement of the addresses. It must not block.
  using Listener = std::function<void()>;

  /// Bounds the load on the resolver, however many endpoints share the name.
  static constexpr Duration kMinRefreshInterval = std::chrono::milliseconds(200);

  /// `resolver` is null unless `text` has a host name, whose lookup has just returned `addresses`.
  NameState(std::string text, std::vector<Address> addresses, std::shared_ptr<Resolver> resolver)
      : text_(std::move(text)),
        resolver_(std::move(resolver)),
        addresses_(std::move(addresses)),
        lookup_end_time_(resolver_ ? resolver_->get_time() : TimePoint{}) {}

  static ServerName make_name(std::shared_ptr<NameState> state) { return ServerName(std::move(state)); }
  /// Returns null for a single, fixed address.
  static NameState* find_state(const ServerName& name) { return name.state_.get(); }

  const std::string& get_text() const { return text_; }
  bool has_resolver() const { return resolver_ != nullptr; }
  std::vector<Address> get_addresses() const;
  void set_addresses(std::vector<Address> addresses);
  /// The subscription ends with the lifetime of `listener`.
  void add_listener(const std::shared_ptr<const Listener>& listener);

  /// Starts a lookup, unless one is running or the latest ended less than `min_interval` ago.
  void start_refresh(Duration min_interval);
  /// Returns the number of a lookup that starts after this call, and as soon as possible.
  std::uint64_t request_lookup();
  /// A lookup that fails also ends, and leaves the addresses unchanged.
  bool has_lookup_ended(std::uint64_t lookup_number) const;

 private:
  using Lock = std::unique_lock<std::mutex>;

  /// A lookup that was running at a fork never ends in the child.
  bool is_lookup_running() const { return lookup_process_ && !lookup_process_->is_inherited(); }
  /// These two unlock `lock`.
  void start_lookup(Lock& lock);
  void notify_listeners(Lock& lock);
  void finish_lookup(std::vector<Address> addresses);

  const std::string text_;
  const std::shared_ptr<Resolver> resolver_;

  mutable std::mutex mutex_;
  std::vector<Address> addresses_;
  std::vector<std::weak_ptr<const Listener>> listeners_;
  /// Set while lookup number `ended_count_ + 1` runs.
  std::optional<ForkDetector> lookup_process_;
  std::uint64_t ended_count_ = 0;
  std::uint64_t requested_count_ = 0;
  TimePoint lookup_end_time_;
};

}  // namespace crpc::detail
