#include "simulation/control/simulator/run_scenario.h"

#include <algorithm>
#include <deque>

#include "crpc/sleep.h"
#include "crpc/when_all.h"
#include "simulation/control/simulator/loss_based_flow.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;

class ScenarioRun {
 public:
  ScenarioRun(const Scenario& scenario, const Tracer& tracer) : scenario_(scenario), tracer_(tracer) {
    record_.calls.resize(scenario.groups.size());
    if (scenario.tcp_flow_count > 0)
      simulation_.schedule_task(scenario.tcp_start_time, [this] { start_tcp_flows(); });
    for (std::size_t index = 0; index < scenario.groups.size(); ++index)
      add_group(scenario.groups[index], record_.calls[index]);
    set_links(0s);
    if (scenario.stalls) schedule_stall(*scenario.stalls);
    if (scenario.incident) {
      const Incident& incident = *scenario.incident;
      simulation_.schedule_task(incident.start_time, [this, &incident] { set_incident(incident, true); });
      simulation_.schedule_task(incident.get_end_time(),
                                [this, &incident] { set_incident(incident, false); });
    }
    if (tracer.callback) schedule_trace();
  }

  ScenarioRecord run_to_end() {
    simulation_.run_for(scenario_.warmup);
    measure_interval();
    finish_measured_calls();
    return std::move(record_);
  }

 private:
  struct Peer {
    Node* node = nullptr;
    Duration rtt{};
  };

  void start_tcp_flows() {
    for (int index = 0; index < scenario_.tcp_flow_count; ++index)
      tcp_flows_.emplace_back(simulation_, hub_, scenario_.rtt, scenario_.link.faults.loss, workload_.random);
  }

  void start_stream(CallStream& stream, Endpoint& client, const CallGroup& group) {
    const double call_rate = group.call_rate / group.peer_count / group.sessions_per_peer;
    if (group.call_rate == 0) {
      stream.start_closed_loop(group.depth);
    } else if (group.burst_size > 1) {
      stream.start_bursts(client, group.burst_size, from_seconds(group.burst_size / call_rate));
    } else {
      stream.start_open_loop(client, call_rate, workload_.random);
    }
    if (group.stop_time != Duration::max())
      client.schedule_task(group.stop_time - get_elapsed_time(), [&stream] { stream.stop_calls(); });
  }

  void add_group(const CallGroup& group, std::vector<CallRecord>& calls) {
    for (int index = 0; index < group.peer_count; ++index) {
      const int peer_index = group.first_peer + index;
      const double rtt_factor = 1 + (group.rtt_ratio - 1) * index / std::max(1, group.peer_count - 1);
      Node& peer = get_or_add_peer(static_cast<std::size_t>(peer_index), rtt_factor);
      Node& client_node = scenario_.is_fan_out ? hub_ : peer;
      const auto thread_index =
          static_cast<std::size_t>(scenario_.is_fan_out ? peer_index % scenario_.hub_thread_count : 0);
      Endpoint& client = client_node.get_endpoint(thread_index);
      if (traced_client_ == nullptr) traced_client_ = &client;
      const Address server_address = (scenario_.is_fan_out ? peer : hub_).get_address();
      SessionOptions session_options = group.session;
      session_options.service_name = ServiceName::make_unnamed();
      for (int session_index = 0; session_index < group.sessions_per_peer; ++session_index) {
        CallStream& stream =
            workload_.add_stream(client.open_session(server_address, session_options), group.shape);
        stream.result_observer = [this, &calls, &client, &client_node, thread_index, index](
                                     TimePoint arrival_time, const CallResult& result) {
          calls.push_back({arrival_time - start_time_, client.get_time() - start_time_,
                           static_cast<std::uint16_t>(index), result.status, result.execution});
          if (result.is_ok()) client_node.consume_cpu_time(scenario_.callback_time, thread_index);
        };
        if (group.has_transfers() && group.call_rate == 0)
          transfer_streams_.emplace_back(&stream, group.depth);
        client.schedule_task(group.start_time + group.start_spread * index / group.peer_count,
                             [this, &stream, &client, &group] { start_stream(stream, client, group); });
      }
    }
  }

