#pragma once

#include <atomic>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <map>
#include <mutex>

#include "core/admission/backlog_limiter.h"

namespace crpc::detail {

/// The transfers of one direction of a whole server, which share its link. Thread-safe.
class TransferBacklog {
 public:
  /// A transfer's expiry time and address.
  using Key = std::pair<TimePoint, const void*>;

  /// Demands are in bytes per second. One ends at its expiry time, even if a handler blocks its socket.
  void add_demand(Key key, std::int64_t demand);
  void remove_demand(Key key);
  /// `expected_demand` is that of admitted transfers that have not started yet.
  bool admit_transfer(double expected_demand, TimePoint now);
  /// True if it is overloaded, needs more than `timeout_fraction` of its transfers' timeouts, and has a
  /// second transfer, which gains if one leaves. Its remaining bytes count, up to `size_fraction` of all.
  bool is_too_long(double timeout_fraction, double size_fraction, TimePoint now);
  void record_progress(Key key, std::size_t byte_count, Duration timeout, TimePoint now);
  /// A transfer has moved. It takes no lock, and rarely writes.
  void record_activity(TimePoint now) {
    if (now - activity_time_.load(std::memory_order_relaxed) >= kIdleDuration / 16)
      activity_time_.store(now, std::memory_order_relaxed);
  }

  /// A late response moves at `rate` and needs `needed_rate`, in bytes per second. Returns true if it is
  /// prioritized, until remove_prioritized_response. Otherwise it must yield its rate to those that are.
  bool add_late_response(double rate, double needed_rate, Duration timeout);
  void remove_prioritized_response();
  /// Responses yield until `end_time` at least, unless no prioritized response remains.
  void extend_yield_time(TimePoint end_time);
  TimePoint get_yield_end_time() const { return yield_end_time_.load(std::memory_order_relaxed); }
  /// Returns the longest timeout of a prioritized response, since there was none.
  Duration get_max_prioritized_timeout() const {
    return max_prioritized_timeout_.load(std::memory_order_relaxed);
  }

 private:
  /// Transfers that have all stalled for this long, as those of dead clients, do not use the link.
  static constexpr Duration kIdleDuration = std::chrono::milliseconds(100);

  /// Of whole messages, and of their bytes that have not moved yet.
  struct Demand {
    std::int64_t initial = 0;
    std::int64_t remaining = 0;
  };

  /// Requires the lock.
  void subtract_demand(const Demand& demand);
  /// Returns the sum of the initial demands that have not expired. Requires the lock.
  double update_demand(TimePoint now);

  std::atomic<TimePoint> activity_time_{};
  std::mutex mutex_;
  std::map<Key, Demand> demands_;
  Demand total_demand_;
  BacklogLimiter limiter_;
  std::size_t prioritized_count_ = 0;
  /// These change under the lock.
  std::atomic<TimePoint> yield_end_time_{};
  std::atomic<Duration> max_prioritized_timeout_{};
  /// What the prioritized responses need beyond their own rates and those of the yielding ones.
  double rate_deficit_ = 0;
};

/// What admission control knows about the transfers of one connection.
struct ConnectionTransfers {
  /// Long transfers that are incomplete.
  std::uint16_t active_count = 0;
  /// One took over half of its timeout or found the memory full, and none has finished in a quarter since.
  /// Otherwise the connection does not share the bottleneck of the late transfers, and is not refused for
  /// them.
  bool is_slow = false;
  /// As `is_slow`, by the responses alone. Fast requests of other calls say nothing about their direction.
  bool has_slow_response : 1 = false;
  /// The latest byte range was of a response that yields the link to others.
  bool is_yielding : 1 = false;
};

/// For how long the client needs the large messages of a call.
struct CallLifetime {
  /// Is not before the client's deadline, although `deadline` is rounded down by up to two steps of the
  /// budget: 1/128 of it, or 2 us. A live client thus ends the transfer itself.
  TimePoint get_expiry_time() const {
    return deadline + std::max<Duration>((deadline - arrival_time) / 8, std::chrono::microseconds(2));
  }

