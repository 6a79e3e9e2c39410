#include <crpc/crpc.h>
#include <crpc/replication/replica.h>
#include <crpc/replication/sharded_session.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <random>

#include "benchmarks.h"
#include "workload/process.h"

namespace api_bench {
namespace {

using namespace std::chrono_literals;
namespace replication = crpc::replication;

constexpr crpc::MethodId kBurstMethod = 1;
constexpr const char* kBurstService = "echo";
constexpr crpc::Duration kDeferralDuration = 100us;
/// Covers the few hundred bursts in which a client measures the loss rate.
constexpr crpc::Duration kBurstWarmupDuration = 500ms;

class EchoMachine : public replication::StateMachine {
  void apply_command(replication::Operation& command) override { command.set_result(command.get_input()); }
  void run_query(replication::Operation& /*query*/) const override {}
  void write_snapshot(replication::SnapshotWriter& /*writer*/) const override {}
  void read_snapshot(replication::SnapshotReader& /*reader*/) override {}
};

void respond_after_deferral(crpc::ServerCall call) {
  crpc::Endpoint::get_current()->schedule_task(
      kDeferralDuration, [deferred = std::make_shared<crpc::ServerCall>(std::move(call))] {
        deferred->respond(deferred->request());
      });
}

/// Echo servers or shards on 127.1.0.0/16, and a session to each.
class BurstTargets {
 public:
  BurstTargets(const Settings& settings, const crpc::ClusterKey& key, crpc::Endpoint& client)
      : settings_(settings), key_(key) {
    settings.handler_kind == HandlerKind::kReplicated ? start_shards(client) : start_servers(client);
  }
  BurstTargets(const BurstTargets&) = delete;
  BurstTargets& operator=(const BurstTargets&) = delete;
  ~BurstTargets() {
    replicas_.clear();
    std::error_code error;
    if (!store_directory_.empty()) std::filesystem::remove_all(store_directory_, error);
  }

  std::vector<crpc::Session> sessions;

 private:
  static std::string format_listen_address(std::size_t index) {
    return fmt::format("127.1.{}.{}:0", (index + 1) / 256, (index + 1) % 256);
  }
  crpc::ServerOptions make_server_options(const std::string& listen) const {
    return {.listen = listen,
            .credentials = key_,
            .worker_thread_count = 1,
            .tuning = {.mtu = kMtu},
            .faults = {.loss = settings_.loss, .seed = std::random_device{}()},
            .service_name = kBurstService};
  }

  void start_servers(crpc::Endpoint& client) {
    for (std::size_t index = 0; index < settings_.burst_server_count; ++index) {
      crpc::Server& server = servers_.emplace_back(make_server_options(format_listen_address(index)));
      if (settings_.handler_kind == HandlerKind::kDeferred) {
        server.register_method(kBurstMethod, respond_after_deferral);
      } else {
        server.register_method(
            kBurstMethod, [](crpc::ServerCall call) { call.respond(call.request()); },
            settings_.handler_kind == HandlerKind::kWorker ? crpc::Dispatch::kWorkerPool
                                                           : crpc::Dispatch::kInline);
      }
      server.start();
      sessions.push_back(client.open_session(server.get_local_address(), {.service_name = kBurstService}));
    }
  }

