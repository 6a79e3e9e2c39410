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
#include "wire/datagram_train.h"

namespace crpc::detail {

/// A train in flight or in a receive queue. VirtualNetwork owns and recycles these.
struct VirtualTrain {
  Address source;
  Address destination;
  std::vector<std::byte> bytes;
  std::size_t segment_size = 0;
  TimePoint arrival_time;
};

class VirtualSocket {
 public:
  /// Returns false if the receive queue is full. Otherwise the socket later releases `train`.
  virtual bool enqueue_train(VirtualTrain& train) = 0;

 protected:
  ~VirtualSocket() = default;
};

/// Carries datagrams between hosts: filter, partition, MTU, faults, latency, ingress queue, socket.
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
  void add_partition(const Address& source, const Address& destination);
  void heal_partitions() { partitions_.clear(); }

  /// Sends at `departure_time`, which is not in the past. `is_muted` is read again after each call of the
  /// filter, which may crash the sender.
  void send_train(const Address& source, const OutgoingTrain& train, TimePoint departure_time,
                  const bool& is_muted);
  void inject_datagram(const testing::Datagram& datagram, Duration delay);
  /// Counts the datagrams of `train` as read and shows them to the observer. Returns their number.
  std::size_t record_reception(const VirtualTrain& train);
  void release_train(VirtualTrain& train) { free_trains_.push_back(&train); }

  /// Held by pointer so that a filter or observer can replace itself while it runs.
  std::shared_ptr<const testing::DatagramFilter> send_filter;
  std::shared_ptr<const testing::DatagramObserver> receive_observer;
  testing::NetworkStatistics statistics;

 private:
  using HostPair = std::pair<std::size_t, std::size_t>;

  struct Link {
    Duration latency;
    std::uint32_t mtu;
    FaultModel faults;
  };

  struct Host {
    testing::HardwareOptions hardware;
    /// Applies to the datagrams from every source without a link of its own.
    Link default_link;
    /// When the ingress port will have transmitted everything that is queued.
    TimePoint ingress_idle_time;
    std::map<std::uint16_t, VirtualSocket*> sockets;
  };

  Link create_link(const testing::LinkOptions& options);
  /// Returns null if the path is partitioned or leads to no host.
  Link* find_link(const Address& source, const Address& destination);
  VirtualTrain& allocate_train(const testing::Datagram& datagram, TimePoint arrival_time);
  VirtualTrain& launch_train(const testing::Datagram& datagram, TimePoint arrival_time);
  void pass_ingress(VirtualTrain& train);
  void deliver_train(VirtualTrain& train);

  Scheduler& scheduler_;
  std::mt19937_64 random_;
  bool is_inside_filter_ = false;
  testing::LinkOptions default_link_options_;
  std::deque<Host> hosts_;
  std::map<HostPair, Link> links_;
  std::set<HostPair> partitions_;
  std::deque<VirtualTrain> trains_;
  std::vector<VirtualTrain*> free_trains_;
};

}  // namespace crpc::detail