  TimePoint arrival_time;
  TimePoint deadline;
  /// The client will not read the response after `deadline`.
  bool is_response_discardable = false;
};

/// A large request or response that the server holds.
class TrackedTransfer
    : public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  struct Parameters {
    std::uint64_t connection_id;
    std::uint64_t sequence;
    std::size_t message_bytes;
    TimePoint start_time;
    CallLifetime lifetime;
    bool is_response;
  };

  /// `backlog` and `connection` outlive the transfer.
  TrackedTransfer(const Parameters& parameters, TransferBacklog& backlog, ConnectionTransfers& connection);
  TrackedTransfer(const TrackedTransfer&) = delete;
  TrackedTransfer& operator=(const TrackedTransfer&) = delete;
  ~TrackedTransfer() { leave_backlog(); }

  const Parameters& get_parameters() const { return parameters_; }
  /// True if the server may free it once it has expired.
  bool is_discardable() const {
    return !parameters_.is_response || parameters_.lifetime.is_response_discardable;
  }
  /// True while it counts in its backlog: it is long, incomplete and has not expired.
  bool is_active() const { return is_active_; }
  TimePoint get_expiry_time() const { return parameters_.lifetime.get_expiry_time(); }

  /// The client has pushed or pulled a byte range that ends at `end_offset`. Returns true if that has
  /// counted as progress.
  bool record_range(std::size_t end_offset, TimePoint now);
  /// True if it will miss its deadline at its rate so far, and so will the others unless some leave.
  /// That makes its connection slow.
  bool check_infeasibility(TimePoint now);
  /// True in the last eighth of its timeout if it will miss its deadline even at a multiple of its recent
  /// rate, whatever the backlog. A refusal then spares the client an unknown outcome. Call it after
  /// record_range.
  bool check_imminent_timeout(TimePoint now);
  /// A response cannot be refused. If it will miss its deadline at its rate so far in an overload, it is
  /// either prioritized or yields the link to those that are. Call it after record_range.
  void update_priority(TimePoint now);
  bool is_yielding(TimePoint now) const {
    // The yield time scales with the timeouts of the prioritized responses, so it could exceed a shorter one.
    return priority_ == Priority::kYielding && now < backlog_.get_yield_end_time() &&
           backlog_.get_max_prioritized_timeout() <= get_timeout() * 5 / 4;
  }
  void leave_backlog();

 private:
  enum class Priority : std::uint8_t { kNormal, kPrioritized, kYielding };

  Duration get_timeout() const { return parameters_.lifetime.deadline - parameters_.start_time; }
  void set_slow_flags(bool is_slow);
  double compute_needed_rate(Duration time_remaining) const;

  Parameters parameters_;
  TransferBacklog& backlog_;
  ConnectionTransfers& connection_;
  bool is_active_ = false;
  Priority priority_ = Priority::kNormal;
  /// Of the first update_priority. Until then the response may have waited for others of its connection.
  TimePoint first_progress_time_ = TimePoint::max();
  /// Its mean rate when it left Priority::kNormal, in bytes per second.
  double late_rate_ = 0;
  /// The bytes up to here count as progress of the backlog.
  std::size_t reported_offset_ = 0;
  /// The time and `reported_offset_` of its first progress in the last quarter of its timeout.
  TimePoint final_sample_time_ = TimePoint::max();
  std::size_t final_sample_offset_ = 0;
};

/// Orders the transfers of one endpoint by expiry time. A transfer leaves it when it is destroyed.
class TransferExpiryQueue {
 public:
  void add_transfer(TrackedTransfer& transfer) { transfers_.insert(transfer); }
  TimePoint get_expiry_time() const {
    return transfers_.empty() ? TimePoint::max() : transfers_.begin()->get_expiry_time();
  }
  /// Requires a transfer.
  TrackedTransfer& take_first_transfer() {
    TrackedTransfer& transfer = *transfers_.begin();
    transfers_.erase(transfers_.begin());
    return transfer;
  }

 private:
  struct ExpiryKey {
    using type = TimePoint;
    type operator()(const TrackedTransfer& transfer) const { return transfer.get_expiry_time(); }
  };

  boost::intrusive::multiset<TrackedTransfer, boost::intrusive::key_of_value<ExpiryKey>,
                             boost::intrusive::constant_time_size<false>>
      transfers_;
};

}  // namespace crpc::detail
