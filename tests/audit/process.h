#pragma once

#include <crpc/crpc.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstring>

#include "record.h"

// What the audit's server and client share: flags, signals and messages.
namespace audit {

struct ProcessOptions {
  std::string directory;
  std::uint16_t process_index = 0;
  std::uint32_t thread_count = 1;
  std::string faults;
  bool has_small_limits = false;

  void add_flags(CLI::App& app) {
    app.add_option("--directory", directory)->required();
    app.add_option("--process-index", process_index)->required();
    app.add_option("--threads", thread_count);
    app.add_option("--faults", faults)->required();
    app.add_flag("--small-limits", has_small_limits);
  }
  crpc::Credentials load_credentials() const { return crpc::Credentials::load_file(directory + "/key"); }
  crpc::FaultOptions parse_faults() const {
    crpc::FaultOptions result = crpc::FaultOptions::parse(faults);
    result.seed = process_index;
    return result;
  }
};

inline std::atomic<int> stop_signal;
inline std::atomic<bool> must_reload_keys;

inline void install_signal_handlers() {
  for (const int number : {SIGTERM, SIGINT})
    std::signal(number, [](int received) { stop_signal = received; });
  std::signal(SIGHUP, [](int) { must_reload_keys = true; });
}

inline std::string format_address(int server_index) { return fmt::format("10.9.{}.2:7400", server_index); }

struct RequestHeader {
  std::uint64_t call_id;
  std::uint32_t request_bytes;
  std::uint32_t response_bytes;
  std::uint32_t handler_us;
  std::uint32_t slot_count;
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

}  // namespace audit
