#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "crpc/replication/configuration_store.h"
#include "util/fork_detector.h"

namespace crpc::replication::detail {

/// Any request of a ConfigurationStore.
struct StoreRequest {
  std::string service;
  /// Empty selects all shards.
  std::optional<std::uint32_t> shard_index;
  /// In a write: what to store if the present record, or its absence, equals `expected`.
  std::optional<ShardRecord> replacement;
  std::optional<ShardRecord> expected;
};

/// The base of the stores, which turns each function into a StoreRequest.
class RequestStore : public ConfigurationStore {
 public:
  void read_record(std::string_view service, std::uint32_t shard_index, ReplyCallback callback) final {
    check_and_submit({std::string(service), shard_index}, std::move(callback));
  }
  void list_records(std::string_view service, ReplyCallback callback) final {
    check_and_submit({std::string(service)}, std::move(callback));
  }
  void create_record(std::string_view service, const ShardRecord& record, ReplyCallback callback) final {
    submit_write(service, std::nullopt, record, std::move(callback));
  }
  void compare_and_swap(std::string_view service, const ShardRecord& expected, const ShardRecord& replacement,
                        ReplyCallback callback) final {
    submit_write(service, expected, replacement, std::move(callback));
  }

 protected:
  virtual void submit_request(StoreRequest request, ReplyCallback callback) = 0;

 private:
  void submit_write(std::string_view service, const std::optional<ShardRecord>& expected,
                    ShardRecord replacement, ReplyCallback callback) {
    replacement.revision = expected ? expected->revision + 1 : 1;
    check_and_submit({std::string(service), replacement.shard_index, replacement, expected},
                     std::move(callback));
  }
  void check_and_submit(StoreRequest request, ReplyCallback callback) {
    fork_detector_.check_not_inherited("ConfigurationStore");
    submit_request(std::move(request), std::move(callback));
  }

  crpc::detail::ForkDetector fork_detector_;
};

/// Creates a store that a forked child does not destroy, because its thread and connections are the parent's.
template <class Store, class... Arguments>
std::shared_ptr<ConfigurationStore> make_store(Arguments&&... arguments) {
  return std::shared_ptr<Store>(new Store(std::forward<Arguments>(arguments)...),
                                [fork_detector = crpc::detail::ForkDetector()](const Store* store) {
                                  if (fork_detector.is_inherited())
                                    return crpc::detail::retain_inherited_object(store);
                                  delete store;
                                });
}

}  // namespace crpc::replication::detail
