#pragma once

#include <cstdint>

#include "crpc/replication/state_machine.h"

namespace crpc::replication::detail {

/// Returns a checksum of the name of the class of `state_machine`, and of the code and constants of the
/// program or shared library that defines it. Processes with equal results read each other's snapshots.
std::uint64_t compute_release_id(const StateMachine& state_machine);

}  // namespace crpc::replication::detail
