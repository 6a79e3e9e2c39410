#pragma once

#include <crpc/crpc.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstring>
#include <filesystem>

#include "common/api_record.h"

// What chaos-server and chaos-client share: flags, signals, the record and messages.
namespace chaos {

inline constexpr std::uint8_t kShardCount = 2;

struct ProcessOptions {
  std::filesystem::path directory;
  std::uint16_t process_index = 0;
  std::uint32_t node_index = 0;
  std::uint32_t thread_count = 1;
  /// Those of servers 0 to 3. Servers 0 and 1 hold shard 0.
  std::vector<std::string> addresses;
  std::string faults;
  bool has_small_limits = false;

  void add_flags(CLI::App& app) {
    app.add_option("--directory", directory)->required();
    app.add_option("--process-index", process_index)->required();
    app.add_option("--node-index", node_index)->required();
    app.add_option("--addresses", addresses)->required()->expected(2 * kShardCount);
    app.add_option("--threads", thread_count);
    app.add_option("--faults", faults)->required();
    app.add_flag("--small-limits", has_small_limits);
  }
  crpc::Credentials load_credentials() const {
    return crpc::Credentials::load_file(directory / "cluster.key");
  }
  crpc::FaultOptions parse_faults() const {
    crpc::FaultOptions result = crpc::FaultOptions::parse(faults);
    result.seed = process_index;
    return result;
  }
  /// The harness switches a behaviour on by creating the file `name`.
  bool has_flag(const std::string& name) const { return std::filesystem::exists(directory / name); }
  crpc::Address get_address(int shard_index, bool is_second) const {
    return crpc::Address::resolve(addresses.at(2 * shard_index + (is_second ? 1 : 0)));
  }
  std::vector<crpc::Address> list_addresses(int shard_index, bool is_reversed) const {
    return {get_address(shard_index, is_reversed), get_address(shard_index, !is_reversed)};
  }

  /// Returns the records by call id.
  ApiCall* map_records() const {
    const std::string path = directory / "calls";
    const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
    void* records = mmap(nullptr, (kRegionCount << kRegionBits) * sizeof(ApiCall), PROT_READ | PROT_WRITE,
                         MAP_SHARED | MAP_NORESERVE, descriptor, 0);
    if (records == MAP_FAILED) throw fmt::system_error(errno, "cannot map '{}'", path);
    close(descriptor);
    return static_cast<ApiCall*>(records);
  }
};

inline std::string format_service_name(int shard_index) { return fmt::format("shard/{}", shard_index); }

inline std::int64_t get_time_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

inline void spin_for_microseconds(std::int64_t duration_us) {
  for (const std::int64_t end_time = get_time_ns() + duration_us * 1000; get_time_ns() < end_time;) {
  }
}

inline std::atomic<int> stop_signal;
inline std::atomic<bool> must_reload_keys;

/// Also makes the output line-buffered, so that SIGKILL loses none of it.
inline void install_signal_handlers() {
  setlinebuf(stdout);
  for (const int number : {SIGTERM, SIGINT})
    std::signal(number, [](int received) { stop_signal = received; });
  std::signal(SIGHUP, [](int) { must_reload_keys = true; });
}

struct RequestHeader {
  std::uint64_t call_id;
  std::uint32_t request_bytes;
  std::uint32_t response_bytes;
  std::uint32_t handler_us;
  std::uint32_t slot_count;
  std::uint64_t stream_position;
};

/// Returns bytes that depend on `seed` and their offset.
inline crpc::Buffer generate_payload(std::uint64_t seed, std::size_t size) {
  crpc::Buffer payload(size);
  for (std::size_t offset = 0; offset < size; offset += 8) {
    const std::uint64_t word = (seed + 1) * 0x9e3779b97f4a7c15 + offset;
    if (size - offset >= 8) {
      std::memcpy(payload.data() + offset, &word, 8);
    } else {
      std::memcpy(payload.data() + offset, &word, size - offset);
    }
  }
  return payload;
}

inline crpc::Buffer encode_request(const RequestHeader& header) {
  crpc::Buffer request = generate_payload(~header.call_id, header.request_bytes);
  std::memcpy(request.data(), &header, sizeof header);
  return request;
}

inline bool are_equal(crpc::ByteView actual, const crpc::Buffer& expected) {
  return crpc::as_text(actual) == crpc::as_text(expected.get_view());
}

}  // namespace chaos
