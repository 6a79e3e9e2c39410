#include "testing/virtual_network.h"

#include <fmt/format.h>

#include <algorithm>

#include "util/clock.h"

namespace crpc::detail {
namespace {

/// The IPv4 and UDP headers.
constexpr std::size_t kPacketOverheadBytes = 28;
constexpr std::size_t kMaxHostCount = 65534;
/// Host `index` has the address 10.0.0.0 + index + 1.
constexpr std::array<std::uint8_t, 14> kNetworkPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0};

/// Returns a value of at least kMaxHostCount for an address outside the virtual network.
std::size_t get_host_index(const Address& address) {
  if (!std::equal(kNetworkPrefix.begin(), kNetworkPrefix.end(), address.ip.begin())) return kMaxHostCount;
  return (std::size_t{address.ip[14]} << 8 | address.ip[15]) - 1;
}

template <class Visitor>
void visit_segments(ByteView bytes, std::size_t segment_size, const Visitor& visitor) {
  do {
    const std::size_t size = std::min(segment_size, bytes.size());
    visitor(bytes.first(size));
    bytes = bytes.subspan(size);
  } while (!bytes.empty());
}

}  // namespace

void VirtualNetwork::fill_random(std::span<std::byte> output) {
  for (std::byte& byte : output) byte = static_cast<std::byte>(random_());
}

Address VirtualNetwork::add_host(const testing::HardwareOptions& hardware) {
  if (hosts_.size() == kMaxHostCount)
    throw Error(fmt::format("a simulation has at most {} nodes", kMaxHostCount));
  hosts_.push_back({.ingress = {hardware.ingress_bits_per_second, hardware.ingress_queue_bytes},
                    .egress = {hardware.egress_bits_per_second, hardware.egress_queue_bytes},
                    .coalescing_time = hardware.coalescing_time,
                    .default_link = create_link(default_link_options_)});
  Address address;
  std::copy(kNetworkPrefix.begin(), kNetworkPrefix.end(), address.ip.begin());
  address.ip[14] = static_cast<std::uint8_t>(hosts_.size() >> 8);
  address.ip[15] = static_cast<std::uint8_t>(hosts_.size());
  return address;
}

void VirtualNetwork::bind_socket(const Address& address, VirtualSocket& socket) {
  hosts_[get_host_index(address)].sockets[address.port] = &socket;
}

void VirtualNetwork::unbind_socket(const Address& address) {
  hosts_[get_host_index(address)].sockets.erase(address.port);
}

VirtualNetwork::Link VirtualNetwork::create_link(const testing::LinkOptions& options) {
  for (const auto& [name, value] : {std::pair{"latency", options.latency},
                                    {"mean_stall_interval", options.mean_stall_interval},
                                    {"mean_stall_duration", options.mean_stall_duration}}) {
    if (value < Duration::zero() || value > std::chrono::hours(24))
      throw Error(fmt::format("{} is {} ns; the range is 0 to 24 hours", name, value.count()));
  }
  FaultOptions faults = options.faults;
  faults.seed ^= random_();
  return {.latency = options.latency,
          .mtu = options.mtu,
          .drops_gso_batches = options.drops_gso_batches,
          .faults = FaultModel(faults),
          .mean_stall_interval = options.mean_stall_interval,
          .mean_stall_duration = options.mean_stall_duration,
          .stall_end_time = scheduler_.get_time()};
}

TimePoint VirtualNetwork::skip_stall(Link& link, TimePoint time) {
  if (link.mean_stall_interval == Duration::zero() || link.mean_stall_duration == Duration::zero())
    return time;
  const auto draw_duration = [this](Duration mean) {
    return std::chrono::ceil<Duration>(mean * std::exponential_distribution<>()(random_));
  };
  while (time >= link.stall_end_time) {
    link.stall_start_time = link.stall_end_time + draw_duration(link.mean_stall_interval);
    link.stall_end_time = link.stall_start_time + draw_duration(link.mean_stall_duration);
  }
  return time < link.stall_start_time ? time : link.stall_end_time;
}

void VirtualNetwork::set_default_link(const testing::LinkOptions& options) {
  create_link(options);  // Validates `options` even if there is no host yet.
  default_link_options_ = options;
  for (Host& host : hosts_) host.default_link = create_link(options);
}

