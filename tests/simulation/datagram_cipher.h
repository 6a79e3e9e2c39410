#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "crypto/key_ring.h"
#include "crypto/packet_protector.h"
#include "wire/datagram.h"

namespace crpc::simulation {

/// Opens and seals the datagrams of other endpoints, with the keys that the servers of this thread report. A
/// thread has one cipher at a time.
class DatagramCipher {
 public:
  struct OpenedDatagram {
    std::size_t connection_index = 0;
    detail::DataHeader header;
    /// Valid until the next open_datagram.
    ByteView plaintext;
  };

  explicit DatagramCipher(bool is_insecure);
  DatagramCipher(const DatagramCipher&) = delete;
  DatagramCipher& operator=(const DatagramCipher&) = delete;
  ~DatagramCipher();

  void add_key(const ClusterKey& key) { key_rings_.emplace_back(Credentials(key)); }
  /// Adds the connection with the next index, and returns the keys of its client.
  const detail::ConnectionKeys& add_connection(const detail::Welcome& welcome);
  /// Returns nothing unless `datagram` is an authentic data datagram of a known connection.
  std::optional<OpenedDatagram> open_datagram(ByteView datagram);
  std::vector<std::byte> seal_datagram(const OpenedDatagram& datagram);
  /// Returns the size of a data datagram less that of its plaintext.
  std::size_t get_overhead_bytes() const { return sizeof(detail::DataHeader) + protector_.get_tag_bytes(); }
  /// Throws Error if `key_id` is unknown.
  const detail::KeyRing& get_key_ring(detail::KeyId key_id) const;

 private:
  struct Connection {
    detail::ConnectionKeys client_keys;
    detail::ConnectionKeys server_keys;
  };

  detail::PacketProtector protector_;
  std::vector<detail::KeyRing> key_rings_;
  /// By the id that the server issued.
  std::map<std::uint64_t, detail::ConnectionKeys> server_keys_;
  std::deque<Connection> connections_;
  /// By the id of either side. Copies of one HELLO create several connections with the same client id.
  std::multimap<std::uint64_t, std::size_t> connection_indices_;
  std::array<std::byte, detail::kMaxMtu> plaintext_{};
};

inline bool has_type(ByteView datagram, detail::DatagramType type) {
  return !datagram.empty() && datagram.front() == static_cast<std::byte>(type);
}

inline bool is_control_reply(ByteView datagram) {
  return has_type(datagram, detail::DatagramType::kWelcome) ||
         has_type(datagram, detail::DatagramType::kNotice) ||
         has_type(datagram, detail::DatagramType::kReset);
}

}  // namespace crpc::simulation
