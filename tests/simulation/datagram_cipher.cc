#include "simulation/datagram_cipher.h"

#include <fmt/format.h>

#include "crypto/key_log.h"

namespace crpc::simulation {

using detail::DatagramType;
using detail::DataHeader;

DatagramCipher::DatagramCipher(bool is_insecure) : protector_(is_insecure) {
  key_rings_.emplace_back(Credentials::make_insecure());
  detail::set_thread_key_observer(
      [this](std::uint64_t id, const detail::ConnectionKeys& keys) { server_keys_[id] = keys; });
}

DatagramCipher::~DatagramCipher() { detail::set_thread_key_observer(nullptr); }

const detail::KeyRing& DatagramCipher::get_key_ring(detail::KeyId key_id) const {
  for (const detail::KeyRing& ring : key_rings_) {
    if (ring.has_key(key_id)) return ring;
  }
  throw Error(fmt::format("no key has id {}", key_id));
}

const detail::ConnectionKeys& DatagramCipher::add_connection(const detail::Welcome& welcome) {
  const detail::ConnectionKeys& keys = server_keys_.at(welcome.connection_id);
  connection_indices_.emplace(welcome.connection_id, connections_.size());
  connection_indices_.emplace(welcome.handshake.client_connection_id, connections_.size());
  return connections_.emplace_back(Connection{{keys.receive_key, keys.send_key}, keys}).client_keys;
}

std::optional<DatagramCipher::OpenedDatagram> DatagramCipher::open_datagram(ByteView datagram) {
  const bool is_from_client = has_type(datagram, DatagramType::kClientData);
  const std::size_t overhead_bytes = get_overhead_bytes();
  if ((!is_from_client && !has_type(datagram, DatagramType::kServerData)) ||
      datagram.size() < overhead_bytes || datagram.size() > plaintext_.size()) {
    return std::nullopt;
  }
  const DataHeader& header = *detail::read_layout<DataHeader>(datagram);
  const auto [begin, end] = connection_indices_.equal_range(header.connection_id);
  for (auto entry = begin; entry != end; ++entry) {
    Connection& connection = connections_[entry->second];
    if (protector_.open_packet(is_from_client ? connection.server_keys : connection.client_keys,
                               header.packet_number, datagram.first(sizeof(header)),
                               datagram.subspan(sizeof(header)), plaintext_.data())) {
      return OpenedDatagram{entry->second, header,
                            ByteView(plaintext_).first(datagram.size() - overhead_bytes)};
    }
  }
  return std::nullopt;
}

std::vector<std::byte> DatagramCipher::seal_datagram(const OpenedDatagram& datagram) {
  const ByteView header = detail::get_layout_bytes(datagram.header);
  std::vector<std::byte> sealed(header.begin(), header.end());
  sealed.resize(header.size() + datagram.plaintext.size() + protector_.get_tag_bytes());
  Connection& connection = connections_[datagram.connection_index];
  protector_.seal_packet(
      datagram.header.type == DatagramType::kClientData ? connection.client_keys : connection.server_keys,
      datagram.header.packet_number, header, datagram.plaintext, sealed.data() + header.size());
  return sealed;
}

}  // namespace crpc::simulation
