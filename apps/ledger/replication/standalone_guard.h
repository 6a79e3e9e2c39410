#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>
#include <mutex>

#include "crpc/endpoint.h"
#include "replication/protocol.h"

namespace ledger {

/// Keeps a server without replication from serving a new ledger at the address of a pair's member, as after a
/// restart without --replicate-to. The other member polls that address. Thread-safe. Must outlive the
/// endpoints.
class StandaloneGuard {
 public:
  enum class State : std::uint8_t { kStarting, kServing, kRefusing };

  /// How long a server waits for such a poll before it serves. A replica repeats its HELLO within 48 ms.
  static constexpr crpc::Duration kStartDelay = std::chrono::milliseconds(200);
  /// A server that has served may hold the only copy of its own ledger, so it resumes this long after a poll.
  static constexpr crpc::Duration kResumeDelay = std::chrono::seconds(10);
  static constexpr const char* kRefusal =
      "a replica that holds a ledger has this address as its peer, or a caller expected a service name here; "
      "restart this server with --replicate-to, --backup-of or --service";

  explicit StandaloneGuard(std::function<void(std::string_view message)> log, bool has_service_name = false)
      : log_(std::move(log)), has_service_name_(has_service_name) {}

  void register_methods(crpc::Endpoint& endpoint) {
    const auto answer_poll = [this, &endpoint](crpc::ServerCall call) {
      // A replica gets data only from its peer's address, so an empty one may just have a wrong flag.
      // The first release's poll does not tell, so it counts only while this server has nothing to lose.
      const bool has_data = call.request().size() == sizeof(ReplicaStatus)
                                ? load_value<ReplicaStatus>(call.request()).data_state != DataState::kEmpty
                                : get_state() == State::kStarting;
      if (has_data) start_refusing(endpoint, /*is_from_replica=*/true);
      call.respond(crpc::ByteView());
    };
    endpoint.register_method(kStatusMethod, answer_poll);
    // The sender of this poll expects another name. A server that states its own is no replacement.
    if (!has_service_name_) endpoint.register_method(kUnnamedStatusMethod, answer_poll);
  }

  /// Run it on each endpoint before start_serving. The poll of a named replica of the first release ends in
  /// the handshake. So does the call of any named client, and this refusal therefore ends with those
  /// handshakes. `previous_counts` has the counts of the last checks, the latest first.
  void check_handshakes(crpc::Endpoint& endpoint, std::array<std::uint64_t, 8> previous_counts = {}) {
    const std::uint64_t count = endpoint.get_statistics().wrong_service_handshakes;
    if (has_service_name_ || count == 0) return;
    // Those checks span three polls that each take kPeerTimeout. One call must not stop a server that serves.
    if (get_state() == State::kServing ? count - previous_counts.back() >= 3
                                       : count > previous_counts.front())
      start_refusing(endpoint, /*is_from_replica=*/false);
    std::shift_right(previous_counts.begin(), previous_counts.end(), 1);
    previous_counts.front() = count;
    endpoint.schedule_task(
        kStartDelay, [this, &endpoint, previous_counts] { check_handshakes(endpoint, previous_counts); });
  }
  /// Does nothing after a poll by a replica with data.
  void start_serving() {
    State expected = State::kStarting;
    state_.compare_exchange_strong(expected, State::kServing);
  }
  State get_state() const { return state_.load(std::memory_order_relaxed); }

 private:
  void start_refusing(crpc::Endpoint& endpoint, bool is_from_replica) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t poll_count = ++poll_count_;
    const State previous_state = state_.exchange(State::kRefusing);
    if (previous_state != State::kRefusing) log_(fmt::format("refusing calls: {}", kRefusal));
    if (previous_state == State::kServing) has_served_ = true;
    if (is_from_replica && !has_served_) is_refusal_final_ = true;
    if (is_refusal_final_) return;
    endpoint.schedule_task(kResumeDelay, [this, poll_count] {
      const std::lock_guard resume_lock(mutex_);
      if (poll_count == poll_count_) state_ = State::kServing;
    });
  }

  std::function<void(std::string_view message)> log_;
  bool has_service_name_;
  std::atomic<State> state_{State::kStarting};
  std::mutex mutex_;
  bool has_served_ = false;
  bool is_refusal_final_ = false;
  std::uint64_t poll_count_ = 0;
};

}  // namespace ledger