void VirtualNetwork::set_link(const Address& source, const Address& destination,
                              const testing::LinkOptions& options) {
  links_.insert_or_assign({get_host_index(source), get_host_index(destination)}, create_link(options));
}

void VirtualNetwork::set_ingress_rate(const Address& host, double bits_per_second) {
  hosts_[get_host_index(host)].ingress.bits_per_second = bits_per_second;
}

void VirtualNetwork::add_partition(const Address& source, const Address& destination) {
  partitions_.emplace(get_host_index(source), get_host_index(destination));
}

VirtualNetwork::Link* VirtualNetwork::find_link(const Address& source, const Address& destination) {
  const HostPair pair{get_host_index(source), get_host_index(destination)};
  if (pair.second >= hosts_.size() || partitions_.contains(pair)) return nullptr;
  const auto entry = links_.find(pair);
  return entry != links_.end() ? &entry->second : &hosts_[pair.second].default_link;
}

void VirtualNetwork::send_batch(const Address& source, const OutgoingBatch& batch, TimePoint departure_time,
                                const bool& is_muted) {
  // Consecutive datagrams with the same arrival time stay one batch, as with receive offload.
  VirtualBatch* open_batch = nullptr;
  const bool is_gso_batch = batch.allows_gso && batch.bytes.size() > batch.segment_size;
  visit_segments(batch.bytes, batch.segment_size, [&](ByteView bytes) {
    if (is_muted) return;
    ++statistics.datagrams_sent;
    statistics.bytes_sent += bytes.size();
    const testing::Datagram datagram{source, batch.destination, bytes, departure_time};
    bool is_dropped = false;
    if (const auto filter = send_filter) {
      const ScopedFlag inside(is_inside_filter_);
      is_dropped = (*filter)(datagram) == testing::Verdict::kDrop;
    }
    Link* link = is_dropped ? nullptr : find_link(source, batch.destination);
    FaultDecision decision{.drop = true};
    if (link != nullptr && bytes.size() + kPacketOverheadBytes <= link->mtu &&
        !(is_gso_batch && link->drops_gso_batches))
      decision = link->faults.decide_faults(departure_time);
    if (decision.drop) {
      ++statistics.link_drops;
      return;
    }
    const TimePoint base_time = skip_stall(*link, departure_time) + link->latency;
    if (open_batch != nullptr && open_batch->arrival_time == base_time + decision.delay) {
      open_batch->bytes.insert(open_batch->bytes.end(), bytes.begin(), bytes.end());
    } else {
      open_batch = &launch_batch(datagram, base_time + decision.delay);
    }
    if (decision.corrupt) link->faults.corrupt_datagram(std::span(open_batch->bytes).last(bytes.size()));
    if (decision.duplicate) launch_batch(datagram, base_time + decision.duplicate_delay);
  });
}

void VirtualNetwork::inject_datagram(const testing::Datagram& datagram, Duration delay) {
  if (get_host_index(datagram.destination) >= hosts_.size()) {
    throw Error(
        fmt::format("destination {} is not a node of the simulation", datagram.destination.to_string()));
  }
  VirtualBatch& batch = allocate_batch(datagram, add_saturating(scheduler_.get_time(), delay));
  scheduler_.schedule_task(batch.arrival_time, [this, &batch] { pass_ingress(batch); });
}

VirtualBatch& VirtualNetwork::allocate_batch(const testing::Datagram& datagram, TimePoint arrival_time) {
  if (free_batches_.empty()) free_batches_.push_back(&batches_.emplace_back());
  VirtualBatch& batch = *free_batches_.back();
  free_batches_.pop_back();
  batch.source = datagram.source;
  batch.destination = datagram.destination;
  batch.bytes.assign(datagram.bytes.begin(), datagram.bytes.end());
  batch.segment_size = std::max<std::size_t>(datagram.bytes.size(), 1);
  batch.arrival_time = arrival_time;
  return batch;
}

VirtualBatch& VirtualNetwork::launch_batch(const testing::Datagram& datagram, TimePoint arrival_time) {
  VirtualBatch& batch = allocate_batch(datagram, arrival_time);
  scheduler_.schedule_task(arrival_time, [this, &batch] { pass_egress(batch); });
  return batch;
}

