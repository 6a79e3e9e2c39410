#pragma once

#include <string>

#include "crpc/replication/recovery.h"
#include "crpc/replication/replica_status.h"
#include "crpc/typed.h"

/// The operators' methods. Call them on a plain Session to one replica, which expects the service name of
/// that replica's shard. See ReplicaOptions::operator_identities. A request that cannot be met is refused
/// with Status::kUnavailable and the reason.
namespace crpc::replication {

struct EmptyMessage {};

struct TransferRequest {
  /// The next primary. With port 0, the most up-to-date backup.
  Address target;
};

struct RecoverRequest {
  /// The end of the log in the ReplicaStatus that the operator has seen. The request is refused if the log
  /// has lost that entry or has a later epoch.
  Epoch last_epoch = 0;
  std::uint64_t last_index = 0;
};

/// Any replica answers this.
inline constexpr Method<EmptyMessage, ReplicaStatus> kGetStatus{0xFF30};

/// These three respond once the change has begun; kGetStatus shows its progress. The first goes to the
/// primary.
inline constexpr Method<TransferRequest, EmptyMessage> kTransferPrimary{0xFF32};
/// Continues the shard from the copy of the replica that is called. Updates that this copy lacks are lost.
inline constexpr Method<RecoveryPlan, EmptyMessage> kExecuteRecoveryPlan{0xFF34};
/// The same without a plan, for tools and replicas of earlier releases. A replica that does not serve refuses
/// it if the shard has moved since the store's record.
inline constexpr Method<RecoverRequest, EmptyMessage> kRecoverShard{0xFF33};

}  // namespace crpc::replication

template <>
struct crpc::Codec<crpc::replication::ReplicaStatus> {
  static constexpr bool kCopiesInput = true;

  static std::size_t get_encoded_size(const replication::ReplicaStatus& status);
  static void encode_message(const replication::ReplicaStatus& status, std::span<std::byte> output);
  static bool decode_message(ByteView input, replication::ReplicaStatus& status);
};
