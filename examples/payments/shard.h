#pragma once

#include <crpc/crpc.h>

#include <map>
#include <mutex>
#include <set>

#include "journal.h"
#include "payments.crpc.h"
#include "replicator.h"
#include "shard_protocol.h"

namespace payments {

/// At most one of the two addresses is set.
struct ShardOptions {
  std::string journal_path;
  /// Makes this process the standby of that one, until it is promoted.
  std::optional<crpc::Address> primary{};
  /// Makes this process answer only what that standby has stored too.
  std::optional<crpc::Address> standby{};
  std::uint32_t shard_index = 0;
  /// The only shard count that the journal may record, or 0. Required until the journal has recorded one,
  /// unless this version created it and it has no transfer.
  std::uint32_t shard_count = 0;
  /// Promotes this process at its start. Only a gateway's receipt is checked.
  bool force_primary = false;
  /// How long after its start a shard refuses a journal stream, so that a process that an old journal does
  /// not name can call first. It refuses a gateway without a receipt for twice as long.
  crpc::Duration start_delay = std::chrono::milliseconds(500);
};

/// Holds balances, which start at zero. Only the identity "gateway" may change them. Must outlive its server
/// and its client.
class Shard {
 public:
  static constexpr std::int64_t kOverdraftLimit = 1000;

  /// Replays the journal and registers the methods. Throws crpc::Error if `options` contradict the journal.
  Shard(crpc::Server& server, crpc::Client& client, ShardOptions options);

