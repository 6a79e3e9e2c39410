#pragma once

#include <string>

#include "crpc/options.h"
#include "workload/load_options.h"

namespace ledger {

/// The crpc settings that `serve` and `load` share.
struct EndpointFlags {
  std::string key_file;
  std::string service_name;
  bool is_insecure = false;
  bool disable_offload = false;
  crpc::Tuning tuning;
  crpc::FaultOptions faults;
};

/// Without --service or --services, the ledger opts out of the check of service names.
inline crpc::ServiceName make_service_name(const std::string& flag_value) {
  return flag_value.empty() ? crpc::ServiceName::make_unnamed() : crpc::ServiceName(flag_value);
}

/// Loads the key file. Throws crpc::Error.
inline crpc::EndpointOptions make_endpoint_options(const EndpointFlags& flags,
                                                   const ProcessOptions& process) {
  if (flags.key_file.empty() && !flags.is_insecure) {
    throw crpc::Error("give --key-file FILE (`crpc keygen` creates one) or --insecure");
  }
  crpc::EndpointOptions options{.credentials = flags.is_insecure
                                                   ? crpc::Credentials::make_insecure()
                                                   : crpc::Credentials::load_file(flags.key_file),
                                .tuning = flags.tuning,
                                .faults = flags.faults};
  options.tuning.busy_poll = process.busy_poll;
  options.tuning.offload = !flags.disable_offload;
  options.faults.seed = process.seed;
  return options;
}

}  // namespace ledger
