#pragma once

#include <deque>
#include <optional>

#include "checker/record_files.h"
#include "common/findings.h"

namespace chaos {

/// A call id is `client_id << 40 | call_index + 1`. Of n threads, thread t issues indexes t, t + n, and so
/// on.
inline constexpr unsigned kCallIndexBits = 40;

inline std::uint32_t get_client_id(std::uint64_t call_id) { return call_id >> kCallIndexBits; }
inline std::uint64_t get_call_index(std::uint64_t call_id) {
  return (call_id - 1) & ((1ULL << kCallIndexBits) - 1);
}
inline std::uint64_t make_call_id(std::uint64_t client_id, std::uint64_t call_index) {
  return (client_id << kCallIndexBits) + call_index + 1;
}

enum class Execution : std::uint8_t { kNoRow, kExecuted, kNotExecuted, kUnknown };

/// What a client was told about one call.
struct CallRecord {
  std::int64_t issued_ns = 0;
  std::int64_t finished_ns = 0;
  /// When the response arrived, in the completion or in the resolution.
  std::int64_t response_ns = 0;
  std::uint32_t response_crc = 0;
  std::uint32_t account = 0;
  std::int32_t balance = 0;
  std::uint16_t server_index = 0;
  /// The applied change of the balance, or without a response the requested one.
  std::int8_t delta = 0;
  Execution completion : 2 = Execution::kNoRow;
  Execution resolution : 2 = Execution::kNoRow;
  bool has_response = false;

  Execution get_final_execution() const { return resolution == Execution::kNoRow ? completion : resolution; }
};

/// The record of one `crpc-ledger load` process.
struct ClientHistory {
  std::uint32_t client_id = 0;
  std::uint32_t thread_count = 1;
  std::int64_t timeout_ns = 0;
  std::vector<std::string> servers;
  /// Absent if the process was killed, which loses its last rows.
  std::optional<std::uint64_t> issued_count;
  /// Of the updates that the client saw applied.
  std::uint64_t balance_digest = 0;
  std::deque<CallRecord> calls;  ///< By call index.
};

/// Reads a directory that recorded_client.py wrote, and runs the checks that need no other record: each
/// call finished exactly once, by its deadline, with a consistent result.
ClientHistory check_client_history(const Path& directory, Findings& findings);

}  // namespace chaos
