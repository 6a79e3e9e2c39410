#pragma once

#include <memory>
#include <string>
#include <vector>

#include "crpc/replication/sharded_session.h"

namespace crpc::replication::detail {

class ShardMapFetch;

/// The constructor of ShardedSession in two steps, between which the caller chooses how to wait. `Owner` is
/// Client or Endpoint, and may be destroyed between the steps.
template <class Owner>
class ShardedOpening {
 public:
  /// Does not block. Unless it throws Error, `on_ready` runs once: on an endpoint's thread, or before this
  /// constructor returns.
  ShardedOpening(Owner& owner, ServerName seeds, std::string_view service,
                 const ShardedSessionOptions& options, CallCallback on_ready);
  ShardedOpening(const ShardedOpening&) = delete;
  ShardedOpening& operator=(const ShardedOpening&) = delete;
  /// Cancels the requests to the seeds. `on_ready` still runs if it has not yet.
  ~ShardedOpening();

  /// Returns the session of each shard, after `on_ready`. Throws Error if the opening has failed.
  std::vector<Session> open_shard_sessions(Owner& owner) const;
  /// Returns a session of the endpoint that asks the seeds. It is empty if the options state the shard count.
  const Session& get_loop_session() const { return loop_session_; }

 private:
  const ServerName seeds_;
  const std::string service_;
  ShardedSessionOptions options_;
  Session loop_session_;
  std::shared_ptr<ShardMapFetch> fetch_;
};

extern template class ShardedOpening<Client>;
extern template class ShardedOpening<Endpoint>;

}  // namespace crpc::replication::detail