std::optional<TimePoint> VirtualNetwork::Port::enqueue_packet(std::size_t packet_bytes, TimePoint now) {
  if (bits_per_second == 0) return now;
  const double bytes_per_ns = bits_per_second / 8e9;
  idle_time = std::max(idle_time, now);
  const auto byte_count = static_cast<double>(packet_bytes);
  const double queued_bytes = static_cast<double>((idle_time - now).count()) * bytes_per_ns;
  if (queued_bytes > 0 && queued_bytes + byte_count > static_cast<double>(queue_bytes)) return std::nullopt;
  idle_time += Duration(static_cast<Duration::rep>(byte_count / bytes_per_ns));
  return idle_time;
}

std::optional<Duration> VirtualNetwork::enqueue_ingress_packet(const Address& destination,
                                                               std::size_t packet_bytes) {
  const TimePoint now = scheduler_.get_time();
  const std::optional<TimePoint> departure_time =
      hosts_[get_host_index(destination)].ingress.enqueue_packet(packet_bytes, now);
  return departure_time ? std::optional(*departure_time - now) : std::nullopt;
}

template <void (VirtualNetwork::*kNextStage)(VirtualBatch&)>
void VirtualNetwork::pass_port(VirtualBatch& batch, Port& port, std::uint64_t& drop_count) {
  if (port.bits_per_second == 0) return (this->*kNextStage)(batch);
  const Duration coalescing_time = hosts_[get_host_index(batch.destination)].coalescing_time;
  VirtualBatch* open_batch = nullptr;
  TimePoint coalescing_end_time;
  const auto close_batch = [&] {
    if (open_batch == nullptr) return;
    scheduler_.schedule_task(open_batch->arrival_time,
                             [this, open_batch] { (this->*kNextStage)(*open_batch); });
  };
  visit_segments(batch.bytes, batch.segment_size, [&](ByteView bytes) {
    const std::optional<TimePoint> departure_time =
        port.enqueue_packet(bytes.size() + kPacketOverheadBytes, scheduler_.get_time());
    if (!departure_time) {
      ++drop_count;
    } else if (*departure_time < coalescing_end_time) {
      open_batch->bytes.insert(open_batch->bytes.end(), bytes.begin(), bytes.end());
      open_batch->arrival_time = *departure_time;
    } else {
      close_batch();
      open_batch = &allocate_batch({batch.source, batch.destination, bytes}, *departure_time);
      coalescing_end_time = add_saturating(*departure_time, coalescing_time);
    }
  });
  close_batch();
  release_batch(batch);
}

void VirtualNetwork::pass_egress(VirtualBatch& batch) {
  pass_port<&VirtualNetwork::pass_ingress>(batch, hosts_[get_host_index(batch.source)].egress,
                                           statistics.egress_queue_drops);
}

void VirtualNetwork::pass_ingress(VirtualBatch& batch) {
  pass_port<&VirtualNetwork::deliver_batch>(batch, hosts_[get_host_index(batch.destination)].ingress,
                                            statistics.ingress_queue_drops);
}

void VirtualNetwork::deliver_batch(VirtualBatch& batch) {
  batch.arrival_time = scheduler_.get_time();
  const auto& sockets = hosts_[get_host_index(batch.destination)].sockets;
  if (const auto entry = sockets.find(batch.destination.port); entry != sockets.end()) {
    if (entry->second->enqueue_batch(batch)) return;
    visit_segments(batch.bytes, batch.segment_size, [&](ByteView) { ++statistics.receive_queue_drops; });
  }
  release_batch(batch);
}

std::size_t VirtualNetwork::record_reception(const VirtualBatch& batch) {
  std::size_t datagram_count = 0;
  const ScopedFlag inside(is_inside_filter_);
  visit_segments(batch.bytes, batch.segment_size, [&](ByteView bytes) {
    ++datagram_count;
    if (const auto observer = receive_observer) (*observer)({batch.source, batch.destination, bytes});
  });
  statistics.datagrams_received += datagram_count;
  return datagram_count;
}

}  // namespace crpc::detail
