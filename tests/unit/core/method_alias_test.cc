// Named methods on the wire: their 64-bit ids, and the aliases that replace those.

#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

MethodId make_method_id(std::size_t index) {
  return derive_method_id(fmt::format("bank.Shard/Method{}", index));
}

class MethodAliasTest : public SimulationTest {
 protected:
  MethodAliasTest() { start_nodes(); }

  /// Each method responds with its index and the request.
  void register_methods(std::size_t method_count) {
    server->get_endpoint().register_method(kCustom, [](ServerCall call) { call.respond(ByteView()); });
    for (std::size_t index = 0; index < method_count; ++index) {
      server->get_endpoint().register_method(make_method_id(index), [this, index](ServerCall call) {
        ++execution_count;
        EXPECT_EQ(call.get_method(), make_method_id(index));
        call.respond(as_bytes(fmt::format("{}{}", index, as_text(call.request()))));
      });
    }
  }

  /// Returns the size of the client's datagram with one call to each of `methods`.
  std::size_t measure_batch_bytes(const std::vector<MethodId>& methods) {
    simulation.run_for(1s);
    for (const MethodId method : methods) submit_call(method, std::string(64, 'x'));
    const std::size_t byte_count = wait_for_datagram().bytes.size();
    EXPECT_TRUE(wait_for_completion(calls.back()).is_ok());
    return byte_count;
  }
};

TEST_F(MethodAliasTest, MixedCallsOfEverySizeRunTheirOwnMethodsUnderFaults) {
  // More methods than aliases. The last indexes have no handler.
  constexpr std::size_t kMethodCount = detail::kMaxMethodAliasCount + 60;
  register_methods(kMethodCount);
  simulation.set_default_link(
      {.faults = FaultOptions::parse("loss=0.1,duplicate=0.1,reorder=0.2,jitter-us=50")});
  std::minstd_rand random(1);
  std::vector<std::pair<std::size_t, std::string>> expectations;
  // The sizes from 1,360 cover the limits of an entry and of a fragment.
  for (const std::size_t first_size : {0, 1360, 0, 2750, 20'000, 0}) {
    session = client->open_session(*server, {.connection_index = static_cast<std::uint32_t>(first_size)});
    for (std::size_t index = 0; index < 400; ++index) {
      expectations.emplace_back(random() % (kMethodCount + 30), make_payload(first_size + index / 5, index));
      submit_call(make_method_id(expectations.back().first), expectations.back().second, {.timeout = 60s});
    }
  }
  std::size_t expected_count = 0;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const auto& [method_index, request] = expectations[index];
    if (method_index < kMethodCount) {
      ++expected_count;
      EXPECT_THAT(wait_for_completion(calls[index]), HasResponse(std::to_string(method_index) + request));
    } else {
      EXPECT_THAT(wait_for_completion(calls[index]), match_refusal(Status::kUnknownMethod, ""));
    }
  }
  EXPECT_EQ(execution_count, expected_count);
  EXPECT_EQ(get_server_statistics().datagrams_malformed, 0U);
}

TEST_F(MethodAliasTest, NamedCallsTakeNoMoreBytesThanNumberedOnesAfterTheFirst) {
  register_methods(3);
  connect_session();
  std::vector<MethodId> methods(4, kCustom);
  const std::size_t numbered_bytes = measure_batch_bytes(methods);
  for (std::size_t index = 0; index < methods.size(); ++index) methods[index] = make_method_id(index % 3);
  EXPECT_GT(measure_batch_bytes(methods), numbered_bytes);
  EXPECT_EQ(measure_batch_bytes(methods), numbered_bytes);
}

TEST_F(MethodAliasTest, AliasesOfAnEarlierIncarnationAreNotUsed) {
  register_methods(2);
  for (const std::size_t index : {0, 1})
    ASSERT_THAT(run_call(make_method_id(index), ""), HasResponse(std::to_string(index)));
  server->restart();
  register_methods(2);
  const Session old_session = std::exchange(session, add_client().open_session(*server));
  for (const std::size_t index : {1, 0})
    ASSERT_THAT(run_call(make_method_id(index), ""), HasResponse(std::to_string(index)));
  session = old_session;
  EXPECT_EQ(run_call(make_method_id(0), "").status, Status::kServerRestarted);
  for (const std::size_t index : {0, 1, 0, 1})
    EXPECT_THAT(run_call(make_method_id(index), ""), HasResponse(std::to_string(index)));
}

TEST_F(MethodAliasTest, CodeWithoutAMethodIsRefused) {
  register_methods(1);
  FrameClient frame_client(*this);
  const std::string method_frame = make_frame<detail::MethodFrame>("", make_method_id(0));
  EXPECT_THAT(frame_client.exchange_frames(make_request(0, detail::kFirstMethodAlias)),
              ElementsAre("refusal 1"));
  EXPECT_THAT(frame_client.exchange_frames(method_frame + make_request(1, detail::kLongMethodCode)),
              ElementsAre("other", "response 0a"));
  // The frame ends with its datagram, and the refusal of sequence 0 outlasts the new alias.
  EXPECT_THAT(frame_client.exchange_frames(make_request(2, detail::kLongMethodCode)),
              ElementsAre("refusal 1"));
  EXPECT_THAT(frame_client.exchange_frames(make_request(0, detail::kFirstMethodAlias)),
              ElementsAre("refusal 1"));
  EXPECT_THAT(frame_client.exchange_frames(make_request(3, detail::kFirstMethodAlias)),
              ElementsAre("response 0a"));
}

TEST_F(MethodAliasTest, PrefetchCallbackGetsTheId) {
  register_methods(1);
  std::vector<MethodId> methods;
  server->get_endpoint().set_prefetch_callback([&](MethodId method, ByteView) { methods.push_back(method); });
  for (int count = 0; count < 2; ++count) run_call(make_method_id(0), "");
  EXPECT_THAT(methods, ElementsAre(make_method_id(0)));
}

}  // namespace
}  // namespace crpc::test
