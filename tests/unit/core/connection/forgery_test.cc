#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

class ForgeryTest : public SimulationTest {
 public:
  std::uint64_t count_dropped_datagrams() const {
    std::uint64_t count = 0;
    for (const Statistics* statistics : {&get_server_statistics(), &get_client_statistics()}) {
      count += statistics->datagrams_malformed + statistics->datagrams_unauthenticated +
               statistics->datagrams_stale;
    }
    return count;
  }

  /// Returns the numbers that an accepted datagram could change.
  std::vector<std::uint64_t> capture_state() const {
    std::vector<std::uint64_t> state;
    for (const Statistics* statistics : {&get_server_statistics(), &get_client_statistics()}) {
      state.insert(
          state.end(),
          {statistics->handlers_run, statistics->calls_refused, statistics->duplicate_requests,
           statistics->server_connections, statistics->server_memory_bytes, statistics->handshakes_completed,
           statistics->connections_lost, statistics->calls_succeeded, statistics->calls_failed});
    }
    return state;
  }

  /// Checks that the receiver counts `datagram` as dropped and changes no state. Requires a partition.
  void expect_rejection(const RecordedDatagram& datagram) {
    const std::vector<std::uint64_t> state = capture_state();
    const std::uint64_t dropped_count = count_dropped_datagrams();
    deliver_datagram(datagram);
    EXPECT_EQ(count_dropped_datagrams(), dropped_count + 1);
    EXPECT_EQ(capture_state(), state);
  }

  /// Returns the next datagram of `type` without delivering it, and partitions the nodes.
  RecordedDatagram intercept_datagram(DatagramType type) {
    simulation.heal_partitions();
    drop_datagrams(type);
    datagrams.clear();
    wait_until([&] { return !datagrams.empty() && datagrams.back().get_type() == type; });
    simulation.partition_nodes(*client, *server);
    drop_filter = {};
    RecordedDatagram datagram = datagrams.back();
    simulation.run_for(100us);
    return datagram;
  }

  /// Delivers each RESET with the source address of `server`.
  void forge_reset_source() {
    drop_filter = [this](const RecordedDatagram& datagram) {
      const bool is_reset = datagram.get_type() == DatagramType::kReset;
      if (is_reset) inject_datagram({server->get_address(), datagram.destination, datagram.bytes}, 10us);
      return is_reset;
    };
  }

