#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "crpc/types.h"

namespace crpc::detail {

/// A shorter transfer is not worth the backlog's lock. Only its client sheds it.
inline constexpr std::size_t kMinTrackedTransferBytes = std::size_t{16} << 10;
/// The part of the throughput up to which late connections are admitted. Equal shares then take about 40% of
/// the time remaining, because later transfers slow earlier ones.
inline constexpr double kMaxAdmissionLoad = 0.25;

/// The transfers of a whole server in one direction. Thread-safe; rates are in bytes per second.
///
/// Equal shares of an overloaded link would make all transfers late together. So each is granted the rate
/// that it needs, in order of deadline, as far as the measured throughput goes. The others pause, and new
/// ones are refused. Both apply only to connections that are late: the others may have links of their own.
class TransferBacklog {
 public:
  /// A transfer's deadline and address.
  using Key = std::pair<TimePoint, const void*>;
  /// The rate that the connection may take at once, or zero to pause the transfer. Empty for no change.
  using Grant = std::optional<double>;

  struct NewTransfer {
    std::uint64_t connection_id;
    std::size_t message_bytes;
    /// Of admitted transfers that have not started yet.
    std::size_t pending_bytes;
    Duration time_remaining;
    /// True for a request: a client that has the link to itself sheds its own queue, by priority.
    bool is_shed_by_client;
    /// The connection has not shown its rate yet.
    bool is_first = false;
    /// Its previous transfer did not finish.
    bool was_late = false;
  };

  bool admit_transfer(const NewTransfer& transfer, TimePoint now);
  /// Makes the connection count as late.
  void limit_connection(std::uint64_t connection_id, TimePoint now);
  /// A transfer leaves at its deadline, even if a handler blocks its socket.
  void add_transfer(Key key, std::uint64_t connection_id, std::size_t message_bytes, bool may_pause,
                    TimePoint now);
  void remove_transfer(Key key);
  Grant record_progress(Key key, std::size_t byte_count, TimePoint now);

 private:
  /// The transfers of one connection, which moves them one after another.
  struct Flow {
    std::size_t transfer_count = 0;
    std::size_t sample_bytes = 0;
    /// Of the recent samples throughout which it was running.
    std::optional<double> rate;
    bool is_running = false;
    double granted_rate = 0;
    /// It counts as late until then.
    TimePoint limit_end_time;
    /// The link's, when it became late.
    double late_throughput = 0;
  };
  struct Entry {
    Flow& flow;
    std::size_t remaining_bytes;
    Duration timeout;
    bool may_pause;
    bool is_paused = false;
    double granted_rate = 0;
  };
  using EntryMap = std::map<Key, Entry>;

  // These require the lock.
  /// The current sample may already show more than `throughput_`, and can last for seconds.
  double get_max_throughput() const;
  bool is_overload_lasting(double late_throughput, TimePoint now) const;
  void limit_flow(Flow& flow, TimePoint now);
  void renew_limit(Flow& flow, TimePoint now);
  void set_granted_rate(Entry& entry, double rate);
  void erase_entry(EntryMap::iterator position);
  /// Removes the expired transfers, and completes a sample if that is due.
  void advance_time(TimePoint now);
  void grant_rates(bool is_in_slow_start, TimePoint now);

  /// The latest of all flows. After it, admission takes no lock.
  std::atomic<TimePoint> limit_end_time_{};
  std::mutex mutex_;
  EntryMap entries_;
  std::map<std::uint64_t, Flow> flows_;
  Duration median_timeout_ = std::chrono::seconds(1);
  /// When a transfer was last late or found no memory, and the throughput then.
  TimePoint late_time_;
  double late_throughput_ = 0;
  TimePoint update_time_;
  TimePoint sample_start_time_;
  Duration idle_duration_{};
  /// In the latest sample, whose throughput then says nothing about the link.
  bool is_mostly_idle_ = false;
  std::size_t sample_bytes_ = 0;
  double throughput_ = 0;
  double granted_rate_ = 0;
  std::size_t remaining_bytes_ = 0;
  /// At the latest sample.
  std::size_t late_flow_count_ = 0;
  bool has_paused_transfer_ = false;
  bool is_latest_transfer_short_ = false;
};

}  // namespace crpc::detail
