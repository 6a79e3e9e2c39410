#include "core/core_context.h"

namespace crpc::detail {
namespace {

constexpr std::size_t kMaxPooledBytes = std::size_t{16} << 20;

}  // namespace

CoreContext::CoreContext(const EndpointOptions& endpoint_options, Statistics& endpoint_statistics,
                         DatagramSink& sink, std::shared_ptr<const Clock> endpoint_clock,
                         EntropySource entropy_source)
    : options(endpoint_options),
      statistics(endpoint_statistics),
      clock(std::move(endpoint_clock)),
      entropy(std::move(entropy_source)),
      key_ring(options.credentials),
      protector(options.credentials.is_insecure()),
      writer(sink, protector, statistics),
      pool(kMaxPooledBytes),
      plaintext_(std::make_unique_for_overwrite<std::byte[]>(options.tuning.mtu)) {}

std::optional<ByteView> CoreContext::open_datagram(Channel& channel, const DataHeader& header,
                                                   ByteView datagram, TimePoint now) {
  const ByteView sealed = datagram.subspan(sizeof(DataHeader));
  const std::size_t tag_bytes = protector.get_tag_bytes();
  if (sealed.size() < tag_bytes || sealed.size() - tag_bytes > channel.max_plaintext_bytes) {
    ++statistics.datagrams_malformed;
    return std::nullopt;
  }
  if (!protector.open_packet(channel.keys, header.packet_number, get_layout_bytes(header), sealed,
                             plaintext_.get())) {
    ++statistics.datagrams_unauthenticated;
    return std::nullopt;
  }
  if (channel.received_packets.is_received(header.packet_number)) {
    ++statistics.datagrams_stale;
    return std::nullopt;
  }
  overflow_detector.record_packet(header.packet_number, channel.received_packets.get_highest(),
                                  datagram.size(), now);
  return ByteView(plaintext_.get(), sealed.size() - tag_bytes);
}

bool CoreContext::verify_control(ByteView datagram, std::size_t body_bytes) {
  // A longer body is accepted, so that a later protocol version can append fields to its HELLO.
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
