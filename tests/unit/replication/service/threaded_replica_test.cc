// Replicas on real threads, sockets, a directory store and data directories.

#include <filesystem>
#include <future>
#include <latch>
#include <thread>

#include "replication/service/peer_sessions.h"
#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class ThreadedReplicaTest : public ::testing::Test {
 protected:
  ThreadedReplicaTest() {
    if (mkdtemp(directory_.data()) == nullptr) throw Error("mkdtemp failed");
    store_ = open_store("file:" + directory_ + "/store");
    std::vector<std::unique_ptr<Endpoint>> endpoints;
    for (Address& address : addresses_) {
      const EndpointOptions options{.listen = "127.0.0.1:0", .credentials = key_, .service_name = "list"};
      address = endpoints.emplace_back(std::make_unique<Endpoint>(options))->get_local_address();
    }
    create_cluster(*store_, "list", {addresses_});
  }
  ~ThreadedReplicaTest() override {
    for (auto& replica : replicas_) replica.reset();
    std::filesystem::remove_all(directory_);
  }

  ReplicaOptions make_options(std::size_t index) const {
    return {.server = {.listen = addresses_[index].to_string(),
                       .thread_count = thread_count_,
                       .credentials = key_,
                       .service_name = "list"},
            .store = store_,
            .data_directory = has_disks_ ? directory_ + "/data" + std::to_string(index) : "",
            .election_timeout = 200ms};
  }
  void start_replica(std::size_t index) {
    replicas_[index] = std::make_unique<ListReplica>(make_options(index));
    replicas_[index]->replica.start();
  }
  void wait_until_ready(std::size_t index) {
    for (const auto deadline = std::chrono::steady_clock::now() + 60s;
         !replicas_[index]->replica.is_ready();) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << replicas_[index]->replica.get_status().reason;
      std::this_thread::sleep_for(1ms);
    }
  }
  void restart_replica(std::size_t index) {
    replicas_[index].reset();
    start_replica(index);
    wait_until_ready(index);
  }
  std::string get_construction_error(const ReplicaOptions& options) {
    try {
      const ListReplica application(options);
    } catch (const Error& error) {
      return error.what();
    }
    return "";
  }

  /// Appends distinct items from two threads while `inject_faults` runs, and checks that each ran once.
  void run_workload(const std::function<void()>& inject_faults) {
    for (std::size_t index = 0; index < kReplicaCount; ++index) start_replica(index);
    Client client({.credentials = key_});
    const Session session =
        ShardedSession(client, ServerName({addresses_.begin(), addresses_.end()}), "list").get_shard(0);
    const CallOptions options{.timeout = 60s};
    std::array<std::vector<std::string>, 2> responses;
    const auto make_item = [](std::size_t thread_index, std::size_t index) {
      return std::to_string(2 * index + thread_index);
    };
    ASSERT_TRUE(session.call_blocking(kAppendMethod, as_bytes(std::string(3 << 20, 'x')), options).is_ok());
    {
      std::vector<std::jthread> threads;
      for (std::size_t thread_index = 0; thread_index < responses.size(); ++thread_index) {
        threads.emplace_back([&, thread_index](const std::stop_token& stop_token) {
          do {
            const std::string item = make_item(thread_index, responses[thread_index].size());
            responses[thread_index].push_back(
                describe_result(session.call_blocking(kAppendMethod, as_bytes(item), options)));
          } while (!stop_token.stop_requested());
        });
      }
      inject_faults();
    }
    const CallResult list = session.call_blocking(kListMethod, ByteView(), options);
    std::vector<std::string> items;
    std::istringstream stream(describe_result(list));
    for (std::string item; std::getline(stream, item, ',');) items.push_back(item);
    ASSERT_EQ(items.size(), 1 + responses[0].size() + responses[1].size());
    for (std::size_t thread_index = 0; thread_index < responses.size(); ++thread_index) {
      for (std::size_t index = 0; index < responses[thread_index].size(); ++index)
        ASSERT_EQ(items.at(std::stoul(responses[thread_index][index]) - 1), make_item(thread_index, index));
    }
  }

  std::string directory_ = std::filesystem::temp_directory_path() / "crpc-replica-XXXXXX";
  ClusterKey key_ = ClusterKey::generate();
  std::shared_ptr<ConfigurationStore> store_;
  ShardAddresses addresses_;
  bool has_disks_ = false;
  std::size_t thread_count_ = 3;
  std::array<std::unique_ptr<ListReplica>, kReplicaCount> replicas_;
};

