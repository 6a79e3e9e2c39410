#pragma once

#include "core/simulation_fixture.h"
#include "crypto/key_ring.h"

namespace crpc::test {

class KeySearchTest : public SimulationTest {
 public:
  /// Makes the server reject one key per NOTICE, as earlier releases do. `latency` is that of the link.
  void remove_rejection_ranges(Duration latency) {
    drop_filter = [this, latency](RecordedDatagram datagram) {
      if (datagram.get_type() != DatagramType::kNotice) return false;
      detail::Notice notice = *detail::read_layout<detail::Notice>(as_bytes(datagram.bytes));
      if (notice.reason != detail::NoticeReason::kKeyNotAccepted || notice.incarnation == 0) return false;
      notice.incarnation = 0;
      const ByteView body = std::as_bytes(std::span(&notice, 1));
      datagram.bytes = as_text(body);
      datagram.bytes += as_text(detail::KeyRing(key).compute_tag(detail::kInsecureKeyId, body));
      inject_datagram(datagram, latency);
      return true;
    };
  }
};

}  // namespace crpc::test
