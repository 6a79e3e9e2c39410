#include "workload/process.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/resource.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "workload/distributions.h"

namespace ledger {

std::vector<int> parse_cpu_list(std::string_view text) {
  std::vector<int> cpus;
  for (std::size_t begin = 0; begin <= text.size();) {
    const std::size_t end = std::min(text.find(',', begin), text.size());
    const auto [first, last] = parse_range(text.substr(begin, end - begin), 0, CPU_SETSIZE - 1);
    for (std::uint32_t cpu = first; cpu <= last; ++cpu) cpus.push_back(static_cast<int>(cpu));
    begin = end + 1;
  }
  return cpus;
}

std::vector<int> list_allowed_cpus() {
  cpu_set_t set;
  if (sched_getaffinity(0, sizeof set, &set) != 0) throw fmt::system_error(errno, "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_thread_affinity(std::span<const int> cpus) {
  if (cpus.empty()) return;
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  if (sched_setaffinity(0, sizeof set, &set) != 0) {
    throw fmt::system_error(errno, "--cpus: cannot run on CPU {}", fmt::join(cpus, ","));
  }
}

void pin_thread(std::span<const int> cpus, std::size_t thread_index) {
  if (!cpus.empty()) set_thread_affinity(cpus.subspan(thread_index % cpus.size(), 1));
}

std::size_t raise_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

double get_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

nlohmann::json get_memory_usage() {
  auto usage = nlohmann::json::object();
  std::ifstream status("/proc/self/status");
  std::uint64_t kibibytes = 0;
  for (std::string token; status >> token;) {
    if (token == "VmRSS:" && status >> kibibytes) usage["rss_bytes"] = kibibytes * 1024;
    if (token == "VmHWM:" && status >> kibibytes) usage["peak_rss_bytes"] = kibibytes * 1024;
  }
  return usage;
}

}  // namespace ledger