TEST_F(ThreadedReplicaTest, CallsRunOnceAcrossAStopOfEachReplica) {
  run_workload([this] {
    for (std::size_t index = 0; index < kReplicaCount; ++index) wait_until_ready(index);
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      restart_replica(index);
      std::size_t item_count = 0;
      replicas_[index]->replica.run_on_log_thread(
          [&] { item_count = replicas_[index]->machine.items.size(); });
      EXPECT_GT(item_count, 0);
    }
  });
}

TEST_F(ThreadedReplicaTest, ConcurrentLargeCommandsReachEveryReplicaIntact) {
  constexpr std::size_t kCommandCount = 400;
  thread_count_ = 5;
  for (std::size_t index = 0; index < kReplicaCount; ++index) start_replica(index);
  for (std::size_t index = 0; index < kReplicaCount; ++index) wait_until_ready(index);
  std::vector<std::string> commands;
  for (std::size_t index = 0; index < kCommandCount; ++index)
    commands.push_back(std::to_string(index) +
                       std::string(index % 50 == 0 ? 200'000 : 20'000, static_cast<char>('a' + index % 26)));
  std::latch completions(kCommandCount);
  Client client({.credentials = key_});
  const Session session =
      ShardedSession(client, ServerName({addresses_.begin(), addresses_.end()}), "list").get_shard(0);
  for (const std::string& command : commands) {
    session.call(kAppendMethod, as_bytes(command), {.timeout = 60s}, [&](const CallResult& result) {
      EXPECT_TRUE(result.is_ok()) << describe_result(result);
      completions.count_down();
    });
  }
  completions.wait();
  std::ranges::sort(commands);
  for (const auto& application : replicas_) {
    std::vector<std::string> items;
    for (const auto deadline = std::chrono::steady_clock::now() + 60s; items.size() < kCommandCount;) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
      application->replica.run_on_log_thread([&] { items = application->machine.items; });
    }
    std::ranges::sort(items);
    EXPECT_TRUE(items == commands);
  }
}

TEST_F(ThreadedReplicaTest, CallsRunOnceAcrossARollingRestart) {
  run_workload([this] {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      replicas_[index]->replica.drain(60s);
      EXPECT_TRUE(replicas_[index]->replica.can_be_spared());
      replicas_[index].reset();
      start_replica(index);
    }
  });
}

TEST_F(ThreadedReplicaTest, CallsRunOnceAcrossAStopOfEachReplicaWithASenderThread) {
  thread_count_ = 10;
  run_workload([this] {
    EXPECT_EQ(replicas_[0]->replica.get_server().get_thread_count(), 8);
    for (std::size_t index = 0; index < kReplicaCount; ++index) wait_until_ready(index);
    for (std::size_t index = 0; index < kReplicaCount; ++index) restart_replica(index);
  });
}

TEST_F(ThreadedReplicaTest, ASenderThreadUsesNewCredentials) {
  thread_count_ = 10;
  for (std::size_t index = 0; index < kReplicaCount; ++index) start_replica(index);
  for (std::size_t index = 0; index < kReplicaCount; ++index) wait_until_ready(index);
  key_ = ClusterKey::generate();
  for (const auto& application : replicas_) application->replica.set_credentials(key_);
  // A new process becomes a member only after the primary's entries have reached it.
  restart_replica(2);
}

TEST_F(ThreadedReplicaTest, CallsRunOnceAcrossAColdStart) {
  has_disks_ = true;
  run_workload([this] {
    for (auto& replica : replicas_) replica.reset();
    for (std::size_t index = 0; index < kReplicaCount; ++index) start_replica(index);
  });
}

