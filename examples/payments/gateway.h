#pragma once

#include <crpc/crpc.h>

#include "payments.crpc.h"

namespace payments {

inline const std::string kGatewayServiceName = "payments/gateway";

/// Servers state their service name and sessions expect it, so a wrong address reaches no other shard.
inline std::string get_shard_service_name(std::size_t shard_index) {
  return "payments/shard-" + std::to_string(shard_index);
}

/// Turns a transfer into a debit, a credit and a settlement. Account `n` is on shard
/// `n % shard_addresses.size()`. The gateway has no state: the source's shard records each pending transfer,
/// and any gateway completes it. Must outlive its server and its client, whose threads run its coroutines.
class Gateway {
 public:
  Gateway(crpc::Server& server, crpc::Client& client, const std::vector<crpc::Address>& shard_addresses);

  crpc::Task<> transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const;
  void move_shard(const ShardAddress& request, crpc::TypedCall<Receipt> call) const;
  crpc::Task<> get_total(const Query& query, crpc::TypedCall<Total> call) const;

 private:
  ShardClient get_shard(std::uint32_t account) const {
    return ShardClient(sessions_[account % sessions_.size()]);
  }
  /// Completes a transfer whose debit is durable. Returns whether the credit is known to be durable too.
  crpc::Task<bool> credit_and_settle(TransferRequest transfer, crpc::CallOptions options) const;
  /// Completes the pending transfers of one shard, every second, until the client is destroyed.
  crpc::Task<> recover_transfers(crpc::Session session) const;

  std::vector<crpc::MutableServerName> server_names_;
  /// They follow redirects, such as that of a standby to its primary.
  std::vector<crpc::Session> sessions_;
};

}  // namespace payments