  /// Checks that every modification of the next datagram of `type` is rejected, and the original accepted.
  void expect_only_original_accepted(DatagramType type) {
    SCOPED_TRACE(static_cast<int>(type));
    const RecordedDatagram original = intercept_datagram(type);
    for (std::size_t bit = 0; bit < 8 * original.bytes.size(); ++bit) {
      RecordedDatagram tampered = original;
      tampered.bytes[bit / 8] = static_cast<char>(tampered.bytes[bit / 8] ^ (1 << bit % 8));
      expect_rejection(tampered);
    }
    for (std::size_t size = 1; size < original.bytes.size(); ++size) {
      expect_rejection({original.source, original.destination, original.bytes.substr(0, size)});
    }
    for (const std::size_t extra_bytes : {1U, 20'000U}) {
      expect_rejection(
          {original.source, original.destination, original.bytes + std::string(extra_bytes, '\0')});
    }
    expect_rejection({original.destination, original.source, original.bytes});
    const std::vector<std::uint64_t> state = capture_state();
    deliver_datagram(original);
    EXPECT_NE(capture_state(), state);
    simulation.heal_partitions();
  }
};

TEST_F(ForgeryTest, TamperedTruncatedExtendedAndReflectedDatagramsChangeNothing) {
  for (const Credentials& credentials : {Credentials(key), Credentials::make_insecure()}) {
    start_nodes({.credentials = credentials}, {.credentials = credentials});
    submit_call(kEcho, "a");
    expect_only_original_accepted(DatagramType::kHello);
    expect_only_original_accepted(DatagramType::kWelcome);
    EXPECT_THAT(wait_for_completion(calls.back()), HasResponse("a"));
    submit_call(kEcho, "b");
    expect_only_original_accepted(DatagramType::kClientData);
    EXPECT_THAT(wait_for_completion(calls.back()), HasResponse("b"));
    submit_call(kEcho, "c");
    expect_only_original_accepted(DatagramType::kServerData);
    EXPECT_THAT(wait_for_completion(calls.back()), HasResponse("c"));
    connect_session();  // The intercepted answer was late, which would delay the probes before a RESET
                        // counts.
    server->restart();
    submit_call(kEcho, "d");
    expect_only_original_accepted(DatagramType::kReset);
  }
  EXPECT_EQ(execution_count, 6U);
}

TEST_F(ForgeryTest, RequestReflectedUnderServerHeaderIsRejected) {
  start_nodes();
  connect_session();
  RecordedDatagram reflected = find_last_datagram(DatagramType::kServerData);
  submit_call(kEcho, "a");
  constexpr std::size_t kOffset = offsetof(detail::DataHeader, packet_number);
  reflected.bytes.resize(kOffset);
  reflected.bytes += intercept_datagram(DatagramType::kClientData).bytes.substr(kOffset);
  expect_rejection(reflected);
  EXPECT_EQ(get_client_statistics().datagrams_unauthenticated, 1U);
}

TEST_F(ForgeryTest, ReplayedConversationRunsNothingAndDisturbsNoCall) {
  for (const Credentials& credentials : {Credentials(key), Credentials::make_insecure()}) {
    datagrams.clear();
    start_nodes({.credentials = credentials}, {.credentials = credentials});
    const auto replay_conversation = [&] {
      EXPECT_TRUE(run_call(kEcho, make_payload(5000)).is_ok());
      const TrackedCall& call = start_deferred_call();
      const std::size_t expected_count = execution_count;
      for (const RecordedDatagram& datagram : std::vector(datagrams)) deliver_datagram(datagram);
      EXPECT_EQ(execution_count, expected_count);
      deferred_calls.back().respond(as_bytes("a"));
      EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
    };
    replay_conversation();
    simulation.run_for(2min);
    EXPECT_EQ(get_server_statistics().server_connections, 0U);
    replay_conversation();
    server->restart();
    EXPECT_EQ(run_call(kEcho, "").status, Status::kServerRestarted);
    replay_conversation();
    client->stop();
    client->start();
    session = client->open_session(*server);
    replay_conversation();
  }
}

TEST_F(ForgeryTest, ResetNeedsKeyAndUnansweredPacket) {
  start_nodes();
  connect_session();
  const detail::KeyId key_id = detail::KeyRing(key).get_key_ids().front();
  const auto make_reset = [](const RecordedDatagram& cause, detail::KeyId id,
                             const Credentials& credentials) {
    const auto header = parse_control<detail::DataHeader>(cause);
    const detail::Reset reset{.header = {DatagramType::kReset, id},
                              .connection_id = header.connection_id,
                              .packet_number = header.packet_number,
                              .datagram_suffix = detail::get_datagram_suffix(as_bytes(cause.bytes))};
    return RecordedDatagram{cause.destination, cause.source,
                            append_control_tag(as_text(detail::get_layout_bytes(reset)), credentials)};
  };
  const RecordedDatagram answered = find_last_datagram(DatagramType::kClientData);
  submit_call(kEcho, "a");
  const RecordedDatagram unanswered = intercept_datagram(DatagramType::kClientData);
  expect_rejection(make_reset(unanswered, key_id, other_key));
  expect_rejection(make_reset(unanswered, detail::kInsecureKeyId, Credentials::make_insecure()));
  expect_rejection(make_reset(answered, key_id, key));
  expect_rejection(
      make_reset({unanswered.source, unanswered.destination, unanswered.bytes + "x"}, key_id, key));
  simulation.run_for(1ms);
  EXPECT_EQ(get_client_statistics().connections_lost, 0U);
  deliver_datagram(make_reset(unanswered, key_id, key));
  EXPECT_EQ(get_client_statistics().connections_lost, 1U);
}

TEST_F(ForgeryTest, ResetOfAnotherServerDoesNotEndALiveConnection) {
  start_nodes();
  connect_session();
  testing::Node& other_server = simulation.add_server([](Endpoint& /*endpoint*/) {}, {.credentials = key});
  const TrackedCall& call = submit_call(kEcho, "a");
  RecordedDatagram request = intercept_datagram(DatagramType::kClientData);
  simulation.heal_partitions();
  forge_reset_source();
  request.destination = other_server.get_address();
  deliver_datagram(request);
  simulation.run_for(1ms);
  EXPECT_EQ(other_server.get_endpoint().get_statistics().resets_sent, 1U);
  EXPECT_EQ(get_client_statistics().connections_lost, 0U);
  ASSERT_EQ(call.completions.size(), 1U);
  EXPECT_TRUE(call.completions[0].is_ok());
}

TEST_F(ForgeryTest, ForgedNoticesAndInsecureWelcomeFailNoCall) {
  start_nodes();
  const TrackedCall& call = submit_call(kDefer, "");
  RecordedDatagram datagram = intercept_datagram(DatagramType::kWelcome);
  auto welcome = parse_control<detail::Welcome>(datagram);
  const detail::KeyId key_id = std::exchange(welcome.header.key_id, detail::kInsecureKeyId);
  datagram.bytes =
      seal_control(welcome, Credentials::make_insecure(), parse_parameters<detail::Welcome>(datagram));
  expect_rejection(datagram);
  const auto deliver_notices = [&] {
    for (std::uint8_t reason = 0; reason <= 10; ++reason) {
      for (const detail::KeyId id : {key_id, detail::kInsecureKeyId}) {
        const detail::Notice notice{{DatagramType::kNotice, id},
                                    welcome.handshake,
                                    detail::NoticeReason{reason},
                                    (std::uint64_t{key_id} << 32) | 1};
        datagram.bytes = seal_control(notice, Credentials::make_insecure());
        if (id == detail::kInsecureKeyId && notice.reason == detail::NoticeReason::kKeyNotAccepted) {
          deliver_datagram(datagram);
        } else {
          expect_rejection(datagram);
        }
      }
    }
  };
  deliver_notices();
  simulation.heal_partitions();
  wait_until([&] { return !deferred_calls.empty(); });
  deliver_notices();
  deferred_calls[0].respond(as_bytes("a"));
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

// A limit that docs/security.md states: the key does not tell the servers of a cluster apart.
TEST_F(ForgeryTest, ResetOfAnotherServerEndsSilentConnectionOnlyWithForgedSource) {
  start_nodes();
  connect_session();
  const TrackedCall& call = submit_call(kEcho, "a");
  RecordedDatagram request = intercept_datagram(DatagramType::kClientData);
  request.destination = add_server().get_address();
  inject_datagram(request);
  simulation.run_for(100ms);
  EXPECT_THAT(call.completions, IsEmpty());
  forge_reset_source();
  inject_datagram(request);
  EXPECT_THAT(wait_for_completion(call), HasError(Status::kServerRestarted, Execution::kUnknown, ""));
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(ForgeryTest, SourceAddressOfRequestDoesNotRedirectResponse) {
  start_nodes();
  connect_session();
  submit_call(kEcho, "a");
  RecordedDatagram request = intercept_datagram(DatagramType::kClientData);
  request.source = add_client().get_address();
  deliver_datagram(request);
  EXPECT_EQ(find_last_datagram(DatagramType::kServerData).destination, client->get_address());
}

}  // namespace
}  // namespace crpc::test
