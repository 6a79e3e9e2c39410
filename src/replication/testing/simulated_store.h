#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "crpc/replication/configuration_store.h"
#include "replication/testing/fault_generator.h"

namespace crpc::replication::detail {

struct StoreFaults {
  /// A request, and then its reply, each take a time that is uniform in this range.
  Duration min_delay = std::chrono::microseconds(200);
  Duration max_delay = std::chrono::milliseconds(2);
  /// A lost request or reply completes with an error after `timeout`.
  double request_loss_probability = 0;
  double reply_loss_probability = 0;
  Duration timeout = std::chrono::milliseconds(200);
  /// A further copy of a write arrives up to `max_late_copy_delay` later, even if the first was lost, its
  /// sender has crashed or the store is unavailable.
  double late_copy_probability = 0;
  Duration max_late_copy_delay = std::chrono::milliseconds(500);
};

/// A store in virtual time. Single-threaded. Its scheduled tasks may outlive it.
class SimulatedStore {
 public:
  /// Sees every write that takes effect.
  using WriteObserver = std::function<void(const ShardRecord&)>;

  SimulatedStore(TaskScheduler scheduler, std::uint64_t seed, const StoreFaults& faults = {});

  /// Returns the connection of one process. Destroying it drops its callbacks, but its writes still land.
  /// `client_index` is any number, for set_reachable.
  std::shared_ptr<ConfigurationStore> connect_client(std::size_t client_index = 0);

  void set_faults(const StoreFaults& faults);
  /// An outage for all clients, or for one. Requests and replies that arrive meanwhile are lost.
  void set_available(bool is_available);
  void set_reachable(std::size_t client_index, bool is_reachable);
  /// Reads succeed and writes time out. With a `write_error`, the replies to reads say so.
  void set_read_only(bool is_read_only, std::string write_error = {});
  void set_write_observer(WriteObserver observer);

  /// These act at once and without faults. set_records is a restore from a backup, which changes the StoreId.
  /// overwrite_records keeps it, as a snapshot of the store's disks does.
  std::vector<ShardRecord> get_records(std::string_view service) const;
  StoreId get_store_id() const;
  void set_records(std::string_view service, std::vector<ShardRecord> records);
  void overwrite_records(std::string_view service, std::vector<ShardRecord> records);
  /// As replication::create_cluster, but it replaces any records.
  void create_cluster(std::string_view service, const std::vector<ShardAddresses>& shards);

 private:
  struct State;
  class Connection;
  std::shared_ptr<State> state_;
};

}  // namespace crpc::replication::detail