  Node& add_node(bool is_server, const NodeOptions& options) {
    if (!is_server) return simulation_.add_client(options);
    if (scenario_.backend.kind == HandlerKind::kWorker) return add_worker_server(options);
    // The first start precedes the return of add_server, but no handler does.
    Node*& node = servers_.emplace_back();
    const auto register_methods = [this, &node, thread_count = options.thread_count,
                                   start_count = std::size_t{0}](Endpoint& endpoint) mutable {
      endpoint.register_method(kSizedMethod, [this, &node, &endpoint,
                                              thread_index = start_count++ % thread_count](ServerCall call) {
        node->consume_cpu_time(scenario_.handler_time, thread_index);
        if (scenario_.backend.kind == HandlerKind::kInline) return respond_with_requested_size(call);
        respond_after(endpoint, reserve_backend_time(), std::move(call));
      });
      endpoint.register_method(
          kHangingMethod, [&endpoint](ServerCall call) { respond_after(endpoint, 10s, std::move(call)); });
    };
    node = &simulation_.add_server(register_methods, options);
    return *node;
  }

  /// Returns the time until the backend answers a call that arrives now.
  Duration reserve_backend_time() {
    const Backend& backend = scenario_.backend;
    const TimePoint now = simulation_.get_time();
    backend_start_time_ = std::max(backend_start_time_ + backend.service_time / backend.concurrency, now);
    return backend_start_time_ - now + backend.service_time + backend.latency;
  }

  Node& add_worker_server(const NodeOptions& options) {
    const auto start_service = [service_time = scenario_.backend.service_time](Server& server,
                                                                               Client& client) {
      const auto handle_call =
          [service_time,
           session = client.open_session(server.get_local_address(), kUnnamedSession)](ServerCall call) {
            sync_wait(when_all(sleep_for(session, service_time)));
            respond_with_requested_size(call);
          };
      server.register_method(kSizedMethod, handle_call, Dispatch::kWorkerPool);
      return nullptr;
    };
    ServerOptions server_options;
    server_options.worker_thread_count = static_cast<std::size_t>(scenario_.backend.concurrency);
    server_options.service_name = ServiceName::make_unnamed();
    server_options.log = options.log;
    return simulation_.add_service(start_service, server_options, {}, options.hardware);
  }

  static NodeOptions make_node_options(int thread_count, const HardwareOptions& hardware) {
    return {.log = [](LogLevel, std::string_view) {},
            .thread_count = static_cast<std::size_t>(thread_count),
            .hardware = hardware};
  }

  Node& get_or_add_peer(std::size_t index, double rtt_factor) {
    if (index >= peers_.size()) peers_.resize(index + 1);
    Peer& peer = peers_[index];
    if (peer.node == nullptr) {
      peer = {&add_node(scenario_.is_fan_out, make_node_options(1, scenario_.peer_hardware)),
              from_seconds(to_seconds(scenario_.rtt) * rtt_factor)};
    }
    return *peer.node;
  }

  void set_links(Duration added_rtt) {
    LinkOptions link = scenario_.link;
    for (const Peer& peer : peers_) {
      if (peer.node == nullptr) continue;
      link.latency = (peer.rtt + added_rtt) / 2;
      simulation_.set_link(*peer.node, hub_, link);
      simulation_.set_link(hub_, *peer.node, link);
    }
  }

  /// Calls `visitor` for each `stride`-th peer from `first_index` on.
  void visit_peers(const std::function<void(Node&)>& visitor, std::size_t first_index = 0,
                   std::size_t stride = 1) {
    for (std::size_t index = first_index; index < peers_.size(); index += stride) {
      if (peers_[index].node != nullptr) visitor(*peers_[index].node);
    }
  }

  void set_incident(const Incident& incident, bool is_active) {
    const auto set_paused = [is_active](Node& node) { is_active ? node.pause() : node.resume(); };
    const auto set_crashed = [is_active](Node& node) { is_active ? node.crash() : node.start(); };
    switch (incident.kind) {
      case IncidentKind::kHubPause:
        return set_paused(hub_);
      case IncidentKind::kPeerPause:
        return visit_peers(set_paused);
      case IncidentKind::kPartition:
        if (!is_active) return simulation_.heal_partitions();
        return visit_peers([this](const Node& peer) { simulation_.partition_nodes(peer, hub_); });
      case IncidentKind::kRestart:
        return scenario_.is_fan_out ? visit_peers(set_crashed) : set_crashed(hub_);
      case IncidentKind::kLoadSpike:
        return;
      case IncidentKind::kLinkSlowdown:
        return hub_.set_ingress_rate(is_active ? incident.bits_per_second
                                               : scenario_.hub_hardware.ingress_bits_per_second);
      case IncidentKind::kLongerPath:
        return set_links(is_active ? incident.added_rtt : 0s);
    }
  }

