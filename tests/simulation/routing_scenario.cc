// Two shards, each with a primary and a standby, whose processes exchange addresses and roles under faults.

#include <algorithm>
#include <array>
#include <set>

#include "crpc/retry.h"
#include "simulation/random.h"
#include "simulation/routing_history.h"

namespace crpc::simulation {
namespace {

using namespace std::chrono_literals;

constexpr MethodId kUpdateMethod = 1;
constexpr std::size_t kShardCount = 2;
constexpr Duration kResolutionTimeout = 300ms;
/// Two lookups of a connected client: the first may have started before the last change.
constexpr Duration kSettlingDuration = 35s;

class RoutingScenario {
 public:
  RoutingScenario(std::uint64_t seed, std::FILE* trace_file)
      : has_balanced_sessions_(seed % 3 == 0),
        random_(seed),
        simulation_({.seed = random_.draw_bits()}),
        history_(simulation_, trace_file) {}

  SeedResult run_scenario() {
    start_nodes();
    open_sessions();
    require_calls_to_succeed();
    const double fault_probability = random_.draw_value({0.03, 0.1, 0.3});
    for (std::size_t count = random_.draw_log_uniform(30, 300); count > 0; --count) {
      random_.draw_event(fault_probability) ? inject_fault() : submit_calls(random_.draw_element(sessions_));
      if (random_.draw_event(0.7)) simulation_.run_for(random_.draw_duration(latency_ / 2, 200ms));
    }
    end_faults();
    require_calls_to_succeed();
    for (testing::Node* client : clients_) client->crash();
    history_.check_calls_finished();
    return std::move(history_.result);
  }

 private:
  struct Replica {
    testing::Node* node = nullptr;
    std::size_t shard = 0;
    bool is_primary = false;
  };

  struct SessionEntry {
    Session session;
    std::size_t shard = 0;
    bool is_retrying = false;
  };

  static std::string get_service_name(std::size_t shard) { return fmt::format("shard/{}", shard); }
  static std::string get_host_name(std::size_t shard) { return fmt::format("shard{}.test:7400", shard); }
  void count_event(std::string_view category, std::string_view name) {
    ++history_.result.counts[{category, name}];
  }

  Replica& find_peer(const Replica& replica) {
    return *std::find_if(replicas_.begin(), replicas_.end(), [&](const Replica& other) {
      return other.shard == replica.shard && &other != &replica;
    });
  }

  testing::NodeOptions make_node_options(const std::string& label) {
    return {.log = [this, label](LogLevel, std::string_view text) {
      history_.write_trace("{}: {}", label, text);
    }};
  }

  void start_nodes() {
    simulation_.set_default_link({.latency = latency_});
    simulation_.set_send_filter([this](const testing::Datagram& datagram) {
      const bool is_dropped =
          dropped_ports_.contains(datagram.source) || dropped_ports_.contains(datagram.destination);
      return is_dropped ? testing::Verdict::kDrop : testing::Verdict::kForward;
    });
    for (std::size_t index = 0; index < replicas_.size(); ++index) {
      Replica& replica = replicas_[index] = {nullptr, index / 2, index % 2 == 0};
      testing::NodeOptions options = make_node_options("server");
      options.thread_count = random_.draw_uniform(1, 2);
      options.service_name = get_service_name(replica.shard);
      const auto start_endpoint = [this, &replica](Endpoint& endpoint) {
        endpoint.register_method(kUpdateMethod, [this, &replica, &endpoint](ServerCall call) {
          handle_call(replica, endpoint, std::move(call));
        });
      };
      replica.node = &simulation_.add_server(start_endpoint, options);
    }
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      mutable_names_.emplace_back(list_addresses(shard));
      publish_addresses(shard);
    }
    for (std::size_t index = 0; index < clients_.size(); ++index)
      clients_[index] = &simulation_.add_client(make_node_options(fmt::format("client {}", index)));
  }

  void handle_call(const Replica& replica, Endpoint& endpoint, ServerCall call) {
    if (!replica.is_primary) {
      count_event("action", "redirect");
      return call.redirect(find_peer(replica).node->get_address());
    }
    history_.record_execution(std::stoul(std::string(as_text(call.request()))), replica.shard);
    if (random_.draw_event(0.8)) return call.respond(call.request());
    endpoint.schedule_task(random_.draw_duration(latency_, 500ms),
                           [deferred = std::make_shared<ServerCall>(std::move(call))] {
                             deferred->respond(deferred->share_request());
                           });
  }

