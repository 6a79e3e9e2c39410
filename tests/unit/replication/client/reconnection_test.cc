// The connection to a new primary.

#include "simulation/replication/bank_workload.h"
#include "unit/replication/client/sharded_fixture.h"
#include "wire/handshake_parameters.h"

namespace crpc::replication::test {
namespace {

class ShardReconnectionTest : public ShardedTest {
 protected:
  /// Crashes the primary and submits a command. `is_dropped` gets the number, from 0, and the size of each
  /// packet that the client sends on a resumed connection.
  const TrackedCall& reconnect_shard(const std::function<bool(std::size_t, std::size_t)>& is_dropped) {
    session_ = connect_shard();
    for (int count = 0; count < 100; ++count, simulation_.run_for(10ms))
      expect_success(submit_command(session_));
    simulation_.set_send_filter([this, is_dropped](const crpc::testing::Datagram& datagram) {
      using namespace crpc::detail;  // NOLINT(google-build-using-namespace)
      const auto type = static_cast<DatagramType>(datagram.bytes.front());
      if (type == DatagramType::kWelcome && datagram.destination.ip == client_.get_address().ip &&
          read_handshake_parameters<Welcome>(datagram.bytes)->is_resumption && !connection_id_) {
        connection_id_ = read_layout<Welcome>(datagram.bytes)->connection_id;
      } else if (type == DatagramType::kClientData &&
                 connection_id_ == std::uint64_t{read_layout<DataHeader>(datagram.bytes)->connection_id}) {
        send_times_.push_back(datagram.departure_time);
        if (is_dropped(send_times_.size() - 1, datagram.bytes.size())) return crpc::testing::Verdict::kDrop;
      }
      return crpc::testing::Verdict::kForward;
    });
    get_primary().crash();
    return submit_command(session_, {.timeout = 20s});
  }
  void TearDown() override { simulation_.set_send_filter({}); }

  Session session_;
  std::optional<std::uint64_t> connection_id_;
  std::vector<TimePoint> send_times_;
};

TEST_F(ShardReconnectionTest, ConnectionToTheNewPrimaryResumes) {
  start_cluster();
  expect_success(reconnect_shard([](std::size_t /*number*/, std::size_t /*byte_count*/) { return false; }));
  EXPECT_TRUE(connection_id_);
}

// A server with these clients needs over 10 ms to answer one packet of each, which spaces repeated probes.
TEST_F(ShardReconnectionTest, LostOpeningIsProbedSoonerThanARoundOfTheServer) {
  start_cluster({.hardware = {.cpu_per_datagram = 100us}});
  const BankWorkload workload(
      simulation_, get_machines().get_seeds(), kBankService, 1,
      {.client_count = 100, .sessions_per_client = 1, .mean_burst_interval = 100ms, .max_burst_size = 1});
  Duration min_probe_delay = Duration::max();
  bool is_dropped = false;
  expect_success(reconnect_shard([&](std::size_t number, std::size_t byte_count) {
    if (is_dropped)
      min_probe_delay = std::min(min_probe_delay, send_times_[number] - send_times_[number - 1]);
    is_dropped = byte_count > crpc::detail::kMinClientDatagramBytes &&
                 send_times_.back() < send_times_.front() + 500ms;
    return is_dropped;
  }));
  EXPECT_LT(min_probe_delay / 1ms, 4);
}

}  // namespace
}  // namespace crpc::replication::test