TEST_F(ThreadedReplicaTest, InvalidOptionsAreNamed) {
  const auto expect_error = [this](const std::function<void(ReplicaOptions&)>& change, const char* text) {
    ReplicaOptions options = make_options(0);
    change(options);
    EXPECT_THAT(get_construction_error(options), HasSubstr(text));
  };
  expect_error([](auto& options) { options.store = nullptr; }, "store is null");
  expect_error([](auto& options) { options.server.service_name = {}; }, "service_name is empty");
  expect_error([](auto& options) { options.server.service_name = "other"; },
               "no shard of the service 'other'");
  expect_error([](auto& options) { options.server.listen = "127.0.0.1:1"; },
               "listen is 127.0.0.1:1, but none of");
  expect_error([](auto& options) { options.server.listen = ""; }, "listen is empty");
  expect_error([](auto& options) { options.election_timeout = 1ms; },
               "election_timeout in ms is 1, but must be from 5");
  expect_error([](auto& options) { options.server.limits.max_message_bytes = 4096; },
               "max_message_bytes of a replica is 4096");
  expect_error([](auto& options) { options.data_directory = "/dev/null/data"; }, "/dev/null");
}

TEST_F(ThreadedReplicaTest, ACallbackMayExitWhileAStaticReplicaRuns) {
  const auto run_process = [this] {
    static ListReplica application(make_options(0));
    application.replica.start();
    application.replica.run_on_log_thread([this] {
      std::filesystem::remove_all(directory_);
      std::exit(7);
    });
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run_process(), ::testing::ExitedWithCode(7), "");
}

TEST_F(ThreadedReplicaTest, AWildcardAddressFindsItsShard) {
  ReplicaOptions options = make_options(1);
  options.server.listen = "0.0.0.0:" + std::to_string(addresses_[1].port);
  const ListReplica application(options);
  EXPECT_EQ(application.replica.get_status().address, addresses_[1]);
}

TEST_F(ThreadedReplicaTest, CommandOfAReplicaThatNeverStartsIsRefused) {
  std::vector<Execution> executions;
  ListReplica(make_options(0)).replica.submit_command(kAppendMethod, {}, [&](const CallResult& result) {
    executions.push_back(result.execution);
  });
  EXPECT_THAT(executions, ::testing::ElementsAre(Execution::kNotExecuted));
}

TEST_F(ThreadedReplicaTest, AClientFollowsATakeoverAlthoughItCannotSendToOneReplica) {
  for (std::size_t index = 0; index < kReplicaCount; ++index) start_replica(index);
  for (std::size_t index = 0; index < kReplicaCount; ++index) wait_until_ready(index);
  // Nothing starts at the new address, so the third replica stays a member.
  const Address ipv6_address = Address::resolve("[::1]:7");
  replace_replica(*store_, "list", addresses_[2], ipv6_address);
  for (const auto deadline = std::chrono::steady_clock::now() + 60s;
       std::ranges::any_of(replicas_, [&](const auto& application) {
         const std::optional<ShardRecord> record = application->replica.get_status().record;
         return !record || std::ranges::count(record->addresses, ipv6_address) == 0;
       });) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(1ms);
  }
  Endpoint endpoint({.listen = "127.0.0.1:0", .credentials = key_, .service_name = "client"});
  const Session session =
      ShardedSession(endpoint, ServerName({addresses_.begin(), addresses_.end()}), "list", {.shard_count = 1})
          .get_shard(0);
  const CallOptions options{.timeout = 30s};
  EXPECT_EQ(describe_result(session.call_blocking(kAppendMethod, as_bytes("a"), options)), "1");
  replicas_[replicas_[0]->replica.get_status().role == ReplicaRole::kPrimary ? 0 : 1].reset();
  EXPECT_EQ(describe_result(session.call_blocking(kAppendMethod, as_bytes("b"), options)), "2");
}

