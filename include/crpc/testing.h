#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "crpc/client.h"
#include "crpc/endpoint.h"
#include "crpc/server.h"

/// Runs real endpoints on a virtual network and clock, on one thread and without sockets. The same seed
/// and program give the same run. Link with crpc::testing.
namespace crpc::testing {

/// The properties of one direction between two nodes.
struct LinkOptions {
  Duration latency = std::chrono::microseconds(10);
  /// `faults.seed` is combined with the seed of the simulation.
  FaultOptions faults{};
  /// Larger IP packets are dropped without notice.
  std::uint32_t mtu = 9000;
  /// The link alternately forwards and stalls, for exponentially distributed times with these means. A stall
  /// holds datagrams and releases them in order. Zero disables stalls.
  Duration mean_stall_interval{};
  Duration mean_stall_duration{};
  /// Datagrams that leave in one GSO batch are dropped without notice, as by a faulty driver.
  bool drops_gso_batches = false;
};

/// A node's switch ports, each with a drop-tail queue, and the socket and CPU of each of its threads.
struct HardwareOptions {
  /// The rate of the port that leads to the node. Zero is unlimited.
  double ingress_bits_per_second = 0;
  std::size_t ingress_queue_bytes = std::size_t{64} << 10;
  std::size_t receive_queue_bytes = std::size_t{4} << 20;
  /// Virtual time that one Endpoint::poll takes. Must be positive.
  Duration cpu_per_poll = std::chrono::nanoseconds(100);
  /// Virtual time added for each received batch, that is, datagrams that were sent and arrive together.
  Duration cpu_per_batch{};
  Duration cpu_per_datagram{};
  /// The MTU of the node's routes, at which path MTU discovery starts.
  std::uint32_t mtu = 1500;
  /// The rate of the port that all datagrams from the node share. Zero is unlimited.
  double egress_bits_per_second = 0;
  std::size_t egress_queue_bytes = std::size_t{64} << 10;
  /// Datagrams of one batch that leave a port within this time arrive as one batch, as with receive offload.
  Duration coalescing_time{};
  /// Virtual time added for each sent batch and datagram.
  Duration cpu_per_sent_batch{};
  Duration cpu_per_sent_datagram{};
};

struct NodeOptions {
  /// If empty, the node uses a key that all nodes of the simulation share.
  std::optional<Credentials> credentials{};
  Limits limits{};
  Tuning tuning{};
  /// If empty, warnings and errors go to standard error.
  LogCallback log{};
  /// Endpoints of the node: 1 to 256. Those of a server share one port.
  std::size_t thread_count = 1;
  HardwareOptions hardware{};
  Interceptor interceptor{};
  ServiceName service_name = ServiceName::make_unnamed();
  SecurityEventCallback on_security_event{};
  ClientInterceptor client_interceptor{};
};

/// Runs for each endpoint of a node at every start, to register methods or open sessions.
using StartCallback = Callback<Endpoint&>;

/// Runs at every start of a service, to register methods and open sessions. It returns the application's
/// state, or null. That state is released when the process has ended and its handlers have returned.
using ServiceCallback = std::function<std::shared_ptr<void>(Server& server, Client& client)>;

/// A machine with one process. Every member may also be called from a handler, callback or filter.
class Node {
 public:
  virtual ~Node() = default;

  /// Returns the address of endpoint 0, which stays the same across restarts.
  virtual Address get_address() const = 0;
  virtual const ServiceName& get_service_name() const = 0;
  /// The reference is valid until the node crashes or stops. Throws Error if it is not running.
  virtual Endpoint& get_endpoint(std::size_t thread_index) = 0;
  Endpoint& get_endpoint() { return get_endpoint(0); }
  /// Without `options.service_name`, the session expects the name that `server` has now.
  Session open_session(const Node& server, SessionOptions options = {}) {
    if (options.service_name.is_missing()) options.service_name = server.get_service_name();
    return get_endpoint().open_session(server.get_address(), options);
  }

  /// True from start to crash or stop, also while paused.
  virtual bool is_running() const = 0;
  /// From this moment the process sends nothing. Its endpoints are destroyed, which completes their calls
  /// with Status::kClosed: at once or, if called inside a poll, after that poll has finished its batch.
  virtual void crash() = 0;
  /// As crash, but the destructors can send, as in a normal exit.
  virtual void stop() = 0;
  /// Creates new endpoints. Throws Error if the node is running.
  virtual void start() = 0;
  void restart() {
    crash();
    start();
  }

  /// As SIGSTOP: the endpoints are not polled, while their clock and receive queues continue.
  virtual void pause() = 0;
  virtual void resume() = 0;
  virtual bool is_paused() const = 0;

