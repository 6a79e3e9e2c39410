// The server's slot state machine, driven frame by frame. Each duplicate travels in a new packet, so the
// packet window cannot be what rejects it.

#include "core/frame_client.h"

namespace crpc::test {
namespace {

using detail::CallKey;
using detail::RefusalReason;

const CallKey kCall{0, 10};

std::string make_fragment(unsigned index, unsigned message_bytes = 1500) {
  constexpr unsigned kFragmentBytes = 1396;
  return make_frame<detail::FragmentFrame>(
      make_payload(std::min(kFragmentBytes, message_bytes - index * kFragmentBytes)), kCall, kEcho,
      detail::TimeBudget::encode(1s, false), message_bytes, index);
}

class SlotTest : public SimulationTest {
 public:
  void open_connection(const Limits& limits = {}) {
    start_nodes({.limits = limits});
    peer_ = std::make_unique<FrameClient>(*this);
    exchange_frames(make_open(0));
  }

  std::vector<std::string> exchange_frames(const std::string& frames) {
    return peer_->exchange_frames(frames);
  }

  /// Checks that `request` is refused for `reason`, also after `remove_cause`.
  void expect_sticky_refusal(const std::string& request, RefusalReason reason,
                             const std::function<void()>& remove_cause) {
    const std::uint64_t handlers_run = get_server_statistics().handlers_run;
    EXPECT_THAT(exchange_frames(request), match_refusal_frame(reason));
    remove_cause();
    simulation.run_for(1ms);
    EXPECT_THAT(exchange_frames(request), match_refusal_frame(reason));
    EXPECT_EQ(get_server_statistics().handlers_run, handlers_run);
    EXPECT_EQ(get_server_statistics().calls_refused, 1U);
  }

