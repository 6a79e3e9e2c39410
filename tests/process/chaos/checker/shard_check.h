#pragma once

#include "checker/record_files.h"
#include "common/findings.h"

namespace chaos {

/// Checks the record of replicated shards. It needs only what the clients saw, on one clock, and the final
/// balance digest of each replica.
Findings check_shard_record(const Path& directory);

}  // namespace chaos
