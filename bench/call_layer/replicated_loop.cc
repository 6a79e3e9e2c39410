// A closed loop of generated stubs into a shard of three replicas in one process. It compares a state machine
// that takes whole Protocol Buffers messages with one that has Prepare and Respond, and with untyped calls.
#include <crpc/crpc.h>
#include <crpc/replication/replica.h>
#include <crpc/replication/sharded_session.h>
#include <fmt/format.h>

#include <deque>
#include <latch>
#include <numeric>
#include <optional>
#include <thread>

#include "account.crpc.h"
#include "workload/flags.h"
#include "workload/process.h"

namespace call_bench {
namespace {

namespace replication = crpc::replication;

enum class Style { kCompact, kStubs, kBytes };

struct Settings {
  std::vector<int> cpus = ledger::list_allowed_cpus();
  crpc::Duration duration = std::chrono::seconds(1);
  Style style = Style::kCompact;
  std::size_t primary_thread_count = 2;
  std::size_t backup_thread_count = 1;
  std::size_t client_thread_count = 1;
  std::size_t attachment_bytes = 0;
  std::uint32_t calls_per_connection = 128;
};

constexpr const char* kService = "accounts";
constexpr crpc::Tuning kTuning{.mtu = 1500};
constexpr std::uint32_t kAccountCount = 100'000;
constexpr std::uint32_t kConnectionsPerThread = 4;

struct CompactDebit {
  std::uint64_t sequence;
  std::uint32_t account;
  std::int32_t cents;
};

/// Its request is a CompactDebit and the attachment.
constexpr crpc::MethodId kDebitBytesMethod = 1;

struct CompactReceipt {
  std::uint64_t sequence;
  std::int64_t balance;
};

Receipt make_receipt(std::uint64_t sequence, std::int64_t balance, const std::string& attachment) {
  Receipt receipt;
  receipt.set_sequence(sequence);
  receipt.set_balance(balance);
  if (!attachment.empty()) receipt.set_attachment(attachment);
  return receipt;
}

class Accounts final : public replication::StateMachine {
 public:
  Accounts(Style style, const std::string& attachment, const replication::ReplicaOptions& options)
      : style_(style), attachment_(attachment), replica_(*this, options) {
    style == Style::kStubs ? AccountService::register_methods(replica_, *this) : register_compact_method();
    replica_.register_command(kDebitBytesMethod);
    replica_.start();
  }

  replication::Replica& get_replica() { return replica_; }
  std::int64_t sum_balances() {
    std::int64_t sum = 0;
    replica_.run_on_log_thread([&] { sum = std::reduce(balances_.begin(), balances_.end()); });
    return sum;
  }

  Receipt debit_account(const Debit& debit) {
    return make_receipt(debit.sequence(), balances_.at(debit.account()) -= debit.cents(), attachment_);
  }

 private:
  void register_compact_method() {
    const auto prepare = [](const Debit& debit, crpc::ServerCall&, replication::Proposal& proposal) {
      proposal.encode_command(
          CompactDebit{debit.sequence(), debit.account(), static_cast<std::int32_t>(debit.cents())});
    };
    const auto respond = [this](crpc::ByteView input, crpc::ByteView result,
                                replication::Responder& responder) {
      responder.encode_response(make_receipt(replication::decode_message<CompactDebit>(input).sequence,
                                             replication::decode_message<std::int64_t>(result), attachment_));
    };
    replica_.register_method(AccountService::kDebitAccount, prepare, {.respond = respond});
  }

  void apply_command(replication::Operation& command) override {
    if (style_ == Style::kStubs) {
      AccountService::dispatch_operation(command, *this);
      return;
    }
    const crpc::ByteView input = command.get_input();
    const std::size_t debit_bytes = std::min(input.size(), sizeof(CompactDebit));
    const auto debit = replication::decode_message<CompactDebit>(input.first(debit_bytes));
    if (style_ == Style::kBytes && crpc::as_text(input.subspan(debit_bytes)) != attachment_)
      return command.decline("the attachment is wrong");
    const std::int64_t balance = balances_.at(debit.account) -= debit.cents;
    style_ == Style::kBytes ? command.encode_result(CompactReceipt{debit.sequence, balance})
                            : command.encode_result(balance);
  }
  void run_query(replication::Operation& query) const override { query.decline("the service has no query"); }
  void write_snapshot(replication::SnapshotWriter& writer) const override {
    writer.write_bytes(std::as_bytes(std::span(balances_)));
  }
  void read_snapshot(replication::SnapshotReader& reader) override {
    reader.read_bytes(std::as_writable_bytes(std::span(balances_)));
  }

