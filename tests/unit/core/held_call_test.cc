#include "core/server/call_holder.h"
#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

using detail::HeldCalls;

/// Echoes each held call after the test has committed it.
class EchoHolder final : public detail::CallHolder {
 public:
  explicit EchoHolder(HeldCalls& socket) : socket_(socket) {}

  void hold_call(ServerCall& call) {
    sequences.push_back(socket_.get_call_id().sequence);
    acknowledged_sequence = socket_.get_acknowledged_sequence();
    std::string request(as_text(call.request()));
    calls_.push_back({socket_.hold_call(call), std::move(request)});
  }
  /// Answers the calls that finish_batch has published, and at most `max_count` of them.
  void commit_calls(std::size_t max_count = SIZE_MAX) {
    committed_count_ += std::min(max_count, published_count_ - committed_count_);
    socket_.get_signal()->raise_signal();
  }
  std::size_t count_calls() const { return calls_.size(); }

  void finish_batch() override {
    published_count_ = calls_.size();
    if (on_batch) on_batch();
  }
  void send_answers() override {
    for (; committed_count_ > 0; --committed_count_, --published_count_, calls_.pop_front()) {
      aborts_calls ? socket_.abort_call(calls_.front().id) : socket_.answer_call(calls_.front().id, respond_);
    }
  }
  void handle_connection_end(std::uint64_t /*connection_id*/, bool /*is_final*/,
                             std::uint64_t sequence) override {
    acknowledged_sequence = sequence;
    ++ended_connection_count;
  }

  std::function<void()> on_batch;
  bool aborts_calls = false;
  std::vector<std::uint64_t> sequences;
  std::uint64_t acknowledged_sequence = 0;
  std::size_t ended_connection_count = 0;

 private:
  struct Call {
    detail::HeldCallId id;
    std::string request;
  };

