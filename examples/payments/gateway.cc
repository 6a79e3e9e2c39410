#include "gateway.h"

#include <algorithm>

#include "log.h"

namespace payments {
namespace {

constexpr std::uint32_t kMaxPartitionCount = 1024;
constexpr std::chrono::seconds kMaxComparisonTimeout{1024};
/// After this time, the gateway asks the standby to revoke the token of a pending promotion.
constexpr std::chrono::seconds kPromotionTimeout{10};

constexpr const char* kMissingReceiptMessage =
    "the gateway has no receipt of an initialized shard; check --receipt-directory, or pass "
    "--accept-journals "
    "once if no other gateway runs and --shards names the primaries with the newest journals";

constexpr const char* kMismatchAdvice =
    "; check --shards, --shard-count and --journal, or pass --force-primary to the shard that has lost "
    "transfers and --accept-journals to the gateway";

/// A nested call inherits the deadline and the metadata, which includes the traceparent.
crpc::CallOptions make_nested_options(const crpc::ServerCall& call) {
  return {.deadline = call.get_deadline(), .metadata = call.get_metadata()};
}

template <class Response>
crpc::TypedResult<Response> make_unknown_result(const std::string& error_message) {
  crpc::TypedResult<Response> result;
  result.error_message = error_message;
  return result;
}

/// Omits each entry that would leave too few bytes for those of shard_protocol.h. The traceparent has
/// priority.
crpc::Metadata copy_caller_metadata(crpc::MetadataView caller_metadata) {
  constexpr std::size_t kMaxCopiedBytes = crpc::kMaxMetadataBytes - 384;
  crpc::Metadata metadata;
  const auto copy_entry = [&](std::string_view key, std::string_view value) {
    if (metadata.get_bytes().size() + key.size() + value.size() <= kMaxCopiedBytes) metadata.set(key, value);
  };
  if (const auto traceparent = caller_metadata.find("traceparent")) copy_entry("traceparent", *traceparent);
  for (const crpc::MetadataEntry entry : caller_metadata) copy_entry(entry.key, entry.value);
  return metadata;
}

/// Returns whether shard `first` is forced, and shard `second` is too or has all of that one's transfers with
/// it.
bool is_loss_accepted(const std::vector<JournalSummary>& summaries, int first, int second) {
  if (!summaries[first].is_forced()) return false;
  if (summaries[second].is_forced()) return true;
  // The hashes are missing if shard `first` was not yet forced at its previous summary.
  const auto& hashes = summaries[second].transfer_hashes();
  return hashes.contains(first) &&
         std::ranges::includes(hashes.at(first).hashes(),
                               summaries[first].transfer_hashes().at(second).hashes());
}

/// Returns whether the answers of `method_id` serve only the comparison of the journals.
bool is_comparison_method(crpc::MethodId method_id) {
  return method_id == ShardService::kGetJournalSummary.id ||
         method_id == ShardService::kListMisroutedEntries.id || method_id == ShardService::kImportEntries.id;
}

/// Logs `message` unless it equals `logged_message`, which it replaces.
void log_once(const std::string& message, std::string& logged_message) {
  if (std::exchange(logged_message, message) != message) log_message(message);
}

}  // namespace

template <class Request, class Response>
crpc::Task<crpc::TypedResult<Response>> Gateway::call_shard(const ShardRoute& shard,
                                                            crpc::Method<Request, Response> method,
                                                            Request request, crpc::CallOptions options,
                                                            std::stop_token stop_token) const {
  std::unique_lock lock(shard.mutex);
  const Receipt receipt = shard.latest_receipt;
  const Receipt& stored_receipt = shard.receipt_file.get_initial_receipt();
  const std::uint64_t promotion_entry_count = shard.get_promotion_entry_count();
  const std::uint64_t last_promotion_id = shard.last_promotion_id;
  // Without a receipt, a promotion that the previous gateway process began may be pending.
  const bool revokes_tokens = receipt.entry_count() == 0 ||
                              (promotion_entry_count > 0 && shard.expired_promotion_id == last_promotion_id);
  lock.unlock();
  crpc::Metadata metadata = copy_caller_metadata(options.metadata);
  metadata.set(kShardCountKey, std::to_string(shards_.size()));
  metadata.set(kMinEntryCountKey, std::to_string(receipt.entry_count()));
  metadata.set(kChecksumKey, std::to_string(receipt.checksum()));
  metadata.set(kReceiptProcessIdKey, receipt.process_id());
  metadata.set(kReceiptStandbyIdKey, receipt.standby_id());
  metadata.set(kStoredEntryCountKey, std::to_string(stored_receipt.entry_count()));
  metadata.set(kStoredChecksumKey,
               std::to_string(stored_receipt.entry_count() > 0 ? stored_receipt.checksum() : 0));
  metadata.set(kPromotionEntryCountKey, std::to_string(promotion_entry_count));
  metadata.set(kRevokeTokensKey, revokes_tokens ? "1" : "0");
  metadata.set(kAcceptJournalsKey, accepts_journals_ ? "1" : "0");
  options.metadata = metadata;
  auto result = co_await method.call(shard.session, request, options, stop_token);
  lock.lock();
  // A shard of the first release declines with an error code, which has no receipt.
  const bool is_declined = result.error_code == INSUFFICIENT_FUNDS || result.error_code == TRANSFER_ID_REUSED;
  if (!result.is_ok() && !is_declined) co_return result;
  const std::uint64_t entry_count = is_declined ? 0 : result.get_response().entry_count();
  if (shard.last_promotion_id != last_promotion_id) {
    // The shard has not checked that the standby of this promotion has the new entries.
    co_return make_unknown_result<Response>("a promotion began during the call");
  }
  if (entry_count < std::max(receipt.entry_count(), stored_receipt.entry_count())) {
    // A shard of the first release does not compare its journal with the receipt.
    co_return make_unknown_result<Response>("the shard's entry_count is below that of its latest receipt");
  }
  // The answer may be that of a former primary, or of a process on an old backup. A shard that is not
  // routable gets InitializeShard only after its process has passed the comparison.
  if (entry_count > 0 && !shard.accepts_receipts && method.id != ShardService::kInitializeShard.id) {
    if (accepts_journals_ && is_comparison_method(method.id)) co_return result;
    co_return make_unknown_result<Response>(accepts_journals_ ? "the journals are not yet compared"
                                                              : kMissingReceiptMessage);
  }
  const std::string process_id = is_declined ? "" : result.get_response().process_id();
  if (process_id != shard.latest_receipt.process_id() &&
      (receipt.process_id() != shard.latest_receipt.process_id() ||
       receipt.entry_count() != shard.latest_receipt.entry_count())) {
    // The session repeats a call with the same metadata, so nothing has compared the two processes' journals.
    co_return make_unknown_result<Response>("another process of the shard answered during the call");
  }
  if (revokes_tokens) shard.pending_promotions.clear();
  shard.latest_receipt.set_process_id(process_id);
  if (!is_declined) shard.latest_receipt.set_standby_id(result.get_response().standby_id());
  if (entry_count > shard.latest_receipt.entry_count()) {
    shard.accepts_receipts = true;
    shard.latest_receipt.set_entry_count(entry_count);
    shard.latest_receipt.set_checksum(result.get_response().checksum());
  }
  const Receipt latest_receipt = shard.latest_receipt;
  lock.unlock();
  // Nothing may rest on this answer until the next gateway process would detect its loss. The write blocks
  // the client's thread; a real gateway gives it to a thread of its own.
  if (!shard.receipt_file.store_receipt(latest_receipt))
    co_return make_unknown_result<Response>("the gateway cannot store the shard's receipt");
  co_return result;
}

template <class Request, class Response>
crpc::Task<crpc::TypedResult<Response>> Gateway::call_compared_shard(const ShardRoute& shard,
                                                                     crpc::Method<Request, Response> method,
                                                                     Request request) const {
  crpc::Metadata metadata;
  metadata.set(kComparedProcessIdKey, shard.compared_process_id);
  const crpc::CallOptions options{.timeout = comparison_timeout_, .metadata = metadata};
  auto result = co_await call_shard(shard, method, std::move(request), options);
  if (result.status == crpc::Status::kTimeout)
    comparison_timeout_ = std::min(4 * comparison_timeout_, kMaxComparisonTimeout);
  co_return result;
}

Gateway::Gateway(crpc::Server& server, crpc::Client& client,
                 const std::vector<crpc::Address>& shard_addresses,
                 const std::filesystem::path& receipt_directory, bool accepts_journals)
    : accepts_journals_(accepts_journals) {
  for (const crpc::Address& address : shard_addresses) {
    const crpc::SessionOptions options{.service_name = get_shard_service_name(shards_.size())};
    const crpc::MutableServerName server_name(std::vector{address});
    shards_.emplace_back(server_name, crpc::make_retrying_session(client.open_session(server_name, options)),
                         receipt_directory / ("shard-" + std::to_string(shards_.size())));
    const Receipt& stored_receipt = shards_.back().receipt_file.get_initial_receipt();
    shards_.back().accepts_receipts =
        stored_receipt.entry_count() > 0 || stored_receipt.checksum() == kInitializingChecksum;
  }
  // Resolving a host name blocks, so move_shard runs on a worker.
  GatewayService::register_methods(
      server, *this,
      {.transfer_funds = {.allowed_identities = {"frontend"}},
       .move_shard = {.dispatch = crpc::Dispatch::kWorkerPool, .allowed_identities = {"operator"}},
       .get_latest_receipt = {.allowed_identities = {"operator"}},
       .finish_promotion = {.allowed_identities = {"operator"}}});
  for (const ShardRoute& shard : shards_) {
    crpc::spawn_task(initialize_shard(shard));
    crpc::spawn_task(recover_transfers(shard));
    crpc::spawn_task(maintain_receipt_file(shard));
  }
}

crpc::Task<> Gateway::maintain_receipt_file(const ShardRoute& shard) {
  for (bool is_running = true; is_running;
       is_running = co_await crpc::sleep_for(shard.session, kHeartbeatInterval))
    shard.receipt_file.store_receipt(Receipt());
}

crpc::Task<> Gateway::initialize_shard(const ShardRoute& shard) const {
  const crpc::CallOptions options;
  std::string logged_error;
  for (bool is_running = true; is_running;
       is_running = co_await crpc::sleep_for(shard.session, kHeartbeatInterval)) {
    if (shard.is_routable()) {
      const auto result = co_await call_shard(shard, ShardService::kInitializeShard, Query(), options);
      if (result.status == crpc::Status::kWrongService) log_once(result.error_message, logged_error);
      continue;
    }
    const auto summary =
        co_await call_shard(shard, ShardService::kGetJournalSummary, SummaryRequest(), options);
    if (shard.is_routable()) continue;
    Refusal refusal;
    if (summary.status == crpc::Status::kWrongService) refusal = {summary.error_message, summary.status};
    if (summary.status == crpc::Status::kUnknownMethod)
      refusal.message = "transfers wait until every shard is upgraded: " + summary.error_message;
    if (summary.error_message == kMissingReceiptMessage) refusal.message = kMissingReceiptMessage;
    if (refusal.message != Refusal().message) log_once(refusal.message, logged_error);
    std::unique_lock lock(shard.mutex);
    shard.refusal = refusal;
    lock.unlock();
    if (!summary.is_ok() || is_initializing_.exchange(true)) continue;
    co_await initialize_journals();
    is_initializing_ = false;
  }
}

crpc::Task<> Gateway::initialize_journals() const {
  SummaryRequest request;
  std::vector<JournalSummary> summaries = co_await fetch_summaries(request);
  if (summaries.empty()) co_return;
  // A journal without a count has misrouted entries only if it is forced, or its shard would have refused the
  // call. It may be a backup from before the copy, so the others repeat theirs.
  const auto lacks_count = [](const JournalSummary& summary) { return summary.entry_count() == 0; };
  const bool repeats_copies = std::ranges::any_of(summaries, lacks_count);
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    if (lacks_count(summaries[index]) ? !summaries[index].is_forced() : !repeats_copies) continue;
    const bool is_copied =
        co_await copy_misrouted_entries(shards_[index], !std::ranges::all_of(summaries, lacks_count));
    if (!is_copied) co_return;
  }
  request.set_includes_digests(true);
  for (const JournalSummary& summary : summaries) {
    request.mutable_excluded_hashes()->MergeFrom(summary.pending_hashes());
    request.add_is_forced(summary.is_forced());
  }
  request.set_partition_count(partition_count_);
  for (std::uint32_t index = 0; index < request.partition_count(); ++index) {
    request.set_partition_index(index);
    summaries = co_await fetch_summaries(request);
    if (summaries.empty() || !compare_journals(summaries)) co_return;
  }
  // Every shard list starts with shard 0, so two gateways cannot record different counts.
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    const ShardRoute& shard = shards_[index];
    if (shard.is_routable()) continue;
    // If the call records the count and gets no answer, this gateway or the next must accept the shard's
    // first receipt. A journal that already has the count may be replaced by its backup, so it is compared
    // again.
    if (summaries[index].entry_count() == 0) {
      Receipt marker;
      marker.set_checksum(kInitializingChecksum);
      if (!shard.receipt_file.store_receipt(marker)) co_return;
      shard.accepts_receipts = true;
    }
    const auto result = co_await call_compared_shard(shard, ShardService::kInitializeShard, Query());
    if (!result.is_ok()) co_return;
  }
}

