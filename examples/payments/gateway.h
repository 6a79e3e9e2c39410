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

/// A stored receipt with this checksum and no entries shows that the shard's journal had no shard count when
/// it passed this gateway's comparison.
inline constexpr std::uint32_t kInitializingChecksum = 1;

/// Turns a transfer into a debit, a credit and a settlement. Account `n` is on shard
/// `n % shard_addresses.size()`. The gateway stores only receipts: the source's shard records each pending
/// transfer, and any gateway completes it. Must outlive its server and its client, whose threads run its
/// coroutines.
class Gateway {
 public:
  /// Throws crpc::Error if it cannot use the files in `receipt_directory`. Without `accepts_journals`, it
  /// uses no initialized shard of which that directory has no receipt. With it, it first compares the
  /// journals.
  Gateway(crpc::Server& server, crpc::Client& client, const std::vector<crpc::Address>& shard_addresses,
          const std::filesystem::path& receipt_directory, bool accepts_journals = false);

  crpc::Task<> transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const;
  void move_shard(const ShardAddress& request, crpc::TypedCall<Receipt> call) const;
  void get_latest_receipt(const ShardAddress& request, crpc::TypedCall<Receipt> call) const;
  void finish_promotion(const Promotion& promotion, crpc::TypedCall<Receipt> call) const;
  crpc::Task<> get_total(const Query& query, crpc::TypedCall<Total> call) const;

 private:
  struct Refusal {
    std::string message =
        "the shard of source_account has not confirmed the shard count; start and upgrade every shard, and "
        "check the gateway's log";
    crpc::Status status = crpc::Status::kUnavailable;
  };

  struct ShardRoute {
    ShardRoute(crpc::MutableServerName name, crpc::Session retrying_session,
               const std::filesystem::path& receipt_path)
        : server_name(std::move(name)), session(std::move(retrying_session)), receipt_file(receipt_path) {}

    Receipt copy_receipt() const {
      const std::lock_guard lock(mutex);
      return latest_receipt;
    }

    /// Returns whether the shard may get a debit or a credit. It gives a receipt only to a gateway whose
    /// shard count is in its journal. A stored receipt does not count, because `--shards` may have changed
    /// since.
    bool is_routable() const {
      const std::lock_guard lock(mutex);
      return latest_receipt.entry_count() > 0;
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
    /// False while another gateway may have confirmed entries that `receipt_file` does not cover.
    mutable std::atomic<bool> accepts_receipts = false;
    /// The answer to a transfer while the shard is not routable.
    mutable Refusal refusal;
    /// The process that gave the first summary of the current comparison. Only initialize_journals uses it.
    mutable std::string compared_process_id;
  };

  const ShardRoute& get_shard(std::uint32_t account) const { return shards_[account % shards_.size()]; }
  /// Adds the metadata that the shard checks against its journal, and stores the answer's receipt.
  template <class Request, class Response>
  crpc::Task<crpc::TypedResult<Response>> call_shard(const ShardRoute& shard,
                                                     crpc::Method<Request, Response> method, Request request,
                                                     crpc::CallOptions options,
                                                     std::stop_token stop_token = {}) const;
  /// Calls the process of `shard.compared_process_id`, with `comparison_timeout_`.
  template <class Request, class Response>
  crpc::Task<crpc::TypedResult<Response>> call_compared_shard(const ShardRoute& shard,
                                                              crpc::Method<Request, Response> method,
                                                              Request request) const;
  /// Restores a deleted receipt file, also while the shard is silent, until the client is destroyed.
  static crpc::Task<> maintain_receipt_file(const ShardRoute& shard);
  /// Gets the shard's first receipt, and then repeats InitializeShard as the heartbeat, until the client is
  /// destroyed.
  crpc::Task<> initialize_shard(const ShardRoute& shard) const;
  /// Records the shard count in each journal that lacks it, and accepts the first receipt of each shard, if
  /// all shards answer and their journals match.
  crpc::Task<> initialize_journals() const;
  /// Copies the misrouted entries of `source` to the shards that own their accounts. Returns false after any
  /// failure, which it logs.
  crpc::Task<bool> copy_misrouted_entries(const ShardRoute& source, bool is_repeated) const;
  /// Returns one summary for each shard, or none after any failure, which it logs. A request without
  /// `includes_digests` begins a comparison, and sets each `compared_process_id`.
  crpc::Task<std::vector<JournalSummary>> fetch_summaries(SummaryRequest request) const;
  /// Returns whether each journal without an accepted receipt has the same settled transfers as the other
  /// shards have with it, and both steps of those between its own accounts. Logs a mismatch.
  bool compare_journals(const std::vector<JournalSummary>& summaries) const;
  static crpc::Task<> expire_promotion(const ShardRoute& shard, std::uint64_t promotion_id);
  /// One failure cancels the calls to the other shards.
  crpc::Task<std::optional<std::int64_t>> fetch_total(const ShardRoute& shard, crpc::CallOptions options,
                                                      std::stop_source stop_source) const;
  /// Completes a transfer whose debit is durable. Returns whether the credit is known to be durable too.
  crpc::Task<bool> credit_and_settle(TransferRequest transfer, crpc::CallOptions options) const;
  /// Completes the pending transfers of one shard, every second, until the client is destroyed.
  crpc::Task<> recover_transfers(const ShardRoute& shard) const;

  const bool accepts_journals_;
  std::deque<ShardRoute> shards_;
  /// Whether initialize_journals is running. Only that task uses the members after this one.
  mutable std::atomic<bool> is_initializing_ = false;
  mutable std::string logged_mismatch_;
  mutable std::string logged_summary_error_;
  /// SummaryRequest::partition_count. Doubles whenever a summary exceeds the message limit.
  mutable std::uint32_t partition_count_ = 1;
  /// Grows after each timeout, because a call may read the whole journal. It starts short, so that a call to
  /// a dead shard delays no later comparison.
  mutable std::chrono::seconds comparison_timeout_{1};
};

}  // namespace payments
