#include "core/core_context.h"

namespace crpc::detail {
namespace {

constexpr std::size_t kMaxPooledBytes = std::size_t{16} << 20;

}  // namespace

CoreContext::CoreContext(const EndpointOptions& endpoint_options, Statistics& endpoint_statistics,
                         DatagramSink& endpoint_sink, std::shared_ptr<const Clock> endpoint_clock,
                         EntropySource entropy_source, std::size_t sharer_count)
    : options(endpoint_options),
      statistics(endpoint_statistics),
      clock(std::move(endpoint_clock)),
      entropy(std::move(entropy_source)),
      key_ring(options.credentials),
      protector(options.credentials.is_insecure()),
      writer(endpoint_sink, protector, statistics),
      pool(kMaxPooledBytes / sharer_count),
      sink(endpoint_sink),
      source_ports(sink) {}

std::optional<ByteView> CoreContext::open_datagram(Channel& channel, const DataHeader& header,
                                                   ByteView datagram, PlaintextBuffer& output) {
  const ByteView sealed = datagram.subspan(sizeof(DataHeader));
  const std::size_t tag_bytes = protector.get_tag_bytes();
  if (sealed.size() < tag_bytes || datagram.size() > channel.max_datagram_bytes) {
    ++statistics.datagrams_malformed;
    return std::nullopt;
  }
  if (!protector.open_packet(channel.keys, header.packet_number, get_layout_bytes(header), sealed,
                             output.bytes.data())) {
    ++statistics.datagrams_unauthenticated;
    return std::nullopt;
  }
  return ByteView(output.bytes.data(), sealed.size() - tag_bytes);
}

BatchDelayController& CoreContext::get_client_delay_controller() {
  thread_local BatchDelayController thread_controller(Duration::max());
  return shares_thread ? thread_controller : client_delay_controller_;
}

bool CoreContext::accept_packet(const Channel& channel, std::uint64_t packet_number) {
  if (channel.received_packets.is_received(packet_number)) {
    ++statistics.datagrams_stale;
    return false;
  }
  return true;
}

void CoreContext::log_callback_exception() const {
  options.log(LogLevel::kError, "a callback threw: " + describe_current_exception());
}

bool CoreContext::verify_control(ByteView datagram, std::size_t body_bytes) {
  if (datagram.size() < body_bytes + kControlTagBytes) {
    ++statistics.datagrams_malformed;
    return false;
  }
  const KeyId key_id = read_layout<ControlHeader>(datagram)->key_id;
  const bool is_valid = (key_id == kInsecureKeyId || key_ring.has_key(key_id)) &&
                        key_ring.verify_tag(key_id, datagram.first(datagram.size() - kControlTagBytes),
                                            datagram.last(kControlTagBytes));
  if (!is_valid) ++statistics.datagrams_unauthenticated;
  return is_valid;
}

}  // namespace crpc::detail
