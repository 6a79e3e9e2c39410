#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "crpc/server_name.h"
#include "crpc/session.h"
#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

/// Asks seeds for the shard map of a service until one answers. It starts with the first seed, and adds
/// growing batches of the others while the earlier requests continue. It runs on the thread of an endpoint.
class ShardMapFetch : public std::enable_shared_from_this<ShardMapFetch> {
 public:
  /// `loop_session` is any session of the endpoint. `on_finished` runs once, on its thread or, if the
  /// endpoint was destroyed, in this function. The result has no response; it has the message of a failure.
  static std::shared_ptr<ShardMapFetch> start_fetch(const Session& loop_session, const ServerName& seeds,
                                                    std::string_view service, Duration timeout,
                                                    CallCallback on_finished);

  /// For start_fetch.
  ShardMapFetch(ServerName seeds, std::string_view service, TimePoint deadline, CallCallback on_finished);

  /// Finishes with Status::kCancelled in a later poll. It has the thread safety of `loop_session`.
  void cancel_fetch(const Session& loop_session);
  /// Thread-safe. Throws Error unless the fetch has succeeded.
  const ShardMap& get_map() const;

 private:
  struct Seed {
    Session session;  ///< Empty until the first request.
    bool has_request = false;
    bool has_failed_permanently = false;
    std::string failure;
  };

  void run_round();
  void ask_next_seeds();
  void ask_seed(const Address& address, Seed& seed);
  void handle_result(Seed& seed, const CallResult& result);
  /// Finishes if no seed can answer any more.
  void check_for_failure();
  void finish_fetch(Status status, std::string error_message);

  const ServerName seed_name_;
  const std::string service_;
  const TimePoint deadline_;
  CallCallback on_finished_;
  /// Those of `seed_name_` in the latest round.
  std::vector<Address> addresses_;
  std::map<Address, Seed> seeds_;
  std::size_t next_seed_index_ = 0;
  /// Zero before the first round.
  std::size_t batch_size_ = 0;

  /// Publishes the next two members.
  std::atomic<bool> is_finished_{false};
  std::optional<ShardMap> map_;
  std::string error_message_;
};

}  // namespace crpc::replication::detail
