#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

/// Adds a second server with the same key, and a network that rewrites addresses.
class RoutingTest : public SimulationTest {
 public:
  enum class Original : std::uint8_t { kDropped, kForwarded };

  /// Applies `rewrite` to every datagram. A rewritten copy arrives before its original.
  void rewrite_datagrams(Original original, std::function<void(RecordedDatagram&)> rewrite) {
    drop_filter = [this, original, rewrite = std::move(rewrite)](const RecordedDatagram& datagram) {
      RecordedDatagram copy = datagram;
      rewrite(copy);
      if (copy.source == datagram.source && copy.destination == datagram.destination) return false;
      inject_datagram(copy, 1us);
      return original == Original::kDropped;
    };
  }

  void misroute_datagrams(Original original) {
    rewrite_datagrams(original, [this](RecordedDatagram& datagram) {
      if (datagram.destination == server->get_address()) datagram.destination = other_server.get_address();
    });
  }

  /// Gives the first HELLO the source address of `other_server`, and relays the first `relayed_count`
  /// answers to the client. Returns the duration of a call.
  Duration measure_call_with_changed_hello_source(int relayed_count) {
    start_nodes({}, {.tuning = {.give_up_timeout = 5s}});
    rewrite_datagrams(Original::kDropped, [=, this, is_first = true](RecordedDatagram& datagram) mutable {
      if (std::exchange(is_first, false)) datagram.source = other_server.get_address();
      if (datagram.destination == other_server.get_address() && relayed_count-- > 0)
        datagram.destination = client->get_address();
    });
    const TimePoint start_time = simulation.get_time();
    const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 60s});
    wait_for_completion(call);
    return simulation.get_time() - start_time;
  }

  std::uint64_t count_misplaced_executions() const {
    return other_server.get_endpoint().get_statistics().handlers_run;
  }

  testing::Node& other_server = add_server();
};

TEST_F(RoutingTest, ConnectionCopiedToAnotherServerRunsNothingThere) {
  start_nodes();
  misroute_datagrams(Original::kForwarded);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_EQ(count_misplaced_executions(), 0U);
}

TEST_F(RoutingTest, ConnectionDivertedToAnotherServerTimesOutWithExplanation) {
  start_nodes();
  misroute_datagrams(Original::kDropped);
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kTimeout, "answered from another address"));
  EXPECT_EQ(execution_count, 0U);
}

// Only the service name tells this from the NAT of EveryServerThreadIsReachableThroughDestinationNat.
TEST_F(RoutingTest, ConnectionDivertedInBothDirectionsRunsNothingThere) {
  other_server.set_service_name("b");
  other_server.restart();
  start_nodes({.service_name = "a"});
  rewrite_datagrams(Original::kDropped, [&](RecordedDatagram& datagram) {
    if (datagram.destination == server->get_address()) datagram.destination = other_server.get_address();
    if (datagram.source == other_server.get_address()) datagram.source = server->get_address();
  });
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kWrongService, R"(states the service "b")"));
  EXPECT_EQ(count_misplaced_executions(), 0U);
}