crpc::Task<bool> Gateway::copy_misrouted_entries(const ShardRoute& source, bool is_repeated) const {
  const auto check_result = [&](const auto& result) {
    if (!result.is_ok())
      log_once("transfers wait for the copy of misrouted journal entries: " + result.error_message,
               logged_summary_error_);
    return result.is_ok();
  };
  PageRequest request;
  do {
    const auto page = co_await call_compared_shard(source, ShardService::kListMisroutedEntries, request);
    if (!check_result(page)) co_return false;
    MisroutedEntries entries = page.get_response();
    if (entries.entries().empty()) break;
    entries.set_is_repeated(is_repeated);
    for (const ShardRoute& shard : shards_) {
      const auto result = co_await call_compared_shard(shard, ShardService::kImportEntries, entries);
      if (!check_result(result)) co_return false;
    }
    request.set_start_index(page.get_response().next_index());
  } while (request.start_index() != 0);
  co_return true;
}

crpc::Task<std::vector<JournalSummary>> Gateway::fetch_summaries(SummaryRequest request) const {
  const crpc::CallOptions options;
  std::vector<JournalSummary> summaries;
  for (const ShardRoute& shard : shards_) {
    auto call = request.includes_digests()
                    ? call_compared_shard(shard, ShardService::kGetJournalSummary, request)
                    : call_shard(shard, ShardService::kGetJournalSummary, request, options);
    const auto result = co_await std::move(call);
    if (!result.is_ok()) {
      log_once("transfers wait for the journal summary of shard " + std::to_string(summaries.size()) + ": " +
                   std::string(crpc::to_string(result.status)),
               logged_summary_error_);
      if (result.status == crpc::Status::kResponseTooLarge && request.includes_digests())
        partition_count_ = std::min(2 * partition_count_, kMaxPartitionCount);
      co_return std::vector<JournalSummary>();
    }
    shard.compared_process_id = result.get_response().compared_process_id();
    summaries.push_back(result.get_response());
  }
  co_return summaries;
}

