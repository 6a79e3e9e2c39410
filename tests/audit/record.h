#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <string>
#include <system_error>

// All processes write into one sparse, shared file, so SIGKILL loses nothing that was recorded.
namespace audit {

/// kCredit is the method of crpc-ledger.
enum Method : std::uint8_t {
  kCredit = 1,
  kInline,
  kDeferred,
  kWorkerPool,
  kWithheld,
  kForward,
  kFail,
  kRefuse
};

inline constexpr std::uint8_t kLedgerIndex = 2;
inline constexpr int kCallIndexBits = 26;
inline constexpr std::uint64_t kMaxProcessCount = 1024;

/// Times are nanoseconds of CLOCK_MONOTONIC. python_client.py has the same layout.
struct CallRecord {
  std::int64_t submit_time;
  std::int64_t deadline;
  std::int64_t finish_time;
  std::int64_t return_time;     ///< When Session::call returned.
  std::int64_t transmit_delay;  ///< From submission to the first transmission, or 0 if not measured.
  std::uint32_t balance;
  std::uint16_t session_id;
  std::uint8_t workload_index;
  std::uint8_t server_index;
  std::uint8_t method;
  std::uint8_t is_pinned;
  std::uint8_t status;
  std::uint8_t execution;
  std::atomic<std::uint8_t> finish_count;
  std::uint8_t resolved_execution;
  std::atomic<std::uint8_t> resolution_count;
  std::uint8_t has_wrong_bytes;
  std::atomic<std::uint8_t> run_count;
  std::uint8_t run_server_index;
  std::uint16_t run_process_index;
  std::uint8_t exceeds_slots;
  std::uint8_t is_resolved_early;
};
static_assert(sizeof(CallRecord) == 64);

/// Returns the records by call id, which is `process_index << kCallIndexBits | call_index`.
inline CallRecord* map_records(const std::string& directory) {
  constexpr std::size_t kBytes = (kMaxProcessCount << kCallIndexBits) * sizeof(CallRecord);
  const std::string path = directory + "/calls";
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0 || ftruncate(descriptor, kBytes) != 0)
    throw std::system_error(errno, std::generic_category(), path);
  void* records = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, descriptor, 0);
  if (records == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
  close(descriptor);
  return static_cast<CallRecord*>(records);
}

inline std::int64_t get_time_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

inline constexpr std::uint32_t kAccountCount = 1024;
inline std::uint32_t get_account(std::uint64_t call_id) { return call_id % kAccountCount; }

}  // namespace audit