TEST_F(RoutingTest, ForgedSourceOfWelcomeDoesNotValidateAnotherServer) {
  start_nodes();
  rewrite_datagrams(Original::kDropped, [&](RecordedDatagram& datagram) {
    if (datagram.destination == server->get_address()) datagram.destination = other_server.get_address();
    if (datagram.get_type() == DatagramType::kWelcome) datagram.source = server->get_address();
  });
  EXPECT_THAT(run_call(kEcho, "a", {.wait_for_ready = true}), match_refusal(Status::kTimeout, ""));
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(RoutingTest, NoticeOfAnotherServerFailsNoCall) {
  start_nodes();
  other_server.get_endpoint().start_drain();
  misroute_datagrams(Original::kForwarded);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

// A server signs its answer to a HELLO that only lists one of its key ids, and any sender can write that.
TEST_F(RoutingTest, IncarnationOfAnotherServerEndsNoAnsweringConnection) {
  start_nodes();
  const TrackedCall& call = start_deferred_call();
  auto hello = parse_control<detail::Hello>(find_last_datagram(DatagramType::kHello));
  hello.header.key_id = get_key_id(other_key);
  hello.purpose = detail::HelloPurpose::kAskIncarnation;
  hello.dialled_ip = other_server.get_address().ip;
  hello.dialled_port = other_server.get_address().port;
  deliver_datagram({client->get_address(), other_server.get_address(),
                    seal_control(hello, other_key, {.key_ids = {get_key_id(key)}})});
  simulation.run_for(1ms);
  ASSERT_EQ(parse_control<detail::Notice>(find_last_datagram(DatagramType::kNotice)).reason,
            detail::NoticeReason::kIncarnation);
  deferred_calls.back().respond(as_bytes("b"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("b"));
}

TEST_F(RoutingTest, EveryServerThreadIsReachableThroughDestinationNat) {
  server = &add_server({.thread_count = 2});
  Address public_address = other_server.get_address();
  public_address.port = 9000;
  const auto translate_address = [](Address& address, const Address& from, const Address& to) {
    if (address == from) address = to;
  };
  rewrite_datagrams(Original::kDropped, [=, this](RecordedDatagram& datagram) {
    translate_address(datagram.destination, public_address, server->get_address());
    translate_address(datagram.source, server->get_address(), public_address);
  });
  for (std::size_t index = 0; index < 2; ++index) {
    session = add_client().get_endpoint().open_session(public_address, kUnnamedSession);
    EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
    EXPECT_EQ(server->get_endpoint(index).get_statistics().handlers_run, 1U);
  }
}

TEST_F(RoutingTest, EveryServerThreadMayAnswerFromAnotherAddress) {
  server = &add_server({.thread_count = 2});
  rewrite_datagrams(Original::kDropped, [&](RecordedDatagram& datagram) {
    if (datagram.source.ip == server->get_address().ip) datagram.source.ip = other_server.get_address().ip;
  });
  for (std::size_t index = 0; index < 2; ++index) {
    session = add_client().open_session(*server);
    EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
    EXPECT_EQ(server->get_endpoint(index).get_statistics().handlers_run, 1U);
  }
}

TEST_F(RoutingTest, RestartIsDetectedAlthoughServerAnswersFromNewAddress) {
  start_nodes();
  const TrackedCall& call = start_deferred_call();
  server->restart();
  rewrite_datagrams(Original::kDropped, [&](RecordedDatagram& datagram) {
    if (datagram.source == server->get_address()) datagram.source = other_server.get_address();
  });
  EXPECT_EQ(wait_for_completion(call).status, Status::kServerRestarted);
}

TEST_F(RoutingTest, ConnectionLeavesTheChangedSourceOfItsHello) {
  for (const int relayed_count : {1, 2}) {
    EXPECT_LT(measure_call_with_changed_hello_source(relayed_count), 1ms);
    EXPECT_THAT(calls.back().completions, ElementsAre(HasResponse("a")));
  }
}

TEST_F(RoutingTest, PathThatPassesOnlyWelcomesHoldsNoCallForTwoSeconds) {
  start_nodes();
  drop_filter = [this](const RecordedDatagram& datagram) {
    return datagram.source == server->get_address() && get_client_statistics().handshakes_completed == 1 &&
           datagram.get_type() != DatagramType::kWelcome;
  };
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 60s});
  const TrackedCall& waiting_call = submit_call(kEcho, "b", {.timeout = 60s, .wait_for_ready = true});
  simulation.run_for(700ms);
  EXPECT_THAT(call.completions, ElementsAre(match_refusal(Status::kUnavailable, "failure_timeout")));
  EXPECT_THAT(wait_for_completion(waiting_call), HasResponse("b"));
}

TEST_F(RoutingTest, ConnectionWithoutAnAckIsReplaced) {
  start_nodes();
  drop_filter = [this](const RecordedDatagram& datagram) {
    return datagram.get_type() == DatagramType::kServerData &&
           get_client_statistics().handshakes_completed == 1;
  };
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 1s}), HasResponse("a"));
}

TEST_F(RoutingTest, ReplayFromAnotherSourceDrawsNoChallenge) {
  start_nodes();
  connect_session();
  RecordedDatagram replay = find_last_datagram(DatagramType::kClientData);
  replay.source = other_server.get_address();
  datagrams.clear();
  for (int count = 0; count < 3; ++count) deliver_datagram(replay);
  EXPECT_THAT(datagrams, IsEmpty());
}

TEST_F(RoutingTest, MisroutedRouteProbeChangesNoRoute) {
  start_nodes();
  server->pause();
  rewrite_datagrams(Original::kDropped, [this](RecordedDatagram& datagram) {
    if (datagram.destination == server->get_address() && datagram.source != client->get_address())
      datagram.destination = other_server.get_address();
  });
  EXPECT_EQ(run_call(kEcho, "a", {.wait_for_ready = true}).status, Status::kTimeout);
  EXPECT_GT(other_server.get_endpoint().get_statistics().datagrams_sent, 0U);
  EXPECT_EQ(get_client_statistics().route_changes, 0U);
}

TEST_F(RoutingTest, CopiesWithAnotherSourceDrawNeitherTheConnectionNorMoreBytes) {
  start_nodes();
  connect_session();
  // The smallest datagram, which revalidates an idle connection, is shorter than a challenge.
  simulation.run_for(40s);
  std::size_t copied_bytes = 0;
  std::size_t drawn_bytes = 0;
  rewrite_datagrams(Original::kForwarded, [&](RecordedDatagram& datagram) {
    if (datagram.destination == other_server.get_address()) drawn_bytes += datagram.bytes.size();
    EXPECT_LE(drawn_bytes, copied_bytes);
    if (datagram.get_type() != DatagramType::kClientData) return;
    datagram.source = other_server.get_address();
    copied_bytes += datagram.bytes.size();
  });
  server->get_endpoint().register_method(
      kCustom, [](ServerCall call) { call.respond(as_bytes(make_payload(100'000))); });
  EXPECT_THAT(run_call(kCustom, ""), HasResponse(make_payload(100'000)));
  EXPECT_GT(drawn_bytes, 0U);
  EXPECT_EQ(get_server_statistics().address_migrations, 0U);
  drop_filter = {};
}

}  // namespace
}  // namespace crpc::test
