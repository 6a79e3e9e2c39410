#pragma once

#include "checker/record_files.h"
#include "common/findings.h"

namespace chaos {

/// Checks, call by call, the client histories, relay events and execution logs of a record directory.
Findings check_cluster_record(const Path& directory);

}  // namespace chaos