  void open_sessions() {
    for (testing::Node* client : clients_) {
      for (std::size_t index = 0; index < 2 * kShardCount; ++index) {
        const std::size_t shard = index % kShardCount;
        SessionOptions options{.slot_count = random_.draw_value<std::uint32_t>({1, 4, 32})};
        options.service_name = get_service_name(shard);
        const bool has_host_name = random_.draw_event(0.5);
        const bool is_retrying = random_.draw_event(0.6);
        // Without retries, a balanced session keeps calling the standby, which redirects.
        const bool is_balanced = is_retrying && has_balanced_sessions_ && client == clients_.front();
        if (is_balanced) {
          options.balancing_policy = BalancingPolicy::kFewestOutstanding;
          count_event("action", "balanced_session");
        }
        history_.write_trace("session {}: shard={} host_name={} retrying={} balanced={} slots={}",
                             sessions_.size(), shard, has_host_name, is_retrying, is_balanced,
                             options.slot_count);
        Session session = client->get_endpoint().open_session(
            has_host_name ? simulation_.resolve_name(get_host_name(shard)) : mutable_names_[shard], options);
        if (is_retrying) session = make_retrying_session(session, {.resolution_timeout = kResolutionTimeout});
        sessions_.push_back({session, shard, is_retrying});
      }
    }
  }

  CallId submit_call(const SessionEntry& entry, Duration timeout,
                     std::function<void(const CallResult&)> observer) {
    // Without on_resolution, the calls of a retrying session share their extras.
    const bool awaits_resolution = !entry.is_retrying || ++retrying_call_count_ % 2 == 0;
    const std::size_t index = history_.add_call(
        entry.shard, simulation_.get_time() + timeout + (entry.is_retrying ? kResolutionTimeout : 0ns),
        awaits_resolution);
    history_.write_trace("call {} on session {}", index, &entry - sessions_.data());
    CallOptions options{.timeout = timeout};
    if (awaits_resolution) {
      options.on_resolution = [this, index](const CallResult& result) {
        history_.record_resolution(index, result);
      };
    }
    return entry.session.call(kUpdateMethod, as_bytes(std::to_string(index)), options,
                              [this, index, observer = std::move(observer)](const CallResult& result) {
                                history_.record_completion(index, result);
                                if (observer) observer(result);
                              });
  }

  void submit_calls(const SessionEntry& entry) {
    for (std::size_t count = random_.draw_log_uniform(1, 40); count > 0; --count) {
      const CallId id = submit_call(entry, random_.draw_duration(latency_, 5s), {});
      if (random_.draw_event(0.05)) {
        simulation_.schedule_task(random_.draw_duration(latency_, 20 * latency_),
                                  [&entry, id] { entry.session.cancel(id); });
      }
    }
  }

  // The first call may be what discovers that its connection was lost during the faults.
  void require_calls_to_succeed() {
    for (const SessionEntry& entry : sessions_) {
      std::optional<CallResult> last_result;
      for (int count = 0; count < 2 && !(last_result && last_result->is_ok()); ++count) {
        const auto result = std::make_shared<std::optional<CallResult>>();
        submit_call(entry, 5s, [result](const CallResult& completion) { *result = completion; });
        if (simulation_.run_until([&] { return result->has_value(); })) last_result = *result;
      }
      history_.require(last_result && last_result->is_ok(), "liveness", "session {} fails without faults: {}",
                       &entry - sessions_.data(),
                       last_result ? last_result->get_error_message() : "no completion");
    }
  }

  /// The primary comes first.
  std::vector<Address> list_addresses(std::size_t shard) const {
    std::vector<Address> addresses;
    for (const Replica& replica : replicas_) {
      if (replica.shard == shard)
        addresses.insert(replica.is_primary ? addresses.begin() : addresses.end(),
                         replica.node->get_address());
    }
    return addresses;
  }

  void publish_addresses(std::size_t shard) {
    std::vector<Address> addresses = list_addresses(shard);
    history_.write_trace("shard {} is published at {}", shard, addresses.front().to_string());
    simulation_.set_dns_record(get_host_name(shard), {addresses.front()});
    if (random_.draw_event(0.5)) addresses.pop_back();
    mutable_names_[shard].set_addresses(addresses);
  }

