// Method fingerprints on the wire: in mixed batches, under loss, and toward a server without the feature.

#include "core/frame_client.h"

namespace crpc::test {
namespace {

class FingerprintTest : public SimulationTest {
 protected:
  static constexpr MethodSelector kRegistered = MethodSelector::from_name("ledger.Shard/ChargeBalance");
  static constexpr MethodSelector kMissing = MethodSelector::from_name("ledger.Shard/ReadInterest");
  static_assert(kRegistered.id == kMissing.id);

  FingerprintTest() {
    start_nodes();
    const auto echo_request = [this](ServerCall call) {
      ++execution_count;
      call.respond(call.request());
    };
    server->get_endpoint().register_method(kRegistered.id, echo_request,
                                           {.name = "ledger.Shard/ChargeBalance"});
  }

  TrackedCall& submit_named_call(MethodSelector method, std::string_view request) {
    TrackedCall& call = calls.emplace_back();
    session.call(method, as_bytes(request), {.timeout = 60s},
                 [&call](const CallResult& result) { call.completions.push_back(result); });
    return call;
  }
};

TEST_F(FingerprintTest, MixedCallsOfEverySizeKeepTheirFingerprintsUnderLoss) {
  std::minstd_rand random(1);
  drop_filter = [&](const RecordedDatagram& /*datagram*/) { return random() % 10 == 0; };
  const std::array methods{kRegistered, kMissing, MethodSelector(kRegistered.id)};
  std::vector<std::pair<bool, std::string>> expectations;
  // The sizes from 1,380 cover the limits of an entry and of a fragment.
  for (const std::size_t first_size : {0, 1380, 2770, 70'000}) {
    for (std::size_t index = 0; index < 120; ++index) {
      const std::size_t method_index = index % methods.size();
      expectations.emplace_back(method_index == 1, make_payload(first_size + index / methods.size(), index));
      submit_named_call(methods[method_index], expectations.back().second);
    }
  }
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const auto& [is_missing, request] = expectations[index];
    if (is_missing) {
      EXPECT_THAT(wait_for_completion(calls[index]), match_refusal(Status::kUnknownMethod, ""));
    } else {
      EXPECT_THAT(wait_for_completion(calls[index]), HasResponse(request));
    }
  }
  EXPECT_EQ(execution_count, calls.size() / 3 * 2);
  EXPECT_EQ(get_server_statistics().datagrams_malformed, 0U);
  drop_filter = nullptr;
}

TEST_F(FingerprintTest, FrameAppliesOnlyToTheNextFrame) {
  FrameClient frame_client(*this);
  const std::string fingerprint = make_frame<detail::FingerprintFrame>("", kMissing.fingerprint);
  EXPECT_THAT(
      frame_client.exchange_frames(fingerprint + make_request(0, kMissing.id) + make_request(1, kMissing.id)),
      ElementsAre("refusal 1", "response a"));
  EXPECT_THAT(frame_client.exchange_frames(fingerprint), IsEmpty());
  EXPECT_THAT(frame_client.exchange_frames(make_request(2, kMissing.id)), ElementsAre("response a"));
  EXPECT_THAT(frame_client.exchange_frames(make_request(0, kMissing.id)), ElementsAre("refusal 1"));
}

}  // namespace
}  // namespace crpc::test
