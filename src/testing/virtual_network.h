#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "crpc/testing.h"
#include "testing/scheduler.h"
#include "transport/fault_model.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// A batch in flight or in a receive queue. VirtualNetwork owns and recycles these.
struct VirtualBatch {
  Address source;
  Address destination;
  std::vector<std::byte> bytes;
  std::size_t segment_size = 0;
  TimePoint arrival_time;
};

class VirtualSocket {
 public:
  /// Returns false if the receive queue is full. Otherwise the socket later releases `batch`.
  virtual bool enqueue_batch(VirtualBatch& batch) = 0;

 protected:
  ~VirtualSocket() = default;
};

/// Carries datagrams between hosts: filter, partition, MTU, faults, latency, the egress queue of the
/// source, the ingress queue of the destination, socket.
class VirtualNetwork {
 public:
  VirtualNetwork(Scheduler& scheduler, std::uint64_t seed) : scheduler_(scheduler), random_(seed) {}

  Scheduler& get_scheduler() { return scheduler_; }
  void fill_random(std::span<std::byte> output);
  /// True inside a poll, whether the scheduler or a blocking call started it.
  bool is_inside_poll() const {
    return scheduler_.is_inside_actor() || is_inside_filter_ || Endpoint::get_current() != nullptr;
  }

  /// Returns the IP address of the new host, with port 0.
  Address add_host(const testing::HardwareOptions& hardware);
  void bind_socket(const Address& address, VirtualSocket& socket);
  void unbind_socket(const Address& address);

  void set_default_link(const testing::LinkOptions& options);
  void set_link(const Address& source, const Address& destination, const testing::LinkOptions& options);
  void set_ingress_rate(const Address& host, double bits_per_second);
  void add_partition(const Address& source, const Address& destination);
  void heal_partitions() { partitions_.clear(); }

  /// Sends at `departure_time`, which is not in the past. `is_muted` is read again after each call of the
  /// filter, which may crash the sender.
  void send_batch(const Address& source, const OutgoingBatch& batch, TimePoint departure_time,
                  const bool& is_muted);
  void inject_datagram(const testing::Datagram& datagram, Duration delay);
  /// Returns the time until the packet has left the ingress queue, or nullopt if that is full.
  std::optional<Duration> enqueue_ingress_packet(const Address& destination, std::size_t packet_bytes);
  /// Counts the datagrams of `batch` as read and shows them to the observer. Returns their number.
  std::size_t record_reception(const VirtualBatch& batch);
  void release_batch(VirtualBatch& batch) { free_batches_.push_back(&batch); }

  /// Held by pointer so that a filter or observer can replace itself while it runs.
  std::shared_ptr<const testing::DatagramFilter> send_filter;
  std::shared_ptr<const testing::DatagramObserver> receive_observer;
  testing::NetworkStatistics statistics;

 private:
  using HostPair = std::pair<std::size_t, std::size_t>;

  struct Link {
    Duration latency;
    std::uint32_t mtu;
    bool drops_gso_batches;
    FaultModel faults;
    Duration mean_stall_interval;
    Duration mean_stall_duration;
    /// The current or next stall.
    TimePoint stall_start_time;
    TimePoint stall_end_time;
  };

  /// A drop-tail queue.
  struct Port {
    /// Returns when the packet has left the port, or nullopt if the queue is full.
    std::optional<TimePoint> enqueue_packet(std::size_t packet_bytes, TimePoint now);

    /// Zero is unlimited.
    double bits_per_second;
    std::size_t queue_bytes;
    /// When the port will have transmitted everything that is queued.
    TimePoint idle_time{};
  };

  struct Host {
    Port ingress;
    Port egress;
    Duration coalescing_time;
    /// Applies to the datagrams from every source without a link of its own.
    Link default_link;
    std::map<std::uint16_t, VirtualSocket*> sockets;
  };

  Link create_link(const testing::LinkOptions& options);
  /// Returns the first time from `time` on at which `link` forwards.
  TimePoint skip_stall(Link& link, TimePoint time);
  /// Returns null if the path is partitioned or leads to no host.
  Link* find_link(const Address& source, const Address& destination);
  VirtualBatch& allocate_batch(const testing::Datagram& datagram, TimePoint arrival_time);
  VirtualBatch& launch_batch(const testing::Datagram& datagram, TimePoint arrival_time);
  /// Passes the datagrams of `batch` that `port` does not drop to `kNextStage`, when they have left it.
  template <void (VirtualNetwork::*kNextStage)(VirtualBatch&)>
  void pass_port(VirtualBatch& batch, Port& port, std::uint64_t& drop_count);
  void pass_egress(VirtualBatch& batch);
  void pass_ingress(VirtualBatch& batch);
  void deliver_batch(VirtualBatch& batch);

  Scheduler& scheduler_;
  std::mt19937_64 random_;
  bool is_inside_filter_ = false;
  testing::LinkOptions default_link_options_;
  std::deque<Host> hosts_;
  std::map<HostPair, Link> links_;
  std::set<HostPair> partitions_;
  std::deque<VirtualBatch> batches_;
  std::vector<VirtualBatch*> free_batches_;
};

}  // namespace crpc::detail
