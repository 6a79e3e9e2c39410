#pragma once

#include <functional>
#include <string>
#include <vector>

#include "crpc/replication/replica.h"

namespace crpc::replication::test {

/// A command. The input is appended to the list, and the result is the list's new size in decimal.
inline constexpr MethodId kAppendMethod = 1;
/// A query. The result is the list, joined by commas.
inline constexpr MethodId kListMethod = 2;

/// A list of texts.
class ListMachine final : public StateMachine {
 public:
  /// Runs before the default behaviour, which it replaces by returning true.
  using Hook = std::function<bool(Operation&)>;

  void apply_command(Operation& command) override {
    if (command_hook && command_hook(command)) return;
    items.emplace_back(as_text(command.get_input()));
    command.set_result(as_bytes(std::to_string(items.size())));
  }
  void run_query(Operation& query) const override {
    if (query_hook && query_hook(query)) return;
    query.set_result(as_bytes(join_items()));
  }
  void write_snapshot(SnapshotWriter& writer) const override {
    if (is_snapshot_broken) throw Error("broken write_snapshot");
    writer.write_message(std::uint64_t{items.size()});
    for (const std::string& item : items) writer.write_message(item);
  }
  void read_snapshot(SnapshotReader& reader) override {
    if (is_snapshot_broken) throw Error("broken read_snapshot");
    items.clear();
    for (auto count = reader.read_message<std::uint64_t>(); count > 0; --count)
      items.push_back(reader.read_message<std::string>());
  }
  void prefetch_operation(MethodId /*method*/, ByteView input) const override {
    ++prefetch_count;
    if (as_text(input) == "throw") throw Error("prefetch_operation cannot parse its input");
  }

  std::string join_items() const {
    std::string text;
    for (const std::string& item : items) text.append(text.empty() ? "" : ",").append(item);
    return text;
  }

  std::vector<std::string> items;
  Hook command_hook;
  Hook query_hook;
  bool is_snapshot_broken = false;
  mutable std::size_t prefetch_count = 0;
};

/// The application of one replica. It is not started.
struct ListReplica {
  explicit ListReplica(const ReplicaOptions& options) : replica(machine, options) {
    replica.register_command(kAppendMethod);
    replica.register_query(kListMethod);
  }

  ListMachine machine;
  Replica replica;
};

}  // namespace crpc::replication::test
