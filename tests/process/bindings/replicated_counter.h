#pragma once

#include <string>

#include "crpc/replication/replica.h"

namespace test_service {

/// Adds one to the counter, and responds with "SHARD_INDEX COUNT".
inline constexpr crpc::MethodId kIncrement = 1;
/// Responds with "primary" on the replica that serves, through any session.
inline constexpr crpc::MethodId kGetRole = 2;
inline constexpr const char* kCounterService = "counter";

/// One started replica of a counter.
class ReplicatedCounter final : public crpc::replication::StateMachine {
 public:
  ReplicatedCounter(const std::string& address, const crpc::Credentials& credentials,
                    const std::string& store_location)
      : replica_(*this,
                 {.server = {.listen = address, .credentials = credentials, .service_name = kCounterService},
                  .store = crpc::replication::open_store(store_location)}) {
    replica_.register_command(kIncrement);
    replica_.get_server().register_method(kGetRole, [this](crpc::ServerCall call) {
      call.respond(crpc::as_bytes(replica_.get_status().is_serving ? "primary" : "other"));
    });
    replica_.start();
  }

  crpc::replication::Replica& get_replica() { return replica_; }

  void apply_command(crpc::replication::Operation& command) override {
    const std::string result = std::to_string(replica_.get_shard_index()) + " " + std::to_string(++count_);
    command.set_result(crpc::as_bytes(result));
  }
  void run_query(crpc::replication::Operation& /*query*/) const override {}
  void write_snapshot(crpc::replication::SnapshotWriter& writer) const override {
    writer.write_message(count_);
  }
  void read_snapshot(crpc::replication::SnapshotReader& reader) override {
    count_ = reader.read_message<std::uint64_t>();
  }

 private:
  std::uint64_t count_ = 0;
  crpc::replication::Replica replica_;
};

}  // namespace test_service