bool Gateway::compare_journals(const std::vector<JournalSummary>& summaries) const {
  for (int index = 0; index < std::ssize(summaries); ++index) {
    const JournalSummary& summary = summaries[index];
    // Two routable shards may have settled a transfer between their answers.
    if (summary.entry_count() > 0 && shards_[index].accepts_receipts) continue;
    if (summary.digests().at(index) != 0 && !summary.is_forced()) {
      log_once("transfers wait, because the journal of shard " + std::to_string(index) +
                   " has only one side of a transfer between its own accounts" + kMismatchAdvice,
               logged_mismatch_);
      return false;
    }
    for (int peer_index = 0; peer_index < std::ssize(summaries); ++peer_index) {
      const JournalSummary& peer = summaries[peer_index];
      if (summary.digests().at(peer_index) == peer.digests().at(index) ||
          is_loss_accepted(summaries, index, peer_index) || is_loss_accepted(summaries, peer_index, index))
        continue;
      log_once("transfers wait, because the journals of shards " + std::to_string(index) + " and " +
                   std::to_string(peer_index) + " differ in the transfers between them" + kMismatchAdvice,
               logged_mismatch_);
      return false;
    }
  }
  return true;
}

crpc::Task<> Gateway::transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const {
  const crpc::CallOptions options = make_nested_options(call.get_call());
  const ShardRoute& source = get_shard(transfer.source_account());
  if (!source.is_routable()) {
    std::unique_lock lock(source.mutex);
    const Refusal refusal = source.refusal;
    lock.unlock();
    co_return call.refuse(refusal.message, refusal.status);
  }
  const auto debit = co_await call_shard(source, ShardService::kDebitAccount, transfer, options);
  if (!debit.is_ok()) co_return call.forward_error(debit);
  if (debit.get_response().decline() == TRANSFER_ID_REUSED)
    co_return call.fail("source_account has used transfer_id for a different transfer", TRANSFER_ID_REUSED);
  if (debit.get_response().decline() == INSUFFICIENT_FUNDS)
    co_return call.fail("insufficient funds", INSUFFICIENT_FUNDS);
  // The debit has taken effect, so from here on this call must not be refused or declined.
  const bool is_credited = co_await credit_and_settle(transfer, options);
  if (!is_credited) co_return call.report_unknown_outcome("the credit is pending");
  call.respond({});
}