  void schedule_stall(const Stalls& stalls) {
    const double gap = std::exponential_distribution<>()(stall_random_) * to_seconds(stalls.mean_interval);
    simulation_.schedule_task(stalls.duration + from_seconds(gap), [this, &stalls] {
      const std::size_t choice = stall_random_();
      const auto stall_thread = [&stalls](Node& node, std::size_t thread_index = 0) {
        if (node.is_running()) node.consume_cpu_time(stalls.duration, thread_index);
      };
      if (stalls.affects_hub) {
        stall_thread(hub_, choice % static_cast<std::size_t>(scenario_.hub_thread_count));
      } else {
        visit_peers(stall_thread, choice % 4, 4);
      }
      schedule_stall(stalls);
    });
  }

  void schedule_trace() {
    simulation_.schedule_task(tracer_.interval, [this] {
      tracer_.callback(get_elapsed_time(), record_, simulation_.get_statistics(), *traced_client_);
      schedule_trace();
    });
  }

  void measure_interval() {
    const auto count_drops = [&statistics = simulation_.get_statistics()] {
      return statistics.ingress_queue_drops + statistics.egress_queue_drops;
    };
    const auto count_tcp_bytes = [this] {
      std::uint64_t sum = 0;
      for (const LossBasedFlow& flow : tcp_flows_) sum += flow.get_delivered_bytes();
      return sum;
    };
    const std::uint64_t drops_before = count_drops();
    const std::uint64_t tcp_bytes_before = count_tcp_bytes();
    const bool is_egress = scenario_.hub_hardware.egress_bits_per_second > 0;
    simulation_.set_receive_observer([this, is_egress, ip = hub_.get_address().ip](const Datagram& datagram) {
      if ((is_egress ? datagram.source : datagram.destination).ip == ip) ++record_.passed_datagram_count;
    });
    simulation_.run_for(scenario_.duration);
    simulation_.set_receive_observer({});
    record_.dropped_datagram_count = count_drops() - drops_before;
    record_.tcp_bytes = count_tcp_bytes() - tcp_bytes_before;
  }

  /// Keeps the load running until the transfers that span the end of the interval have finished, so that
  /// their part within it counts.
  void finish_measured_calls() {
    for (const auto& [stream, depth] : transfer_streams_) stream->reset_results();
    const auto has_finished = [](const auto& entry) {
      return entry.first->ok_count + entry.first->failure_count >= entry.second;
    };
    for (int step = 0; step < 32 && !std::ranges::all_of(transfer_streams_, has_finished); ++step)
      simulation_.run_for(scenario_.duration / 64);
  }

  Duration get_elapsed_time() const { return simulation_.get_time() - start_time_; }

  const Scenario& scenario_;
  const Tracer& tracer_;
  ScenarioRecord record_;
  std::vector<Peer> peers_;
  std::deque<Node*> servers_;
  std::deque<LossBasedFlow> tcp_flows_;
  /// The closed loops of transfers, with their depths.
  std::vector<std::pair<CallStream*, std::uint32_t>> transfer_streams_;
  const Endpoint* traced_client_ = nullptr;
  /// When the backend starts to serve the latest deferred call.
  TimePoint backend_start_time_;
  /// Separate, so that a run and its reference have the same stalls.
  std::mt19937_64 stall_random_{~scenario_.seed};
  Workload workload_{
      {.seed = scenario_.seed, .isolated_endpoints = scenario_.backend.kind != HandlerKind::kWorker}};
  Simulation& simulation_ = workload_.simulation;
  const TimePoint start_time_ = simulation_.get_time();
  Node& hub_ =
      add_node(!scenario_.is_fan_out, make_node_options(scenario_.hub_thread_count, scenario_.hub_hardware));
};

}  // namespace

ScenarioRecord run_scenario(const Scenario& scenario, const Tracer& tracer) {
  return ScenarioRun(scenario, tracer).run_to_end();
}

}  // namespace crpc::testing
