#pragma once

#include "checker/record_files.h"
#include "common/findings.h"

namespace chaos {

/// Checks the record of an API cluster: the file `calls`, and the processes in `manifest.json`.
Findings check_api_record(const Path& directory);

}  // namespace chaos
