#pragma once

#include <ctime>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string_view>
#include <vector>

namespace ledger {

/// Parses a list such as "2-5,8". Throws crpc::Error.
std::vector<int> parse_cpu_list(std::string_view text);
/// Returns the CPUs on which the calling thread may run.
std::vector<int> list_allowed_cpus();
/// Confines the calling thread, and threads that it creates later, to `cpus`. Does nothing if `cpus` is
/// empty. Throws std::system_error.
void set_thread_affinity(std::span<const int> cpus);
/// Pins the calling thread to the entry of `cpus` at `thread_index` modulo its size, if there is one.
void pin_thread(std::span<const int> cpus, std::size_t thread_index);

/// Raises the soft limit on open files to the hard limit and returns it.
std::size_t raise_file_limit();

/// Returns user plus kernel time. `clock` is CLOCK_PROCESS_CPUTIME_ID or CLOCK_THREAD_CPUTIME_ID.
double get_cpu_seconds(clockid_t clock);
/// Returns rss_bytes and peak_rss_bytes of this process.
nlohmann::json get_memory_usage();

}  // namespace ledger
