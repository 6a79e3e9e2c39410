#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "crpc/replication/replica.h"
#include "crpc/replication/sharded_session.h"
#include "crpc/testing.h"
#include "simulation/replication/history_checker.h"

namespace crpc::replication::test {

/// Prepare makes a compact command or query of each call, and Respond pads the result.
inline constexpr MethodId kCompactBankMethod = 1;
/// The whole request is the command, and the padded result is the response.
inline constexpr MethodId kWholeBankMethod = 2;
/// The same without Prepare, and only for commands, so that the client claims each success as a commit.
inline constexpr MethodId kCommandBankMethod = 3;

/// Padding follows it. The response is a BankResult and `response_padding_bytes` of padding.
struct BankRequest {
  BankOperation operation;
  std::uint64_t response_padding_bytes = 0;
  /// The length of the value of the call's one metadata entry, or zero without one.
  std::uint64_t metadata_value_bytes = 0;
};

Buffer encode_bank_request(const BankRequest& request, std::size_t padding_bytes = 0);
/// Returns nothing unless `response` is an intact answer to `request`.
std::optional<BankResult> decode_bank_response(const BankRequest& request, ByteView response);

class BankStateMachine final : public StateMachine {
 public:
  /// `on_command` runs after each command, with all commands so far.
  explicit BankStateMachine(std::function<void(const std::vector<BankOperation>&)> on_command = {})
      : on_command_(std::move(on_command)) {}

  static void register_methods(Replica& replica);

  const std::vector<BankOperation>& get_commands() const { return model_.get_commands(); }

  void apply_command(Operation& command) override;
  void run_query(Operation& query) const override;
  void write_snapshot(SnapshotWriter& writer) const override;
  void read_snapshot(SnapshotReader& reader) override;

 private:
  std::function<void(const std::vector<BankOperation>&)> on_command_;
  BankModel model_;
};

struct WorkloadOptions {
  std::uint64_t seed = 1;
  std::size_t client_count = 3;
  std::size_t sessions_per_client = 2;
  /// Each client submits bursts of 1 to `max_burst_size` calls, at exponentially distributed intervals.
  Duration mean_burst_interval = std::chrono::milliseconds(4);
  std::size_t max_burst_size = 4;
  Duration timeout = std::chrono::seconds(1);
  /// Shares of the calls. A short timeout, and the delay of a cancellation, is 10 us to 100 ms.
  double query_share = 0.3;
  double short_timeout_share = 0;
  double cancelled_share = 0;
  double resolution_share = 1;
  /// These calls have up to `max_large_bytes` of padding in the request, the response or both.
  double large_share = 0;
  std::size_t max_large_bytes = 100'000;
  SessionOptions session{};
  crpc::testing::NodeOptions node{};
};

/// Client nodes that call a bank service through sharded sessions, and the record of their calls. They may be
/// paused, partitioned and restarted.
class BankWorkload {
 public:
  /// Adds the nodes, which start at once. The workload may be destroyed before `simulation`.
  BankWorkload(crpc::testing::Simulation& simulation, const ServerName& seeds, const std::string& service,
               std::uint32_t shard_count, const WorkloadOptions& options = {});

  const std::vector<crpc::testing::Node*>& get_clients() const { return clients_; }
  const std::vector<CallRecord>& get_calls() const;
  /// No further call is submitted.
  void stop_submitting();
  /// True if every call has completed, and has its resolution if it awaits one.
  bool is_settled() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
  std::vector<crpc::testing::Node*> clients_;
};

}  // namespace crpc::replication::test