crpc::Task<bool> Gateway::credit_and_settle(TransferRequest transfer, crpc::CallOptions options) const {
  if (!get_shard(transfer.destination_account()).is_routable()) co_return false;
  const auto credit = co_await call_shard(get_shard(transfer.destination_account()),
                                          ShardService::kCreditAccount, transfer, options);
  if (!credit.is_ok()) co_return false;
  // After a failure the transfer stays pending, and recover_transfers repeats both steps.
  std::ignore = co_await call_shard(get_shard(transfer.source_account()), ShardService::kSettleTransfer,
                                    transfer, options);
  co_return true;
}

crpc::Task<> Gateway::recover_transfers(const ShardRoute& shard) const {
  const crpc::CallOptions options;
  while (co_await crpc::sleep_for(shard.session, std::chrono::seconds(1))) {
    const auto pending = co_await call_shard(shard, ShardService::kListPendingTransfers, Query(), options);
    if (!pending.is_ok()) continue;
    std::vector<crpc::Task<bool>> tasks;
    for (const TransferRequest& transfer : pending.get_response().transfers())
      tasks.push_back(credit_and_settle(transfer, options));
    co_await crpc::when_all(std::move(tasks));
  }
}

void Gateway::move_shard(const ShardAddress& request, crpc::TypedCall<Receipt> call) const {
  if (request.shard_index() >= shards_.size()) return call.fail("shard_index names no shard");
  const ShardRoute& shard = shards_[request.shard_index()];
  try {
    shard.server_name.set_addresses({crpc::Address::resolve(request.address())});
  } catch (const crpc::Error& error) {
    return call.fail(error.what());
  }
  // A killed `promote` would block the drop of the new primary's standby, so the next call revokes it.
  const std::lock_guard lock(shard.mutex);
  shard.expired_promotion_id = shard.last_promotion_id;
  call.respond({});
}

