#pragma once

#include <crpc/crpc.h>
#include <crpc/replication/sharded_session.h>

#include <functional>

#include "payments.crpc.h"

namespace payments {

inline constexpr std::string_view kGatewayServiceName = "payments/gateway";

/// Turns a transfer into a debit, a credit and a settlement. It has no state: the source's shard records each
/// pending transfer, and any gateway completes it. Must outlive its server and the client of `shards`, whose
/// threads run its coroutines.
class Gateway {
 public:
  using DebitObserver = std::function<void(const TransferRequest&)>;

  /// `on_debit` runs before each attempt to credit a transfer. A debit stays pending until such an attempt
  /// succeeds, so some gateway reports each one, whichever processes crash.
  Gateway(crpc::Server& server, crpc::replication::ShardedSession shards, DebitObserver on_debit);

  crpc::Task<> transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const;
  crpc::Task<> get_total(const Query& query, crpc::TypedCall<Total> call) const;

 private:
  ShardClient get_shard(std::uint32_t account) const {
    return ShardClient(shards_.get_shard(account % shards_.get_shard_count()));
  }
  /// Completes a transfer whose debit is durable. Returns whether the credit is known to be durable too.
  crpc::Task<bool> credit_and_settle(TransferRequest transfer, crpc::CallOptions options) const;
  /// Completes the pending transfers of one shard, every second, until the client is destroyed.
  crpc::Task<> recover_transfers(crpc::Session session) const;

  crpc::replication::ShardedSession shards_;
  DebitObserver on_debit_;
};

}  // namespace payments
