// How many acks a pushed request draws.

#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

using detail::ClientHeader;

class TransferAckTest : public SimulationTest {
 protected:
  /// Pushes one byte of a long request.
  static std::string make_push(std::uint32_t offset) {
    return make_frame<detail::PushFrame>("a", 0U, 0U, make_parameters(kEcho), 100'000U, 0U, 0U, 0U, offset);
  }
  std::uint64_t count_server_datagrams() const { return get_server_statistics().datagrams_sent; }
};

TEST_F(TransferAckTest, FlaggedPacketSharesTheAckOfTheNextOne) {
  start_nodes();
  FrameClient sender(*this);
  sender.exchange_frames(make_push(0));
  const std::uint64_t previous_count = count_server_datagrams();
  sender.client_header.window_order |= ClientHeader::kDelayAckFlag;
  sender.exchange_frames(make_push(1));
  EXPECT_EQ(count_server_datagrams(), previous_count);
  sender.client_header.window_order &= ~ClientHeader::kDelayAckFlag;
  sender.exchange_frames(make_push(2));
  EXPECT_EQ(count_server_datagrams(), previous_count + 1);
  simulation.run_for(1ms);
  EXPECT_EQ(count_server_datagrams(), previous_count + 1);
}

TEST_F(TransferAckTest, DelayedAckLeavesWithoutANextPacket) {
  start_nodes();
  FrameClient sender(*this);
  sender.client_header.window_order |= ClientHeader::kDelayAckFlag;
  EXPECT_THAT(sender.exchange_frames(make_push(0)), IsEmpty());
  const std::uint64_t previous_count = count_server_datagrams();
  simulation.run_for(40us);
  EXPECT_EQ(count_server_datagrams(), previous_count + 1);
}

TEST_F(TransferAckTest, FlagDelaysNoAnswer) {
  start_nodes();
  FrameClient sender(*this);
  sender.client_header.window_order |= ClientHeader::kDelayAckFlag;
  EXPECT_THAT(sender.exchange_frames(make_request(0)), ElementsAre("response a"));
}

TEST_F(TransferAckTest, PullOfTheSameBatchTakesNoAllowanceOfADeferredCall) {
  start_nodes();
  server->get_endpoint().register_method(kCustom, [](ServerCall call) {
    ServerCall deferred_call = std::move(call);
    deferred_call.respond(as_bytes(make_payload(4000)));
  });
  const auto make_call = [](unsigned sequence, unsigned allowance_bytes) {
    return make_frame<detail::PushFrame>("a", sequence, 0U, make_parameters(kCustom), 1U, 0U, allowance_bytes,
                                         0U, 0U);
  };
  FrameClient sender(*this);
  sender.exchange_frames(make_call(0, 0));
  const std::string pull = make_frame<detail::PullFrame>("", 0U, 0U, 1398U, 2000U);
  EXPECT_THAT(sender.exchange_frames(pull + make_call(1, 4000)),
              ::testing::Contains(::testing::EndsWith("-4000")));
}

// An ack mask covers 64 packets, and the slow server reads several batches of 44 at once.
TEST_F(TransferAckTest, AcksOfOneReadShareASendAndCoverEveryPacket) {
  const testing::HardwareOptions hardware{.cpu_per_datagram = 500ns, .cpu_per_sent_batch = 100us};
  start_nodes({.hardware = hardware});
  const std::string request = make_payload(4 << 20);
  start_deferred_call(request);
  const TimePoint start_time = simulation.get_time();
  start_deferred_call(request);
  // Its 69 batches take 1.5 ms, and would take 7 ms more with a send for each.
  EXPECT_LT(simulation.get_time() - start_time, 6ms);
  EXPECT_EQ(as_text(deferred_calls.back().request()), request);
  EXPECT_EQ(get_client_statistics().fragment_retransmissions.get_value(), 0U);
}

}  // namespace
}  // namespace crpc::test
