#pragma once

#include <crpc/crpc.h>

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <random>

#include "payments.crpc.h"
#include "receipt_file.h"
#include "shard_protocol.h"

namespace payments {

inline const std::string kGatewayServiceName = "payments/gateway";

/// Turns a transfer into a debit, a credit and a settlement. Account `n` is on shard
/// `n % shard_addresses.size()`. The gateway stores only receipts: the source's shard records each pending
/// transfer, and any gateway completes it. Must outlive its server and its client, whose threads run its
/// coroutines.
class Gateway {
 public:
  /// Throws crpc::Error if it cannot use the files in `receipt_directory`.
  Gateway(crpc::Server& server, crpc::Client& client, const std::vector<crpc::Address>& shard_addresses,
          const std::filesystem::path& receipt_directory);

  crpc::Task<> transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const;
  void move_shard(const ShardAddress& request, crpc::TypedCall<Receipt> call) const;
  void get_latest_receipt(const ShardAddress& request, crpc::TypedCall<Receipt> call) const;
  void finish_promotion(const Promotion& promotion, crpc::TypedCall<Receipt> call) const;
  crpc::Task<> get_total(const Query& query, crpc::TypedCall<Total> call) const;

 private:
  struct ShardRoute {
    ShardRoute(crpc::MutableServerName name, crpc::Session retrying_session,
               const std::filesystem::path& receipt_path)
        : server_name(std::move(name)), session(std::move(retrying_session)), receipt_file(receipt_path) {}

    Receipt copy_receipt() const {
      const std::lock_guard lock(mutex);
      return latest_receipt;
    }

    /// Returns the value of kPromotionEntryCountKey. The caller holds `mutex`.
    std::uint64_t get_promotion_entry_count() const {
      return pending_promotions.empty() ? 0 : pending_promotions.rbegin()->second;
    }

    crpc::MutableServerName server_name;
    /// Follows redirects, such as that of a standby to its primary.
    crpc::Session session;
    mutable ReceiptFile receipt_file;
    mutable std::mutex mutex;
    /// Has the highest `entry_count` of the shard's answers. A journal without it has lost confirmed entries.
    mutable Receipt latest_receipt;
    /// By `promotion_id`, the `entry_count` of each receipt with which a standby may still be promoted.
    mutable std::map<std::uint64_t, std::uint64_t> pending_promotions;
    /// Starts at a random value, so that a FinishPromotion for an earlier process matches nothing.
    mutable std::uint64_t last_promotion_id = std::uint64_t{std::random_device()()} << 31U;
    /// The highest `promotion_id` whose timeout has passed, or that began before a MoveShard.
    mutable std::uint64_t expired_promotion_id = 0;
    /// Whether the shard has rejected the shard count since its last successful call.
    mutable std::atomic<bool> rejects_shard_count = false;
  };

  const ShardRoute& get_shard(std::uint32_t account) const { return shards_[account % shards_.size()]; }
  /// Adds the metadata that the shard checks against its journal, and stores the answer's receipt.
  template <class Request, class Response>
  crpc::Task<crpc::TypedResult<Response>> call_shard(const ShardRoute& shard,
                                                     crpc::Method<Request, Response> method, Request request,
                                                     crpc::CallOptions options,
                                                     std::stop_token stop_token = {}) const;
  /// Repeats InitializeShard, which is also the heartbeat, until the client is destroyed.
  crpc::Task<> initialize_shard(const ShardRoute& shard) const;
  /// Returns whether `shard` may get a debit or a credit. A shard of the first release does not check the
  /// shard count, so it gets none while the receipt directory or another shard contradicts that count.
  bool is_routable(const ShardRoute& shard) const;
  static crpc::Task<> expire_promotion(const ShardRoute& shard, std::uint64_t promotion_id);
  /// One failure cancels the calls to the other shards.
  crpc::Task<std::optional<std::int64_t>> fetch_total(const ShardRoute& shard, crpc::CallOptions options,
                                                      std::stop_source stop_source) const;
  /// Completes a transfer whose debit is durable. Returns whether the credit is known to be durable too.
  crpc::Task<bool> credit_and_settle(TransferRequest transfer, crpc::CallOptions options) const;
  /// Completes the pending transfers of one shard, every second, until the client is destroyed.
  crpc::Task<> recover_transfers(const ShardRoute& shard) const;

  std::deque<ShardRoute> shards_;
  /// Holds the shard count that the shards have accepted, for the next gateway process.
  const std::filesystem::path shard_count_path_;
  /// The count that a shard has accepted from this process, or else the file's. Zero if there is neither.
  mutable std::atomic<std::size_t> accepted_shard_count_ = 0;
  /// Whether an InitializeShard call to shard 0 has finished, with any result.
  mutable std::atomic<bool> has_called_first_shard_ = false;
};

}  // namespace payments
