#pragma once

#include "crpc/options.h"

namespace crpc::detail {

/// Returns `options` with a log callback that is set and never throws. Throws Error for an invalid option.
EndpointOptions complete_options(EndpointOptions options);

/// Throws Error if `credentials` are invalid, or cannot replace those of an endpoint with `is_insecure`.
void validate_new_credentials(const Credentials& credentials, bool is_insecure);

/// Returns the fault seed of a process's transport number `index`.
inline std::uint64_t derive_fault_seed(std::uint64_t seed, std::size_t index) {
  // A large odd step keeps the transports of processes with consecutive seeds apart.
  return seed + index * 0xD1342543DE82EF95;
}

}  // namespace crpc::detail
