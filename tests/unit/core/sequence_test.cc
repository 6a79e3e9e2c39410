// The server's sequence window and side table, driven frame by frame. Each duplicate travels in a new packet,
// so the packet window cannot be what rejects it.

#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

using detail::RefusalReason;

constexpr std::uint64_t kCall = 10;

std::string make_push(std::string_view payload, unsigned offset, unsigned request_bytes,
                      unsigned allowance_bytes = 0, MethodId method = kEcho) {
  return make_frame<detail::PushFrame>(payload, kCall, 0U, make_parameters(method), request_bytes, 0U,
                                       allowance_bytes, 0U, offset);
}

std::string make_fragment(unsigned index, unsigned request_bytes = 1500) {
  constexpr unsigned kFragmentBytes = 1398;
  return make_push(make_payload(std::min(kFragmentBytes, request_bytes - index * kFragmentBytes)),
                   index * kFragmentBytes, request_bytes);
}

std::string make_cancel(std::uint64_t sequence) { return make_frame<detail::CancelFrame>("", sequence, 0U); }
std::string make_release(std::uint64_t sequence) {
  return make_frame<detail::ReleaseFrame>("", sequence, 1U);
}
std::string make_pull(unsigned offset, unsigned byte_count) {
  return make_frame<detail::PullFrame>("", kCall, 0U, offset, byte_count);
}
std::string make_poll(std::uint64_t packet_number = detail::kMaxPacketNumber) {
  return make_frame<detail::PollFrame>("", packet_number);
}

class SequenceTest : public SimulationTest {
 public:
  void open_connection(const Limits& limits = {}) {
    start_nodes({.limits = limits});
    peer_ = std::make_unique<FrameClient>(*this);
    exchange_frames("");
  }

  std::vector<std::string> exchange_frames(const std::string& frames) {
    return peer_->exchange_frames(frames);
  }

