#pragma once

#include <vector>

#include "checker/record_files.h"
#include "common/findings.h"

// The check for clusters whose records are too large to collect, in the order of its steps. README.md
// states what it can detect.
namespace chaos {

/// On a client's machine. Servers with the most unknown outcomes are left out until `max_bytes` suffices.
Findings summarize_client(const Path& directory, std::size_t max_bytes, const Path& output_path);

/// On one machine. Writes the ids of the calls that may or may not have run, for every server to read.
Findings collect_exclusions(const std::vector<Path>& client_paths, const Path& output_path);

/// On a server's machine. `address` is the server's entry in the clients' --servers.
Findings summarize_server(const std::string& address, const std::vector<Path>& log_paths,
                          const Path& exclusions_path, const Path& output_path);

/// On one machine. Compares the two sides of every client-server pair.
Findings merge_summaries(const std::vector<Path>& client_paths, const std::vector<Path>& server_paths);

}  // namespace chaos
