#pragma once

#include <cstdint>
#include <vector>

namespace crpc::detail {

/// What the endpoints of one multi-threaded server share. It is complete before any of them polls.
struct ServerGroup {
  /// Random and nonzero.
  std::uint64_t incarnation = 0;
  /// The port of each endpoint. Endpoint 0 has the server's address and redirects clients round-robin.
  std::vector<std::uint16_t> ports;
};

}  // namespace crpc::detail