  void start_shards(crpc::Endpoint& client) {
    std::string directory = std::filesystem::temp_directory_path() / "crpc-burst-loop-XXXXXX";
    if (mkdtemp(directory.data()) == nullptr) throw fmt::system_error(errno, "mkdtemp {}", directory);
    store_directory_ = directory;
    const auto store = replication::open_store("file:" + directory);
    std::vector<replication::ShardAddresses> shards(settings_.burst_server_count);
    std::size_t index = 0;
    for (replication::ShardAddresses& shard : shards) {
      for (crpc::Address& address : shard) {
        address = crpc::Endpoint({.listen = format_listen_address(index++),
                                  .credentials = key_,
                                  .service_name = kBurstService})
                      .get_local_address();
      }
    }
    replication::create_cluster(*store, kBurstService, shards);
    for (const replication::ShardAddresses& shard : shards) {
      for (const crpc::Address& address : shard) {
        replication::Replica& replica = replicas_.emplace_back(
            machines_.emplace_back(),
            replication::ReplicaOptions{.server = make_server_options(address.to_string()), .store = store});
        replica.register_command(kBurstMethod);
        replica.start();
      }
    }
    const replication::ShardedSession service(client, crpc::ServerName({shards[0].begin(), shards[0].end()}),
                                              kBurstService,
                                              {.shard_count = static_cast<std::uint32_t>(shards.size())});
    for (std::uint32_t shard_index = 0; shard_index < service.get_shard_count(); ++shard_index)
      sessions.push_back(service.get_shard(shard_index));
  }

  const Settings& settings_;
  const crpc::ClusterKey& key_;
  std::string store_directory_;
  std::deque<crpc::Server> servers_;
  std::deque<EchoMachine> machines_;
  std::deque<replication::Replica> replicas_;
};

}  // namespace

bool run_burst_loop_benchmark(const Settings& settings) {
  ledger::raise_file_limit();
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  std::string random_bytes(4096 + settings.max_request_bytes, 0);
  std::minstd_rand random(std::random_device{}());
  std::generate(random_bytes.begin(), random_bytes.end(), random);
  crpc::Endpoint client(
      {.credentials = key,
       .tuning = {.mtu = kMtu},
       .faults = {.loss = settings.loss, .delay = settings.path_delay, .seed = std::random_device{}()}});
  // The servers' threads inherit their CPUs, and the first CPU is left to the client.
  ledger::set_thread_affinity(settings.select_cpus(1, std::max<std::size_t>(settings.cpus.size() - 1, 1)));
  const BurstTargets targets(settings, key, client);
  ledger::pin_thread(settings.cpus, 0);

  std::uint64_t error_count = 0;
  bool has_wrong_echo = false;
  const auto run_bursts = [&](crpc::Duration duration, crpc::Duration timeout) {
    crpc::LatencyHistogram latency;
    const crpc::TimePoint end_time = get_time() + duration;
    do {
      const crpc::TimePoint start_time = get_time();
      std::size_t pending_count = 0;
      for (; pending_count < settings.burst_call_count; ++pending_count) {
        const auto request =
            std::string_view(random_bytes).substr(random() % 4096, settings.max_request_bytes);
        targets.sessions[pending_count % targets.sessions.size()].call(
            kBurstMethod, crpc::as_bytes(request), {.timeout = timeout, .wait_for_ready = true},
            [&, request](const crpc::CallResult& result) {
              --pending_count;
              error_count += result.is_ok() ? 0 : 1;
              has_wrong_echo |= result.is_ok() && crpc::as_text(result.response()) != request;
            });
      }
      while (pending_count > 0) client.poll();
      latency.record_duration(get_time() - start_time);
    } while (get_time() < end_time);
    return latency;
  };
  run_bursts(0s, 10s);  // Waits until every shard has a primary.
  run_bursts(kBurstWarmupDuration, settings.timeout);
  const std::uint64_t initial_resent_count = client.get_statistics().retransmissions;
  const crpc::TimePoint start_time = get_time();
  const crpc::LatencyHistogram latency = run_bursts(settings.duration, settings.timeout);
  if (has_wrong_echo) throw crpc::Error("a response differs from its request");
  const auto call_count = static_cast<double>(latency.get_count() * settings.burst_call_count);
  fmt::print(
      "calls_per_second={:.0f} errors={} p50_us={:.0f} p99_us={:.0f} retransmit_fraction={:.3f}\n",
      call_count / to_seconds(get_time() - start_time), error_count,
      to_microseconds(latency.get_quantile(0.5)), to_microseconds(latency.get_quantile(0.99)),
      static_cast<double>(client.get_statistics().retransmissions - initial_resent_count) / call_count);
  return error_count == 0;
}

}  // namespace api_bench