// A simulated operation returns at once, however much time it consumes.
TEST_F(ThreadedReplicaTest, AHungQueryFailsInsteadOfRunningAtTheNextPrimary) {
  const auto release = std::make_shared<std::latch>(1);
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    ReplicaOptions options = make_options(index);
    options.election_timeout = 25ms;
    replicas_[index] = std::make_unique<ListReplica>(options);
    replicas_[index]->machine.query_hook = [release](Operation& query) {
      if (as_text(query.get_input()) == "hang") release->wait();
      return false;
    };
    replicas_[index]->replica.start();
  }
  std::promise<std::string> outcome;
  Client client({.credentials = key_});
  const Session session =
      ShardedSession(client, ServerName({addresses_.begin(), addresses_.end()}), "list").get_shard(0);
  const CallOptions options{.timeout = 30s};
  EXPECT_EQ(describe_result(session.call_blocking(kAppendMethod, as_bytes("a"), options)), "1");
  session.call(kListMethod, as_bytes("hang"), options,
               [&](const CallResult& result) { outcome.set_value(describe_result(result)); });
  // It would stop the next primary, and with it the shard.
  std::promise<std::string> second_outcome;
  session.call(kListMethod, as_bytes("hang"), options,
               [&](const CallResult& result) { second_outcome.set_value(describe_result(result)); });
  // On a loaded host the backups may stop probing, and take over early.
  std::vector<Session> probes;
  for (const Address& address : addresses_)
    probes.push_back(client.open_session(address, {.service_name = make_shard_service_name("list", 0, 1)}));
  std::future<std::string> future = outcome.get_future();
  while (future.wait_for(10ms) != std::future_status::ready) {
    for (const Session& probe : probes)
      probe.call(detail::kIsPrimaryBusyMethod, ByteView(), {}, [](const CallResult&) {});
  }
  // The probes follow this query to the primary, so it waits there when the hung one returns.
  std::promise<std::string> later_outcome;
  session.call(kListMethod, ByteView(), options,
               [&](const CallResult& result) { later_outcome.set_value(describe_result(result)); });
  for (const Session& probe : probes) (void)probe.call_blocking(detail::kIsPrimaryBusyMethod, ByteView());
  release->count_down();
  EXPECT_THAT(future.get(), HasSubstr("handler_error/not_executed: run_query has not returned"));
  EXPECT_THAT(second_outcome.get_future().get(), HasSubstr("handler_error/not_executed: run_query has not"));
  EXPECT_EQ(later_outcome.get_future().get(), "a");
  EXPECT_EQ(describe_result(session.call_blocking(kListMethod, ByteView(), options)), "a");
}

TEST_F(ThreadedReplicaTest, MembersWorkBeforeStartAndAfterStop) {
  ListReplica application(make_options(0));
  Replica& replica = application.replica;
  std::vector<std::string> outcomes;
  const auto submit_command = [&] {
    replica.submit_command(kAppendMethod, {},
                           [&](const CallResult& result) { outcomes.push_back(describe_result(result)); });
    replica.run_on_log_thread([] {});
  };
  submit_command();
  replica.start();
  EXPECT_THROW(replica.start(), Error);
  EXPECT_THROW(replica.register_command(9), Error);
  EXPECT_THROW(replica.run_on_log_thread([&] { replica.stop(); }), Error);
  replica.stop();
  submit_command();
  EXPECT_THAT(outcomes, ::testing::ElementsAre(HasSubstr("unavailable/not_executed"),
                                               HasSubstr("closed/not_executed")));
  EXPECT_TRUE(replica.drain(1s));
}

TEST_F(ThreadedReplicaTest, StopEndsADrainThatWaitsForADeferredCall) {
  constexpr MethodId kDeferMethod = 99;
  std::promise<ServerCall> deferred_call;
  for (std::size_t index = 1; index < kReplicaCount; ++index) start_replica(index);
  replicas_[0] = std::make_unique<ListReplica>(make_options(0));
  Replica& replica = replicas_[0]->replica;
  replica.get_server().register_method(kDeferMethod,
                                       [&](ServerCall call) { deferred_call.set_value(std::move(call)); });
  replica.start();
  for (std::size_t index = 0; index < kReplicaCount; ++index) wait_until_ready(index);
  Client client({.credentials = key_});
  client.open_session(addresses_[0], {.service_name = make_shard_service_name("list", 0, 1)})
      .call(kDeferMethod, ByteView(), {.timeout = 1h, .wait_for_ready = true}, [](const CallResult&) {});
  std::future<ServerCall> call = deferred_call.get_future();
  ASSERT_EQ(call.wait_for(60s), std::future_status::ready);

  std::future<bool> drain = std::async(std::launch::async, [&] { return replica.drain(120s); });
  while (!replica.can_be_spared()) std::this_thread::sleep_for(1ms);
  replica.stop();
  EXPECT_EQ(drain.wait_for(60s), std::future_status::ready);
  EXPECT_FALSE(drain.get());
}

}  // namespace
}  // namespace crpc::replication::test