  HeldCalls& socket_;
  std::deque<Call> calls_;
  std::size_t published_count_ = 0;
  std::size_t committed_count_ = 0;
  const Handler respond_ = [this](ServerCall call) {
    const std::string& request = calls_.front().request;
    if (request == "throw") throw Error("no response");
    if (request == "fail") return call.fail("declined");
    call.respond(as_bytes(request == "large" ? make_payload(50'000) : request));
  };
};

class HeldCall : public SimulationTest {
 protected:
  void start_service(const testing::NodeOptions& options = {}) {
    start_nodes(options, {}, {.slot_count = 256});
    for (std::size_t index = 0; index < options.thread_count; ++index) {
      Endpoint& endpoint = server->get_endpoint(index);
      for (HeldCalls* socket : HeldCalls::list_sockets(endpoint))
        socket->set_holder(holders.emplace_back(std::make_shared<EchoHolder>(*socket)));
      for (const MethodId method : {kCustom, detail::kFirstControlMethod}) {
        endpoint.register_method(method, [this](ServerCall call) {
          ++execution_count;
          if (as_text(call.request()) == "observed")
            call.add_reply_observer([this](const CallResult& result) { observed_results.push_back(result); });
          static_cast<EchoHolder*>(HeldCalls::get_socket(call).get_holder())->hold_call(call);
        });
      }
    }
  }
  /// Commits each batch after `delay`.
  void set_commit_delay(Duration delay) {
    for (const auto& holder : holders) {
      holder->on_batch = [this, holder = holder.get(), delay, count = std::size_t{0}]() mutable {
        const std::size_t new_count =
            holder->sequences.size() - std::exchange(count, holder->sequences.size());
        simulation.schedule_task(delay, [=] { holder->commit_calls(new_count); });
      };
    }
  }
  TrackedCall& start_call(std::string_view request, const CallOptions& options = {},
                          MethodId method = kCustom) {
    const std::size_t previous_count = execution_count;
    TrackedCall& call = submit_call(method, request, options);
    wait_until([&] { return execution_count > previous_count; });
    return call;
  }
  EchoHolder& get_holder() { return *holders.front(); }
  std::size_t count_datagrams(DatagramType type) const {
    return static_cast<std::size_t>(std::ranges::count(datagrams, type, &RecordedDatagram::get_type));
  }
  void wait_for_empty_server() {
    wait_until([&] {
      return get_server_statistics().server_memory_bytes == 0 && get_server_statistics().deferred_calls == 0;
    });
  }

  std::vector<std::shared_ptr<EchoHolder>> holders;
  std::vector<CallResult> observed_results;
};

class HeldCallDelay : public HeldCall, public ::testing::WithParamInterface<Duration> {};

TEST_P(HeldCallDelay, BatchIsOneExchangeOnceTheClientKnowsTheWait) {
  start_service();
  set_commit_delay(GetParam());
  const auto run_batches = [&](std::size_t batch_count) {
    for (std::size_t batch = 0; batch < batch_count; ++batch) {
      for (int index = 0; index < 5; ++index) submit_call(kCustom, "debit");
      ASSERT_THAT(wait_for_completion(calls.back()), HasResponse("debit"));
    }
  };
  run_batches(50);
  datagrams.clear();
  run_batches(100);
  EXPECT_EQ(count_datagrams(DatagramType::kClientData), 100U);
  EXPECT_EQ(count_datagrams(DatagramType::kServerData), 100U);
  EXPECT_EQ(get_server_statistics().handlers_run, 750U);
  EXPECT_EQ(get_server_statistics().server_methods.find_row(kCustom)->get_call_count(Status::kOk), 750U);
}

TEST_P(HeldCallDelay, PipelinedCallsAreNotRetransmittedBesideInlineCallsAndTransfers) {
  start_service();
  set_commit_delay(GetParam());
  const std::string chunk = make_payload(1 << 20);
  for (int index = 0; index < 3000; ++index) {
    submit_call(index % 7 == 0 ? kEcho : kCustom, "debit");
    if (index % 1000 == 500) submit_call(kEcho, chunk, {.timeout = 10s});
    simulation.run_for(50us);
  }
  for (const TrackedCall& call : calls) ASSERT_TRUE(wait_for_completion(call).is_ok());
  EXPECT_EQ(get_server_statistics().duplicate_requests, 0U);
  EXPECT_EQ(get_client_statistics().fragment_retransmissions, 0U);
}

INSTANTIATE_TEST_SUITE_P(Commits, HeldCallDelay, ::testing::Values<Duration>(30us, 300us, 4ms));

TEST_F(HeldCall, InlineCallOfTheSameConnectionDoesNotWait) {
  start_service();
  const TrackedCall& held_call = start_call("held");
  for (int index = 0; index < 10; ++index) {
    simulation.run_for(900us);
    const TimePoint start_time = simulation.get_time();
    EXPECT_THAT(run_call(kEcho, "inline"), HasResponse("inline"));
    EXPECT_LT(simulation.get_time() - start_time, 200us);
  }
  EXPECT_THAT(held_call.completions, IsEmpty());
}

// A held call reserves more memory than a deferred one uses.
TEST_F(HeldCall, ShortStallDefersNoCallOfABacklog) {
  start_service();
  for (int index = 0; index < 200; ++index) submit_call(kCustom, "debit");
  wait_until([&] { return execution_count == 200; });
  const std::uint64_t held_bytes = get_server_statistics().server_memory_bytes;
  simulation.run_for(40ms);
  EXPECT_EQ(get_server_statistics().server_memory_bytes, held_bytes);
  const TimePoint start_time = simulation.get_time();
  EXPECT_THAT(run_call(kEcho, "inline"), HasResponse("inline"));
  EXPECT_LT(simulation.get_time() - start_time, 200us);
  simulation.run_for(20ms);
  EXPECT_LT(get_server_statistics().server_memory_bytes, held_bytes * 9 / 10);
  get_holder().commit_calls();
  for (std::size_t index = 0; index < 200; ++index)
    EXPECT_THAT(wait_for_completion(calls[index]), HasResponse("debit"));
}

TEST_F(HeldCall, LateCommitKeepsTheConnection) {
  start_service();
  const TrackedCall& call = start_call("late", {.timeout = 10ms});
  EXPECT_EQ(wait_for_completion(call).execution, Execution::kUnknown);
  simulation.run_for(3s);
  get_holder().commit_calls();
  EXPECT_THAT(wait_for_resolution(call), HasResponse("late"));
  EXPECT_EQ(get_client_statistics().connections_lost, 0U);
  wait_for_empty_server();
}

TEST_F(HeldCall, EveryKindOfCallAndAnswerIsHeld) {
  start_service();
  for (const Duration delay : {Duration(100us), Duration(50ms)}) {
    const std::string large_request = make_payload(20'000);
    const std::size_t first = calls.size();
    for (const std::string_view request : {"observed", "large", "fail", "throw"}) start_call(request);
    start_call(large_request);
    start_call("timed", {.record_timing = true});
    simulation.run_for(delay);
    for (std::size_t index = first; index < calls.size(); ++index)
      EXPECT_THAT(calls[index].completions, IsEmpty());
    get_holder().commit_calls();
    EXPECT_THAT(wait_for_completion(calls[first]), HasResponse("observed"));
    EXPECT_THAT(wait_for_completion(calls[first + 1]), HasResponse(make_payload(50'000)));
    EXPECT_THAT(wait_for_completion(calls[first + 2]),
                HasError(Status::kHandlerError, Execution::kExecuted, "declined"));
    EXPECT_THAT(wait_for_completion(calls[first + 3]),
                HasError(Status::kHandlerAborted, Execution::kUnknown, ""));
    EXPECT_THAT(wait_for_completion(calls[first + 4]), HasResponse(large_request));
    EXPECT_THAT(wait_for_completion(calls[first + 5]), HasResponse("timed"));
  }
  EXPECT_THAT(observed_results, ElementsAre(HasResponse("observed"), HasResponse("observed")));
  wait_for_empty_server();
}

TEST_F(HeldCall, RunsOnceAndArrivesIntactUnderFaultsOnSeveralThreads) {
  constexpr std::size_t kCallCount = 3000;
  simulation.set_default_link({.faults = {.loss = 0.1, .duplicate = 0.1, .reorder = 0.1}});
  start_service({.thread_count = 3});
  set_commit_delay(200us);
  const auto make_request = [](std::size_t index) { return make_payload(10 + index * 37 % 900, index); };
  for (std::size_t index = 0; index < kCallCount; ++index)
    submit_call(kCustom, make_request(index), {.timeout = 60s});
  for (std::size_t index = 0; index < kCallCount; ++index)
    ASSERT_THAT(wait_for_completion(calls[index]), HasResponse(make_request(index)));
  EXPECT_EQ(execution_count, kCallCount);
}

TEST_F(HeldCall, AbortEndsTheConnectionAtOnceWithUnknownOutcomes) {
  start_service();
  start_call("pending");
  simulation.run_for(100ms);
  start_call("held");
  get_holder().aborts_calls = true;
  get_holder().commit_calls();
  simulation.run_for(100us);
  for (const TrackedCall& call : calls)
    EXPECT_THAT(call.completions, ElementsAre(HasError(Status::kSessionReset, Execution::kUnknown, "")));
  EXPECT_EQ(get_holder().ended_connection_count, 1U);
  EXPECT_THAT(run_call(kEcho, "next"), HasResponse("next"));
  wait_for_empty_server();
}

TEST_F(HeldCall, CloseAcknowledgesOnlyTheCallsWhoseResponsesHaveArrived) {
  start_service();
  TrackedCall& call = start_call("answered");
  start_call("held");
  get_holder().commit_calls(1);
  ASSERT_THAT(wait_for_completion(call), HasResponse("answered"));
  client->stop();
  wait_until([&] { return get_holder().ended_connection_count == 1; });
  EXPECT_EQ(get_holder().acknowledged_sequence, get_holder().sequences.back());
}

TEST_F(HeldCall, ConnectionThatEndsFirstIsReportedAndItsCallsAreSkipped) {
  start_service();
  FrameClient peer(*this);
  peer.exchange_frames(make_request(0, kCustom) + make_frame<detail::CloseFrame>("", std::uint8_t{0}));
  EXPECT_EQ(get_holder().ended_connection_count, 1U);
  EXPECT_EQ(get_server_statistics().deferred_calls, 1U);
  get_holder().commit_calls();
  wait_for_empty_server();
}

TEST_F(HeldCall, AcknowledgementPassesOnlyReceivedOutcomesOfHeldCalls) {
  start_service();
  FrameClient peer(*this);
  peer.exchange_frames(make_request(0, kDefer) + make_request(1, kCustom));
  simulation.run_for(10ms);
  std::uint64_t next_sequence = 2;
  const auto get_acknowledged_sequence = [&](const std::string& frames) {
    peer.exchange_frames(frames + make_request(next_sequence++, kCustom));
    return get_holder().acknowledged_sequence;
  };
  peer.client_header.watermark = 2;
  EXPECT_EQ(get_acknowledged_sequence(""), 1U);
  get_holder().commit_calls();
  simulation.run_for(100us);
  peer.client_header.watermark = 3;
  EXPECT_EQ(get_acknowledged_sequence(""), 1U);
  EXPECT_EQ(get_acknowledged_sequence(make_frame<detail::ReleaseFrame>("", 1U, 1U)), 3U);
}

TEST_F(HeldCall, AcknowledgementDoesNotPassARequestThatIsStillArriving) {
  start_service();
  FrameClient peer(*this);
  peer.exchange_frames(
      make_frame<detail::PushFrame>("a", 0U, 0U, make_parameters(kCustom), 5000U, 0U, 0U, 0U, 0U));
  peer.client_header.watermark = 1;
  peer.exchange_frames(make_request(1, kCustom));
  EXPECT_THAT(get_holder().sequences, ElementsAre(1));
  EXPECT_EQ(get_holder().acknowledged_sequence, 0U);
}

TEST_F(HeldCall, LimitAndDrainRefuseNoControlMethod) {
  start_service({.limits = {.max_deferred_calls = 5}});
  FrameClient peer(*this);
  for (std::uint64_t sequence = 0; sequence < 5; ++sequence)
    EXPECT_THAT(peer.exchange_frames(make_request(sequence, kCustom)), IsEmpty());
  EXPECT_THAT(peer.exchange_frames(make_request(5, kCustom)),
              match_refusal_frame(detail::RefusalReason::kDeferredCallLimit));
  server->get_endpoint().start_drain();
  EXPECT_THAT(peer.exchange_frames(make_request(6, detail::kFirstControlMethod)), IsEmpty());
  EXPECT_THAT(get_holder().sequences, ElementsAre(0, 1, 2, 3, 4, 6));
}

}  // namespace
}  // namespace crpc::test
