#pragma once

#include "core/client/peer.h"
#include "crpc/session.h"

namespace crpc::simulation {

/// Gives the next connections of `session` a role that only an endpoint with sharded sessions would assign.
inline void set_resumption_role(const Session& session, detail::ResumptionRole role) {
  static_cast<detail::ClientSession&>(session.get_backend()).peer->resumption_role = role;
}

}  // namespace crpc::simulation