  void initialize_shard(const Query& query, crpc::TypedCall<Receipt> call);
  void get_journal_summary(const SummaryRequest& request, crpc::TypedCall<JournalSummary> call);
  void list_misrouted_entries(const PageRequest& request, crpc::TypedCall<MisroutedEntries> call);
  void import_entries(const MisroutedEntries& page, crpc::TypedCall<Receipt> call);
  void debit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call);
  void credit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call);
  void settle_transfer(const TransferRequest& transfer, crpc::TypedCall<Receipt> call);
  void list_pending_transfers(const Query& query, crpc::TypedCall<TransferList> call);
  void get_total(const Query& query, crpc::TypedCall<Total> call);
  void get_promotion_token(const Query& query, crpc::TypedCall<Receipt> call);
  void promote_standby(const Receipt& latest_receipt, crpc::TypedCall<Receipt> call);
  void exchange_state(const ReplicaState& caller, crpc::TypedCall<ReplicaState> call);

 private:
  /// The source account and the transfer id.
  using TransferKey = std::pair<std::uint32_t, std::uint64_t>;

  /// What a peer's journal says of this process's.
  enum class JournalComparison : std::uint8_t {
    /// The peer has a lower epoch, or only entries that are here too.
    kCurrent,
    /// The peer has the same epoch, and entries that are not here.
    kLacksEntries,
    /// The peer has a higher epoch.
    kSuperseded,
  };

  /// What a call needs of the INITIALIZATION: it writes that entry, requires it, or prepares it.
  enum class CallKind : std::uint8_t { kInitialization, kTransfer, kSummary };

  static TransferKey get_key(const TransferRequest& transfer) {
    return {transfer.source_account(), transfer.transfer_id()};
  }
  /// Returns whether `entry` is a step of a transfer that belongs to another of `shard_count` shards.
  bool is_misrouted(const JournalEntry& entry, std::uint32_t shard_count) const;
  /// Runs a transaction of CallKind::kSummary. The receipt of an uninitialized journal is empty, because a
  /// gateway takes any other as proof that the shard has recorded the shard count.
  std::optional<Receipt> run_summary_transaction(crpc::ServerCall& call,
                                                 const std::function<void()>& operation);
  /// Runs `operation` under `mutex_`, and returns the journal's receipt once the standby has all that it
  /// wrote or read. Returns nullopt after answering `call`. After an exception, the caller's outcome is
  /// unknown.
  std::optional<Receipt> run_transaction(crpc::ServerCall& call, const std::function<void()>& operation,
                                         CallKind kind = CallKind::kTransfer);

  // The caller of these holds `mutex_`.
  /// Refuses or redirects `call` unless this process may answer it.
  void admit_call(crpc::ServerCall& call, CallKind kind);
  /// Sets `missing_receipt_` if the journal lacks the receipt that an earlier gateway process stored.
  void check_stored_receipt(const crpc::ServerCall& call);
  /// Refuses `call` while the shard waits for a gateway or a standby that could expose an old journal, or if
  /// it continues the comparison of another process's journal.
  void refuse_unverified_call(crpc::ServerCall& call, const Receipt& receipt) const;
  /// Returns whether the promotion that `call` reports as pending may promote a dropped standby.
  bool is_blocked_by_promotion(const crpc::ServerCall& call, bool is_initialization) const;
  /// Returns whether this version created the journal, and it has neither a shard count nor its own
  /// transfers.
  bool is_unused_new_journal() const;
  /// Returns whether the journal may be of the first release, and only a gateway would state its shard count.
  bool needs_shard_count() const;
  /// Returns whether the journal's transfers are those of this shard in a deployment of `shard_count` shards.
  /// With `is_forced`, misrouted entries are accepted. Otherwise logs the first one.
  bool matches_shard_count(std::uint32_t shard_count, bool is_forced);
  /// Returns JournalSummary::is_forced for a gateway's call. --force-primary alone may be a mere promotion.
  bool is_journal_forced(const crpc::ServerCall& call) const;
  /// Sets `digests` and `transfer_hashes` of `summary` for a deployment of `shard_count` shards.
  void compute_digests(const SummaryRequest& request, std::uint32_t shard_count,
                       JournalSummary& summary) const;
  bool lacks_step(const JournalEntry& entry) const;
  /// Commits another journal's `entry` unless this one has that step. A debit replaces a decline, because it
  /// has moved money. Returns false if the transfer's key has a debit of a different transfer.
  bool import_entry(const JournalEntry& entry);
  /// Removes the balances and the decisions of other shards' accounts, which those shards have imported.
  void erase_misrouted_state();
  /// Writes an entry to the journal, and only then applies it.
  void commit_entry(const JournalEntry& entry);
  void commit_step(JournalEntry::Step step, const TransferRequest& transfer, bool is_imported = false);
  void commit_role(JournalEntry::Step step, const std::optional<crpc::Address>& peer);
  void apply_entry(const JournalEntry& entry, std::size_t entry_count);
  ReplicaState get_state() const;
  std::string format_promotion_token() const { return process_id_ + '/' + std::to_string(revocation_count_); }
  JournalComparison compare_journal(const ReplicaState& peer_state) const;
  void apply_peer_state(const ReplicaState& state, const crpc::Address& peer);

  // Which process is the primary.
  void assume_role();
  /// Exchanges states with `peer` until the client is destroyed.
  crpc::Task<> watch_peer(crpc::Session session, crpc::Address peer);
  /// Ends this process's time as the primary. `peer` is nullopt for a caller, whose address is unknown.
  void yield_to_peer(const std::optional<crpc::Address>& peer);
  crpc::Task<> end_start_delay(crpc::Session session);
  /// Asks the process that `options_` names. Blocks, and returns an empty state if it does not answer.
  ReplicaState fetch_peer_state(bool revokes_tokens = false);

  // The standby's side of the journal stream.
  crpc::StreamHandler accept_journal(crpc::ServerCall& call);
  void receive_entry(crpc::StreamMessage& message, const std::string& writer_id,
                     std::size_t primary_entry_count);

  const ShardOptions options_;
  /// Names this process in the journal, across restarts.
  const std::string address_;
  const std::string process_id_;
  std::optional<Replicator> replicator_;
  std::optional<ShardClient> peer_client_;
  std::mutex mutex_;
  /// Precedes `journal_`, whose constructor creates the file.
  const bool is_new_journal_;
  Journal journal_;
  bool is_standby_ = false;
  /// Whether this standby has held its primary's whole journal since it started. Its disk may be old.
  bool has_caught_up_ = false;
  /// The `process_id_` of the primary whose stream this standby accepted last. Empty once a caller has
  /// shown a higher epoch than that primary's.
  std::string writer_id_;
  /// Whether the write of a PROMOTION has failed. The next start may find that entry.
  bool is_promotion_unknown_ = false;
  /// An increment revokes the promotion tokens that this process has returned.
  std::uint64_t revocation_count_ = 0;
  /// The highest epoch that a caller or a writer has shown this standby. A lower one is not current.
  std::uint64_t min_epoch_ = 0;
  /// A gateway's or a peer's receipt that the journal lacks. The shard refuses calls while that is so.
  Receipt missing_receipt_;
  /// What a primary has said of the journal's length. A shorter journal is not current.
  std::uint64_t min_entry_count_ = 0;
  /// The peers other than the standby that this process has not yet tried to reach.
  std::set<crpc::Address> unasked_peers_;
  /// The peers whose latest answer showed entries that the journal lacks.
  std::set<crpc::Address> newer_peers_;
  /// Any start may be on an old backup, so only a gateway is answered until the journal has been compared
  /// with a gateway's latest receipt.
  bool is_journal_verified_ = false;
  /// The `process_id_` of the standby that confirmed the last read.
  std::string standby_id_;
  /// The last `standby_id_` that a gateway has sent back. A later process may have replaced a promoted one,
  /// and a promotion moves the gateway, so other callers wait until it sends back the id of that process.
  std::string verified_standby_id_;
  bool is_in_start_delay_ = options_.start_delay > crpc::Duration::zero();
  bool is_in_gateway_delay_ = is_in_start_delay_;

  // The journal determines the rest.
  /// Zero before the INITIALIZATION.
  std::uint32_t shard_count_ = 0;
  /// Set when the journal records its shard count.
  bool has_misrouted_entries_ = false;
  /// Imported entries do not count.
  bool has_own_transfers_ = false;
  /// Caches the results of matches_shard_count by `shard_count`, because it reads the whole journal.
  std::map<std::uint32_t, bool> shard_count_matches_;
  std::uint64_t epoch_ = 0;
  /// The last PROMOTION, STANDBY_CHANGE or DEPOSITION, and the journal's length after it.
  JournalEntry role_entry_;
  std::uint64_t role_entry_count_ = 0;
  /// The other processes that those entries name, from the last PROMOTION on.
  std::set<crpc::Address> peers_;
  /// The standbys that were dropped after the last transfer step. Each may have been promoted before that,
  /// until it or a gateway shows otherwise.
  std::set<crpc::Address> dropped_standbys_;
  /// The journal's length after the last entry that dropped a standby.
  std::uint64_t drop_entry_count_ = 0;
  /// The same for each standby that was dropped after the last PROMOTION.
  std::map<crpc::Address, std::uint64_t> drop_entry_counts_;
  std::map<std::uint32_t, std::int64_t> balances_;
  /// The DEBIT or DECLINE of each transfer from an account of this shard.
  std::map<TransferKey, JournalEntry> decisions_;
  /// Debited, but not settled.
  std::set<TransferKey> pending_transfers_;
  std::set<TransferKey> credited_transfers_;
};

}  // namespace payments
