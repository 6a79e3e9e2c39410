#include "shard.h"

#include <google/protobuf/util/message_differencer.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <random>
#include <utility>

#include "log.h"

namespace payments {
namespace {

constexpr const char* kMissingShardCountMessage =
    "the journal has no shard count; restart each shard with --shard-count N, where N is the number of "
    "shards that the deployment had before the upgrade";

/// Returns whether this version created the journal at `path`, or is about to. The first release's journal of
/// an unused shard is empty too, so a marker file records that.
bool mark_new_journal(const std::string& path) {
  const std::string marker_path = path + ".created";
  if (!std::filesystem::exists(path)) std::ofstream(marker_path).close();
  return std::filesystem::exists(marker_path);
}

/// Returns 0 if the call's metadata lacks `key`.
std::uint64_t read_count(const crpc::ServerCall& call, std::string_view key) {
  return std::stoull(std::string(call.get_metadata().find(key).value_or("0")));
}

/// Returns an empty receipt unless the caller is a gateway.
Receipt read_receipt(const crpc::ServerCall& call, std::string_view entry_count_key,
                     std::string_view checksum_key) {
  Receipt receipt;
  if (call.get_identity() != "gateway") return receipt;
  receipt.set_entry_count(read_count(call, entry_count_key));
  receipt.set_checksum(read_count(call, checksum_key));
  return receipt;
}

/// A wildcard address is the same on every machine, so the host name replaces it.
std::string format_owner_address(const crpc::Address& address) {
  std::string text = address.to_string();
  if (!text.starts_with("0.0.0.0:") && !text.starts_with("[::]:")) return text;
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  if (gethostname(host_name.data(), host_name.size()) != 0) throw crpc::Error("cannot read the host name");
  return host_name.data() + (':' + std::to_string(address.port));
}

std::string generate_process_id() {
  std::random_device device;
  return std::to_string(std::uniform_int_distribution<std::uint64_t>()(device));
}

/// Has the same value in every process. Applies the SplitMix64 function after each field.
std::uint64_t hash_transfer(const TransferRequest& transfer) {
  const std::array<std::uint64_t, 4> fields{transfer.transfer_id(), transfer.source_account(),
                                            transfer.destination_account(),
                                            static_cast<std::uint64_t>(transfer.amount())};
  std::uint64_t hash = 0;
  for (const std::uint64_t field : fields) {
    hash += field + 0x9e3779b97f4a7c15U;
    hash = (hash ^ (hash >> 30U)) * 0xbf58476d1ce4e5b9U;
    hash = (hash ^ (hash >> 27U)) * 0x94d049bb133111ebU;
    hash ^= hash >> 31U;
  }
  return hash;
}

template <class Response>
void respond_after_transaction(crpc::TypedCall<Response>& call, const std::optional<Receipt>& receipt,
                               Response response = {}) {
  if (!receipt) return;
  response.set_entry_count(receipt->entry_count());
  response.set_checksum(receipt->checksum());
  response.set_process_id(receipt->process_id());
  response.set_standby_id(receipt->standby_id());
  call.respond(response);
}

}  // namespace

Shard::Shard(crpc::Server& server, crpc::Client& client, ShardOptions options)
    : options_(std::move(options)),
      address_(format_owner_address(server.get_local_address())),
      process_id_(generate_process_id()),
      is_new_journal_(mark_new_journal(options_.journal_path)),
      journal_(options_.journal_path) {
  std::size_t entry_count = 0;
  for (const JournalEntry& entry : journal_.get_entries()) apply_entry(entry, ++entry_count);
  if (options_.shard_count != 0 && shard_count_ != 0 && options_.shard_count != shard_count_)
    throw crpc::Error("the journal " + options_.journal_path + " has recorded " +
                      std::to_string(shard_count_) + " shards, but --shard-count is " +
                      std::to_string(options_.shard_count));
  assume_role();
  if (!is_standby_ && needs_shard_count()) log_message(kMissingShardCountMessage);

  // The handlers block on the journal, its mutex and the standby, so they run on workers.
  const auto allow_only = [](const std::string& identity) {
    return crpc::MethodOptions{.dispatch = crpc::Dispatch::kWorkerPool, .allowed_identities = {identity}};
  };
  ShardService::register_methods(server, *this,
                                 {.initialize_shard = allow_only("gateway"),
                                  .get_journal_summary = allow_only("gateway"),
                                  .list_misrouted_entries = allow_only("gateway"),
                                  .import_entries = allow_only("gateway"),
                                  .debit_account = allow_only("gateway"),
                                  .credit_account = allow_only("gateway"),
                                  .settle_transfer = allow_only("gateway"),
                                  .list_pending_transfers = allow_only("gateway"),
                                  .get_total = {.dispatch = crpc::Dispatch::kWorkerPool},
                                  .get_promotion_token = allow_only("operator"),
                                  .promote_standby = allow_only("operator"),
                                  .exchange_state = allow_only("shard")});
  crpc::register_stream(
      server, kJournalStream, [this](crpc::ServerCall& call) { return accept_journal(call); },
      allow_only("shard"));

  const auto open_session = [&](const crpc::Address& peer) {
    return client.open_session(peer, {.service_name = get_shard_service_name(options_.shard_index)});
  };
  const crpc::RetryOptions retry_options{.resolution_timeout = crpc::Duration::zero()};
  if (const auto& peer = options_.standby ? options_.standby : options_.primary)
    peer_client_.emplace(crpc::make_retrying_session(open_session(*peer), retry_options));
  if (options_.standby)
    replicator_.emplace(open_session(*options_.standby), process_id_, journal_.get_entries());
  // A task can change `peers_`, so the loop uses a copy. A standby shows its journal to its primary.
  for (const crpc::Address& peer : is_standby_ ? std::set{*options_.primary} : peers_)
    crpc::spawn_task(watch_peer(crpc::make_retrying_session(open_session(peer), retry_options), peer));
  if (is_in_start_delay_) crpc::spawn_task(end_start_delay(open_session(server.get_local_address())));
}

void Shard::initialize_shard(const Query& /*query*/, crpc::TypedCall<Receipt> call) {
  const auto initialize_once = [&] {
    if (shard_count_ != 0) return;
    JournalEntry entry;
    entry.set_step(JournalEntry::INITIALIZATION);
    entry.set_shard_index(options_.shard_index);
    entry.set_shard_count(read_count(call.get_call(), kShardCountKey));
    if (role_entry_.step() == JournalEntry::PROMOTION && role_entry_.address().empty()) {
      entry.set_address(address_);
      if (options_.primary) entry.set_peer_address(options_.primary->to_string());
    }
    commit_entry(entry);
  };
  respond_after_transaction(call,
                            run_transaction(call.get_call(), initialize_once, CallKind::kInitialization));
}

void Shard::get_journal_summary(const SummaryRequest& request, crpc::TypedCall<JournalSummary> call) {
  JournalSummary summary;
  const auto fill_summary = [&] {
    summary.set_is_forced(is_journal_forced(call.get_call()));
    summary.set_compared_process_id(process_id_);
    if (request.includes_digests()) {
      compute_digests(request, read_count(call.get_call(), kShardCountKey), summary);
    } else {
      const std::uint32_t shard_count = read_count(call.get_call(), kShardCountKey);
      for (const TransferKey& key : pending_transfers_) {
        const JournalEntry& debit = decisions_.at(key);
        if (!is_misrouted(debit, shard_count)) summary.add_pending_hashes(hash_transfer(debit.transfer()));
      }
    }
  };
  const auto receipt = run_summary_transaction(call.get_call(), fill_summary);
  respond_after_transaction(call, receipt, std::move(summary));
}

void Shard::list_misrouted_entries(const PageRequest& request, crpc::TypedCall<MisroutedEntries> call) {
  constexpr int kMaxPageEntryCount = 100;
  MisroutedEntries page;
  const auto fill_page = [&] {
    if (shard_count_ != 0 && !has_misrouted_entries_) return;
    const std::uint32_t shard_count = read_count(call.get_call(), kShardCountKey);
    const std::vector<JournalEntry>& entries = journal_.get_entries();
    std::size_t index = request.start_index();
    for (; index < entries.size() && page.entries_size() < kMaxPageEntryCount; ++index) {
      if (is_misrouted(entries[index], shard_count)) *page.add_entries() = entries[index];
    }
    if (index < entries.size()) page.set_next_index(index);
  };
  const auto receipt = run_summary_transaction(call.get_call(), fill_page);
  respond_after_transaction(call, receipt, std::move(page));
}

void Shard::import_entries(const MisroutedEntries& page, crpc::TypedCall<Receipt> call) {
  std::string error_message;
  const auto import_page = [&] {
    if (page.entry_count() != 0 && shard_count_ != 0) return;  // Both journals are from after the copy.
    const bool must_have_entries =
        page.is_repeated() && shard_count_ == 0 && !is_journal_forced(call.get_call());
    const std::uint32_t shard_count = read_count(call.get_call(), kShardCountKey);
    for (const JournalEntry& entry : page.entries()) {
      if (is_misrouted(entry, shard_count)) continue;
      if (must_have_entries && lacks_step(entry)) {
        error_message = "the journal of shard " + std::to_string(options_.shard_index) +
                        " is from before the upgrade; check --journal, or accept its loss with "
                        "--force-primary and --accept-journals";
      } else if (!import_entry(entry)) {
        error_message = "account " + std::to_string(entry.transfer().source_account()) +
                        " has two different debits with transfer_id " +
                        std::to_string(entry.transfer().transfer_id());
      }
      if (!error_message.empty()) return;
    }
  };
  const auto receipt = run_summary_transaction(call.get_call(), import_page);
  if (receipt && !error_message.empty()) return call.fail(error_message);
  respond_after_transaction(call, receipt);
}

bool Shard::lacks_step(const JournalEntry& entry) const {
  const TransferKey key = get_key(entry.transfer());
  const auto decision = decisions_.find(key);
  const bool is_debited = decision != decisions_.end() && decision->second.step() == JournalEntry::DEBIT;
  return (entry.step() == JournalEntry::DEBIT && !is_debited) ||
         (entry.step() == JournalEntry::DECLINE && decision == decisions_.end()) ||
         (entry.step() == JournalEntry::CREDIT && !credited_transfers_.contains(key)) ||
         (entry.step() == JournalEntry::SETTLEMENT && pending_transfers_.contains(key));
}

bool Shard::import_entry(const JournalEntry& entry) {
  if (lacks_step(entry)) commit_step(entry.step(), entry.transfer(), /*is_imported=*/true);
  return entry.step() != JournalEntry::DEBIT ||
         hash_transfer(decisions_.at(get_key(entry.transfer())).transfer()) ==
             hash_transfer(entry.transfer());
}

bool Shard::is_misrouted(const JournalEntry& entry, std::uint32_t shard_count) const {
  switch (entry.step()) {
    case JournalEntry::CREDIT:
      return entry.transfer().destination_account() % shard_count != options_.shard_index;
    case JournalEntry::DECLINE:
    case JournalEntry::DEBIT:
    case JournalEntry::SETTLEMENT:
      return entry.transfer().source_account() % shard_count != options_.shard_index;
    default:
      return false;  // A PROMOTION of the first release has an empty transfer.
  }
}

void Shard::erase_misrouted_state() {
  const auto is_foreign = [&](std::uint32_t account) {
    return account % shard_count_ != options_.shard_index;
  };
  has_misrouted_entries_ |=
      std::erase_if(balances_, [&](const auto& balance) { return is_foreign(balance.first); }) > 0;
  has_misrouted_entries_ |=
      std::erase_if(decisions_, [&](const auto& decision) { return is_foreign(decision.first.first); }) > 0;
  std::erase_if(pending_transfers_, [&](const TransferKey& key) { return is_foreign(key.first); });
}

void Shard::compute_digests(const SummaryRequest& request, std::uint32_t shard_count,
                            JournalSummary& summary) const {
  const std::set<std::uint64_t> excluded_hashes(request.excluded_hashes().begin(),
                                                request.excluded_hashes().end());
  std::vector<std::vector<std::uint64_t>> shard_hashes(shard_count);
  for (const JournalEntry& entry : journal_.get_entries()) {
    const bool is_credit = entry.step() == JournalEntry::CREDIT;
    if (!is_credit && entry.step() != JournalEntry::SETTLEMENT) continue;
    if (is_misrouted(entry, shard_count)) continue;
    const TransferRequest& transfer = entry.transfer();
    const std::uint32_t other_account =
        is_credit ? transfer.source_account() : transfer.destination_account();
    const std::uint64_t hash = hash_transfer(transfer);
    if (hash % std::max(request.partition_count(), 1U) != request.partition_index()) continue;
    const std::uint32_t other_index = other_account % shard_count;
    const bool is_own_settlement = other_index == options_.shard_index && !is_credit;
    if (!excluded_hashes.contains(hash))
      shard_hashes[other_index].push_back(is_own_settlement ? -hash : hash);
  }
  for (int index = 0; index < std::ssize(shard_hashes); ++index) {
    std::vector<std::uint64_t>& hashes = shard_hashes[index];
    summary.add_digests(std::accumulate(hashes.begin(), hashes.end(), std::uint64_t{0}));
    const bool is_peer_forced = index < request.is_forced_size() && request.is_forced(index);
    if (std::cmp_equal(index, options_.shard_index) || (!summary.is_forced() && !is_peer_forced)) continue;
    std::ranges::sort(hashes);
    (*summary.mutable_transfer_hashes())[index].mutable_hashes()->Add(hashes.begin(), hashes.end());
  }
}

bool Shard::is_journal_forced(const crpc::ServerCall& call) const {
  // --force-primary covers no loss after a gateway has used this process: it may have been replaced since. A
  // gateway with a receipt can tell, and still needs the flag to compare the remaining journals with this
  // one.
  const bool is_flag_valid = !is_journal_verified_ || read_count(call, kMinEntryCountKey) > 0;
  return options_.force_primary && is_flag_valid && read_count(call, kAcceptJournalsKey) != 0;
}

void Shard::debit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) {
  if (transfer.amount() <= 0) return call.fail("amount must be positive", INVALID_AMOUNT);
  JournalEntry decision;
  const auto decide_transfer = [&] {
    if (!decisions_.contains(get_key(transfer))) {
      // A decline is recorded too. Otherwise a delayed attempt could succeed after the decline was reported.
      const bool has_funds = balances_[transfer.source_account()] - transfer.amount() >= -kOverdraftLimit;
      commit_step(has_funds ? JournalEntry::DEBIT : JournalEntry::DECLINE, transfer);
    }
    decision = decisions_.at(get_key(transfer));
  };
  const auto receipt = run_transaction(call.get_call(), decide_transfer);
  Receipt response;
  if (!google::protobuf::util::MessageDifferencer::Equivalent(decision.transfer(), transfer)) {
    response.set_decline(TRANSFER_ID_REUSED);
  } else if (decision.step() == JournalEntry::DECLINE) {
    response.set_decline(INSUFFICIENT_FUNDS);
  }
  respond_after_transaction(call, receipt, response);
}

