// The user guide's recipe for accounts that one thread owns.
#include <crpc/crpc.h>
#include <gtest/gtest.h>

#include <map>
#include <thread>

namespace {

using namespace std::chrono_literals;

TEST(AccountOwnerTest, MovedCallsRunOnTheOwnerOfTheirAccount) {
  constexpr crpc::Method<std::uint64_t, std::uint64_t> kIncrement{1};
  constexpr std::size_t kThreadCount = 3;
  constexpr std::uint64_t kAccountCount = 5;
  constexpr std::uint64_t kCallsPerAccount = 100;
  const auto key = crpc::ClusterKey::generate();
  std::array<std::map<std::uint64_t, std::uint64_t>, kThreadCount> balances;
  std::array<std::thread::id, kThreadCount> thread_ids;
  crpc::Server server({.listen = "127.0.0.1:0",
                       .thread_count = kThreadCount,
                       .credentials = key,
                       .service_name = crpc::ServiceName::make_unnamed()});
  kIncrement.register_handler(server, [&](std::uint64_t account, crpc::TypedCall<std::uint64_t> call) {
    const std::size_t owner = account % kThreadCount;
    server.post_task(owner, [&, owner, account, call = std::move(call)](crpc::Endpoint&) mutable {
      EXPECT_EQ(std::this_thread::get_id(), thread_ids[owner]);
      // The other threads take over the connections of a blocked one, but not its tasks.
      if (balances[owner][account] % 50 == 0) std::this_thread::sleep_for(2ms);
      call.respond(++balances[owner][account]);
    });
  });
  server.start();
  server.run_on_endpoints(
      [&](crpc::Endpoint&, std::size_t index) { thread_ids[index] = std::this_thread::get_id(); });

  const auto send_calls = [&] {
    crpc::Endpoint endpoint({.credentials = key});
    const crpc::Session session = endpoint.open_session(server.get_local_address(), crpc::kUnnamedSession);
    for (std::uint64_t index = 0; index < kAccountCount * kCallsPerAccount; ++index)
      EXPECT_TRUE(kIncrement.call_blocking(session, index % kAccountCount, {.timeout = 60s}).is_ok());
  };
  std::vector<std::jthread> clients(kThreadCount);
  for (std::jthread& client : clients) client = std::jthread(send_calls);
  clients.clear();
  server.stop();
  for (std::uint64_t account = 0; account < kAccountCount; ++account)
    EXPECT_EQ(balances[account % kThreadCount][account], kThreadCount * kCallsPerAccount);
}

}  // namespace
