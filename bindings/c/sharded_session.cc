#include "crpc/replication/sharded_session.h"

#include "handles.h"
#include "replication/client/sharded_opening.h"

using crpc::c::require_argument;
using crpc::replication::compute_shard_index;

// NOLINTNEXTLINE(readability-identifier-naming): crpc_c.h declares the name.
struct crpc_sharded_session {
  std::vector<crpc_session> shards;
};

// NOLINTNEXTLINE(readability-identifier-naming): crpc_c.h declares the name.
struct crpc_sharded_opening {
  crpc::replication::detail::ShardedOpening<crpc::Client> value;
};

static crpc::replication::ShardedSessionOptions copy_sharded_options(const crpc_session_options* options) {
  if (options == nullptr) return {};
  crpc::replication::ShardedSessionOptions sharded_options = options->sharded;
  sharded_options.session = options->value;
  return sharded_options;
}

void crpc_session_options_set_shard_count(crpc_session_options* options, uint32_t shard_count) {
  options->sharded.shard_count = shard_count;
}

void crpc_session_options_set_open_timeout_ns(crpc_session_options* options, int64_t open_timeout_ns) {
  options->sharded.open_timeout = crpc::Duration(open_timeout_ns);
}

crpc_error* crpc_client_open_sharded_session(crpc_client* client, const char* seeds, const char* service,
                                             const crpc_session_options* options,
                                             crpc_sharded_session** sharded_session) {
  return crpc::c::create_handle(sharded_session, "sharded_session", [&] {
    const crpc::replication::ShardedSession session(
        require_argument(client, "client")->value, require_argument(seeds, "seeds"),
        require_argument(service, "service"), copy_sharded_options(options));
    std::vector<crpc_session> shards(session.get_shard_count());
    for (std::uint32_t index = 0; index < shards.size(); ++index)
      shards[index].value = session.get_shard(index);
    return shards;
  });
}

crpc_error* crpc_client_start_sharded_opening(crpc_client* client, const char* seeds, const char* service,
                                              const crpc_session_options* options,
                                              crpc_completion_queue* queue, uint64_t tag,
                                              crpc_sharded_opening** opening) {
  return crpc::c::create_handle(opening, "opening", [&] {
    return crpc::replication::detail::ShardedOpening<crpc::Client>(
        require_argument(client, "client")->value,
        crpc::replication::resolve_seeds(require_argument(seeds, "seeds")),
        require_argument(service, "service"), copy_sharded_options(options),
        crpc::c::make_queue_callback(queue, tag));
  });
}

crpc_error* crpc_client_finish_sharded_opening(crpc_client* client, const crpc_sharded_opening* opening,
                                               crpc_sharded_session** sharded_session) {
  return crpc::c::create_handle(sharded_session, "sharded_session", [&] {
    std::vector<crpc_session> shards;
    for (crpc::Session& session : require_argument(opening, "opening")
                                      ->value.open_shard_sessions(require_argument(client, "client")->value))
      shards.push_back({std::move(session)});
    return shards;
  });
}

void crpc_sharded_opening_destroy(crpc_sharded_opening* opening) { crpc::c::destroy_handle(opening); }

uint32_t crpc_compute_shard_index_for_key(const void* key, size_t key_size, uint32_t shard_count) {
  return compute_shard_index(std::string_view(static_cast<const char*>(key), key_size), shard_count);
}

uint32_t crpc_compute_shard_index_for_integer_key(uint64_t key, uint32_t shard_count) {
  return compute_shard_index(key, shard_count);
}

uint32_t crpc_sharded_session_get_shard_count(const crpc_sharded_session* sharded_session) {
  return static_cast<uint32_t>(sharded_session->shards.size());
}

crpc_session* crpc_sharded_session_get_shard(crpc_sharded_session* sharded_session, uint32_t shard_index) {
  return shard_index < sharded_session->shards.size() ? &sharded_session->shards[shard_index] : nullptr;
}

crpc_session* crpc_sharded_session_get_shard_for_key(crpc_sharded_session* sharded_session, const void* key,
                                                     size_t key_size) {
  return &sharded_session->shards[crpc_compute_shard_index_for_key(
      key, key_size, crpc_sharded_session_get_shard_count(sharded_session))];
}

crpc_session* crpc_sharded_session_get_shard_for_integer_key(crpc_sharded_session* sharded_session,
                                                             uint64_t key) {
  return &sharded_session
              ->shards[compute_shard_index(key, crpc_sharded_session_get_shard_count(sharded_session))];
}

void crpc_sharded_session_destroy(crpc_sharded_session* sharded_session) {
  crpc::c::destroy_handle(sharded_session);
}