void Shard::credit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) {
  const auto credit_once = [&] {
    if (!credited_transfers_.contains(get_key(transfer))) commit_step(JournalEntry::CREDIT, transfer);
  };
  respond_after_transaction(call, run_transaction(call.get_call(), credit_once));
}

void Shard::settle_transfer(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) {
  const auto settle_once = [&] {
    if (pending_transfers_.contains(get_key(transfer))) commit_step(JournalEntry::SETTLEMENT, transfer);
  };
  respond_after_transaction(call, run_transaction(call.get_call(), settle_once));
}

void Shard::list_pending_transfers(const Query& /*query*/, crpc::TypedCall<TransferList> call) {
  TransferList list;
  const auto fill_list = [&] {
    // Each destination shard has its own limit, so an unavailable one does not keep the others off the list.
    const std::uint32_t limit = std::clamp(50'000 / shard_count_, 1U, 1000U);
    std::map<std::uint32_t, std::uint32_t> transfer_counts;
    for (const TransferKey& key : pending_transfers_) {
      const TransferRequest& transfer = decisions_.at(key).transfer();
      if (++transfer_counts[transfer.destination_account() % shard_count_] <= limit)
        *list.add_transfers() = transfer;
    }
  };
  const auto receipt = run_transaction(call.get_call(), fill_list);
  respond_after_transaction(call, receipt, std::move(list));
}

void Shard::get_total(const Query& /*query*/, crpc::TypedCall<Total> call) {
  Total total;
  const auto sum_balances = [&] {
    for (const auto& [account, balance] : balances_) total.set_amount(total.amount() + balance);
  };
  const auto receipt = run_transaction(call.get_call(), sum_balances);
  respond_after_transaction(call, receipt, total);
}

std::optional<Receipt> Shard::run_summary_transaction(crpc::ServerCall& call,
                                                      const std::function<void()>& operation) {
  bool is_initialized = false;
  const auto run_operation = [&] {
    is_initialized = shard_count_ != 0;
    operation();
  };
  auto receipt = run_transaction(call, run_operation, CallKind::kSummary);
  if (receipt && !is_initialized) receipt->Clear();
  return receipt;
}

std::optional<Receipt> Shard::run_transaction(crpc::ServerCall& call, const std::function<void()>& operation,
                                              CallKind kind) {
  const bool is_gateway = call.get_identity() == "gateway";
  std::unique_lock lock(mutex_);
  admit_call(call, kind);
  if (!call) return std::nullopt;
  const std::size_t previous_entry_count = journal_.get_entries().size();
  operation();
  Receipt receipt = journal_.make_receipt(journal_.get_entries().size());
  receipt.set_process_id(process_id_);
  receipt.set_standby_id(standby_id_);
  const auto receipt_standby_id = call.get_metadata().find(kReceiptStandbyIdKey);
  if (is_gateway && receipt_standby_id == standby_id_) verified_standby_id_ = standby_id_;
  lock.unlock();
  if (!replicator_) return receipt;
  replicator_->wait_for_standby();
  // A standby that has stored a new entry was not promoted before this call. A read has no such proof.
  const bool has_written = receipt.entry_count() > previous_entry_count;
  const bool revokes_tokens = is_gateway && read_count(call, kRevokeTokensKey) != 0;
  if (has_written && !revokes_tokens) return receipt;
  const ReplicaState standby = fetch_peer_state(revokes_tokens);
  lock.lock();
  if (standby.is_standby() && standby.writer_id() == process_id_ &&
      compare_journal(standby) == JournalComparison::kCurrent &&
      standby.receipt().entry_count() >= receipt.entry_count()) {
    standby_id_ = standby.process_id();
    receipt.set_standby_id(standby_id_);
    // A gateway of an earlier version sends no `standby_id`.
    if (is_gateway && receipt_standby_id.value_or(standby_id_) == standby_id_)
      verified_standby_id_ = standby_id_;
    if (is_gateway || standby_id_ == verified_standby_id_) return receipt;
    call.refuse("the standby may have lost its promotion: no gateway has called since it started");
    return std::nullopt;
  }
  if (has_written) throw crpc::Error("the standby has not revoked its promotion tokens");
  call.refuse("the standby is unavailable or promoted");
  return std::nullopt;
}

void Shard::admit_call(crpc::ServerCall& call, CallKind kind) {
  const bool is_initialization = kind == CallKind::kInitialization;
  if (is_standby_) return call.redirect(*options_.primary);
  if (role_entry_.step() == JournalEntry::DEPOSITION) {
    if (role_entry_.peer_address().empty()) return call.refuse("this primary was deposed by a promotion");
    return call.redirect(crpc::Address::resolve(role_entry_.peer_address()));
  }
  if (!unasked_peers_.empty())
    return call.refuse("the shard is asking its former peers for a newer promotion");
  if (replicator_ && !replicator_->is_connected()) return call.refuse("the standby is unavailable");

  const bool is_gateway = call.get_identity() == "gateway";
  const Receipt receipt = read_receipt(call, kMinEntryCountKey, kChecksumKey);
  check_stored_receipt(call);
  if (!journal_.contains_receipt(receipt)) missing_receipt_ = receipt;
  if (!journal_.contains_receipt(missing_receipt_))
    return call.refuse("the journal lacks confirmed entries: entry " +
                       std::to_string(missing_receipt_.entry_count()) + " is missing or differs");
  if (!newer_peers_.empty())
    return call.refuse("the journal lacks entries that " + newer_peers_.begin()->to_string() +
                       " has; continue with the newest journal");
  if (is_blocked_by_promotion(call, is_initialization))
    return call.refuse(
        "the standby changed during a promotion; repeat promote, or stop that standby and pass "
        "--force-primary");
  // The gateway allows a dropped standby's promotion until it has a receipt of the drop. It gets that from
  // InitializeShard. A gateway without any receipt may have missed a promotion.
  if (receipt.entry_count() >= drop_entry_count_) dropped_standbys_.clear();
  if (!dropped_standbys_.empty() && (!is_initialization || receipt.entry_count() == 0))
    return call.refuse("the former standby " + dropped_standbys_.begin()->to_string() +
                       " may have been promoted; start it, or pass --force-primary if it was not");
  if (shard_count_ == 0 && kind == CallKind::kTransfer)
    return call.refuse(needs_shard_count() ? kMissingShardCountMessage
                                           : "no gateway has initialized the journal");
  refuse_unverified_call(call, receipt);
  if (!call) return;

  const std::uint64_t shard_count = read_count(call, kShardCountKey);
  if (needs_shard_count()) return call.refuse(kMissingShardCountMessage, crpc::Status::kWrongService);
  // Empty journals match each other, so the gateway could not tell that every path is wrong.
  if (options_.shard_count != 0 && is_unused_new_journal() && !options_.force_primary) {
    return call.refuse("--shard-count is for an upgrade, but the journal of shard " +
                           std::to_string(options_.shard_index) +
                           " is new; check --journal, or omit --shard-count for a new deployment",
                       crpc::Status::kWrongService);
  }
  if (is_gateway && !matches_shard_count(shard_count, is_journal_forced(call))) {
    return call.refuse("the journal is not that of shard " + std::to_string(options_.shard_index) + " of " +
                           std::to_string(shard_count) +
                           "; check --shards, --shard-count, --index and --journal",
                       crpc::Status::kWrongService);
  }
  // A gateway of an earlier version sends no `process_id`.
  if (!is_gateway || call.get_metadata().find(kReceiptProcessIdKey).value_or(process_id_) != process_id_)
    return;
  // Until the gateway has a receipt of the STANDBY_CHANGE, it allows the promotion of the former standby.
  if (role_entry_.step() != JournalEntry::STANDBY_CHANGE || receipt.entry_count() >= role_entry_count_)
    is_journal_verified_ = true;
}

void Shard::check_stored_receipt(const crpc::ServerCall& call) {
  const Receipt stored_receipt = read_receipt(call, kStoredEntryCountKey, kStoredChecksumKey);
  if (!journal_.contains_receipt(stored_receipt) && journal_.contains_receipt(missing_receipt_)) {
    log_message("refusing calls: this journal lacks the receipt in the gateway's --receipt-directory");
    missing_receipt_ = stored_receipt;
  }
}

void Shard::refuse_unverified_call(crpc::ServerCall& call, const Receipt& receipt) const {
  const std::string_view compared_process_id = call.get_metadata().find(kComparedProcessIdKey).value_or("");
  if (!compared_process_id.empty() && compared_process_id != process_id_)
    return call.refuse("the shard has restarted or moved during the comparison of the journals");
  if (is_journal_verified_) return;
  if (call.get_identity() != "gateway")
    return call.refuse("the journal may be an old backup's: no gateway has called since the shard started");
  if (is_in_gateway_delay_ && receipt.entry_count() == 0 && !options_.force_primary)
    return call.refuse("the journal may be an old backup's: the shard is waiting for a standby's call");
}

bool Shard::is_blocked_by_promotion(const crpc::ServerCall& call, bool is_initialization) const {
  // The standby of that receipt may be promoted at any time, and gets no entry after a STANDBY_CHANGE.
  const std::uint64_t promotion_entry_count = read_count(call, kPromotionEntryCountKey);
  const bool is_revocation = is_initialization && read_count(call, kRevokeTokensKey) != 0;
  const auto is_promotable = [&](const auto& drop) {
    // run_transaction answers a revocation only after the current standby has carried it out.
    return promotion_entry_count < drop.second && (!is_revocation || drop.first != options_.standby);
  };
  return promotion_entry_count > 0 && std::ranges::any_of(drop_entry_counts_, is_promotable);
}

bool Shard::is_unused_new_journal() const {
  return is_new_journal_ && shard_count_ == 0 && !has_own_transfers_;
}

bool Shard::needs_shard_count() const {
  return shard_count_ == 0 && options_.shard_count == 0 && !is_unused_new_journal();
}

bool Shard::matches_shard_count(std::uint32_t shard_count, bool is_forced) {
  if (shard_count_ != 0) return shard_count == shard_count_;
  if (shard_count <= options_.shard_index) return false;
  if (options_.shard_count != 0 && shard_count != options_.shard_count) return false;
  if (is_forced) return true;
  const auto [cached_match, is_new] = shard_count_matches_.try_emplace(shard_count);
  if (!is_new) return cached_match->second;
  // A journal of the first release has transfers but no INITIALIZATION.
  const std::vector<JournalEntry>& entries = journal_.get_entries();
  const auto mismatch = std::ranges::find_if(
      entries, [&](const JournalEntry& entry) { return is_misrouted(entry, shard_count); });
  cached_match->second = mismatch == entries.end();
  if (cached_match->second) return true;
  const TransferRequest& transfer = mismatch->transfer();
  log_message("refusing the gateway: journal entry " + std::to_string(mismatch - entries.begin() + 1) + " (" +
              JournalEntry::Step_Name(mismatch->step()) + " of transfer " +
              std::to_string(transfer.transfer_id()) + " from account " +
              std::to_string(transfer.source_account()) + " to " +
              std::to_string(transfer.destination_account()) + ") does not fit shard " +
              std::to_string(options_.shard_index) + " of " + std::to_string(shard_count));
  return false;
}

void Shard::commit_entry(const JournalEntry& entry) {
  journal_.append_entry(entry);
  const std::vector<JournalEntry>& entries = journal_.get_entries();
  apply_entry(entries.back(), entries.size());
  if (replicator_) replicator_->add_entry(entries.back());
}

void Shard::commit_step(JournalEntry::Step step, const TransferRequest& transfer, bool is_imported) {
  JournalEntry entry;
  entry.set_is_imported(is_imported);
  entry.set_step(step);
  *entry.mutable_transfer() = transfer;
  commit_entry(entry);
}

void Shard::apply_entry(const JournalEntry& entry, std::size_t entry_count) {
  const TransferRequest& transfer = entry.transfer();
  const TransferKey key = get_key(transfer);
  shard_count_matches_.clear();
  if (entry.has_transfer()) dropped_standbys_.clear();
  const bool is_transfer_step = entry.step() == JournalEntry::DECLINE ||
                                entry.step() == JournalEntry::DEBIT || entry.step() == JournalEntry::CREDIT;
  has_own_transfers_ |= is_transfer_step && !entry.is_imported();
  if (entry.step() == JournalEntry::DECLINE) {
    decisions_[key] = entry;
  } else if (entry.step() == JournalEntry::DEBIT) {
    decisions_[key] = entry;
    pending_transfers_.insert(key);
    balances_[transfer.source_account()] -= transfer.amount();
  } else if (entry.step() == JournalEntry::CREDIT) {
    credited_transfers_.insert(key);
    balances_[transfer.destination_account()] += transfer.amount();
  } else if (entry.step() == JournalEntry::SETTLEMENT) {
    pending_transfers_.erase(key);
  } else if (entry.step() == JournalEntry::INITIALIZATION) {
    if (entry.shard_index() != options_.shard_index)
      throw crpc::Error("the journal " + options_.journal_path + " belongs to shard " +
                        std::to_string(entry.shard_index()) + ", but --index is " +
                        std::to_string(options_.shard_index));
    shard_count_ = entry.shard_count();
    erase_misrouted_state();
    if (!entry.address().empty()) {
      role_entry_.set_address(entry.address());
      role_entry_.set_peer_address(entry.peer_address());
    }
  } else {
    if (entry.step() == JournalEntry::PROMOTION || entry.step() == JournalEntry::NO_STEP) {
      ++epoch_;
      drop_entry_counts_.clear();
      peers_.clear();
      newer_peers_.clear();
      dropped_standbys_.clear();
    } else if (role_entry_.step() == JournalEntry::STANDBY_CHANGE && !role_entry_.peer_address().empty() &&
               shard_count_ != 0) {
      const crpc::Address standby = crpc::Address::resolve(role_entry_.peer_address());
      dropped_standbys_.insert(standby);
      drop_entry_counts_[standby] = drop_entry_count_ = entry_count;
    }
    if (!entry.peer_address().empty()) peers_.insert(crpc::Address::resolve(entry.peer_address()));
    role_entry_ = entry;
    role_entry_count_ = entry_count;
    ++revocation_count_;
    has_caught_up_ = false;  // The primary may have confirmed the entries that follow without this standby.
  }
}

}  // namespace payments
