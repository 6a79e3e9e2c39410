#pragma once

// The names that the samples of docs/ use without declaring them.

#include <crpc/crpc.h>
#include <crpc/replication/etcd_store.h>
#include <crpc/replication/http_options.h>
#include <crpc/replication/sharded_session.h>
#include <crpc/replication/testing.h>
#include <crpc/testing.h>

#include <algorithm>
#include <unordered_map>
#include <vector>

#include "bank.crpc.h"

using namespace std::chrono_literals;

inline constexpr crpc::MethodId kEcho = 1;
inline constexpr crpc::MethodId kReport = 2;
inline constexpr crpc::MethodId kReverse = 3;
inline constexpr crpc::MethodId kDebit = 4;
inline constexpr crpc::MethodId kReplicate = 5;
inline constexpr std::uint32_t kInsufficientFunds = 1;
inline constexpr std::uint32_t kLocked = 2;

struct DebitRequest {
  std::int64_t amount_cents;
  std::uint64_t account;
};
struct DebitResponse {
  std::int64_t balance_cents;
};
struct Gateway {
  Gateway(crpc::Server& server, crpc::Client& client, const std::vector<crpc::Address>& shard_addresses);
};
struct CounterReplica {
  explicit CounterReplica(const crpc::replication::ReplicaOptions& options);
};

extern crpc::Credentials credentials;
extern crpc::ServerOptions server_options;
extern crpc::Server server;
extern crpc::Client client;
extern crpc::Endpoint endpoint;
extern crpc::Session session;
extern crpc::ServerCall call;
extern crpc::CallOptions options;
extern crpc::ByteView request;
extern crpc::ByteView response;
extern crpc::ResponseGroupId group_id;
extern std::vector<crpc::ServerCall> deferred_calls;
extern crpc::testing::Simulation simulation;
extern std::vector<crpc::Address> shard_addresses;
extern std::vector<crpc::Buffer> primary_log;
extern std::vector<crpc::Buffer> replica_log;
extern bank::Leg leg;
extern crpc::replication::Replica replica;
extern crpc::replication::Operation operation;

inline constexpr auto callback = [](const auto& /*result*/) {};

void build_report(crpc::ServerCall call);
void debit_account(crpc::ServerCall call);
void record_outcome(const crpc::CallResult& result);
DebitResponse apply_debit(const DebitRequest& request);
bank::Receipt apply_debit(const bank::Leg& leg);