  detail::ClientHeader& get_header() { return peer_->client_header; }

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

TEST_F(SequenceTest, DuplicateRepeatsAnswerUntilWatermarkPassesIt) {
  open_connection();
  EXPECT_THAT(exchange_frames(make_request(kCall, kEcho, "a")), ElementsAre("response a"));
  get_header().watermark = kCall;
  EXPECT_THAT(exchange_frames(make_request(kCall, kEcho, "b")), ElementsAre("response a"));
  EXPECT_THAT(exchange_frames(make_request(kCall - 1)), IsEmpty());
  EXPECT_GT(get_server_statistics().server_memory_bytes, 0U);
  for (const std::uint64_t watermark : {kCall + 1, kCall}) {
    get_header().watermark = watermark;
    EXPECT_THAT(exchange_frames(make_request(kCall) + make_cancel(kCall)), IsEmpty());
  }
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
  EXPECT_EQ(execution_count, 1U);
  EXPECT_EQ(get_server_statistics().duplicate_requests, 4U);
}

TEST_F(SequenceTest, RepackedRunExecutesOnlyItsUnseenCalls) {
  open_connection();
  exchange_frames(make_request(3, kEcho, "d") + make_request(1, kEcho, "b"));
  EXPECT_THAT(exchange_frames(
                  make_run(0, make_entry(kEcho, "a") + make_entry() + make_entry(kEcho, "c") + make_entry()) +
                  make_request(2)),
              ElementsAre("response a", "response b", "response c", "response d", "response c"));
  EXPECT_EQ(execution_count, 4U);
}

TEST_F(SequenceTest, WindowGrowsOnRequestAndKeepsItsStates) {
  open_connection();
  get_header().watermark = 60;
  exchange_frames(make_request(70) + make_cancel(71));
  EXPECT_THAT(exchange_frames(make_request(60 + 64)), IsEmpty());
  get_header().window_order = 8;
  EXPECT_THAT(exchange_frames(make_run(70, make_entry() + make_entry()) + make_request(70 + 64, kEcho, "b")),
              ElementsAre("response a", "refusal 3", "response b"));
  EXPECT_EQ(execution_count, 2U);
}

TEST_F(SequenceTest, WindowDoesNotGrowBeyondMemoryLimit) {
  open_connection({.max_server_memory_bytes = 16384});
  get_header().window_order = 127;
  EXPECT_THAT(exchange_frames(make_request(1023) + make_request(1024)), ElementsAre("response a"));
}

TEST_F(SequenceTest, LowerDemandForgetsNoState) {
  open_connection();
  get_header().window_order = 12;
  exchange_frames(make_request(3000) + make_cancel(3001));
  get_header().window_order = 0;
  const std::string duplicates = make_run(3000, make_entry() + make_entry());
  for (const unsigned watermark : {0U, 2990U}) {
    get_header().watermark = watermark;
    EXPECT_THAT(exchange_frames(duplicates), ElementsAre("response a", "refusal 3"));
  }
  EXPECT_THAT(exchange_frames(make_request(7000) + make_request(2990 + 4096)), ElementsAre("response a"));
  EXPECT_EQ(execution_count, 2U);
}

TEST_F(SequenceTest, RequestWaitsWhileOtherWindowsHoldTheMemoryOfItsGrant) {
  open_connection({.max_server_memory_bytes = 16384});
  get_header().window_order = 10;
  exchange_frames(make_request(0));
  FrameClient other_peer(*this);
  other_peer.client_header.window_order = 10;
  EXPECT_THAT(other_peer.exchange_frames(make_request(1000)), ElementsAre("response a"));
  EXPECT_THAT(exchange_frames(make_request(1000)), IsEmpty());
  other_peer.client_header = {.watermark = 1001, .datagram_limit = 1472, .window_order = 0};
  other_peer.exchange_frames(make_frame<detail::PingFrame>("", std::uint8_t{0}));
  EXPECT_THAT(exchange_frames(make_request(500)), ElementsAre("response a"));
  EXPECT_EQ(execution_count, 3U);
}

TEST_F(SequenceTest, FullWindowUnderMemoryPressureRefusesWithoutMemory) {
  open_connection({.max_server_memory_bytes = 16384});
  for (unsigned sequence = 0; sequence < 64; ++sequence)
    exchange_frames(make_request(sequence, kEcho, make_payload(1000)));
  EXPECT_LE(get_server_statistics().server_memory_bytes, 16384U);
  EXPECT_EQ(execution_count + get_server_statistics().calls_refused, 64U);
  get_header().watermark = 63;
  EXPECT_THAT(exchange_frames(make_run(63, make_entry() + make_entry())),
              ElementsAre("refusal 5", "response a"));
}

TEST_F(SequenceTest, MemoryLimitBoundsBlocksOfEmptyAnswers) {
  constexpr std::size_t kMinBlockBytes = 24 + 32;  // The index entry and the pool's smallest block.
  open_connection({.max_server_memory_bytes = 16384});
  get_header().window_order = 10;
  for (unsigned sequence = 0; sequence < 1024; ++sequence) exchange_frames(make_request(sequence, kEcho, ""));
  EXPECT_LE(execution_count, 16384 / kMinBlockBytes);
  EXPECT_EQ(execution_count + get_server_statistics().calls_refused, 1024U);
}

TEST_F(SequenceTest, SideTableKeepsCallBelowWatermarkUntilRelease) {
  open_connection();
  EXPECT_THAT(exchange_frames(make_request(kCall, kDefer)), ElementsAre("pending"));
  get_header().watermark = 64'000;
  EXPECT_THAT(exchange_frames(make_release(kCall) + make_request(kCall, kDefer)), ElementsAre("pending"));
  EXPECT_THAT(exchange_frames(make_poll()), IsEmpty());
  deferred_calls.at(0).respond(as_bytes("late"));
  simulation.run_for(1ms);
  EXPECT_THAT(exchange_frames(make_poll(1)), IsEmpty());
  EXPECT_THAT(exchange_frames(make_release(kCall - 1) + make_poll()), ElementsAre("outcome response late"));
  EXPECT_THAT(
      exchange_frames(make_release(kCall) + make_poll() + make_request(kCall, kDefer) + make_cancel(kCall)),
      IsEmpty());
  EXPECT_EQ(execution_count, 1U);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

TEST_F(SequenceTest, ReleasedSequenceInWindowCreatesNothing) {
  open_connection();
  EXPECT_THAT(exchange_frames(make_push("a", 0, 1)), ElementsAre("outcome response a"));
  EXPECT_THAT(
      exchange_frames(make_release(kCall) + make_push("a", 0, 1) + make_request(kCall) + make_cancel(kCall)),
      IsEmpty());
  EXPECT_EQ(execution_count, 1U);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

TEST_F(SequenceTest, EntryAndPushOfOneSequenceAreOneCall) {
  open_connection();
  EXPECT_THAT(exchange_frames(make_push("bc", 1, 3) + make_request(kCall, kEcho, "abc")),
              ElementsAre("receiving"));
  EXPECT_THAT(exchange_frames(make_push("ab", 0, 3)), ElementsAre("outcome response abc"));
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(SequenceTest, RepeatedRangeDoesNotCompleteRequest) {
  open_connection();
  EXPECT_THAT(exchange_frames(make_push("b", 1, 2) + make_push("b", 1, 2)), ElementsAre("receiving"));
  EXPECT_THAT(exchange_frames(make_push("a", 0, 2)), ElementsAre("outcome response ab"));
}

TEST_F(SequenceTest, RetainedResponseTravelsAsRangesAfterDatagramLimitShrinks) {
  open_connection();
  exchange_frames(make_request(kCall, kEcho, make_payload(1400)));
  get_header().datagram_limit = 1200;
  EXPECT_THAT(exchange_frames(make_push(make_payload(1398), 0, 1400)), ElementsAre("data 0-1126"));
  EXPECT_THAT(exchange_frames(make_pull(1126, 1000)), ElementsAre("data 1126-1400"));
  EXPECT_EQ(execution_count, 1U);
}

TEST_F(SequenceTest, AllowanceBoundsImmediateResponse) {
  open_connection();
  exchange_frames(make_fragment(0, 3000));
  exchange_frames(make_fragment(1, 3000));
  EXPECT_THAT(exchange_frames(make_push(make_payload(204), 2796, 3000, 2000)),
              ElementsAre("data 0-1398", "data 1398-2000"));
}

TEST_F(SequenceTest, PendingDropsAllowance) {
  open_connection();
  EXPECT_THAT(exchange_frames(make_push("a", 0, 1, 5000, kDefer)), ElementsAre("pending"));
  datagrams.clear();
  deferred_calls.at(0).respond(as_bytes(make_payload(5000)));
  simulation.run_for(1ms);
  EXPECT_EQ(datagrams.size(), 1U);
}

TEST_F(SequenceTest, PullsOfOnePacketAreBounded) {
  open_connection();
  server->get_endpoint().register_method(
      kCustom, [](ServerCall call) { call.respond(as_bytes(make_payload(1 << 20))); });
  EXPECT_THAT(exchange_frames(make_request(kCall, kCustom)), ElementsAre("data 0-1398"));
  EXPECT_THAT(exchange_frames(make_pull(0, 90'000) + make_pull(90'000, 90'000)).back(),
              ::testing::EndsWith("-98304"));
  EXPECT_EQ(get_server_statistics().datagrams_malformed, 1U);
}

TEST_F(SequenceTest, DeferredCallLimitSparesInlineMethods) {
  open_connection({.max_deferred_calls = 1});
  exchange_frames(make_request(1, kDefer));
  EXPECT_THAT(exchange_frames(make_request(2)), ElementsAre("response a"));
}

TEST_F(SequenceTest, DeferredCallLimitAppliesWhenPushedRequestCompletes) {
  open_connection({.max_deferred_calls = 1});
  EXPECT_THAT(exchange_frames(make_push("a", 0, 2, 0, kDefer)), ElementsAre("receiving"));
  exchange_frames(make_request(1, kDefer));
  EXPECT_THAT(exchange_frames(make_push("b", 1, 2, 0, kDefer)), ElementsAre("outcome refusal 6"));
  EXPECT_EQ(deferred_calls.size(), 1U);
}

TEST_F(SequenceTest, WindowCannotPassLargestSequence) {
  constexpr std::uint64_t kMaxSequence = detail::WireInteger<6>::kMax;
  open_connection();
  get_header().watermark = kMaxSequence;
  const std::string run = make_run(kMaxSequence, make_entry(kCustom) + make_entry());
  EXPECT_THAT(exchange_frames(run + run), IsEmpty());
  EXPECT_EQ(get_server_statistics().datagrams_malformed, 1U);
}

TEST_F(SequenceTest, DuplicateLookupPrecedesDeadlineAndDrainChecks) {
  open_connection();
  exchange_frames(make_request(kCall));
  server->get_endpoint().start_drain();
  EXPECT_THAT(exchange_frames(make_request(kCall, kEcho, "a", 0s)), ElementsAre("response a"));
}

TEST_F(SequenceTest, ClosedConnectionGetsReset) {
  open_connection();
  exchange_frames(make_request(kCall) + make_frame<detail::CloseFrame>("", std::uint8_t{0}));
  const FrameClient successor(*this);
  EXPECT_THAT(exchange_frames(make_request(kCall)), ElementsAre("reset"));
  EXPECT_EQ(execution_count, 1U);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

TEST_F(SequenceTest, UnknownMethodRefusalIsSticky) {
  open_connection();
  expect_sticky_refusal(make_request(kCall, kCustom), RefusalReason::kUnknownMethod, [&] {
    server->get_endpoint().register_method(kCustom, [](ServerCall call) { call.respond(ByteView()); });
  });
}

TEST_F(SequenceTest, DeadlineRefusalIsSticky) {
  open_connection();
  for (const Duration budget : {0s, 1s}) {
    EXPECT_THAT(exchange_frames(make_request(kCall, kEcho, "a", budget)),
                match_refusal_frame(RefusalReason::kDeadlineExpired));
  }
}

TEST_F(SequenceTest, CancelThatOvertakesItsRequestIsSticky) {
  open_connection();
  exchange_frames(make_cancel(kCall));
  EXPECT_THAT(exchange_frames(make_request(kCall)), match_refusal_frame(RefusalReason::kCancelled));
}

TEST_F(SequenceTest, CancelDiscardsPartialRequest) {
  open_connection();
  exchange_frames(make_fragment(1));
  EXPECT_GE(get_server_statistics().server_memory_bytes, 1500U);
  exchange_frames(make_cancel(kCall));
  EXPECT_LT(get_server_statistics().server_memory_bytes, 200U);
  EXPECT_THAT(exchange_frames(make_fragment(0)), ElementsAre("outcome refusal 3"));
  exchange_frames(make_release(kCall));
  exchange_frames(make_fragment(0));
  exchange_frames(make_fragment(1));
  EXPECT_EQ(execution_count, 0U);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, 0U);
}

TEST_F(SequenceTest, DeferredCallLimitRefusalIsSticky) {
  open_connection({.max_deferred_calls = 1});
  exchange_frames(make_request(1, kDefer));
  expect_sticky_refusal(make_request(kCall, kDefer), RefusalReason::kDeferredCallLimit,
                        [&] { deferred_calls.clear(); });
  EXPECT_THAT(exchange_frames(make_request(11, kDefer)), ElementsAre("pending"));
}

TEST_F(SequenceTest, AdmittedCallExemptsNoLaterCallOfItsDatagram) {
  open_connection({.max_message_bytes = 4});
  exchange_frames(make_run(0, make_entry() + make_entry(kEcho, "a", 0s) + make_entry() +
                                  make_entry(kEcho, "large") + make_entry() + make_entry(kCustom)));
  EXPECT_EQ(execution_count, 3U);
  EXPECT_EQ(get_server_statistics().calls_refused, 3U);
}

TEST_F(SequenceTest, DeferredCallLimitAppliesWithinOneDatagram) {
  open_connection({.max_deferred_calls = 45});
  std::string entries;
  for (unsigned index = 0; index < 64; ++index) entries += make_entry(kDefer);
  exchange_frames(make_run(0, entries));
  EXPECT_EQ(deferred_calls.size(), 40U);
}

TEST_F(SequenceTest, DrainFromHandlerRefusesRestOfDatagram) {
  open_connection();
  server->get_endpoint().register_method(kCustom, [](ServerCall call) {
    Endpoint::get_current()->start_drain();
    call.respond(call.request());
  });
  exchange_frames(make_run(0, make_entry(kCustom) + make_entry(kCustom)));
  EXPECT_EQ(get_server_statistics().handlers_run, 1U);
  EXPECT_EQ(get_server_statistics().calls_refused, 1U);
}

TEST_F(SequenceTest, HeldReplyOfClosedConnectionBlocksNoOtherReply) {
  open_connection();
  exchange_frames(make_request(kCall, kDefer) + make_frame<detail::CloseFrame>("", std::uint8_t{0}));
  FrameClient other_peer(*this);
  EXPECT_THAT(other_peer.exchange_frames(make_request(kCall, kDefer)), ElementsAre("pending"));
  EXPECT_THAT(exchange_frames(make_request(kCall, kDefer)), ElementsAre("reset"));
  EXPECT_EQ(execution_count, 2U);
}

TEST_F(SequenceTest, MemoryLimitRefusalIsSticky) {
  open_connection({.max_server_memory_bytes = 100'000});
  start_deferred_call(make_payload(60'000));
  expect_sticky_refusal(make_fragment(0, 60'000), RefusalReason::kMemoryLimit,
                        [&] { deferred_calls.clear(); });
}

TEST_F(SequenceTest, RetiredKeyRefusalIsSticky) {
  open_connection();
  server->set_credentials(other_key);
  simulation.run_for(501ms);
  expect_sticky_refusal(make_request(kCall), RefusalReason::kKeyRetired,
                        [&] { server->set_credentials(key); });
}

TEST_F(SequenceTest, DrainRefusalIsRecordedOnce) {
  open_connection();
  server->get_endpoint().start_drain();
  expect_sticky_refusal(make_request(kCall), RefusalReason::kDraining, [] {});
}

TEST_F(SequenceTest, ServerEnforcesMessageLimit) {
  open_connection({.max_message_bytes = 100});
  expect_sticky_refusal(make_fragment(0, 0xFFFF'FFFF), RefusalReason::kRequestTooLarge, [] {});
  EXPECT_THAT(exchange_frames(make_request(11, kEcho, make_payload(101))),
              match_refusal_frame(RefusalReason::kRequestTooLarge));
}

TEST_F(SequenceTest, MalformedFrameDiscardsWholeDatagram) {
  open_connection();
  const std::string request = make_request(kCall, kEcho, make_payload(100));
  for (const std::string& suffix :
       {std::string("\xEE"), request.substr(0, 50), make_frame<detail::AnswersFrame>("", kCall),
        make_run(11, make_entry().substr(0, 8))}) {
    EXPECT_THAT(exchange_frames(request + suffix), IsEmpty());
  }
  EXPECT_EQ(get_server_statistics().datagrams_malformed, 4U);
  EXPECT_EQ(execution_count, 0U);
}

}  // namespace
}  // namespace crpc::test
