#pragma once

#include <crpc/testing.h>
#include <gtest/gtest.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <random>

#include "payments/frontend.h"
#include "payments/gateway.h"
#include "payments/shard.h"

namespace payments {

inline TransferRequest make_transfer(std::uint64_t transfer_id, std::uint32_t source_account,
                                     std::uint32_t destination_account, std::int32_t amount) {
  TransferRequest transfer;
  transfer.set_transfer_id(transfer_id);
  transfer.set_source_account(source_account);
  transfer.set_destination_account(destination_account);
  transfer.set_amount(amount);
  return transfer;
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() { EXPECT_NE(mkdtemp(path_.data()), nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::string get_file_path(const std::string& name) const { return path_ + "/" + name; }

 private:
  /// In memory, because the tests call fsync thousands of times.
  std::string path_ = "/dev/shm/crpc-payments-XXXXXX";
};

/// The processes of the payments example on a virtual network. Account `n` is the only one used on shard `n`.
class Deployment {
 public:
  static constexpr std::size_t kShardCount = 3;
  using Balances = std::array<std::int64_t, kShardCount>;
  using Result = std::optional<crpc::TypedResult<Receipt>>;

  explicit Deployment(std::uint64_t seed, bool has_standbys = false,
                      crpc::Duration start_delay = ShardOptions().start_delay)
      : start_delay_(start_delay), random(seed), simulation({.seed = seed}) {
    for (std::size_t index = 0; index < kShardCount; ++index) {
      shards.push_back(&add_shard(index));
      shard_addresses.push_back(shards.back()->get_address());
      if (!has_standbys) continue;
      standbys.push_back(&add_shard(index));
      pair_shards(*shards.back(), *standbys.back());
    }
    gateway = &simulation.add_service(
        [this](crpc::Server& server, crpc::Client& client) {
          return std::make_shared<Gateway>(server, client, shard_addresses, get_receipt_directory(),
                                           accepts_journals);
        },
        {.credentials = crpc::Credentials({frontend_key_, operator_key_}),
         .service_name = kGatewayServiceName},
        {.credentials = gateway_key_, .log = discard_log});
    frontend = &simulation.add_client({.credentials = frontend_key_, .log = discard_log});
    operator_ = &simulation.add_client({.credentials = operator_key_, .log = discard_log});
    simulation.set_send_filter([this](const crpc::testing::Datagram& datagram) {
      if (before_send) before_send();
      for (ShardProcess& process : processes_) {
        if (process.node == nullptr || process.node->get_address().ip != datagram.source.ip) continue;
        if (!process.node->is_running()) return crpc::testing::Verdict::kDrop;
        if (std::filesystem::exists(process.options.journal_path))
          process.published_bytes = std::filesystem::file_size(process.options.journal_path);
      }
      return crpc::testing::Verdict::kForward;
    });
  }

  crpc::testing::Node& add_shard(std::size_t index) {
    ShardProcess& process = processes_.emplace_back();
    process.options.journal_path = directory_.get_file_path("journal" + std::to_string(processes_.size()));
    process.options.shard_index = index;
    process.options.start_delay = start_delay_;
    process.node = &simulation.add_service(
        [&process](crpc::Server& server, crpc::Client& client) {
          process.server = &server;
          return std::make_shared<Shard>(server, client, process.options);
        },
        {.credentials = crpc::Credentials({shard_key_, gateway_key_, operator_key_}),
         .log = discard_log,
         .service_name = get_shard_service_name(index)},
        {.credentials = shard_key_, .log = discard_log});
    return *process.node;
  }

  /// Restarts both processes in these roles.
  void pair_shards(crpc::testing::Node& primary, crpc::testing::Node& standby) {
    ShardOptions& primary_options = find_process(primary)->options;
    ShardOptions& standby_options = find_process(standby)->options;
    primary_options.primary = standby_options.standby = std::nullopt;
    primary_options.standby = standby.get_address();
    standby_options.primary = primary.get_address();
    standby.restart();
    primary.restart();
  }

  /// Crashes `shard` and deletes its journal.
  void lose_disk(crpc::testing::Node& shard) {
    shard.crash();
    ShardProcess& process = *find_process(shard);
    std::filesystem::resize_file(process.options.journal_path, process.published_bytes = 0);
  }

  std::string get_receipt_directory() const { return directory_.get_file_path("receipts"); }

  /// Crashes the gateway and deletes its receipts. With `passes_flag`, it restarts with --accept-journals,
  /// and with the receipt files that a passed comparison leaves, so that only the shards' own checks apply.
  void lose_gateway_disk(bool passes_flag = true) {
    accepts_journals = passes_flag;
    gateway->crash();
    std::filesystem::remove_all(get_receipt_directory());
    Receipt marker;
    marker.set_checksum(kInitializingChecksum);
    for (std::size_t index = 0; passes_flag && index < kShardCount; ++index)
      ReceiptFile(get_receipt_directory() + "/shard-" + std::to_string(index)).store_receipt(marker);
  }

  /// Crashes the gateway and deletes its receipts. It restarts with --accept-journals.
  void replace_gateway() {
    lose_gateway_disk(/*passes_flag=*/false);
    accepts_journals = true;
  }

  /// Runs until a gateway that started without receipts has accepted the journal of shard 0, which is the
  /// first step after the comparison.
  [[nodiscard]] bool wait_for_comparison() {
    return simulation.run_until([&] {
      std::uint64_t entry_count = 0;
      std::uint32_t checksum = 0;
      std::ifstream(get_receipt_directory() + "/shard-0") >> entry_count >> checksum;
      return entry_count != 0 || checksum != 0;
    });
  }

  /// What `shard` starts with.
  ShardOptions& get_options(const crpc::testing::Node& shard) { return find_process(shard)->options; }

  /// `shard` must be running.
  crpc::Server& get_server(const crpc::testing::Node& shard) { return *find_process(shard)->server; }

  /// Returns the path of a copy of the journal of `shard`.
  std::string back_up_journal(const crpc::testing::Node& shard) {
    const std::string& path = get_options(shard).journal_path;
    std::filesystem::copy_file(path, path + ".backup");
    return path + ".backup";
  }

  /// Crashes `shard` and replaces its journal with the file at `backup_path`.
  void restore_journal(crpc::testing::Node& shard, const std::string& backup_path) {
    lose_disk(shard);
    std::filesystem::copy_file(backup_path, get_options(shard).journal_path,
                               std::filesystem::copy_options::overwrite_existing);
  }

  /// Returns the receipt of the first entry in the journal of `shard`, or an empty one if it has none.
  Receipt read_first_receipt(const crpc::testing::Node& shard) {
    std::ifstream input(get_options(shard).journal_path);
    std::string line;
    if (!std::getline(input, line).good()) return {};
    const std::string path = directory_.get_file_path("first_entry");
    std::ofstream(path) << line << '\n';
    return Journal(path).make_receipt(1);
  }

  /// Only the standby's own checks apply.
  crpc::TypedResult<Receipt> promote_standby(const crpc::testing::Node& standby) {
    return promote_standby(standby, read_first_receipt(standby));
  }

  /// Returns an empty token after a failure.
  std::string fetch_promotion_token(const crpc::testing::Node& standby) {
    const auto result =
        ShardClient(crpc::make_retrying_session(operator_->open_session(standby, crpc::kUnnamedSession)))
            .get_promotion_token_blocking({});
    return result.is_ok() ? result.get_response().promotion_token() : "";
  }

  /// Uses a new token unless `latest_receipt` has one.
  crpc::TypedResult<Receipt> promote_standby(const crpc::testing::Node& standby, Receipt latest_receipt) {
    if (latest_receipt.promotion_token().empty())
      latest_receipt.set_promotion_token(fetch_promotion_token(standby));
    return ShardClient(crpc::make_retrying_session(operator_->open_session(standby, crpc::kUnnamedSession)))
        .promote_standby_blocking(latest_receipt);
  }

  Receipt get_latest_receipt(std::uint32_t index) { return request_latest_receipt(index).get_response(); }

  crpc::TypedResult<Receipt> request_latest_receipt(std::uint32_t index) {
    ShardAddress request;
    request.set_shard_index(index);
    return GatewayClient(operator_->open_session(*gateway, crpc::kUnnamedSession))
        .get_latest_receipt_blocking(request);
  }

  /// Also changes the address with which the gateway restarts.
  crpc::TypedResult<Receipt> move_shard(std::uint32_t index, const crpc::testing::Node& shard) {
    shard_addresses[index] = shard.get_address();
    ShardAddress request;
    request.set_shard_index(index);
    request.set_address(shard.get_address().to_string());
    return GatewayClient(
               crpc::make_retrying_session(operator_->open_session(*gateway, crpc::kUnnamedSession)))
        .move_shard_blocking(request);
  }

  /// Starts `transfer` on the frontend. The returned object is set when the frontend has a result or crashes.
  std::shared_ptr<Result> submit_transfer(const TransferRequest& transfer) const {
    auto result = std::make_shared<Result>();
    crpc::spawn_task(
        store_result(crpc::make_retrying_session(frontend->open_session(*gateway, crpc::kUnnamedSession)),
                     transfer, result));
    return result;
  }

  crpc::TypedResult<Receipt> run_transfer(const TransferRequest& transfer) {
    const auto result = submit_transfer(transfer);
    EXPECT_TRUE(simulation.run_until([&] { return result->has_value(); }, std::chrono::minutes(10)));
    return result->value();
  }

  /// Returns whether a transfer succeeds within 3 s. Afterwards the frontend abandons it.
  bool try_transfer(const TransferRequest& transfer) {
    const auto result = submit_transfer(transfer);
    simulation.run_for(std::chrono::seconds(3));
    frontend->restart();
    return result->value().is_ok();
  }

  /// Crashes `node`, and restarts it after `downtime`. A shard loses a random suffix of the bytes that it has
  /// written since it last sent a datagram, as in a power loss during those writes.
  void crash_node(crpc::testing::Node& node, crpc::Duration downtime) {
    if (!node.is_running()) return;
    node.crash();
    if (const ShardProcess* process = find_process(node)) {
      const std::string& path = process->options.journal_path;
      std::uniform_int_distribution size(process->published_bytes, std::filesystem::file_size(path));
      const std::uintmax_t remaining_bytes = size(random);
      torn_write_count += remaining_bytes < size.max() ? 1 : 0;
      std::filesystem::resize_file(path, remaining_bytes);
    }
    simulation.schedule_task(downtime, [&node] { node.start(); });
  }

  crpc::TypedResult<Total> read_total(std::size_t index) {
    const crpc::Session session =
        operator_->get_endpoint().open_session(shard_addresses[index], crpc::kUnnamedSession);
    return ShardClient(crpc::make_retrying_session(session))
        .get_total_blocking({}, {.timeout = std::chrono::seconds(10)});
  }

  crpc::Session open_operator_session(const crpc::testing::Node& node) {
    return operator_->open_session(node, crpc::kUnnamedSession);
  }

  /// Makes one call to that process, and follows no redirect.
  crpc::TypedResult<Total> read_own_total(const crpc::testing::Node& shard) {
    return ShardClient(operator_->open_session(shard, crpc::kUnnamedSession))
        .get_total_blocking({}, {.timeout = std::chrono::seconds(10)});
  }

  Balances read_balances() {
    Balances balances{};
    for (std::size_t index = 0; index < kShardCount; ++index) {
      const auto total = read_total(index);
      EXPECT_TRUE(total.is_ok()) << total.error_message;
      balances[index] = total.get_response().amount();
    }
    return balances;
  }

 private:
  struct ShardProcess {
    crpc::testing::Node* node = nullptr;
    crpc::Server* server = nullptr;
    ShardOptions options;
    /// The size of the journal when the node last sent a datagram.
    std::uintmax_t published_bytes = 0;
  };

  ShardProcess* find_process(const crpc::testing::Node& node) {
    const auto process = std::ranges::find(processes_, &node, &ShardProcess::node);
    return process != processes_.end() ? &*process : nullptr;
  }
  static void discard_log(crpc::LogLevel /*level*/, std::string_view /*message*/) {}
  static crpc::Task<> store_result(crpc::Session session, TransferRequest transfer,
                                   std::shared_ptr<Result> result) {
    *result = co_await complete_transfer(session, transfer, "");
  }

  const crpc::ClusterKey gateway_key_{{std::byte{1}}, "gateway"};
  const crpc::ClusterKey frontend_key_{{std::byte{2}}, "frontend"};
  const crpc::ClusterKey shard_key_{{std::byte{3}}, "shard"};
  const crpc::ClusterKey operator_key_{{std::byte{4}}, "operator"};
  const crpc::Duration start_delay_;
  TemporaryDirectory directory_;
  std::deque<ShardProcess> processes_;
  crpc::testing::Node* operator_ = nullptr;

 public:
  std::mt19937_64 random;
  /// Runs before any node sends a datagram.
  std::function<void()> before_send;
  std::size_t torn_write_count = 0;
  std::vector<crpc::testing::Node*> shards;
  std::vector<crpc::testing::Node*> standbys;
  /// What the gateway reads when it starts.
  std::vector<crpc::Address> shard_addresses;
  bool accepts_journals = false;
  crpc::testing::Node* gateway = nullptr;
  crpc::testing::Node* frontend = nullptr;
  /// Last, because its destructor runs callbacks that use the other members.
  crpc::testing::Simulation simulation;
};

}  // namespace payments
