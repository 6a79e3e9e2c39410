#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "core/admission/shared_admission_state.h"
#include "core/congestion/batch_delay_controller.h"
#include "core/congestion/link_meter.h"
#include "core/server/deferring_methods.h"
#include "core/server/memory_account.h"
#include "core/server/resumption_table.h"
#include "core/server/socket_balancer.h"
#include "core/server/socket_inbox.h"
#include "crpc/options.h"
#include "util/entropy.h"

namespace crpc::detail {

/// Returns a random, nonzero incarnation.
std::uint64_t draw_incarnation(const EntropySource& entropy);

/// What the sockets of one multi-threaded server share. Thread-safe.
class ServerGroup {
 public:
  /// The sums of the leases of a thread's home sockets; see Quota.
  struct alignas(64) QuotaTotals {
    std::atomic<std::size_t> deferred_calls{0};
    std::shared_ptr<MemoryAccount> memory;
  };

  /// `socket_count` is a multiple of `thread_count`.
  ServerGroup(std::size_t thread_count, std::size_t socket_count, const EntropySource& entropy)
      : incarnation_(draw_incarnation(entropy)),
        balancer_(thread_count, socket_count),
        inboxes_(socket_count),
        quota_totals_(thread_count),
        admission_state_(thread_count) {}

  std::uint64_t get_incarnation() const { return incarnation_; }
  std::size_t get_thread_count() const { return quota_totals_.size(); }
  std::size_t get_socket_count() const { return inboxes_.size(); }
  std::size_t get_home_thread(std::size_t socket_index) const {
    return balancer_.get_home_thread(socket_index);
  }
  std::size_t count_home_sockets() const { return get_socket_count() / get_thread_count(); }
  /// Returns a socket's part of the `limit` of its home thread. The parts add up to it.
  std::size_t divide_limit(std::size_t limit, std::size_t socket_index) const {
    return (limit + count_home_sockets() - 1 - socket_index / get_thread_count()) / count_home_sockets();
  }
  SocketLoad& get_load(std::size_t socket_index) { return balancer_.get_load(socket_index); }
  SocketInbox& get_inbox(std::size_t socket_index) { return inboxes_[socket_index]; }
  QuotaTotals& get_quota_totals(std::size_t socket_index) {
    return quota_totals_[get_home_thread(socket_index)];
  }
  SharedAdmissionState& get_admission_state() { return admission_state_; }
  LinkMeter& get_link_meter() { return link_meter_; }
  DeferringMethods& get_deferring_methods() { return deferring_methods_; }
  const std::shared_ptr<ResumptionTable>& get_resumptions() const { return resumptions_; }
  /// Returns the account of the socket's home thread, which the first call creates. Only for the construction
  /// of the sockets.
  std::shared_ptr<MemoryAccount> share_memory_account(std::size_t socket_index, const Limits& limits) {
    std::shared_ptr<MemoryAccount>& account = get_quota_totals(socket_index).memory;
    if (!account) account = std::make_shared<MemoryAccount>(limits);
    return account;
  }

  /// True if every socket has its share of max_connections.
  bool is_full();
  /// Returns the socket that gets the connection.
  std::size_t assign_socket(const Hello& hello, TimePoint now);
  /// Adds what `controller` has recorded to the server's batch delay, and gives it the result.
  void merge_batch_delay(BatchDelayController& controller, TimePoint now) {
    const std::scoped_lock lock(batch_delay_mutex_);
    controller.merge_state(batch_delay_, static_cast<std::int64_t>(get_thread_count()), now);
  }
  Duration get_batch_delay() {
    const std::scoped_lock lock(batch_delay_mutex_);
    return batch_delay_.get_delay();
  }

 private:
  std::uint64_t incarnation_;
  SocketBalancer balancer_;
  std::vector<SocketInbox> inboxes_;
  std::vector<QuotaTotals> quota_totals_;
  DeferringMethods deferring_methods_;
  const std::shared_ptr<ResumptionTable> resumptions_ = std::make_shared<ResumptionTable>();
  alignas(64) SharedAdmissionState admission_state_;
  LinkMeter link_meter_;
  alignas(64) std::mutex batch_delay_mutex_;
  BatchDelayController batch_delay_{Duration::max()};
};

}  // namespace crpc::detail
