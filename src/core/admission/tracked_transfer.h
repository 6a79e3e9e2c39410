#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <mutex>

#include "core/admission/backlog_limiter.h"

namespace crpc::detail {

/// The transfers of one direction of a whole server, which share its link. Thread-safe.
class TransferBacklog {
 public:
  /// Demands are in bytes per second.
  void add_demand(std::int64_t demand);
  bool admit_transfer(TimePoint now);
  /// True if it is overloaded, and needs more than `timeout_fraction` of its transfers' timeouts.
  bool is_too_long(double timeout_fraction, TimePoint now);
  void record_progress(std::size_t byte_count, Duration timeout, TimePoint now);

 private:
  std::mutex mutex_;
  std::int64_t demand_ = 0;
  BacklogLimiter limiter_;
};

/// What admission control knows about the transfers of one connection.
struct ConnectionTransfers {
  /// Long transfers that are incomplete.
  std::uint16_t active_count = 0;
  /// One took over half of its timeout or found the memory full, and none has finished in a quarter since.
  /// Otherwise the connection does not share the bottleneck of the late transfers, and is not refused for
  /// them.
  bool is_slow = false;
  /// When a transfer last started, or the client last pushed or pulled a byte range.
  TimePoint activity_time;
};

class TransferExpiryQueue;

/// A large request or response that the server holds.
class TrackedTransfer : public boost::intrusive::set_base_hook<> {
 public:
  struct Parameters {
    std::uint64_t connection_id;
    std::uint64_t sequence;
    std::size_t message_bytes;
    TimePoint start_time;
    TimePoint deadline;
    bool is_response;
  };

  /// `backlog` and `connection` outlive the transfer.
  TrackedTransfer(const Parameters& parameters, TransferBacklog& backlog, ConnectionTransfers& connection);
  TrackedTransfer(const TrackedTransfer&) = delete;
  TrackedTransfer& operator=(const TrackedTransfer&) = delete;
  ~TrackedTransfer();

  const Parameters& get_parameters() const { return parameters_; }
  /// True while it counts in its backlog: it is long, incomplete and has not expired.
  bool is_active() const { return demand_ > 0; }
  TimePoint get_expiry_time() const { return expiry_time_; }
  /// A live client may still pull an expired response, for the resolution of its call. Returns false for a
  /// request, or if the connection has moved no transfer for `max_idle_duration`. Requires that the transfer
  /// is in no TransferExpiryQueue.
  bool postpone_expiry(Duration max_idle_duration, TimePoint now) {
    expiry_time_ = connection_.activity_time + max_idle_duration;
    return parameters_.is_response && now < expiry_time_;
  }

  /// The client has pushed or pulled a byte range that ends at `end_offset`. Returns true if that has
  /// counted as progress.
  bool record_range(std::size_t end_offset, TimePoint now);
  /// True if it will miss its deadline at its rate so far, and so will the others unless some leave.
  /// That makes its connection slow.
  bool check_infeasibility(TimePoint now);
  void leave_backlog();

 private:
  friend class TransferExpiryQueue;

  Duration get_timeout() const { return parameters_.deadline - parameters_.start_time; }

  Parameters parameters_;
  /// The server's copy of the deadline is rounded, and a live client ends the transfer itself.
  TimePoint expiry_time_ = parameters_.deadline + get_timeout() / 8;
  TransferBacklog& backlog_;
  ConnectionTransfers& connection_;
  TransferExpiryQueue* queue_ = nullptr;
  std::int64_t demand_ = 0;
  /// The bytes up to here count as progress of the backlog.
  std::size_t reported_offset_ = 0;
};

/// Orders the transfers of one endpoint by expiry time. A transfer leaves it when it is destroyed.
class TransferExpiryQueue {
 public:
  void add_transfer(TrackedTransfer& transfer);
  void remove_transfer(TrackedTransfer& transfer);
  std::size_t get_byte_count() const { return byte_count_; }
  TimePoint get_expiry_time() const {
    return transfers_.empty() ? TimePoint::max() : transfers_.begin()->get_expiry_time();
  }
  /// Requires a transfer.
  TrackedTransfer& take_first_transfer() {
    TrackedTransfer& transfer = *transfers_.begin();
    remove_transfer(transfer);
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
  std::size_t byte_count_ = 0;
};

}  // namespace crpc::detail
