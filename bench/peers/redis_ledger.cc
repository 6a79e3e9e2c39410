// The ledger's calls on Redis with replicas and Sentinel, through hiredis. The balances are 32-bit fields of
// one string, so that BITFIELD does a debit with its overdraft check in one command, without a script.
// Commands are pipelined, and one WAIT for one replica confirms all that precede it.

#include <arpa/inet.h>
#include <fmt/format.h>
#include <hiredis/hiredis.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "peer_program.h"
#include "primary_watcher.h"

namespace bench {
namespace {

constexpr int kSentinelPort = 26379;
constexpr timeval kSentinelTimeout{.tv_usec = 250'000};
constexpr timeval kAuditTimeout{.tv_sec = 30};

using Context = std::unique_ptr<redisContext, decltype([](redisContext* context) { redisFree(context); })>;
using Reply = std::unique_ptr<redisReply, decltype([](redisReply* reply) { freeReplyObject(reply); })>;

std::string get_host(const std::string& address) { return address.substr(0, address.rfind(':')); }
int get_port(const std::string& address) { return ntohs(resolve_ipv4(address).sin_port); }

Context connect_blocking(const std::string& host, int port, timeval timeout) {
  Context context(redisConnectWithTimeout(host.c_str(), port, timeout));
  if (context->err == 0) redisSetTimeout(context.get(), timeout);
  return context;
}

/// Returns null after an error of the connection.
template <class... Arguments>
Reply run_command(const Context& context, const char* format, Arguments... arguments) {
  if (context->err != 0) return nullptr;
  return Reply(static_cast<redisReply*>(redisCommand(context.get(), format, arguments...)));
}

/// The client of the Sentinel on one replica's machine.
class SentinelClient {
 public:
  std::optional<PrimaryWatcher::Primary> query_primary(const std::vector<std::string>& replicas,
                                                       std::size_t replica_index) {
    if (!context_ || context_->err != 0)
      context_ = connect_blocking(get_host(replicas[replica_index]), kSentinelPort, kSentinelTimeout);
    const Reply reply = run_command(context_, "SENTINEL GET-MASTER-ADDR-BY-NAME ledger");
    if (!reply || reply->type != REDIS_REPLY_ARRAY || reply->elements != 2) return std::nullopt;
    const auto primary =
        std::ranges::find(replicas, fmt::format("{}:{}", reply->element[0]->str, reply->element[1]->str));
    if (primary == replicas.end()) return std::nullopt;
    // SENTINEL MASTER has the real epoch, but names the new primary only after the other replica follows it.
    if (std::exchange(address_, *primary) != *primary) ++change_count_;
    return PrimaryWatcher::Primary{change_count_, static_cast<std::size_t>(primary - replicas.begin())};
  }

 private:
  Context context_;
  std::string address_;
  std::uint64_t change_count_ = 0;
};

/// The range in which an account's final change lies. It is one value unless an outcome is unknown.
struct ChangeRange {
  std::int64_t minimum = 0;
  std::int64_t maximum = 0;
};
using ChangeRanges = std::vector<ChangeRange>;

class RedisClient final : public PeerClient {
 public:
  RedisClient(LoadDriver& driver, const std::vector<std::string>& replicas, const PrimaryWatcher& watcher,
              ChangeRanges& changes)
      : driver_(driver),
        replicas_(replicas),
        watcher_(watcher),
        changes_(changes),
        connections_(driver.get_connection_count()) {
    for (std::uint32_t index = 0; index < connections_.size(); ++index) reconnect_to_primary(index);
  }

  void send_call(std::uint32_t connection_index, const PendingCall& call) override {
    Connection& connection = connections_[connection_index];
    const fmt::format_int delta(call.request.get_delta());
    const fmt::format_int bit_offset(std::uint64_t{call.request.account} * 32);
    if (call.request.operation == ledger::Operation::kLookup) {
      append_command(connection, {"BITFIELD_RO", "b", "GET", "u32", bit_offset.c_str()});
    } else {
      append_command(connection, {"BITFIELD", "b", "OVERFLOW", "FAIL", "INCRBY", "u32", bit_offset.c_str(),
                                  delta.c_str()});
    }
    connection.calls.push_back({call});
  }

  void send_bulk(std::uint32_t /*connection_index*/, const PendingBulk& /*bulk*/) override {}

  bool poll_connections(crpc::TimePoint /*now*/) override {
    bool has_work = false;
    for (std::uint32_t index = 0; index < connections_.size(); ++index) {
      Connection& connection = connections_[index];
      if (connection.context->err != 0 || connection.replica_index != watcher_.get_primary_index())
        reconnect_to_primary(index);
      if (connection.calls.empty()) continue;
      has_work |= read_replies(index);
      // Redis runs nothing of a connection during its WAIT, so a second one would only add a round trip.
      if (connection.awaited_count == 0 && !connection.calls.empty()) {
        append_command(connection, {"WAIT", "1", "0"});
        connection.awaited_count = connection.calls.size();
      }
      redisBufferWrite(connection.context.get(), nullptr);
    }
    return has_work;
  }

  void abandon_calls() override {
    for (std::uint32_t index = 0; index < connections_.size(); ++index) reconnect_to_primary(index);
  }

  PacketCounts count_packets() const override { return closed_packet_counts_; }

 private:
  struct Call {
    PendingCall pending;
    Reply reply{};
  };

  struct Connection {
    Context context;
    std::size_t replica_index = 0;
    std::deque<Call> calls;
    /// How many of `calls` have their reply, and how many precede the outstanding WAIT.
    std::size_t answered_count = 0;
    std::size_t awaited_count = 0;
  };

  static void append_command(Connection& connection, std::initializer_list<const char*> arguments) {
    redisAppendCommandArgv(connection.context.get(), static_cast<int>(arguments.size()),
                           const_cast<const char**>(arguments.begin()), nullptr);
  }

  bool read_replies(std::uint32_t connection_index) {
    Connection& connection = connections_[connection_index];
    if (redisBufferRead(connection.context.get()) != REDIS_OK) return false;
    for (bool has_reply = false;; has_reply = true) {
      void* object = nullptr;
      redisGetReplyFromReader(connection.context.get(), &object);
      Reply reply(static_cast<redisReply*>(object));
      if (!reply) return has_reply;
      if (connection.awaited_count == 0 || connection.answered_count < connection.awaited_count) {
        connection.calls.at(connection.answered_count++).reply = std::move(reply);
      } else {
        connection.answered_count = 0;
        finish_calls(connection_index, std::exchange(connection.awaited_count, 0),
                     reply->type == REDIS_REPLY_INTEGER && reply->integer >= 1);
      }
    }
  }

  /// The driver may append calls meanwhile.
  void finish_calls(std::uint32_t connection_index, std::size_t call_count, bool is_replicated) {
    std::deque<Call>& calls = connections_[connection_index].calls;
    const crpc::TimePoint now = Clock::now();
    for (; call_count > 0; --call_count, calls.pop_front()) {
      const Call& call = calls.front();
      const ledger::Request& request = call.pending.request;
      if (is_replicated && call.reply->type == REDIS_REPLY_ARRAY) {
        driver_.complete_call(connection_index, call.pending, convert_reply(request, *call.reply), now);
      } else {
        ChangeRange& range = changes_[request.account];
        (request.get_delta() < 0 ? range.minimum : range.maximum) += request.get_delta();
        driver_.fail_call(connection_index, call.pending, "outcome_unknown");
      }
    }
  }

  /// Returns the ledger's response, or no bytes if `reply` is impossible.
  crpc::ByteView convert_reply(const ledger::Request& request, const redisReply& reply) {
    if (reply.elements != 1) return {};
    const redisReply& field = *reply.element[0];
    ledger::Response response{request.call_id, request.account, ledger::Outcome::kApplied, field.integer};
    if (field.type == REDIS_REPLY_NIL && request.operation == ledger::Operation::kDebit) {
      response.outcome = ledger::Outcome::kInsufficientFunds;
    } else if (field.type == REDIS_REPLY_INTEGER && field.integer >= request.get_delta()) {
      changes_[request.account].minimum += request.get_delta();
      changes_[request.account].maximum += request.get_delta();
    } else {
      return {};
    }
    return encoder_.encode_fields(response, request.response_bytes);
  }

  /// The outstanding calls fail: Redis would apply a repeated command again.
  void reconnect_to_primary(std::uint32_t connection_index) {
    Connection& connection = connections_[connection_index];
    if (connection.context) closed_packet_counts_ += read_tcp_counts(connection.context->fd);
    connection.replica_index = watcher_.get_primary_index();
    const std::string& address = replicas_[connection.replica_index];
    connection.context.reset(redisConnectNonBlock(get_host(address).c_str(), get_port(address)));
    connection.answered_count = connection.awaited_count = 0;
    finish_calls(connection_index, connection.calls.size(), false);
  }

  LoadDriver& driver_;
  const std::vector<std::string>& replicas_;
  const PrimaryWatcher& watcher_;
  ChangeRanges& changes_;
  std::vector<Connection> connections_;
  ledger::MessageEncoder encoder_;
  PacketCounts closed_packet_counts_;
};

Context connect_to_server(const std::string& address) {
  return connect_blocking(get_host(address), get_port(address), kAuditTimeout);
}

void create_accounts(const std::string& address, std::uint32_t account_count) {
  const std::vector<std::uint32_t> balances(account_count, htonl(ledger::kInitialBalance));
  const Context context = connect_to_server(address);
  run_command(context, "SET b %b", balances.data(), balances.size() * sizeof(std::uint32_t));
  const Reply reply = run_command(context, "WAIT 2 0");
  if (!reply || reply->integer < 2)
    throw crpc::Error(
        fmt::format("{} did not copy the accounts to 2 replicas: {}", address, context->errstr));
}

/// Returns how many balances the responses do not explain.
std::uint64_t audit_accounts(const std::string& address, const std::deque<ChangeRanges>& thread_changes) {
  const std::size_t account_count = thread_changes.front().size();
  const Reply reply = run_command(connect_to_server(address), "GET b");
  if (!reply || reply->type != REDIS_REPLY_STRING || reply->len != account_count * sizeof(std::uint32_t))
    throw crpc::Error(fmt::format("{} did not return the balances of {} accounts", address, account_count));
  const crpc::ByteView balances = std::as_bytes(std::span(reply->str, reply->len));
  std::uint64_t wrong_count = 0;
  for (std::size_t account = 0; account < account_count; ++account) {
    ChangeRange total;
    for (const ChangeRanges& changes : thread_changes)
      total = {total.minimum + changes[account].minimum, total.maximum + changes[account].maximum};
    const std::int64_t change =
        ntohl(ledger::load_value<std::uint32_t>(balances.subspan(account * sizeof(std::uint32_t)))) -
        ledger::kInitialBalance;
    if (change < total.minimum || change > total.maximum) ++wrong_count;
  }
  return wrong_count;
}

nlohmann::json run_load(const ledger::LoadOptions& options, const std::vector<std::string>& replicas) {
  std::vector<SentinelClient> sentinels(replicas.size());
  const PrimaryWatcher watcher(
      replicas.size(), [&](std::size_t index) { return sentinels[index].query_primary(replicas, index); });
  create_accounts(replicas[watcher.get_primary_index()], options.workload.account_count);
  std::mutex mutex;
  std::deque<ChangeRanges> thread_changes;
  nlohmann::json result = run_load_threads(options, [&](LoadDriver& driver) {
    const std::lock_guard lock(mutex);
    return std::make_unique<RedisClient>(driver, replicas, watcher,
                                         thread_changes.emplace_back(options.workload.account_count));
  });
  result["wrong_accounts"] = audit_accounts(replicas[watcher.get_primary_index()], thread_changes);
  return result;
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  return bench::run_replicated_peer_program("The ledger's calls on Redis with WAIT", bench::run_load, argc,
                                            argv);
}
