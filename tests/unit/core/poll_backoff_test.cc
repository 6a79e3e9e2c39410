// One backoff governs the POLLs for pending calls, whether a timer or a gap in the packet numbers causes
// them.

#include "unit/core/simulation_fixture.h"
#include "wire/frames.h"

namespace crpc::test {
namespace {

class PollBackoffTest : public SimulationTest {
 public:
  PollBackoffTest() {
    const testing::NodeOptions options{.credentials = Credentials::make_insecure()};
    start_nodes(options, options);
    start_deferred_call("", {.timeout = 10s});
  }

  static bool starts_with_poll(const RecordedDatagram& datagram) {
    constexpr std::size_t kFrameOffset = sizeof(detail::DataHeader) + sizeof(detail::ClientHeader);
    return datagram.get_type() == DatagramType::kClientData &&
           static_cast<detail::FrameType>(datagram.bytes[kFrameOffset]) == detail::FrameType::kPoll;
  }
};

// Behind a queue of one datagram, the reply to a POLL displaces a fragment, whose loss causes the next POLL.
TEST_F(PollBackoffTest, PullFinishesAlthoughEachPollDisplacesAFragment) {
  const std::string response = make_payload(1800);
  server->get_endpoint().register_method(kCustom, [&](ServerCall call) { call.respond(as_bytes(response)); });
  bool is_queue_full = true;
  drop_filter = [&](const RecordedDatagram& datagram) {
    is_queue_full |= starts_with_poll(datagram);
    return datagram.bytes.find(response.substr(1780)) != std::string::npos &&
           std::exchange(is_queue_full, false);
  };
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 50ms}), HasResponse(response));
  drop_filter = nullptr;
}

TEST_F(PollBackoffTest, GapRecoversLostOutcomeLongBeforeTheTimer) {
  simulation.run_for(2s);
  ASSERT_TRUE(starts_with_poll(wait_for_datagram()));
  simulation.run_for(1ms);
  drop_datagrams(DatagramType::kServerData);
  deferred_calls[0].respond(as_bytes("a"));
  simulation.run_for(1ms);
  drop_filter = nullptr;
  ASSERT_THAT(run_call(kEcho, "b"), HasResponse("b"));
  simulation.run_for(40ms);
  EXPECT_THAT(calls[0].completions, ElementsAre(HasResponse("a")));
}

}  // namespace
}  // namespace crpc::test
