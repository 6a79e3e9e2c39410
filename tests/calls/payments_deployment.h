#pragma once

#include <crpc/testing.h>
#include <gtest/gtest.h>

#include <filesystem>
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
  std::string path_ = ::testing::TempDir() + "crpc-payments-XXXXXX";
};

/// The processes of the payments example on a virtual network. Account `n` is the only one used on shard `n`.
class Deployment {
 public:
  static constexpr std::size_t kShardCount = 3;
  using Balances = std::array<std::int64_t, kShardCount>;
  using Result = std::optional<crpc::TypedResult<Receipt>>;

  explicit Deployment(std::uint64_t seed) : random(seed), simulation({.seed = seed}) {
    std::vector<std::string> addresses;
    for (std::size_t index = 0; index < kShardCount; ++index) {
      const std::string path = directory_.get_file_path("journal" + std::to_string(index));
      shards.push_back(&simulation.add_service(
          [path](crpc::Server& server, crpc::Client&) { return std::make_shared<Shard>(server, path); },
          {.credentials = gateway_key_}));
      addresses.push_back(shards.back()->get_address().to_string());
      journals_.push_back({shards.back(), path});
    }
    gateway = &simulation.add_service(
        [addresses](crpc::Server& server, crpc::Client& client) {
          return std::make_shared<Gateway>(server, client, addresses);
        },
        {.credentials = frontend_key_}, {.credentials = gateway_key_, .log = discard_log});
    frontend = &simulation.add_client({.credentials = frontend_key_, .log = discard_log});
    auditor_ = &simulation.add_client({.credentials = gateway_key_, .log = discard_log});
    simulation.set_send_filter([this](const crpc::testing::Datagram& datagram) {
      if (before_send) before_send();
      for (JournalFile& journal : journals_) {
        if (journal.node->get_address() != datagram.source) continue;
        if (!journal.node->is_running()) return crpc::testing::Verdict::kDrop;
        journal.published_bytes = std::filesystem::file_size(journal.path);
      }
      return crpc::testing::Verdict::kForward;
    });
  }

  /// Starts `transfer` on the frontend. The returned object is set when the frontend has a result or crashes.
  std::shared_ptr<Result> submit_transfer(const TransferRequest& transfer) const {
    auto result = std::make_shared<Result>();
    crpc::spawn_task(
        store_result(crpc::make_retrying_session(frontend->open_session(*gateway)), transfer, result));
    return result;
  }

  crpc::TypedResult<Receipt> run_transfer(const TransferRequest& transfer) {
    const auto result = submit_transfer(transfer);
    EXPECT_TRUE(simulation.run_until([&] { return result->has_value(); }, std::chrono::minutes(10)));
    return result->value();
  }

  /// Crashes `node`, and restarts it after `downtime`. A shard loses a random suffix of the bytes that it has
  /// written since it last sent a datagram, as in a power loss during those writes.
  void crash_node(crpc::testing::Node& node, crpc::Duration downtime) {
    if (!node.is_running()) return;
    node.crash();
    for (const JournalFile& journal : journals_) {
      if (journal.node != &node) continue;
      std::uniform_int_distribution size(journal.published_bytes, std::filesystem::file_size(journal.path));
      const std::uintmax_t remaining_bytes = size(random);
      torn_write_count += remaining_bytes < size.max() ? 1 : 0;
      std::filesystem::resize_file(journal.path, remaining_bytes);
    }
    simulation.schedule_task(downtime, [&node] { node.start(); });
  }

  Balances read_balances() {
    Balances balances{};
    for (std::size_t index = 0; index < kShardCount; ++index) {
      const ShardClient shard(crpc::make_retrying_session(auditor_->open_session(*shards[index])));
      const auto total = shard.get_total_blocking({}, {.timeout = std::chrono::seconds(10)});
      EXPECT_TRUE(total.is_ok()) << total.error_message;
      balances[index] = total.get_response().amount();
    }
    return balances;
  }

 private:
  struct JournalFile {
    crpc::testing::Node* node;
    std::string path;
    /// The size of the file when the node last sent a datagram.
    std::uintmax_t published_bytes = 0;
  };

  static void discard_log(crpc::LogLevel /*level*/, std::string_view /*message*/) {}
  static crpc::Task<> store_result(crpc::Session session, TransferRequest transfer,
                                   std::shared_ptr<Result> result) {
    *result = co_await complete_transfer(session, transfer, "");
  }

  const crpc::ClusterKey gateway_key_{{std::byte{1}}, "gateway"};
  const crpc::ClusterKey frontend_key_{{std::byte{2}}, "frontend"};
  TemporaryDirectory directory_;
  std::vector<JournalFile> journals_;
  crpc::testing::Node* auditor_ = nullptr;

 public:
  std::mt19937_64 random;
  /// Runs before any node sends a datagram.
  std::function<void()> before_send;
  std::size_t torn_write_count = 0;
  std::vector<crpc::testing::Node*> shards;
  crpc::testing::Node* gateway = nullptr;
  crpc::testing::Node* frontend = nullptr;
  /// Last, because its destructor runs callbacks that use the other members.
  crpc::testing::Simulation simulation;
};

}  // namespace payments
