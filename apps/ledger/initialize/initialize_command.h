#pragma once

#include <string>

#include "common/endpoint_flags.h"
#include "crpc/endpoint.h"

namespace ledger {

/// The flags of `crpc-ledger initialize`. main.cc describes each one.
struct InitializeCommand {
  std::string server;
  EndpointFlags endpoint;
  crpc::Duration timeout = std::chrono::seconds(5);
};

/// Creates the ledger of the empty pair that `server` belongs to, and runs `endpoint` until the pair serves
/// calls. Throws crpc::Error if either replica has data, or after `timeout`.
void initialize_pair(crpc::Endpoint& endpoint, const crpc::Address& server, crpc::Duration timeout,
                     const std::string& service_name = {});

/// Returns the exit code. Throws as initialize_pair does.
int run_initialize(const InitializeCommand& command);

}  // namespace ledger
