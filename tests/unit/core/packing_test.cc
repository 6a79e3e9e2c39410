#include "simulation_fixture.h"

namespace crpc::test {
namespace {

class PackingTest : public SimulationTest {
 public:
  /// Submits the calls at once, and checks their responses.
  void run_echo_calls(std::size_t call_count, std::size_t message_bytes) {
    const std::size_t first_index = calls.size();
    for (std::size_t index = 0; index < call_count; ++index)
      submit_call(kEcho, make_payload(message_bytes, index));
    for (std::size_t index = 0; index < call_count; ++index)
      ASSERT_THAT(wait_for_completion(calls[first_index + index]),
                  HasResponse(make_payload(message_bytes, index)));
  }

  /// Returns the datagrams of both directions that the calls need once the window has grown.
  std::size_t count_echo_datagrams(std::size_t call_count, std::size_t message_bytes) {
    start_nodes();
    run_echo_calls(1, 1 << 20);
    run_echo_calls(call_count, message_bytes);
    datagrams.clear();
    run_echo_calls(call_count, message_bytes);
    return datagrams.size();
  }
};

TEST_F(PackingTest, FragmentedRequestCarriesReleaseOfPreviousResponse) {
  EXPECT_EQ(count_echo_datagrams(1, 1500), 2U * 2);
}

TEST_F(PackingTest, ShortLastFragmentsShareOneDatagram) {
  EXPECT_EQ(count_echo_datagrams(6, 1540), 2U * (6 + 1));
}

TEST_F(PackingTest, ConcurrentMessagesOfEveryTailSizeNeedNoRetransmission) {
  start_nodes();
  for (std::size_t message_bytes = 1380; message_bytes < 2900; ++message_bytes)
    run_echo_calls(3, message_bytes);
  EXPECT_EQ(client->get_endpoint().get_statistics().fragment_retransmissions.get_value(), 0U);
}

TEST_F(PackingTest, HeldReplyLeavesNoFragmentUnacked) {
  start_nodes();
  run_echo_calls(1, 1 << 20);
  for (std::size_t index = 0; index < 16; ++index) submit_call(kDefer, make_payload(200'000, index));
  wait_until([&] { return deferred_calls.size() == 16; });
  EXPECT_EQ(client->get_endpoint().get_statistics().fragment_retransmissions.get_value(), 0U);
}

}  // namespace
}  // namespace crpc::test
