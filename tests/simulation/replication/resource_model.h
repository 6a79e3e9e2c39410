#pragma once

#include <stdexcept>
#include <vector>

#include "crpc/replication/state_machine.h"
#include "crpc/testing.h"

namespace crpc::replication::test {

/// What a state machine costs on one machine.
struct ResourceModel {
  /// The node and the thread that `operation_time` keeps busy. Without a node, operations take no time.
  crpc::testing::Node* node = nullptr;
  std::size_t log_thread_index = 0;
  Duration operation_time{};
  /// Bytes that each snapshot has beside the state.
  std::uint64_t snapshot_padding_bytes = 0;
  /// write_snapshot throws after the padding.
  bool is_snapshot_broken = false;
};

/// Forwards to another state machine, at the costs of a ResourceModel. Both outlive it.
class ResourceStateMachine final : public StateMachine {
 public:
  ResourceStateMachine(StateMachine& state_machine, const ResourceModel& model)
      : state_machine_(state_machine), model_(model) {}

  void apply_command(Operation& command) override {
    consume_operation_time();
    state_machine_.apply_command(command);
  }
  void run_query(Operation& query) const override {
    consume_operation_time();
    state_machine_.run_query(query);
  }
  void write_snapshot(SnapshotWriter& writer) const override {
    writer.write_message(model_.snapshot_padding_bytes);
    writer.write_bytes(std::vector<std::byte>(model_.snapshot_padding_bytes));
    if (model_.is_snapshot_broken) throw std::runtime_error("is_snapshot_broken is set");
    state_machine_.write_snapshot(writer);
  }
  void read_snapshot(SnapshotReader& reader) override {
    std::vector<std::byte> padding(reader.read_message<std::uint64_t>());
    reader.read_bytes(padding);
    state_machine_.read_snapshot(reader);
  }

 private:
  void consume_operation_time() const {
    if (model_.node != nullptr) model_.node->consume_cpu_time(model_.operation_time, model_.log_thread_index);
  }

  StateMachine& state_machine_;
  const ResourceModel& model_;
};

}  // namespace crpc::replication::test