  const Style style_;
  const std::string& attachment_;
  std::vector<std::int64_t> balances_ = std::vector<std::int64_t>(kAccountCount);
  replication::Replica replica_;
};

/// The calls of one client thread. Each debits one cent.
struct alignas(64) Caller {
  void call_debit(const AccountClient& stub) {
    advance_request();
    stub.debit_account(
        request, {}, [this, &stub, sequence = request.sequence()](const crpc::TypedResult<Receipt>& result) {
          ++(!result.is_ok()                               ? error_count
             : is_correct(result.get_response(), sequence) ? verified_count
                                                           : wrong_count);
          is_stopping ? active_calls->count_down() : call_debit(stub);
        });
  }
  void call_debit(const crpc::Session& session) {
    advance_request();
    const CompactDebit debit{request.sequence(), request.account(), 1};
    std::memcpy(request_bytes.data(), &debit, sizeof(debit));
    session.call(kDebitBytesMethod, crpc::as_bytes(request_bytes), {},
                 [this, &session, sequence = debit.sequence](const crpc::CallResult& result) {
                   CompactReceipt receipt{};
                   const bool is_receipt =
                       crpc::Codec<CompactReceipt>::decode_message(result.response(), receipt);
                   ++(!result.is_ok()                                                     ? error_count
                      : is_receipt && receipt.sequence == sequence && receipt.balance < 0 ? verified_count
                                                                                          : wrong_count);
                   is_stopping ? active_calls->count_down() : call_debit(session);
                 });
  }
  void advance_request() {
    request.set_sequence(request.sequence() + 1);
    request.set_account(static_cast<std::uint32_t>(request.sequence() * 7919 % kAccountCount));
  }
  bool is_correct(const Receipt& receipt, std::uint64_t sequence) const {
    return receipt.sequence() == sequence && receipt.balance() < 0 &&
           receipt.attachment() == request.attachment();
  }