 private:
  std::unique_ptr<FrameClient> peer_;
};

TEST_F(SlotTest, EqualSequenceRepeatsOutcomeLowerIsDroppedAndHigherRuns) {
  open_connection();
  EXPECT_THAT(exchange_frames(make_request(kCall, kEcho, "a")), ElementsAre("response a"));
  EXPECT_THAT(exchange_frames(make_request(kCall, kEcho, "b")), ElementsAre("response a"));
  EXPECT_THAT(exchange_frames(make_request({0, 9}, kEcho, "c")), IsEmpty());
  EXPECT_THAT(exchange_frames(make_request({0, detail::kMaxSequence}, kEcho, "d")),
              ElementsAre("response d"));
  EXPECT_THAT(exchange_frames(make_request(kCall)), IsEmpty());
  EXPECT_EQ(execution_count, 2U);
  EXPECT_EQ(get_server_statistics().duplicate_requests, 3U);
}

TEST_F(SlotTest, DuplicateLookupPrecedesDeadlineAndDrainChecks) {
  open_connection();
  exchange_frames(make_request(kCall));
  server->get_endpoint().start_drain();
  EXPECT_THAT(exchange_frames(make_request(kCall, kEcho, "a", 0s)), ElementsAre("response a"));
}

TEST_F(SlotTest, ReleaseFreesOnlyItsOwnResponseAndKeepsSequence) {
  open_connection();
  exchange_frames(make_request(kCall));
  exchange_frames(make_frame<detail::ReleaseFrame>("", CallKey{0, 9}));
  EXPECT_GT(get_server_statistics().server_memory_bytes, 0U);
  exchange_frames(make_frame<detail::ReleaseFrame>("", kCall));
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
  EXPECT_THAT(exchange_frames(make_request(kCall) + make_frame<detail::CancelFrame>("", kCall)), IsEmpty());
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(SlotTest, RunningHandlerKeepsItsSlot) {
  open_connection();
  EXPECT_THAT(exchange_frames(make_request(kCall, kDefer)), ElementsAre("pending"));
  EXPECT_THAT(exchange_frames(make_frame<detail::ReleaseFrame>("", kCall) + make_request({0, 11})),
              IsEmpty());
  EXPECT_THAT(exchange_frames(make_request(kCall, kDefer)), ElementsAre("pending"));
  deferred_calls.at(0).respond(as_bytes("late"));
  simulation.run_for(1ms);
  EXPECT_THAT(exchange_frames(make_frame<detail::PollFrame>("", kCall)), ElementsAre("response late"));
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(SlotTest, NewGenerationKeepsSequencesAndStaleOpenIsIgnored) {
  open_connection();
  exchange_frames(make_request(kCall));
  EXPECT_THAT(exchange_frames(make_open(0, 2, 1) + make_request(kCall)), ElementsAre("response a"));
  EXPECT_THAT(exchange_frames(make_open(0, 1, 8) + make_request({1, 11})), IsEmpty());
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(SlotTest, ClosedConnectionGetsReset) {
  open_connection();
  exchange_frames(make_request(kCall) + make_frame<detail::CloseFrame>("", std::uint8_t{0}));
  const FrameClient successor(*this);
  EXPECT_THAT(exchange_frames(make_open(0) + make_request(kCall)), ElementsAre("reset"));
  EXPECT_EQ(execution_count, 1U);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

TEST_F(SlotTest, UnknownMethodRefusalIsSticky) {
  open_connection();
  expect_sticky_refusal(make_request(kCall, kCustom), RefusalReason::kUnknownMethod, [&] {
    server->get_endpoint().register_method(kCustom, [](ServerCall call) { call.respond(ByteView()); });
  });
}

TEST_F(SlotTest, DeadlineRefusalIsSticky) {
  open_connection();
  for (const Duration budget : {0s, 1s}) {
    EXPECT_THAT(exchange_frames(make_request(kCall, kEcho, "a", budget)),
                match_refusal_frame(RefusalReason::kDeadlineExpired));
  }
}

TEST_F(SlotTest, CancelThatOvertakesItsRequestIsSticky) {
  open_connection();
  exchange_frames(make_frame<detail::CancelFrame>("", kCall));
  EXPECT_THAT(exchange_frames(make_request(kCall)), match_refusal_frame(RefusalReason::kCancelled));
}

TEST_F(SlotTest, CancelDiscardsPartialRequest) {
  open_connection();
  exchange_frames(make_fragment(1));
  EXPECT_GE(get_server_statistics().server_memory_bytes, 1500U);
  exchange_frames(make_frame<detail::CancelFrame>("", kCall));
  EXPECT_THAT(exchange_frames(make_fragment(0)), match_refusal_frame(RefusalReason::kCancelled));
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

TEST_F(SlotTest, DeferredCallLimitRefusalIsSticky) {
  open_connection({.max_deferred_calls = 1});
  exchange_frames(make_request({1, 1}, kDefer));
  expect_sticky_refusal(make_request(kCall), RefusalReason::kDeferredCallLimit,
                        [&] { deferred_calls.clear(); });
  EXPECT_THAT(exchange_frames(make_request({0, 11})), ElementsAre("response a"));
}

TEST_F(SlotTest, AdmittedCallExemptsNoLaterCallOfItsDatagram) {
  open_connection({.max_message_bytes = 4});
  exchange_frames(make_request({0, 1}) + make_request({1, 2}, kEcho, "a", 0s) + make_request({2, 3}) +
                  make_request({3, 4}, kEcho, "large") + make_request({4, 5}) +
                  make_request({5, 6}, kCustom));
  EXPECT_EQ(execution_count, 3U);
  EXPECT_EQ(get_server_statistics().calls_refused, 3U);
}

TEST_F(SlotTest, DeferredCallLimitAppliesWithinOneDatagram) {
  open_connection({.max_deferred_calls = 40});
  std::string frames = make_open(0, 2, 64);
  for (unsigned index = 0; index < 64; ++index) frames += make_request({index, index + 1}, kDefer);
  exchange_frames(frames);
  EXPECT_EQ(deferred_calls.size(), 40U);
}

TEST_F(SlotTest, DrainFromHandlerRefusesRestOfDatagram) {
  open_connection();
  server->get_endpoint().register_method(kCustom, [](ServerCall call) {
    Endpoint::get_current()->start_drain();
    call.respond(call.request());
  });
  exchange_frames(make_request({0, 1}, kCustom) + make_request({1, 2}, kCustom));
  EXPECT_EQ(get_server_statistics().handlers_run, 1U);
  EXPECT_EQ(get_server_statistics().calls_refused, 1U);
}

TEST_F(SlotTest, HeldReplyOfClosedConnectionBlocksNoOtherReply) {
  open_connection();
  exchange_frames(make_request(kCall, kDefer) + make_frame<detail::CloseFrame>("", std::uint8_t{0}));
  FrameClient other_peer(*this);
  EXPECT_THAT(other_peer.exchange_frames(make_open(0) + make_request(kCall, kDefer)), ElementsAre("pending"));
  EXPECT_THAT(exchange_frames(make_request(kCall, kDefer)), ElementsAre("reset"));
  EXPECT_EQ(execution_count, 2U);
}

TEST_F(SlotTest, MemoryLimitRefusalIsSticky) {
  open_connection({.max_server_memory_bytes = 100'000});
  start_deferred_call(make_payload(60'000));
  expect_sticky_refusal(make_fragment(0, 60'000), RefusalReason::kMemoryLimit,
                        [&] { deferred_calls.clear(); });
}

TEST_F(SlotTest, SessionLimitRefusalIsSticky) {
  open_connection({.max_sessions = 2});
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  constexpr unsigned kSlotId = 1U << detail::kSlotIndexBits;
  expect_sticky_refusal(make_open(1) + make_request({kSlotId, 10}), RefusalReason::kSessionLimit,
                        [&] { client->stop(); });
  EXPECT_THAT(exchange_frames(make_request({kSlotId, 11})), ElementsAre("response a"));
}

TEST_F(SlotTest, RetiredKeyRefusalIsSticky) {
  open_connection();
  server->set_credentials(ClusterKey{});
  simulation.run_for(501ms);
  expect_sticky_refusal(make_request(kCall), RefusalReason::kKeyRetired,
                        [&] { server->set_credentials(key); });
}

TEST_F(SlotTest, DrainRefusalIsRecordedOnce) {
  open_connection();
  server->get_endpoint().start_drain();
  expect_sticky_refusal(make_request(kCall), RefusalReason::kDraining, [] {});
}

TEST_F(SlotTest, ServerEnforcesMessageLimit) {
  open_connection({.max_message_bytes = 100});
  expect_sticky_refusal(make_fragment(0, 0xFFFF'FFFF), RefusalReason::kRequestTooLarge, [] {});
  EXPECT_THAT(exchange_frames(make_request({0, 11}, kEcho, make_payload(101))),
              match_refusal_frame(RefusalReason::kRequestTooLarge));
}

TEST_F(SlotTest, ServerEnforcesSlotAndCreditLimits) {
  open_connection({.max_slots_per_session = 2, .max_credits_per_session = 2});
  EXPECT_THAT(exchange_frames(make_request({2, 1})), IsEmpty());
  exchange_frames(make_fragment(1));
  EXPECT_THAT(exchange_frames(make_fragment(1)), IsEmpty());
  EXPECT_THAT(exchange_frames(make_fragment(0)), ElementsAre("fragment 0"));
  EXPECT_THAT(exchange_frames(make_frame<detail::PullFrame>("", kCall, 0U, 3U)), IsEmpty());
  EXPECT_THAT(exchange_frames(make_frame<detail::PullFrame>("", kCall, 1U, 2U)), ElementsAre("fragment 1"));
  EXPECT_EQ(get_server_statistics().datagrams_malformed, 2U);
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(SlotTest, MalformedFrameDiscardsWholeDatagram) {
  open_connection();
  const std::string request = make_request(kCall, kEcho, make_payload(100));
  for (const std::string& suffix :
       {std::string("\xEE"), request.substr(0, 50), make_frame<detail::ResponseFrame>("a", kCall)}) {
    EXPECT_THAT(exchange_frames(request + suffix), IsEmpty());
  }
  EXPECT_EQ(get_server_statistics().datagrams_malformed, 3U);
  EXPECT_EQ(execution_count, 0U);
}

}  // namespace
}  // namespace crpc::test
