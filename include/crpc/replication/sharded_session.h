#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "crpc/client.h"
#include "crpc/endpoint.h"

namespace crpc::replication {

/// Returns the shard of an integer key: its SplitMix64 finalizer modulo `shard_count`, which is not zero. The
/// mapping is the same in every language and release.
constexpr std::uint32_t compute_shard_index(std::uint64_t key, std::uint32_t shard_count) {
  key = (key ^ (key >> 30)) * 0xbf58476d1ce4e5b9;
  key = (key ^ (key >> 27)) * 0x94d049bb133111eb;
  return static_cast<std::uint32_t>((key ^ (key >> 31)) % shard_count);
}

/// Returns the shard of a text or byte key: that of its 64-bit FNV-1a hash.
constexpr std::uint32_t compute_shard_index(std::string_view key, std::uint32_t shard_count) {
  std::uint64_t hash = 14695981039346656037U;
  for (const char character : key) hash = (hash ^ static_cast<unsigned char>(character)) * 1099511628211;
  return compute_shard_index(hash, shard_count);
}

/// Returns the service name that the replicas of one shard state, such as "balances/7-of-400". It includes
/// the count, so a client that maps keys with another count reaches no replica.
std::string make_shard_service_name(std::string_view service, std::uint32_t shard_index,
                                    std::uint32_t shard_count);

/// As ServerName::resolve, which accepts a comma-separated list. Host names are resolved again whenever the
/// seeds do not answer.
ServerName resolve_seeds(std::string_view text);

struct ShardedSessionOptions {
  /// Applies to the session of each shard, except for `service_name`. `pin_incarnation` must be false.
  SessionOptions session{};
  /// Zero makes the constructor ask the seeds for the count, which blocks. With a count it does not wait, so
  /// it also works in a handler or callback. Calls fail with Status::kWrongService if the count is wrong.
  std::uint32_t shard_count = 0;
  /// How long the constructor waits for a seed's answer.
  SaturatingDuration open_timeout = std::chrono::seconds(10);
};

/// One Session for each shard of a replicated service. Each follows its shard's primary, and repeats what a
/// takeover or an overload left unexecuted. A call has Execution::kUnknown only if its deadline passes first.
///
/// Copies refer to the same sessions. All sessions of an Endpoint or Client with the same seeds and service
/// share their connections and the work of a takeover.
class ShardedSession {
 public:
  /// An empty handle, which has no shards.
  ShardedSession() = default;
  /// `seeds` has addresses of any replicas of `service`, of which one must answer. Throws Error.
  ShardedSession(Client& client, const ServerName& seeds, std::string_view service,
                 const ShardedSessionOptions& options = {});
  ShardedSession(Endpoint& endpoint, const ServerName& seeds, std::string_view service,
                 const ShardedSessionOptions& options = {});
  /// As above, with the text of resolve_seeds, such as "10.0.0.1:7400,10.0.0.2:7400".
  template <class Owner>
  ShardedSession(Owner& owner, std::string_view seeds, std::string_view service,
                 const ShardedSessionOptions& options = {})
      : ShardedSession(owner, resolve_seeds(seeds), service, options) {}

  std::uint32_t get_shard_count() const { return static_cast<std::uint32_t>(shards_.size()); }
  /// Throws Error unless `shard_index` is below get_shard_count().
  const Session& get_shard(std::uint32_t shard_index) const {
    if (shard_index >= shards_.size()) throw_index_error(shard_index);
    return shards_[shard_index];
  }
  /// These two return the shard that compute_shard_index selects.
  const Session& get_shard_for_key(std::uint64_t key) const {
    return get_shard(shards_.empty() ? 0 : compute_shard_index(key, get_shard_count()));
  }
  const Session& get_shard_for_key(std::string_view key) const {
    return get_shard(shards_.empty() ? 0 : compute_shard_index(key, get_shard_count()));
  }

  /// Closes the session of every shard.
  void close() const;

 private:
  [[noreturn]] void throw_index_error(std::uint32_t shard_index) const;

  std::vector<Session> shards_;
};

}  // namespace crpc::replication