void Gateway::get_latest_receipt(const ShardAddress& request, crpc::TypedCall<Receipt> call) const {
  if (request.shard_index() >= shards_.size()) return call.fail("shard_index names no shard");
  const ShardRoute& shard = shards_[request.shard_index()];
  std::unique_lock lock(shard.mutex);
  Receipt receipt = shard.latest_receipt;
  if (receipt.entry_count() == 0)
    return call.fail(
        "the shard has not answered since the gateway started, so its standby may lack confirmed transfers; "
        "restart the primary, or the process with the newest journal with --force-primary");
  receipt.set_promotion_id(++shard.last_promotion_id);
  shard.pending_promotions.emplace(receipt.promotion_id(), receipt.entry_count());
  lock.unlock();
  crpc::spawn_task(expire_promotion(shard, receipt.promotion_id()));
  call.respond(receipt);
}

crpc::Task<> Gateway::expire_promotion(const ShardRoute& shard, std::uint64_t promotion_id) {
  const bool is_running = co_await crpc::sleep_for(shard.session, kPromotionTimeout);
  const std::lock_guard lock(shard.mutex);
  if (is_running) shard.expired_promotion_id = std::max(shard.expired_promotion_id, promotion_id);
}

void Gateway::finish_promotion(const Promotion& promotion, crpc::TypedCall<Receipt> call) const {
  if (promotion.shard_index() >= shards_.size()) return call.fail("shard_index names no shard");
  const ShardRoute& shard = shards_[promotion.shard_index()];
  const std::lock_guard lock(shard.mutex);
  shard.pending_promotions.erase(promotion.promotion_id());
  call.respond({});
}

crpc::Task<std::optional<std::int64_t>> Gateway::fetch_total(const ShardRoute& shard,
                                                             crpc::CallOptions options,
                                                             std::stop_source stop_source) const {
  const std::stop_token stop_token = stop_source.get_token();
  const auto result = co_await call_shard(shard, ShardService::kGetTotal, Query(), options, stop_token);
  if (result.is_ok()) co_return result.get_response().amount();
  stop_source.request_stop();
  co_return std::nullopt;
}

crpc::Task<> Gateway::get_total(const Query& /*query*/, crpc::TypedCall<Total> call) const {
  const crpc::CallOptions options = make_nested_options(call.get_call());
  const std::stop_source stop_source;
  std::vector<crpc::Task<std::optional<std::int64_t>>> tasks;
  tasks.reserve(shards_.size());
  for (const ShardRoute& shard : shards_) tasks.push_back(fetch_total(shard, options, stop_source));
  const auto shard_totals = co_await crpc::when_all(std::move(tasks));

  Total total;
  for (const auto& shard_total : shard_totals) {
    if (!shard_total) co_return call.refuse("a shard is unavailable");
    total.set_amount(total.amount() + *shard_total);
  }
  call.respond(total);
}

}  // namespace payments