  /// Moves this node's monotonic clock forward. Throws Error if `jump` is negative.
  virtual void advance_clock(Duration jump) = 0;
  /// Keeps an endpoint's thread busy for `duration`, as a handler that computes. Throws Error as get_endpoint
  /// does, or if `duration` is negative.
  virtual void consume_cpu_time(Duration duration, std::size_t thread_index) = 0;
  /// Replaces the keys of the running endpoints and of later starts.
  virtual void set_credentials(const Credentials& credentials) = 0;
  /// Replaces the service name of later starts.
  virtual void set_service_name(const ServiceName& service_name) = 0;
  /// Drops what the node sends in the next poll that runs a handler, which includes an inline reply.
  virtual void drop_next_reply() = 0;
  /// As a NAT that loses its mappings: every port of the node but a server's own gets a new number on the
  /// network, and datagrams to the old numbers are dropped.
  virtual void rebind_ports() = 0;
  /// Replaces HardwareOptions::ingress_bits_per_second. Queued packets keep their departure times. Throws
  /// Error if `bits_per_second` is negative.
  virtual void set_ingress_rate(double bits_per_second) = 0;
};

/// A UDP datagram. `bytes` is valid during the call that it is passed to.
struct Datagram {
  Address source;
  Address destination;
  ByteView bytes;
  /// In a send filter: when it leaves. That is in the future if its sender's poll has consumed processor
  /// time.
  TimePoint departure_time{};
};

enum class Verdict : std::uint8_t { kForward, kDrop };
using DatagramFilter = std::function<Verdict(const Datagram&)>;
using DatagramObserver = Callback<const Datagram&>;

struct NetworkStatistics {
  std::uint64_t datagrams_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t datagrams_received = 0;
  /// Dropped by the filter, a partition, the MTU or LinkOptions::faults.
  std::uint64_t link_drops = 0;
  std::uint64_t ingress_queue_drops = 0;
  std::uint64_t receive_queue_drops = 0;
  std::uint64_t poll_count = 0;
  std::uint64_t dns_lookups = 0;
  std::uint64_t egress_queue_drops = 0;
};

struct SimulationOptions {
  /// Seeds faults, incarnations, nonces and the shared key.
  std::uint64_t seed = 1;
  /// Promises that a handler or callback uses only its own endpoint, or in add_service only its own
  /// process, which makes a step independent of the number of nodes. Off by default because work given to
  /// another endpoint would be noticed late; turn it on above about 50 nodes, or for many seeds of a
  /// replicated service (journal/simulation.md, journal/simulator-speed.md).
  bool isolated_endpoints = false;
};

class Simulation {
 public:
  explicit Simulation(const SimulationOptions& options = {});
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  /// Crashes every node, so what the callbacks of unfinished calls refer to must still exist.
  ~Simulation();

  /// Adds and starts a node, which lives as long as the simulation. Throws Error on an invalid option.
  Node& add_server(StartCallback on_start, const NodeOptions& options = {});
  Node& add_client(const NodeOptions& options = {}, StartCallback on_start = {});
  /// As add_server, for code that is written against Server and Client. Each start creates both anew, and the
  /// references stay valid as long as the simulation. Server::stop stops the node. Empty credentials select
  /// the shared key. `listen`, `cpus`, `faults`, `ring_bytes` and the client's `thread_count` are ignored.
  /// `server_options.service_name` is required, as outside a simulation.
  ///
  /// Worker-pool handlers run one at a time, and yield only in call_blocking, sync_wait and wait_for_result.
  /// So they must not hold a lock there that other code takes. From this call on, those functions advance
  /// this simulation, which must be the only one in use on the calling thread.
  Node& add_service(ServiceCallback on_start, const ServerOptions& server_options,
                    const ClientOptions& client_options = {}, const HardwareOptions& hardware = {});

  /// Sets every link that set_link has not set. Throws Error on an invalid option.
  void set_default_link(const LinkOptions& options);
  void set_link(const Node& source, const Node& destination, const LinkOptions& options);
  /// Drops everything that `source` sends to `destination`, until heal_partitions.
  void partition_one_way(const Node& source, const Node& destination);
  void partition_nodes(const Node& first, const Node& second);
  void heal_partitions();

  /// Makes later lookups of `name` return `addresses`, or fail if it is empty.
  void set_dns_record(const std::string& name, std::vector<Address> addresses);
  /// Sets the duration of later lookups, at first 1 ms. A lookup returns the record as of its start.
  void set_dns_latency(Duration latency);
  /// As ServerName::resolve, with the records of this simulation.
  ServerName resolve_name(const std::string& name);

  /// `filter` sees each datagram as it is sent, before any fault. An empty filter forwards everything.
  void set_send_filter(DatagramFilter filter);
  /// `observer` sees each datagram as an endpoint reads it.
  void set_receive_observer(DatagramObserver observer);
  /// Delivers a copy of `datagram` after `delay`, bypassing the filter, partitions and the link.
  void inject_datagram(const Datagram& datagram, Duration delay = {});
  /// Adds an IP packet of another protocol to the ingress queue of `node`. Returns the time until it has
  /// left the queue, or nullopt if the queue is full. NetworkStatistics does not count it.
  std::optional<Duration> inject_cross_traffic(const Node& node, std::size_t packet_bytes);

  /// Runs `task` after `delay`, outside any poll.
  void schedule_task(SaturatingDuration delay, OnceCallback<> task);
  /// These two, and Session::call_blocking, advance virtual time. They throw Error inside a poll.
  void run_for(SaturatingDuration duration);
  /// Runs until `condition`, checked after every step, holds. Returns false if `timeout` passes first.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition,
                               SaturatingDuration timeout = std::chrono::seconds(10));

  /// Returns the virtual time, without the clock jumps of any node.
  TimePoint get_time() const;
  const NetworkStatistics& get_statistics() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace crpc::testing
