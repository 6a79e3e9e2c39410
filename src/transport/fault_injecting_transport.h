#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <vector>

#include "crpc/statistics.h"
#include "transport/fault_model.h"
#include "transport/transport.h"

namespace crpc::detail {

/// Applies a FaultModel to each datagram that another transport receives. Unaffected datagrams are not
/// copied: a batch is split around the affected ones.
class FaultInjectingTransport final : public Transport {
 public:
  /// Delayed datagrams beyond this much memory are dropped, as by a full queue.
  static constexpr std::size_t kMaxDelayedBytes = std::size_t{64} << 20;

  /// `statistics` outlives the transport. Throws Error if `options` is invalid.
  FaultInjectingTransport(std::unique_ptr<Transport> inner, const FaultOptions& options,
                          Statistics& statistics);

  std::span<const ReceivedBatch> receive_batches(TimePoint now) override;
  void release_batches() override { inner_->release_batches(); }
  TimePoint get_next_deadline() const override;

  void send_batches(std::span<const OutgoingBatch> batches) override { inner_->send_batches(batches); }
  std::uint32_t read_route_mtu(const Address& destination) override {
    return inner_->read_route_mtu(destination);
  }
  std::uint32_t read_configured_mtu(const Address& destination) override {
    return inner_->read_configured_mtu(destination);
  }
  std::uint16_t open_source_port() override { return inner_->open_source_port(); }
  void close_source_port(std::uint16_t port) override { inner_->close_source_port(port); }
  std::vector<PathError> take_path_errors() override { return inner_->take_path_errors(); }
  int get_source_port_descriptor() const override { return inner_->get_source_port_descriptor(); }
  TimePoint get_source_port_poll_time(TimePoint last_poll_time) const override {
    return inner_->get_source_port_poll_time(last_poll_time);
  }
  void close_inherited_descriptors() override { inner_->close_inherited_descriptors(); }
  Address get_local_address() const override { return inner_->get_local_address(); }
  void validate_destination(const Address& destination) const override {
    inner_->validate_destination(destination);
  }
  int get_file_descriptor() const override { return inner_->get_file_descriptor(); }
  std::size_t get_receive_capacity() const override { return inner_->get_receive_capacity(); }

 private:
  struct DelayedDatagram {
    Address source;
    LocalAddress destination;
    std::vector<std::byte> bytes;
  };

  void apply_faults(const ReceivedBatch& batch);
  void forward_range(const ReceivedBatch& batch, std::size_t begin_offset, std::size_t end_offset);
  void delay_datagram(const ReceivedBatch& batch, ByteView datagram, TimePoint release_time, bool corrupt);
  void release_datagrams(TimePoint now);

  std::unique_ptr<Transport> inner_;
  FaultModel model_;
  Statistics& statistics_;
  std::vector<ReceivedBatch> batches_;
  /// Keyed by release time. Equal keys keep their insertion order.
  std::multimap<TimePoint, DelayedDatagram> delayed_;
  std::size_t delayed_bytes_ = 0;
  /// Owns the bytes of the released datagrams in `batches_`.
  std::vector<std::vector<std::byte>> released_;
};

}  // namespace crpc::detail
