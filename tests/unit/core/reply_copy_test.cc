// Replies to requests that a client sends twice, driven frame by frame.

#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

class ReplyCopyTest : public SimulationTest {
 public:
  /// Returns the answers to two packets that the server reads in one poll. The second asks for a window of
  /// `second_window_order`.
  std::vector<std::string> exchange_two_packets(FrameClient& peer, const std::string& first_frames,
                                                const std::string& second_frames,
                                                std::uint8_t second_window_order) {
    server->pause();
    peer.exchange_frames(first_frames);
    peer.client_header.window_order = second_window_order;
    peer.window_orders.clear();
    simulation.schedule_task(10us, [this] { server->resume(); });
    return peer.exchange_frames(second_frames);
  }

  /// Returns the window order of each datagram of a reply that has two, and is owed two copies.
  std::vector<unsigned> list_window_orders(std::uint8_t second_window_order) {
    start_nodes();
    server->get_endpoint().register_method(
        kCustom, [](ServerCall call) { call.respond(as_bytes(make_payload(1000))); });
    FrameClient peer(*this);
    peer.exchange_frames(make_request(0, kDefer));
    // A repeated request that finds its running call reported already gets no answer.
    for (int count = 0; count < 2; ++count) {
      peer.exchange_frames(make_request(0, kDefer));
      simulation.run_for(1ms);
    }
    exchange_two_packets(peer, make_run(1, make_entry(kCustom) + make_entry(kCustom)), make_request(3),
                         second_window_order);
    return peer.window_orders;
  }
};

TEST_F(ReplyCopyTest, CopyStatesNoSmallerWindowThanItsOriginal) {
  ASSERT_THAT(list_window_orders(6), ElementsAre(6, 6, 6, 6));
  EXPECT_THAT(list_window_orders(8), ElementsAre(6, 8));
}

TEST_F(ReplyCopyTest, ReplyWithAnEarlierDatagramIsNotHeld) {
  start_nodes();
  FrameClient peer(*this);
  peer.exchange_frames("");
  EXPECT_THAT(exchange_two_packets(peer, make_run(0, make_entry(kDefer) + make_entry() + make_entry(kDefer)),
                                   make_request(2, kDefer), 6),
              ::testing::Contains("response a"));
}

}  // namespace
}  // namespace crpc::test
