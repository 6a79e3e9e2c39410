#pragma once

#include "crpc/connection_info.h"
#include "crypto/key_ring.h"

namespace crpc::detail {

class ClientConnection;

/// Returns the row of `connection` in a connection dump. `key_ring` names its key.
ConnectionInfo describe_connection(const ClientConnection& connection, const KeyRing& key_ring,
                                   TimePoint now);

}  // namespace crpc::detail
