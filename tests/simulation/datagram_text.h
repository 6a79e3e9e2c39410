#pragma once

#include <string>

#include "simulation/datagram_cipher.h"

namespace crpc::simulation {

/// Returns one line of a trace: the type of `datagram` and, if `cipher` can open it, its frames.
std::string describe_datagram(DatagramCipher& cipher, ByteView datagram);

}  // namespace crpc::simulation
