#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "crpc/address.h"
#include "util/start_thread.h"

namespace crpc::replication::detail {

/// The last known addresses of one "HOST:PORT". Lookups run on detached threads, because getaddrinfo cannot
/// be cancelled, and libcurl's own resolver waits for it on the thread that serves all other hosts.
class HostLookup {
 public:
  /// `on_result` runs on the thread of each lookup that ends before this object is destroyed.
  HostLookup(std::string name, std::function<void()> on_result) : name_(std::move(name)) {
    state_->on_result = std::move(on_result);
  }
  ~HostLookup() {
    const std::lock_guard lock(state_->mutex);
    state_->on_result = nullptr;
  }
  HostLookup(const HostLookup&) = delete;
  HostLookup& operator=(const HostLookup&) = delete;

  struct Result {
    /// Of the latest lookup that succeeded.
    std::vector<Address> addresses;
    /// Of the latest lookup that failed.
    std::string error;
  };

  const std::string& get_name() const { return name_; }
  Result get_result() const {
    const std::lock_guard lock(state_->mutex);
    return state_->result;
  }

  /// Starts a lookup, unless one is running or has started within `min_interval`.
  void start_refresh(TimePoint now, Duration min_interval) {
    const std::lock_guard lock(state_->mutex);
    if (state_->is_running || now < start_time_ + min_interval) return;
    start_time_ = now;
    try {
      crpc::detail::start_thread("crpc-resolver", [state = state_, name = name_] {
        run_lookup(*state, name);
      }).detach();
      state_->is_running = true;
    } catch (const Error& error) {
      state_->result.error = error.what();
    }
  }

 private:
  struct State {
    std::mutex mutex;
    Result result;
    bool is_running = false;
    std::function<void()> on_result;
  };

  static void run_lookup(State& state, const std::string& name) {
    Result result;
    try {
      result.addresses = Address::resolve_all(name);
    } catch (const std::exception& error) {
      result.error = error.what();
    }
    const std::lock_guard lock(state.mutex);
    if (result.addresses.empty()) result.addresses = std::move(state.result.addresses);
    state.result = std::move(result);
    state.is_running = false;
    if (state.on_result) state.on_result();
  }

  const std::string name_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
  TimePoint start_time_ = TimePoint::min();
};

}  // namespace crpc::replication::detail
