#include "core/path/route_selector.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

struct PortRecorder final : DatagramSink {
  void send_batches(std::span<const OutgoingBatch> /*batches*/) override {}
  std::uint16_t open_source_port() override {
    return has_free_ports ? *open_ports.insert(++last_port).first : 0;
  }
  void close_source_port(std::uint16_t port) override { open_ports.erase(port); }

  bool has_free_ports = true;
  std::uint16_t last_port = 0;
  std::set<std::uint16_t> open_ports;
};

class RouteSelectorTest : public ::testing::Test {
 protected:
  /// The server's addresses have the ports from 1 to `address_count`.
  RouteSelector& add_selector(std::uint16_t address_count) {
    std::vector<Address> addresses;
    for (std::uint16_t port = 1; port <= address_count; ++port) addresses.push_back({.port = port});
    return selectors_.emplace_back(ServerName(addresses), ports_, entropy_);
  }

  PortRecorder sink_;
  SourcePortPool ports_{sink_};
  EntropySource entropy_ = fill_from_system_entropy;
  std::deque<RouteSelector> selectors_;
  TimePoint now_;
};

TEST_F(RouteSelectorTest, ShortSilenceOpensNoPortAndProgressClosesIt) {
  RouteSelector& selector = add_selector(1);
  EXPECT_TRUE(selector.record_failure(false, 0, now_).empty());
  EXPECT_TRUE(selector.record_failure(false, 0, now_ + 249ms).empty());
  EXPECT_EQ(sink_.last_port, 0);
  EXPECT_EQ(selector.record_failure(false, 0, now_ + 250ms).size(), 2U);
  selector.record_progress();
  EXPECT_THAT(sink_.open_ports, ::testing::IsEmpty());
}

TEST_F(RouteSelectorTest, SwitchesToThePreferredAnswerAtTheThirdFailure) {
  RouteSelector& selector = add_selector(2);
  const auto probes = selector.record_failure(true, 0, now_);
  ASSERT_EQ(probes.size(), 4U);
  for (const std::size_t index : {3, 2}) selector.find_probe(probes[index].nonce)->incarnation = index;
  selector.record_failure(true, 0, now_);
  selector.record_failure(true, 0, now_);
  EXPECT_EQ(selector.get_route().address.port, 1);
  selector.record_failure(true, 0, now_);
  EXPECT_EQ(selector.get_route(), (Route{{.port = 2}, nullptr}));
  EXPECT_EQ(selector.get_incarnation(), 2U);
}

TEST_F(RouteSelectorTest, AnswerFromAnEarlierOutageCausesNoSwitch) {
  RouteSelector& selector = add_selector(2);
  selector.find_probe(selector.record_failure(true, 0, now_)[2].nonce)->incarnation = 2;
  for (int count = 0; count < 2; ++count) selector.record_failure(true, 0, now_);
  selector.record_failure(false, 0, now_ + 30s);
  EXPECT_EQ(selector.get_route().address.port, 1);
}

TEST_F(RouteSelectorTest, AnswerOfTheConnectionsOwnServerOutranksAnother) {
  RouteSelector& selector = add_selector(3);
  for (const RouteProbe& probe : selector.record_failure(true, 3, now_)) {
    if (probe.route.address.port > 1)
      selector.find_probe(probe.nonce)->incarnation = probe.route.address.port;
  }
  for (int count = 0; count < 3; ++count) selector.record_failure(true, 3, now_);
  EXPECT_EQ(selector.get_route(), (Route{{.port = 3}, nullptr}));
}

TEST_F(RouteSelectorTest, AnswerOnTheCurrentRoutePreventsASwitch) {
  RouteSelector& selector = add_selector(1);
  for (const RouteProbe& probe : selector.record_failure(true, 0, now_))
    selector.find_probe(probe.nonce)->incarnation = 1;
  for (int count = 0; count < 10; ++count) selector.record_failure(true, 0, now_);
  EXPECT_EQ(selector.get_route().source_port, nullptr);
}

TEST_F(RouteSelectorTest, RoundsCoverEveryAddressEvenWithoutFreePorts) {
  sink_.has_free_ports = false;
  RouteSelector& selector = add_selector(20);
  std::set<Address> addresses;
  for (int round = 0; round < 3; ++round) {
    for (const RouteProbe& probe : selector.record_failure(true, 0, now_ += 500ms))
      addresses.insert(probe.route.address);
  }
  EXPECT_EQ(addresses.size(), 20U);
}

TEST_F(RouteSelectorTest, SilentPeersShareEachNewPort) {
  for (int index = 0; index < 400; ++index) add_selector(1);
  for (int round = 1; round <= 5; ++round) {
    now_ += 30s;
    for (RouteSelector& selector : selectors_)
      ASSERT_EQ(selector.record_failure(true, 0, now_).back().route.get_local_address().port, round);
    EXPECT_EQ(sink_.open_ports.size(), 1U);
  }
}

}  // namespace
}  // namespace crpc::detail