  void publish_change(std::size_t shard) {
    if (random_.draw_event(0.3)) return publish_addresses(shard);
    count_event("fault", "stale_dns");
    schedule_recovery([this, shard] { publish_addresses(shard); });
  }

  void schedule_recovery(std::function<void()> recovery) {
    simulation_.schedule_task(random_.draw_duration(latency_, 3s), std::move(recovery));
  }

  void restart_replica(const Replica& replica) {
    replica.node->crash();
    replica.node->set_service_name(get_service_name(replica.shard));
    schedule_recovery([node = replica.node] {
      if (!node->is_running()) node->start();
    });
  }

  void exchange_addresses(Replica& replica) {
    Replica& other = random_.draw_element(replicas_);
    std::swap(replica.shard, other.shard);
    std::swap(replica.is_primary, other.is_primary);
    for (const Replica* moved : {&replica, &other}) restart_replica(*moved);
    for (const Replica* moved : {&replica, &other}) publish_change(moved->shard);
  }

  /// Until the standby takes over, each replica redirects to the other.
  void promote_standby(Replica& replica) {
    Replica& standby = replica.is_primary ? find_peer(replica) : replica;
    find_peer(standby).is_primary = false;
    simulation_.run_for(random_.draw_duration(latency_ / 2, 20 * latency_));
    submit_calls(random_.draw_element(sessions_));
    simulation_.run_for(random_.draw_duration(latency_ / 2, 20 * latency_));
    standby.is_primary = true;
    publish_change(standby.shard);
  }

  void inject_fault() {
    Replica& replica = random_.draw_element(replicas_);
    testing::Node& server = *replica.node;
    testing::Node& client = *random_.draw_element(clients_);
    const auto select_fault = [&, index = random_.draw_index(10)](std::string_view name,
                                                                  std::size_t end_index) {
      if (index >= end_index) return false;
      count_event("fault", name);
      history_.write_trace("fault {} at {}", name, server.get_address().to_string());
      return true;
    };
    if (select_fault("exchanged_addresses", 2)) {
      exchange_addresses(replica);
    } else if (select_fault("promotion", 4)) {
      promote_standby(replica);
    } else if (select_fault("crash", 5)) {
      restart_replica(replica);
    } else if (select_fault("pause", 6)) {
      server.pause();
      schedule_recovery([&server] { server.resume(); });
    } else if (select_fault("partition", 7)) {
      random_.draw_event(0.5) ? simulation_.partition_one_way(server, client)
                              : simulation_.partition_one_way(client, server);
      schedule_recovery([this] { simulation_.heal_partitions(); });
    } else if (select_fault("loss", 8)) {
      simulation_.set_default_link(
          {.latency = latency_,
           .faults = {.loss = random_.draw_value({0.01, 0.3}), .duplicate = 0.05, .jitter = 3 * latency_}});
    } else if (select_fault("dropped_flow", 9)) {
      dropped_ports_.insert(client.get_address());
      schedule_recovery([this, &client] { dropped_ports_.erase(client.get_address()); });
    } else if (select_fault("resolver", 10)) {
      simulation_.set_dns_latency(random_.draw_duration(100us, 2s));
      if (random_.draw_event(0.3)) simulation_.set_dns_record(get_host_name(replica.shard), {});
    }
  }

  void end_faults() {
    simulation_.run_for(3s);  // Every recovery has run.
    history_.write_trace("faults end");
    simulation_.set_default_link({.latency = latency_});
    simulation_.set_dns_latency(1ms);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) publish_addresses(shard);
    simulation_.run_for(kSettlingDuration);
  }

  /// Not drawn from `random_`, which would change the scenario of every regression seed.
  const bool has_balanced_sessions_;
  Random random_;
  const Duration latency_ = random_.draw_duration(10us, 2ms);
  testing::Simulation simulation_;
  std::size_t retrying_call_count_ = 0;
  RoutingHistory history_;
  std::array<Replica, 2 * kShardCount> replicas_;
  std::array<testing::Node*, 2> clients_{};
  std::vector<MutableServerName> mutable_names_;
  std::vector<SessionEntry> sessions_;
  std::set<Address> dropped_ports_;
};

}  // namespace

SeedResult run_routing_seed(std::uint64_t seed, std::FILE* trace) {
  return RoutingScenario(seed, trace).run_scenario();
}

}  // namespace crpc::simulation
