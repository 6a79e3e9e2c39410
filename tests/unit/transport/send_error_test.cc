#include "unit/transport/transport_fixture.h"

namespace crpc::detail {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class SendError : public ::testing::Test {
 protected:
  void send_three_batches(const Address& second_destination) {
    sender_.transport.send_batches({{{receiver_.get_address(), as_bytes("ab"), 1},
                                     {second_destination, as_bytes("xx"), 1},
                                     {receiver_.get_address(), as_bytes("cd"), 1}}});
  }

  void fail_second_batch(int error) {
    api_.select_send_error = [error](const msghdr& message) {
      return *static_cast<const char*>(message.msg_iov->iov_base) == 'x' ? error : 0;
    };
    send_three_batches(receiver_.get_address());
    EXPECT_THAT(receiver_.receive_datagrams(4), ElementsAre("a", "b", "c", "d")) << "errno " << error;
  }

  void expect_segmentation_fallback(int error) {
    api_.select_send_error = [error](const msghdr& message) { return is_segmented(message) ? error : 0; };
    for (const bool is_first_send : {true, false}) {
      api_.segmented_attempt_count = 0;
      send_three_batches(receiver_.get_address());
      EXPECT_THAT(receiver_.receive_datagrams(6), ElementsAre("a", "b", "x", "x", "c", "d"));
      EXPECT_EQ(api_.segmented_attempt_count > 0, is_first_send);
    }
    EXPECT_EQ(sender_.statistics.send_errors, 0U);
    EXPECT_THAT(sender_.log, ElementsAre(HasSubstr("without UDP segmentation offload")));
  }

  ScriptedSocketApi api_;
  TestSocket sender_{"127.0.0.1:0", api_};
  TestSocket receiver_;
};

TEST_F(SendError, EioFallsBackToSingleDatagrams) { expect_segmentation_fallback(EIO); }

TEST_F(SendError, EinvalFallsBackToSingleDatagrams) { expect_segmentation_fallback(EINVAL); }

TEST_F(SendError, DropsOnlyTheAffectedBatchAndKeepsSegmentation) {
  for (const int error : {EINVAL, EIO, EAGAIN, ENOBUFS, EPERM, ENETUNREACH}) {
    sender_.statistics.send_errors.set_value(0);
    api_.segmented_attempt_count = 0;
    fail_second_batch(error);
    EXPECT_EQ(sender_.statistics.send_errors, 2U);
    EXPECT_GE(api_.segmented_attempt_count, 3U);
  }
  EXPECT_THAT(sender_.log, ElementsAre());
}

TEST_F(SendError, ReportsEachDistinctCauseWithItsDestination) {
  for (const int error : {EMSGSIZE, EMSGSIZE, EAGAIN, EPERM, ENETUNREACH}) fail_second_batch(error);
  const Address address = receiver_.get_address();
  EXPECT_EQ(sender_.transport.get_next_deadline(), TimePoint{});
  EXPECT_THAT(sender_.transport.take_path_errors(),
              ElementsAre(PathError{address, PathError::Cause::kPacketTooBig},
                          PathError{address, PathError::Cause::kLocalFirewall},
                          PathError{address, PathError::Cause::kNoRoute}));
  EXPECT_EQ(sender_.transport.get_next_deadline(), TimePoint::max());
}

TEST_F(SendError, RefusedGsoBatchKeepsSegmentationForOtherHosts) {
  expect_segmentation_fallback(EIO);
  EXPECT_EQ(sender_.statistics.gso_fallbacks, 1U);
  const TestSocket other_host("127.0.0.2:0");
  sender_.send_batch(other_host.get_address(), "ab", 1);
  EXPECT_GT(api_.segmented_attempt_count, 0U);
}

TEST_F(SendError, BatchWithoutGsoLeavesAsSingleDatagrams) {
  sender_.transport.send_batches({{{.destination = receiver_.get_address(),
                                    .bytes = as_bytes("ab"),
                                    .segment_size = 1,
                                    .allows_gso = false}}});
  EXPECT_THAT(receiver_.receive_datagrams(2), ElementsAre("a", "b"));
  EXPECT_EQ(api_.segmented_attempt_count, 0U);
}

TEST_F(SendError, EmsgsizeKeepsAShortLastDatagram) {
  api_.select_send_error = [](const msghdr& message) { return message.msg_iov->iov_len > 1 ? EMSGSIZE : 0; };
  sender_.send_batch(receiver_.get_address(), "aabbc", 2);
  EXPECT_THAT(receiver_.receive_datagrams(1), ElementsAre("c"));
  EXPECT_EQ(sender_.statistics.send_errors, 2U);
}

TEST_F(SendError, DeadPeerDoesNotDisturbOthers) {
  TestSocket dead_peer;
  dead_peer.refuse_datagrams();
  for (int round = 0; round < 10; ++round) {
    send_three_batches(dead_peer.get_address());
    ASSERT_THAT(receiver_.receive_datagrams(4), ElementsAre("a", "b", "c", "d"));
  }
  EXPECT_EQ(sender_.statistics.send_errors, 0U);
  sender_.wait_for_batch(0);
  EXPECT_THAT(sender_.transport.take_path_errors(),
              ElementsAre(PathError{dead_peer.get_address(), PathError::Cause::kPortClosed}));
  pollfd request{.fd = sender_.transport.get_file_descriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&request, 1, 0), 0);
}

TEST_F(SendError, IcmpErrorDoesNotHideAQueuedDatagram) {
  TestSocket client("");
  const TestSocket dead_peer;
  dead_peer.refuse_datagrams();
  receiver_.send_batch({.ip = receiver_.get_address().ip, .port = client.get_address().port}, "a");
  client.send_batch(dead_peer.get_address(), "x");
  EXPECT_THAT(client.receive_datagrams(1), ElementsAre("a"));
  EXPECT_THAT(client.transport.take_path_errors(),
              ElementsAre(PathError{dead_peer.get_address(), PathError::Cause::kPortClosed}));
}

TEST_F(SendError, ContinuesAfterAPartialSendOfTheRealKernel) {
  TestSocket sender;
  sender.transport.send_batches({{{receiver_.get_address(), as_bytes("a"), 1},
                                  {Address::resolve("127.0.0.1:0"), as_bytes("xxx"), 1},
                                  {receiver_.get_address(), as_bytes("b"), 1}}});
  EXPECT_THAT(receiver_.receive_datagrams(2), ElementsAre("a", "b"));
  EXPECT_EQ(sender.statistics.send_errors, 3U);
}

}  // namespace
}  // namespace crpc::detail
