#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>

#include "core/admission/transfer_backlog.h"

namespace crpc::detail {

/// What admission control knows about the transfers of one connection.
struct ConnectionTransfers {
  /// The latest request or response that has left its backlog.
  struct Latest {
    /// Zero until one has moved.
    std::uint8_t rate_code = 0;
    bool is_unfinished = false;
  };

  /// True if a further message needs at most kMaxAdmissionLoad of the rate of `latest`. The server's backlog
  /// is then no reason to refuse it, because that may be behind other links.
  bool has_spare_rate(Latest latest, std::size_t byte_count, Duration time_remaining) const;
  /// True if the messages of a new call may stay in memory for seconds.
  bool is_slow(Duration time_remaining) const;

  /// Those that count in a TransferBacklog.
  std::uint16_t active_count = 0;
  Latest request;
  Latest response;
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
    bool may_pause;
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
  /// True while it counts in its backlog: it has kMinTrackedTransferBytes, is incomplete and has not expired.
  bool is_active() const { return is_active_; }
  TimePoint get_expiry_time() const { return parameters_.lifetime.get_expiry_time(); }

  /// The client has pushed or pulled a byte range that ends at `end_offset`. Requires is_active.
  TransferBacklog::Grant record_range(std::size_t end_offset, TimePoint now);
  void leave_backlog();

 private:
  Duration get_timeout() const { return parameters_.lifetime.deadline - parameters_.start_time; }
  TransferBacklog::Key get_key() const { return {parameters_.lifetime.deadline, this}; }

  Parameters parameters_;
  TransferBacklog& backlog_;
  ConnectionTransfers& connection_;
  bool is_active_ = false;
  bool is_paused_ = false;
  /// The bytes up to here count as progress of the backlog.
  std::size_t reported_offset_ = 0;
  /// When `reported_offset_` was set, and the time until then without the stalls.
  TimePoint report_time_;
  Duration transfer_duration_{};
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
