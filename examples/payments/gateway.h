#pragma once

#include <crpc/crpc.h>

#include "payments.crpc.h"

namespace payments {

/// Turns a transfer into a debit and a credit. Account `n` is on shard `n % shard_addresses.size()`. The
/// gateway has no state: the frontend completes an interrupted transfer by repeating it.
class Gateway {
 public:
  Gateway(crpc::Server& server, crpc::Client& client, const std::vector<std::string>& shard_addresses);

  crpc::Task<> transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const;
  crpc::Task<> get_total(const TotalRequest& request, crpc::TypedCall<Total> call) const;

 private:
  const ShardClient& get_shard(std::uint32_t account) const { return shards_[account % shards_.size()]; }

  std::vector<ShardClient> shards_;
};

}  // namespace payments
