#pragma once

#include <chrono>
#include <string>
#include <string_view>

namespace payments {

/// The metadata of each call from a gateway to a shard: the length of its shard list, and the latest
/// Receipt that this shard has given it.
inline constexpr std::string_view kShardCountKey = "shard-count";
inline constexpr std::string_view kMinEntryCountKey = "min-entry-count";
inline constexpr std::string_view kChecksumKey = "journal-checksum";
/// The `process_id` of that Receipt. A call with another process's may be a retry from before the shard's
/// start, so its Receipt need not be the latest.
inline constexpr std::string_view kReceiptProcessIdKey = "receipt-process-id";
/// The `standby_id` of that Receipt. A call with another process's may predate the start of the standby.
inline constexpr std::string_view kReceiptStandbyIdKey = "receipt-standby-id";
/// The Receipt that an earlier gateway process stored. Its file may be old, so a journal that lacks it is
/// outdated, but one that has it need not be current.
inline constexpr std::string_view kStoredEntryCountKey = "stored-entry-count";
inline constexpr std::string_view kStoredChecksumKey = "stored-checksum";
/// The `entry_count` of the latest Receipt with which a standby may still be promoted, or 0.
inline constexpr std::string_view kPromotionEntryCountKey = "promotion-entry-count";
/// If this is 1, the shard answers only after its standby has revoked its promotion tokens.
inline constexpr std::string_view kRevokeTokensKey = "revoke-tokens";
/// 1 if the gateway has --accept-journals.
inline constexpr std::string_view kAcceptJournalsKey = "accept-journals";
/// The process whose journal the gateway is comparing, or empty. Any other process refuses the call.
inline constexpr std::string_view kComparedProcessIdKey = "compared-process-id";

/// How often a gateway calls each shard. A restarted shard answers other callers only after such a call.
inline constexpr std::chrono::milliseconds kHeartbeatInterval{100};

/// Servers state their service name and sessions expect it, so a wrong address reaches no other shard.
inline std::string get_shard_service_name(std::size_t shard_index) {
  return "payments/shard-" + std::to_string(shard_index);
}

}  // namespace payments
