#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>
#include <sstream>

#include "crpc/testing.h"

namespace crpc::test {
namespace {

using namespace std::chrono_literals;

std::map<std::string, double> parse_series(const Statistics& statistics) {
  std::map<std::string, double> series;
  std::istringstream lines(format_prometheus(statistics));
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with('#'))
      series[line.substr(0, line.rfind(' '))] = std::stod(line.substr(line.rfind(' ')));
  }
  return series;
}

TEST(PeerSeriesTest, ClientOf400ShardsListsTheSlowAndTheDeadOne) {
  constexpr std::size_t kShardCount = 400;
  constexpr std::size_t kSlowIndex = 333;
  constexpr std::size_t kDeadIndex = 399;
  testing::Simulation simulation({.isolated_endpoints = true});
  testing::Node& client = simulation.add_client();
  std::vector<testing::Node*> shards;
  std::vector<Session> sessions;
  const auto register_method = [](Endpoint& endpoint) {
    endpoint.register_method(1, [](ServerCall call) {
      call.request().empty() ? call.respond(ByteView()) : call.fail("declined");
    });
  };
  for (std::size_t index = 0; index < kShardCount; ++index) {
    shards.push_back(
        &simulation.add_server(register_method, {.service_name = fmt::format("bank/{}", index)}));
    sessions.push_back(client.open_session(*shards.back()));
  }
  // Every shard declines every other call, which must not hide a failing one.
  const auto run_rounds = [&](int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (const Session& session : sessions)
        session.call(1, as_bytes(round % 2 == 0 ? "" : "decline"), {}, [](const CallResult&) {});
      client.get_endpoint().poll();
      simulation.run_for(2s);
    }
    return parse_series(client.get_endpoint().get_statistics());
  };
  const auto make_name = [&](std::string_view metric, std::size_t index) {
    return fmt::format(R"(crpc_peer_{}{{peer="{}",service="bank/{}"}})", metric,
                       shards[index]->get_address().to_string(), index);
  };
  const auto list_peer_series = [](const std::map<std::string, double>& series) {
    std::set<std::string> names;
    for (const auto& [name, value] : series) {
      if (name.starts_with("crpc_peer_")) names.insert(name);
    }
    return names;
  };

  const auto healthy = run_rounds(2);
  EXPECT_EQ(list_peer_series(healthy).size(), 64U * 16);
  EXPECT_LT(healthy.size(), 1300U);
  EXPECT_EQ(healthy.at("crpc_omitted_peers"), kShardCount - 64);
  ASSERT_FALSE(healthy.contains(make_name("failed_calls_total", kSlowIndex)));
  ASSERT_FALSE(healthy.contains(make_name("failed_calls_total", kDeadIndex)));

  // A stall of the client makes every shard slow once.
  for (const Session& session : sessions) session.call(1, ByteView(), {}, [](const CallResult&) {});
  client.advance_clock(100ms);
  simulation.set_link(*shards[kSlowIndex], client, {.latency = 20ms});
  shards[kDeadIndex]->crash();
  const auto earlier = run_rounds(6);
  const auto later = run_rounds(40);
  EXPECT_EQ(list_peer_series(later).size(), 64U * 16);
  const auto get_rise = [&](const std::string& name) { return later.at(name) - earlier.at(name); };
  EXPECT_EQ(get_rise(make_name("failed_calls_total", kDeadIndex)), 40);
  EXPECT_GE(get_rise(make_name("latency_seconds_sum", kSlowIndex)), 40 * 0.02);
}

}  // namespace
}  // namespace crpc::test
