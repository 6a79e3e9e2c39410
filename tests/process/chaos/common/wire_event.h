#pragma once

#include <cstdint>

namespace chaos {

inline constexpr std::int32_t kInitialBalance = 10'000;

/// One record of a relay's event file: the first copy of a ledger call's request, or its complete response.
/// The order of the file is the order in which the relay received requests and forwarded responses.
struct WireEvent {
  std::uint64_t call_id = 0;
  std::uint32_t account = 0;
  std::uint32_t response_crc = 0;
  std::int32_t balance = 0;             ///< After the call. Responses only.
  std::uint16_t incarnation_index = 0;  ///< Of the call's connection, in order of first appearance.
  std::int8_t delta = 0;                ///< The requested change of the balance, or the applied one.
  bool is_response = false;
};

static_assert(sizeof(WireEvent) == 24);

}  // namespace chaos
