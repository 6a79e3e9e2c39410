#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "core/path/name_state.h"

namespace crpc::detail {

/// Tells when the route of a peer needs attention: at a time, or because another thread has changed its name.
class PeerTimers {
 public:
  /// `wake_endpoint` runs on any thread, and may outlive the endpoint. Call this before make_listener.
  void set_wake_callback(std::function<void()> wake_endpoint) {
    mailbox_->wake_endpoint = std::move(wake_endpoint);
  }

  /// Returns a listener that makes take_changed_peers return `peer_id`.
  std::shared_ptr<const NameState::Listener> make_listener(std::uint64_t peer_id) const {
    return std::make_shared<const NameState::Listener>([mailbox = mailbox_, peer_id] {
      if (mailbox->fork_detector.is_inherited()) return;
      {
        const std::scoped_lock lock(mailbox->mutex);
        mailbox->peer_ids.insert(peer_id);
        mailbox->has_peer_ids = true;
      }
      if (mailbox->wake_endpoint) mailbox->wake_endpoint();
    });
  }

  std::set<std::uint64_t> take_changed_peers() {
    const std::scoped_lock lock(mailbox_->mutex);
    mailbox_->has_peer_ids = false;
    return std::exchange(mailbox_->peer_ids, {});
  }

  /// Moves a peer's timer from `timer_time` to `new_time`. TimePoint::max() stands for no timer.
  void move_timer(std::uint64_t peer_id, TimePoint& timer_time, TimePoint new_time) {
    timers_.erase({std::exchange(timer_time, new_time), peer_id});
    if (new_time != TimePoint::max()) timers_.emplace(new_time, peer_id);
    first_time_ = timers_.empty() ? TimePoint::max() : timers_.begin()->first;
  }

  /// Returns the peer with the earliest timer, if that is not after `now`.
  std::optional<std::uint64_t> find_due_peer(TimePoint now) const {
    return first_time_ <= now ? std::optional(timers_.begin()->second) : std::nullopt;
  }

  bool has_changed_peers() const { return mailbox_->has_peer_ids; }
  TimePoint get_next_wake_time() const { return has_changed_peers() ? TimePoint{} : first_time_; }

 private:
  struct Mailbox {
    std::atomic<bool> has_peer_ids = false;
    std::mutex mutex;
    std::set<std::uint64_t> peer_ids;
    std::function<void()> wake_endpoint;
    ForkDetector fork_detector;
  };

  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  TimePoint first_time_ = TimePoint::max();
  std::set<std::pair<TimePoint, std::uint64_t>> timers_;
};

}  // namespace crpc::detail
