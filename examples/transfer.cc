// Moves money between two shards, a debit and then a credit, while replies are lost and servers restart.
//
// crpc runs a call at most once, but a retry is a new call. What a retry may do depends on the outcome:
//   kExecuted     Use the response.
//   kNotExecuted  Retry freely.
//   kUnknown      Wait for the resolution, which gives one of the two above. If the server has restarted,
//                 the outcome stays unknown, and only an idempotency key in its storage makes a retry safe.
//
// The example runs on crpc::testing, so that each fault happens at an exact point.

#include <cstring>
#include <iostream>
#include <map>
#include <memory>
#include <optional>

#include "crpc/testing.h"

namespace {

using namespace std::chrono_literals;

constexpr crpc::MethodId kApplyLeg = 1;

struct Leg {
  std::uint64_t idempotency_key;
  std::int64_t delta;
};

/// Represents a shard's database, which outlives the server process. A real one commits the balance and
/// the idempotency key in one transaction.
struct Storage {
  std::int64_t balance = 100;
  std::map<std::uint64_t, bool> outcomes;
  int deduplicated_count = 0;

  bool apply_leg(const Leg& leg) {
    const auto [entry, is_new] = outcomes.emplace(leg.idempotency_key, balance + leg.delta >= 0);
    if (!is_new) ++deduplicated_count;
    if (is_new && entry->second) balance += leg.delta;
    return entry->second;
  }
};

struct Shard {
  Shard(crpc::testing::Simulation& simulation, crpc::testing::Node& client)
      : node(simulation.add_server([this](crpc::Endpoint& endpoint) {
          endpoint.register_method(kApplyLeg, [this](crpc::ServerCall call) { handle_leg(call); });
        })),
        session(client.open_session(node)) {}

  void handle_leg(crpc::ServerCall& call) {
    Leg leg{};
    if (call.request().size() != sizeof leg) return call.fail("the request must have 16 bytes");
    std::memcpy(&leg, call.request().data(), sizeof leg);
    const bool is_applied = storage.apply_leg(leg);
    if (fault_before_reply) std::exchange(fault_before_reply, {})();
    call.respond(crpc::as_bytes(is_applied ? "applied" : "insufficient funds"));
  }

  Storage storage;
  std::function<void()> fault_before_reply;
  crpc::testing::Node& node;
  crpc::Session session;
};

/// Returns the call's completion or, if that has an unknown outcome, its resolution.
crpc::CallResult call_and_resolve(crpc::testing::Simulation& simulation, const crpc::Session& session,
                                  const Leg& leg) {
  const auto resolution = std::make_shared<std::optional<crpc::CallResult>>();
  crpc::CallResult result = session.call_blocking(
      kApplyLeg, std::as_bytes(std::span(&leg, 1)),
      {.timeout = 20ms,
       .on_resolution = [resolution](const crpc::CallResult& resolved) { *resolution = resolved; }});
  if (result.execution != crpc::Execution::kUnknown) return result;

  // With a crpc::Client, wait on a std::promise that on_resolution fulfils.
  if (!simulation.run_until([&] { return resolution->has_value(); }, 60s))
    throw crpc::Error("no resolution after 60 s");
  std::cout << "  " << to_string(result.status) << ", resolved as " << to_string((*resolution)->execution)
            << "\n";
  return **resolution;
}

/// Applies `leg` exactly once. Returns false if the funds are insufficient.
bool apply_leg(crpc::testing::Simulation& simulation, const Shard& shard, const Leg& leg) {
  while (true) {
    const crpc::CallResult result = call_and_resolve(simulation, shard.session, leg);
    if (result.is_ok()) return crpc::as_text(result.response()) == "applied";
    if (result.execution == crpc::Execution::kExecuted) throw crpc::Error(result.get_error_message());
    std::cout << "  retrying with idempotency key " << leg.idempotency_key << "\n";
    simulation.run_for(10ms);
  }
}

/// A real coordinator stores the transfer first and calls this again after its own restart, which the
/// idempotency keys make safe.
void transfer_funds(crpc::testing::Simulation& simulation, std::uint64_t transfer_id, const Shard& source,
                    const Shard& destination, std::int64_t amount) {
  const bool is_debited = apply_leg(simulation, source, {2 * transfer_id, -amount});
  if (is_debited) apply_leg(simulation, destination, {2 * transfer_id + 1, amount});
  std::cout << (is_debited ? "  transferred " : "  declined ") << amount << "; the balances are "
            << source.storage.balance << " and " << destination.storage.balance << "\n";
}

}  // namespace

int main() {
  crpc::testing::Simulation simulation;
  crpc::testing::Node& client = simulation.add_client();
  Shard source(simulation, client);
  Shard destination(simulation, client);
  const auto partition_briefly = [&](const crpc::testing::Node& sender, const crpc::testing::Node& receiver) {
    simulation.partition_one_way(sender, receiver);
    simulation.schedule_task(50ms, [&] { simulation.heal_partitions(); });
  };

  std::cout << "No fault:\n";
  transfer_funds(simulation, 1, source, destination, 10);

  std::cout << "The debit's request is lost until after the timeout:\n";
  partition_briefly(client, source.node);
  transfer_funds(simulation, 2, source, destination, 10);

  std::cout << "The debit's reply is lost until after the timeout:\n";
  source.fault_before_reply = [&] { partition_briefly(source.node, client); };
  transfer_funds(simulation, 3, source, destination, 10);

  std::cout << "The destination restarts between the credit and its reply:\n";
  destination.fault_before_reply = [&] { destination.node.restart(); };
  transfer_funds(simulation, 4, source, destination, 10);

  std::cout << "The funds are insufficient:\n";
  transfer_funds(simulation, 5, source, destination, 1000);

  // Only the restart needed its idempotency key.
  const bool is_correct = source.storage.balance == 60 && destination.storage.balance == 140 &&
                          source.storage.deduplicated_count == 0 &&
                          destination.storage.deduplicated_count == 1;
  return is_correct ? 0 : 1;
}
