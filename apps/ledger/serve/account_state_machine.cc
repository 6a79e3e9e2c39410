#include "serve/account_state_machine.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/console.h"

namespace ledger {
namespace {

/// The balances follow, in order of account.
struct SnapshotHeader {
  std::uint32_t version = 1;
  std::uint32_t account_count = 0;
  std::uint64_t applied_count = 0;
};

// The other replicas apply the command, so this one cannot refuse it.
[[noreturn, gnu::cold]] void exit_after_log_error() {
  log_message(fmt::system_error(errno, "exiting: cannot extend the execution log").what());
  std::_Exit(1);
}

void set_result(crpc::replication::Operation& operation, const Response& response) {
  const AccountResult result{response.balance, static_cast<std::uint8_t>(response.outcome)};
  std::memcpy(operation.allocate_result(sizeof result).data(), &result, sizeof result);
}

}  // namespace

AccountStateMachine::AccountStateMachine(AccountTable& accounts, ExecutionLog* execution_log)
    : accounts_(accounts) {
  if (execution_log != nullptr) log_writer_.emplace(*execution_log);
}

inline Request AccountStateMachine::begin_operation(const crpc::replication::Operation& operation) const {
  const auto command = load_value<AccountCommand>(operation.get_input());
  if (log_writer_ && !log_writer_->append_call_id(command.call_id)) [[unlikely]]
    exit_after_log_error();
  return {command.call_id, command.account, command.amount, command.operation};
}

void AccountStateMachine::apply_command(crpc::replication::Operation& command) {
  const Request request = begin_operation(command);
  const Response response = accounts_.apply_request(request);
  ++applied_count_;
  if (response.outcome == Outcome::kApplied)
    balance_digest_ += compute_update_digest(request.account, request.get_delta());
  set_result(command, response);
}

void AccountStateMachine::run_query(crpc::replication::Operation& query) const {
  const std::uint32_t account = begin_operation(query).account;
  set_result(query, account < accounts_.get_account_count()
                        ? Response{.balance = accounts_.get_balance(account)}
                        : Response{.outcome = Outcome::kUnknownAccount});
}

void AccountStateMachine::write_snapshot(crpc::replication::SnapshotWriter& writer) const {
  writer.write_message(
      SnapshotHeader{.account_count = accounts_.get_account_count(), .applied_count = applied_count_});
  writer.write_bytes(std::as_bytes(accounts_.get_balances()));
}

void AccountStateMachine::read_snapshot(crpc::replication::SnapshotReader& reader) {
  const auto header = reader.read_message<SnapshotHeader>();
  if (header.version != SnapshotHeader().version) {
    throw crpc::Error(fmt::format("the ledger's snapshot has version {}; this program reads version {}",
                                  header.version, SnapshotHeader().version));
  }
  if (header.account_count != accounts_.get_account_count()) {
    throw crpc::Error(fmt::format("the shard has {} accounts, but this replica has --accounts {}",
                                  header.account_count, accounts_.get_account_count()));
  }
  // Each block is still in the cache when its digest is computed.
  constexpr std::uint32_t kBlockAccountCount = 32 << 10;
  std::uint64_t digest = 0;
  for (std::uint32_t first = 0; first < header.account_count; first += kBlockAccountCount) {
    const std::uint32_t count = std::min(kBlockAccountCount, header.account_count - first);
    reader.read_bytes(std::as_writable_bytes(accounts_.get_balances().subspan(first, count)));
    digest += accounts_.compute_digest(first, count);
  }
  applied_count_.set_value(header.applied_count);
  balance_digest_.set_value(digest);
}

void AccountStateMachine::prefetch_operation(crpc::MethodId /*method*/, crpc::ByteView input) const {
  const std::uint32_t account = load_value<AccountCommand>(input).account;
  if (account < accounts_.get_account_count()) accounts_.prefetch_account(account);
}

}  // namespace ledger