  std::deque<AccountClient> stubs;
  std::deque<crpc::Session> sessions;
  Debit request;
  std::string request_bytes;
  crpc::Counter verified_count;
  crpc::Counter error_count;
  crpc::Counter wrong_count;
  std::atomic<bool> is_stopping{false};
  std::optional<std::latch> active_calls;
};

/// Returns the next `count` CPUs. With too few, threads share them.
std::vector<int> take_cpus(const std::vector<int>& cpus, std::size_t& next_index, std::size_t count) {
  std::vector<int> selected_cpus(count);
  for (int& cpu : selected_cpus) cpu = cpus[next_index++ % cpus.size()];
  return selected_cpus;
}

replication::ShardAddresses find_free_addresses(const crpc::ClusterKey& key) {
  replication::ShardAddresses addresses;
  std::deque<crpc::Endpoint> endpoints;
  const crpc::EndpointOptions options{.listen = "127.0.0.1:0", .credentials = key, .service_name = kService};
  for (crpc::Address& address : addresses) address = endpoints.emplace_back(options).get_local_address();
  return addresses;
}

void wait_until_ready(const replication::Replica& replica) {
  for (int count = 0; !replica.is_ready(); ++count) {
    if (count == 10'000) throw crpc::Error("a replica is not ready: " + replica.get_status().reason);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

bool run_benchmark(const Settings& settings, const std::string& store_directory) {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  const std::string attachment(settings.attachment_bytes, 'a');
  const auto store = replication::open_store("file:" + store_directory);
  const replication::ShardAddresses addresses = find_free_addresses(key);
  replication::create_cluster(*store, kService, {addresses});
  std::size_t cpu_index = 0;
  std::deque<Accounts> replicas;
  for (const crpc::Address& address : addresses) {
    const std::size_t thread_count =
        replicas.empty() ? settings.primary_thread_count : settings.backup_thread_count;
    const crpc::ServerOptions server{.listen = address.to_string(),
                                     .thread_count = thread_count,
                                     .credentials = key,
                                     .cpus = take_cpus(settings.cpus, cpu_index, thread_count),
                                     .tuning = kTuning,
                                     .service_name = kService};
    replicas.emplace_back(settings.style, attachment,
                          replication::ReplicaOptions{.server = server, .store = store});
  }
  for (Accounts& accounts : replicas) wait_until_ready(accounts.get_replica());

  std::vector<Caller> callers(settings.client_thread_count);
  crpc::Client client({.thread_count = callers.size(),
                       .credentials = key,
                       .cpus = take_cpus(settings.cpus, cpu_index, callers.size()),
                       .tuning = kTuning});
  client.run_on_endpoints([&](crpc::Endpoint& endpoint, std::size_t thread_index) {
    Caller& caller = callers[thread_index];
    caller.active_calls.emplace(std::ptrdiff_t{kConnectionsPerThread} * settings.calls_per_connection);
    caller.request.set_cents(1);
    caller.request.set_attachment(attachment);
    caller.request_bytes = std::string(sizeof(CompactDebit), 0) + attachment;
    for (std::uint32_t index = 0; index < kConnectionsPerThread; ++index) {
      const replication::ShardedSession session(
          endpoint, crpc::ServerName({addresses.begin(), addresses.end()}), kService,
          {.session = {.slot_count = settings.calls_per_connection, .connection_index = index},
           .shard_count = 1});
      const AccountClient& stub = caller.stubs.emplace_back(session.get_shard(0));
      const crpc::Session& untyped_session = caller.sessions.emplace_back(session.get_shard(0));
      for (std::uint32_t count = 0; count < settings.calls_per_connection; ++count)
        settings.style == Style::kBytes ? caller.call_debit(untyped_session) : caller.call_debit(stub);
    }
  });
  const auto sum_counts = [&](crpc::Counter Caller::*counter) {
    std::uint64_t sum = 0;
    for (const Caller& caller : callers) sum += caller.*counter;
    return sum;
  };
  const auto sample_after = [&](crpc::Duration duration) {
    std::this_thread::sleep_for(duration);
    return std::pair(std::chrono::steady_clock::now(), sum_counts(&Caller::verified_count));
  };
  const auto [start_time, start_count] = sample_after(settings.duration / 5);
  const auto [end_time, end_count] = sample_after(settings.duration);
  for (Caller& caller : callers) caller.is_stopping = true;
  for (Caller& caller : callers) caller.active_calls->wait();

  if (const std::uint64_t count = sum_counts(&Caller::wrong_count); count > 0)
    throw crpc::Error(fmt::format("{} responses were wrong", count));
  const std::uint64_t error_count = sum_counts(&Caller::error_count);
  const auto verified_count = static_cast<std::int64_t>(sum_counts(&Caller::verified_count));
  std::int64_t debited_cents = 0;
  for (Accounts& accounts : replicas) debited_cents = std::max(debited_cents, -accounts.sum_balances());
  if (error_count == 0 && debited_cents != verified_count)
    throw crpc::Error(fmt::format("{} calls have debited {} cents", verified_count, debited_cents));
  fmt::print("calls_per_second={:.0f} errors={}\n",
             static_cast<double>(end_count - start_count) /
                 std::chrono::duration<double>(end_time - start_time).count(),
             error_count);
  return error_count == 0;
}

}  // namespace
}  // namespace call_bench

int main(int argc, char** argv) try {
  using call_bench::Style;
  call_bench::Settings settings;
  std::string store_directory;
  CLI::App app("Keeps calls outstanding to a shard of three replicas, and verifies every response.");
  app.add_option("--store-directory", store_directory, "An empty directory for the store")->required();
  ledger::add_parsed_flag(app, "--cpus", settings.cpus, ledger::parse_cpu_list,
                          "CPUs of the primary's threads, of the two backups and of the client's threads");
  ledger::add_duration_flag<std::ratio<1>>(app, "--seconds", settings.duration, 0.01, 3600, "Measured time");
  ledger::add_enum_flag(app, "--style", settings.style,
                        {{"compact", Style::kCompact}, {"stubs", Style::kStubs}, {"bytes", Style::kBytes}},
                        "Prepare and Respond with commands of 16 bytes, generated stubs on the log thread, "
                        "or untyped commands with results of 16 bytes");
  ledger::add_number_flag(app, "--attachment-bytes", settings.attachment_bytes, 0, 1 << 20,
                          "Attachment of each request, and of each response of a stub");
  ledger::add_number_flag(app, "--depth", settings.calls_per_connection, 1, 1024,
                          "Outstanding calls on each of the 4 connections of a client thread");
  ledger::add_number_flag(app, "--primary-threads", settings.primary_thread_count, 2, 256,
                          "Threads of the primary, with its log thread");
  ledger::add_number_flag(app, "--backup-threads", settings.backup_thread_count, 1, 256,
                          "Threads of each backup. With 1, its two threads share a CPU");
  ledger::add_number_flag(app, "--client-threads", settings.client_thread_count, 1, 256,
                          "Threads of the Client");
  CLI11_PARSE(app, argc, argv);
  return call_bench::run_benchmark(settings, store_directory) ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "crpc-bench-replicated-loop: {}\n", error.what());
  return 2;
}
